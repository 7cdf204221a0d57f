package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import nyala.client.ClientOptions;
import nyala.client.Table;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the writes of jobs without a writer name, and of their execution graphs, are ordered. */
class JobOrderTest extends SinkTestBase {
  private static final int KEY_COUNT = 100;
  private static final AtomicLong NEXT_CHANGE = new AtomicLong();
  private static final AtomicReference<WriterInitContext> CONTEXT = new AtomicReference<>();
  private static final AtomicReference<NyalaSinkWriter<Long>> WRITER = new AtomicReference<>();

  private final String name = UUID.randomUUID().toString();
  private Table table;

  /** Ignores its input. The test itself writes as the current attempt of its only subtask. */
  private record ExposedSink(NyalaSink<Long> sink, boolean failsBeforeOpening)
      implements Sink<Long>, SupportsPreWriteTopology<Long> {
    @Override
    public DataStream<Long> addPreWriteTopology(DataStream<Long> input) {
      return new UndeferredSink<>(sink).addPreWriteTopology(input);
    }

    @Override
    public SinkWriter<Long> createWriter(WriterInitContext context) {
      if (CONTEXT.compareAndSet(null, context) && failsBeforeOpening) {
        throw new IllegalStateException("injected failure");
      }
      WRITER.set(new NyalaSinkWriter<>(sink, context));
      return new SinkWriter<>() {
        @Override
        public void write(Long change, Context recordContext) {}

        @Override
        public void flush(boolean endOfInput) {}

        @Override
        public void close() {}
      };
    }
  }

  @BeforeEach
  void createTarget() {
    CONTEXT.set(null);
    table = createTable(name, "--column event:string");
  }

  @AfterEach
  void closeWriter() {
    Optional.ofNullable(WRITER.getAndSet(null)).ifPresent(NyalaSinkWriter::close);
  }

  /** The record 1,207 writes "12" to the ID 7, and its negation deletes that row. */
  private NyalaSink<Long> createSink() {
    return new NyalaSink<Long>(new ClientOptions(CLUSTER.getMasters()), name)
        .setMaxBufferDelay(Duration.ofHours(1))
        .addColumn("id", change -> Math.abs(change) % KEY_COUNT)
        .addColumn("event", change -> String.valueOf(change / KEY_COUNT))
        .setDeletePredicate(change -> change < 0);
  }

  private static JobClient startExposedJob(ExposedSink sink, Map<String, String> settings)
      throws Exception {
    var job = StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));
    createUnboundedIndexes(job.setParallelism(1)).sinkTo(sink);
    JobClient client = job.executeAsync();
    waitWhileRunning(client, () -> WRITER.get() != null);
    return client;
  }

  private static void writeChanges(SinkWriter<Long> writer, long... changes) throws Exception {
    for (long change : changes) {
      writer.write(change, null);
    }
    writer.flush(false);
  }

  private void runLaterJob() throws Exception {
    declareSink(name, "id INT, event STRING", "")
        .executeSql("INSERT INTO sink VALUES (1, 'later')")
        .await();
  }

  private Object readEvent(int id) {
    return table.getRow(id).map(row -> row.get("event")).orElse(null);
  }

  /** The task manager outlives the job, as in a session cluster. */
  @Test
  void lateWriteOfEndedJobDoesNotOverwriteLaterJob() throws Exception {
    var job = createSerialJob();
    createUnboundedIndexes(job).sinkTo(new ExposedSink(createSink(), false));
    try (MiniCluster flink = createFlinkCluster(job)) {
      flink.start();
      JobID jobId = flink.submitJob(job.getStreamGraph().getJobGraph()).get().getJobID();
      var result = flink.requestJobResult(jobId);
      while (WRITER.get() == null) {
        assertThat(result).isNotDone();
        Thread.sleep(50);
      }
      WRITER.get().write(101L, null);
      flink.cancelJob(jobId).get();
      result.get();
      runLaterJob();
      assertThatThrownBy(() -> WRITER.get().flush(false)).hasMessageContaining("is superseded");
    }
    assertThat(readEvent(1)).isEqualTo("later");
  }

  /** The first job master still confirms its attempt, as one does that resumes after a failover. */
  @Test
  void replacedJobMasterDoesNotLetItsSubtaskOverwriteRows() throws Exception {
    var job = createSerialJob();
    createUnboundedIndexes(job).sinkTo(new ExposedSink(createSink(), false));
    JobGraph graph = job.getStreamGraph().getJobGraph();
    try (MiniCluster first = createFlinkCluster(job);
        MiniCluster second = createFlinkCluster(job);
        NyalaSinkWriter<Long> oldWriter = startGraph(first, graph);
        NyalaSinkWriter<Long> newWriter = startGraph(second, graph)) {
      writeChanges(newWriter, 201);
      assertThatThrownBy(() -> writeChanges(oldWriter, 101)).hasMessageContaining("is superseded");
    }
    assertThat(readEvent(1)).isEqualTo("2");
  }

  private static NyalaSinkWriter<Long> startGraph(MiniCluster flink, JobGraph graph)
      throws Exception {
    flink.start();
    var result = flink.requestJobResult(flink.submitJob(graph).get().getJobID());
    while (WRITER.get() == null) {
      assertThat(result).isNotDone();
      Thread.sleep(50);
    }
    return WRITER.getAndSet(null);
  }

  /** The later job has written to one tablet, so each write is refused only in part. */
  @Test
  void runningJobContinuesInOrderAfterLaterJob() throws Exception {
    final JobClient job = startExposedJob(new ExposedSink(createSink(), false), Map.of());
    runLaterJob();
    for (long event : new long[] {-1, 2, 3, -4, 5}) {
      for (long id = 0; id < KEY_COUNT; id++) {
        WRITER.get().write(event * KEY_COUNT + Long.signum(event) * id, null);
      }
    }
    writeChanges(WRITER.get(), -107);
    cancelJob(job);
    for (int id = 0; id < KEY_COUNT; id++) {
      assertThat(readEvent(id)).as("row %d", id).isEqualTo(id == 7 ? null : "5");
    }
  }

  /** The job has no checkpoints, and no other record follows. */
  @Test
  void refusedRowIsSentAgainWhileTheInputIsIdle() throws Exception {
    NEXT_CHANGE.set(102);
    var job = createSerialJob();
    createUnboundedIndexes(job)
        .map(index -> NEXT_CHANGE.getAndSet(0))
        .filter(change -> change != 0)
        .sinkTo(createSink().setMaxBufferDelay(Duration.ZERO));
    JobClient client = job.executeAsync();
    waitWhileRunning(client, () -> readEvent(2) != null);
    runLaterJob();
    NEXT_CHANGE.set(201);
    waitWhileRunning(client, () -> "2".equals(readEvent(1)));
    cancelJob(client);
  }

  /** The missing rows' deletes are evaluated, though no row of their write is applied. */
  @Test
  void evaluatedDeleteIsNotRepeatedAfterItsUpsert() throws Exception {
    final JobClient job = startExposedJob(new ExposedSink(createSink(), false), Map.of());
    runLaterJob();
    for (long id = 0; id < KEY_COUNT; id++) {
      WRITER.get().write(-KEY_COUNT - id, null);
    }
    for (long id = 0; id < KEY_COUNT; id++) {
      WRITER.get().write(2 * KEY_COUNT + id, null);
    }
    writeChanges(WRITER.get());
    cancelJob(job);
    for (int id = 0; id < KEY_COUNT; id++) {
      assertThat(readEvent(id)).as("row %d", id).isEqualTo("2");
    }
  }

  @Test
  void jobWithEmptyNameIsNotFenced() throws Exception {
    JobClient job =
        startExposedJob(new ExposedSink(createSink().setWriterName(""), false), Map.of());
    WRITER.get().write(101L, null);
    cancelJob(job);
    runLaterJob();
    WRITER.get().flush(false);
    assertThat(readEvent(1)).isEqualTo("1");
  }

  /** The adaptive scheduler restarts a job with a new execution graph, as for a rescaling. */
  @Test
  void subtaskThatOpensAfterTheNextExecutionGraphIsRefused() throws Exception {
    NyalaSink<Long> sink = createSink();
    final JobClient job =
        startExposedJob(
            new ExposedSink(sink, true),
            Map.of(
                "jobmanager.scheduler", "adaptive",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1"));
    writeChanges(WRITER.get(), 201);
    assertThatThrownBy(
            () -> {
              try (var pausedWriter = new NyalaSinkWriter<>(sink, CONTEXT.get())) {
                pausedWriter.write(101L, null);
              }
            })
        .hasMessageContaining("is superseded");
    cancelJob(job);
    assertThat(readEvent(1)).isEqualTo("2");
  }

  @Test
  void submissionNeedsTheClusterOnlyWithWriterName() {
    var options = new ClientOptions(CLUSTER.getMasters(), "/missing", Duration.ofSeconds(1));
    var job = createSerialJob();
    NyalaSink<Long> sink = new NyalaSink<Long>(options, name).addColumn("id", id -> id);
    job.fromData(1L).sinkTo(sink);
    assertThat(job.getExecutionPlan()).contains("Writer");
    var otherJob = createSerialJob();
    otherJob.fromData(1L).sinkTo(sink.setWriterName("loader"));
    assertThatThrownBy(otherJob::getExecutionPlan).hasMessageContaining("/missing");
  }
}
