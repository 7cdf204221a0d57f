package nyala.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.c.ArrowArray;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** A step of a change stream: first its dropped ranges, then its rows. For one thread at a time. */
public final class ChangeBatch implements AutoCloseable {
  /** All rows of {@code range} were deleted at {@code timestamp}. */
  public record DroppedRange(Range range, long timestamp) {}

  private final Handle handle;
  private final long schemaVersion;
  private final long resolvedTimestamp;
  private VectorSchemaRoot rows;

  ChangeBatch(long address) {
    schemaVersion = NativeApi.getChangeSchemaVersion(address);
    resolvedTimestamp = NativeApi.getResolvedTimestamp(address);
    handle = new Handle(address, NativeApi::freeChangeBatch);
  }

  /** Returns a number that rises when the table's columns change. */
  public long getSchemaVersion() {
    return schemaVersion;
  }

  /** Returns the oldest drop first. */
  public List<DroppedRange> getDroppedRanges() {
    try (Arena arena = new Arena()) {
      long batch = arena.addHandle(handle);
      Iterator<Object> values =
          ValueList.takeValues(
                  NativeApi.getOutput(list -> NativeApi.listDroppedRanges(batch, list)))
              .iterator();
      List<DroppedRange> ranges = new ArrayList<>();
      while (values.hasNext()) {
        long timestamp = (Long) values.next();
        ranges.add(new DroppedRange(new Range(readBound(values), readBound(values), 0), timestamp));
      }
      return ranges;
    }
  }

  /**
   * Returns the table's columns, then {@code _timestamp} and {@code _is_deleted}, perhaps without
   * rows. They are valid until the batch is closed.
   */
  public VectorSchemaRoot getRows() {
    try (Arena arena = new Arena()) {
      long batch = arena.addHandle(handle);
      if (rows == null) {
        BufferAllocator allocator = ArrowMemory.getAllocator();
        rows =
            VectorSchemaRoot.create(
                ArrowMemory.importSchema(schema -> NativeApi.exportChangeSchema(batch, schema)),
                allocator);
        try (ArrowArray array = ArrowArray.allocateNew(allocator)) {
          NativeApi.exportChangeRows(batch, array.memoryAddress());
          Data.importIntoVectorSchemaRoot(allocator, array, rows, null, false);
        }
      }
      return rows;
    }
  }

  /** Every change up to this timestamp is in this batch or an earlier one. */
  public long getResolvedTimestamp() {
    return resolvedTimestamp;
  }

  /** With the result, a stream in any process continues after this batch. */
  public byte[] getCursor() {
    try (Arena arena = new Arena()) {
      long cursor = NativeApi.getChangeCursor(arena.addHandle(handle));
      return ValueList.takeValues(cursor, byte[].class).get(0);
    }
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
    handle.close();
  }

  private static List<Object> readBound(Iterator<Object> values) {
    List<Object> bound = new ArrayList<>();
    for (long count = (Long) values.next(); count > 0; count--) {
      bound.add(values.next());
    }
    return bound;
  }
}
