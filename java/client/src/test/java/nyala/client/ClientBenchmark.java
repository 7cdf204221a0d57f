package nyala.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;

/** The Java half of python/timing/compare_clients.py, with the arguments of time_cpp_client. */
public final class ClientBenchmark {
  private final Map<String, List<Double>> secondsByName = new LinkedHashMap<>();
  private final Table table;
  private final int rowCount;

  private ClientBenchmark(Table table, int rowCount) {
    this.table = table;
    this.rowCount = rowCount;
  }

  public static void main(String[] arguments) {
    try (Client client =
        Client.connect(new ClientOptions(arguments[0], null, Duration.ofMinutes(10)))) {
      new ClientBenchmark(client.openTable(arguments[1]), Integer.parseInt(arguments[2]))
          .timeOperations(Integer.parseInt(arguments[3]));
    }
  }

  private void timeOperations(int repeatCount) {
    try (VectorSchemaRoot rows = createRows()) {
      final VectorSchemaRoot keys = VectorSchemaRoot.of(rows.getVector(0));
      // Loads the classes.
      table.writeBatch(Operation.UPSERT, rows.slice(0, 1));
      scanRows(new ScanOptions(), 1);
      table.writeRow(Operation.DELETE, table.getPrimaryKey(), 0);
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        timeCall("insert", () -> table.writeBatch(Operation.INSERT, rows));
        timeCall("upsert", () -> table.writeBatch(Operation.UPSERT, rows));
        timeCall("update", () -> table.writeBatch(Operation.UPDATE, rows));
        timeCall("increment", () -> table.writeBatch(Operation.INCREMENT, rows));
        timeCall("scan", () -> scanRows(new ScanOptions(), rowCount));
        timeCall("ordered_scan", () -> scanRows(new ScanOptions().setOrdered(true), rowCount));
        timeCall("count", () -> scanRows(new ScanOptions().setColumns(), rowCount));
        timeCall("delete", () -> table.writeBatch(Operation.DELETE, keys));
        timeCall("upsert_rows", this::upsertRowByRow);
        table.writeBatch(Operation.DELETE, keys);
      }
    }
    secondsByName.forEach(
        (name, seconds) ->
            System.out.println(
                name + " " + seconds.stream().sorted().toList().get(repeatCount / 2)));
  }

  /** All columns share one buffer, as in C++. */
  private VectorSchemaRoot createRows() {
    VectorSchemaRoot rows = VectorSchemaRoot.create(table.getSchema(), ArrowMemory.getAllocator());
    try (BigIntVector values = new BigIntVector("values", ArrowMemory.getAllocator())) {
      values.allocateNew(rowCount);
      IntStream.range(0, rowCount).forEach(index -> values.set(index, index));
      values.setValueCount(rowCount);
      rows.getFieldVectors()
          .forEach(column -> values.makeTransferPair(column).splitAndTransfer(0, rowCount));
    }
    rows.setRowCount(rowCount);
    return rows;
  }

  private void timeCall(String name, Runnable call) {
    long startNanos = System.nanoTime();
    call.run();
    secondsByName
        .computeIfAbsent(name, key -> new ArrayList<>())
        .add((System.nanoTime() - startNanos) / 1e9);
  }

  private void upsertRowByRow() {
    List<String> columns =
        List.copyOf(table.getSchema().getFields().stream().map(Field::getName).toList());
    Object[] values = new Object[columns.size()];
    try (Writer writer = table.createWriter()) {
      for (long id = 0; id < rowCount; id++) {
        Arrays.fill(values, id);
        writer.writeRow(Operation.UPSERT, columns, values);
      }
    }
  }

  private void scanRows(ScanOptions options, long expectedCount) {
    long scannedCount = 0;
    try (Scanner scanner = table.openScan(options)) {
      while (scanner.loadNextBatch()) {
        scannedCount += scanner.getVectorSchemaRoot().getRowCount();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    if (scannedCount != expectedCount) {
      throw new AssertionError("a scan gave " + scannedCount + " of " + expectedCount + " rows");
    }
  }
}
