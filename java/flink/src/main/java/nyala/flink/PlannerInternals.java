package nyala.flink;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RescalePartitioner;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.types.RowKind;

/** The parts of Flink's planner that its connector API does not expose. */
final class PlannerInternals {
  // Each follows an UPDATE_BEFORE with an UPDATE_AFTER of the same upsert key.
  private static final Set<String> KEYED_UPDATE_NODES =
      Set.of(
          "StreamExecChangelogNormalize",
          "StreamExecDeduplicate",
          "StreamExecGlobalGroupAggregate",
          "StreamExecGroupAggregate");
  // None turns an update into a DELETE and an INSERT.
  private static final Set<String> COPYING_NODES =
      Set.of(
          "StreamExecCalc",
          "StreamExecChangelogNormalize",
          "StreamExecDropUpdateBefore",
          "StreamExecExchange",
          "StreamExecMiniBatchAssigner",
          "StreamExecTableSourceScan",
          "StreamExecWatermarkAssigner");

  /**
   * What the plan proves about a sink's input. An operator that is not listed above proves nothing.
   *
   * @param updatesKeepKeys whether an UPDATE_AFTER of the same key follows each UPDATE_BEFORE
   * @param canRemoveKeys whether a key can leave the query's result
   * @param hasDerivedDeletes whether a DELETE can be half of an update of a source's row
   * @param mayDelayUpdateAfter whether an aligned checkpoint can separate the records of an update
   */
  record InputPlan(
      ChangelogMode mode,
      boolean updatesKeepKeys,
      boolean canRemoveKeys,
      boolean hasDerivedDeletes,
      boolean mayDelayUpdateAfter) {}

  private PlannerInternals() {}

  /** Whether the caller is the step that decides if the sink's input keeps UPDATE_BEFORE. */
  static boolean isInferringRequiredTraits() {
    return isCalledBy("inferSinkRequiredTraits");
  }

  static boolean isCalledBy(String methodName) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(methodName)));
  }

  /**
   * Reads the final plan, also a compiled one. {@code context} is an inner object of its sink node,
   * and {@code keyIndexes} are those of the declared primary key.
   */
  static InputPlan analyzeInput(ProviderContext context, Set<Integer> keyIndexes) {
    try {
      Object sinkNode = readField(context, "this$0");
      ChangelogMode mode = (ChangelogMode) readField(sinkNode, "inputChangelogMode");
      if (mode.containsOnly(RowKind.INSERT)) {
        // ON CONFLICT DO NOTHING and DO ERROR emit no retraction for such an input either.
        return new InputPlan(mode, true, false, false, false);
      }
      boolean isMaterialized = (Boolean) readField(sinkNode, "upsertMaterialize");
      int[] upsertKey = (int[]) readField(sinkNode, "inputUpsertKey");
      String producerName = getNodeName(skipProjections(getFirstInput(sinkNode)));
      boolean updatesKeepKeys =
          !isMaterialized
              && KEYED_UPDATE_NODES.contains(producerName)
              && upsertKey != null
              && Arrays.stream(upsertKey).boxed().collect(Collectors.toSet()).equals(keyIndexes);
      // The planner declares DELETE for a deduplication, though its input has only inserts.
      boolean hasDeletes =
          mode.contains(RowKind.DELETE) && !producerName.equals("StreamExecDeduplicate");
      return new InputPlan(
          mode,
          updatesKeepKeys,
          hasDeletes || !updatesKeepKeys,
          isMaterialized || !isCopyOfSource(getFirstInput(sinkNode)),
          !isMaterialized && mayDelayUpdateAfter(getFirstInput(sinkNode)));
    } catch (ReflectiveOperationException unknownPlanner) {
      return new InputPlan(ChangelogMode.all(), false, true, true, true);
    }
  }

  /**
   * A union has the parallelism of its first input, and Flink distributes an input with another one
   * round-robin. A change can then overtake an earlier one of its key. This sends each such input
   * of a union before {@code input} to one subtask instead. No operator ID changes.
   *
   * <p>With {@code hasOnlyInserts}, an input with a higher parallelism keeps all subtasks busy:
   * each of its own sends to a fixed one.
   */
  @SuppressWarnings("unchecked") // The type of UnionTransformation.inputs.
  static void preserveUnionOrder(DataStream<?> input, boolean hasOnlyInserts) {
    int defaultParallelism = input.getExecutionEnvironment().getParallelism();
    ToIntFunction<Transformation<?>> getParallelism =
        node -> node.getParallelism() > 0 ? node.getParallelism() : defaultParallelism;
    for (Transformation<?> node : input.getTransformation().getTransitivePredecessors()) {
      if (!(node instanceof UnionTransformation) || getParallelism.applyAsInt(node) == 1) {
        continue;
      }
      try {
        ((List<Transformation<Object>>) readField(node, "inputs"))
            .replaceAll(
                branch ->
                    branch instanceof PartitionTransformation
                            || getParallelism.applyAsInt(branch) == getParallelism.applyAsInt(node)
                        ? branch
                        : new PartitionTransformation<>(
                            branch,
                            hasOnlyInserts
                                    && getParallelism.applyAsInt(branch)
                                        > getParallelism.applyAsInt(node)
                                ? new RescalePartitioner<>()
                                : new GlobalPartitioner<>()));
      } catch (ReflectiveOperationException error) {
        throw new IllegalStateException(
            "the Nyala sink does not support this Flink's unions", error);
      }
    }
  }

  private static Object skipProjections(Object node) throws ReflectiveOperationException {
    return getNodeName(node).equals("StreamExecCalc") && readField(node, "condition") == null
        ? skipProjections(getFirstInput(node))
        : node;
  }

  private static boolean isCopyOfSource(Object node) throws ReflectiveOperationException {
    Object input = getFirstInput(node);
    return COPYING_NODES.contains(getNodeName(node)) && (input == null || isCopyOfSource(input));
  }

  /** An operator of KEYED_UPDATE_NODES emits both records of an update in one call. */
  private static boolean mayDelayUpdateAfter(Object node) throws ReflectiveOperationException {
    String name = getNodeName(node);
    if (KEYED_UPDATE_NODES.contains(name)) {
      return false;
    }
    Object input = getFirstInput(node);
    return input == null || !COPYING_NODES.contains(name) || mayDelayUpdateAfter(input);
  }

  /** Returns null for a source. */
  private static Object getFirstInput(Object node) throws ReflectiveOperationException {
    List<?> edges = (List<?>) readField(node, "inputEdges");
    return edges.isEmpty() ? null : readField(edges.get(0), "source");
  }

  private static String getNodeName(Object node) {
    return node.getClass().getSimpleName();
  }

  static Object readField(Object object, String name) throws ReflectiveOperationException {
    for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field.get(object);
        }
      }
    }
    throw new NoSuchFieldException(name);
  }
}
