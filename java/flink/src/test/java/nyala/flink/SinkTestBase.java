package nyala.flink;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import nyala.client.Client;
import nyala.client.Table;
import nyala.testing.LocalCluster;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster for each test class, and Flink jobs that run in this process. */
abstract class SinkTestBase {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);

  @AutoClose final Client client = Client.connect(CLUSTER.getMasters());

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

  @BeforeAll
  static void installEnvironment() {
    LoopbackEnvironment.installFactory();
  }

  Table createTable(String name, String options) {
    CLUSTER.runScript(
        "nyala table create "
            + name
            + " --column id:int64 --primary-key id --hash-buckets 6 "
            + options);
    return client.openTable(name);
  }

  static StreamTableEnvironment declareSink(String name, String columns, String options) {
    return declareSink(
        StreamExecutionEnvironment.getExecutionEnvironment(), name, columns, options);
  }

  static StreamTableEnvironment declareSink(
      StreamExecutionEnvironment job, String name, String columns, String options) {
    StreamTableEnvironment environment = StreamTableEnvironment.create(job);
    environment.executeSql(
        "CREATE TABLE sink (%s) WITH ('connector'='nyala', 'masters'='%s', 'table-name'='%s' %s)"
            .formatted(columns, CLUSTER.getMasters(), name, options));
    return environment;
  }

  static StreamExecutionEnvironment createSerialJob() {
    return StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
  }

  /** Unlike the cluster of an environment, it outlives its job. */
  static MiniCluster createFlinkCluster(StreamExecutionEnvironment job) {
    return new MiniCluster(
        new MiniClusterConfiguration.Builder()
            .setConfiguration(new Configuration((Configuration) job.getConfiguration()))
            .withRandomPorts()
            .build());
  }

  static void createChangesView(
      StreamExecutionEnvironment job, StreamTableEnvironment environment, List<Row> changes) {
    createChangelogView(
        environment, "changes", job.fromData(changes, Types.ROW(Types.INT, Types.INT)));
  }

  static void createChangelogView(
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

  static PlanReference compilePlan(StreamTableEnvironment environment, String statement) {
    return PlanReference.fromJsonString(environment.compilePlanSql(statement).asJsonString());
  }

  static void waitForRow(String tableName, int id) throws InterruptedException {
    try (Client reader = Client.connect(CLUSTER.getMasters())) {
      while (reader.openTable(tableName).getRow(id).isEmpty()) {
        Thread.sleep(50);
      }
    }
  }

  static void configureMiniBatches(StreamTableEnvironment environment, boolean isEnabled) {
    environment
        .getConfig()
        .set("table.exec.mini-batch.enabled", String.valueOf(isEnabled))
        .set("table.exec.mini-batch.allow-latency", "1s")
        .set("table.exec.mini-batch.size", "100");
  }

  static void waitWhileRunning(JobClient job, BooleanSupplier isDone) throws Exception {
    while (!isDone.getAsBoolean()) {
      if (job.getJobExecutionResult().isDone()) {
        throw new AssertionError("the job has ended: " + job.getJobExecutionResult().get());
      }
      Thread.sleep(50);
    }
  }

  /** Returns once the job has ended. */
  static void cancelJob(JobClient job) {
    job.cancel().join();
    job.getJobExecutionResult().handle((result, error) -> null).join();
  }

  /** Returns the savepoint's path. Flink refuses a savepoint while a task initializes. */
  static String waitForSavepoint(JobClient job, Path directory) throws Exception {
    AtomicReference<String> path = new AtomicReference<>();
    waitWhileRunning(
        job,
        () ->
            job.triggerSavepoint(directory.toString(), SavepointFormatType.CANONICAL)
                .thenAccept(path::set)
                .handle((unused, error) -> error == null)
                .join());
    return path.get();
  }

  /** Emits 0, 1, 2 and so on, 20 times a second. */
  static DataStream<Long> createUnboundedIndexes(StreamExecutionEnvironment job) {
    var source =
        new DataGeneratorSource<>(
            index -> index, Long.MAX_VALUE, RateLimiterStrategy.perSecond(20), Types.LONG) {
          @Override
          public Boundedness getBoundedness() {
            return Boundedness.CONTINUOUS_UNBOUNDED;
          }
        };
    return job.fromSource(source, WatermarkStrategy.noWatermarks(), "indexes").setParallelism(1);
  }
}
