package nyala.flink;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Delays the retractions of a changelog, and drops one if a new row of its key follows.
 *
 * <p>Flink sends many updates as a retraction and a new row. A delete between the two rows would
 * erase the columns that the sink omits, and would hide a new row of the same version.
 */
final class RetractionBuffer {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Retraction(Object[] values, long tick, boolean isRestorable) {}

  /** A dropped retraction, and the number of its key's new rows that have not been rejected. */
  static final class Replacement {
    private final Retraction retraction;
    private long rowCount;

    private Replacement(Retraction retraction) {
      this.retraction = retraction;
    }

    void recordRejectedRow() {
      rowCount--;
    }
  }

  private final int[] keyIndexes;
  private final int versionIndex;
  private final Consumer<Object[]> deleteRow;
  private final Map<List<Object>, Retraction> retractionsByKey = new LinkedHashMap<>();
  private final Map<List<Object>, Replacement> replacementsByKey = new LinkedHashMap<>();
  private long currentTick;

  /** The indexes are of a row's values. {@code versionIndex} is -1 if they have no version. */
  RetractionBuffer(int[] keyIndexes, int versionIndex, Consumer<Object[]> deleteRow) {
    this.keyIndexes = keyIndexes.clone();
    this.versionIndex = versionIndex;
    this.deleteRow = deleteRow;
  }

  boolean isEmpty() {
    return retractionsByKey.isEmpty();
  }

  int getRetractionCount() {
    return retractionsByKey.size();
  }

  int getReplacementCount() {
    return replacementsByKey.size();
  }

  /**
   * Keeps the highest retracted version of a key, because its delete covers the lower ones. If
   * {@code isRestorable}, only a new row that the table accepts drops the retraction permanently.
   */
  void addRetraction(Object[] values, boolean isRestorable) {
    if (versionIndex >= 0 && values[versionIndex] == null) {
      deleteRow.accept(values); // The table rejects it, so it must not replace a valid retraction.
      return;
    }
    retractionsByKey.merge(
        extractKey(values),
        new Retraction(values, currentTick, isRestorable),
        (pending, added) ->
            new Retraction(
                supersedesRetraction(values, pending) ? values : pending.values(),
                pending.tick(),
                isRestorable || pending.isRestorable()));
  }

  /**
   * Precedes the upsert of {@code values}. A lower version leaves the retraction pending: a
   * parallel join reorders the changes of a key, so the retracted version can still return.
   *
   * @return the replacement that must be told if the upsert is rejected, or null
   */
  Replacement resolveRetraction(Object[] values) {
    List<Object> key = extractKey(values);
    Retraction pending = retractionsByKey.get(key);
    if (pending != null && supersedesRetraction(values, pending)) {
      retractionsByKey.remove(key);
      if (pending.isRestorable()) {
        replacementsByKey.merge(
            key,
            new Replacement(pending),
            (earlier, added) ->
                supersedesRetraction(pending.values(), earlier.retraction) ? added : earlier);
      }
    }
    Replacement replacement = replacementsByKey.get(key);
    if (replacement == null || !supersedesRetraction(values, replacement.retraction)) {
      return null;
    }
    replacement.rowCount++;
    return replacement;
  }

  /** Adds the retractions whose new rows were all rejected. Each upsert must have its result. */
  void restoreRetractions() {
    for (Replacement replacement : replacementsByKey.values()) {
      if (replacement.rowCount == 0) {
        addRetraction(replacement.retraction.values(), true);
      }
    }
    replacementsByKey.clear();
  }

  /** Returns the number of calls for which the oldest retraction has waited, or 0 if none waits. */
  long advanceTick() {
    currentTick++;
    return isEmpty() ? 0 : currentTick - retractionsByKey.values().iterator().next().tick();
  }

  /** Returns the values of the key columns of each waiting retraction. */
  Stream<Object[]> streamKeys() {
    return retractionsByKey.values().stream().map(this::extractKeyValues);
  }

  /** Returns the keys of the retractions that {@link #restoreRetractions} would add. */
  Stream<Object[]> streamRestorableKeys() {
    return replacementsByKey.values().stream()
        .filter(replacement -> replacement.rowCount == 0)
        .map(replacement -> extractKeyValues(replacement.retraction));
  }

  void discardReplacements() {
    replacementsByKey.clear();
  }

  private Object[] extractKeyValues(Retraction retraction) {
    return Arrays.stream(keyIndexes).mapToObj(index -> retraction.values()[index]).toArray();
  }

  void releaseAllRetractions() {
    retractionsByKey.values().forEach(retraction -> deleteRow.accept(retraction.values()));
    retractionsByKey.clear();
  }

  private boolean supersedesRetraction(Object[] values, Retraction retraction) {
    return versionIndex < 0 || isAtLeast(values[versionIndex], retraction.values()[versionIndex]);
  }

  private List<Object> extractKey(Object[] values) {
    return Arrays.stream(keyIndexes)
        .mapToObj(
            index -> values[index] instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : values[index])
        .toList();
  }

  @SuppressWarnings("unchecked") // Both are from one column.
  private static boolean isAtLeast(Object version, Object other) {
    if (version == null) {
      return false;
    }
    return version instanceof byte[] bytes
        ? Arrays.compareUnsigned(bytes, (byte[]) other) >= 0
        : ((Comparable<Object>) version).compareTo(other) >= 0;
  }
}
