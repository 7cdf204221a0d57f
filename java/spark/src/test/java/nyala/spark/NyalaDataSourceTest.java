package nyala.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nyala.client.Client;
import nyala.client.NyalaException;
import nyala.client.Operation;
import nyala.client.SharedFence;
import nyala.client.Table;
import nyala.client.TableAlteration;
import nyala.client.TaskAttempt;
import nyala.client.Writer;
import nyala.testing.LocalCluster;
import nyala.testing.Manual;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.api.java.function.ForeachPartitionFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.sql.vectorized.ArrowColumnVector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.collection.immutable.HashMap;

class NyalaDataSourceTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);
  private static final AtomicInteger RETRIED_TASK_COUNT = new AtomicInteger();
  private static final AtomicReference<DataWriter<InternalRow>> ABANDONED_WRITER =
      new AtomicReference<>();
  private static final CountDownLatch EARLIER_JOB_STARTED = new CountDownLatch(1);
  private static final CountDownLatch LATER_JOB_FINISHED = new CountDownLatch(1);
  @AutoClose private static SparkSession spark;

  @AutoClose private final Client client = Client.connect(CLUSTER.getMasters());

  @BeforeAll
  static void startSpark() {
    spark =
        SparkSession.builder()
            .master("local[2,2]")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.sql.shuffle.partitions", 2)
            .getOrCreate();
    spark.sparkContext().setLogLevel("ERROR");
    createTable(
        "stored",
        "--column=flag:bool --column=tiny:int8 --column=real:float64 --column=a.text:string"
            + " --column=bytes:binary --column=day:date --column=wall:timestamp"
            + " '--column=instant:timestamp[UTC]' '--column=price:decimal128(9,2)'");
    Dataset<Row> rows =
        spark.sql(
            """
        VALUES (1L, true, 1Y, double('NaN'), '50%', x'00', DATE '1500-03-01',
                TIMESTAMP_NTZ '2027-01-01', TIMESTAMP '1500-03-01 12:00:00.000001', 1.50),
               (2L, false, -128Y, -0.0D, '東京_', x'FF', DATE '2027-01-01',
                TIMESTAMP_NTZ '1969-12-31 23:59:59.9', TIMESTAMP '2027-01-01', -9999999.99),
               (3L, true, 7Y, 2.5D, '500', x'', NULL, NULL, NULL, 0),
               (4L, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
        AS t(id, flag, tiny, real, `a.text`, bytes, day, wall, instant, price)
        """);
    rows.createOrReplaceTempView("expected");
    prepareWrite(rows, "stored").save();
    prepareRead("stored").option("pushGroupBy", true).load().createOrReplaceTempView("stored");
  }

  private static void createTable(String name, String options) {
    CLUSTER.runScript(
        "nyala table create "
            + name
            + " --column id:int64 --primary-key id --hash-buckets 3 "
            + options);
  }

  private static Map<String, String> getOptions(String table) {
    return Map.of("masters", CLUSTER.getMasters(), "table", table);
  }

  /** With {@code checksRetries}, the driver refuses a late write before a tablet does. */
  private static Map<String, String> getFencingOptions(String table, boolean checksRetries) {
    return Map.of(
        "masters", CLUSTER.getMasters(), "table", table, "checkRetries", "" + checksRetries);
  }

  private static DataFrameReader prepareRead(String table) {
    return spark.read().format("nyala").options(getOptions(table));
  }

  private static DataFrameWriter<?> prepareWrite(Dataset<?> rows, String table) {
    return rows.write().format("nyala").options(getOptions(table)).mode("append");
  }

  /** The first attempt of the task that has the ID 30,000 kills a server, and fails. */
  private static Dataset<Row> injectFaults(Dataset<?> ids) {
    MapFunction<Long, Long> failOnce =
        id -> {
          if (id == 30_000 && TaskContext.get().attemptNumber() == 0) {
            CLUSTER.controlServer("kill");
            RETRIED_TASK_COUNT.incrementAndGet();
            throw new IllegalStateException("injected failure");
          }
          return id;
        };
    return ids.select("id").as(Encoders.LONG()).map(failOnce, Encoders.LONG()).toDF("id");
  }

  /** Returns the physical plan. */
  private static String compareWithSpark(String query) {
    Dataset<Row> actual = spark.sql(query.replace("$table", "stored"));
    assertThat(actual.collectAsList())
        .containsExactlyInAnyOrderElementsOf(
            spark.sql(query.replace("$table", "expected")).collectAsList());
    return actual.queryExecution().executedPlan().toString();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (1, 4, 9)",
        "real > 1",
        "real >= 0 AND real <= 0",
        "NOT (real < 1)",
        "real = 0",
        "NOT (tiny <=> 7)",
        "flag OR tiny IS NULL",
        "startswith(`a.text`, '50%')",
        "endswith(`a.text`, '_') OR contains(`a.text`, '00')",
        "bytes > x'7F'",
        "day = DATE '1500-03-01'",
        "wall < TIMESTAMP_NTZ '1970-01-01'",
        "instant = TIMESTAMP '2027-01-01'",
        "price != 1.5"
      })
  void pushedFilterMatchesSpark(String filter) {
    assertThat(compareWithSpark("SELECT * FROM $table WHERE " + filter)).doesNotContain("Filter ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "real = double('NaN')",
        "real IN (0, 1)",
        "instant = TIMESTAMP '1500-03-01 12:00:00.000001'",
        "tiny NOT IN (1, 2, NULL)",
        "id % 2 = 0 OR flag"
      })
  void otherFilterMatchesSpark(String filter) {
    compareWithSpark("SELECT id FROM $table WHERE " + filter);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*), count(day), min(`a.text`), max(real), max(instant), sum(tiny) FROM $table",
        "avg(tiny), avg(price), sum(price), sum(real) FROM $table",
        "count(*), sum(tiny), avg(id) FROM $table WHERE id > 9",
        "flag, count(*), min(real) FROM $table GROUP BY flag",
        "DISTINCT flag FROM $table"
      })
  void pushedAggregationMatchesSpark(String query) {
    assertThat(compareWithSpark("SELECT " + query)).contains("PushedAggregation: true");
  }

  @Test
  void projectionAndLimitReachTheScan() {
    assertThat(compareWithSpark("SELECT 1 FROM $table LIMIT 3"))
        .contains("stored[]", "PushedLimit: 3");
    assertThat(compareWithSpark("SELECT count(DISTINCT flag) FROM $table")).doesNotContain("tiny");
  }

  @Test
  void allScansOfOneQueryReadOneSnapshot() {
    createTable("growing", "");
    prepareRead("growing").load().createOrReplaceTempView("first");
    prepareRead("growing").load().createOrReplaceTempView("second");
    Table table = client.openTable("growing");
    final long firstTimestamp = table.writeRow(Operation.INSERT, List.of("id"), 1);
    AtomicLong acknowledgedId = new AtomicLong(1);
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              for (; !isDone.get(); acknowledgedId.incrementAndGet()) {
                table.writeRow(Operation.INSERT, List.of("id"), acknowledgedId.get() + 1);
              }
            });
    try {
      for (int round = 0; round < 3; round++) {
        long minimumId = acknowledgedId.get();
        Row row =
            spark
                .sql(
                    "SELECT count(first.id), count(second.id), (SELECT max(id) FROM first)"
                        + " FROM first FULL JOIN second ON first.id = second.id")
                .first();
        assertThat(row.getLong(0))
            .isEqualTo(row.getLong(1))
            .isEqualTo(row.getLong(2))
            .isGreaterThanOrEqualTo(minimumId);
      }
    } finally {
      isDone.set(true);
      writes.join();
    }
    assertThat(prepareRead("growing").option("timestamp", firstTimestamp).load().count()).isOne();
  }

  @Test
  void writeAndReadSurviveServerLossAndTaskRetry() {
    createTable("copied", "--column note:string");
    prepareWrite(
            injectFaults(spark.range(0, 80_000, 1, 2)).selectExpr("id", "repeat('x', 200) AS note"),
            "copied")
        .option("operation", "insert_ignore")
        .save();
    CLUSTER.controlServer("restart");
    Row totals =
        injectFaults(prepareRead("copied").load()).selectExpr("count(*)", "sum(id)").first();
    CLUSTER.controlServer("restart");
    assertThat(totals).isEqualTo(RowFactory.create(80_000L, 40_000L * 79_999));
    assertThat(RETRIED_TASK_COUNT).hasValue(2);
  }

  @Test
  void restartedStreamContinuesFromItsCheckpoint(@TempDir Path directory) throws Exception {
    createTable("streamed", "");
    Path input = Files.createDirectory(directory.resolve("input"));
    for (long id = 1; id <= 2; id++) {
      Files.writeString(input.resolve(id + ".csv"), id + "\n");
      spark
          .readStream()
          .schema("id LONG")
          .csv(input.toString())
          .writeStream()
          .format("nyala")
          .options(getOptions("streamed"))
          .option("checkpointLocation", directory.resolve("checkpoint").toString())
          .trigger(Trigger.AvailableNow())
          .start()
          .awaitTermination();
      assertThat(prepareRead("streamed").load().collectAsList())
          .containsExactly(RowFactory.create(id));
      prepareWrite(spark.range(5), "streamed").option("operation", "delete").save();
    }
  }

  @Test
  void writeIgnoresTheCaseOfUnambiguousNames() {
    createTable("cased", "--column City:string --column x:int64 --column X:int64");
    prepareWrite(spark.sql("SELECT 1L AS ID, 'Oslo' AS city, 2L AS X"), "cased").save();
    assertThat(client.openTable("cased").getRow(1).orElseThrow())
        .containsEntry("City", "Oslo")
        .containsEntry("x", null)
        .containsEntry("X", 2L);
  }

  /** Creates a table, and a temporary view of the same name. */
  private Table createView(String name, String options) {
    createTable(name, options);
    prepareRead(name).load().createOrReplaceTempView(name);
    return client.openTable(name);
  }

  /** Spark keeps an ArrowColumnVector while it reads ahead for a Python UDF. */
  @Test
  void scanDoesNotPresentReusedBuffersAsArrowVectors() throws Exception {
    var scan =
        (BatchScanExec)
            prepareRead("stored").load().queryExecution().sparkPlan().collectLeaves().head();
    int rowCount = 0;
    for (InputPartition partition : scan.batch().planInputPartitions()) {
      try (var reader = scan.readerFactory().createColumnarReader(partition)) {
        while (reader.next()) {
          assertThat(reader.get().column(0)).isNotInstanceOf(ArrowColumnVector.class);
          rowCount += reader.get().numRows();
        }
      }
    }
    assertThat(rowCount).isEqualTo(4);
  }

  @Test
  void everyKindOfAppendKeepsOmittedColumns() throws Exception {
    final Table table = createView("partial", "--column weight:int64 --column status:string");
    spark.sql(
        "CREATE TABLE registered USING nyala OPTIONS (masters '%s', table 'partial')"
            .formatted(CLUSTER.getMasters()));
    prepareWrite(spark.range(9).selectExpr("id", "5L AS weight"), "partial").save();
    spark.sql("SELECT 0 AS id, 'new' AS status").writeTo("registered").append();
    spark
        .sql("SELECT 'new' AS STATUS, 1L AS id")
        .write()
        .format("nyala")
        .mode("append")
        .saveAsTable("registered");
    spark.sql("INSERT INTO registered BY NAME SELECT 2L AS id, 'new' AS status");
    spark.sql("INSERT INTO registered (id, status) VALUES (3, 'new')");
    spark.newSession().sql("INSERT INTO registered (id, status) VALUES (4, 'new')");
    spark.sql("INSERT INTO partial (status, id) VALUES ('new', 5)");
    spark.sql("INSERT INTO partial (id, status, weight) SELECT 6, 'new', NULL");
    spark.sql(
        "INSERT INTO partial SELECT 7L AS id, CAST(NULL AS BIGINT) AS weight, 'new' AS status");
    spark
        .sql("SELECT 8L AS id, 'new' AS status")
        .to(spark.table("partial").schema())
        .writeTo("registered")
        .append();
    for (long id = 0; id < 9; id++) {
      assertThat(table.getRow(id).orElseThrow().values())
          .containsExactly(id, id < 6 ? 5L : null, "new");
    }
  }

  @Test
  void insertIgnoreKeepsExistingRows() throws Exception {
    final Table table = createView("ignoring", "--column amount:int64");
    spark.sql(
        "CREATE TABLE ignored USING nyala OPTIONS (masters '%s', table 'ignoring')"
            .formatted(CLUSTER.getMasters()));
    prepareRead("ignoring")
        .option("operation", "insert_ignore")
        .load()
        .createOrReplaceTempView("keeping");
    spark.sql("INSERT INTO ignoring SELECT id, 1 FROM range(6)");
    spark.sql("INSERT INTO keeping VALUES (0, 2)");
    spark.sql("INSERT INTO ignored WITH (operation 'insert_ignore') VALUES (1, 2)");
    spark
        .sql("SELECT 2L AS id, 2L AS amount")
        .writeTo("ignored")
        .option("operation", "insert_ignore")
        .append();
    spark
        .sql("SELECT 3L, 2L")
        .write()
        .format("nyala")
        .option("operation", "insert_ignore")
        .insertInto("ignored");
    assertThatThrownBy(
            () -> spark.sql("INSERT INTO ignoring WITH (operation 'insert_ignore') VALUES (4, 2)"))
        .hasMessageContaining("Spark ignores the option operation");
    assertThatThrownBy(
            () ->
                spark.sql(
                    "WITH t AS (SELECT 5, 2) insert into ignoring with ('x' = 'y',"
                        + " 'Operation' = 'insert_ignore') TABLE t"))
        .hasMessageContaining("Spark ignores the option operation");
    for (String target : List.of("ignored", "ignoring")) {
      var writer = spark.sql("SELECT 5L, 2L").write().option("operation", "insert_ignore");
      assertThatThrownBy(() -> writer.insertInto(target))
          .hasMessageContaining("discards the options of insertInto");
    }
    spark.sql("INSERT INTO ignoring SELECT :id, 1", Map.of("id", 5));
    spark.sql("FROM range(1) INSERT INTO ignoring SELECT 4, 1 INSERT INTO ignored SELECT 5, 1");
    spark.sql("EXECUTE IMMEDIATE 'INSERT INTO ignoring VALUES (5, 1)'");
    spark.sql("INSERT INTO keeping SELECT 5, length(\"WITH (operation 'delete')\")");
    assertThat(LongStream.range(0, 6).mapToObj(id -> table.getRow(id).orElseThrow().get("amount")))
        .containsOnly(1L);
  }

  private static String formatSource(String table) {
    return " USING nyala OPTIONS (masters '%s', table '%s') "
        .formatted(CLUSTER.getMasters(), table);
  }

  @Test
  void createAsSelectAppendsWithItsOptions() throws Exception {
    final Table table = createView("created", "--column amount:int64");
    prepareWrite(spark.sql("SELECT 0L AS id, 1L AS amount"), "created").saveAsTable("created0");
    spark
        .sql("SELECT 1L AS id, 1L AS amount")
        .writeTo("created1")
        .using("nyala")
        .options(getOptions("created"))
        .create();
    spark.sql(
        "CREATE TABLE created2" + formatSource("created") + "AS SELECT 2L AS id, 1L AS amount");
    Dataset<Row> rows = spark.range(3).selectExpr("id", "2L AS amount");
    prepareWrite(rows, "created").option("operation", "insert_ignore").saveAsTable("created3");
    rows.writeTo("created4")
        .using("nyala")
        .options(getOptions("created"))
        .option("operation", "insert_ignore")
        .create();
    assertThat(LongStream.range(0, 3).mapToObj(id -> table.getRow(id).orElseThrow().get("amount")))
        .containsOnly(1L);
  }

  @Test
  void explicitNullWithMetadataIsWritten() throws Exception {
    final Table table = createView("erased", "--column amount:int64");
    spark.sql("CREATE TABLE erased_table" + formatSource("erased"));
    spark.sql("INSERT INTO erased SELECT id, 1 FROM range(2)");
    Dataset<Row> rows =
        spark
            .range(2)
            .select(
                functions.col("id").as("id", Metadata.empty()),
                functions.lit(null).cast("long").as("amount", Metadata.empty()));
    prepareWrite(rows, "erased").save();
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", null);
    spark.sql("INSERT INTO erased SELECT id, 1 FROM range(2)");
    rows.writeTo("erased_table").append();
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", null);
    spark.sql("INSERT INTO erased SELECT id, 1 FROM range(2)");
    rows.select(functions.col("id").as("id", Metadata.empty())).writeTo("erased").append();
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", 1L);
    rows.writeTo("erased").append();
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", null);
    spark.sql("INSERT INTO erased SELECT id, 1 FROM range(2)");
    rows.write().format("nyala").option("operation", "upsert").insertInto("erased_table");
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", null);
  }

  /** Creates a session without extensions, like one that started before the jar was added. */
  private static SparkSession createUnextendedSession() {
    return new org.apache.spark.sql.classic.SparkSession(
        spark.sparkContext(),
        Option.apply(spark.sharedState()),
        Option.empty(),
        new SparkSessionExtensions(),
        new HashMap<>(),
        new HashMap<>());
  }

  @Test
  void runningSessionGetsTheExtension() throws Exception {
    final Table table = createView("unextended", "--column amount:int64");
    SparkSession session = createUnextendedSession();
    session.sql("CREATE TEMPORARY VIEW unextended" + formatSource("unextended"));
    assertTimestampIsRefused(session, "unextended");
    session.sql("INSERT INTO unextended VALUES (0, 1)");
    session.sql("INSERT INTO unextended (id) VALUES 0");
    session.range(1).writeTo("unextended").append();
    assertThatThrownBy(
            () -> session.sql("INSERT INTO unextended WITH (operation 'delete') VALUES (0, 2)"))
        .hasMessageContaining("ignores the option operation");
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", 1L);
    session
        .range(1)
        .select(
            functions.col("id").as("id", Metadata.empty()),
            functions.lit(null).cast("long").as("amount", Metadata.empty()))
        .writeTo("unextended")
        .append();
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", null);
  }

  @Test
  void statementThatInstallsTheExtensionIsChecked() {
    spark.sql("CREATE TABLE early_table" + formatSource("stored"));
    spark.sql("CREATE VIEW early_view AS SELECT id FROM early_table");
    SparkSession session = createUnextendedSession();
    SparkSession sibling = session.newSession();
    sibling.sql("SELECT 1");
    assertTimestampIsRefused(session, "early_view");
    assertThat(createUnextendedSession().table("early_view").count()).isEqualTo(4);
    session.sql("CREATE GLOBAL TEMPORARY VIEW early" + formatSource("stored"));
    assertTimestampIsRefused(session.newSession(), "global_temp.early");
    assertThatThrownBy(() -> sibling.read().option("timestamp", 1).table("global_temp.early"))
        .hasMessageContaining("run the statement again");
    assertTimestampIsRefused(sibling, "global_temp.early");
    assertThat(sibling.table("global_temp.early").count()).isEqualTo(4);
  }

  @Test
  void columnNamedOperationIsNotAnOption() {
    Table table = createView("audit", "--column operation:int64");
    spark.sql("INSERT INTO audit WITH (operation 'upsert') (id, operation) VALUES (1, 1)");
    spark.sql("INSERT INTO audit WITH ('table' = 'audit') (id, operation) VALUES (1, 2)");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("operation", 2L);
  }

  @Test
  void optionsThatViewDiscardsAreRefused() {
    final Table table = createView("guarded", "--column amount:int64");
    spark.sql("CREATE TABLE guarded_table" + formatSource("guarded"));
    spark.sql("INSERT INTO guarded WITH (operation = 'upsert') VALUES (1, 1)");
    Map<String, Object> parameters = Map.of("operation", "insert_ignore");
    for (String clause :
        List.of(
            "WITH (operation = :operation)",
            "WITH /* comment */ (operation = 'insert_ignore')",
            "WITH (timeoutSeconds = 30, -- (comment)\n operation = 'insert_ignore')")) {
      String suffix = " " + clause + " VALUES (1, 2)";
      spark.sql("INSERT INTO guarded_table" + suffix, parameters);
      for (String view : List.of("guarded", "IDENTIFIER(lower('GUARDED'))")) {
        assertThatThrownBy(() -> spark.sql("INSERT INTO " + view + suffix, parameters))
            .hasMessageContaining("ignores the option operation");
      }
    }
    var writer = spark.sql("SELECT 1L AS id, 2L AS amount").writeTo("guarded");
    assertThatThrownBy(() -> writer.option("operation", "insert_ignore").append())
        .hasMessageContaining("ignores the option operation");
    for (String statement :
        List.of(
            "INSERT INTO guarded WITH ('table' = 'stored') VALUES (1, 2)",
            "SELECT * FROM guarded WITH ('table' = 'stored')")) {
      assertThatThrownBy(() -> spark.sql(statement))
          .hasMessageContaining("ignores the option table");
    }
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 1L);
  }

  @Test
  void cachedQueryOfCatalogTableIsServedAndFreed() {
    Table table = createView("viewed", "");
    spark.sql("CREATE TABLE viewed_table" + formatSource("viewed"));
    final int cachedCount = spark.sparkContext().getPersistentRDDs().size();
    spark.sql("CACHE TABLE positive AS SELECT * FROM viewed_table WHERE id > 0");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    assertThat(spark.table("positive").count()).isZero();
    spark.sql("INSERT INTO viewed_table VALUES 2");
    assertThat(spark.table("positive").count()).isEqualTo(2);
    spark.sql("UNCACHE TABLE positive");
    assertThat(spark.sparkContext().getPersistentRDDs().size()).isEqualTo(cachedCount);
  }

  private static void assertTimestampIsRefused(SparkSession session, String view) {
    assertThatThrownBy(() -> session.read().option("timestamp", 1).table(view), view)
        .hasMessageContaining("ignores the option timestamp");
    for (String format :
        List.of(
            "SELECT * FROM %s WITH (timestamp '1')",
            "SELECT * FROM IDENTIFIER(lower('%s')) WITH (timestamp '1')",
            "WITH t AS (SELECT * FROM %s WITH (timestamp '1')) SELECT (SELECT max(id) FROM t)")) {
      String statement = format.formatted(view);
      assertThatThrownBy(() -> session.sql(statement), statement)
          .hasMessageContaining("ignores the option timestamp");
    }
  }

  @Test
  void timestampIsRefusedOnEveryKindOfView() {
    spark.sql("CREATE TABLE base_table" + formatSource("stored"));
    spark.sql("CREATE TEMPORARY VIEW text_view AS SELECT id FROM stored");
    spark.sql("CREATE TEMPORARY VIEW nested_view AS SELECT (SELECT max(id) FROM text_view) AS id");
    spark.sql("CREATE VIEW permanent_view AS SELECT id FROM base_table");
    spark.table("base_table").createOrReplaceTempView("table_view");
    for (String view :
        List.of("text_view", "nested_view", "permanent_view", "table_view", "session.stored")) {
      assertTimestampIsRefused(spark, view);
    }
    spark.sql("CREATE VIEW unrelated_view AS SELECT 1 AS id");
    assertThat(spark.read().option("timestamp", 1).table("unrelated_view").count()).isOne();
  }

  @Test
  void timestampInDefinitionOfViewIsApplied() {
    Table table = createView("historic", "");
    long timestamp = table.writeRow(Operation.INSERT, List.of("id"), 1);
    table.writeRow(Operation.INSERT, List.of("id"), 2);
    spark.sql("CREATE TABLE historic_table" + formatSource("historic"));
    spark.sql(
        "CREATE VIEW historic_text AS SELECT * FROM historic_table WITH (timestamp '%d')"
            .formatted(timestamp));
    assertThat(spark.read().option("timestamp", timestamp).table("historic_text").count()).isOne();
    assertThat(spark.sql("TABLE historic_table UNION ALL TABLE historic_text").count())
        .isEqualTo(3);
  }

  @Test
  void optionsOfCommonTableExpressionAreRefused() {
    createView("cte_target", "");
    String query = "WITH t AS (SELECT id FROM stored) SELECT * FROM t";
    String clause = " WITH (timestamp '1')";
    for (String format :
        List.of("%s", "INSERT INTO cte_target %s", "SELECT 1 IN (%s)", "SELECT * FROM (%s AS u)")) {
      spark.sql(format.formatted(query));
      assertThatThrownBy(() -> spark.sql(format.formatted(query + clause)), "%s", format)
          .hasMessageContaining("ignores the options of a common table expression");
    }
    assertThat(spark.sql(query.replace("stored", "expected") + clause).count()).isEqualTo(4);
  }

  @Test
  void installingStatementRefusesOptionsOfCommonTableExpression() {
    createTable("installing", "");
    spark.sql("CREATE TABLE installing_table" + formatSource("installing"));
    spark.sql("CREATE VIEW installing_view AS TABLE installing_table");
    String clause = " WITH (timeoutSeconds 30)";
    for (String format :
        List.of(
            "WITH t AS (TABLE installing_table) SELECT * FROM t%s",
            "WITH t(key) AS (TABLE installing_view) SELECT * FROM t, t%s AS u",
            "WITH t AS (TABLE installing_table) SELECT (SELECT max(id) FROM t%s)",
            "WITH t AS (TABLE installing_table), u AS (SELECT * FROM t%s) TABLE u",
            "WITH t AS (TABLE installing_table) INSERT INTO installing_table SELECT * FROM t%s",
            "INSERT INTO installing_table WITH t AS (TABLE installing_table) SELECT * FROM t%s",
            "WITH RECURSIVE t AS (TABLE installing_table UNION ALL"
                + " SELECT id + 1 FROM t WHERE id < 3) SELECT * FROM t%s")) {
      createUnextendedSession().sql(format.formatted(""));
      assertThatThrownBy(
              () -> createUnextendedSession().sql(format.formatted(clause)), "%s", format)
          .hasMessageContaining("ignores the options of a common table expression");
    }
    for (String format :
        List.of(
            "WITH t AS (SELECT * FROM installing_table%s) TABLE t",
            "WITH t AS (SELECT * FROM installing_view%s AS u) SELECT * FROM t, t AS v",
            "WITH installing_table AS (SELECT * FROM installing_table%s) TABLE installing_table")) {
      assertThat(createUnextendedSession().sql(format.formatted(clause)).count()).isZero();
    }
  }

  @Test
  void optionsOfOtherRelationsAreAccepted(@TempDir Path directory) {
    spark.sql("CREATE TABLE padded (code CHAR(3)) USING csv LOCATION '%s'".formatted(directory));
    spark.sql("CREATE TEMPORARY VIEW aliased_text AS SELECT * FROM (TABLE stored) AS inner_rows");
    spark.table("stored").as("first").as("second").createOrReplaceTempView("aliased_frame");
    for (String name : List.of("padded", "stored", "aliased_text", "aliased_frame")) {
      for (String alias : List.of("", "AS other")) {
        String query = "SELECT 1 FROM %s WITH (header 'true') %s, stored AS joined";
        assertThat(spark.sql(query.formatted(name, alias)).count())
            .isEqualTo(4 * spark.table(name).count());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"VARCHAR(20)", "CHAR(3)"})
  void columnWithDeclaredLengthIsFiltered(String type) {
    spark.sql(
        "CREATE OR REPLACE TEMPORARY VIEW sized (id BIGINT, `a.text` %s)".formatted(type)
            + formatSource("stored"));
    assertThat(spark.sql("SELECT id FROM sized WHERE `a.text` = '500'").count()).isOne();
    assertThat(spark.sql("SELECT count(`a.text`) FROM sized").first().getLong(0)).isEqualTo(3);
    assertThat(spark.sql("SELECT max(`a.text`) FROM sized").first().getString(0))
        .startsWith(spark.sql("SELECT max(`a.text`) FROM stored").first().getString(0));
  }

  /** The view has an INT column amount, and the table a DOUBLE one with the value 1.25. */
  private Table createViewWithReplacedColumn(String name) {
    Table table = createView(name, "--column amount:int32");
    replaceAmountColumn(table);
    return table;
  }

  private static void replaceAmountColumn(Table table) {
    table.alter(
        new TableAlteration()
            .dropColumn("amount")
            .addColumn("amount", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)));
    table.writeRow(Operation.INSERT, List.of("id", "amount"), 1, 1.25);
  }

  @Test
  void queryOfColumnWithAnotherTypeIsRefused() {
    final Table table = createViewWithReplacedColumn("replaced");
    for (String query :
        List.of(
            "SELECT id FROM replaced WHERE amount > 1.5",
            "SELECT count(*) FROM replaced WHERE id = 2 OR amount > 1.5",
            "SELECT avg(amount) FROM replaced",
            "SELECT amount FROM replaced")) {
      assertThatThrownBy(() -> spark.sql(query).collectAsList(), "%s", query)
          .hasStackTraceContaining("expects amount INT");
    }
    assertThat(spark.sql("SELECT id FROM replaced WHERE id = 1").count()).isOne();
    assertThat(prepareRead("replaced").load().where("amount > 1.1").count()).isOne();
    table.alter(
        new TableAlteration()
            .dropColumn("amount")
            .addColumn("amount", new ArrowType.Int(32, true)));
    table.writeRow(Operation.UPSERT, List.of("id", "amount"), 1, 2);
    assertThat(spark.sql("SELECT id FROM replaced WHERE amount > 1.5").count()).isOne();
  }

  @Test
  void filterThatTheOldTypeDecidesIsRefused() {
    createViewWithReplacedColumn("eliminated");
    for (String query :
        List.of(
            "SELECT id FROM eliminated WHERE amount = 1.25",
            "SELECT id FROM eliminated WHERE amount = 1.25 OR id = 2",
            "SELECT id FROM (SELECT id, amount AS other FROM eliminated) WHERE other = 1.25",
            "SELECT id FROM (SELECT 2L id, 2 other UNION ALL TABLE eliminated) WHERE other = 1.25",
            "WITH t AS (TABLE eliminated) SELECT id FROM t WHERE amount = 1.25",
            "SELECT (SELECT count(*) FROM eliminated WHERE amount = 1.25)",
            "INSERT INTO eliminated (id) SELECT id + 1 FROM eliminated WHERE amount = 1.25",
            "CACHE TABLE eliminated_ids AS SELECT id FROM eliminated WHERE amount = 1.25")) {
      assertThatThrownBy(() -> spark.sql(query).collectAsList(), "%s", query)
          .hasStackTraceContaining("expects amount INT");
    }
    spark.sql("DROP VIEW eliminated");
    DataFrameReader reader =
        createUnextendedSession().read().format("nyala").options(getOptions("eliminated"));
    assertThatThrownBy(
            () -> reader.schema("id BIGINT, amount INT").load().where("amount = 1.25").count())
        .hasStackTraceContaining("expects amount INT");
  }

  @Test
  void replacedColumnFailsAnOptimizedQueryButNotCachedData() {
    Table table = createView("optimized", "--column amount:int32");
    table.writeRow(Operation.INSERT, List.of("id", "amount"), 2, 2);
    Dataset<Row> cached = prepareRead("optimized").load().cache();
    assertThat(cached.count()).isOne();
    Dataset<Row> query = spark.sql("SELECT id FROM optimized WHERE amount = 1.25 OR id = 2");
    query.queryExecution().optimizedPlan();
    replaceAmountColumn(table);
    assertThatThrownBy(query::collectAsList).hasStackTraceContaining("expects amount INT");
    assertThat(cached.where("amount > 1.5").count()).isOne();
    cached.unpersist();
  }

  @Test
  void defaultKeywordIsRefused() {
    final Table table = createView("defaulted", "--column amount:int32");
    spark.sql("CREATE TABLE defaulted_table" + formatSource("defaulted"));
    for (String statement :
        List.of(
            "INSERT INTO defaulted VALUES (1, DEFAULT)",
            "INSERT INTO defaulted_table (amount, id) VALUES (2, 2), (default, 1)",
            "INSERT INTO defaulted_table SELECT id, DEFAULT FROM range(2)",
            "WITH t AS (SELECT 1 id) INSERT INTO defaulted SELECT id, DEFAULT FROM t")) {
      assertThatThrownBy(() -> spark.sql(statement), "%s", statement)
          .hasMessageContaining("null for DEFAULT");
    }
    spark.sql("INSERT INTO defaulted SELECT 1, default FROM VALUES 5 AS t(default)");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 5);
  }

  @Test
  void timeTravelIsRefused() {
    spark.sql("CREATE TABLE travel_table" + formatSource("stored"));
    spark.sql("CREATE VIEW travel_view AS SELECT id FROM travel_table");
    for (String name : List.of("stored", "travel_table", "travel_view")) {
      assertThatThrownBy(() -> spark.sql("SELECT * FROM " + name + " TIMESTAMP AS OF '2020-01-01'"))
          .hasMessageContaining("TIME_TRAVEL");
    }
    for (String option : List.of("timestampAsOf", "versionAsOf")) {
      assertThatThrownBy(() -> prepareRead("stored").option(option, "2020").load().count())
          .hasMessageContaining("use the option timestamp");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedTaskFencesItsFirstAttempt(boolean checksRetries) {
    String name = "fenced_" + checksRetries;
    final Table table = createView(name, "--column amount:int64");
    StructType rowType = spark.table(name).schema();
    NyalaWrite write = buildWrite(rowType, getFencingOptions(name, checksRetries));
    DataWriterFactory factory = write.createBatchWriterFactory(() -> 1);
    ForeachPartitionFunction<Long> runTask =
        ids -> {
          int attemptNumber = TaskContext.get().attemptNumber();
          DataWriter<InternalRow> writer = factory.createWriter(0, attemptNumber);
          writer.write(new GenericInternalRow(new Object[] {1L, (long) attemptNumber}));
          if (attemptNumber == 0) {
            ABANDONED_WRITER.set(writer);
            throw new IllegalStateException("injected failure");
          }
          writer.commit();
          writer.close();
        };
    spark.range(0, 1, 1, 1).foreachPartition(runTask);
    assertThatThrownBy(ABANDONED_WRITER.get()::commit).hasMessageContaining("is superseded");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterJobFencesTheWriterWithItsName(boolean isSpeculative) {
    String name = "named_" + isSpeculative;
    final Table table = createView(name, "--column amount:int64");
    var options = Map.of("masters", CLUSTER.getMasters(), "table", name, "writerName", "loader");
    NyalaWrite write = buildWrite(spark.table(name).schema(), options);
    SparkEnv.get().conf().set("spark.speculation", String.valueOf(isSpeculative));
    DataWriterFactory factory = write.createBatchWriterFactory(() -> 1);
    ForeachPartitionFunction<Long> abandonTask =
        ids -> {
          ABANDONED_WRITER.set(factory.createWriter(0, 0));
          ABANDONED_WRITER.get().write(new GenericInternalRow(new Object[] {1L, -1L}));
        };
    spark.range(0, 1, 1, 1).foreachPartition(abandonTask);
    prepareWrite(spark.sql("SELECT 1L id, 7L amount"), name).options(options).save();
    assertThatThrownBy(ABANDONED_WRITER.get()::commit).hasMessageContaining("is superseded");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 7L);
  }

  /** Returns a write without a name whose task has an unsent row with the ID 1. */
  private NyalaWrite startUnnamedWrite(String name, boolean checksRetries) {
    NyalaWrite write =
        buildWrite(spark.table(name).schema(), getFencingOptions(name, checksRetries));
    DataWriterFactory factory = write.createBatchWriterFactory(() -> 1);
    ForeachPartitionFunction<Long> bufferRow =
        ids -> {
          ABANDONED_WRITER.set(factory.createWriter(0, 0));
          ABANDONED_WRITER.get().write(new GenericInternalRow(new Object[] {1L, -1L}));
        };
    spark.range(0, 1, 1, 1).foreachPartition(bufferRow);
    return write;
  }

  /** After a success, the late write is that of a superseded stage attempt. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lateWriteOfEndedJobDoesNotOverwriteLaterJob(boolean hasSucceeded, boolean checksRetries)
      throws Exception {
    String name = "ended_" + hasSucceeded + "_" + checksRetries;
    final Table table = createView(name, "--column amount:int64");
    NyalaWrite write = startUnnamedWrite(name, checksRetries);
    if (hasSucceeded) {
      write.commit(null);
    } else {
      write.abort(null);
    }
    spark.sql("INSERT INTO " + name + " VALUES (1, 7)");
    try (DataWriter<InternalRow> writer = ABANDONED_WRITER.get()) {
      assertThatThrownBy(writer::commit).hasMessageContaining("is superseded");
    }
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 7L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningJobContinuesAfterLaterJob(boolean checksRetries) throws Exception {
    String name = "concurrent_" + checksRetries;
    final Table table = createView(name, "--column amount:int64");
    final NyalaWrite write = startUnnamedWrite(name, checksRetries);
    spark.sql("INSERT INTO " + name + " VALUES (1, 7)");
    try (DataWriter<InternalRow> writer = ABANDONED_WRITER.get()) {
      for (long id = 2; id <= 200_000; id++) {
        writer.write(new GenericInternalRow(new Object[] {id % 1000 + 2, id}));
      }
      writer.commit();
    }
    write.commit(null);
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", -1L);
    assertThat(spark.sql("SELECT id FROM " + name + " WHERE amount > 199000").count())
        .isEqualTo(1000);
  }

  @Test
  void jobThatOutlivedAnotherOneDoesNotOverwriteThirdJob() {
    final Table table = createView("outlived", "--column amount:int64");
    try (Client taskClient = Client.connect(CLUSTER.getMasters())) {
      Table taskTable = taskClient.openTable("outlived");
      Writer writer = taskTable.createWriter();
      AtomicInteger confirmationCount = new AtomicInteger();
      Runnable confirmAttempt =
          () -> {
            if (confirmationCount.getAndIncrement() > 0) {
              throw new IllegalStateException("the job has failed");
            }
            // The task is paused after the driver's confirmation. Its job fails meanwhile.
            spark.sql("INSERT INTO outlived VALUES (1, 8)");
          };
      SharedFence.fenceWriter(
          taskClient, taskTable, writer, 5, table.readLatestTimestamp(null), confirmAttempt);
      spark.sql("INSERT INTO outlived VALUES (1, 7)");
      writer.writeRow(Operation.UPSERT, List.of("id", "amount"), 1, -1);
      assertThatThrownBy(writer::flush).hasMessage("the job has failed");
    }
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 8L);
  }

  /** The first attempt fails once some of its rows are sent. The retry reverses their order. */
  @ParameterizedTest
  @CsvSource({"0, true, true", "1000000, true, false", "1000000, false, true", "-1, true, false"})
  void retryThatLacksKeysOfAnEarlierAttemptFailsTheJob(
      long retryOffset, boolean checksRetries, boolean succeeds) {
    String name = "unrepeatable_" + (retryOffset + 1) + checksRetries;
    createTable(name, "");
    long rowCount = 100_000;
    FlatMapFunction<Long, Long> generateIds =
        unused -> {
          if (TaskContext.get().attemptNumber() > 0) {
            return LongStream.range(0, retryOffset < 0 ? 0 : rowCount)
                .map(index -> retryOffset + rowCount - 1 - index)
                .iterator();
          }
          return LongStream.rangeClosed(0, rowCount)
              .map(
                  id -> {
                    if (id == rowCount) {
                      throw new IllegalStateException("injected failure");
                    }
                    return id;
                  })
              .iterator();
        };
    var write =
        prepareWrite(
            spark.range(0, 1, 1, 1).flatMap(generateIds, Encoders.LONG()).toDF("id"), name);
    if (!checksRetries) {
      write.option("checkRetries", false);
    }
    if (succeeds) {
      write.save();
      assertThat(prepareRead(name).load().where("id >= " + retryOffset).count())
          .isEqualTo(rowCount);
    } else {
      assertThatThrownBy(write::save).hasStackTraceContaining("may have rows of both");
    }
  }

  /** An expected failure: see journal/bugs/spark-retry-writes-other-rows.md. */
  @Test
  void knownIssueRetryThatLacksOneUnsampledKeyLeavesItsRow() {
    final Table table = createView("unsampled", "--column amount:int64");
    NyalaWrite write = buildWrite(spark.table("unsampled").schema(), getOptions("unsampled"));
    DataWriterFactory factory = write.createBatchWriterFactory(() -> 1);
    ForeachPartitionFunction<Long> runTask =
        ids -> {
          long attemptNumber = TaskContext.get().attemptNumber();
          try (DataWriter<InternalRow> writer = factory.createWriter(0, attemptNumber)) {
            for (long id = attemptNumber; id < 10_000; id++) {
              writer.write(new GenericInternalRow(new Object[] {id, attemptNumber}));
            }
            writer.commit();
          }
          if (attemptNumber == 0) {
            throw new IllegalStateException("injected failure");
          }
        };
    spark.range(0, 1, 1, 1).foreachPartition(runTask); // Not a failure of the job.
    write.commit(null);
    assertThat(table.getRow(0).orElseThrow()).containsEntry("amount", 0L);
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 1L);
  }

  @Test
  void writeWithNameRefusesMoreRetriedTasksThanTabletsFence() {
    final WriteEndpoint endpoint = WriteEndpoint.startWrite(77, /* maxRetriedTaskCount= */ 1);
    WriteEndpoint.confirmAttempt(77, new TaskAttempt(7, 0, 0, 0, 1));
    WriteEndpoint.confirmAttempt(77, new TaskAttempt(7, 0, 0, 0, 2));
    WriteEndpoint.confirmAttempt(77, new TaskAttempt(7, 0, 0, 1, 0));
    assertThatThrownBy(() -> WriteEndpoint.confirmAttempt(77, new TaskAttempt(7, 0, 0, 1, 1)))
        .hasMessageContaining("at most 1 retried tasks");
    endpoint.endWrite();
  }

  private static NyalaWrite buildWrite(StructType rowType, Map<String, String> options) {
    var optionMap = new CaseInsensitiveStringMap(options);
    NyalaWrite write =
        NyalaWrite.create(new NyalaTable(rowType, optionMap, false), rowType, optionMap);
    write.setOmittedColumns(new BitSet());
    return write;
  }

  /** With adaptive execution, Spark creates a write's tasks after the stages before its shuffle. */
  @Test
  void laterJobFencesTheWriterThatHasNotReachedItsLastStage() throws Exception {
    final Table table = createView("shuffled", "--column amount:int64");
    UDF1<Long, Long> waitForLaterJob =
        id -> {
          EARLIER_JOB_STARTED.countDown();
          LATER_JOB_FINISHED.await();
          return id;
        };
    Dataset<Row> counts =
        spark
            .range(1, 2, 1, 1)
            .repartition(1)
            .select(functions.udf(waitForLaterJob, DataTypes.LongType).apply(functions.col("id")))
            .toDF("id")
            .repartition(2)
            .withColumn("amount", functions.lit(-1L));
    final var earlierJob =
        CompletableFuture.runAsync(
            () -> prepareWrite(counts, "shuffled").option("writerName", "loader").save(),
            task -> new Thread(task).start());
    try {
      EARLIER_JOB_STARTED.await();
      prepareWrite(spark.sql("SELECT 1L id, 7L amount"), "shuffled")
          .option("writerName", "loader")
          .save();
    } finally {
      LATER_JOB_FINISHED.countDown();
    }
    assertThatThrownBy(earlierJob::get).hasStackTraceContaining("is superseded");
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 7L);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 2", "true, 0", "true, 2"})
  void laterJobFencesTheStreamWithItsName(
      boolean isInCatalog, int earlierBatchCount, @TempDir Path directory) throws Exception {
    String name = "stream_" + isInCatalog + earlierBatchCount;
    createTable(name, "--column amount:int64");
    spark.sql("CREATE TABLE " + name + formatSource(name));
    Path input = Files.createDirectory(directory.resolve("input"));
    var writer =
        spark
            .readStream()
            .schema("id LONG, amount LONG")
            .csv(input.toString())
            .writeStream()
            .format("nyala")
            .options(getOptions(name))
            .option("writerName", "loader")
            .option("checkpointLocation", directory.resolve("checkpoint").toString());
    var stream = isInCatalog ? writer.toTable(name) : writer.start();
    try {
      Table table = client.openTable(name);
      for (long index = 0; index < earlierBatchCount; index++) {
        Files.move(
            Files.writeString(directory.resolve("rows"), "1," + index), input.resolve("f" + index));
        while (!table.getRow(1).equals(Optional.of(Map.of("id", 1L, "amount", index)))) {
          stream.processAllAvailable();
        }
      }
      prepareWrite(spark.sql("SELECT 1L id, 7L amount"), name)
          .option("writerName", "loader")
          .save();
      Files.move(Files.writeString(directory.resolve("rows"), "1,-1"), input.resolve("last"));
      assertThatThrownBy(
              () -> {
                while (table.getRow(1).orElseThrow().get("amount").equals(7L)) {
                  stream.processAllAvailable();
                }
              })
          .hasStackTraceContaining("is superseded");
    } finally {
      stream.stop();
    }
  }

  @Test
  void writeOfColumnWithAnotherTypeIsRefused() {
    final Table table = createView("rounded", "--column amount:int32");
    spark.sql("CREATE TABLE rounded_table" + formatSource("rounded"));
    spark.sql("CREATE TABLE rounded_upper (ID BIGINT, AMOUNT INT)" + formatSource("rounded"));
    replaceAmountColumn(table);
    Dataset<Row> rows = spark.sql("SELECT 1L id, 1.75D amount");
    for (String name : List.of("rounded", "rounded_table", "rounded_upper")) {
      assertThatThrownBy(() -> spark.sql("INSERT INTO " + name + " VALUES (1, 1.75)"), "%s", name)
          .hasStackTraceContaining("expects amount INT");
      assertThatThrownBy(() -> rows.writeTo(name).append(), "%s", name)
          .hasStackTraceContaining("expects amount INT");
      spark.sql("INSERT INTO " + name + " (id) VALUES 1");
    }
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 1.25);
    prepareWrite(spark.sql("SELECT 1 id, 1.75F amount"), "rounded").save();
    assertThat(table.getRow(1).orElseThrow()).containsEntry("amount", 1.75);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskFailsIfItsTargetIsReplacedDuringTheWrite(boolean replacesTable) {
    String name = "retargeted_" + replacesTable;
    Table table = createView(name, "--column amount:int32");
    DataWriterFactory factory =
        buildWrite(spark.table(name).schema(), getOptions(name)).createBatchWriterFactory(() -> 1);
    if (replacesTable) {
      client.dropTable(name);
      createTable(name, "--column amount:int32");
    } else {
      replaceAmountColumn(table);
    }
    ForeachPartitionFunction<Long> runTask =
        ids -> {
          try (DataWriter<InternalRow> writer = factory.createWriter(0, 0)) {
            writer.write(new GenericInternalRow(new Object[] {2L, 1}));
            writer.commit();
          }
        };
    assertThatThrownBy(() -> spark.range(0, 1, 1, 1).foreachPartition(runTask))
        .hasStackTraceContaining("during the write");
    assertThat(client.openTable(name).getRow(2)).isEmpty();
  }

  @Test
  void deleteOutsideAllRangesSucceeds() {
    Table table = createView("ranged", "--range-columns id --range-bounds 0 10");
    table.writeRow(Operation.INSERT, List.of("id"), 9);
    prepareWrite(spark.range(9, 11), "ranged").option("operation", "delete").save();
    assertThat(table.getRow(9)).isEmpty();
  }

  @Test
  void speculationNeedsWriterNameOrVersionColumn() {
    createView("speculated", "");
    final Table table =
        createView("speculated_versions", "--column revision:int64 --version-column revision");
    SparkEnv.get().conf().set("spark.speculation", "true");
    assertThatThrownBy(() -> spark.sql("INSERT INTO speculated VALUES 1"))
        .hasStackTraceContaining("spark.speculation=false");
    spark.sql("INSERT INTO speculated_versions VALUES (1, 1)");
    assertThat(table.getRow(1)).isPresent();
    assertThatThrownBy(() -> spark.sql("INSERT INTO speculated_versions (id) VALUES 1"))
        .hasStackTraceContaining("spark.speculation=false");
  }

  @AfterEach
  void resetSettings() {
    SparkEnv.get().conf().remove("spark.speculation");
    spark.conf().unset("spark.sql.ansi.enabled");
  }

  private static String joinTerms(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }

  @Test
  void aggregationBeyondTheServersLimitsIsNotPushedDown() {
    createTable("wide", joinTerms(334, "--column c%d:int32", " "));
    prepareRead("wide").option("pushGroupBy", true).load().createOrReplaceTempView("wide");
    spark.sql("INSERT INTO wide (id, c0) VALUES (1, 7)");
    String aggregates = joinTerms(333, "min(c%1$d), max(c%1$d), count(c%1$d)", ", ");
    for (String query :
        List.of(
            "SELECT %s, min(c333) FROM wide".formatted(aggregates),
            "SELECT %s, min(c333), max(c333) FROM wide".formatted(aggregates),
            "SELECT DISTINCT %s FROM wide".formatted(joinTerms(33, "c%d", ", ")))) {
      assertThat(spark.sql(query).first().getInt(0)).isEqualTo(7);
    }
  }

  @Test
  void filtersBeyondTheServersLimitsAreNotPushedDown() {
    Filter list = new In("id", LongStream.range(0, 600_000).boxed().toArray());
    Filter tree = new EqualTo("id", 1L);
    for (int depth = 0; depth < 12; depth++) {
      tree = depth % 2 == 0 ? new And(tree, tree) : new Or(tree, tree);
    }
    var builder =
        new NyalaScanBuilder(
            spark.table("stored").schema(),
            new CaseInsensitiveStringMap(getOptions("stored")),
            new NyalaTable.QueryUsage(Set.of(), false));
    assertThat(builder.pushFilters(new Filter[] {list, tree, list, tree}).length).isEqualTo(2);
    NyalaScan scan = (NyalaScan) builder.build();
    scan.shareSnapshot();
    assertThat(scan.toBatch().planInputPartitions()).isNotEmpty();
  }

  @Test
  void trySumGivesNullOnOverflow() {
    createView("summed", "--column amount:int64 '--column=price:decimal128(38,0)'");
    spark.sql(
        "INSERT INTO summed SELECT id, shiftleft(1L, 62), %sBD FROM range(5)"
            .formatted("9".repeat(38)));
    assertThat(spark.sql("SELECT try_sum(amount) FROM summed").first().isNullAt(0)).isTrue();
    assertThat(spark.sql("SELECT try_sum(price) FROM summed").first().isNullAt(0)).isTrue();
  }

  /** Spark would wrap the try_sum of over 2^32 rows around. */
  @Test
  void integerSumIsNotPushedDownWithoutAnsiMode() {
    spark.conf().set("spark.sql.ansi.enabled", false);
    assertThat(compareWithSpark("SELECT try_sum(tiny) FROM $table"))
        .contains("PushedAggregation: false");
  }

  /** Spark's cast of the servers' sum would fail beyond 2^32 rows, instead of giving null. */
  @Test
  void trySumOfNarrowIntegerIsNotPushedDown() {
    assertThat(compareWithSpark("SELECT try_sum(tiny) FROM $table"))
        .contains("PushedAggregation: false");
    assertThat(compareWithSpark("SELECT sum(tiny) FROM $table"))
        .contains("PushedAggregation: true");
  }

  @Test
  void averageBesideThatOfDecimalDoesNotOverflow() {
    createView("averaged", "--column amount:int64 '--column=price:decimal128(9,2)'");
    spark.sql("INSERT INTO averaged SELECT id, shiftleft(1L, 62), 5 FROM range(4)");
    assertThat(spark.sql("SELECT avg(amount), avg(price) FROM averaged").first().getDouble(0))
        .isEqualTo(0x1p62);
  }

  @Test
  void timestampInReadOfViewIsRefused() {
    assertThatThrownBy(() -> spark.read().option("timestamp", 1).table("stored"))
        .hasMessageContaining("ignores the option timestamp");
    assertThatThrownBy(() -> spark.sql("SELECT (SELECT max(id) FROM stored WITH (timestamp '1'))"))
        .hasMessageContaining("ignores the option timestamp");
    assertThat(spark.read().option("timestamp", 1).table("expected").count()).isEqualTo(4);
  }

  @Test
  void refusedSharedClientIsReplaced() throws Exception {
    LocalCluster secured = new LocalCluster(true);
    secured.beforeAll(null);
    try {
      secured.runScript(
          """
          nyala table create secured --column id:int64 --primary-key id --hash-buckets 1
          nyala cert create-authority other
          nyala cert issue client --authority other --role reader
          """);
      DataFrameReader reader =
          spark
              .read()
              .format("nyala")
              .option("masters", secured.getMasters())
              .option("table", "secured")
              .option("certsDir", secured.getDirectory().resolve("client").toString());
      assertThatThrownBy(reader::load).isInstanceOf(NyalaException.class);
      secured.runScript("cp reader/* client");
      assertThat(reader.load().count()).isZero();
    } finally {
      secured.afterAll(null);
    }
  }

  @Test
  void filterDistinguishesTheDaysThatTheHybridCalendarSkips() {
    createView("dated", "--column day:date '--column=time:timestamp[UTC]'");
    spark.sql(
        "INSERT INTO dated SELECT id, make_date(1582, 10, id), make_timestamp(1582, 10, id,"
            + " 0, 0, 0) FROM range(1, 20)");
    for (String filter : List.of("day = DATE '1582-10-10'", "time = TIMESTAMP '1582-10-10'")) {
      assertThat(spark.sql("SELECT id FROM dated WHERE " + filter).collectAsList())
          .containsExactly(RowFactory.create(10L));
    }
  }

  @Test
  void secondSessionReadsOneSnapshot() throws Exception {
    Table table = createView("shared", "");
    table.writeRow(Operation.INSERT, List.of("id"), 1);
    spark.table("shared").createGlobalTempView("shared");
    Dataset<Row> query =
        spark
            .newSession()
            .sql("SELECT id FROM global_temp.shared UNION ALL SELECT id FROM global_temp.shared");
    // Fixes the timestamp of the first scan only.
    var relation =
        (DataSourceV2ScanRelation) query.queryExecution().optimizedPlan().collectLeaves().head();
    relation.scan().toBatch().planInputPartitions();
    table.writeRow(Operation.INSERT, List.of("id"), 2);
    assertThat(query.collectAsList()).containsExactly(RowFactory.create(1L), RowFactory.create(1L));
  }

  @Test
  void everyIterationOfRecursionReadsOneSnapshot() {
    createView("legs", "--column amount:int64")
        .writeRow(Operation.INSERT, List.of("id", "amount"), 1, 0);
    UDF1<Long, Long> writeAmount =
        depth -> {
          try (Client writer = Client.connect(CLUSTER.getMasters())) {
            writer
                .openTable("legs")
                .writeRow(Operation.UPDATE, List.of("id", "amount"), 1, depth + 1);
          }
          return depth + 1;
        };
    spark.udf().register("write_amount", writeAmount, DataTypes.LongType);
    String query =
        "WITH RECURSIVE route AS (SELECT 0L AS depth, amount FROM legs UNION ALL"
            + " SELECT write_amount(depth), legs.amount FROM route, legs WHERE depth < 3)"
            + " SELECT depth, amount FROM route";
    assertThat(spark.sql(query).collectAsList()).hasSize(4).allMatch(row -> row.getLong(1) == 0);
  }

  @Test
  void cacheOfOneViewDoesNotServeAnother() {
    createView("cached", "--column amount:int64");
    spark.sql("CACHE TABLE cached");
    prepareWrite(spark.range(1), "cached").save();
    assertThat(prepareRead("cached").load().count()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE", "TEMPORARY VIEW"})
  void insertRefreshesTheCacheOfItsTarget(String kind) {
    String name = "refreshed" + kind.length();
    createTable(name, "");
    spark.sql(
        "CREATE %s %s USING nyala OPTIONS (masters '%s', table '%s')"
            .formatted(kind, name, CLUSTER.getMasters(), name));
    spark.sql("CACHE TABLE " + name);
    spark.sql("INSERT INTO " + name + " VALUES 1");
    assertThat(spark.table(name).count()).isOne();
    assertThat(spark.catalog().isCached(name)).isTrue();
    spark.sql("UNCACHE TABLE " + name);
    assertThat(spark.catalog().isCached(name)).isFalse();
  }

  @Test
  void partitionIsInKeyOrderWhereverItsRowsAreStored() {
    CLUSTER.runScript(
        "nyala table create ordered --column id:int64 --column note:string --primary-key id"
            + " --hash-buckets 1");
    prepareWrite(
            spark
                .range(0, 200_000, 1, 1)
                .selectExpr("id * 7919 % 200000 AS id", "sha2(string(id), 512) AS note"),
            "ordered")
        .save();
    assertThat(prepareRead("ordered").load().select("id").as(Encoders.LONG()).collectAsList())
        .hasSize(200_000)
        .isSorted();
  }

  @Test
  void badInputNamesItsCause() {
    assertThatThrownBy(() -> spark.read().format("nyala").load())
        .hasMessageContaining("masters and table");
    assertThatThrownBy(() -> prepareRead("missing").load())
        .hasMessageContaining("'missing' does not exist");
    assertThatThrownBy(() -> prepareRead("stored").schema("id STRING").load().first())
        .hasStackTraceContaining("expects id STRING");
    assertThatThrownBy(() -> prepareWrite(spark.sql("SELECT array(1) AS id"), "stored").save())
        .hasMessageContaining("no type for column id");
    DataFrameWriter<?> writer = prepareWrite(spark.range(1), "stored");
    assertThatThrownBy(() -> writer.option("operation", "increment").save())
        .hasMessageContaining("must be one of");
    assertThatThrownBy(() -> writer.option("operation", "update").save())
        .hasStackTraceContaining("(id=0) does not exist");
    assertThatThrownBy(() -> writer.mode("overwrite").save()).isInstanceOf(AnalysisException.class);
  }

  @Test
  void manualExamplesRun() throws Exception {
    CLUSTER.runScript(Manual.readExample("spark.md", "sh"));
    assertThat(Manual.runJavaExample("spark.md", CLUSTER.getMasters()))
        .isEqualTo(Manual.readExample("spark.md", "text"));
    Manual.readStatements("spark.md", CLUSTER.getMasters())
        .forEach(statement -> spark.sql(statement).collect());
    assertThat(client.openTable("readings").getRow(1000))
        .contains(Map.of("id", 1000L, "value", 0.5, "note", "manual"));
  }
}
