package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the changes of a query reach the table, through restarts and rescalings. */
class DeferredSinkTest extends SinkTestBase {
  private static final String KEY_COLUMN = "id BIGINT PRIMARY KEY NOT ENFORCED";
  private static final String UNDEFERRED_SUFFIX = "_undeferred";
  private static final AtomicLong EMITTED_COUNT = new AtomicLong();
  private static final CountDownLatch INSERT_RECEIVED = new CountDownLatch(1);
  private static final CountDownLatch DELETING_SUBTASK_CLOSED = new CountDownLatch(1);

  /**
   * The first attempt gets the score 1, and fails once an undeferred sink has stored that row. The
   * replay gets the score 2 first, as from another partition of the input.
   */
  private static final class ReorderedScores extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String tableName;

    ReorderedScores(String tableName) {
      this.tableName = tableName;
    }

    @Override
    public void flatMap(Long unused, Collector<Long> scores) throws InterruptedException {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() > 0) {
        List.of(2L, 1L).forEach(scores::collect);
        return;
      }
      scores.collect(1L);
      waitForRow(tableName + UNDEFERRED_SUFFIX, 1);
      throw new IllegalStateException("injected failure");
    }
  }

  private static StreamExecutionEnvironment createRestartingJob() {
    return StreamExecutionEnvironment.getExecutionEnvironment(
        Configuration.fromMap(
            Map.of(
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "3",
                "restart-strategy.fixed-delay.delay",
                "10ms")));
  }

  /** Also writes {@code query} to a second table without deferral, which shows its progress. */
  private void insertIntoBothTables(StreamTableEnvironment environment, String name, String query)
      throws Exception {
    createTable(name + UNDEFERRED_SUFFIX, "");
    String options =
        "/*+ OPTIONS('table-name'='%s', 'sink.defer-until-checkpoint'='false') */ "
            .formatted(name + UNDEFERRED_SUFFIX);
    environment
        .createStatementSet()
        .addInsertSql("INSERT INTO sink " + query + " ON CONFLICT DO DEDUPLICATE")
        .addInsertSql("INSERT INTO sink " + options + query + " ON CONFLICT DO DEDUPLICATE")
        .execute()
        .await();
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, SELECT f0 FROM scores LIMIT 1",
    "true, false, SELECT f0 FROM scores LIMIT 1",
    "true, false, SELECT FIRST_VALUE(f0) FROM scores",
    "false, false, SELECT f0 FROM scores ORDER BY f0 DESC LIMIT 1",
    "true, false, SELECT f0 FROM scores ORDER BY f0 DESC LIMIT 1",
    "true, true, SELECT MAX(f0) FROM scores HAVING COUNT(*) > 0"
  })
  void replayInAnotherOrderLeavesNoStaleRow(
      boolean hasCheckpoints, boolean hasMiniBatches, String query) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "");
    var job = createRestartingJob().setParallelism(1);
    if (hasCheckpoints) {
      job.enableCheckpointing(100);
    }
    StreamTableEnvironment environment = declareSink(job, name, KEY_COLUMN, "");
    configureMiniBatches(environment, hasMiniBatches);
    environment.getConfig().set("table.exec.mini-batch.size", "1");
    environment.createTemporaryView(
        "scores", job.fromSequence(1, 1).flatMap(new ReorderedScores(name)));
    insertIntoBothTables(environment, name, query);
    assertThat(table.getRow(2)).isPresent();
    assertThat(table.getRow(1)).isEmpty();
  }

  /** Emits the ten scores of a block in a random order. Three attempts fail within a block. */
  private static final class ShuffledScores extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private final String tableName;

    ShuffledScores(String tableName) {
      this.tableName = tableName;
    }

    @Override
    public void flatMap(Long blockIndex, Collector<Long> output) throws InterruptedException {
      int attemptNumber = getRuntimeContext().getTaskInfo().getAttemptNumber();
      boolean mustFail = attemptNumber < 3 && blockIndex == 10L * attemptNumber + 7;
      List<Long> scores =
          new Random(blockIndex * 4 + attemptNumber)
              .longs(0, 10)
              .distinct()
              .limit(mustFail ? 3 : 10)
              .mapToObj(score -> 10 * blockIndex + score)
              .toList();
      scores.forEach(output::collect);
      if (mustFail) {
        waitForRow(tableName + UNDEFERRED_SUFFIX, Collections.max(scores).intValue());
        throw new IllegalStateException("injected failure");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parallelTopRowsAreExactAfterRestarts(boolean isUnaligned) throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "");
    var job = createRestartingJob().enableCheckpointing(50);
    job.getCheckpointConfig().enableUnalignedCheckpoints(isUnaligned);
    var environment = declareSink(job, name, KEY_COLUMN, "");
    var blocks =
        new DataGeneratorSource<>(
            index -> index, 32, RateLimiterStrategy.perCheckpoint(4), Types.LONG);
    environment.createTemporaryView(
        "scores",
        job.fromSource(blocks, WatermarkStrategy.noWatermarks(), "blocks")
            .setParallelism(1)
            .flatMap(new ShuffledScores(name))
            .setParallelism(1));
    insertIntoBothTables(
        environment,
        name,
        "SELECT f0 FROM (SELECT f0, ROW_NUMBER() OVER (PARTITION BY f0 / 10"
            + " ORDER BY f0 DESC) AS row_index FROM scores) WHERE row_index <= 2");
    for (long id = 0; id < 320; id++) {
      assertThat(table.getRow(id).isPresent()).as("row %d", id).isEqualTo(id % 10 >= 8);
    }
  }

  /** Inserts the IDs 1 to 4, and after a restore deletes the ID 1. */
  private static JobClient startRescalableJob(Configuration configuration, int parallelism)
      throws Exception {
    var job = StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "rescaled")
            .addColumn("id", change -> Math.abs(change));
    sink.rowKindGetter =
        change -> {
          EMITTED_COUNT.incrementAndGet();
          return change < 0 ? RowKind.DELETE : RowKind.INSERT;
        };
    boolean isRestored = configuration.containsKey("execution.state-recovery.path");
    createUnboundedIndexes(job)
        .map(index -> isRestored ? -1 : index + 1)
        .setParallelism(1)
        .filter(change -> change <= 4)
        .setParallelism(1)
        .keyBy(change -> Math.abs(change))
        .sinkTo(new DeferredSink<>(sink))
        .uid("sink")
        .setParallelism(parallelism);
    return job.executeAsync();
  }

  /** Flink does not commit the changes in a savepoint of a job that continues. */
  @Test
  void rescaledJobWritesTheChangesInItsSavepoint(@TempDir Path directory) throws Exception {
    final Table table = createTable("rescaled", "");
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval",
                "1h",
                "execution.checkpointing.min-pause",
                "1h"));
    JobClient first = startRescalableJob(configuration, 2);
    waitWhileRunning(first, () -> EMITTED_COUNT.get() == 4);
    final String savepoint = waitForSavepoint(first, directory);
    first.cancel().get();
    assertThat(table.getRow(2)).isEmpty();
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    JobClient second =
        startRescalableJob(
            Configuration.fromMap(
                Map.of(
                    "execution.checkpointing.interval",
                    "50ms",
                    "execution.state-recovery.path",
                    savepoint)),
            3);
    waitWhileRunning(second, () -> table.getRow(1).isEmpty());
    second.cancel().get();
    assertThat(Stream.of(1, 2, 3, 4).filter(id -> table.getRow(id).isPresent()))
        .containsExactly(2, 3, 4);
  }

  /** One subtask inserts the key and ends last. Another one deletes the key in between. */
  private static final class MovingKey extends RichFlatMapFunction<Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void flatMap(Long change, Collector<Long> output) throws InterruptedException {
      if (change == 0) {
        output.collect(change);
        DELETING_SUBTASK_CLOSED.await();
      } else {
        INSERT_RECEIVED.await();
        output.collect(change);
      }
    }

    /** The operators that are chained to this one have finished too. */
    @Override
    public void close() {
      DELETING_SUBTASK_CLOSED.countDown();
    }
  }

  @Test
  void keyThatMovesToAnotherSubtaskKeepsItsOrder() throws Exception {
    final Table table = createTable("moved", "");
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "moved")
            .addColumn("id", change -> 1);
    sink.declaredPrimaryKey = Set.of("id");
    sink.rowKindGetter =
        change -> {
          INSERT_RECEIVED.countDown();
          return change == 0 ? RowKind.INSERT : RowKind.DELETE;
        };
    var job = StreamExecutionEnvironment.getExecutionEnvironment();
    job.fromData(0L, 1L).rebalance().flatMap(new MovingKey()).sinkTo(new DeferredSink<>(sink));
    job.execute();
    assertThat(table.getRow(1)).isEmpty();
  }

  private static TableResult startCounting(
      String name, Map<String, String> settings, String options, String clause) {
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    var environment = declareSink(job, name, KEY_COLUMN + ", total BIGINT", options);
    environment.createTemporaryView("indexes", createUnboundedIndexes(job));
    return environment.executeSql(
        "INSERT INTO sink SELECT f0, COUNT(*) FROM indexes GROUP BY f0 " + clause);
  }

  @ParameterizedTest
  @CsvSource({"interval, 0ms", "mode, AT_LEAST_ONCE", "checkpoints-after-tasks-finish, false"})
  void retractingQueryNeedsConsistentCheckpoints(String setting, String value) {
    Map<String, String> settings = new HashMap<>();
    if (!setting.equals("interval")) {
      settings.put("execution.checkpointing.interval", "1s");
      settings.put("execution.checkpointing." + setting, value);
    }
    assertThatThrownBy(() -> startCounting("unused", settings, "", "HAVING COUNT(*) < 2"))
        .hasStackTraceContaining("set execution.checkpointing." + setting);
  }

  @ParameterizedTest
  @CsvSource({
    "execution.checkpointing.mode, AT_LEAST_ONCE, execution.checkpointing.mode",
    "restart-strategy.type, fixed-delay, execution.checkpointing.interval"
  })
  void everyQueryThatCanRestartNeedsConsistentCheckpoints(String key, String value, String advice) {
    Map<String, String> settings = new HashMap<>(Map.of(key, value));
    if (key.equals(advice)) {
      settings.put("execution.checkpointing.interval", "1s");
    }
    assertThatThrownBy(() -> startCounting("unused", settings, "", ""))
        .hasStackTraceContaining("set " + advice);
  }

  @Test
  void optionDefersEveryQuery() {
    String options = ", 'sink.defer-until-checkpoint'='true'";
    assertThatThrownBy(() -> startCounting("unused", Map.of(), options, ""))
        .hasStackTraceContaining("set execution.checkpointing.interval");
  }

  /** The restart strategy is set after the sink has been added, as that of a cluster is. */
  @Test
  void unexpectedReplayFailsTheJob() {
    createTable("unexpected" + UNDEFERRED_SUFFIX, "");
    var job = createSerialJob();
    var environment = declareSink(job, "unexpected" + UNDEFERRED_SUFFIX, "id BIGINT", "");
    environment.createTemporaryView(
        "scores", job.fromSequence(1, 1).flatMap(new ReorderedScores("unexpected")));
    environment
        .createStatementSet()
        .addInsertSql("INSERT INTO sink SELECT f0 FROM scores LIMIT 1")
        .attachAsDataStream();
    job.configure(Configuration.fromMap(Map.of("restart-strategy.type", "fixed-delay")));
    assertThatThrownBy(job::execute).hasStackTraceContaining("may have rows of the failed attempt");
  }

  @Test
  void invalidRowFailsTheJobBeforeItsCheckpoint() {
    createTable("invalid_row", "--column amount:int8");
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "invalid_row")
            .addColumn("id", id -> id)
            .addColumn("amount", id -> id);
    sink.rowKindGetter = id -> RowKind.INSERT;
    try (var writer = new DeferredSinkWriter<>(sink, List.of(), 1, null)) {
      writer.write(1L, null);
      writer.write(999L, null);
      assertThatThrownBy(writer::prepareCommit).hasMessageContainingAll("amount", "999");
    }
  }

  @Test
  void skippingSinkDiscardsTheRowsBeforeValidOne() {
    Table table = createTable("superseded_rows", "--column amount:int8");
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "superseded_rows")
            .addColumn("id", id -> id)
            .addColumn("amount", id -> id);
    ChangeBuffer buffer = new ChangeBuffer(table, RowLayout.resolveColumns(sink, 0, table), true);
    for (long amount = 0; amount < 150; amount++) {
      buffer.addChange(RowKind.UPDATE_AFTER, new Object[] {1L, amount});
    }
    List<Object> amounts = new ArrayList<>();
    buffer.drainBatches(batch -> batch.keys().get(0).rows.forEach(row -> amounts.add(row[1])));
    assertThat(amounts).contains((long) Byte.MAX_VALUE).doesNotContain(100L);
  }

  @ParameterizedTest
  @CsvSource({"true, ''", "false, HAVING COUNT(*) < 2"})
  void undeferredRowsArriveWithoutCheckpoints(boolean hasDefaults, String clause) throws Exception {
    String name = UUID.randomUUID().toString();
    Table table = createTable(name, "--column total:int64");
    String options = hasDefaults ? "" : ", 'sink.defer-until-checkpoint'='false'";
    JobClient job = startCounting(name, Map.of(), options, clause).getJobClient().orElseThrow();
    waitWhileRunning(job, () -> table.getRow(0).isPresent());
    job.cancel().get();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GROUP BY id HAVING COUNT(*) = 1",
        "LEFT JOIN events AS t(other_id) ON id = other_id"
      })
  void compiledPlanIsDeferred(String clauses) {
    var environment = declareSink("unused", KEY_COLUMN, "");
    environment.executeSql("CREATE TABLE events (id BIGINT NOT NULL) WITH ('connector'='datagen')");
    configureMiniBatches(environment, true);
    PlanReference plan =
        compilePlan(
            environment,
            "INSERT INTO sink SELECT id FROM events " + clauses + " ON CONFLICT DO DEDUPLICATE");
    assertThatThrownBy(() -> environment.executePlan(plan))
        .hasStackTraceContaining("is written when a checkpoint completes");
  }

  /** Release 0.5.0 compiled this join without UPDATE_BEFORE. */
  @Test
  void compiledJoinWithoutRetractionsIsRefused() {
    var environment = declareSink("unused", KEY_COLUMN, "");
    environment.executeSql("CREATE TABLE events (id BIGINT NOT NULL) WITH ('connector'='datagen')");
    environment.executeSql("CREATE VIEW counts AS SELECT id, COUNT(*) n FROM events GROUP BY id");
    String plan =
        environment
            .compilePlanSql(
                "INSERT INTO sink SELECT a.id FROM counts a JOIN counts b"
                    + " ON a.id = b.id AND a.n <> b.n")
            .asJsonString()
            .replace("\"UPDATE_BEFORE\",", "");
    assertThatThrownBy(() -> environment.executePlan(PlanReference.fromJsonString(plan)))
        .hasStackTraceContaining("compile the plan again");
  }

  /** The rows share one array, so they only appear to fill the heap. */
  @Test
  void changesAboveTheHeapLimitFailTheJob() {
    final Table table = createTable("heap_limit", "--column payload:binary");
    byte[] payload = new byte[1 << 16];
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), "heap_limit")
            .addColumn("id", id -> id)
            .addColumn("payload", id -> payload);
    sink.rowKindGetter = id -> RowKind.INSERT;
    var job = createSerialJob();
    job.fromSequence(1, Runtime.getRuntime().maxMemory() / payload.length)
        .sinkTo(new DeferredSink<>(sink));
    assertThatThrownBy(job::execute).hasStackTraceContaining("enlarge the heap");
    assertThat(table.getRow(1)).isEmpty();
  }
}
