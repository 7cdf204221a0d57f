package nyala.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nyala.testing.LocalCluster;
import nyala.testing.Manual;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ClientTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);
  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  private static final List<String> COLUMNS = List.of("id", "amount");

  @AutoClose private final Client client = Client.connect(CLUSTER.getMasters());
  private final String name = UUID.randomUUID().toString();
  private final TableDefinition definition =
      new TableDefinition(name)
          .addColumn("id", INT64)
          .addColumn("amount", INT64)
          .setPrimaryKey("id")
          .setHashColumns(3, "id");

  private static List<List<Object>> readRows(Scanner scanner) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    try (scanner) {
      VectorSchemaRoot batch = scanner.getVectorSchemaRoot();
      while (scanner.loadNextBatch()) {
        IntStream.range(0, batch.getRowCount())
            .forEach(
                index ->
                    rows.add(
                        batch.getFieldVectors().stream()
                            .map(column -> column.getObject(index))
                            .toList()));
      }
    }
    return rows;
  }

  private static void assertFailure(NyalaException.Code code, String message, Executable call) {
    NyalaException error = assertThrows(NyalaException.class, call);
    assertThat(error).hasMessageContaining(message);
    assertThat(error.getCode()).isEqualTo(code);
  }

  @AfterEach
  void checkForLeaks() {
    assertThat(ArrowMemory.getAllocator().getAllocatedMemory()).isZero();
  }

  @Test
  void manualExampleRuns() throws Exception {
    assertThat(Manual.runJavaExample("java-client.md", CLUSTER.getMasters()))
        .isEqualTo(Manual.readExample("java-client.md", "text"));
  }

  static Stream<Arguments> listValues() {
    return Stream.of(
        arguments(ArrowType.Bool.INSTANCE, true),
        arguments(new ArrowType.Int(8, true), Byte.MIN_VALUE),
        arguments(new ArrowType.Int(16, true), Short.MAX_VALUE),
        arguments(new ArrowType.Int(32, true), Integer.MIN_VALUE),
        arguments(INT64, Long.MIN_VALUE),
        arguments(Types.MinorType.FLOAT4.getType(), 0.1f),
        arguments(Types.MinorType.FLOAT8.getType(), Double.NEGATIVE_INFINITY),
        arguments(ArrowType.Utf8.INSTANCE, "a\0b 東京 😀".repeat(100)),
        arguments(ArrowType.Binary.INSTANCE, new byte[0]),
        arguments(Types.MinorType.DATEDAY.getType(), LocalDate.of(1, 1, 1)),
        arguments(
            Types.MinorType.TIMESTAMPMICRO.getType(),
            LocalDateTime.parse("1969-12-31T23:59:59.999999")),
        arguments(
            new ArrowType.Timestamp(TimeUnit.MICROSECOND, "Europe/Berlin"),
            Instant.parse("9999-12-31T00:00:00.000001Z")),
        arguments(
            new ArrowType.Decimal(38, 10, 128),
            new BigDecimal("-" + "9".repeat(28) + ".0123456700")));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void valueSurvivesRowsBatchesAndConditions(ArrowType type, Object value) throws IOException {
    Table table = client.createTable(definition.addColumn("value", type));
    long timestamp = table.writeRow(Operation.INSERT, List.of("id", "value"), 1, value);
    table.writeRow(Operation.UPDATE, List.of("id", "value"), 1, null);
    assertThat(table.getRow(1).orElseThrow()).containsEntry("value", null);
    ScanOptions options =
        new ScanOptions().setTimestamp(timestamp).setCondition(Condition.equal("value", value));
    try (Scanner scanner = table.openScan(options)) {
      assertThat(scanner.loadNextBatch()).isTrue();
      table.writeBatch(Operation.UPSERT, scanner.getVectorSchemaRoot());
    }
    assertThat(table.getRow(1).orElseThrow().get("value")).isEqualTo(value);
  }

  @Test
  void pipelinedIncrementsApplyOnceThroughServerLoss() throws IOException {
    Table table = client.createTable(definition);
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot batch = VectorSchemaRoot.create(table.getSchema(), allocator);
        Writer writer = table.createWriter()) {
      for (int round = 0; round < 100; round++) {
        if (round == 40 || round == 41) {
          CLUSTER.controlServer(round == 40 ? "pause" : "kill");
        }
        for (int id = 0; id < 1000; id++) {
          ((BigIntVector) batch.getVector("id")).setSafe(id, id);
          ((BigIntVector) batch.getVector("amount")).setSafe(id, round);
        }
        batch.setRowCount(1000);
        writer.writeBatch(round == 0 ? Operation.INSERT : Operation.INCREMENT, batch);
      }
    } finally {
      CLUSTER.controlServer("restart");
    }
    Aggregate count = new Aggregate("count", Aggregate.Kind.COUNT, null);
    assertThat(
            readRows(
                table.openScan(new ScanOptions().setGroupColumns("amount").setAggregates(count))))
        .containsExactly(List.of(4950L, 1000L));
  }

  @Test
  void unknownOutcomeIsRetriedOnce() {
    client.createTable(definition.setReplicationFactor(1));
    try (Client other =
        Client.connect(new ClientOptions(CLUSTER.getMasters(), null, Duration.ofSeconds(3)))) {
      Table table = other.openTable(name);
      Writer writer = table.createWriter();
      IntStream.range(0, 100).forEach(id -> writer.writeRow(Operation.INSERT, COLUMNS, id, 0));
      writer.flush();
      CLUSTER.controlServer("pause");
      OutcomeUnknownException error;
      try {
        IntStream.range(0, 100).forEach(id -> writer.writeRow(Operation.INCREMENT, COLUMNS, id, 1));
        error = assertThrows(OutcomeUnknownException.class, writer::close);
      } finally {
        CLUSTER.controlServer("resume");
      }
      assertThat(error.canRetry()).isTrue();
      error.retry(Duration.ofMinutes(1));
      assertThat(
              IntStream.range(0, 100).mapToObj(id -> table.getRow(id).orElseThrow().get("amount")))
          .containsOnly(1L);
    }
  }

  @Test
  void retryReportsIgnoredRows() {
    Table table = client.createTable(definition.setReplicationFactor(1).setVersionColumn("amount"));
    Writer writer = table.createWriter();
    IntStream.range(0, 100).forEach(id -> writer.writeRow(Operation.INSERT, COLUMNS, id, 5));
    writer.flush();
    OutcomeUnknownException error;
    CLUSTER.controlServer("pause");
    try {
      IntStream.range(0, 100).forEach(id -> writer.writeRow(Operation.UPSERT, COLUMNS, id, 3 + id));
      Thread.currentThread().interrupt();
      error = assertThrows(OutcomeUnknownException.class, writer::flush);
    } finally {
      Thread.interrupted();
      CLUSTER.controlServer("resume");
    }
    assertThat(error.retryForResult(Duration.ofMinutes(1)).ignoredRows()).containsExactly(0L, 1L);
  }

  @Test
  void outcomeStaysUnknownAfterTheClientIsClosed() {
    Writer writer = client.createTable(definition.setReplicationFactor(1)).createWriter();
    IntStream.range(0, 100).forEach(id -> writer.writeRow(Operation.INSERT, COLUMNS, id, 0));
    CLUSTER.controlServer("pause");
    try {
      writer.sendBufferedRows();
      client.close();
      assertThat(assertThrows(OutcomeUnknownException.class, writer::flush).canRetry()).isFalse();
    } finally {
      CLUSTER.controlServer("resume");
    }
  }

  private static long countFileDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.count();
    }
  }

  @Test
  void closeFreesTheClientWhileItsTablesAreReachable() throws IOException {
    client.createTable(definition);
    int clientCount = 50;
    long initialCount = countFileDescriptors();
    List<Writer> writers = new ArrayList<>();
    for (int id = 0; id < clientCount; id++) {
      try (Client other = Client.connect(CLUSTER.getMasters())) {
        Table table = other.openTable(name);
        table.writeRow(Operation.INSERT, COLUMNS, id, 0);
        writers.add(table.createWriter());
      }
    }
    assertThat(countFileDescriptors()).isLessThan(initialCount + clientCount);
    for (Writer writer : writers) {
      assertFailure(
          NyalaException.Code.OTHER,
          "closed",
          () -> writer.writeRow(Operation.INSERT, COLUMNS, 0, 0));
    }
  }

  /** An interrupt ends only the wait for a result, so each call must have started its write. */
  @Test
  void blockingWriteDoesNotWaitForEarlierOnes() {
    Table table =
        client.createTable(
            definition.addColumn("payload", new ArrowType.Binary()).setReplicationFactor(1));
    List<String> columns = List.of("id", "payload");
    byte[] payload = new byte[4 << 20];
    String script = "for index in 0 1 2; do nyala local %s tserver-$index --dir cluster; done";
    CLUSTER.runScript(script.formatted("pause"));
    try {
      long startNanos = System.nanoTime();
      for (int count = 0; count < 20; count++) {
        Thread.currentThread().interrupt();
        assertFailure(
            NyalaException.Code.OUTCOME_UNKNOWN,
            "interrupted",
            () -> table.writeRow(Operation.UPSERT, columns, 1, payload));
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(ClientOptions.DEFAULT_TIMEOUT);
    } finally {
      Thread.interrupted();
      client.close();
      CLUSTER.runScript(script.formatted("resume"));
    }
  }

  @Test
  void writerReportsRejectedRowsAndAppliesTheOthers() throws IOException {
    Table table = client.createTable(definition.setRangeColumns("id").addRange(Range.of(0, 10)));
    Writer writer = table.createWriter(error -> error.code() == RowError.Code.KEY_EXISTS);
    for (Object id : List.of(1, 1, "two", 10, 3)) {
      writer.writeRow(Operation.INSERT, COLUMNS, id, 7);
      assertThrows(
          IllegalArgumentException.class, () -> writer.writeRow(Operation.INSERT, COLUMNS, 4, 'x'));
      assertThrows(
          IllegalArgumentException.class, () -> writer.writeRow(Operation.INSERT, COLUMNS, 4));
    }
    assertThat(assertThrows(RowErrorsException.class, writer::close).getErrors())
        .extracting(RowError::index, RowError::code)
        .containsExactly(tuple(2L, RowError.Code.INVALID_VALUE), tuple(3L, RowError.Code.NO_RANGE));
    assertThrows(
        IllegalStateException.class, () -> writer.writeRow(Operation.INSERT, COLUMNS, 5, 7));
    assertThat(readRows(table.openScan(new ScanOptions().setOrdered(true))))
        .containsExactly(List.of(1L, 7L), List.of(3L, 7L));
  }

  @Test
  void valueThatWouldChangeRejectsItsRow() {
    Table table =
        client.createTable(
            new TableDefinition(name)
                .addColumn("id", ArrowType.Utf8.INSTANCE)
                .addColumn("time", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"))
                .addColumn("wall", new ArrowType.Timestamp(TimeUnit.MICROSECOND, null))
                .addColumn("price", new ArrowType.Decimal(9, 2, 128))
                .setPrimaryKey("id"));
    List<RowError> errors = new ArrayList<>();
    String pair = "𠮷";
    try (Writer writer = table.createWriter(errors::add)) {
      List<String> columns = List.of("id", "time", "wall", "price");
      writer.writeRow(Operation.UPSERT, columns, pair.substring(0, 1), null, null, null);
      writer.writeRow(Operation.UPSERT, columns, "?", Instant.ofEpochSecond(0, 1), null, null);
      writer.writeRow(Operation.UPSERT, columns, "?", Instant.ofEpochSecond(1L << 50), null, null);
      writer.writeRow(
          Operation.UPSERT, columns, "?", null, LocalDate.EPOCH.atTime(0, 0, 0, 1), null);
      writer.writeRow(Operation.UPSERT, columns, "?", null, null, BigDecimal.ONE.movePointLeft(50));
      writer.writeRow(Operation.UPSERT, columns, pair, null, null, null);
    }
    assertThat(errors).extracting(RowError::index).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(table.getRow("?")).isEmpty();
    assertThat(table.getRow(pair)).isPresent();
    assertFailure(
        NyalaException.Code.INVALID_ARGUMENT, "surrogate", () -> table.getRow(pair.substring(1)));
    assertThrows(IllegalArgumentException.class, () -> client.dropTable(pair.substring(1)));
  }

  private Table createValueTable(ArrowType type, Object... values) {
    Table table = client.createTable(definition.addColumn("value", type));
    for (int index = 0; index < values.length; index++) {
      table.writeRow(Operation.INSERT, List.of("id", "value"), index, values[index]);
    }
    return table;
  }

  private static List<Object> selectIds(Table table, Condition condition) throws IOException {
    ScanOptions options =
        new ScanOptions().setColumns("id").setOrdered(true).setCondition(condition);
    return readRows(table.openScan(options)).stream().map(row -> row.get(0)).toList();
  }

  @Test
  void boundBetweenTwoMicrosecondsIsExact() throws IOException {
    Instant time = Instant.ofEpochSecond(-1);
    Table table =
        createValueTable(
            new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"), time, time.plusNanos(1000));
    Instant bound = time.plusNanos(1);
    assertThat(selectIds(table, Condition.less("value", bound))).containsExactly(0L);
    assertThat(selectIds(table, Condition.lessOrEqual("value", bound))).containsExactly(0L);
    assertThat(selectIds(table, Condition.greater("value", bound))).containsExactly(1L);
    assertThat(selectIds(table, Condition.greaterOrEqual("value", bound))).containsExactly(1L);
  }

  @Test
  void inConditionIsTheDisjunctionOfEqualities() throws IOException {
    Double[] values = {1.0, -0.0, Double.NaN, null};
    Table table = createValueTable(Types.MinorType.FLOAT8.getType(), (Object[]) values);
    for (Double first : values) {
      for (Double second : new Double[] {0.0, Double.NaN, null}) {
        Condition actual = Condition.in("value", Arrays.asList(first, second));
        Condition expected = Condition.equal("value", first).or(Condition.equal("value", second));
        assertThat(selectIds(table, actual)).isEqualTo(selectIds(table, expected));
        assertThat(selectIds(table, actual.negate()))
            .isEqualTo(selectIds(table, expected.negate()));
      }
    }
    assertThat(selectIds(table, Condition.in("value", List.of()))).isEmpty();
    assertThat(selectIds(table, Condition.in("value", List.of()).negate())).hasSize(4);
  }

  @Test
  void writerNeverToleratesRowsThatTheirTabletRefused() {
    Table table = client.createTable(definition);
    client.setTaskAttempt(new TaskAttempt(7, 0, 0, 0, 1));
    table.writeRow(Operation.UPSERT, COLUMNS, 1, 1);
    client.setTaskAttempt(new TaskAttempt(7, 0, 0, 0, 0));
    Writer writer = table.createWriter(error -> true);
    IntStream.range(0, 50).forEach(id -> writer.writeRow(Operation.UPSERT, COLUMNS, id, 2));
    assertThat(assertThrows(RowErrorsException.class, writer::close).getErrors())
        .extracting(RowError::code)
        .containsOnly(RowError.Code.NOT_WRITTEN);
  }

  @Test
  void writerRunsCallbacksOfRejectedRowsOnly() {
    List<Integer> rejectedIds = new ArrayList<>();
    try (Writer writer = client.createTable(definition).createWriter(error -> true)) {
      for (int id : List.of(1, 2, 3, 4, 5, 6)) {
        writer.writeRow(Operation.UPSERT, COLUMNS, -id, "invalid");
        Object amount = id % 2 == 0 ? "invalid" : 1;
        writer.writeRow(() -> rejectedIds.add(id), Operation.UPSERT, COLUMNS, id, amount);
        if (id == 3) {
          writer.sendBufferedRows();
        }
      }
    }
    assertThat(rejectedIds).containsExactly(2, 4, 6);
  }

  @Test
  void restrictedWriterDoesNotDeleteAnAddedColumn() {
    Table table = client.createTable(definition);
    try (Writer writer = table.createWriter(error -> true, COLUMNS);
        Client otherClient = Client.connect(CLUSTER.getMasters())) {
      writer.writeRow(Operation.INSERT, COLUMNS, 1, 1);
      writer.writeRow(Operation.DELETE, List.of("id"), 1);
      writer.flush();
      otherClient.openTable(name).alter(new TableAlteration().addColumn("note", INT64));
      otherClient.openTable(name).writeRow(Operation.INSERT, List.of("id", "note"), 1, 7);
      writer.writeRow(Operation.DELETE, List.of("id"), 1);
      assertThat(assertThrows(NyalaException.class, writer::flush))
          .hasMessageContaining("would erase column 'note'");
      writer.writeRow(Operation.UPSERT, COLUMNS, 1, 2);
    }
    assertThat(table.getRow(1)).contains(Map.of("id", 1L, "amount", 2L, "note", 7L));
  }

  @Test
  void tokensAndChangesReadTheirSnapshots() throws IOException {
    Table table = client.createTable(definition.setVersionColumn("amount"));
    long timestamp = table.writeRow(Operation.UPSERT, COLUMNS, 1, 5);
    final List<byte[]> tokens = table.createScanTokens(new ScanOptions());
    table.writeRow(Operation.UPSERT, COLUMNS, 1, 4);
    table.writeRow(Operation.UPSERT, COLUMNS, 2, 6);
    assertThat(readRows(table.openScan(new ScanOptions().setChangeStartTimestamp(timestamp))))
        .containsExactly(List.of(2L, 6L, false));
    assertThat(tokens)
        .hasSize(3)
        .flatExtracting(token -> readRows(client.openScanToken(token)))
        .containsExactly(List.of(1L, 5L));
  }

  @Test
  void splitAddsTabletAndKeepsEarlierTokensValid() {
    Table table = client.createTable(definition);
    table.writeRow(Operation.UPSERT, COLUMNS, 1, 5);
    final List<byte[]> tokens = table.createScanTokens(new ScanOptions());
    table.splitTablet(1);
    assertThrows(NyalaException.class, () -> table.splitTablet(1, 2));
    assertThat(table.createScanTokens(new ScanOptions())).hasSize(tokens.size() + 1);
    assertThat(tokens)
        .flatExtracting(token -> readRows(client.openScanToken(token)))
        .containsExactly(List.of(1L, 5L));
  }

  @Test
  void alterationAppliesEveryStep() {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    definition.addColumn("day", Types.MinorType.DATEDAY.getType()).setPrimaryKey("id", "day");
    Table table =
        client.createTable(definition.setRangeColumns("day").addRange(Range.of(null, today)));
    table.alter(
        new TableAlteration()
            .setName("altered")
            .dropColumn("amount")
            .renameColumn("id", "key")
            .addColumn(Field.notNullable("count", INT64), 9)
            .dropRange(Range.of(null, today))
            .setHashBucketCount(2)
            .setAutoSplit(false)
            .setHistoryRetention(Duration.ofHours(5))
            .setRollingRanges(new RollingRanges(Duration.ofDays(1), Duration.ofDays(7), 2)));
    assertThat(CLUSTER.runScript("nyala table describe altered"))
        .contains("2 buckets of key", "every 1d, 2 ahead, dropped after 7d", "5 hours")
        .contains("Automatic splits: off")
        .doesNotContain("unbounded");
    LocalDate tomorrow = today.plusDays(1);
    table.writeRow(Operation.INSERT, table.getPrimaryKey(), 1, tomorrow);
    assertThat(table.getRow(1, tomorrow)).contains(Map.of("key", 1L, "day", tomorrow, "count", 9L));
    table.alter(new TableAlteration().stopRolling());
    assertThat(CLUSTER.runScript("nyala table describe altered")).doesNotContain("Rolling");
  }

  @Test
  void badInputNamesItsCause() {
    Table table = client.createTable(definition);
    NyalaException.Code invalid = NyalaException.Code.INVALID_ARGUMENT;
    assertFailure(invalid, "2 values", () -> table.getRow(1, 2));
    assertFailure(invalid, "column 'id'", () -> table.getRow("one"));
    assertFailure(
        invalid, "'other'", () -> table.writeRow(Operation.UPSERT, List.of("id", "other"), 1, 2));
    assertFailure(
        invalid,
        "'other'",
        () -> table.openScan(new ScanOptions().setCondition(Condition.isNull("other"))));
    assertFailure(invalid, "token", () -> client.openScanToken(new byte[3]));
    assertFailure(NyalaException.Code.ALREADY_EXISTS, name, () -> client.createTable(definition));
    assertThrows(IllegalArgumentException.class, () -> client.dropTable(name + "\0suffix"));
    client.dropTable(name);
    assertFailure(NyalaException.Code.NOT_FOUND, name, () -> table.getRow(1));
    client.close();
    assertFailure(NyalaException.Code.OTHER, "closed", () -> table.getRow(1));
    assertThrows(IllegalStateException.class, client::listTables);
  }
}
