package nyala.spark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.CacheManager;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Refuses a query that uses a column whose type is not the table's. As a normalization rule, it
 * runs once for each query and before the optimizer, which replaces {@code = 1.25} on an INT with
 * false.
 */
final class ColumnTypeCheck extends Rule<LogicalPlan> {
  // These use only the columns that they name. Others, such as a union, use columns by index.
  private static final Set<Class<?>> NAMING_OPERATORS =
      Set.of(
          Aggregate.class,
          Filter.class,
          GlobalLimit.class,
          Join.class,
          LocalLimit.class,
          Project.class,
          Sort.class,
          SubqueryAlias.class,
          View.class);

  private final SparkSession session;

  ColumnTypeCheck(SparkSession session) {
    this.session = session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    // The cache manager also normalizes plans that it only looks up, such as a dropped view's.
    if (!findRelations(plan).isEmpty()
        && CallStack.findNearestCaller(Set.of(CacheManager.class, QueryExecution.class))
            != CacheManager.class) {
      checkPlan(session.sharedState().cacheManager().useCachedData(plan, cache -> true));
    }
    return plan;
  }

  private static void checkPlan(LogicalPlan plan) {
    Set<ExprId> usedIds = new HashSet<>();
    for (LogicalPlan node : ResolvedOptionsCheck.findNodes(plan, LogicalPlan.class)) {
      node.references().iterator().foreach(column -> usedIds.add(column.exprId()));
      if (!NAMING_OPERATORS.contains(node.getClass())) {
        node.inputSet().iterator().foreach(column -> usedIds.add(column.exprId()));
      }
    }
    boolean toleratesSumOverflow =
        ResolvedOptionsCheck.findNodes(plan, Aggregate.class).stream()
            .flatMap(node -> CollectionConverters.asJava(node.expressions()).stream())
            .anyMatch(root -> root.exists(ColumnTypeCheck::toleratesOverflow));
    Map<NyalaTable, Set<String>> namesByTable = new HashMap<>();
    for (DataSourceV2Relation relation : findRelations(plan)) {
      NyalaTable table = (NyalaTable) relation.table();
      Set<String> names = namesByTable.computeIfAbsent(table, key -> new HashSet<>());
      for (Attribute column : CollectionConverters.asJava(relation.output())) {
        if (usedIds.contains(column.exprId())) {
          names.add(column.name());
        }
      }
      table.checkUsedColumns(
          relation.options(), new NyalaTable.QueryUsage(names, toleratesSumOverflow));
    }
  }

  private static boolean toleratesOverflow(Expression expression) {
    return expression instanceof Sum sum && !sum.evalContext().evalMode().equals(EvalMode.ANSI());
  }

  private static List<DataSourceV2Relation> findRelations(LogicalPlan plan) {
    return ResolvedOptionsCheck.findNodes(plan, DataSourceV2Relation.class).stream()
        .filter(relation -> relation.table() instanceof NyalaTable)
        .toList();
  }
}
