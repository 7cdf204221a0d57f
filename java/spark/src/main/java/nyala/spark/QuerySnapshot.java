package nyala.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Fixes, on first use, a timestamp that covers the acknowledged writes of all of its scans. */
final class QuerySnapshot {
  private final List<LongSupplier> timestampReaders = new ArrayList<>();
  private long timestamp;

  synchronized void addScan(LongSupplier readLatestTimestamp) {
    timestampReaders.add(readLatestTimestamp);
  }

  synchronized long getTimestamp() {
    if (timestamp == 0) {
      timestamp = timestampReaders.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow();
    }
    return timestamp;
  }
}
