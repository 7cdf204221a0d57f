package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import nyala.client.Table;
import org.apache.flink.types.RowKind;

/**
 * Merges a changelog by primary key. A retraction is a delete, except that one with a new row in
 * the same buffer is only that row's upsert.
 */
final class ChangeBuffer {
  private static final int MAX_KEYS_PER_BATCH = 20_000;
  // A key's rows are validated only beyond this number, because each validation is a native call.
  private static final int MAX_UNVALIDATED_ROWS = 8;
  // Limits how long a row stays whose key is retracted anew before every checkpoint.
  private static final int MAX_POSTPONEMENT_COUNT = 3;
  // Estimates of the heap that the objects occupy.
  private static final int BYTES_PER_KEY = 160;
  private static final int BYTES_PER_VALUE = 32;

  private final Table table;
  private final RowLayout layout;
  private final boolean skipsRejectedRows;
  private final Map<List<Object>, KeyChanges> changesByKey = new LinkedHashMap<>();
  private long byteCount;

  ChangeBuffer(Table table, RowLayout layout, boolean skipsRejectedRows) {
    this.table = table;
    this.layout = layout;
    this.skipsRejectedRows = skipsRejectedRows;
  }

  long getByteCount() {
    return byteCount;
  }

  void addChange(RowKind kind, Object[] row) {
    int keyCount = changesByKey.size();
    KeyChanges changes =
        changesByKey.computeIfAbsent(layout.extractKey(row), key -> new KeyChanges());
    byteCount += changesByKey.size() > keyCount ? BYTES_PER_KEY : 0;
    changes.isPostponed = false;
    if (!RetractionMode.isRetraction(kind)) {
      // A skipped row must leave its predecessor.
      if (!skipsRejectedRows
          || (changes.rows.size() >= MAX_UNVALIDATED_ROWS
              && table.findInvalidValue(layout.columns(), List.<Object[]>of(row)).isEmpty())) {
        removeSupersededRows(changes, row);
      }
      changes.rows.add(row);
      byteCount += estimateBytes(row);
      return;
    }
    removeSupersededRows(changes, row);
    if (changes.retraction == null || !layout.hasLowerVersion(row, changes.retraction)) {
      byteCount += estimateBytes(row) - estimateBytes(changes.retraction);
      changes.retraction = row;
      changes.retractionKind = kind;
    }
  }

  /**
   * Marks each UPDATE_BEFORE without a new row that has arrived since the last call as postponed,
   * and returns those changes. With {@code isFinal}, it marks none.
   */
  List<KeyChanges> postponeRetractions(boolean isFinal) {
    List<KeyChanges> postponedKeys = new ArrayList<>();
    for (KeyChanges changes : changesByKey.values()) {
      changes.isPostponed =
          !isFinal
              && !changes.isPostponed
              && changes.retractionKind == RowKind.UPDATE_BEFORE
              && changes.rows.isEmpty()
              && changes.postponementCount++ < MAX_POSTPONEMENT_COUNT;
      if (changes.isPostponed) {
        postponedKeys.add(changes);
      }
    }
    return postponedKeys;
  }

  /** Adds a result of {@link #postponeRetractions} again, after the buffer was drained. */
  void restoreRetraction(KeyChanges changes) {
    changesByKey.put(layout.extractKey(changes.retraction), changes);
    byteCount += BYTES_PER_KEY + estimateBytes(changes.retraction);
  }

  /** Returns the key of one buffered change. Requires a change. */
  Object[] getFirstKey() {
    KeyChanges changes = changesByKey.values().iterator().next();
    Object[] row = changes.retraction != null ? changes.retraction : changes.rows.get(0);
    return layout.keyIndexes().stream().map(index -> row[index]).toArray();
  }

  /** The result depends only on the set of keys, and is the same in every process. */
  long computeKeyChecksum() {
    long checksum = 0;
    for (List<Object> key : changesByKey.keySet()) {
      List<Object> values =
          key.stream()
              .map(
                  value ->
                      value instanceof ByteBuffer bytes
                          ? UTF_8.decode(Base64.getEncoder().encode(bytes.duplicate()))
                          : value)
              .toList();
      checksum += TaskAttempts.hashId(values.toString());
    }
    return checksum;
  }

  /** Empties the buffer. The batches have disjoint keys, so their order is irrelevant. */
  void drainBatches(Consumer<ChangeBatch> consumer) {
    Iterator<KeyChanges> iterator = changesByKey.values().iterator();
    while (iterator.hasNext()) {
      List<KeyChanges> keys = new ArrayList<>();
      while (iterator.hasNext() && keys.size() < MAX_KEYS_PER_BATCH) {
        keys.add(iterator.next());
        iterator.remove();
      }
      consumer.accept(new ChangeBatch(layout, keys));
    }
    byteCount = 0;
  }

  private void removeSupersededRows(KeyChanges changes, Object[] newRow) {
    for (int index = changes.rows.size() - 1; index >= 0; index--) {
      if (!layout.hasLowerVersion(newRow, changes.rows.get(index))) {
        byteCount -= estimateBytes(changes.rows.remove(index));
      } else if (!skipsRejectedRows) {
        break; // The versions of the rows descend.
      }
    }
  }

  private static long estimateBytes(Object[] row) {
    if (row == null) {
      return 0;
    }
    long rowBytes = (row.length + 1L) * BYTES_PER_VALUE;
    for (Object value : row) {
      rowBytes += value instanceof byte[] bytes ? bytes.length : 0;
      rowBytes += value instanceof String text ? text.length() : 0;
    }
    return rowBytes;
  }
}
