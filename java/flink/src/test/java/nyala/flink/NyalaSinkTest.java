package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import nyala.client.ClientOptions;
import nyala.client.Table;
import nyala.testing.Manual;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.PipelineOptionsInternal;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NyalaSinkTest extends SinkTestBase {
  private static final long KEY_COUNT = 3000;
  // Events 3k and 3k + 1 write key k. Event 3k + 2 writes it again, or deletes it if k is odd.
  private static final long EVENT_COUNT = 3 * KEY_COUNT;
  private static final AtomicLong FIRST_REPLAYED_EVENT = new AtomicLong(-1);
  private static final AtomicReference<SinkWriter<Long>> ABANDONED_WRITER = new AtomicReference<>();

  /** Pauses a server, and after the next checkpoint kills it and fails the job. */
  private static final class FaultInjector extends RichMapFunction<Long, Long>
      implements CheckpointedFunction, CheckpointListener {
    private static final long serialVersionUID = 1;
    private long lastEvent;
    private long failureCheckpointId = Long.MAX_VALUE;

    @Override
    public Long map(Long event) {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() > 0) {
        FIRST_REPLAYED_EVENT.compareAndSet(-1, event);
      } else if (event == KEY_COUNT) {
        CLUSTER.controlServer("pause");
      }
      lastEvent = event;
      return event;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}

    @Override
    public void snapshotState(FunctionSnapshotContext context) {
      if (lastEvent >= KEY_COUNT) {
        failureCheckpointId = Math.min(failureCheckpointId, context.getCheckpointId());
      }
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() == 0
          && checkpointId >= failureCheckpointId) {
        CLUSTER.controlServer("kill");
        throw new IllegalStateException("injected failure");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEventIsLostThroughServerLossAndJobRestart(boolean isDeferred) throws Exception {
    FIRST_REPLAYED_EVENT.set(-1);
    String name = "events_" + isDeferred;
    final Table table = createTable(name, "--column event:int64 --version-column event");
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "1",
                "execution.checkpointing.interval",
                "100ms"));
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    // Only checkpoints send the rows, so a missing flush would lose those before the restart.
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
            .setMaxBufferDelay(Duration.ofHours(1))
            .addColumn("id", event -> event / 3)
            .addColumn("event", event -> event)
            .setDeletePredicate(event -> event % 6 == 5);
    var source =
        new DataGeneratorSource<>(
            event -> event, EVENT_COUNT, RateLimiterStrategy.perCheckpoint(700), Types.LONG);
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "events")
        .setParallelism(1)
        .map(new FaultInjector())
        .setParallelism(1)
        .rebalance()
        .sinkTo(isDeferred ? sink : sink.createUndeferredSink());
    try {
      environment.execute();
    } finally {
      CLUSTER.controlServer("restart");
    }
    assertThat(FIRST_REPLAYED_EVENT.get()).isGreaterThan(KEY_COUNT);
    for (long id = 0; id < KEY_COUNT; id++) {
      assertThat(table.getRow(id).map(row -> row.get("event")).orElse(null))
          .isEqualTo(id % 2 == 0 ? 3 * id + 2 : null);
    }
  }

  @Test
  void rowsArriveWithoutCheckpoints() throws Exception {
    Table table = createTable("slow", "");
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    var source =
        new DataGeneratorSource<>(
            id -> id, Long.MAX_VALUE, RateLimiterStrategy.perSecond(2), Types.LONG);
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "ids")
        .sinkTo(
            new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "slow")
                .addColumn("id", id -> id));
    JobClient job = environment.executeAsync();
    while (table.getRow(0).isEmpty()) {
      assertThat(job.getJobStatus().get().isTerminalState()).isFalse();
      Thread.sleep(50);
    }
    job.cancel().get();
  }

  @Test
  void sqlWritesEveryTypeAndOnlyTheNamedColumns() throws Exception {
    Table table =
        createTable(
            "types",
            "--column=a:bool --column=b:int8 --column=c:float32 --column=d:string"
                + " --column=e:binary --column=f:date"
                + " --column=g:timestamp '--column=h:timestamp[UTC]' '--column=i:decimal128(9,2)'");
    StreamTableEnvironment environment =
        declareSink(
            "types",
            "id BIGINT, a BOOLEAN, b TINYINT, c FLOAT, d STRING, e BYTES, f DATE,"
                + " g TIMESTAMP(6), h TIMESTAMP_LTZ(3), i DECIMAL(9, 2)",
            "");
    environment
        .executeSql(
            """
        INSERT INTO sink VALUES (1, TRUE, CAST(-3 AS TINYINT), 0.5, '東京', x'FF', DATE '2027-01-02',
          TIMESTAMP '1969-12-31 23:59:59.999999', TO_TIMESTAMP_LTZ(1500, 3), -12.3)
        """)
        .await();
    environment.executeSql("INSERT INTO sink (a, id) VALUES (CAST(NULL AS BOOLEAN), 1)").await();
    assertThat(table.getRow(1).orElseThrow().values())
        .containsExactly(
            1L,
            null,
            (byte) -3,
            0.5f,
            "東京",
            new byte[] {-1},
            LocalDate.of(2027, 1, 2),
            LocalDateTime.parse("1969-12-31T23:59:59.999999"),
            Instant.ofEpochMilli(1500),
            new BigDecimal("-12.30"));
  }

  @Test
  void sqlAppliesUpdatesAndDeletes() throws Exception {
    Table table = createTable("counts", "--column total:int64");
    String statement =
        "INSERT INTO sink SELECT id, COUNT(*) FROM (VALUES 1, 2, 1, 2, 1) AS t(id)"
            + " GROUP BY id HAVING COUNT(*) < 3";
    declareSink("counts", "id INT PRIMARY KEY NOT ENFORCED, total BIGINT", "")
        .executeSql(statement)
        .await();
    assertThat(table.getRow(1)).isEmpty();
    assertThat(table.getRow(2)).contains(Map.of("id", 2L, "total", 2L));
    assertThatThrownBy(
            () -> declareSink("counts", "id INT, total BIGINT", "").executeSql(statement))
        .hasStackTraceContaining("needs a PRIMARY KEY");
  }

  /** The first attempt of subtask 0 fails with a buffered row, and its writer stays open. */
  private record AbandoningSink(NyalaSink<Long> sink) implements Sink<Long> {
    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) throws IOException {
      SinkWriter<Long> writer = sink.createWriter(context);
      if (context.getTaskInfo().getIndexOfThisSubtask() == 0
          && context.getTaskInfo().getAttemptNumber() == 0) {
        ((NyalaSinkWriter<Long>) writer).write(-1L, null);
        ABANDONED_WRITER.set(writer);
        throw new IOException("injected failure");
      }
      return writer;
    }
  }

  @Test
  void restartedSubtaskFencesOnlyItsEarlierAttempt() throws Exception {
    final Table table = createTable("fenced", "--column event:int64");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.getExecutionEnvironment(
            Configuration.fromMap(
                Map.of(
                    "restart-strategy.type",
                    "fixed-delay",
                    "restart-strategy.fixed-delay.attempts",
                    "1")));
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "fenced")
            .setMaxBufferDelay(Duration.ofHours(1))
            .addColumn("id", event -> 1)
            .addColumn("event", event -> Math.min(event, 1));
    var events = environment.fromSequence(1, 100).setParallelism(1).rebalance();
    events.sinkTo(new AbandoningSink(sink));
    events.sinkTo(sink.createUndeferredSink());
    environment.execute();
    try (SinkWriter<Long> writer = ABANDONED_WRITER.get()) {
      assertThatThrownBy(() -> writer.flush(false)).hasMessageContaining("is superseded");
    }
    assertThat(table.getRow(1).orElseThrow()).containsEntry("event", 1L);
  }

  /** As after a failover of the job manager, the job keeps its ID and numbers attempts anew. */
  @Test
  void newExecutionGraphFencesTheEarlierOne() throws Exception {
    createTable("resubmitted", "");
    Configuration configuration =
        new Configuration()
            .set(PipelineOptionsInternal.PIPELINE_FIXED_JOB_ID, new JobID().toHexString());
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "resubmitted")
            .setMaxBufferDelay(Duration.ofHours(1))
            .addColumn("id", event -> 1);
    var first = StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    first.fromSequence(1, 9).sinkTo(new AbandoningSink(sink)).uid("sink");
    assertThatThrownBy(first::execute).hasStackTraceContaining("injected failure");
    var second =
        StreamExecutionEnvironment.getExecutionEnvironment(configuration).setParallelism(3);
    second.fromSequence(1, 9).sinkTo(sink).uid("sink");
    second.execute();
    try (SinkWriter<Long> writer = ABANDONED_WRITER.get()) {
      assertThatThrownBy(() -> writer.flush(false)).hasMessageContaining("is superseded");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"loader", "other"})
  void laterJobFencesOnlyTheWriterWithItsName(String writerName) throws Exception {
    String name = "named_" + writerName;
    final Table table = createTable(name, "--column event:int64");
    var first = createSerialJob();
    first
        .fromSequence(1, 9)
        .sinkTo(
            new AbandoningSink(
                new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
                    .setWriterName("loader")
                    .setMaxBufferDelay(Duration.ofHours(1))
                    .addColumn("id", event -> 1)
                    .addColumn("event", event -> event)));
    assertThatThrownBy(first::execute).hasStackTraceContaining("injected failure");
    declareSink(name, "id INT, event INT", ", 'sink.writer-name'='" + writerName + "'")
        .executeSql("INSERT INTO sink VALUES (1, 7)")
        .await();
    try (SinkWriter<Long> writer = ABANDONED_WRITER.get()) {
      if (writerName.equals("loader")) {
        assertThatThrownBy(() -> writer.flush(false)).hasMessageContaining("is superseded");
      } else {
        writer.flush(false);
      }
    }
    assertThat(table.getRow(1).orElseThrow())
        .containsEntry("event", writerName.equals("loader") ? 7L : -1L);
  }

  /** The earlier job restarts after the later one has written, and then emits its first row. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedJobDoesNotSupersedeLaterJob(boolean hasWriterName) throws Exception {
    String name = "ordered_" + hasWriterName;
    final Table table = createTable(name, "--column event:int64");
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "1000000",
                "restart-strategy.fixed-delay.delay",
                "10ms"));
    if (!hasWriterName) {
      configuration.set(PipelineOptionsInternal.PIPELINE_FIXED_JOB_ID, new JobID().toHexString());
    }
    List<JobClient> jobs = new ArrayList<>();
    for (long event : List.of(-1L, 7L)) {
      var job = StreamExecutionEnvironment.getExecutionEnvironment(configuration).setParallelism(1);
      job.fromData(event)
          .map(new EarlierJobRestarter(name))
          .sinkTo(
              new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
                  .setWriterName(hasWriterName ? "loader" : null)
                  .addColumn("id", value -> 1)
                  .addColumn("event", value -> value)
                  .createUndeferredSink());
      jobs.add(job.executeAsync());
    }
    jobs.get(1).getJobExecutionResult().get();
    assertThatThrownBy(jobs.get(0).getJobExecutionResult()::get)
        .hasStackTraceContaining("is superseded");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("event", 7L);
  }

  private static final class EarlierJobRestarter extends RichMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String tableName;

    EarlierJobRestarter(String tableName) {
      this.tableName = tableName;
    }

    @Override
    public Long map(Long event) throws InterruptedException {
      if (event < 0 && getRuntimeContext().getTaskInfo().getAttemptNumber() == 0) {
        waitForRow(tableName, 1);
        throw new IllegalStateException("injected failure");
      }
      return event;
    }
  }

  /** Keeps its writer reachable after the job. */
  private record ExposedSink(NyalaSink<Long> sink) implements Sink<Long> {
    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) {
      ABANDONED_WRITER.set(sink.createWriter(context));
      return ABANDONED_WRITER.get();
    }
  }

  @Test
  void failureInTimerAlsoFailsTheNextCheckpoint() {
    createTable("timed", "--range-columns id --range-bounds 1 1000000000");
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    var source =
        new DataGeneratorSource<>(
            id -> id, Long.MAX_VALUE, RateLimiterStrategy.perSecond(20), Types.LONG);
    // Without checkpoints, only a timer can find that the row with the ID 0 was rejected.
    environment
        .setParallelism(1)
        .fromSource(source, WatermarkStrategy.noWatermarks(), "ids")
        .sinkTo(
            new ExposedSink(
                new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "timed")
                    .addColumn("id", id -> id)));
    assertThatThrownBy(environment::execute).hasStackTraceContaining("no range of the table holds");
    assertThatThrownBy(() -> ABANDONED_WRITER.get().flush(false))
        .hasMessageContaining("no range of the table holds");
  }

  @ParameterizedTest
  @CsvSource({"true, ''", "false, GROUP BY id HAVING COUNT(*) = 2"})
  void compiledPlanWritesOnlyTheNamedColumns(boolean hasMiniBatches, String clauses)
      throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column note:string");
    declareSink(name, "id INT, note STRING", "")
        .executeSql("INSERT INTO sink VALUES (1, 'kept')")
        .await();
    StreamTableEnvironment environment =
        declareSink(
            name,
            "id INT PRIMARY KEY NOT ENFORCED, note STRING",
            ", 'sink.retraction-mode'='delete'");
    configureMiniBatches(environment, hasMiniBatches);
    String statement =
        "INSERT INTO sink (id) SELECT id FROM (VALUES 1, 1, 2, 2) AS t(id) "
            + clauses
            + " ON CONFLICT DO DEDUPLICATE";
    environment.executePlan(compilePlan(environment, statement)).await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "note", "kept"));
    assertThat(table.getRow(2)).isPresent();
  }

  @Test
  void insertOnlyJoinMayUseMiniBatches() throws Exception {
    final Table table = createTable("batched_join", "");
    StreamTableEnvironment environment =
        declareSink("batched_join", "id INT PRIMARY KEY NOT ENFORCED", "");
    configureMiniBatches(environment, true);
    String query = " FROM (VALUES 1, 2) AS a(id) JOIN (VALUES 2, 3) AS b(id) USING (id)";
    environment
        .executeSql("INSERT INTO sink SELECT id" + query + " ON CONFLICT DO DEDUPLICATE")
        .await();
    assertThat(table.getRow(2)).isPresent();
    environment.executeSql("ALTER TABLE sink DROP PRIMARY KEY");
    environment
        .executePlan(compilePlan(environment, "INSERT INTO sink SELECT -id" + query))
        .await();
    assertThat(table.getRow(-2)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "BATCH, 0, none",
    "BATCH, 3, none",
    "BATCH, 2, fixed-delay",
    "STREAMING, 1, none",
    "STREAMING, 3, none"
  })
  void queryRunsInEachModeAndParallelism(String mode, int parallelism, String restartStrategy)
      throws Exception {
    String name = mode + parallelism;
    final Table table = createTable(name, "--column total:int64");
    var job =
        StreamExecutionEnvironment.getExecutionEnvironment(
            Configuration.fromMap(
                Map.of("execution.runtime-mode", mode, "restart-strategy.type", restartStrategy)));
    String options = parallelism == 0 ? "" : ", 'sink.parallelism'='" + parallelism + "'";
    declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, total BIGINT", options)
        .executeSql(
            "INSERT INTO sink SELECT id, COUNT(*) FROM (VALUES 1, 2, 1, 2, 1) AS t(id)"
                + " GROUP BY id HAVING COUNT(*) < 3")
        .await();
    assertThat(table.getRow(1)).isEmpty();
    assertThat(table.getRow(2)).contains(Map.of("id", 2L, "total", 2L));
  }

  @Test
  void rejectedRowFailsTheJobUnlessSkipped() throws Exception {
    Table table = createTable("bounded", "--range-columns id --range-bounds 0 10");
    declareSink("bounded", "id INT", ", 'sink.skip-rejected-rows'='true'")
        .executeSql("INSERT INTO sink VALUES 99, 1")
        .await();
    assertThat(table.getRow(1)).isPresent();
    assertThatThrownBy(
            () ->
                declareSink("bounded", "id INT", "")
                    .executeSql("INSERT INTO sink VALUES 99")
                    .await())
        .hasStackTraceContaining("no range of the table holds");
  }

  @Test
  void manualExamplesRun() throws Exception {
    CLUSTER.runScript(Manual.readExample("flink.md", "sh"));
    Manual.runJavaExample("flink.md", CLUSTER.getMasters());
    StreamTableEnvironment environment =
        StreamTableEnvironment.create(StreamExecutionEnvironment.getExecutionEnvironment());
    for (String statement : Manual.readStatements("flink.md", CLUSTER.getMasters())) {
      environment.executeSql(statement).await();
    }
    Table table = client.openTable("shipments");
    assertThat(Stream.of("S-1", "S-2").map(id -> table.getRow(id).orElseThrow().get("status")))
        .containsExactly("delivered", "loaded");
  }
}
