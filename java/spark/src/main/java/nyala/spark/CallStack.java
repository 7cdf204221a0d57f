package nyala.spark;

import java.util.Set;

/** Identifies the part of Spark that calls the connector, where the arguments do not. */
final class CallStack {
  private CallStack() {}

  static boolean containsClass(Class<?> caller) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.anyMatch(frame -> frame.getDeclaringClass() == caller));
  }

  /** Returns the one of {@code callers} with the innermost frame, or null. */
  static Class<?> findNearestCaller(Set<Class<?>> callers) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(callers::contains)
                    .findFirst())
        .orElse(null);
  }
}
