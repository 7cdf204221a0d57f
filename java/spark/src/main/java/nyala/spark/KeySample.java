package nyala.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.TreeSet;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/** The lowest hashes of a set of primary keys: a uniform sample that no order of rows changes. */
final class KeySample {
  static final int MAX_HASH_COUNT = 512;

  private final TreeSet<Long> hashes = new TreeSet<>();
  private long maxHash = Long.MAX_VALUE;

  /** The result is the same in every process. */
  static long hashKey(Object[] values, List<Integer> keyIndexes) {
    long hash = 0;
    for (int index : keyIndexes) {
      Object value = values[index];
      if (value instanceof Long number) {
        hash = XXH64.hashLong(number, hash);
      } else if (value instanceof Integer number) {
        hash = XXH64.hashInt(number, hash);
      } else {
        byte[] bytes =
            value instanceof byte[] array ? array : String.valueOf(value).getBytes(UTF_8);
        hash = XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length, hash);
      }
    }
    return hash;
  }

  /** Returns whether the sample has changed. */
  boolean addHash(long hash) {
    if (hash > maxHash || !hashes.add(hash)) {
      return false;
    }
    if (hashes.size() > MAX_HASH_COUNT) {
      hashes.pollLast();
      maxHash = hashes.last();
    }
    return true;
  }

  long[] getHashes() {
    return hashes.stream().mapToLong(Long::longValue).toArray();
  }
}
