package nyala.flink;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.SupportsWriterState;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.source.legacy.InputFormatSourceFunction;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.util.InstantiationUtil;

/**
 * Stores a changelog in each checkpoint, and writes it once that checkpoint has completed.
 *
 * <p>A replay can emit other intermediate results than the failed attempt, and then never retracts
 * those of that attempt. So only changes that no restart can revoke may reach the table. A
 * committable is a serialized {@link ChangeBatch}.
 */
final class DeferredSink<T>
    implements Sink<T>,
        SupportsCommitter<byte[]>,
        SupportsPreWriteTopology<T>,
        SupportsWriterState<T, WriterState> {
  private static final long serialVersionUID = 1;
  private static final Set<String> NO_RESTART_STRATEGIES = Set.of("disable", "none", "off");

  private final NyalaSink<T> sink;
  private final boolean alwaysShuffles;
  private boolean hasCheckpoints;

  /** Has the operators of release 0.5.0, which omits the shuffle of an input with parallelism 1. */
  DeferredSink(NyalaSink<T> sink) {
    this(sink, /* alwaysShuffles= */ false);
  }

  DeferredSink(NyalaSink<T> sink, boolean alwaysShuffles) {
    this.sink = sink;
    this.alwaysShuffles = alwaysShuffles;
  }

  /** Flink calls this with the job's final configuration. */
  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    checkJobSettings(input);
    sink.recordSubmission(input.getExecutionEnvironment());
    // Subtasks commit in any order, so one of them must get all changes of a key, even if the
    // source moves that key to another subtask.
    return input.getParallelism() == 1 && !alwaysShuffles
        ? input
        : PrimaryKeyHasher.partitionByKey(sink, input);
  }

  static boolean hasRestartStrategy(StreamExecutionEnvironment job) {
    return job.getConfiguration()
        .getOptional(RestartStrategyOptions.RESTART_STRATEGY)
        .filter(name -> !NO_RESTART_STRATEGIES.contains(name.toLowerCase(Locale.ROOT)))
        .isPresent();
  }

  /** Throws unless Flink commits exactly the changes that no restart of the job can revoke. */
  void checkJobSettings(DataStream<T> input) {
    StreamExecutionEnvironment job = input.getExecutionEnvironment();
    CheckpointConfig checkpoints = job.getCheckpointConfig();
    hasCheckpoints = checkpoints.isCheckpointingEnabled();
    if (hasCheckpoints) {
      requireSetting(
          checkpoints.getCheckpointingConsistencyMode() == CheckpointingMode.EXACTLY_ONCE,
          "execution.checkpointing.mode=EXACTLY_ONCE");
      // Without a final checkpoint, Flink drops the last committables.
      requireSetting(
          job.getConfiguration().get(CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH),
          CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH.key() + "=true");
    } else {
      requireSetting(
          input.getTransformation().getTransitivePredecessors().stream()
              .noneMatch(DeferredSink::isUnboundedSource),
          "execution.checkpointing.interval");
    }
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    return restoreWriter(context, List.of());
  }

  @Override
  public StatefulSinkWriter<T, WriterState> restoreWriter(
      WriterInitContext context, Collection<WriterState> states) {
    ProgressTracker.checkRestore(sink, states);
    return new DeferredSinkWriter<>(
        sink,
        states,
        context.getTaskInfo().getNumberOfParallelSubtasks(),
        hasCheckpoints ? null : new ReplayGuard(sink, context));
  }

  @Override
  public SimpleVersionedSerializer<WriterState> getWriterStateSerializer() {
    return new WriterState.Serializer();
  }

  static <S> S deserializeObject(byte[] bytes, Class<S> type) throws IOException {
    try {
      return type.cast(InstantiationUtil.deserializeObject(bytes, type.getClassLoader()));
    } catch (ClassNotFoundException error) {
      throw new IOException("the checkpoint is from an incompatible Nyala sink", error);
    }
  }

  /**
   * Without checkpoints, each subtask commits at the end of its input, perhaps before another one
   * has committed a restored change of the same key. So such a restore needs a single subtask.
   */
  @Override
  public BatchCommitter createCommitter(CommitterInitContext context) {
    if (!hasCheckpoints
        && context.getRestoredCheckpointId().isPresent()
        && context.getTaskInfo().getNumberOfParallelSubtasks() > 1) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "a restored job without checkpoints could reorder its writes to table '"
                  + sink.tableName
                  + "'; set execution.checkpointing.interval, or "
                  + (sink.isChangelog()
                      ? "'sink.parallelism'='1'"
                      : "the sink's parallelism to 1")));
    }
    return new BatchCommitter(
        sink,
        context.getTaskInfo().getNumberOfParallelSubtasks(),
        new TableConnection(sink, context, context.metricGroup()));
  }

  @Override
  public SimpleVersionedSerializer<byte[]> getCommittableSerializer() {
    return new BytesSerializer();
  }

  private void requireSetting(boolean isSatisfied, String setting) {
    if (!isSatisfied) {
      throw new IllegalArgumentException(
          "a replay of the job may emit other rows, so table '"
              + sink.tableName
              + "' is written when a checkpoint completes; set "
              + setting
              + ", or "
              + sink.describeUndeferredOption());
    }
  }

  @SuppressWarnings("deprecation") // The planner still uses InputFormatSourceFunction.
  private static boolean isUnboundedSource(Transformation<?> transformation) {
    if (transformation instanceof LegacySourceTransformation<?> source
        && source.getOperator().getUserFunction() instanceof InputFormatSourceFunction) {
      return false; // Such as VALUES, which Flink marks as unbounded.
    }
    return transformation instanceof WithBoundedness source
        && source.getBoundedness() != Boundedness.BOUNDED;
  }

  static final class BytesSerializer implements SimpleVersionedSerializer<byte[]> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(byte[] committable) {
      return committable;
    }

    @Override
    public byte[] deserialize(int version, byte[] bytes) throws IOException {
      if (version != getVersion()) {
        throw new IOException("the Nyala sink cannot read its state of version " + version);
      }
      return bytes;
    }
  }
}
