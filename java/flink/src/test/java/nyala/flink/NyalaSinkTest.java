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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import nyala.client.Client;
import nyala.client.ClientOptions;
import nyala.client.Operation;
import nyala.client.Table;
import nyala.testing.LocalCluster;
import nyala.testing.Manual;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.PipelineOptionsInternal;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.client.JobCancellationException;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NyalaSinkTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);
  private static final long KEY_COUNT = 3000;
  // Events 3k and 3k + 1 write key k. Event 3k + 2 writes it again, or deletes it if k is odd.
  private static final long EVENT_COUNT = 3 * KEY_COUNT;
  private static final AtomicLong FIRST_REPLAYED_EVENT = new AtomicLong(-1);
  private static final AtomicReference<SinkWriter<Long>> ABANDONED_WRITER = new AtomicReference<>();

  @AutoClose private final Client client = Client.connect(CLUSTER.getMasters());

  /** Makes every environment, also the manual's, a local one that listens only on loopback. */
  private abstract static class LoopbackEnvironment extends StreamExecutionEnvironment {
    static void installFactory() {
      initializeContextEnvironment(
          configuration -> {
            for (String key :
                List.of(
                    "jobmanager.bind-host",
                    "jobmanager.rpc.address",
                    "rest.address",
                    "rest.bind-address",
                    "taskmanager.bind-host",
                    "taskmanager.host")) {
              configuration.setString(key, "127.0.0.1");
            }
            configuration.setString("execution.target", "local");
            configuration.setString("execution.attached", "true");
            return new StreamExecutionEnvironment(configuration).setParallelism(2);
          });
    }
  }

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

  @BeforeAll
  static void installEnvironment() {
    LoopbackEnvironment.installFactory();
  }

  private Table createTable(String name, String options) {
    CLUSTER.runScript(
        "nyala table create "
            + name
            + " --column id:int64 --primary-key id --hash-buckets 6 "
            + options);
    return client.openTable(name);
  }

  private static StreamTableEnvironment declareSink(String name, String columns, String options) {
    return declareSink(
        StreamExecutionEnvironment.getExecutionEnvironment(), name, columns, options);
  }

  private static StreamTableEnvironment declareSink(
      StreamExecutionEnvironment job, String name, String columns, String options) {
    StreamTableEnvironment environment = StreamTableEnvironment.create(job);
    environment.executeSql(
        "CREATE TABLE sink (%s) WITH ('connector'='nyala', 'masters'='%s', 'table-name'='%s' %s)"
            .formatted(columns, CLUSTER.getMasters(), name, options));
    return environment;
  }

  @Test
  void noEventIsLostThroughServerLossAndJobRestart() throws Exception {
    final Table table = createTable("events", "--column event:int64 --version-column event");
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
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "events")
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
        .sinkTo(sink);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, COUNT(*) FROM events GROUP BY id HAVING COUNT(*) > 0",
        "SELECT CAST(code AS BIGINT), COUNT(*) FROM events GROUP BY code ON CONFLICT DO DEDUPLICATE"
      })
  void sqlUpdateKeepsOmittedColumns(String query) throws Exception {
    String name = UUID.randomUUID().toString();
    Table table = createTable(name, "--column total:int64 --column owner:string");
    table.writeRow(Operation.INSERT, List.of("id", "owner"), 1, "Diomira");
    StreamTableEnvironment environment =
        declareSink(name, "id BIGINT PRIMARY KEY NOT ENFORCED, total BIGINT", "");
    environment.executeSql(
        "CREATE VIEW events AS SELECT * FROM (VALUES (1, '1'), (1, '1'), (2, '2')) AS t(id, code)");
    environment.executeSql("INSERT INTO sink " + query).await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "owner", "Diomira"));
  }

  @Test
  void sqlUpdateNeedsNoHigherVersion() throws Exception {
    Table table =
        createTable(
            "totals", "--column total:int64 --column revision:int64 --version-column revision");
    String statement =
        "INSERT INTO sink SELECT id, COUNT(*), MAX(revision) FROM (VALUES (1, 3), (1, 2),"
            + " (2, 1), (2, 2), (2, 3))"
            + " AS t(id, revision) GROUP BY id HAVING COUNT(*) < 3";
    StreamTableEnvironment environment =
        declareSink("totals", "id INT PRIMARY KEY NOT ENFORCED, total BIGINT, revision INT", "");
    environment.executeSql(statement).await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "revision", 3L));
    assertThat(table.getRow(2)).isEmpty();
    // The default restart strategy has no limit.
    StreamExecutionEnvironment job = StreamExecutionEnvironment.getExecutionEnvironment();
    StreamTableEnvironment unaligned = StreamTableEnvironment.create(job);
    unaligned.executeSql(
        environment.executeSql("SHOW CREATE TABLE sink").collect().next().getFieldAs(0));
    job.enableCheckpointing(1000).getCheckpointConfig().enableUnalignedCheckpoints();
    assertThatThrownBy(() -> unaligned.executeSql(statement).await(1, TimeUnit.MINUTES))
        .hasStackTraceContaining("use aligned checkpoints");
  }

  @Test
  void retractionWaitsForItsTicksDespiteLowerVersion() {
    List<Object> deletedIds = new ArrayList<>();
    var buffer = new RetractionBuffer(new int[] {0}, 1, values -> deletedIds.add(values[0]));
    for (int id = 1; id <= 4; id++) {
      buffer.addRetraction(new Object[] {id, 5L}, false);
    }
    buffer.resolveRetraction(new Object[] {1, 6L});
    buffer.resolveRetraction(new Object[] {2, 4L});
    buffer.resolveRetraction(new Object[] {4, 5L});
    assertThat(buffer.advanceTick()).isEqualTo(1);
    assertThat(buffer.advanceTick()).isEqualTo(2);
    assertThat(deletedIds).isEmpty();
    buffer.releaseAllRetractions();
    assertThat(buffer.advanceTick()).isZero();
    assertThat(deletedIds).containsExactly(2, 3);
  }

  /** Writes rows of an ID and a revision to a new table with a version column. */
  private Table writeVersionedChangelog(Row... changes) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column revision:int64 --version-column revision");
    var job = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
    StreamTableEnvironment environment =
        declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, revision INT", "");
    createChangesView(job, environment, List.of(changes));
    environment.executeSql("INSERT INTO sink SELECT * FROM changes WHERE f1 > 0").await();
    return table;
  }

  private static void createChangesView(
      StreamExecutionEnvironment job, StreamTableEnvironment environment, List<Row> changes) {
    createChangelogView(
        environment, "changes", job.fromData(changes, Types.ROW(Types.INT, Types.INT)));
  }

  private static void createChangelogView(
      StreamTableEnvironment environment, String viewName, DataStream<Row> changes) {
    environment.createTemporaryView(
        viewName,
        environment.fromChangelogStream(
            changes,
            Schema.newBuilder()
                .column("f0", "INT NOT NULL")
                .column("f1", "INT")
                .primaryKey("f0")
                .build()));
  }

  @Test
  void lateEventDoesNotCancelRetraction() throws Exception {
    Table table =
        writeVersionedChangelog(
            Row.of(1, 5),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1, 5),
            Row.ofKind(RowKind.UPDATE_AFTER, 1, 3));
    assertThat(table.getRow(1)).isEmpty();
  }

  /** A parallel join delivers the changes of one key in such an order. */
  @Test
  void retractedVersionReturnsAfterLowerVersion() throws Exception {
    Table table =
        writeVersionedChangelog(
            Row.of(1, 5),
            Row.ofKind(RowKind.DELETE, 1, 5),
            Row.of(1, 3),
            Row.ofKind(RowKind.DELETE, 1, 3),
            Row.of(1, 5),
            Row.of(2, 5),
            Row.ofKind(RowKind.DELETE, 2, 5),
            Row.of(2, 3),
            Row.ofKind(RowKind.DELETE, 2, 3));
    assertThat(table.getRow(1)).isPresent();
    assertThat(table.getRow(2)).isEmpty();
  }

  /** An outer join replaces a null-padded row in this way. */
  @Test
  void deleteAndInsertOfEqualVersionKeepTheRow() throws Exception {
    Table table =
        writeVersionedChangelog(Row.of(1, 5), Row.ofKind(RowKind.DELETE, 1, 5), Row.of(1, 5));
    assertThat(table.getRow(1)).isPresent();
  }

  /**
   * Creates a table with the row 1. A positive record inserts its ID; a negative one deletes it.
   */
  private NyalaSink<Long> createChangelogSink(String name) {
    createTable(name, "--column revision:int64 --version-column revision")
        .writeRow(Operation.INSERT, List.of("id", "revision"), 1, 5);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
            .addColumn("id", change -> Math.abs(change))
            .addColumn("revision", change -> 5);
    sink.rowKindGetter = change -> change < 0 ? RowKind.DELETE : RowKind.INSERT;
    return sink;
  }

  private static StreamExecutionEnvironment createSerialJob() {
    return StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
  }

  /** The sink sends no request between the alteration and the update, whose records are apart. */
  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "UPDATE_BEFORE"})
  void updateKeepsColumnThatWasAddedToRunningJob(RowKind retractionKind) throws Exception {
    String name = "added_" + retractionKind;
    final Table table = createTable(name, "");
    String masters = CLUSTER.getMasters();
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(masters), name)
            .setMaxBufferDelay(Duration.ofMillis(1))
            .addColumn("id", change -> Math.abs(change));
    sink.rowKindGetter = change -> change < 0 ? retractionKind : RowKind.INSERT;
    var job = createSerialJob();
    job.fromData(-1L, 1L)
        .map(
            change -> {
              Thread.sleep(1000);
              if (change < 0) {
                try (Client otherClient = Client.connect(masters)) {
                  CLUSTER.runScript("nyala table alter " + name + " --add-column note:string");
                  otherClient
                      .openTable(name)
                      .writeRow(Operation.UPSERT, List.of("id", "note"), 1, "kept");
                }
              }
              return change;
            })
        .disableChaining()
        .sinkTo(sink);
    job.execute();
    assertThat(table.getRow(1).orElseThrow()).containsEntry("note", "kept");
  }

  @Test
  void skippedUpdateKeepsColumnThatWasAddedToRunningJob() throws Exception {
    final Table table = createTable("added_skipped", "--column amount:int8");
    String masters = CLUSTER.getMasters();
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(masters), "added_skipped")
            .setSkipsRejectedRows(true)
            .setMaxBufferDelay(Duration.ofHours(1))
            .addColumn("id", change -> 1)
            .addColumn("amount", change -> 999);
    sink.rowKindGetter = change -> change < 0 ? RowKind.DELETE : RowKind.INSERT;
    var job = createSerialJob();
    job.fromData(-1L, 1L)
        .map(
            change -> {
              if (change < 0) {
                try (Client otherClient = Client.connect(masters)) {
                  CLUSTER.runScript("nyala table alter added_skipped --add-column note:string");
                  otherClient
                      .openTable("added_skipped")
                      .writeRow(Operation.UPSERT, List.of("id", "note"), 1, "kept");
                }
              }
              return change;
            })
        .sinkTo(sink);
    job.execute();
    assertThat(table.getRow(1).map(row -> row.get("note"))).contains("kept");
  }

  /** An expected failure: see journal/flink-update-erases-added-column.md. */
  @Test
  void knownIssueBufferedDeleteErasesAddedColumn() throws Exception {
    final Table table = createTable("added_late", "");
    String masters = CLUSTER.getMasters();
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(masters), "added_late")
            .setMaxBufferDelay(Duration.ofHours(1))
            .addColumn("id", change -> Math.abs(change));
    sink.rowKindGetter = change -> change < 0 ? RowKind.UPDATE_BEFORE : RowKind.UPDATE_AFTER;
    sink.heapBytesPerRetraction = Integer.MAX_VALUE; // Two retractions exceed the limit.
    var job = createSerialJob();
    job.fromData(-1L, -2L, 1L)
        .map(
            change -> {
              if (change > 0) { // The chained sink has done its get, and buffers the delete.
                try (Client otherClient = Client.connect(masters)) {
                  CLUSTER.runScript("nyala table alter added_late --add-column note:string");
                  otherClient
                      .openTable("added_late")
                      .writeRow(Operation.UPSERT, List.of("id", "note"), 1, "kept");
                }
              }
              return change;
            })
        .sinkTo(sink);
    job.execute();
    assertThat(table.getRow(1).orElseThrow()).containsEntry("note", null); // Must be "kept".
  }

  @Test
  void jobWithRetractionsIsCancelledWhileItsTabletIsUnavailable() throws Exception {
    Table table = createTable("cancelled", "");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(
                new ClientOptions(CLUSTER.getMasters(), null, Duration.ofMinutes(5)), "cancelled")
            .addColumn("id", index -> 1);
    sink.rowKindGetter = index -> RowKind.DELETE;
    JobClient jobClient = runUntilRowIsDeleted(sink, table);
    String script = "for index in 0 1 2; do nyala local %s tserver-$index --dir cluster; done";
    CLUSTER.runScript(script.formatted("pause"));
    try {
      Thread.sleep(1000);
      var result = jobClient.getJobExecutionResult();
      jobClient.cancel().get();
      assertThatThrownBy(() -> result.get(30, TimeUnit.SECONDS))
          .hasRootCauseInstanceOf(JobCancellationException.class);
    } finally {
      CLUSTER.runScript(script.formatted("resume"));
      // The other tests need three live servers.
      CLUSTER.runScript(
          "until nyala table create resumed --column id:int64 --primary-key id --hash-buckets 2;"
              + " do (( ++attempt_count < 100 )); sleep 0.2; done");
    }
  }

  @Test
  void timerReleasesDeletesBesideAnInvalidKey() throws Exception {
    Table table = createTable("invalid_key", "");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "invalid_key")
            .setSkipsRejectedRows(true)
            .addColumn("id", index -> index == 0 ? null : index == 1 ? "text" : 1);
    sink.rowKindGetter = index -> RowKind.DELETE;
    runUntilRowIsDeleted(sink, table).cancel().get();
  }

  @Test
  void timerReleasesDeleteBeforeSkippedRow() throws Exception {
    Table table = createTable("skipped_row", "--column amount:int8");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "skipped_row")
            .setSkipsRejectedRows(true)
            .setMaxBufferDelay(Duration.ofMillis(500))
            .addColumn("id", index -> 1)
            .addColumn("amount", index -> 999);
    sink.rowKindGetter = index -> index == 0 ? RowKind.DELETE : RowKind.INSERT;
    runUntilRowIsDeleted(sink, table).cancel().get();
  }

  /** Feeds {@code sink} rising indexes, and returns once {@code table} lacks the row 1. */
  private static JobClient runUntilRowIsDeleted(NyalaSink<Long> sink, Table table)
      throws Exception {
    var job = createSerialJob();
    var source =
        new DataGeneratorSource<>(
            index -> index, Long.MAX_VALUE, RateLimiterStrategy.perSecond(20), Types.LONG);
    job.fromSource(source, WatermarkStrategy.noWatermarks(), "indexes").sinkTo(sink);
    JobClient jobClient = job.executeAsync();
    while (table.getRow(1).isPresent()) {
      assertThat(jobClient.getJobStatus().get().isTerminalState()).isFalse();
      Thread.sleep(50);
    }
    return jobClient;
  }

  /** A join emits all retractions of an update before the first new row. */
  @Test
  void retractionIsNotReleasedByLaterRetractions() throws Exception {
    var job = createSerialJob();
    job.fromSequence(1, 100_002)
        .map(index -> index == 100_002 ? 1 : -index)
        .sinkTo(createChangelogSink("fan_out"));
    job.execute();
    assertThat(client.openTable("fan_out").getRow(1)).isPresent();
  }

  @Test
  void retractionsAboveHeapLimitFailTheJob() {
    NyalaSink<Long> sink = createChangelogSink("heap_limit");
    sink.heapBytesPerRetraction = Integer.MAX_VALUE;
    var job = createSerialJob();
    job.fromSequence(1, 100_000).map(index -> -index).sinkTo(sink);
    assertThatThrownBy(job::execute).hasStackTraceContaining("enlarge the heap");
    assertThat(client.openTable("heap_limit").getRow(1)).isPresent();
  }

  /** The input retracts the row 1, and then stays open without further records. */
  private static void addUnboundedRetraction(StreamExecutionEnvironment job, NyalaSink<Long> sink) {
    var source =
        new DataGeneratorSource<>(
            index -> index, Long.MAX_VALUE, RateLimiterStrategy.perSecond(20), Types.LONG) {
          @Override
          public Boundedness getBoundedness() {
            return Boundedness.CONTINUOUS_UNBOUNDED;
          }
        };
    job.fromSource(source, WatermarkStrategy.noWatermarks(), "indexes")
        .filter(index -> index == 0)
        .map(index -> -1L)
        .sinkTo(sink);
  }

  @Test
  void retractionTimeoutFailsUnboundedJobWithoutCheckpoints() {
    NyalaSink<Long> sink = createChangelogSink("timeout");
    sink.retractionTimeoutSeconds = 0;
    var job = createSerialJob();
    addUnboundedRetraction(job, sink);
    assertThatThrownBy(job::execute).hasStackTraceContaining("execution.checkpointing.interval");
    assertThat(client.openTable("timeout").getRow(1)).isPresent();
  }

  @Test
  void checkpointReleasesRetraction() throws Exception {
    var job = createSerialJob().enableCheckpointing(100);
    addUnboundedRetraction(job, createChangelogSink("released"));
    JobClient jobClient = job.executeAsync();
    while (client.openTable("released").getRow(1).isPresent()) {
      assertThat(jobClient.getJobStatus().get().isTerminalState()).isFalse();
      Thread.sleep(50);
    }
    jobClient.cancel().get();
  }

  @Test
  void retractionOfBoundedInputHasNoTimeout() throws Exception {
    NyalaSink<Long> sink = createChangelogSink("delayed");
    sink.retractionTimeoutSeconds = 0;
    var job = createSerialJob();
    job.fromData(-1L, 1L)
        .map(
            change -> {
              Thread.sleep(change > 0 ? 2500 : 0);
              return change;
            })
        .disableChaining()
        .sinkTo(sink);
    job.execute();
    assertThat(client.openTable("delayed").getRow(1)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"async", "unaligned", "at_least_once"})
  void retractionIsRefusedIfBarrierMaySplitUpdate(String name) {
    var job = createSerialJob().enableCheckpointing(100);
    DataStream<Long> changes = job.fromData(-1L, 1L);
    switch (name) {
      case "async" ->
          changes =
              AsyncDataStream.<Long, Long>orderedWait(
                      changes,
                      (change, result) -> result.complete(List.of(change)),
                      1,
                      TimeUnit.MINUTES)
                  .returns(Types.LONG);
      case "unaligned" -> job.getCheckpointConfig().enableUnalignedCheckpoints();
      default -> job.enableCheckpointing(100, CheckpointingMode.AT_LEAST_ONCE);
    }
    changes.sinkTo(createChangelogSink(name));
    assertThatThrownBy(job::execute).hasStackTraceContaining("could separate a retraction");
    assertThat(client.openTable(name).getRow(1)).isPresent();
  }

  /** Advances the watermark after every record. */
  private static final class RecordCountWatermarks implements WatermarkGenerator<Row> {
    private long recordCount;

    @Override
    public void onEvent(Row row, long timestamp, WatermarkOutput output) {
      output.emitWatermark(new Watermark(++recordCount));
    }

    @Override
    public void onPeriodicEmit(WatermarkOutput output) {}
  }

  /** These queries hold each record in state until the watermark reaches the record's time. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "o.f0, o.f1 * r.f1 FROM orders o JOIN rates FOR SYSTEM_TIME AS OF o.f2 r ON o.f0 = r.f0"
            + " WHERE o.f1 > 0 ON CONFLICT DO DEDUPLICATE",
        "CAST(f1 AS INT), f1 FROM orders ON CONFLICT DO ERROR",
        "CAST(f1 AS INT), f1 FROM orders ON CONFLICT DO NOTHING"
      })
  void retractionBehindWatermarkOperatorIsRefused(String query) {
    String name = UUID.randomUUID().toString();
    Table table = createTable(name, "--column amount:int64 --column note:string");
    table.writeRow(Operation.INSERT, List.of("id", "note"), 1, "kept");
    var job = createSerialJob().enableCheckpointing(100);
    StreamTableEnvironment environment =
        declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, amount BIGINT", "");
    var rowType = Types.ROW(Types.INT, Types.LONG, Types.INSTANT);
    Schema schema =
        Schema.newBuilder()
            .column("f0", "INT NOT NULL")
            .column("f1", "BIGINT")
            .column("f2", "TIMESTAMP_LTZ(3)")
            .watermark("f2", "SOURCE_WATERMARK()")
            .primaryKey("f0")
            .build();
    List<Row> orders =
        List.of(
            Row.of(1, 1L, Instant.ofEpochSecond(1)),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1, 1L, Instant.ofEpochSecond(1)),
            Row.ofKind(RowKind.UPDATE_AFTER, 1, 2L, Instant.ofEpochSecond(9)));
    List<Row> rates = List.of(Row.of(1, 3L, Instant.EPOCH));
    environment.createTemporaryView(
        "orders",
        environment.fromChangelogStream(
            job.fromData(orders, rowType)
                .assignTimestampsAndWatermarks(context -> new RecordCountWatermarks()),
            schema));
    environment.createTemporaryView(
        "rates", environment.fromChangelogStream(job.fromData(rates, rowType), schema));
    assertThatThrownBy(() -> environment.executeSql("INSERT INTO sink SELECT " + query).await())
        .hasStackTraceContaining("could separate a retraction");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("note", "kept");
  }

  /** Flushes between the DELETE and the INSERT of an update, as a barrier does. */
  private record UpdateSplittingSink(NyalaSink<Long> sink) implements Sink<Long> {
    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) {
      var writer = (NyalaSinkWriter<Long>) sink.createWriter(context);
      ABANDONED_WRITER.set(writer);
      writer.write(-1L, null);
      writer.flush(false);
      return writer;
    }
  }

  @Test
  void savepointBehindAsyncOperatorDoesNotReleaseRetraction() throws Exception {
    NyalaSink<Long> sink = createChangelogSink("savepoint");
    sink.inputProperties = new InputProperties(false, true, true);
    var job = createSerialJob();
    job.fromData(1L).sinkTo(new UpdateSplittingSink(sink));
    assertThatThrownBy(job::execute).hasStackTraceContaining("could separate a retraction");
    ABANDONED_WRITER.get().close();
    assertThat(client.openTable("savepoint").getRow(1)).isPresent();
  }

  @Test
  void savepointWithoutCheckpointsDoesNotReleaseRetraction() throws Exception {
    var job = createSerialJob();
    job.fromData(1L).sinkTo(new UpdateSplittingSink(createChangelogSink("no_checkpoints")));
    assertThatThrownBy(job::execute).hasStackTraceContaining("does not align a savepoint");
    ABANDONED_WRITER.get().close();
    assertThat(client.openTable("no_checkpoints").getRow(1)).isPresent();
  }

  /** An expected failure: see journal/flink-source-splits-update.md. */
  @Test
  void knownIssueCheckpointBetweenDeleteAndInsertLosesRow() throws Exception {
    NyalaSink<Long> sink = createChangelogSink("split");
    sink.inputProperties = new InputProperties(true, true, false);
    var job = createSerialJob();
    job.fromData(1L).sinkTo(new UpdateSplittingSink(sink));
    job.execute();
    var row = client.openTable("split").getRow(1);
    assertThatThrownBy(() -> assertThat(row).isPresent()).isInstanceOf(AssertionError.class);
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
    events.sinkTo(sink);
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

  private static void configureMiniBatches(StreamTableEnvironment environment, boolean isEnabled) {
    environment
        .getConfig()
        .set("table.exec.mini-batch.enabled", String.valueOf(isEnabled))
        .set("table.exec.mini-batch.allow-latency", "1s")
        .set("table.exec.mini-batch.size", "100");
  }

  @Test
  void miniBatchesAreRefusedOnlyForUpdatingQueries() throws Exception {
    final Table table = createTable("batched", "--column total:int64");
    StreamTableEnvironment environment =
        declareSink("batched", "id INT PRIMARY KEY NOT ENFORCED, total BIGINT", "");
    configureMiniBatches(environment, true);
    String statement =
        "INSERT INTO sink SELECT id, COUNT(*) FROM (VALUES 1, 1) AS t(id) GROUP BY id";
    assertThatThrownBy(() -> environment.executeSql(statement + " HAVING COUNT(*) < 2"))
        .hasStackTraceContaining("mini-batch.enabled=false");
    environment.executeSql("ALTER TABLE sink DROP PRIMARY KEY");
    environment.executeSql("INSERT INTO sink VALUES (1, 2)").await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L));
  }

  /**
   * A plan stores the setting for an aggregation, but a join reads it when the plan is executed.
   */
  @ParameterizedTest
  @CsvSource({
    "true, true, GROUP BY id HAVING COUNT(*) = 1",
    "true, false, GROUP BY id HAVING COUNT(*) = 1",
    "false, true, JOIN (SELECT id FROM events GROUP BY id HAVING COUNT(*) = 1) USING (id)",
    "false, true, LEFT JOIN events AS t(other_id) ON id = other_id",
    "false, true, RIGHT JOIN events AS t(other_id) ON id = other_id",
    "false, true, FULL JOIN events AS t(other_id) ON id = other_id"
  })
  void compiledPlanWithMiniBatchesIsRefused(
      boolean isEnabledAtCompilation, boolean isEnabledAtExecution, String clauses) {
    String name = UUID.randomUUID().toString();
    createTable(name, "");
    StreamTableEnvironment environment = declareSink(name, "id INT PRIMARY KEY NOT ENFORCED", "");
    environment.executeSql(
        "CREATE TABLE events (id INT NOT NULL) WITH ('connector'='datagen', 'number-of-rows'='2')");
    configureMiniBatches(environment, isEnabledAtCompilation);
    PlanReference plan =
        compilePlan(
            environment,
            "INSERT INTO sink SELECT id FROM events " + clauses + " ON CONFLICT DO DEDUPLICATE");
    configureMiniBatches(environment, isEnabledAtExecution);
    assertThatThrownBy(() -> environment.executePlan(plan).await())
        .hasStackTraceContaining("mini-batch.enabled=false");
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
        declareSink(name, "id INT PRIMARY KEY NOT ENFORCED, note STRING", "");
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

  private static PlanReference compilePlan(StreamTableEnvironment environment, String statement) {
    return PlanReference.fromJsonString(environment.compilePlanSql(statement).asJsonString());
  }

  /**
   * The first attempt gets the score 1 of the ID 1, and fails once that row is stored. The replay
   * gets the score 2 of the ID 2 first, as from another partition of the input.
   */
  private static final class ReorderedScores extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void flatMap(Long unused, Collector<Long> scores) throws InterruptedException {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() > 0) {
        List.of(2L, 1L).forEach(scores::collect);
        return;
      }
      scores.collect(1L);
      waitForRow("leaders", 1);
      throw new IllegalStateException("injected failure");
    }
  }

  private static void waitForRow(String tableName, int id) throws InterruptedException {
    try (Client reader = Client.connect(CLUSTER.getMasters())) {
      while (reader.openTable(tableName).getRow(id).isEmpty()) {
        Thread.sleep(50);
      }
    }
  }

  /** An expected failure: see journal/flink-replay-leaves-stale-rows.md. */
  @Test
  void knownIssueReplayOfTopRowLeavesStaleRow() throws Exception {
    final Table table = createTable("leaders", "");
    var job =
        StreamExecutionEnvironment.getExecutionEnvironment(
                Configuration.fromMap(Map.of("restart-strategy.type", "fixed-delay")))
            .setParallelism(1);
    StreamTableEnvironment environment =
        declareSink(job, "leaders", "id BIGINT PRIMARY KEY NOT ENFORCED", "");
    environment.createTemporaryView(
        "scores", job.fromSequence(1, 1).flatMap(new ReorderedScores()));
    environment
        .executeSql(
            "INSERT INTO sink SELECT f0 FROM scores ORDER BY f0 DESC LIMIT 1"
                + " ON CONFLICT DO DEDUPLICATE")
        .await();
    assertThat(table.getRow(2)).isPresent();
    var retractedRow = table.getRow(1);
    assertThatThrownBy(() -> assertThat(retractedRow).isEmpty()).isInstanceOf(AssertionError.class);
  }

  /** Inserts, updates and deletes the right row after the left row has been stored. */
  private Table writeLeftJoin(String rightInput) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column amount:int64");
    var job = createSerialJob();
    StreamTableEnvironment environment =
        declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, amount INT", "");
    createChangesView(job, environment, List.of(Row.of(1, 0)));
    DataStream<Row> payments =
        job.fromData(1)
            .flatMap(
                (Integer id, Collector<Row> changes) -> {
                  waitForRow(name, id);
                  changes.collect(Row.of(id, 1));
                  changes.collect(Row.ofKind(RowKind.UPDATE_BEFORE, id, 1));
                  changes.collect(Row.ofKind(RowKind.UPDATE_AFTER, id, 2));
                  changes.collect(Row.ofKind(RowKind.DELETE, id, 2));
                },
                Types.ROW(Types.INT, Types.INT));
    createChangelogView(environment, "payments", payments);
    environment
        .executeSql(
            "INSERT INTO sink SELECT a.f0, b.f1 FROM changes a LEFT JOIN %s b ON a.f0 = b.f0"
                .formatted(rightInput))
        .await();
    return table;
  }

  /** An expected failure: see journal/flink-left-join-loses-left-row.md. */
  @Test
  void knownIssueLeftJoinLosesLeftRow() throws Exception {
    var row = writeLeftJoin("payments").getRow(1);
    assertThatThrownBy(() -> assertThat(row).isPresent()).isInstanceOf(AssertionError.class);
  }

  @Test
  void leftJoinWithFilteredRightInputKeepsLeftRow() throws Exception {
    Table table = writeLeftJoin("(SELECT * FROM payments WHERE f1 > 0)");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", null);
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

  /** The column rejects the amount 999. Returns the stored amounts, by ID. */
  private List<String> writeSkippedRowsAfterDeletes(String options) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table =
        createTable(name, "--column amount:int8 --column revision:int64 " + options);
    List<Row> changes = new ArrayList<>();
    int[][] amountsAfterDelete = {{999}, {999, 999}, {999, 2}, {2, 999}};
    for (int id = 0; id < amountsAfterDelete.length; id++) {
      changes.addAll(List.of(Row.of(id, 1), Row.ofKind(RowKind.DELETE, id, 1)));
      for (int amount : amountsAfterDelete[id]) {
        changes.add(Row.of(id, amount));
      }
    }
    changes.add(Row.of(4, 1));
    changes.add(Row.ofKind(RowKind.UPDATE_BEFORE, 4, 1));
    changes.add(Row.ofKind(RowKind.UPDATE_AFTER, 4, 999));
    var job = createSerialJob();
    StreamTableEnvironment environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, amount INT, revision INT",
            ", 'sink.skip-rejected-rows'='true', 'sink.max-buffer-delay'='1 h'");
    createChangesView(job, environment, changes);
    environment.executeSql("INSERT INTO sink SELECT *, 5 FROM changes WHERE f1 > 0").await();
    return Stream.of(0, 1, 2, 3, 4)
        .map(id -> table.getRow(id).map(row -> row.get("amount").toString()).orElse("deleted"))
        .toList();
  }

  @Test
  void skippedRowDoesNotCancelDelete() throws Exception {
    assertThat(writeSkippedRowsAfterDeletes(""))
        .containsExactly("deleted", "deleted", "2", "2", "1");
  }

  /** An outer join sends an update as the same changes, and there a delete would lose data. */
  @ParameterizedTest
  @ValueSource(strings = {"--column note:string", "--version-column revision"})
  void knownIssueSkippedRowCancelsDeleteThatMayLoseData(String options) throws Exception {
    // After a real delete, the first two must be "deleted".
    assertThat(writeSkippedRowsAfterDeletes(options)).containsExactly("1", "1", "2", "2", "1");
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
