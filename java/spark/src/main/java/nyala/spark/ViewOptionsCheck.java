package nyala.spark;

import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedInsertTarget;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedInsert;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Function2;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * Refuses the options that Spark would discard in a read or a write of a view, and shows {@link
 * AppendRule} a query before the analyzer projects it. Spark loads this extension as a service when
 * it creates a session. It also installs {@link ColumnTypeCheck}.
 */
public final class ViewOptionsCheck implements SparkSessionExtensionsProvider {
  /** The rules for hints are the only ones that run before the analyzer resolves views. */
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectHintResolutionRule(AnalyzerRule::new);
    extensions.injectPostHocResolutionRule(session -> new ResolvedOptionsCheck());
    extensions.injectCheckRule(session -> ResolvedOptionsCheck::checkAnalyzedPlan);
    extensions.injectPlanNormalizationRule(ColumnTypeCheck::new);
    return BoxedUnit.UNIT;
  }

  static boolean containsHintRule(Seq<Rule<LogicalPlan>> rules) {
    return rules.exists(AnalyzerRule.class::isInstance);
  }

  /** Checks a relation that {@code IDENTIFIER(expression)} names, once Spark has evaluated it. */
  private record CheckedPlanBuilder(
      AnalyzerRule rule, Function2<Seq<String>, Seq<LogicalPlan>, LogicalPlan> builder)
      implements Function2<Seq<String>, Seq<LogicalPlan>, LogicalPlan> {
    @Override
    public LogicalPlan apply(Seq<String> name, Seq<LogicalPlan> children) {
      return rule.apply(builder.apply(name, children));
    }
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
            if (node instanceof AppendData append) {
              inspectWrite((LogicalPlan) append.table(), append.query());
            } else if (node instanceof InsertIntoStatement insert) {
              inspectWrite(insert.table(), insert.query());
            } else if (node instanceof UnresolvedInsert insert) {
              inspectWrite(insert.table(), insert.query());
            } else {
              checkRelation(node);
            }
            return BoxedUnit.UNIT;
          });
      return plan.resolveOperatorsDown(PartialFunction.fromFunction(this::wrapPlanBuilder));
    }

    private LogicalPlan wrapPlanBuilder(LogicalPlan node) {
      return node instanceof PlanWithUnresolvedIdentifier unresolved
              && !(unresolved.planBuilder() instanceof CheckedPlanBuilder)
          ? unresolved.copy(
              unresolved.identifierExpr(),
              unresolved.children(),
              new CheckedPlanBuilder(this, unresolved.planBuilder()))
          : node;
    }

    /** The analyzer projects a query only after it has resolved the target. */
    private void inspectWrite(LogicalPlan target, LogicalPlan query) {
      if (!target.resolved()) {
        checkRelation(target);
        findRelation(target)
            .ifPresent(relation -> DefaultKeywordCheck.checkInsert(session, relation, query));
        AppendRule.tagQueryAliases(query);
      }
    }

    private void checkRelation(LogicalPlan node) {
      findRelation(node).ifPresent(this::checkOptions);
    }

    private static Optional<UnresolvedRelation> findRelation(LogicalPlan node) {
      if (node instanceof UnresolvedInsertTarget target) {
        return Optional.of(
            new UnresolvedRelation(target.multipartIdentifier(), target.options(), false)
                .requireWritePrivileges(target.writePrivileges()));
      }
      return node instanceof UnresolvedRelation relation ? Optional.of(relation) : Optional.empty();
    }

    /** A view of SQL text has no stored plan, so this analyzes {@code relation} by itself. */
    private void checkOptions(UnresolvedRelation relation) {
      if (ResolvedOptionsCheck.hasCheckedOption(relation.options())) {
        Analyzer analyzer = session.sessionState().analyzer();
        Option<LogicalPlan> plan =
            analyzer.getRelationResolution().resolveRelation(relation, Option.empty());
        if (plan.isDefined()) {
          ResolvedOptionsCheck.checkView(
              relation.name(), relation.options(), analyzer.execute(plan.get()));
        }
      }
    }
  }
}
