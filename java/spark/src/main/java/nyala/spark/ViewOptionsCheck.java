package nyala.spark;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.catalog.TemporaryViewRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.runtime.BoxedUnit;

/**
 * Refuses the option {@code timestamp} in a read of a temporary view, where Spark would discard it.
 * Spark loads this extension as a service when it creates a session.
 */
public final class ViewOptionsCheck implements SparkSessionExtensionsProvider {
  /** The rules for hints are the only ones that run before the analyzer resolves views. */
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectHintResolutionRule(AnalyzerRule::new);
    return BoxedUnit.UNIT;
  }

  private static final class AnalyzerRule extends Rule<LogicalPlan> {
    private final SparkSession session;

    AnalyzerRule(SparkSession session) {
      this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      plan.foreach(
          node -> {
            if (node instanceof UnresolvedRelation relation
                && relation.options().containsKey("timestamp")
                && isNyalaView(relation)) {
              throw new IllegalArgumentException(
                  "Spark ignores the option timestamp in a read of the view "
                      + relation.tableName()
                      + "; set it when the view is created");
            }
            return BoxedUnit.UNIT;
          });
      return plan;
    }

    private boolean isNyalaView(UnresolvedRelation name) {
      Option<TemporaryViewRelation> view =
          session.sessionState().catalog().getRawLocalOrGlobalTempView(name.multipartIdentifier());
      return view.flatMap(TemporaryViewRelation::plan)
          .exists(
              plan ->
                  plan.exists(
                      node ->
                          node instanceof DataSourceV2Relation relation
                              && relation.table() instanceof NyalaTable));
    }
  }
}
