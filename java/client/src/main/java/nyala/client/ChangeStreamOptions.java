package nyala.client;

import com.sun.jna.Pointer;
import java.time.Duration;

/** Where a change stream starts, and which keys it has. The default is all keys, from now on. */
public final class ChangeStreamOptions {
  private Long startTimestamp;
  private byte[] cursor;
  private long consumerIndex;
  private long consumerCount;
  private long resolvedIntervalMillis;

  /** The stream has the versions after this timestamp, such as that of a scan. */
  public ChangeStreamOptions setStartTimestamp(long timestamp) {
    startTimestamp = NativeApi.checkMinimum("the start timestamp", timestamp, 0);
    return this;
  }

  /** Continues after the batch of this {@link ChangeBatch#getCursor}, as the same consumer. */
  public ChangeStreamOptions setCursor(byte[] cursor) {
    this.cursor = cursor.clone();
    return this;
  }

  /** The streams with each index below the count have disjoint keys, and together all. */
  public ChangeStreamOptions setConsumer(int index, int count) {
    consumerIndex = NativeApi.checkMinimum("the consumer index", index, 0);
    consumerCount = NativeApi.checkMinimum("the consumer count", count, 1);
    return this;
  }

  /** Sets how often the resolved timestamp advances. */
  public ChangeStreamOptions setResolvedInterval(Duration interval) {
    resolvedIntervalMillis = NativeApi.toMillis(interval);
    return this;
  }

  long copyTo(Arena arena) {
    long cursorAddress = 0;
    if (cursor != null) {
      cursorAddress = arena.allocateBytes(cursor.length);
      new Pointer(cursorAddress).write(0, cursor, 0, cursor.length);
    }
    return arena.addStruct(
        startTimestamp == null ? 0 : arena.addStruct(startTimestamp),
        cursorAddress,
        cursor == null ? 0 : cursor.length,
        consumerIndex,
        consumerCount,
        resolvedIntervalMillis);
  }
}
