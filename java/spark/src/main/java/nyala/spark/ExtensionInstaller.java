package nyala.spark;

import java.lang.reflect.Field;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.classic.SparkSession;
import scala.collection.immutable.Seq;

/** Adds {@link ViewOptionsCheck} to a session that started before the jar was loaded. */
final class ExtensionInstaller {
  private ExtensionInstaller() {}

  /** A statement whose analysis has begun gets only the check rule. */
  static void installInActiveSession() {
    SparkSession session = SparkSession.active();
    Analyzer analyzer = session.sessionState().analyzer();
    synchronized (ExtensionInstaller.class) {
      if (ViewOptionsCheck.containsHintRule(analyzer.hintResolutionRules())) {
        return;
      }
      SparkSessionExtensions extensions = new SparkSessionExtensions();
      new ViewOptionsCheck().apply(extensions);
      appendRule(analyzer, "extendedCheckRules", extensions.buildCheckRules(session).head());
      appendRule(
          analyzer,
          "postHocResolutionRules",
          extensions.buildPostHocResolutionRules(session).head());
      appendRule(
          analyzer, "hintResolutionRules", extensions.buildHintResolutionRules(session).head());
      appendRule(
          session.sessionState(),
          "planNormalizationRules",
          extensions.buildPlanNormalizationRules(session).head());
      if (!ViewOptionsCheck.containsHintRule(
          session.extensions().buildHintResolutionRules(session))) {
        // For new and cloned sessions. No temporary view can refer to a Nyala table yet.
        new ViewOptionsCheck().apply(session.extensions());
        return;
      }
    }
    if (session.sharedState().globalTempViewManager().listViewNames("*").nonEmpty()) {
      throw new IllegalStateException(
          "Spark may have discarded the options of a global temporary view, because the connector"
              + " was loaded after the session started; run the statement again, or use --jars");
    }
  }

  /** A session copies the extensions into final fields, and has no method that adds a rule. */
  private static void appendRule(Object owner, String fieldName, Object rule) {
    try {
      Field field = owner.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      field.set(owner, ((Seq<?>) field.get(owner)).appended(rule));
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException(
          "the connector cannot be added to a session that has started; use --jars", error);
    }
  }
}
