package nyala.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import nyala.testing.LocalCluster;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;

/** Also tests the C functions for conditional and atomic writes. */
class ConditionalWriteTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);
  private static final ArrowType INT64 = new ArrowType.Int(64, true);

  @AutoClose private final Client client = Client.connect(CLUSTER.getMasters());
  @AutoClose private final BufferAllocator allocator = new RootAllocator();
  private final TableDefinition definition =
      new TableDefinition(UUID.randomUUID().toString())
          .addColumn("shipment", INT64)
          .addColumn("leg", INT64)
          .addColumn("amount", INT64)
          .setPrimaryKey("shipment", "leg")
          .setAtomicKeyColumns("shipment");

  private static RowOperation createRow(Operation operation, long leg, long amount) {
    return RowOperation.ofRow(operation, Map.of("shipment", 1, "leg", leg, "amount", amount));
  }

  private static Object getAmount(Table table, long leg) {
    return table.getRow(1, leg).map(row -> row.get("amount")).orElse(null);
  }

  private static List<RowError.Code> listErrorCodes(Executable write) {
    return assertThrows(RowErrorsException.class, write).getErrors().stream()
        .map(RowError::code)
        .toList();
  }

  private BigIntVector createVector(String name, long... values) {
    BigIntVector vector = new BigIntVector(name, allocator);
    for (int index = 0; index < values.length; index++) {
      vector.setSafe(index, values[index]);
    }
    vector.setValueCount(values.length);
    return vector;
  }

  @AfterEach
  void checkForLeaks() {
    assertThat(ArrowMemory.getAllocator().getAllocatedMemory()).isZero();
  }

  @Test
  void rowIsWrittenOnlyWithTheExpectedValues() {
    Table table = client.createTable(definition);
    RowOperation claim =
        createRow(Operation.UPSERT, 0, 5).withExpected(Collections.singletonMap("amount", null));
    table.write(claim);
    assertThat(listErrorCodes(() -> table.write(claim)))
        .containsExactly(RowError.Code.CONDITION_FAILED);
    table.write(createRow(Operation.INCREMENT, 0, 2).withExpected(Map.of("amount", 5)));
    assertThat(getAmount(table, 0)).isEqualTo(7L);
  }

  @Test
  void batchHasExpectedValuesForEachRow() {
    Table table = client.createTable(definition);
    try (VectorSchemaRoot rows =
            VectorSchemaRoot.of(
                createVector("shipment", 1, 1),
                createVector("leg", 0, 1),
                createVector("amount", 3, 4));
        VectorSchemaRoot expected = VectorSchemaRoot.of(createVector("amount", 3, 3))) {
      table.write(RowOperation.ofBatch(Operation.INSERT, rows));
      RowOperation delete = RowOperation.ofBatch(Operation.DELETE, rows).withExpected(expected);
      assertThat(listErrorCodes(() -> table.writeAtomically(List.of(delete))))
          .containsExactly(RowError.Code.NOT_WRITTEN, RowError.Code.CONDITION_FAILED);
      assertThat(getAmount(table, 0)).isEqualTo(3L);
      assertThat(listErrorCodes(() -> table.write(delete)))
          .containsExactly(RowError.Code.CONDITION_FAILED);
    }
    assertThat(getAmount(table, 0)).isNull();
    assertThat(getAmount(table, 1)).isEqualTo(4L);
  }

  @Test
  void writerToleratesTheCauseOfRejectedGroups() {
    Table table = client.createTable(definition);
    assertThat(table.getAtomicKeyColumns()).containsExactly("shipment");
    table.splitTablet(1);
    try (Writer writer = table.createWriter(error -> error.code() == RowError.Code.KEY_EXISTS)) {
      writer.write(createRow(Operation.INSERT, 0, 1));
      writer.writeAtomically(
          List.of(createRow(Operation.INSERT, 1, 2), createRow(Operation.INSERT, 0, 2)));
      writer.writeAtomically(
          List.of(createRow(Operation.INSERT, 1, 3), createRow(Operation.DELETE, 0, 0)));
    }
    assertThat(getAmount(table, 0)).isNull();
    assertThat(getAmount(table, 1)).isEqualTo(3L);
  }

  @Test
  void groupOfTwoPrefixesIsRefused() {
    Table table = client.createTable(definition);
    List<RowOperation> operations =
        List.of(
            createRow(Operation.INSERT, 0, 1),
            RowOperation.ofRow(Operation.INSERT, Map.of("shipment", 2, "leg", 0)));
    NyalaException error =
        assertThrows(NyalaException.class, () -> table.writeAtomically(operations));
    assertThat(error.getCode()).isEqualTo(NyalaException.Code.INVALID_ARGUMENT);
    assertThat(getAmount(table, 0)).isNull();
  }

  @Test
  void resultListsIgnoredRows() {
    Table table = client.createTable(definition.setVersionColumn("amount"));
    assertThat(table.write(createRow(Operation.UPSERT, 1, 5)).ignoredRows()).isEmpty();
    List<RowOperation> operations =
        List.of(createRow(Operation.UPSERT, 0, 4), createRow(Operation.UPSERT, 1, 4));
    assertThat(table.writeAtomically(operations).ignoredRows()).containsExactly(1L);
  }
}
