package nyala.client;

import java.io.IOException;
import org.apache.arrow.c.ArrowArray;
import org.apache.arrow.c.Data;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Reads one snapshot as Arrow batches, without copying them. For one thread at a time.
 *
 * <p>Each {@link #loadNextBatch} replaces the contents of {@link #getVectorSchemaRoot}.
 */
public final class Scanner extends ArrowReader {
  private final Handle handle;
  private final long timestamp;
  private long byteCount;

  Scanner(long address) {
    super(ArrowMemory.getAllocator());
    timestamp = NativeApi.getScanTimestamp(address);
    handle = new Handle(address, NativeApi::freeScanner);
  }

  public long getTimestamp() {
    return timestamp;
  }

  @Override
  public boolean loadNextBatch() throws IOException {
    VectorSchemaRoot batch = getVectorSchemaRoot();
    batch.clear();
    try (Arena arena = new Arena();
        ArrowArray array = ArrowArray.allocateNew(allocator)) {
      NativeApi.throwIfError(NativeApi.readBatch(arena.addHandle(handle), array.memoryAddress()));
      if (array.snapshot().release == 0) {
        return false;
      }
      Data.importIntoVectorSchemaRoot(allocator, array, batch, null, false);
    }
    byteCount += batch.getFieldVectors().stream().mapToLong(FieldVector::getBufferSize).sum();
    return true;
  }

  @Override
  public long bytesRead() {
    return byteCount;
  }

  @Override
  protected Schema readSchema() {
    try (Arena arena = new Arena()) {
      long scanner = arena.addHandle(handle);
      return ArrowMemory.importSchema(schema -> NativeApi.exportScanSchema(scanner, schema));
    }
  }

  @Override
  protected void closeReadSource() {
    handle.close();
  }
}
