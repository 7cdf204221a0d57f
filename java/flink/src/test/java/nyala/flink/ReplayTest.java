package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import nyala.client.ClientOptions;
import nyala.client.Operation;
import nyala.client.Table;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the table holds around the checkpoints, replays and restores of a job. */
class ReplayTest extends SinkTestBase {
  private static final Queue<Row> CHANGES = new ConcurrentLinkedQueue<>();

  private static final Row FAILURE = Row.of(-1, 0);

  private final String name = UUID.randomUUID().toString();
  private final Map<String, String> settings = new HashMap<>();
  private String sinkOptions = "";
  @TempDir Path directory;

  @BeforeEach
  void resetSource() {
    CHANGES.clear();
  }

  private StreamExecutionEnvironment createJob() {
    return StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings))
        .setParallelism(1);
  }

  private static NyalaSink<Long> createIdSink(String tableName) {
    return new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), tableName)
        .addColumn("id", id -> id);
  }

  /** Emits its attempt number. The first attempt fails once an undeferred sink has stored that. */
  private static final class AttemptNumbers extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String undeferredTableName;

    AttemptNumbers(String undeferredTableName) {
      this.undeferredTableName = undeferredTableName;
    }

    @Override
    public void flatMap(Long unused, Collector<Long> output) throws InterruptedException {
      long attemptNumber = getRuntimeContext().getTaskInfo().getAttemptNumber();
      output.collect(attemptNumber);
      if (attemptNumber == 0) {
        waitForRow(undeferredTableName, 0);
        throw new IllegalStateException("injected failure");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataStreamReplayWithOtherKeysLeavesNoRowOfTheFailedAttempt(boolean hasCheckpoints)
      throws Exception {
    final Table table = createTable(name, "");
    createTable(name + "_undeferred", "");
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.delay", "10ms");
    if (hasCheckpoints) {
      settings.put("execution.checkpointing.interval", "100ms");
    }
    var job = createJob();
    var ids = job.fromSequence(1, 1).flatMap(new AttemptNumbers(name + "_undeferred")).rebalance();
    ids.sinkTo(createIdSink(name).setMaxBufferDelay(Duration.ZERO));
    ids.sinkTo(createIdSink(name + "_undeferred").createUndeferredSink());
    job.execute();
    assertThat(table.getRow(0)).isEmpty();
    assertThat(table.getRow(1)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "fixed-delay"})
  void dataStreamRunsInBatchMode(String restartStrategy) throws Exception {
    final Table table = createTable(name, "");
    settings.put("execution.runtime-mode", "BATCH");
    settings.put("restart-strategy.type", restartStrategy);
    var job = createJob().setParallelism(2);
    job.fromSequence(1, 9).sinkTo(createIdSink(name));
    job.execute();
    assertThat(List.of(1, 9)).allMatch(id -> table.getRow(id).isPresent());
  }

  @Test
  void dataStreamNeedsConsistentCheckpointsUnlessItIsUndeferred() {
    settings.put("execution.checkpointing.interval", "1s");
    settings.put("execution.checkpointing.mode", "AT_LEAST_ONCE");
    var job = createJob();
    job.fromData(1L).sinkTo(createIdSink(name));
    assertThatThrownBy(job::getExecutionPlan).hasMessageContaining("createUndeferredSink()");
  }

  /** The records reuse one array, and give the key as an Integer or a Long. */
  @Test
  void deferredDataStreamHasTheResultOfItsRecordsInOrder() throws Exception {
    Table table = createTable(name, "--column payload:binary --column note:string");
    table.writeRow(Operation.INSERT, List.of("id", "note"), 1, "erased");
    table.writeRow(Operation.INSERT, List.of("id", "note"), 2, "kept");
    byte[] payload = new byte[1];
    var job = createJob().enableCheckpointing(3_600_000);
    job.fromData(-1L, 11L, 22L, 32L, 42L, 13L, -3L)
        .sinkTo(
            new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
                .addColumn(
                    "id",
                    change -> change == 32 ? Integer.valueOf(2) : (Object) (Math.abs(change) % 10))
                .addColumn(
                    "payload",
                    change -> {
                      payload[0] = change.byteValue();
                      return payload;
                    })
                .setDeletePredicate(change -> change < 0));
    job.execute();
    assertThat(table.getRow(1).orElseThrow().values()).containsExactly(1L, new byte[] {11}, null);
    assertThat(table.getRow(2).orElseThrow().values()).containsExactly(2L, new byte[] {42}, "kept");
    assertThat(table.getRow(3)).isEmpty();
  }

  /** Emits one of CHANGES before each barrier. It fails instead of emitting FAILURE. */
  private static final class QueuedChanges extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Long, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(StreamRecord<Long> unused) {}

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) {
      Row change = CHANGES.poll();
      if (FAILURE.equals(change)) {
        throw new IllegalStateException("injected failure");
      }
      if (change != null) {
        output.collect(new StreamRecord<>(change));
      }
    }
  }

  private JobClient startChangelogCopy(String checkpointInterval) {
    settings.put("execution.checkpointing.interval", checkpointInterval);
    settings.put("execution.checkpointing.min-pause", checkpointInterval);
    var job = createJob();
    var environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, total INT",
            ", 'sink.retraction-mode'='delete'" + sinkOptions);
    createChangelogView(
        environment,
        "changes",
        createUnboundedIndexes(job)
            .transform("changes", Types.ROW(Types.INT, Types.INT), new QueuedChanges()));
    return environment
        .executeSql("INSERT INTO sink SELECT * FROM changes WHERE f1 < 100")
        .getJobClient()
        .orElseThrow();
  }

  private Table createTableWithRow() {
    Table table = createTable(name, "--column total:int64");
    table.writeRow(Operation.INSERT, List.of("id", "total"), 1, 0);
    return table;
  }

  private static Row createChange(RowKind kind, int total) {
    return Row.ofKind(kind, 1, total);
  }

  /** Returns whether a reader could have missed the row with the ID 1 while {@code changes} ran. */
  private boolean isRowDeletedBy(List<Row> changes) throws Exception {
    final Table table = createTableWithRow();
    CHANGES.addAll(changes);
    CHANGES.add(Row.of(2, 0));
    // A delete erases the value of a column that the sink omits, which the mode permits.
    CLUSTER.runScript("nyala table alter " + name + " --add-column note:string");
    client.openTable(name).writeRow(Operation.UPDATE, List.of("id", "note"), 1, "kept");
    JobClient job = startChangelogCopy("100ms");
    waitWhileRunning(job, () -> table.getRow(2).isPresent());
    cancelJob(job);
    return client.openTable(name).getRow(1).orElseThrow().get("note") == null;
  }

  @Test
  void checkpointWithinAnUpdateDoesNotDeleteTheRow() throws Exception {
    assertThat(
            isRowDeletedBy(
                List.of(
                    createChange(RowKind.UPDATE_BEFORE, 0),
                    createChange(RowKind.UPDATE_AFTER, 1),
                    createChange(RowKind.UPDATE_BEFORE, 1),
                    createChange(RowKind.UPDATE_AFTER, 2))))
        .isFalse();
  }

  @Test
  void restartWithinAnUpdateDoesNotDeleteTheRow() throws Exception {
    settings.put("restart-strategy.fixed-delay.delay", "10ms");
    settings.put("restart-strategy.type", "fixed-delay");
    assertThat(
            isRowDeletedBy(
                List.of(
                    createChange(RowKind.UPDATE_BEFORE, 0),
                    FAILURE,
                    createChange(RowKind.UPDATE_AFTER, 1))))
        .isFalse();
  }

  @Test
  void retractionBeforeRestartDeletesTheRow() throws Exception {
    settings.put("restart-strategy.fixed-delay.delay", "10ms");
    settings.put("restart-strategy.type", "fixed-delay");
    Table table = createTableWithRow();
    CHANGES.addAll(List.of(createChange(RowKind.UPDATE_BEFORE, 0), FAILURE));
    JobClient job = startChangelogCopy("100ms");
    waitWhileRunning(job, () -> table.getRow(1).isEmpty());
    cancelJob(job);
  }

  /** An expected failure: after a whole interval, the new row counts as filtered out. */
  @Test
  void knownIssueTwoCheckpointsWithinAnUpdateDeleteTheRow() throws Exception {
    assertThat(
            isRowDeletedBy(
                List.of(
                    createChange(RowKind.UPDATE_BEFORE, 0),
                    Row.of(3, 0),
                    createChange(RowKind.UPDATE_AFTER, 1))))
        .isTrue();
  }

  @Test
  void retractionWithoutNewRowDeletesTheRow() throws Exception {
    Table table = createTableWithRow();
    CHANGES.add(createChange(RowKind.UPDATE_BEFORE, 0));
    JobClient job = startChangelogCopy("100ms");
    waitWhileRunning(job, () -> table.getRow(1).isEmpty());
    cancelJob(job);
  }

  @Test
  void stopWritesPostponedRetraction() throws Exception {
    final Table table = createTableWithRow();
    JobClient job = startChangelogCopy("1h");
    waitForSavepoint(job, directory);
    CHANGES.add(createChange(RowKind.UPDATE_BEFORE, 0));
    job.stopWithSavepoint(false, directory.toString(), SavepointFormatType.CANONICAL).get();
    job.getJobExecutionResult().get();
    assertThat(table.getRow(1)).isEmpty();
  }

  /** Returns the path of a savepoint that has {@code change}, and cancels its job. */
  private String saveChange(Row change) throws Exception {
    JobClient job = startChangelogCopy("1h");
    waitForSavepoint(job, directory);
    CHANGES.add(change);
    String path = waitForSavepoint(job, directory);
    cancelJob(job);
    return path;
  }

  @Test
  void restoreWritesPostponedRetraction() throws Exception {
    Table table = createTableWithRow();
    settings.put(
        "execution.state-recovery.path", saveChange(createChange(RowKind.UPDATE_BEFORE, 0)));
    assertThat(table.getRow(1)).isPresent();
    JobClient job = startChangelogCopy("1h");
    waitWhileRunning(job, () -> table.getRow(1).isEmpty());
    cancelJob(job);
  }

  /** Runs a job with checkpoints until the table has {@code total} under {@code id}. */
  private void writeRowAndCancel(Table table, int id, int total) throws Exception {
    CHANGES.add(Row.of(id, total));
    JobClient job = startChangelogCopy("100ms");
    waitWhileRunning(
        job,
        () -> table.getRow(id).equals(Optional.of(Map.of("id", (long) id, "total", (long) total))));
    cancelJob(job);
  }

  private void assertRestoreIsRefused() {
    assertThatThrownBy(() -> startChangelogCopy("100ms").getJobExecutionResult().get())
        .hasStackTraceContaining("has rows of a later checkpoint");
  }

  @Test
  void secondRestoreOfSavepointNeedsAnOption() throws Exception {
    Table table = createTableWithRow();
    settings.put("execution.state-recovery.path", saveChange(Row.of(2, 0)));
    writeRowAndCancel(table, 2, 1);
    assertRestoreIsRefused();
    assertThat(table.getRow(2).orElseThrow()).containsEntry("total", 1L);
    sinkOptions = ", 'sink.allow-older-checkpoint'='true'";
    writeRowAndCancel(table, 3, 1);
    assertThat(table.getRow(2).orElseThrow()).containsEntry("total", 0L);
  }

  @Test
  void savepointOfJobThatContinuedIsRefused() throws Exception {
    final Table table = createTableWithRow();
    JobClient job = startChangelogCopy("100ms");
    final String olderPath = waitForSavepoint(job, directory);
    CHANGES.add(Row.of(2, 0));
    waitWhileRunning(job, () -> table.getRow(2).isPresent());
    final String lastPath = waitForSavepoint(job, directory);
    cancelJob(job);
    settings.put("execution.state-recovery.path", olderPath);
    assertRestoreIsRefused();
    // Neither other clients' writes nor a refused restore outdate a savepoint.
    table.writeRow(Operation.UPSERT, List.of("id", "total"), 2, 7);
    settings.put("execution.state-recovery.path", lastPath);
    writeRowAndCancel(table, 3, 0);
  }

  /** The second savepoint has the batches of both, of which a restore has written the first. */
  @Test
  void savepointWithSeveralBatchesIsRestoredTwiceUnlessLaterRowsAreWritten() throws Exception {
    final Table table = createTableWithRow();
    JobClient job = startChangelogCopy("1h");
    waitForSavepoint(job, directory);
    for (int id = 2; id <= 3; id++) {
      CHANGES.add(Row.of(id, 0));
      settings.put("execution.state-recovery.path", waitForSavepoint(job, directory));
    }
    cancelJob(job);
    for (int index = 0; index < 2; index++) {
      JobClient restoredJob = startChangelogCopy("100ms");
      waitForSavepoint(restoredJob, directory);
      cancelJob(restoredJob);
      assertThat(List.of(2, 3)).allMatch(id -> table.getRow(id).isPresent());
    }
  }

  /** Emits the next of CHANGES' IDs, or else {@code idleId}, until it is stopped. */
  private JobClient startBoundedJob(long idleId) throws Exception {
    var job = createJob();
    var source =
        new DataGeneratorSource<>(
            index -> CHANGES.isEmpty() ? idleId : CHANGES.remove().<Long>getFieldAs(0),
            Long.MAX_VALUE,
            RateLimiterStrategy.perSecond(20),
            Types.LONG);
    job.fromSource(source, WatermarkStrategy.noWatermarks(), "ids").sinkTo(createIdSink(name));
    return job.executeAsync();
  }

  @Test
  void finalWriteIsNotSkippedAfterAnotherJobHasRestoredItsSavepoint() throws Exception {
    final Table table = createTable(name, "");
    settings.put("restart-strategy.type", "fixed-delay");
    JobClient first = startBoundedJob(1);
    settings.put("execution.state-recovery.path", waitForSavepoint(first, directory));
    settings.put("execution.checkpointing.interval", "100ms");
    JobClient second = startBoundedJob(2);
    waitWhileRunning(second, () -> table.getRow(2).isPresent());
    cancelJob(second);
    CHANGES.add(Row.of(3L));
    waitWhileRunning(first, CHANGES::isEmpty);
    first.stopWithSavepoint(true, directory.toString(), SavepointFormatType.CANONICAL).get();
    assertThat(table.getRow(3)).isPresent();
  }

  /** Fails the first attempt when it closes, which is after its final write. */
  private static final class FailureAtClose extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final long replayedId;

    FailureAtClose(long replayedId) {
      this.replayedId = replayedId;
    }

    @Override
    public void flatMap(Long id, Collector<Long> output) {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() == 0) {
        output.collect(id);
      } else if (replayedId > 0) {
        output.collect(replayedId);
      }
    }

    @Override
    public void close() {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() == 0) {
        throw new IllegalStateException("injected failure");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void restartAfterTheFinalWriteNeedsTheSameKeys(long replayedId) throws Exception {
    final Table table = createTable(name, "");
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.delay", "10ms");
    var job = createJob();
    job.fromSequence(1, 1).flatMap(new FailureAtClose(replayedId)).sinkTo(createIdSink(name));
    if (replayedId == 1) {
      job.execute();
    } else {
      assertThatThrownBy(job::execute).hasStackTraceContaining("during its final write");
    }
    assertThat(table.getRow(1)).isPresent();
    assertThat(table.getRow(2)).isEmpty();
  }

  /** A new job master runs the stored graph again, with the same job ID and attempt numbers. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "fixed-delay"})
  void jobWithoutCheckpointsIsNotRepeatedByAnotherJobMaster(String restartStrategy)
      throws Exception {
    createTable(name, "");
    settings.put("restart-strategy.type", restartStrategy);
    var job = createJob();
    job.fromSequence(1, 1).sinkTo(createIdSink(name));
    JobGraph graph = job.getStreamGraph().getJobGraph();
    try (MiniCluster first = createFlinkCluster(job);
        MiniCluster second = createFlinkCluster(job)) {
      first.start();
      first.executeJobBlocking(graph);
      second.start();
      assertThatThrownBy(() -> second.executeJobBlocking(graph))
          .hasStackTraceContaining("may have rows of the failed attempt");
    }
  }
}
