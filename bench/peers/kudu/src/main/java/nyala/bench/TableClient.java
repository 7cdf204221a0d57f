package nyala.bench;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kudu.Schema;
import org.apache.kudu.client.AlterTableOptions;
import org.apache.kudu.client.AsyncKuduClient;
import org.apache.kudu.client.AsyncKuduScanner;
import org.apache.kudu.client.AsyncKuduSession;
import org.apache.kudu.client.KuduClient;
import org.apache.kudu.client.KuduException;
import org.apache.kudu.client.KuduPartitioner;
import org.apache.kudu.client.KuduPredicate;
import org.apache.kudu.client.KuduPredicate.ComparisonOp;
import org.apache.kudu.client.KuduScanToken;
import org.apache.kudu.client.KuduScanner;
import org.apache.kudu.client.KuduTable;
import org.apache.kudu.client.LocatedTablet;
import org.apache.kudu.client.Operation;
import org.apache.kudu.client.OperationResponse;
import org.apache.kudu.client.PartialRow;
import org.apache.kudu.client.RowResultIterator;
import org.apache.kudu.client.SessionConfiguration;
import org.apache.kudu.util.HybridTimeUtil;

/**
 * One Kudu client and one table. Kudu's client waits for a silent server until the operation's
 * timeout, so each attempt gets a short timeout, after which the locations are looked up again.
 */
final class TableClient {
  private static final int SCAN_THREAD_COUNT = 8;
  private static final int SCAN_BATCH_BYTES = 4 << 20;
  private static final long TIMEOUT_SLACK_MS = 500;
  private static final int SHORT_ATTEMPT_COUNT = 8;

  private final AsyncKuduClient asyncClient;
  private final KuduClient client;
  private final KuduTable table;
  private final Schema schema;
  private final ExecutorService executor;
  private final long attemptTimeoutMs;
  private final long requestTimeoutMs;
  private long lastInvalidationTimeMs;

  TableClient(
      AsyncKuduClient asyncClient,
      String tableName,
      ExecutorService executor,
      long attemptTimeoutMs,
      long requestTimeoutMs)
      throws KuduException {
    this.asyncClient = asyncClient;
    this.client = asyncClient.syncClient();
    this.table = client.openTable(tableName);
    this.schema = table.getSchema();
    this.executor = executor;
    this.attemptTimeoutMs = attemptTimeoutMs;
    this.requestTimeoutMs = requestTimeoutMs;
    // Fills the location cache, as opening a table does in Nyala's client.
    new KuduPartitioner.KuduPartitionerBuilder(table).build();
  }

  /** Returns a timestamp at which a scan includes the rows. */
  long writeRows(List<Request> writes) throws Exception {
    List<Operation> operations = new ArrayList<>();
    for (Request write : writes) {
      String method = write.header().get("method").getAsString();
      RowDecoder rows = new RowDecoder(schema, write);
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        Operation operation = newOperation(method);
        rows.fillRow(rowIndex, operation.getRow());
        operations.add(operation);
      }
    }
    retryUntilTimeout(writes.get(0), timeoutMs -> flushOperations(operations, timeoutMs));
    // A snapshot excludes the writes at its own timestamp.
    return client.getLastPropagatedTimestamp() + 1;
  }

  /** Leaves the operations that failed in the list, in their order, and throws if there are any. */
  private void flushOperations(List<Operation> operations, long timeoutMs) throws IOException {
    AsyncKuduSession session = asyncClient.newSession();
    session.setFlushMode(SessionConfiguration.FlushMode.MANUAL_FLUSH);
    session.setMutationBufferSpace(operations.size() + 1);
    session.setTimeoutMillis(timeoutMs);
    for (Operation operation : operations) {
      session.apply(operation);
    }
    List<OperationResponse> responses;
    try {
      // The client's own timeout task can die of a ConcurrentModificationException.
      responses = session.close().join(timeoutMs + TIMEOUT_SLACK_MS);
    } catch (Exception error) {
      operations.replaceAll(this::copyOperation);
      throw new IOException(error);
    }
    Set<Operation> failed = Collections.newSetFromMap(new IdentityHashMap<>());
    String message = "";
    for (OperationResponse response : responses) {
      if (response.hasRowError()) {
        failed.add(response.getRowError().getOperation());
        message = response.getRowError().getErrorStatus().toString();
      }
    }
    operations.removeIf(operation -> !failed.contains(operation));
    if (!operations.isEmpty()) {
      operations.replaceAll(this::copyOperation);
      throw new IOException(message);
    }
  }

  private Operation newOperation(String method) {
    return switch (method) {
      case "upsert" -> table.newUpsert();
      case "update" -> table.newUpdate();
      default -> table.newDeleteIgnore(); // A resent delete may have been applied.
    };
  }

  private Operation copyOperation(Operation operation) {
    Operation copy = newOperation(operation.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    copy.setRow(operation.getRow());
    return copy;
  }

  /** Reads from the leader in READ_LATEST mode, which is Kudu's fastest and not linearizable. */
  void getRow(Request request) throws Exception {
    PartialRow key = schema.newPartialRow();
    new RowDecoder(schema, request).fillRow(0, key);
    retryUntilTimeout(
        request,
        timeoutMs -> {
          var builder = client.newScannerBuilder(table).scanRequestTimeout(timeoutMs);
          for (int column = 0; column < schema.getPrimaryKeyColumnCount(); column++) {
            builder.addPredicate(
                KuduPredicate.newComparisonPredicate(
                    schema.getColumnByIndex(column), ComparisonOp.EQUAL, key.getObject(column)));
          }
          KuduScanner scanner = builder.build();
          RowEncoder rows = new RowEncoder(schema, 1);
          while (scanner.hasMoreRows()) {
            scanner.nextRows().forEach(rows::addRow);
          }
          request.sendRows(rows, false);
        });
  }

  void scanTable(Request request) throws Exception {
    JsonObject header = request.header();
    // The servers are on this machine, so its clock covers every acknowledged write.
    long timestamp =
        header.has("timestamp")
            ? request.getLong("timestamp")
            : HybridTimeUtil.physicalAndLogicalToHTTimestamp(
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + 1, 0);
    var builder =
        client
            .newScanTokenBuilder(table)
            .includeTabletMetadata(false)
            .readMode(AsyncKuduScanner.ReadMode.READ_AT_SNAPSHOT)
            .snapshotTimestampRaw(timestamp)
            .batchSizeBytes(SCAN_BATCH_BYTES)
            .setProjectedColumnIndexes(
                IntStream.range(0, (int) request.getLong("column_count")).boxed().toList());
    if (header.has("column_indexes")) {
      builder.setProjectedColumnIndexes(
          header.getAsJsonArray("column_indexes").asList().stream()
              .map(index -> index.getAsInt())
              .toList());
    }
    if (header.has("min_event_time")) {
      builder.addPredicate(
          KuduPredicate.newComparisonPredicate(
              schema.getColumn("event_time"),
              ComparisonOp.GREATER_EQUAL,
              request.getLong("min_event_time")));
    }
    if (header.has("max_value")) {
      builder.addPredicate(
          KuduPredicate.newComparisonPredicate(
              schema.getColumn("value"), ComparisonOp.LESS, header.get("max_value").getAsDouble()));
    }
    Queue<KuduScanToken> tokens = new ConcurrentLinkedQueue<>(builder.build());
    Callable<Void> scanTokens =
        () -> {
          for (KuduScanToken token = tokens.poll(); token != null; token = tokens.poll()) {
            scanTablet(request, token.serialize());
          }
          return null;
        };
    for (Future<Void> result :
        executor.invokeAll(Collections.nCopies(SCAN_THREAD_COUNT, scanTokens))) {
      result.get();
    }
    JsonObject response = new JsonObject();
    response.addProperty("timestamp", timestamp);
    request.sendResponse(response);
  }

  /** Sends a tablet's rows only when it has all of them, so that a retry repeats none. */
  private void scanTablet(Request request, byte[] token) throws Exception {
    List<RowEncoder> batches = new ArrayList<>();
    retryUntilTimeout(
        new Request(request.header(), request.body(), System.currentTimeMillis()),
        timeoutMs -> {
          batches.clear();
          KuduScanner scanner =
              KuduScanToken.deserializeIntoScannerBuilder(token, client)
                  .scanRequestTimeout(timeoutMs)
                  .build();
          scanner.setRowDataFormat(AsyncKuduScanner.RowDataFormat.COLUMNAR);
          scanner.setReuseRowResult(true);
          while (scanner.hasMoreRows()) {
            RowResultIterator results = scanner.nextRows();
            RowEncoder rows = new RowEncoder(scanner.getProjectionSchema(), results.getNumRows());
            results.forEach(rows::addRow);
            batches.add(rows);
          }
        });
    batches.stream()
        .filter(rows -> rows.getRowCount() > 0)
        .forEach(rows -> request.sendRows(rows, true));
  }

  void dropRange(Request request) throws KuduException {
    PartialRow lower = schema.newPartialRow();
    PartialRow upper = schema.newPartialRow();
    if (request.header().has("lower")) {
      lower.addLong("event_time", request.getLong("lower"));
    }
    upper.addLong("event_time", request.getLong("upper"));
    client.alterTable(table.getName(), new AlterTableOptions().dropRangePartition(lower, upper));
    request.sendResponse(new JsonObject());
  }

  @SuppressWarnings("deprecation") // No other call lists the replicas of every tablet.
  void locateRows(Request request) throws Exception {
    invalidateLocations(0);
    List<LocatedTablet> tablets = table.getTabletsLocations(KuduAdapter.SETUP_TIMEOUT_MS);
    KuduPartitioner partitioner = new KuduPartitioner.KuduPartitionerBuilder(table).build();
    RowDecoder keys = new RowDecoder(schema, request);
    JsonArray locations = new JsonArray();
    for (int rowIndex = 0; rowIndex < keys.getRowCount(); rowIndex++) {
      PartialRow key = schema.newPartialRow();
      keys.fillRow(rowIndex, key);
      LocatedTablet tablet = tablets.get(partitioner.partitionRow(key));
      JsonArray replicas = new JsonArray();
      tablet.getReplicas().forEach(replica -> replicas.add(formatAddress(replica)));
      JsonObject location = new JsonObject();
      location.addProperty("tablet_id", new String(tablet.getTabletId(), StandardCharsets.UTF_8));
      location.addProperty("leader_address", formatAddress(tablet.getLeaderReplica()));
      location.add("replica_addresses", replicas);
      locations.add(location);
    }
    JsonObject response = new JsonObject();
    response.add("locations", locations);
    request.sendResponse(response);
  }

  private static String formatAddress(LocatedTablet.Replica replica) {
    return replica == null ? "" : replica.getRpcHost() + ":" + replica.getRpcPort();
  }

  private interface Attempt {
    void run(long timeoutMs) throws IOException;
  }

  private void retryUntilTimeout(Request request, Attempt attempt) throws Exception {
    long deadlineMs = request.arrivalTimeMs() + requestTimeoutMs;
    long timeoutMs = attemptTimeoutMs;
    for (int attemptCount = 1; ; attemptCount++) {
      long remainingMs = deadlineMs - System.currentTimeMillis();
      if (remainingMs <= 0) {
        throw new IOException("request_timeout passed before the request could be sent");
      }
      try {
        attempt.run(Math.min(timeoutMs, remainingMs));
        return;
      } catch (IOException error) {
        if (System.currentTimeMillis() >= deadlineMs) {
          throw error;
        }
        invalidateLocations(attemptTimeoutMs / 2);
        // Later attempts back off, so that resending does not add to an overload without bound.
        if (attemptCount >= SHORT_ATTEMPT_COUNT) {
          timeoutMs = Math.min(2 * timeoutMs, requestTimeoutMs);
        }
      }
    }
  }

  /** The client has no public call for this, and keeps a silent leader for the cache's lifetime. */
  private synchronized void invalidateLocations(long minIntervalMs)
      throws ReflectiveOperationException {
    if (System.currentTimeMillis() - lastInvalidationTimeMs < minIntervalMs) {
      return;
    }
    lastInvalidationTimeMs = System.currentTimeMillis();
    Method method =
        AsyncKuduClient.class.getDeclaredMethod("emptyTabletsCacheForTable", String.class);
    method.setAccessible(true);
    method.invoke(asyncClient, table.getTableId());
  }
}
