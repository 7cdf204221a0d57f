package nyala.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;

/**
 * The properties of a sink's input that determine when no new row can follow a retraction.
 *
 * @param barrierMaySplitUpdate whether a checkpoint barrier can arrive between two records that an
 *     operator has emitted together
 */
record InputProperties(boolean hasCheckpoints, boolean isBounded, boolean barrierMaySplitUpdate)
    implements Serializable {
  // These operators store their pending records in a checkpoint, so its barrier overtakes them.
  // They are identified by name, because a DataStream job may lack the table runtime.
  private static final Set<String> ASYNC_OPERATOR_FACTORIES =
      Set.of(
          "AsyncWaitOperatorFactory",
          "StreamingDeltaJoinOperatorFactory",
          "TableKeyedAsyncWaitOperatorFactory");
  // These store each record until a watermark, which can lie between the records of an update.
  private static final Set<String> WATERMARK_OPERATORS =
      Set.of("TemporalRowTimeJoinOperator", "WatermarkCompactingSinkMaterializer");
  // These merge the changes of a key within a mini-batch.
  private static final Set<String> MINI_BATCH_OPERATORS =
      Set.of(
          "KeyedMapBundleOperator",
          "MiniBatchFullOuterJoinStreamOperator",
          "MiniBatchInnerJoinStreamOperator",
          "MiniBatchLeftOuterJoinStreamOperator",
          "MiniBatchRightOuterJoinStreamOperator");

  static InputProperties inspectStream(DataStream<?> input) {
    CheckpointConfig checkpoints = input.getExecutionEnvironment().getCheckpointConfig();
    List<Transformation<?>> transformations = input.getTransformation().getTransitivePredecessors();
    boolean hasUnalignedCheckpoints =
        checkpoints.isCheckpointingEnabled()
            && (checkpoints.isUnalignedCheckpointsEnabled()
                || checkpoints.getCheckpointingConsistencyMode() != CheckpointingMode.EXACTLY_ONCE);
    return new InputProperties(
        checkpoints.isCheckpointingEnabled(),
        transformations.stream().noneMatch(InputProperties::isUnboundedSource),
        hasUnalignedCheckpoints
            || transformations.stream().anyMatch(InputProperties::isBufferingOperator));
  }

  static boolean hasMiniBatchOperator(DataStream<?> input) {
    return input.getTransformation().getTransitivePredecessors().stream()
        .map(InputProperties::getOperatorClassName)
        .anyMatch(MINI_BATCH_OPERATORS::contains);
  }

  private static boolean isUnboundedSource(Transformation<?> transformation) {
    return transformation instanceof WithBoundedness source
        && source.getBoundedness() != Boundedness.BOUNDED;
  }

  private static boolean isBufferingOperator(Transformation<?> transformation) {
    String className = getOperatorClassName(transformation);
    return WATERMARK_OPERATORS.contains(className) || ASYNC_OPERATOR_FACTORIES.contains(className);
  }

  /** Returns the simple name of the operator or else of its factory, or "" if there is neither. */
  private static String getOperatorClassName(Transformation<?> transformation) {
    StreamOperatorFactory<?> factory;
    if (transformation instanceof OneInputTransformation<?, ?> operator) {
      factory = operator.getOperatorFactory();
    } else if (transformation instanceof TwoInputTransformation<?, ?, ?> operator) {
      factory = operator.getOperatorFactory();
    } else {
      return "";
    }
    return factory instanceof SimpleOperatorFactory<?> simpleFactory
        ? simpleFactory.getOperator().getClass().getSimpleName()
        : factory.getClass().getSimpleName();
  }
}
