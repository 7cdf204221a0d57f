package nyala.spark;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.ExperimentalMethods;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.jdk.javaapi.CollectionConverters;

/** Adds the connector's rules to a session. They run after the scans and writes are built. */
final class OptimizerRules {
  private static final List<Rule<LogicalPlan>> RULES =
      List.of(new SnapshotRule(), new AppendRule());

  private OptimizerRules() {}

  /** Takes effect for the queries whose optimization has not begun. */
  static synchronized void registerRules(SparkSession session) {
    ExperimentalMethods methods = session.experimental();
    List<Rule<LogicalPlan>> rules =
        new ArrayList<>(CollectionConverters.asJava(methods.extraOptimizations()));
    if (rules.addAll(RULES.stream().filter(rule -> !rules.contains(rule)).toList())) {
      methods.extraOptimizations_$eq(CollectionConverters.asScala(rules).toSeq());
    }
  }

  static IllegalStateException createMissingRuleError(Class<?> rule) {
    return new IllegalStateException(
        "the optimizer rule "
            + rule.getName()
            + " has not run; do not exclude it, or remove it from"
            + " spark.experimental.extraOptimizations");
  }
}
