package nyala.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nyala.client.Aggregate;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.aggregate.AggregateFunc;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.aggregate.Avg;
import org.apache.spark.sql.connector.expressions.aggregate.Count;
import org.apache.spark.sql.connector.expressions.aggregate.CountStar;
import org.apache.spark.sql.connector.expressions.aggregate.Max;
import org.apache.spark.sql.connector.expressions.aggregate.Min;
import org.apache.spark.sql.connector.expressions.aggregate.Sum;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** An aggregation of plain columns that the servers compute whole. */
record PushedAggregation(
    List<String> groupColumns, List<Aggregate> aggregates, StructType resultType) {
  // The limits of src/query/query_spec.cc.
  static final int MAX_AGGREGATE_COUNT = 1000;
  private static final int MAX_GROUP_COLUMN_COUNT = 32;
  // Spark's sum of a decimal has 10 more digits, but at most 38.
  private static final int MAX_SUMMED_PRECISION = 28;

  static Optional<PushedAggregation> translateAggregation(
      Aggregation aggregation, StructType rowType, boolean allowsIntegerSum) {
    if (aggregation.aggregateExpressions().length > MAX_AGGREGATE_COUNT
        || aggregation.groupByExpressions().length > MAX_GROUP_COLUMN_COUNT) {
      return Optional.empty();
    }
    List<String> groupColumns = new ArrayList<>();
    List<Aggregate> aggregates = new ArrayList<>();
    StructType resultType = new StructType();
    for (Expression expression : aggregation.groupByExpressions()) {
      StructField field = findField(expression, rowType);
      if (field == null
          || isFloatingPoint(field.dataType())
          || groupColumns.contains(field.name())) {
        return Optional.empty();
      }
      groupColumns.add(field.name());
      resultType = resultType.add(field);
    }
    for (AggregateFunc function : aggregation.aggregateExpressions()) {
      Aggregate.Kind kind = findKind(function);
      StructField field =
          function.children().length == 1 ? findField(function.children()[0], rowType) : null;
      if (kind == null || (field == null && !(function instanceof CountStar))) {
        return Optional.empty();
      }
      // Spark then asks for the exact sum and the count.
      if (kind == Aggregate.Kind.AVERAGE && field.dataType() instanceof DecimalType) {
        return Optional.empty();
      }
      if (kind == Aggregate.Kind.SUM && maySumOverflow(field.dataType(), allowsIntegerSum)) {
        return Optional.empty();
      }
      String name = "_aggregate_" + aggregates.size();
      aggregates.add(new Aggregate(name, kind, field == null ? null : field.name()));
      resultType = resultType.add(name, getResultType(kind, field));
    }
    return resultType.isEmpty()
        ? Optional.empty()
        : Optional.of(new PushedAggregation(groupColumns, aggregates, resultType));
  }

  private static StructField findField(Expression expression, StructType rowType) {
    return expression instanceof NamedReference reference
        ? rowType.apply(reference.fieldNames()[0])
        : null;
  }

  private static Aggregate.Kind findKind(AggregateFunc function) {
    if (function instanceof CountStar || (function instanceof Count count && !count.isDistinct())) {
      return Aggregate.Kind.COUNT;
    } else if (function instanceof Sum sum && !sum.isDistinct()) {
      return Aggregate.Kind.SUM;
    } else if (function instanceof Avg average && !average.isDistinct()) {
      return Aggregate.Kind.AVERAGE;
    } else if (function instanceof Min) {
      return Aggregate.Kind.MIN;
    }
    return function instanceof Max ? Aggregate.Kind.MAX : null;
  }

  private static DataType getResultType(Aggregate.Kind kind, StructField argument) {
    return switch (kind) {
      case COUNT -> DataTypes.LongType;
      case MIN, MAX -> argument.dataType();
      case AVERAGE -> DataTypes.DoubleType;
      case SUM -> {
        int scale = argument.dataType() instanceof DecimalType decimal ? decimal.scale() : 0;
        yield isFloatingPoint(argument.dataType())
            ? DataTypes.DoubleType
            : DataTypes.createDecimalType(DecimalType.MAX_PRECISION(), scale);
      }
    };
  }

  /**
   * Spark pushes down sum and try_sum alike, although they differ on overflow. Its result type for
   * any narrower column holds the sum of 2^32 values. Beyond that, its cast of an integer sum fails
   * in the ANSI mode, and otherwise wraps around. Neither is the result of try_sum.
   */
  private static boolean maySumOverflow(DataType type, boolean allowsIntegerSum) {
    return type.equals(DataTypes.LongType)
        || (type instanceof IntegralType && !(allowsIntegerSum && SQLConf.get().ansiEnabled()))
        || (type instanceof DecimalType decimal && decimal.precision() > MAX_SUMMED_PRECISION);
  }

  private static boolean isFloatingPoint(DataType type) {
    return type.equals(DataTypes.DoubleType) || type.equals(DataTypes.FloatType);
  }
}
