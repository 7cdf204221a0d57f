package nyala.flink;

import java.lang.reflect.Field;
import java.util.Optional;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;

/** Two facts about Flink's planner that its connector API does not expose. */
final class PlannerInternals {
  private PlannerInternals() {}

  /** Whether the caller is the step that decides if the sink's input keeps UPDATE_BEFORE. */
  static boolean isInferringRequiredTraits() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(frame -> frame.getMethodName().equals("inferSinkRequiredTraits")));
  }

  /**
   * Returns the final mode of the sink's input, also in a compiled plan, or empty for an unknown
   * planner. {@code context} is an inner object of the plan's sink node.
   */
  static Optional<ChangelogMode> findInputMode(ProviderContext context) {
    try {
      Field nodeField = context.getClass().getDeclaredField("this$0");
      nodeField.setAccessible(true);
      Object node = nodeField.get(context);
      Field modeField = node.getClass().getSuperclass().getDeclaredField("inputChangelogMode");
      modeField.setAccessible(true);
      return Optional.of((ChangelogMode) modeField.get(node));
    } catch (ReflectiveOperationException error) {
      return Optional.empty();
    }
  }
}
