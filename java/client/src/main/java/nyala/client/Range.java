package nyala.client;

import java.util.List;
import java.util.stream.Stream;

/**
 * A range of a table. A bound has values of the first range columns; an empty one is unbounded.
 *
 * @param lower inclusive
 * @param upper exclusive
 * @param hashBucketCount of a new range; 0 is the table's default
 */
public record Range(List<?> lower, List<?> upper, int hashBucketCount) {
  /** For one range column. Null is unbounded. */
  public static Range of(Object lower, Object upper) {
    return new Range(Stream.ofNullable(lower).toList(), Stream.ofNullable(upper).toList(), 0);
  }

  long copyTo(Arena arena) {
    return arena.addStruct(arena.addValues(lower), arena.addValues(upper), hashBucketCount);
  }
}
