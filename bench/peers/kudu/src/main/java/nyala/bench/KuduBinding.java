package nyala.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import org.apache.kudu.ColumnSchema;
import org.apache.kudu.ColumnSchema.ColumnSchemaBuilder;
import org.apache.kudu.Schema;
import org.apache.kudu.Type;
import org.apache.kudu.client.CreateTableOptions;
import org.apache.kudu.client.KuduClient;
import org.apache.kudu.client.KuduException;
import org.apache.kudu.client.KuduPredicate;
import org.apache.kudu.client.KuduPredicate.ComparisonOp;
import org.apache.kudu.client.KuduScanner;
import org.apache.kudu.client.KuduSession;
import org.apache.kudu.client.KuduTable;
import org.apache.kudu.client.Operation;
import org.apache.kudu.client.PartialRow;
import org.apache.kudu.client.RowResult;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * A YCSB binding for ycsb.py, with the table of Nyala's binding. Writes are synchronous. Reads use
 * Kudu's cheapest mode, which has neither a snapshot nor key order, and return all fields.
 */
public final class KuduBinding extends DB {
  private static final String TABLE_NAME = "usertable";
  private static final int FIELD_COUNT = 10;
  private static KuduClient client;
  private static KuduTable table;

  private KuduSession session;

  @Override
  public void init() throws DBException {
    try {
      openTable(getProperties());
    } catch (KuduException error) {
      throw new DBException(error);
    }
    session = client.newSession();
  }

  @Override
  public Status read(
      String tableName, String key, Set<String> fields, Map<String, ByteIterator> result) {
    List<HashMap<String, ByteIterator>> rows = new ArrayList<>();
    Status status = readRows(ComparisonOp.EQUAL, key, 1, rows);
    rows.forEach(result::putAll);
    return status.isOk() && rows.isEmpty() ? Status.NOT_FOUND : status;
  }

  @Override
  public Status scan(
      String tableName,
      String startKey,
      int rowCount,
      Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return readRows(ComparisonOp.GREATER_EQUAL, startKey, rowCount, result);
  }

  @Override
  public Status update(String tableName, String key, Map<String, ByteIterator> values) {
    return writeRow(table.newUpdate(), key, values);
  }

  @Override
  public Status insert(String tableName, String key, Map<String, ByteIterator> values) {
    return writeRow(table.newUpsert(), key, values);
  }

  @Override
  public Status delete(String tableName, String key) {
    return writeRow(table.newDelete(), key, Map.of());
  }

  private static synchronized void openTable(Properties properties) throws KuduException {
    if (table != null) {
      return;
    }
    client = new KuduClient.KuduClientBuilder(properties.getProperty("kudu.masters")).build();
    if (client.tableExists(TABLE_NAME)) {
      table = client.openTable(TABLE_NAME);
      return;
    }
    List<ColumnSchema> columns = new ArrayList<>();
    columns.add(new ColumnSchemaBuilder("key", Type.STRING).key(true).build());
    for (int index = 0; index < FIELD_COUNT; index++) {
      // Small blocks without a dictionary suit point reads of random bytes.
      columns.add(
          new ColumnSchemaBuilder("field" + index, Type.BINARY)
              .nullable(true)
              .encoding(ColumnSchema.Encoding.PLAIN_ENCODING)
              .desiredBlockSize(4096)
              .build());
    }
    Schema schema = new Schema(columns);
    CreateTableOptions options = new CreateTableOptions().setRangePartitionColumns(List.of("key"));
    for (String split : properties.getProperty("kudu.splits").split(",", -1)) {
      PartialRow row = schema.newPartialRow();
      row.addString(0, split);
      options.addSplitRow(row);
    }
    table = client.createTable(TABLE_NAME, schema, options);
  }

  private static Status readRows(
      ComparisonOp comparison, String key, int limit, List<HashMap<String, ByteIterator>> rows) {
    KuduPredicate predicate =
        KuduPredicate.newComparisonPredicate(
            table.getSchema().getColumnByIndex(0), comparison, key);
    KuduScanner scanner =
        client.newScannerBuilder(table).addPredicate(predicate).limit(limit).build();
    try {
      while (scanner.hasMoreRows() && rows.size() < limit) {
        for (RowResult row : scanner.nextRows()) {
          HashMap<String, ByteIterator> fields = new HashMap<>();
          for (int index = 1; index <= FIELD_COUNT; index++) {
            String name = table.getSchema().getColumnByIndex(index).getName();
            fields.put(name, new ByteArrayByteIterator(row.getBinaryCopy(index)));
          }
          rows.add(fields);
        }
      }
      scanner.close();
      return Status.OK;
    } catch (KuduException error) {
      return reportError(error);
    }
  }

  private Status writeRow(Operation operation, String key, Map<String, ByteIterator> values) {
    operation.getRow().addString(0, key);
    values.forEach((name, value) -> operation.getRow().addBinary(name, value.toArray()));
    try {
      return session.apply(operation).hasRowError() ? Status.ERROR : Status.OK;
    } catch (KuduException error) {
      return reportError(error);
    }
  }

  private static Status reportError(KuduException error) {
    System.err.println(error.getMessage());
    return Status.ERROR;
  }
}
