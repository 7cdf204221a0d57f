package nyala.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import nyala.testing.LocalCluster;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ChangeStreamTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(false);

  private static final List<String> COLUMNS = List.of("id", "name");

  private byte[] cursor;

  private static Table createTable(Client client, String name) {
    return client.createTable(
        new TableDefinition(name)
            .addColumn("id", new ArrowType.Int(64, true))
            .addColumn("name", new ArrowType.Utf8())
            .setPrimaryKey("id")
            .setRangeColumns("id")
            .addRange(Range.of(null, 100L))
            .addRange(Range.of(100L, null)));
  }

  /** Returns each dropped range, and each row's values as text. Keeps the last cursor. */
  private List<Object> readUntilResolved(ChangeStream stream, long timestamp) {
    List<Object> events = new ArrayList<>();
    for (long resolved = stream.getStartTimestamp(); resolved < timestamp; ) {
      try (ChangeBatch batch = stream.readBatch()) {
        batch.getDroppedRanges().forEach(drop -> events.add(drop.range()));
        VectorSchemaRoot rows = batch.getRows();
        rows.contentToTSVString().lines().skip(1).forEach(events::add);
        resolved = batch.getResolvedTimestamp();
        cursor = batch.getCursor();
      }
    }
    return events;
  }

  @Test
  void anotherClientContinuesFromTheCursor() {
    try (Client client = Client.connect(CLUSTER.getMasters());
        Client otherClient = Client.connect(CLUSTER.getMasters())) {
      Table table = createTable(client, "resumed");
      try (ChangeStream stream = table.streamChanges(new ChangeStreamOptions())) {
        long first = table.writeRow(Operation.INSERT, COLUMNS, 1L, "a");
        long second = table.writeRow(Operation.DELETE, List.of("id"), 1L);
        assertThat(readUntilResolved(stream, second))
            .containsExactly("1\ta\t" + first + "\tfalse", "1\tnull\t" + second + "\ttrue");
      }
      table.alter(new TableAlteration().dropRange(Range.of(null, 100L)));
      long third = table.writeRow(Operation.INSERT, COLUMNS, 200L, "b");
      ChangeStreamOptions options = new ChangeStreamOptions().setCursor(cursor);
      try (ChangeStream stream = otherClient.openTable("resumed").streamChanges(options)) {
        assertThat(readUntilResolved(stream, third))
            .containsExactly(Range.of(null, 100L), "200\tb\t" + third + "\tfalse");
      }
      assertThat(ArrowMemory.getAllocator().getAllocatedMemory()).isZero();
    }
  }

  @Test
  void consumersDivideTheKeys() {
    try (Client client = Client.connect(CLUSTER.getMasters())) {
      Table table = createTable(client, "divided");
      long start = table.readLatestTimestamp(null);
      long end = start;
      for (long id = 80; id < 120; id++) {
        end = table.writeRow(Operation.INSERT, COLUMNS, id, "a");
      }
      List<Object> events = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        ChangeStreamOptions options =
            new ChangeStreamOptions().setStartTimestamp(start).setConsumer(index, 2);
        try (ChangeStream stream = table.streamChanges(options)) {
          assertThat(events.addAll(readUntilResolved(stream, end))).isTrue();
        }
      }
      assertThat(events).hasSize(40).doesNotHaveDuplicates();
      assertThatThrownBy(
              () -> table.streamChanges(new ChangeStreamOptions().setCursor(new byte[9])))
          .hasMessageContaining("damaged");
    }
  }
}
