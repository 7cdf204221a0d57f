package nyala.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import nyala.testing.LocalCluster;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StaleConditionTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);

  private static int countRows(Scanner scanner) throws IOException {
    int rowCount = 0;
    try (scanner) {
      while (scanner.loadNextBatch()) {
        rowCount += scanner.getVectorSchemaRoot().getRowCount();
      }
    }
    return rowCount;
  }

  @Test
  void conditionHasTheScaleOfTheNewColumn() throws IOException {
    try (Client client = Client.connect(CLUSTER.getMasters());
        Client scanClient = Client.connect(CLUSTER.getMasters());
        Client tokenClient = Client.connect(CLUSTER.getMasters())) {
      Table table =
          client.createTable(
              new TableDefinition("prices")
                  .addColumn("id", new ArrowType.Int(64, true))
                  .addColumn("price", new ArrowType.Decimal(10, 2, 128))
                  .setPrimaryKey("id")
                  .setHashColumns(1, "id"));
      Table scanTable = scanClient.openTable("prices");
      final Table tokenTable = tokenClient.openTable("prices");
      table.alter(
          new TableAlteration()
              .dropColumn("price")
              .addColumn("price", new ArrowType.Decimal(12, 4, 128)));
      for (long id = 1; id <= 10; ++id) {
        table.writeRow(Operation.INSERT, List.of("id", "price"), id, BigDecimal.valueOf(id));
      }

      ScanOptions options =
          new ScanOptions().setCondition(Condition.greater("price", new BigDecimal("6.00")));
      assertThat(countRows(scanTable.openScan(options))).isEqualTo(4);
      assertThat(countRows(client.openScanToken(tokenTable.createScanTokens(options).get(0))))
          .isEqualTo(4);
    }
  }
}
