package nyala.bench;

import com.google.gson.JsonObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * One client's writes. Kudu keeps no order between concurrent flushes, so an ordered client has one
 * flush in progress, and the writes that arrive meanwhile form the next.
 */
final class WriteQueue {
  private static final int MAX_UNORDERED_FLUSH_COUNT = 4;
  private static final int MAX_COALESCED_ROW_COUNT = 20_000;

  private final TableClient client;
  private final Executor executor;
  private final Queue<Request> queue = new ArrayDeque<>();
  private int freeFlushCount;

  WriteQueue(TableClient client, Executor executor, boolean isOrdered) {
    this.client = client;
    this.executor = executor;
    freeFlushCount = isOrdered ? 1 : MAX_UNORDERED_FLUSH_COUNT;
  }

  synchronized void addWrite(Request request) {
    queue.add(request);
    if (freeFlushCount > 0) {
      freeFlushCount--;
      executor.execute(this::flushUntilEmpty);
    }
  }

  private synchronized List<Request> takeWrites() {
    List<Request> writes = new ArrayList<>();
    for (long rowCount = 0; !queue.isEmpty() && rowCount < MAX_COALESCED_ROW_COUNT; ) {
      rowCount += queue.peek().getLong("row_count");
      writes.add(queue.remove());
    }
    if (writes.isEmpty()) {
      freeFlushCount++;
    }
    return writes;
  }

  private void flushUntilEmpty() {
    for (List<Request> writes = takeWrites(); !writes.isEmpty(); writes = takeWrites()) {
      try {
        JsonObject response = new JsonObject();
        response.addProperty("timestamp", client.writeRows(writes));
        writes.forEach(write -> write.sendResponse(response));
      } catch (Exception error) {
        writes.forEach(write -> write.sendError(error));
      }
    }
  }
}
