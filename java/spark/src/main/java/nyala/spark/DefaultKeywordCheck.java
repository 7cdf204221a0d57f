package nyala.spark;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;

/** Refuses the keyword DEFAULT in an INSERT. Spark knows no defaults of Nyala, and writes null. */
final class DefaultKeywordCheck {
  private DefaultKeywordCheck() {}

  /** The parser makes a column of the keyword, which the query by itself cannot resolve. */
  static void checkInsert(SparkSession session, UnresolvedRelation target, LogicalPlan query) {
    Analyzer analyzer = session.sessionState().analyzer();
    if (!containsKeyword(query) || !containsKeyword(analyzer.execute(query))) {
      return;
    }
    Option<LogicalPlan> plan =
        analyzer.getRelationResolution().resolveRelation(target, Option.empty());
    if (plan.isDefined()
        && ResolvedOptionsCheck.findNodes(analyzer.execute(plan.get()), DataSourceV2Relation.class)
            .stream()
            .anyMatch(relation -> relation.table() instanceof NyalaTable)) {
      throw new IllegalArgumentException(
          "Spark would write null for DEFAULT into "
              + target.name()
              + "; leave the column out of the INSERT's column list, so that a new row gets the"
              + " table's default");
    }
  }

  private static boolean containsKeyword(LogicalPlan plan) {
    return plan.exists(
        node -> node.expressions().exists(root -> root.exists(DefaultKeywordCheck::isKeyword)));
  }

  private static boolean isKeyword(Expression expression) {
    return expression instanceof UnresolvedAttribute column
        && column.name().equalsIgnoreCase("default");
  }
}
