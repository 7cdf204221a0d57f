package nyala.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.ExperimentalMethods;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** An optimizer rule that gives all Nyala scans of a query, with its subqueries, one snapshot. */
final class SnapshotRule extends Rule<LogicalPlan> {
  private static final SnapshotRule INSTANCE = new SnapshotRule();

  /** These rules run after the scans are built, and need no setting at the session's start. */
  static synchronized void registerRule(SparkSession session) {
    ExperimentalMethods methods = session.experimental();
    if (!methods.extraOptimizations().contains(INSTANCE)) {
      List<Rule<LogicalPlan>> rules =
          new ArrayList<>(CollectionConverters.asJava(methods.extraOptimizations()));
      rules.add(INSTANCE);
      methods.extraOptimizations_$eq(CollectionConverters.asScala(rules).toSeq());
    }
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Map<String, QuerySnapshot> snapshotsByMasters = new HashMap<>();
    plan.foreachWithSubqueries(
        node -> {
          if (node instanceof DataSourceV2ScanRelation relation
              && relation.scan() instanceof NyalaScan scan) {
            scan.joinSnapshot(
                snapshotsByMasters.computeIfAbsent(scan.getMasters(), key -> new QuerySnapshot()));
          }
          return BoxedUnit.UNIT;
        });
    return plan;
  }
}
