package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import nyala.client.ClientOptions;
import nyala.client.Operation;
import nyala.client.Table;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.InstantiationUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the changes in a savepoint are written, after the table or the job has changed. */
class RestoreTest extends SinkTestBase {
  private static final String KEY_COLUMN = "id BIGINT PRIMARY KEY NOT ENFORCED";
  // The source emits each positive ID that is stored here, once.
  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final Set<Long> EMITTED_IDS = ConcurrentHashMap.newKeySet();

  private final String name = "restored_" + UUID.randomUUID();
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "execution.checkpointing.interval",
              "1h",
              "execution.checkpointing.min-pause",
              "1h",
              "restart-strategy.type",
              "none"));
  @TempDir Path directory;

  @BeforeEach
  void resetSource() {
    NEXT_ID.set(0);
    EMITTED_IDS.clear();
  }

  private JobClient startJob(String columns, String options, String query) {
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    var environment = declareSink(job, name, columns, options);
    environment.createTemporaryView(
        "ids",
        createUnboundedIndexes(job)
            .<Long>flatMap(
                (index, output) -> {
                  long id = NEXT_ID.getAndSet(0);
                  if (id > 0) {
                    output.collect(id);
                    EMITTED_IDS.add(id);
                  }
                },
                Types.LONG)
            .setParallelism(1));
    return environment.executeSql("INSERT INTO sink " + query).getJobClient().orElseThrow();
  }

  private JobClient startWeightJob(String keyName, String weightName, String options) {
    return startJob(
        keyName + " BIGINT PRIMARY KEY NOT ENFORCED, " + weightName + " BIGINT",
        options,
        "SELECT f0, 10 * f0 FROM ids ON CONFLICT DO DEDUPLICATE");
  }

  private static void emitId(JobClient job, long id) throws Exception {
    NEXT_ID.set(id);
    waitWhileRunning(job, () -> EMITTED_IDS.contains(id));
  }

  /** Flink does not commit the changes in a savepoint of a job that continues. */
  private void cancelWithSavepoint(JobClient job) throws Exception {
    settings.put("execution.state-recovery.path", waitForSavepoint(job, directory));
    job.cancel().get();
  }

  private void stopJob(JobClient job) throws Exception {
    waitForSavepoint(job, directory);
    settings.put(
        "execution.state-recovery.path",
        job.stopWithSavepoint(false, directory.toString(), SavepointFormatType.CANONICAL).get());
  }

  private Table saveUnwrittenWeight() throws Exception {
    Table table = createTable(name, "--column weight:int64 --column note:int64");
    JobClient job = startWeightJob("id", "weight", "");
    emitId(job, 1);
    cancelWithSavepoint(job);
    assertThat(table.getRow(1)).isEmpty();
    return table;
  }

  private void alterTable(String options) {
    CLUSTER.runScript("nyala table alter --yes " + name + " " + options);
  }

  private Map<String, Object> readRow() {
    return client.openTable(name).getRow(1).orElseThrow();
  }

  @Test
  void restoredValuesFollowRenamedColumns() throws Exception {
    saveUnwrittenWeight();
    alterTable("--rename-column id=parcel --rename-column weight=net_weight");
    alterTable("--add-column weight:int64");
    client.openTable(name).writeRow(Operation.INSERT, List.of("parcel", "weight"), 1, 12);
    stopJob(startWeightJob("parcel", "net_weight", ""));
    assertThat(readRow()).containsEntry("net_weight", 10L).containsEntry("weight", 12L);
  }

  @ParameterizedTest
  @CsvSource({
    "--drop-column weight, note",
    "--drop-column weight --add-column weight:int64, weight",
    "--add-column other:int64, note"
  })
  void restoreOmitsColumnThatIsDroppedOrNoLongerNamed(String alteration, String namedColumn)
      throws Exception {
    saveUnwrittenWeight();
    alterTable(alteration);
    stopJob(startWeightJob("id", namedColumn, ""));
    assertThat(readRow()).doesNotContainValue(10L);
  }

  @Test
  void checkpointNamesTheColumnThatReplacedOneOfTheRunningJob() throws Exception {
    createTable(name, "--column weight:int64");
    JobClient job = startWeightJob("id", "weight", "");
    waitForSavepoint(job, directory);
    alterTable("--drop-column weight --add-column weight:int64");
    emitId(job, 1);
    cancelWithSavepoint(job);
    stopJob(startWeightJob("id", "weight", ""));
    assertThat(readRow()).containsEntry("weight", 10L);
  }

  @Test
  void restoreIntoAnotherTableNeedsAnOption() throws Exception {
    saveUnwrittenWeight();
    client.dropTable(name);
    Table table = createTable(name, "--column note:int64 --column weight:int64");
    assertThatThrownBy(() -> startWeightJob("id", "weight", "").getJobExecutionResult().get())
        .hasStackTraceContaining("has changes of another table");
    assertThat(table.getRow(1)).isEmpty();
    stopJob(startWeightJob("id", "weight", ", 'sink.restore-into-other-table'='true'"));
    assertThat(readRow()).containsEntry("weight", 10L);
  }

  /** Each cluster numbers its tables and columns from the start. */
  @Test
  void tableOfAnotherClusterIsAnotherTable() {
    Table table = createTable(name, "");
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
            .addColumn("id", id -> id);
    long clusterId = client.readClusterId();
    assertThat(clusterId).isNotZero();
    RowLayout layout = RowLayout.resolveColumns(sink, clusterId, table);
    RowLayout otherLayout = RowLayout.resolveColumns(sink, clusterId + 1, table);
    assertThat(layout.isOfOtherTable(otherLayout)).isTrue();
    assertThat(layout.hasSameColumns(otherLayout)).isFalse();
  }

  /** The option gives the operators that release 0.5.0 has for these queries. */
  @ParameterizedTest
  @CsvSource({
    "'id BIGINT, total BIGINT', 'SELECT f0, COUNT(*) OVER (ORDER BY PROCTIME()) FROM ids'",
    "'id BIGINT', 'SELECT * FROM ids'",
    "'" + KEY_COLUMN + ", total BIGINT', 'SELECT f0, COUNT(*) FROM ids GROUP BY f0'"
  })
  void savepointOfUndeferredSinkIsRestored(String columns, String query) throws Exception {
    final Table table = createTable(name, "--column total:int64");
    stopJob(startJob(columns, ", 'sink.defer-until-checkpoint'='false'", query));
    settings.put("execution.checkpointing.interval", "50ms");
    settings.remove("execution.checkpointing.min-pause");
    JobClient job = startJob(columns, "", query);
    emitId(job, 1);
    waitWhileRunning(job, () -> table.getRow(1).isPresent());
    job.cancel().get();
  }

  /** The resource has the row (1, 10, 20) of the columns id, weight and note. */
  @Test
  void batchOfRelease050IsMappedByKeyAndName() throws Exception {
    final Table table = createTable(name, "--column weight:int64 --column note:int64");
    alterTable("--rename-column id=parcel");
    NyalaSink<Long> sink =
        new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
            .addColumn("note", id -> id)
            .addColumn("parcel", id -> id);
    ChangeBatch batch;
    try (var input = getClass().getResourceAsStream("change-batch-0.5.0.ser")) {
      batch = InstantiationUtil.deserializeObject(input, getClass().getClassLoader());
    }
    RowLayout layout = RowLayout.resolveColumns(sink, 1, client.openTable(name));
    assertThat(batch.layout().isOfOtherTable(layout)).isFalse();
    ChangeBatch mapped = batch.mapColumns(layout);
    table.writeRow(Operation.UPSERT, mapped.layout().columns(), mapped.keys().get(0).rows.get(0));
    assertThat(readRow()).containsEntry("note", 20L).containsEntry("weight", null);
  }

  private JobClient startChangelogCopy(int parallelism, String options) {
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    job.setParallelism(parallelism);
    var environment = declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, total INT", options);
    createChangelogView(
        environment,
        "changes",
        createUnboundedIndexes(job)
            .keyBy(index -> index)
            .map(index -> Row.of(index.intValue(), 0), Types.ROW(Types.INT, Types.INT)));
    return environment
        .executeSql("INSERT INTO sink SELECT * FROM changes")
        .getJobClient()
        .orElseThrow();
  }

  @Test
  void changelogCopyIsRescaledFromAndToOne() throws Exception {
    createTable(name, "--column total:int64");
    for (int parallelism : List.of(1, 1, 2, 1)) {
      stopJob(startChangelogCopy(parallelism, ""));
    }
  }

  @Test
  void statementSetThatWritesOneTableTwiceIsRestored() throws Exception {
    createTable(name, "--column total:int64");
    for (int index = 0; index < 2; index++) {
      var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
      job.setParallelism(1);
      var environment = declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, total INT", "");
      environment.createTemporaryView("indexes", createUnboundedIndexes(job));
      createChangelogView(
          environment,
          "changes",
          createUnboundedIndexes(job).map(id -> Row.of(-1, 0), Types.ROW(Types.INT, Types.INT)));
      stopJob(
          environment
              .createStatementSet()
              .addInsertSql("INSERT INTO sink SELECT * FROM changes")
              .addInsertSql(
                  "INSERT INTO sink SELECT CAST(f0 AS INT), 0 FROM indexes"
                      + " ON CONFLICT DO DEDUPLICATE")
              .execute()
              .getJobClient()
              .orElseThrow());
    }
  }

  /** An application builds its graph again after a failover, when its savepoint may be gone. */
  @Test
  void graphIsBuiltWithoutItsSavepoint() {
    settings.put("execution.state-recovery.path", directory.resolve("deleted").toString());
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    job.setParallelism(1);
    var environment = declareSink(job, name, "id INT PRIMARY KEY NOT ENFORCED, total INT", "");
    createChangesView(job, environment, List.of(Row.of(1, 0)));
    environment
        .createStatementSet()
        .addInsertSql("INSERT INTO sink SELECT * FROM changes")
        .attachAsDataStream();
    assertThat(job.getExecutionPlan()).contains(SavepointLayout.SHUFFLED_NAME_SUFFIX);
  }

  /** The option gives the operators of release 0.5.0. */
  @Test
  void changelogCopyWithoutShuffleIsRestored() throws Exception {
    createTable(name, "--column total:int64");
    stopJob(startChangelogCopy(1, ", 'sink.shuffle-serial-input'='false'"));
    stopJob(startChangelogCopy(1, ""));
    assertThatThrownBy(() -> stopJob(startChangelogCopy(1, ", 'sink.shuffle-serial-input'='true'")))
        .hasStackTraceContaining("Cannot map checkpoint/savepoint state");
  }

  /** Only one subtask of the rescaled job writes, which may be a new one. */
  @ParameterizedTest
  @CsvSource({"2, 4", "3, 2"})
  void savepointIsOutdatedByRescaledJob(int oldParallelism, int newParallelism) throws Exception {
    final Table table = createTable(name, "--column weight:int64");
    stopJob(startWeightJob("id", "weight", ", 'sink.parallelism'='" + oldParallelism + "'"));
    final String olderPath = settings.get("execution.state-recovery.path");
    String options = ", 'sink.parallelism'='" + newParallelism + "'";
    JobClient job = startWeightJob("id", "weight", options);
    emitId(job, 1);
    stopJob(job);
    assertThat(table.getRow(1)).isPresent();
    stopJob(startWeightJob("id", "weight", options));
    settings.put("execution.state-recovery.path", olderPath);
    assertThatThrownBy(() -> startWeightJob("id", "weight", options).getJobExecutionResult().get())
        .hasStackTraceContaining("has rows of a later checkpoint");
  }

  @Test
  void savepointIsOutdatedAfterTheDropOfTheLastRange() throws Exception {
    createTable(
        name, "--column weight:int64 --range-columns id --range-bounds 0 200 --range-split 100");
    JobClient job = startWeightJob("id", "weight", "");
    final String olderPath = waitForSavepoint(job, directory);
    emitId(job, 1);
    stopJob(job);
    alterTable("--drop-range 100 200");
    settings.put("execution.state-recovery.path", olderPath);
    assertThatThrownBy(() -> startWeightJob("id", "weight", "").getJobExecutionResult().get())
        .hasStackTraceContaining("has rows of a later checkpoint");
  }

  /** Gives a savepoint without changes the state of release 0.5.0, whose writer has none. */
  private static void removeWriterState(String path) throws Exception {
    Path file = Path.of(URI.create(path)).resolve("_metadata");
    CheckpointMetadata metadata;
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      metadata =
          Checkpoints.loadCheckpointMetadata(input, RestoreTest.class.getClassLoader(), path);
    }
    var states = new ArrayList<>(metadata.getOperatorStates());
    assertThat(states.removeIf(state -> state.getOperatorName().orElse("").endsWith("Writer")))
        .isTrue();
    try (var output = Files.newOutputStream(file)) {
      Checkpoints.storeCheckpointMetadata(
          new CheckpointMetadata(metadata.getCheckpointId(), states, List.of()), output);
    }
  }

  /** An expected failure: such a savepoint has no lineage, so its restore is not refused. */
  @Test
  void knownIssueOlderSavepointOfRelease050IsAccepted() throws Exception {
    final Table table = createTable(name, "--column weight:int64");
    JobClient job = startWeightJob("id", "weight", "");
    final String olderPath = waitForSavepoint(job, directory);
    emitId(job, 1);
    stopJob(job);
    removeWriterState(olderPath);
    settings.put("execution.state-recovery.path", olderPath);
    stopJob(startWeightJob("id", "weight", ""));
    assertThat(table.getRow(1)).isPresent();
  }

  /** See DeferredSink.createCommitter(). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredJobWithoutCheckpointsHasOneCommitter(boolean hasCheckpoints) {
    settings.put("execution.state-recovery.path", directory.toString());
    if (!hasCheckpoints) {
      settings.remove("execution.checkpointing.interval");
    }
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    var environment = declareSink(job, name, KEY_COLUMN, "");
    environment.createTemporaryView("ids", job.fromSequence(1, 9));
    environment
        .createStatementSet()
        .addInsertSql("INSERT INTO sink SELECT f0 FROM ids GROUP BY f0 HAVING COUNT(*) = 1")
        .attachAsDataStream();
    assertThat(job.getStreamGraph().getStreamNodes())
        .filteredOn(node -> node.getOperatorName().endsWith("Committer"))
        .singleElement()
        .extracting(node -> node.getParallelism())
        .isEqualTo(hasCheckpoints ? 2 : 1);
  }
}
