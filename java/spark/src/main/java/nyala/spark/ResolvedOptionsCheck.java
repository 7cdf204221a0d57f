package nyala.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.Origin;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.runtime.BoxedUnit;

/** Compares the options in a statement with those that its resolved Nyala relations have. */
final class ResolvedOptionsCheck extends Rule<LogicalPlan> {
  // The options that determine which rows are read or written.
  private static final List<String> CHECKED_OPTIONS =
      List.of("masters", "table", "timestamp", "operation", "writerName");

  static boolean hasCheckedOption(CaseInsensitiveStringMap options) {
    return CHECKED_OPTIONS.stream().anyMatch(options::containsKey);
  }

  /** Throws unless every Nyala relation in the resolved {@code plan} has the {@code options}. */
  static void checkView(String name, CaseInsensitiveStringMap options, LogicalPlan plan) {
    for (DataSourceV2Relation relation : findNodes(plan, DataSourceV2Relation.class)) {
      for (String option : CHECKED_OPTIONS) {
        if (options.containsKey(option)
            && relation.table() instanceof NyalaTable table
            && !table.hasOptionValue(relation.options(), option, options.get(option))) {
          throw new IllegalArgumentException(
              "Spark ignores the option "
                  + option
                  + " in a read or a write of the view "
                  + name
                  + "; set it when the view is created");
        }
      }
    }
  }

  /**
   * The only check of the statement that installs the extension. Of all views, only a permanent one
   * still has its options in the resolved {@code plan}.
   */
  static BoxedUnit checkAnalyzedPlan(LogicalPlan plan) {
    checkCommonTableReferences(plan);
    for (View view : findNodes(plan, View.class)) {
      if (hasCheckedOption(view.options())) {
        checkView(view.desc().qualifiedName(), view.options(), view);
      }
    }
    return BoxedUnit.UNIT;
  }

  /** Runs after resolution, before Spark inlines common table expressions for a check rule. */
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    checkCommonTableReferences(plan);
    return plan;
  }

  private static void checkCommonTableReferences(LogicalPlan plan) {
    if (findNodes(plan, DataSourceV2Relation.class).stream()
        .anyMatch(relation -> relation.table() instanceof NyalaTable)) {
      for (LogicalPlan node : findNodes(plan, LogicalPlan.class)) {
        if (isCommonTableReference(node) && precedesOptionsClause(node.origin())) {
          throw new IllegalArgumentException(
              "Spark ignores the options of a common table expression; set them on the tables in"
                  + " its definition");
        }
      }
    }
  }

  /** An inlined reference is an alias of the definition's alias, maybe through a projection. */
  private static boolean isCommonTableReference(LogicalPlan node) {
    if (node instanceof SubqueryAlias alias) {
      LogicalPlan child =
          alias.child() instanceof Project project ? project.child() : alias.child();
      return child instanceof SubqueryAlias;
    }
    return node instanceof CTERelationRef;
  }

  /** Spark substitutes a common table expression before any rule of an extension runs. */
  private static boolean precedesOptionsClause(Origin name) {
    if (name.sqlText().isEmpty() || name.stopIndex().isEmpty()) {
      return false;
    }
    int[] suffix =
        name.sqlText()
            .get()
            .codePoints()
            .skip((Integer) name.stopIndex().get() + 1L)
            .map(Character::toUpperCase)
            .toArray();
    var lexer = new SqlBaseLexer(CharStreams.fromString(new String(suffix, 0, suffix.length)));
    return Stream.generate(lexer::nextToken)
        .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
        .limit(2)
        .map(Token::getType)
        .toList()
        .equals(List.of(SqlBaseLexer.WITH, SqlBaseLexer.LEFT_PAREN));
  }

  static <T> List<T> findNodes(LogicalPlan plan, Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    plan.foreachWithSubqueries(
        node -> {
          if (nodeClass.isInstance(node)) {
            nodes.add(nodeClass.cast(node));
          }
          return BoxedUnit.UNIT;
        });
    return nodes;
  }
}
