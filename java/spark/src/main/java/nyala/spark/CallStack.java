package nyala.spark;

/** Identifies the part of Spark that calls the connector, where the arguments do not. */
final class CallStack {
  private CallStack() {}

  static boolean containsClass(Class<?> caller) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.anyMatch(frame -> frame.getDeclaringClass() == caller));
  }
}
