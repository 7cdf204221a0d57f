package nyala.bench;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kudu.ColumnSchema;
import org.apache.kudu.Schema;
import org.apache.kudu.Type;
import org.apache.kudu.client.AsyncKuduClient;
import org.apache.kudu.client.CreateTableOptions;
import org.apache.kudu.client.PartialRow;

/**
 * Serves the load generator's requests (docs/formats/bench-adapter.md) with Kudu's Java client. The
 * arguments are the masters' addresses and the timeout of one attempt in milliseconds.
 */
public final class KuduAdapter {
  private static final int PROTOCOL_VERSION = 1;
  static final long SETUP_TIMEOUT_MS = 600_000;
  private static final Map<String, Type> TYPES =
      Map.of(
          "int32", Type.INT32,
          "int64", Type.INT64,
          "float64", Type.DOUBLE,
          "timestamp", Type.UNIXTIME_MICROS,
          "string", Type.STRING,
          "binary", Type.BINARY);

  private final String masters;
  private final long attemptTimeoutMs;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong lastClientId = new AtomicLong();
  private final Map<Long, TableClient> clients = new ConcurrentHashMap<>();
  private final Map<Long, WriteQueue> writeQueues = new ConcurrentHashMap<>();

  private KuduAdapter(String masters, long attemptTimeoutMs) {
    this.masters = masters;
    this.attemptTimeoutMs = attemptTimeoutMs;
  }

  public static void main(String[] arguments) throws IOException {
    KuduAdapter adapter = new KuduAdapter(arguments[0], Long.parseLong(arguments[1]));
    try {
      while (true) {
        adapter.dispatchRequest(Request.readNext());
      }
    } catch (EOFException endOfRequests) {
      System.exit(0);
    }
  }

  private void dispatchRequest(Request request) {
    String method = request.header().get("method").getAsString();
    if (List.of("upsert", "update", "delete").contains(method)) {
      // Queued on this thread, which keeps their order.
      writeQueues.get(request.getLong("client_id")).addWrite(request);
      return;
    }
    executor.execute(
        () -> {
          try {
            switch (method) {
              case "create_table" -> createTable(request);
              case "open_table" -> openTable(request);
              case "get" -> clients.get(request.getLong("client_id")).getRow(request);
              case "scan" -> clients.get(request.getLong("client_id")).scanTable(request);
              case "locate" -> clients.get(request.getLong("client_id")).locateRows(request);
              case "drop_range" -> clients.get(request.getLong("client_id")).dropRange(request);
              default -> throw new IllegalArgumentException("unknown method " + method);
            }
          } catch (Exception error) {
            request.sendError(error);
          }
        });
  }

  private AsyncKuduClient connectClient(Request request) {
    if (request.getLong("protocol_version") != PROTOCOL_VERSION) {
      throw new IllegalArgumentException("expected protocol_version " + PROTOCOL_VERSION);
    }
    return new AsyncKuduClient.AsyncKuduClientBuilder(masters)
        .defaultAdminOperationTimeoutMs(SETUP_TIMEOUT_MS)
        .workerCount(1)
        .disableStatistics()
        .build();
  }

  private void createTable(Request request) throws Exception {
    JsonObject header = request.header();
    List<ColumnSchema> columns = new ArrayList<>();
    for (JsonElement element : header.getAsJsonArray("columns")) {
      Type type = TYPES.get(element.getAsJsonObject().get("type").getAsString());
      boolean isKey = columns.size() < request.getLong("key_column_count");
      var column =
          new ColumnSchema.ColumnSchemaBuilder(
              element.getAsJsonObject().get("name").getAsString(), type);
      if (type == Type.BINARY) {
        column.encoding(ColumnSchema.Encoding.PLAIN_ENCODING);
        column.compressionAlgorithm(ColumnSchema.CompressionAlgorithm.LZ4);
      } else if (type == Type.STRING && isKey) {
        column.encoding(ColumnSchema.Encoding.PREFIX_ENCODING);
      }
      columns.add(column.key(isKey).build());
    }
    Schema schema = new Schema(columns);
    CreateTableOptions options = new CreateTableOptions().setNumReplicas(3);
    if (request.getLong("hash_buckets") > 1) {
      options.addHashPartitions(
          List.of(columns.get(0).getName()), (int) request.getLong("hash_buckets"));
    }
    options.setRangePartitionColumns(
        schema.hasColumn("event_time") ? List.of("event_time") : List.of());
    for (JsonElement split : header.getAsJsonArray("range_splits")) {
      PartialRow row = schema.newPartialRow();
      row.addLong("event_time", split.getAsLong());
      options.addSplitRow(row);
    }
    options.setExtraConfigs(
        Map.of("kudu.table.history_max_age_sec", "" + request.getLong("history_retention")));
    try (AsyncKuduClient client = connectClient(request)) {
      client.syncClient().createTable(header.get("table").getAsString(), schema, options);
    }
    request.sendResponse(new JsonObject());
  }

  private void openTable(Request request) throws Exception {
    JsonObject header = request.header();
    TableClient client =
        new TableClient(
            connectClient(request),
            header.get("table").getAsString(),
            executor,
            attemptTimeoutMs,
            (long) (header.get("request_timeout").getAsDouble() * 1000));
    long clientId = lastClientId.incrementAndGet();
    clients.put(clientId, client);
    writeQueues.put(
        clientId, new WriteQueue(client, executor, header.get("is_ordered").getAsBoolean()));
    JsonObject response = new JsonObject();
    response.addProperty("client_id", clientId);
    request.sendResponse(response);
  }
}
