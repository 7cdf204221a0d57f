package nyala.spark;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nyala.client.Aggregate;
import nyala.client.Condition;
import nyala.client.ScanOptions;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownAggregates;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.connector.read.SupportsPushDownLimit;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Collects what Spark pushes down. */
final class NyalaScanBuilder
    implements SupportsPushDownFilters,
        SupportsPushDownRequiredColumns,
        SupportsPushDownLimit,
        SupportsPushDownAggregates {
  private final StructType rowType;
  private final CaseInsensitiveStringMap options;
  private final ScanOptions scanOptions = new ScanOptions();
  private final List<Filter> pushedFilters = new ArrayList<>();
  private final FilterBudget budget = new FilterBudget();
  private final Set<String> operandNames;
  private final boolean allowsIntegerSum;
  private Condition condition;
  private StructType resultType;
  private boolean isAggregated;
  private String pushedLimit = "none";

  NyalaScanBuilder(
      StructType rowType, CaseInsensitiveStringMap options, NyalaTable.QueryUsage usage) {
    operandNames = new HashSet<>(usage.columnNames());
    allowsIntegerSum = !usage.toleratesSumOverflow();
    this.rowType = CharVarcharUtils.replaceCharVarcharWithStringInSchema(rowType);
    this.options = options;
    resultType = this.rowType;
  }

  @Override
  public Filter[] pushFilters(Filter[] filters) {
    List<Filter> remainingFilters = new ArrayList<>();
    for (Filter filter : filters) {
      Optional<Condition> translated =
          FilterTranslator.translateFilter(filter).filter(unused -> budget.reserveFilter(filter));
      translated.ifPresent(added -> condition = condition == null ? added : condition.and(added));
      (translated.isPresent() ? pushedFilters : remainingFilters).add(filter);
    }
    return remainingFilters.toArray(Filter[]::new);
  }

  @Override
  public Filter[] pushedFilters() {
    return pushedFilters.toArray(Filter[]::new);
  }

  @Override
  public void pruneColumns(StructType requiredType) {
    resultType = requiredType;
  }

  /** Each tablet returns at most {@code limit} rows, and Spark limits their sum. */
  @Override
  public boolean pushLimit(int limit) {
    scanOptions.setLimit(limit);
    pushedLimit = Integer.toString(limit);
    return true;
  }

  /** One task merges all groups, however many, so only the user can allow a GROUP BY. */
  @Override
  public boolean supportCompletePushDown(Aggregation aggregation) {
    return (aggregation.groupByExpressions().length == 0
            || options.getBoolean("pushGroupBy", false))
        && PushedAggregation.translateAggregation(aggregation, rowType, allowsIntegerSum)
            .isPresent();
  }

  @Override
  public boolean pushAggregation(Aggregation aggregation) {
    isAggregated = supportCompletePushDown(aggregation);
    if (isAggregated) {
      PushedAggregation pushed =
          PushedAggregation.translateAggregation(aggregation, rowType, allowsIntegerSum)
              .orElseThrow();
      scanOptions.setGroupColumns(pushed.groupColumns().toArray(String[]::new));
      scanOptions.setAggregates(pushed.aggregates().toArray(Aggregate[]::new));
      resultType = pushed.resultType();
      pushed.aggregates().forEach(aggregate -> operandNames.add(aggregate.column()));
    }
    return isAggregated;
  }

  @Override
  public Scan build() {
    if (!isAggregated) {
      // Spark assumes that a partition repeats its order, which a flush or a compaction changes.
      scanOptions.setColumns(resultType.fieldNames()).setOrdered(true);
    }
    pushedFilters.stream()
        .flatMap(filter -> Stream.of(filter.v2references()))
        .forEach(path -> operandNames.add(path[0]));
    List<StructField> operands =
        Stream.of(rowType.fields()).filter(field -> operandNames.contains(field.name())).toList();
    String description =
        "PushedAggregation: %s, PushedLimit: %s, PushedFilters: %s"
            .formatted(isAggregated, pushedLimit, pushedFilters);
    return new NyalaScan(
        options,
        new NyalaScan.Pushdown(
            scanOptions.setCondition(condition),
            condition,
            operands,
            resultType,
            isAggregated,
            description));
  }
}
