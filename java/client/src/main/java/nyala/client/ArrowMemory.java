package nyala.client;

import java.util.List;
import java.util.function.LongConsumer;
import org.apache.arrow.c.ArrowArray;
import org.apache.arrow.c.ArrowSchema;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Passes Arrow data to and from the C interface. Only programs that use Arrow load this class. */
public final class ArrowMemory {
  private static final BufferAllocator ALLOCATOR = new RootAllocator();

  private ArrowMemory() {}

  /** Returns the allocator of scanned batches. Vectors can be transferred only to its children. */
  public static BufferAllocator getAllocator() {
    return ALLOCATOR;
  }

  static Schema importSchema(LongConsumer fillSchema) {
    try (ArrowSchema schema = ArrowSchema.allocateNew(ALLOCATOR)) {
      fillSchema.accept(schema.memoryAddress());
      return Data.importSchema(ALLOCATOR, schema, null, false);
    }
  }

  static long exportFields(List<Field> fields, Arena arena) {
    for (Field field : fields) {
      if (field.getDictionary() != null) {
        throw new IllegalArgumentException(
            "column '" + field.getName() + "' is dictionary-encoded; decode it first");
      }
    }
    ArrowSchema schema = ArrowSchema.allocateNew(ALLOCATOR);
    arena.runOnClose(schema::release);
    arena.runOnClose(schema::close);
    Data.exportSchema(ALLOCATOR, new Schema(fields), null, schema);
    return schema.memoryAddress();
  }

  /** The result shares the buffers of {@code rows}. */
  static long exportRows(VectorSchemaRoot rows, Arena arena) {
    ArrowArray array = ArrowArray.allocateNew(ALLOCATOR);
    arena.runOnClose(array::release);
    arena.runOnClose(array::close);
    // Arrow shares buffers only among the allocators of one root.
    BufferAllocator allocator =
        rows.getFieldVectors().isEmpty() ? ALLOCATOR : rows.getVector(0).getAllocator();
    Data.exportVectorSchemaRoot(allocator, rows, null, array);
    return array.memoryAddress();
  }
}
