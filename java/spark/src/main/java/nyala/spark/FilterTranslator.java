package nyala.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Date;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import nyala.client.Condition;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualNullSafe;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.IsNull;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.sources.Not;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.sources.StringContains;
import org.apache.spark.sql.sources.StringEndsWith;
import org.apache.spark.sql.sources.StringStartsWith;

/** Translates the filters whose result on the servers is exactly Spark's. */
final class FilterTranslator {
  private static final int MAX_DEPTH = 64;
  // Spark shifts the timestamps before 1900 when it converts them to the hybrid calendar.
  private static final Instant MIN_EXACT_INSTANT = Instant.parse("1900-01-03T00:00:00Z");

  private FilterTranslator() {}

  static Optional<Condition> translateFilter(Filter filter) {
    return translateTree(filter, 0);
  }

  private static Optional<Condition> translateTree(Filter filter, int depth) {
    if (depth > MAX_DEPTH) {
      return Optional.empty();
    } else if (filter instanceof And and) {
      return translateTree(and.left(), depth + 1)
          .flatMap(left -> translateTree(and.right(), depth + 1).map(left::and));
    } else if (filter instanceof Or or) {
      return translateTree(or.left(), depth + 1)
          .flatMap(left -> translateTree(or.right(), depth + 1).map(left::or));
    } else if (filter instanceof Not not) {
      return translateTree(not.child(), depth + 1).map(Condition::negate);
    }
    String[][] paths = filter.v2references();
    return paths.length == 1 ? translateLeaf(filter, paths[0][0]) : Optional.empty();
  }

  private static Optional<Condition> translateLeaf(Filter filter, String column) {
    if (filter instanceof IsNull) {
      return Optional.of(Condition.isNull(column));
    } else if (filter instanceof IsNotNull) {
      return Optional.of(Condition.isNotNull(column));
    } else if (filter instanceof EqualTo leaf) {
      return convertValue(leaf.value()).map(value -> Condition.equal(column, value));
    } else if (filter instanceof EqualNullSafe leaf) {
      return convertValue(leaf.value())
          .map(value -> Condition.isNotNull(column).and(Condition.equal(column, value)));
    } else if (filter instanceof LessThan leaf) {
      return convertValue(leaf.value()).map(value -> Condition.less(column, value));
    } else if (filter instanceof LessThanOrEqual leaf) {
      return convertValue(leaf.value()).map(value -> Condition.lessOrEqual(column, value));
    } else if (filter instanceof GreaterThan leaf) {
      // In Spark, NaN is above every number.
      return convertValue(leaf.value())
          .map(
              value ->
                  isFloatingPoint(value)
                      ? Condition.lessOrEqual(column, value).negate()
                      : Condition.greater(column, value));
    } else if (filter instanceof GreaterThanOrEqual leaf) {
      return convertValue(leaf.value())
          .map(
              value ->
                  isFloatingPoint(value)
                      ? Condition.less(column, value).negate()
                      : Condition.greaterOrEqual(column, value));
    } else if (filter instanceof In leaf) {
      return translateIn(column, leaf.values());
    } else if (filter instanceof StringStartsWith leaf) {
      return translateLike(column, "", leaf.value(), "%");
    } else if (filter instanceof StringEndsWith leaf) {
      return translateLike(column, "%", leaf.value(), "");
    } else if (filter instanceof StringContains leaf) {
      return translateLike(column, "%", leaf.value(), "%");
    }
    return Optional.empty();
  }

  /** The servers' IN tells -0.0 from 0.0. */
  private static Optional<Condition> translateIn(String column, Object[] literals) {
    List<Object> values =
        Arrays.stream(literals).flatMap(literal -> convertValue(literal).stream()).toList();
    boolean isExact =
        values.size() == literals.length && !values.isEmpty() && !isFloatingPoint(values.get(0));
    return isExact ? Optional.of(Condition.in(column, values)) : Optional.empty();
  }

  private static Optional<Condition> translateLike(
      String column, String prefix, String text, String suffix) {
    String pattern = prefix + text.replaceAll("[%_\\\\]", "\\\\$0") + suffix;
    return convertValue(text).map(value -> Condition.like(column, pattern));
  }

  /**
   * Empty for null, NaN, and a literal that may stand for several of Spark's values: text with
   * replaced invalid UTF-8, or a time in the hybrid calendar of java.sql, which skips some times.
   */
  private static Optional<Object> convertValue(Object literal) {
    if (literal instanceof Timestamp time) {
      Instant instant = DateTimeUtils.microsToInstant(DateTimeUtils.fromJavaTimestamp(time));
      return instant.isBefore(MIN_EXACT_INSTANT) ? Optional.empty() : Optional.of(instant);
    } else if (literal instanceof Date date) {
      int day = DateTimeUtils.fromJavaDate(date);
      boolean isExact =
          DateTimeUtils.toJavaDate(day).equals(date)
              && !DateTimeUtils.toJavaDate(day - 1).equals(date);
      return isExact ? Optional.of(LocalDate.ofEpochDay(day)) : Optional.empty();
    }
    boolean isNan = isFloatingPoint(literal) && Double.isNaN(((Number) literal).doubleValue());
    boolean isReplaced =
        literal instanceof String text && text.contains(UTF_8.newDecoder().replacement());
    return isNan || isReplaced ? Optional.empty() : Optional.ofNullable(literal);
  }

  private static boolean isFloatingPoint(Object value) {
    return value instanceof Double || value instanceof Float;
  }
}
