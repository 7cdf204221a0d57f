package nyala.spark;

import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualNullSafe;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.Not;
import org.apache.spark.sql.sources.Or;

/** Keeps the pushed filters of one scan within the limits of src/query/query_spec.cc. */
final class FilterBudget {
  // Each aggregate can add an expression.
  private static final int MAX_EXPRESSION_COUNT = 20_000 - PushedAggregation.MAX_AGGREGATE_COUNT;
  private static final int MAX_VALUE_COUNT = 1_000_000;

  /** An upper bound for the result of {@link FilterTranslator}. */
  private record Size(long expressionCount, long valueCount) {
    Size addSize(Size other) {
      return new Size(expressionCount + other.expressionCount, valueCount + other.valueCount);
    }
  }

  private Size reservedSize = new Size(0, 0);

  /**
   * Returns false, and reserves nothing, if {@code filter} does not fit beside the earlier ones.
   */
  boolean reserveFilter(Filter filter) {
    Size size = reservedSize.addSize(measureFilter(filter, null));
    if (size.expressionCount() > MAX_EXPRESSION_COUNT || size.valueCount() > MAX_VALUE_COUNT) {
      return false;
    }
    reservedSize = size;
    return true;
  }

  /** A chain of one operator is one expression, and a comparison has another for its column. */
  private static Size measureFilter(Filter filter, Filter parent) {
    if (filter instanceof And and) {
      return new Size(parent instanceof And ? 0 : 1, 0)
          .addSize(measureFilter(and.left(), and))
          .addSize(measureFilter(and.right(), and));
    } else if (filter instanceof Or or) {
      return new Size(parent instanceof Or ? 0 : 1, 0)
          .addSize(measureFilter(or.left(), or))
          .addSize(measureFilter(or.right(), or));
    } else if (filter instanceof Not not) {
      return new Size(1, 0).addSize(measureFilter(not.child(), not));
    } else if (filter instanceof In in) {
      return new Size(2, in.values().length);
    } else if (filter instanceof EqualNullSafe) {
      return new Size(5, 1);
    }
    boolean mayBeNegated = filter instanceof GreaterThan || filter instanceof GreaterThanOrEqual;
    return new Size(mayBeNegated ? 3 : 2, 1);
  }
}
