package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import nyala.client.Table;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.CloseableIterator;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the table with Flink's own result of a generated query, after task failures and restores
 * with other parallelisms. The sink has default options. {@code -Dnyala.seeds=FIRST-LAST} selects
 * other seeds.
 */
class GeneratedQueryTest extends SinkTestBase {
  private static final int EVENT_COUNT = 60;
  private static final int KEY_COUNT = 10;
  private static final int JOB_COUNT = 2;
  private static final int MAX_DEPTH = 2;
  private static final TypeInformation<Row> INPUT_TYPE =
      Types.ROW_NAMED(
          new String[] {"id", "a", "b", "is_event"},
          Types.LONG,
          Types.LONG,
          Types.LONG,
          Types.BOOLEAN);
  private static final Map<Integer, Fault> PENDING_FAULTS = new ConcurrentHashMap<>();
  // The position of the input in the last completed checkpoint that no fault follows.
  private static final AtomicInteger CHECKPOINTED_POSITION = new AtomicInteger();

  private enum Fault {
    /** Emits rows that the replay lacks, and fails before a checkpoint has them. */
    DIVERGE,
    /** Fails when the next checkpoint has completed, perhaps before the sink has written it. */
    FAIL_AFTER_CHECKPOINT
  }

  /** Emits 20 records a second. Unlike DataGeneratorSource, it cannot end after a restart. */
  @SuppressWarnings("deprecation") // A SourceFunction has no splits to reassign.
  private static final class TickSource
      implements org.apache.flink.streaming.api.functions.source.legacy.SourceFunction<Long> {
    private static final long serialVersionUID = 1;
    private volatile boolean isCancelled;

    static DataStream<Long> addToJob(StreamExecutionEnvironment job) {
      return job.addSource(new TickSource());
    }

    @Override
    public void run(SourceContext<Long> context) throws InterruptedException {
      while (!isCancelled) {
        synchronized (context.getCheckpointLock()) {
          context.collect(0L);
        }
        Thread.sleep(50);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  /** Emits a few rows of the input for each record, up to {@code endPosition}. */
  private static final class InputReader
      implements FlatMapFunction<Long, Row>, CheckpointedFunction, CheckpointListener {
    private static final long serialVersionUID = 1;
    private final ArrayList<Row> input;
    private final int endPosition;
    private final HashMap<Long, Integer> positionsByCheckpoint = new HashMap<>();
    private transient ListState<Integer> state;
    private int position;
    private Fault fault;

    InputReader(List<Row> input, int endPosition) {
      this.input = new ArrayList<>(input);
      this.endPosition = endPosition;
    }

    @Override
    public void flatMap(Long unused, Collector<Row> output) {
      for (int count = 0; count < 8 && position < endPosition && fault == null; count++) {
        fault = PENDING_FAULTS.remove(position);
        if (fault == Fault.DIVERGE) {
          long id = (long) EVENT_COUNT + position % KEY_COUNT;
          output.collect(Row.of(id, id, 100L, true));
          output.collect(Row.of(id, id, 100L, false));
        }
        output.collect(Row.copy(input.get(position++)));
      }
    }

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      state =
          context
              .getOperatorStateStore()
              .getListState(new ListStateDescriptor<>("position", Types.INT));
      state.get().forEach(value -> position = value);
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws Exception {
      if (fault == Fault.DIVERGE) {
        throw new IllegalStateException("injected failure");
      }
      state.update(List.of(position));
      positionsByCheckpoint.put(context.getCheckpointId(), position);
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (fault != null) {
        throw new IllegalStateException("injected failure");
      }
      CHECKPOINTED_POSITION.set(positionsByCheckpoint.getOrDefault(checkpointId, 0));
    }
  }

  static LongStream listSeeds() {
    String[] bounds = System.getProperty("nyala.seeds", "1-8").split("-", -1);
    return LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void tableEqualsTheResultOfFlink(long seed, @TempDir Path directory) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    final String query =
        "SELECT CAST(id AS BIGINT), amount FROM (%s)"
            .formatted(QueryGenerator.generateQuery(random, random.nextInt(MAX_DEPTH + 1)));
    final List<Row> input = generateInput(random);
    final boolean hasMiniBatches = random.nextInt(4) == 0;
    String name = "generated_" + seed;
    final Table table = createTable(name, "--column amount:int64");
    Map<String, String> settings = new HashMap<>();
    settings.put("execution.checkpointing.interval", "200ms");
    settings.put("execution.checkpointing.unaligned.enabled", "" + random.nextBoolean());
    settings.put("execution.buffer-timeout.interval", "1ms");
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.attempts", "10");
    settings.put("restart-strategy.fixed-delay.delay", "10ms");
    CHECKPOINTED_POSITION.set(0);
    PENDING_FAULTS.clear();
    for (int jobIndex = 0; jobIndex < JOB_COUNT; jobIndex++) {
      int startPosition = input.size() * jobIndex / JOB_COUNT;
      int endPosition = input.size() * (jobIndex + 1) / JOB_COUNT;
      for (Fault fault : Fault.values()) {
        PENDING_FAULTS.put(random.nextInt(startPosition, endPosition), fault);
      }
      var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
      job.setParallelism(random.nextInt(1, 4));
      var environment =
          declareSink(
              job,
              name,
              "id BIGINT PRIMARY KEY NOT ENFORCED, amount BIGINT",
              ", 'sink.max-buffer-delay'='1ms'");
      configureMiniBatches(environment, hasMiniBatches);
      createViews(
          environment,
          TickSource.addToJob(job)
              .flatMap(new InputReader(input, endPosition), INPUT_TYPE)
              .setParallelism(1));
      JobClient jobClient =
          environment
              .executeSql("INSERT INTO sink " + query + " ON CONFLICT DO DEDUPLICATE")
              .getJobClient()
              .orElseThrow();
      waitWhileRunning(jobClient, () -> CHECKPOINTED_POSITION.get() == endPosition);
      settings.put("execution.state-recovery.path", stopJob(jobClient, directory));
    }
    Map<Object, Object> storedAmounts = new HashMap<>();
    for (long id = 0; id < (EVENT_COUNT + KEY_COUNT) << MAX_DEPTH; id++) {
      table.getRow(id).ifPresent(row -> storedAmounts.put(row.get("id"), row.get("amount")));
    }
    assertThat(storedAmounts)
        .as("seed %d, %s, mini-batches %s: %s", seed, settings, hasMiniBatches, query)
        .isEqualTo(computeAmounts(query, input));
  }

  private static String stopJob(JobClient job, Path directory) throws Exception {
    return job.stopWithSavepoint(false, directory.toString(), SavepointFormatType.CANONICAL).get();
  }

  /** Interleaves the events with inserts, updates and deletes of items. */
  private static List<Row> generateInput(Random random) {
    List<Row> input = new ArrayList<>();
    Map<Long, Row> items = new HashMap<>();
    for (long eventId = 0; eventId < EVENT_COUNT; eventId++) {
      input.add(Row.of(eventId, random.nextLong(KEY_COUNT), random.nextLong(20), true));
      long id = random.nextLong(KEY_COUNT);
      Row oldRow = items.remove(id);
      boolean isDelete = oldRow != null && random.nextInt(3) == 0;
      if (oldRow != null) {
        input.add(Row.copy(oldRow));
        input.get(input.size() - 1).setKind(isDelete ? RowKind.DELETE : RowKind.UPDATE_BEFORE);
      }
      if (!isDelete) {
        RowKind kind = oldRow == null ? RowKind.INSERT : RowKind.UPDATE_AFTER;
        items.put(id, Row.ofKind(kind, id, random.nextLong(KEY_COUNT), random.nextLong(20), false));
        input.add(items.get(id));
      }
    }
    return input;
  }

  private static void createViews(StreamTableEnvironment environment, DataStream<Row> input) {
    environment.createTemporaryView(
        "events",
        input.filter(row -> row.<Boolean>getFieldAs(3)).setParallelism(1),
        Schema.newBuilder().columnByExpression("arrival", "PROCTIME()").build());
    Schema schema =
        Schema.newBuilder()
            .column("id", "BIGINT NOT NULL")
            .column("a", "BIGINT")
            .column("b", "BIGINT")
            .primaryKey("id")
            .build();
    DataStream<Row> items = input.filter(row -> !row.<Boolean>getFieldAs(3)).setParallelism(1);
    environment.createTemporaryView("items", environment.fromChangelogStream(items, schema));
    DataStream<Row> upserts =
        items.filter(row -> row.getKind() != RowKind.UPDATE_BEFORE).setParallelism(1);
    environment.createTemporaryView(
        "upserts", environment.fromChangelogStream(upserts, schema, ChangelogMode.upsert(false)));
  }

  /** Runs {@code query} without the sink and without faults, and sums its changelog. */
  private static Map<Object, Object> computeAmounts(String query, List<Row> input)
      throws Exception {
    var job = createSerialJob();
    StreamTableEnvironment environment = StreamTableEnvironment.create(job);
    createViews(environment, job.fromData(input, INPUT_TYPE));
    Map<Row, Integer> rowCounts = new HashMap<>();
    try (CloseableIterator<Row> changes = environment.executeSql(query).collect()) {
      changes.forEachRemaining(
          row ->
              rowCounts.merge(
                  Row.of(row.getField(0), row.getField(1)),
                  RetractionMode.isRetraction(row.getKind()) ? -1 : 1,
                  Integer::sum));
    }
    rowCounts.values().removeIf(count -> count == 0);
    Map<Object, Object> amounts = new HashMap<>();
    rowCounts.keySet().forEach(row -> amounts.put(row.getField(0), row.getField(1)));
    assertThat(rowCounts).as("Flink's result of %s", query).hasSameSizeAs(amounts);
    return amounts;
  }
}
