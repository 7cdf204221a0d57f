package nyala.spark;

import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import scala.runtime.BoxedUnit;

/**
 * An optimizer rule that gives all Nyala scans of a query, with its subqueries, one snapshot.
 *
 * <p>Spark also applies it to parts of the query: to each subquery beforehand, and to each
 * iteration of a recursion afterwards. So it merges snapshots, and never replaces one.
 */
final class SnapshotRule extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Map<String, QuerySnapshot> snapshotsByMasters = new HashMap<>();
    plan.foreachWithSubqueries(
        node -> {
          if (node instanceof DataSourceV2ScanRelation relation
              && relation.scan() instanceof NyalaScan scan) {
            snapshotsByMasters.merge(
                scan.getMasters(), scan.shareSnapshot(), QuerySnapshot::mergeWith);
          }
          return BoxedUnit.UNIT;
        });
    return plan;
  }
}
