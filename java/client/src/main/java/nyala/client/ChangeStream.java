package nyala.client;

import java.time.Duration;

/** Follows the changes of one table. For one thread at a time. */
public final class ChangeStream implements AutoCloseable {
  private final Handle handle;
  private final long startTimestamp;
  private final long timeoutMillis;

  ChangeStream(long address, long timeoutMillis, DependentHandles dependents) {
    startTimestamp = NativeApi.getStreamStartTimestamp(address);
    handle = dependents.addHandle(new Handle(address, NativeApi::freeChangeStream));
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns the resolved timestamp before the first batch. */
  public long getStartTimestamp() {
    return startTimestamp;
  }

  /** Like {@link #readBatch(Duration)}, with the client's timeout. */
  public ChangeBatch readBatch() {
    return readBatch(Duration.ofMillis(timeoutMillis));
  }

  /**
   * Waits for rows, a new version of the table, or a higher resolved timestamp. The caller closes
   * the batch. After {@link NyalaException.Code#UNAVAILABLE}, which follows the timeout, the stream
   * continues. Other errors are final.
   */
  public ChangeBatch readBatch(Duration timeout) {
    try (Arena arena = new Arena()) {
      long stream = arena.addHandle(handle);
      long millis = NativeApi.toMillis(timeout);
      return new ChangeBatch(
          NativeApi.getOutput(batch -> NativeApi.readChanges(stream, millis, batch)));
    }
  }

  @Override
  public void close() {
    handle.close();
  }
}
