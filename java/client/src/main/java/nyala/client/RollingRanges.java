package nyala.client;

import java.time.Duration;

/**
 * Makes the cluster add and drop ranges of the first range column, a timestamp or a date.
 *
 * @param interval the length of a range
 * @param retention a range is dropped this long after its upper bound; null is never
 * @param aheadCount the number of ranges that exist beyond the current time
 */
public record RollingRanges(Duration interval, Duration retention, int aheadCount) {
  long copyTo(Arena arena) {
    return arena.addStruct(
        NativeApi.toMillis(interval),
        retention == null ? 0 : NativeApi.toMillis(retention),
        NativeApi.checkMinimum("aheadCount", aheadCount, 1));
  }
}
