package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nyala.client.Client;
import nyala.client.ClientOptions;
import nyala.client.Operation;
import nyala.client.Table;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.client.JobCancellationException;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sink does with the retractions of a changelog. */
class RetractionTest extends SinkTestBase {
  private static final String REFUSAL = "set 'sink.retraction-mode'";
  private static final AtomicLong DELETE_COUNT = new AtomicLong();
  private static final String EVENTS_VIEW =
      "CREATE VIEW events AS SELECT * FROM (VALUES (1, '1'), (1, '1'), (2, '2')) AS t(id, code)";

  private static String formatMode(String mode) {
    return ", 'sink.retraction-mode'='" + mode + "'";
  }

  private Table createTableWithOwner(String name) {
    Table table = createTable(name, "--column total:int64 --column owner:string");
    table.writeRow(Operation.INSERT, List.of("id", "owner"), 1, "Diomira");
    return table;
  }

  private static void insertTotals(String name, String options, String query) throws Exception {
    var environment =
        declareSink(name, "id BIGINT PRIMARY KEY NOT ENFORCED, total BIGINT", options);
    environment.executeSql(EVENTS_VIEW);
    environment.executeSql("INSERT INTO sink " + query).await();
  }

  @Test
  void updateWithoutRetractionsNeedsNoOption() throws Exception {
    Table table = createTableWithOwner("upserts");
    insertTotals("upserts", "", "SELECT id, COUNT(*) FROM events GROUP BY id");
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "owner", "Diomira"));
  }

  /** The column rejects the second total of the row 1. */
  @ParameterizedTest
  @ValueSource(strings = {"", "--version-column total"})
  void deduplicationByTheKeyHasNoRetraction(String options) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column total:int8 " + options);
    var job = createSerialJob();
    var environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, total INT",
            ", 'sink.skip-rejected-rows'='true'");
    environment.createTemporaryView(
        "events", job.fromData(Row.of(1, 1), Row.of(1, 999), Row.of(2, 1), Row.of(2, 2)));
    environment
        .executeSql(
            "INSERT INTO sink SELECT f0, f1 FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY f0"
                + " ORDER BY PROCTIME() DESC) AS row_index FROM events) WHERE row_index = 1")
        .await();
    assertThat(table.getRow(1).orElseThrow()).containsEntry("total", (byte) 1);
    assertThat(table.getRow(2).orElseThrow()).containsEntry("total", (byte) 2);
  }

  /** Both totals of the ID 1 are 1 at first, and those of the ID 2 stay 1. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN counts b ON a.id = b.id AND a.total + b.total < 4",
        "WHERE EXISTS (SELECT 1 FROM counts b WHERE a.id = b.id AND a.total + b.total < 4)"
      })
  void joinOfAggregatesRetractsRowThatStopsMatching(String clause) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column total:int64");
    var job = createSerialJob();
    var environment = declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, total BIGINT", "");
    environment.createTemporaryView("ids", job.fromData(1, 1, 2));
    environment.executeSql(
        "CREATE VIEW counts AS SELECT f0 id, COUNT(*) total FROM ids GROUP BY f0");
    environment.executeSql("INSERT INTO sink SELECT a.id, a.total FROM counts a " + clause).await();
    assertThat(table.getRow(1)).isEmpty();
    assertThat(table.getRow(2)).isPresent();
  }

  /** Each query turns the update into a DELETE and an INSERT. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT f0 + 0 * f1, f1 FROM changes",
        "SELECT (f0 + 1) / 2, MAX(f1) FROM changes GROUP BY (f0 + 1) / 2"
      })
  void ignoreUpdateBeforeRefusesDerivedDelete(String query) {
    String name = UUID.randomUUID().toString();
    final Table table = createTableWithOwner(name);
    var job = createSerialJob();
    var environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, total INT",
            formatMode("ignore-update-before"));
    createChangesView(
        job,
        environment,
        List.of(
            Row.of(1, 1),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1, 1),
            Row.ofKind(RowKind.UPDATE_AFTER, 1, 2),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1, 2),
            Row.ofKind(RowKind.UPDATE_AFTER, 1, 1)));
    assertThatThrownBy(
            () ->
                environment
                    .executeSql("INSERT INTO sink " + query + " ON CONFLICT DO DEDUPLICATE")
                    .await())
        .hasStackTraceContaining(REFUSAL);
    assertThat(table.getRow(1).orElseThrow()).containsEntry("owner", "Diomira");
  }

  @Test
  void deleteOutsideAllRangesSucceeds() throws Exception {
    final Table table =
        createTable("ranged", "--column total:int64 --range-columns id --range-bounds 0 10");
    var job = createSerialJob();
    var environment = declareSink(job, "ranged", "id INT PRIMARY KEY NOT ENFORCED, total INT", "");
    createChangesView(job, environment, List.of(Row.ofKind(RowKind.DELETE, 10, 1), Row.of(1, 1)));
    environment.executeSql("INSERT INTO sink SELECT * FROM changes").await();
    assertThat(table.getRow(1)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, COUNT(*) FROM events GROUP BY id HAVING COUNT(*) > 0",
        "SELECT CAST(code AS BIGINT), COUNT(*) FROM events GROUP BY code ON CONFLICT DO DEDUPLICATE"
      })
  void sqlUpdateKeepsOmittedColumns(String query) throws Exception {
    String name = UUID.randomUUID().toString();
    Table table = createTableWithOwner(name);
    assertThatThrownBy(() -> insertTotals(name, "", query))
        .hasStackTraceContaining("the columns [owner], which the sink omits; " + REFUSAL);
    insertTotals(name, formatMode("delete"), query);
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "owner", "Diomira"));
  }

  @Test
  void sqlUpdateNeedsNoHigherVersion() throws Exception {
    final Table table =
        createTable(
            "totals", "--column total:int64 --column revision:int64 --version-column revision");
    String columns = "id INT PRIMARY KEY NOT ENFORCED, total BIGINT, revision INT";
    String statement =
        "INSERT INTO sink SELECT id, COUNT(*), MAX(revision) FROM (VALUES (1, 3), (1, 2),"
            + " (2, 1), (2, 2), (2, 3))"
            + " AS t(id, revision) GROUP BY id HAVING COUNT(*) < 3";
    // The default restart strategy of a job with checkpoints has no limit.
    var refused = declareSink(createSerialJob().enableCheckpointing(1000), "totals", columns, "");
    assertThatThrownBy(() -> refused.executeSql(statement).await())
        .hasStackTraceContaining("the version column revision; " + REFUSAL);
    declareSink("totals", columns, formatMode("delete")).executeSql(statement).await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "revision", 3L));
    assertThat(table.getRow(2)).isEmpty();
  }

  /** The row 1 is updated, the row 2 leaves the filter, and the row 3 is deleted. */
  @ParameterizedTest
  @CsvSource({
    "delete, true, 1",
    "ignore-update-before, true, 2",
    "ignore-update-before, false, 2",
    "ignore, true, 3"
  })
  void modeSelectsTheRetractionsThatDelete(String mode, boolean isDeferred, int rowCount)
      throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTableWithOwner(name);
    var job = createSerialJob();
    var environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, total INT",
            formatMode(mode) + ", 'sink.defer-until-checkpoint'='" + isDeferred + "'");
    createChangesView(
        job,
        environment,
        List.of(
            Row.of(1, 1),
            Row.of(2, 1),
            Row.of(3, 1),
            Row.ofKind(RowKind.UPDATE_BEFORE, 1, 1),
            Row.ofKind(RowKind.UPDATE_AFTER, 1, 2),
            Row.ofKind(RowKind.UPDATE_BEFORE, 2, 1),
            Row.ofKind(RowKind.UPDATE_AFTER, 2, 0),
            Row.ofKind(RowKind.DELETE, 3, 1)));
    environment.executeSql("INSERT INTO sink SELECT * FROM changes WHERE f1 > 0").await();
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "total", 2L, "owner", "Diomira"));
    for (int id = 2; id <= 3; id++) {
      assertThat(table.getRow(id).isPresent()).isEqualTo(id <= rowCount);
    }
  }

  /** Writes rows of an ID and a revision to a new table with a version column. */
  private Table writeVersionedChangelog(Row... changes) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column revision:int64 --version-column revision");
    var job = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
    StreamTableEnvironment environment =
        declareSink(
            job, name, "id INT PRIMARY KEY NOT ENFORCED, revision INT", formatMode("delete"));
    createChangesView(job, environment, List.of(changes));
    environment.executeSql("INSERT INTO sink SELECT * FROM changes WHERE f1 > 0").await();
    return table;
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

  @Test
  void mergedRowsKeepTheHighestVersion() throws Exception {
    Table table =
        writeVersionedChangelog(Row.of(1, 5), Row.of(1, 3), Row.ofKind(RowKind.DELETE, 1, 3));
    assertThat(table.getRow(1).orElseThrow()).containsEntry("revision", 5L);
  }

  /** Flushes after each record, as a barrier between the records of an update does. */
  private record UpdateSplittingSink(NyalaSink<Long> sink) implements Sink<Long> {
    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) {
      var writer = new NyalaSinkWriter<>(sink, context);
      return new SinkWriter<>() {
        @Override
        public void write(Long change, Context recordContext) {
          writer.write(change, recordContext);
          writer.flush(false);
        }

        @Override
        public void flush(boolean endOfInput) {}

        @Override
        public void close() {
          writer.close();
        }
      };
    }
  }

  /** Has the default mode. A positive record inserts its ID, and a negative one retracts it. */
  private static NyalaSink<Long> createChangelogSink(String name, RowKind retractionKind) {
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
            .addColumn("id", change -> Math.abs(change))
            .addColumn("revision", change -> 5);
    sink.rowKindGetter = change -> change < 0 ? retractionKind : RowKind.INSERT;
    sink.retractionMode = RetractionMode.DELETE_IF_SAFE;
    return sink;
  }

  @ParameterizedTest
  @CsvSource({"DELETE, --version-column revision", "UPDATE_BEFORE, --column note:string"})
  void checkpointWithinAnUpdateLosesNoRow(RowKind kind, String options) {
    String name = "split_" + kind;
    Table table = createTable(name, "--column revision:int64 " + options);
    table.writeRow(Operation.INSERT, List.of("id", "revision"), 1, 5);
    var job = createSerialJob();
    job.fromData(-1L, 1L).sinkTo(new UpdateSplittingSink(createChangelogSink(name, kind)));
    assertThatThrownBy(job::execute).hasStackTraceContaining(REFUSAL);
    assertThat(table.getRow(1)).isPresent();
  }

  private static void addNoteColumn(String name) {
    CLUSTER.runScript("nyala table alter " + name + " --add-column note:string");
    try (Client otherClient = Client.connect(CLUSTER.getMasters())) {
      otherClient.openTable(name).writeRow(Operation.UPSERT, List.of("id", "note"), 1, "kept");
    }
  }

  /** The chained sink opens before the alteration, and its delete is its next request. */
  @ParameterizedTest
  @CsvSource({"DELETE, true, false", "UPDATE_BEFORE, false, false", "DELETE, true, true"})
  void deleteDoesNotEraseColumnThatWasAddedToRunningJob(
      RowKind kind, boolean isDeferred, boolean skipsRejectedRows) {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column revision:int64");
    NyalaSink<Long> sink = createChangelogSink(name, kind).setSkipsRejectedRows(skipsRejectedRows);
    var job = createSerialJob();
    job.fromData(-1L)
        .map(
            change -> {
              addNoteColumn(name);
              return change;
            })
        .sinkTo(isDeferred ? new DeferredSink<>(sink) : sink);
    assertThatThrownBy(job::execute).hasStackTraceContaining("would erase column 'note'");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("note", "kept");
  }

  @Test
  void jobWithRetractionsIsCancelledWhileItsTabletIsUnavailable() throws Exception {
    Table table = createTable("cancelled", "");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(
                new ClientOptions(CLUSTER.getMasters(), null, Duration.ofMinutes(5)), "cancelled")
            .addColumn("id", index -> 1);
    sink.rowKindGetter =
        index -> {
          DELETE_COUNT.incrementAndGet();
          return RowKind.DELETE;
        };
    JobClient jobClient = runUntilRowIsDeleted(sink, table);
    String script = "for index in 0 1 2; do nyala local %s tserver-$index --dir cluster; done";
    CLUSTER.runScript(script.formatted("pause"));
    try {
      // The source needs a second for these, so timers have sent deletes to the paused servers.
      long expectedCount = DELETE_COUNT.get() + 20;
      waitWhileRunning(jobClient, () -> DELETE_COUNT.get() >= expectedCount);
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
  void timerSendsDeletesBesideAnInvalidKey() throws Exception {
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
  void timerSendsDeleteBeforeSkippedRow() throws Exception {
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
    waitWhileRunning(jobClient, () -> table.getRow(1).isEmpty());
    return jobClient;
  }

  /** Inserts, updates and deletes a payment after its order has been stored. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "changes a LEFT JOIN payments b ON a.f0 = b.f0",
        "payments b RIGHT JOIN changes a ON a.f0 = b.f0 ON CONFLICT DO DEDUPLICATE",
        "changes a LEFT JOIN (SELECT * FROM payments WHERE f1 > 0) b ON a.f0 = b.f0"
      })
  void outerJoinKeepsRowWhoseMatchIsUpdatedAndDeleted(String join) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column amount:int64");
    var job = createSerialJob();
    StreamTableEnvironment environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, amount INT",
            ", 'sink.defer-until-checkpoint'='false'");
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
    environment.executeSql("INSERT INTO sink SELECT a.f0, b.f1 FROM " + join).await();
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", null);
  }

  /** The first input of the union has parallelism 2, and the second has 1. */
  @Test
  void unionKeepsTheOrderOfEachInput() throws Exception {
    final Table table = createTable("united", "--column total:int64");
    var job = StreamExecutionEnvironment.getExecutionEnvironment();
    var environment = declareSink(job, "united", "id INT PRIMARY KEY NOT ENFORCED, total INT", "");
    List<Row> changes = new ArrayList<>();
    for (int id = 1; id <= 100; id++) {
      changes.addAll(List.of(Row.of(id, 1), Row.ofKind(RowKind.DELETE, id, 1), Row.of(-id, 1)));
    }
    createChangesView(job, environment, changes);
    environment.createTemporaryView("ids", job.fromSequence(101, 102));
    environment
        .executeSql(
            "INSERT INTO sink SELECT CAST(f0 AS INT), 1 FROM ids UNION ALL SELECT * FROM changes"
                + " ON CONFLICT DO DEDUPLICATE")
        .await();
    assertThat(IntStream.rangeClosed(1, 102).filter(id -> table.getRow(id).isPresent()))
        .containsExactly(101, 102);
  }

  /** Release 0.5.0 has this plan, so the mode lets the savepoints of a statement set apply. */
  @Test
  void ignoredUpdateBeforeIsNotRequested() {
    var environment =
        declareSink(
            "unused",
            "id INT PRIMARY KEY NOT ENFORCED, total BIGINT",
            formatMode("ignore-update-before"));
    environment.executeSql(EVENTS_VIEW);
    String statement = "INSERT INTO sink SELECT id, COUNT(*) FROM events GROUP BY id";
    assertThat(environment.explainSql(statement, ExplainDetail.CHANGELOG_MODE)).contains("[I,UA]");
  }

  /** Two rows of the query have one key of the table, and one of them is deleted. */
  @Test
  void conflictingRowSurvivesTheDeleteOfAnother() throws Exception {
    final Table table = createTable("conflicts", "--column origin:int64");
    var job = createSerialJob();
    var environment =
        declareSink(job, "conflicts", "id INT PRIMARY KEY NOT ENFORCED, origin INT", "");
    createChangesView(
        job, environment, List.of(Row.of(1, 7), Row.of(2, 7), Row.ofKind(RowKind.DELETE, 2, 7)));
    environment
        .executeSql("INSERT INTO sink SELECT f1, f0 FROM changes ON CONFLICT DO DEDUPLICATE")
        .await();
    assertThat(table.getRow(7)).contains(Map.of("id", 7L, "origin", 1L));
  }

  /** The column rejects the amount 999. */
  @ParameterizedTest
  @CsvSource({
    "'', delete-if-safe",
    "--column note:string, delete",
    "--version-column revision, delete"
  })
  void skippedRowDoesNotCancelDelete(String options, String mode) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table =
        createTable(name, "--column amount:int8 --column revision:int64 " + options);
    List<Row> changes = new ArrayList<>();
    int[][] amountsAfterDelete = {{999}, {999, 999}, {999, 2}, {2, 999}};
    for (int id = 0; id < amountsAfterDelete.length; id++) {
      table.writeRow(Operation.INSERT, List.of("id", "amount", "revision"), id, 1, 5);
      changes.add(Row.ofKind(RowKind.DELETE, id, 1));
      for (int amount : amountsAfterDelete[id]) {
        changes.add(Row.of(id, amount));
      }
    }
    table.writeRow(Operation.INSERT, List.of("id", "amount", "revision"), 4, 1, 5);
    changes.add(Row.ofKind(RowKind.UPDATE_BEFORE, 4, 1));
    changes.add(Row.ofKind(RowKind.UPDATE_AFTER, 4, 999));
    var job = createSerialJob();
    StreamTableEnvironment environment =
        declareSink(
            job,
            name,
            "id INT PRIMARY KEY NOT ENFORCED, amount INT, revision INT",
            formatMode(mode) + ", 'sink.skip-rejected-rows'='true'");
    createChangesView(job, environment, changes);
    environment.executeSql("INSERT INTO sink SELECT *, 5 FROM changes WHERE f1 > 0").await();
    assertThat(
            Stream.of(0, 1, 2, 3, 4)
                .map(
                    id ->
                        table
                            .getRow(id)
                            .map(row -> row.get("amount").toString())
                            .orElse("deleted")))
        .containsExactly("deleted", "deleted", "2", "2", "deleted");
  }
}
