package nyala.flink;

import java.util.Optional;
import java.util.Set;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.types.RowKind;

/**
 * Adds the operators of a SQL sink to its job. Any query can emit other keys in a replay, so the
 * writes of every job that can restart are deferred, unless the user decides otherwise.
 *
 * @param keyIndexes are those of the declared primary key in the input's rows
 */
record ChangelogSinkProvider(
    NyalaSink<RowData> sink, ReadableConfig options, Set<Integer> keyIndexes, boolean isBatch)
    implements DataStreamSinkProvider {
  @Override
  public DataStreamSink<?> consumeDataStream(ProviderContext context, DataStream<RowData> input) {
    PlannerInternals.InputPlan plan = PlannerInternals.analyzeInput(context, keyIndexes);
    checkUpdateBefore(plan);
    PlannerInternals.preserveUnionOrder(input, plan.mode().containsOnly(RowKind.INSERT));
    sink.updatesKeepKeys = plan.updatesKeepKeys();
    sink.hasDerivedDeletes = plan.hasDerivedDeletes();
    StreamExecutionEnvironment job = input.getExecutionEnvironment();
    boolean hasCheckpoints = !isBatch && job.getCheckpointConfig().isCheckpointingEnabled();
    Optional<Boolean> deferOption = options.getOptional(NyalaTableFactory.DEFER_UNTIL_CHECKPOINT);
    boolean isDeferred =
        deferOption.orElse(
            hasCheckpoints || DeferredSink.hasRestartStrategy(job) || plan.canRemoveKeys());
    sink.postponesUpdateBefore =
        hasCheckpoints
            && (plan.mayDelayUpdateAfter()
                || job.getCheckpointConfig().isUnalignedCheckpointsEnabled());
    sink.refusesReplay = !isDeferred && deferOption.isEmpty();

    int parallelism = getParallelism().orElse(input.getParallelism());
    boolean isParallelismFixed = getParallelism().isPresent();
    // Flink would distribute the rows round-robin, which reorders those of a key.
    boolean changesParallelism =
        parallelism != (input.getParallelism() > 0 ? input.getParallelism() : job.getParallelism())
            && isParallelismFixed;
    DataStreamSink<RowData> operator;
    String nameSuffix = "";
    if (!isDeferred) {
      var rows = changesParallelism ? PrimaryKeyHasher.partitionByKey(sink, input) : input;
      operator = rows.sinkTo(sink.createUndeferredSink());
    } else if (plan.mode().containsOnly(RowKind.INSERT)) {
      // Flink derives an operator's ID from the number of operators that are chained to it. This
      // one replaces the undeferred sink in the chain, so the savepoints of such a job still apply.
      var forwarded = input.map(row -> row, input.getType()).name("NyalaSinkInput");
      context.generateUid("sink-input").ifPresent(forwarded::uid);
      forwarded
          .getTransformation()
          .setParallelism(
              input.getParallelism(), input.getTransformation().isParallelismConfigured());
      if (changesParallelism) {
        forwarded.startNewChain(); // The undeferred sink is not chained either.
      }
      operator = forwarded.sinkTo(new DeferredSink<>(sink, /* alwaysShuffles= */ true));
    } else {
      boolean shufflesSerialInput =
          input.getParallelism() == 1
              && options
                  .getOptional(NyalaTableFactory.SHUFFLE_SERIAL_INPUT)
                  .orElseGet(() -> !SavepointLayout.restoresUnshuffledSink(job, context.getName()));
      nameSuffix = shufflesSerialInput ? SavepointLayout.SHUFFLED_NAME_SUFFIX : "";
      operator = input.sinkTo(new DeferredSink<>(sink, shufflesSerialInput));
    }
    if (isDeferred && !hasCheckpoints && isRestored(job)) {
      parallelism = 1; // See DeferredSink.createCommitter().
      isParallelismFixed = true;
    }
    operator.name(context.getName() + nameSuffix).setDescription(context.getDescription());
    context.generateUid("sink").ifPresent(operator::uid);
    operator.getTransformation().setParallelism(parallelism, isParallelismFixed);
    return operator;
  }

  @Override
  public Optional<Integer> getParallelism() {
    return options.getOptional(FactoryUtil.SINK_PARALLELISM);
  }

  /** A plan that an earlier release has compiled may have no retraction for a row that leaves. */
  private void checkUpdateBefore(PlannerInternals.InputPlan plan) {
    if (plan.mode().contains(RowKind.UPDATE_AFTER)
        && !plan.mode().contains(RowKind.UPDATE_BEFORE)
        && !plan.updatesKeepKeys()
        && !sink.retractionMode.ignoresUpdateBefore()) {
      throw new ValidationException(
          "the plan updates table '"
              + sink.tableName
              + "' without UPDATE_BEFORE, so rows that leave the query's result would stay; compile"
              + " the plan again, or set 'sink.retraction-mode'='ignore-update-before'");
    }
  }

  private static boolean isRestored(StreamExecutionEnvironment job) {
    return job.getConfiguration().getOptional(StateRecoveryOptions.SAVEPOINT_PATH).isPresent();
  }
}
