package nyala.ycsb;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import nyala.client.Client;
import nyala.client.ClientOptions;
import nyala.client.Condition;
import nyala.client.NyalaException;
import nyala.client.Operation;
import nyala.client.Range;
import nyala.client.RowError;
import nyala.client.RowErrorsException;
import nyala.client.ScanOptions;
import nyala.client.Scanner;
import nyala.client.Table;
import nyala.client.TableDefinition;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/** The YCSB binding. Each operation is synchronous and durable. See docs/ycsb.md. */
public final class NyalaBinding extends DB {
  private static final String KEY_COLUMN = "key";
  // The digits of a hashed YCSB key are those of a positive long, so most begin within these.
  private static final int FIRST_KEY_PREFIX = 1000;
  private static final int LAST_KEY_PREFIX = 9223;
  private static final AtomicInteger THREAD_COUNT = new AtomicInteger();
  // The clients last as long as the process.
  private static final Map<Integer, Table> TABLES_BY_CLIENT_INDEX = new ConcurrentHashMap<>();

  private Table table;

  @Override
  public void init() throws DBException {
    try {
      int clientIndex = THREAD_COUNT.getAndIncrement() / getCount("nyala.threadsperclient", "8");
      table = TABLES_BY_CLIENT_INDEX.computeIfAbsent(clientIndex, index -> openTable());
    } catch (NyalaException | IllegalArgumentException error) {
      throw new DBException(error);
    }
  }

  @Override
  public Status read(
      String tableName, String key, Set<String> fields, Map<String, ByteIterator> result) {
    return runOperation(
        () -> {
          Map<String, Object> row = table.getRow(key).orElse(Map.of());
          row.forEach(
              (name, value) -> {
                if (fields == null || fields.contains(name)) {
                  putField(name, value, result);
                }
              });
          return row.isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
  }

  @Override
  public Status scan(
      String tableName,
      String startKey,
      int rowCount,
      Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    ScanOptions options = new ScanOptions().setOrdered(true).setLimit(rowCount);
    options.setCondition(Condition.greaterOrEqual(KEY_COLUMN, startKey));
    if (fields != null) {
      options.setColumns(fields.toArray(String[]::new));
    }
    return runOperation(
        () -> {
          try (Scanner scanner = table.openScan(options)) {
            while (scanner.loadNextBatch()) {
              appendRows(scanner.getVectorSchemaRoot(), result);
            }
          }
          return Status.OK;
        });
  }

  @Override
  public Status update(String tableName, String key, Map<String, ByteIterator> values) {
    return writeRow(Operation.UPDATE, key, values);
  }

  @Override
  public Status insert(String tableName, String key, Map<String, ByteIterator> values) {
    // The workloads D and E insert the same keys.
    return writeRow(Operation.UPSERT, key, values);
  }

  @Override
  public Status delete(String tableName, String key) {
    return writeRow(Operation.DELETE, key, Map.of());
  }

  private Table openTable() {
    Properties properties = getProperties();
    String masters = properties.getProperty("nyala.masters");
    if (masters == null) {
      throw new IllegalArgumentException("set the property nyala.masters to HOST:PORT,...");
    }
    String certificates = properties.getProperty("nyala.certsdir");
    Client client =
        Client.connect(new ClientOptions(masters, certificates, ClientOptions.DEFAULT_TIMEOUT));
    String name =
        properties.getProperty(
            CoreWorkload.TABLENAME_PROPERTY, CoreWorkload.TABLENAME_PROPERTY_DEFAULT);
    try {
      return client.createTable(defineTable(name));
    } catch (NyalaException error) {
      if (!client.listTables().contains(name)) {
        throw error;
      }
      return client.openTable(name);
    }
  }

  private TableDefinition defineTable(String name) {
    TableDefinition definition =
        new TableDefinition(name).addColumn(KEY_COLUMN, ArrowType.Utf8.INSTANCE);
    String prefix =
        getProperties()
            .getProperty(CoreWorkload.FIELD_NAME_PREFIX, CoreWorkload.FIELD_NAME_PREFIX_DEFAULT);
    int fieldCount =
        getCount(CoreWorkload.FIELD_COUNT_PROPERTY, CoreWorkload.FIELD_COUNT_PROPERTY_DEFAULT);
    for (int index = 0; index < fieldCount; index++) {
      definition.addColumn(prefix + index, ArrowType.Binary.INSTANCE);
    }
    int tabletCount = getCount("nyala.tablets", "12");
    String lower = null;
    for (int index = 1; index <= tabletCount; index++) {
      int split = FIRST_KEY_PREFIX + (LAST_KEY_PREFIX - FIRST_KEY_PREFIX) * index / tabletCount;
      String upper = index < tabletCount ? "user" + split : null;
      definition.addRange(Range.of(lower, upper));
      lower = upper;
    }
    return definition.setPrimaryKey(KEY_COLUMN).setRangeColumns(KEY_COLUMN);
  }

  private int getCount(String property, String defaultText) {
    String text = getProperties().getProperty(property, defaultText).strip();
    if (!text.matches("[1-9][0-9]{0,3}")) {
      throw new IllegalArgumentException(property + " must be from 1 to 9999, not " + text);
    }
    return Integer.parseInt(text);
  }

  private Status writeRow(Operation operation, String key, Map<String, ByteIterator> fields) {
    List<String> columns = new ArrayList<>(List.of(KEY_COLUMN));
    List<Object> values = new ArrayList<>(List.of(key));
    fields.forEach(
        (name, value) -> {
          columns.add(name);
          values.add(value.toArray());
        });
    return runOperation(
        () -> {
          table.writeRow(operation, columns, values.toArray());
          return Status.OK;
        });
  }

  private static void appendRows(VectorSchemaRoot batch, List<HashMap<String, ByteIterator>> rows) {
    for (int index = 0; index < batch.getRowCount(); index++) {
      HashMap<String, ByteIterator> row = new HashMap<>();
      for (FieldVector column : batch.getFieldVectors()) {
        putField(column.getName(), column.getObject(index), row);
      }
      rows.add(row);
    }
  }

  /** Leaves out the key and nulls. */
  private static void putField(String name, Object value, Map<String, ByteIterator> row) {
    if (value instanceof byte[] bytes) {
      row.put(name, new ByteArrayByteIterator(bytes));
    }
  }

  private static Status runOperation(Callable<Status> operation) {
    try {
      return operation.call();
    } catch (Exception error) {
      if (error instanceof RowErrorsException rejection
          && rejection.getErrors().get(0).code() == RowError.Code.KEY_NOT_FOUND) {
        return Status.NOT_FOUND;
      }
      System.err.println(error.getMessage());
      return Status.ERROR;
    }
  }
}
