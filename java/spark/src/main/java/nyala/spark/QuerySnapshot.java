package nyala.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Fixes, on first use, a timestamp that covers the acknowledged writes of all of its scans. */
final class QuerySnapshot {
  private final List<LongSupplier> timestampReaders = new ArrayList<>();
  private volatile QuerySnapshot parent; // Set once this snapshot is merged into another.
  private volatile long timestamp;

  QuerySnapshot(LongSupplier readLatestTimestamp) {
    timestampReaders.add(readLatestTimestamp);
  }

  /** Makes both snapshots one, unless the timestamp of either is already fixed. */
  QuerySnapshot mergeWith(QuerySnapshot other) {
    QuerySnapshot root = findRoot();
    QuerySnapshot otherRoot = other.findRoot();
    if (root != otherRoot && root.timestamp == 0 && otherRoot.timestamp == 0) {
      root.timestampReaders.addAll(otherRoot.timestampReaders);
      otherRoot.parent = root;
    }
    return root.timestamp == 0 ? root : otherRoot;
  }

  long getTimestamp() {
    return findRoot().fixTimestamp();
  }

  private synchronized long fixTimestamp() {
    if (timestamp == 0) {
      timestamp = timestampReaders.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow();
    }
    return timestamp;
  }

  private QuerySnapshot findRoot() {
    return parent == null ? this : parent.findRoot();
  }
}
