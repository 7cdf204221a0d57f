package nyala.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** What a table gets from its creation or from an alteration. {@code T} is the subclass. */
public abstract sealed class TableSettings<T extends TableSettings<T>>
    permits TableDefinition, TableAlteration {
  private final List<Field> newColumns = new ArrayList<>();
  private final List<Object> defaults = new ArrayList<>();
  private final List<Range> newRanges = new ArrayList<>();
  private String name;
  private RollingRanges rollingRanges;
  private long hashBucketCount;
  private long historyRetentionMillis;
  private long autoSplit;

  /** Names a new table, or renames an existing one. */
  public T setName(String name) {
    NativeApi.checkMinimum("the length of a table name", name.length(), 1);
    this.name = name;
    return getSelf();
  }

  /** Adds a nullable column without a default. Key columns are never nullable. */
  public T addColumn(String name, ArrowType type) {
    return addColumn(Field.nullable(name, type), null);
  }

  /** A null {@code defaultValue} is no default. */
  public T addColumn(Field field, Object defaultValue) {
    newColumns.add(field);
    defaults.add(defaultValue);
    return getSelf();
  }

  /** A new table without any has one unbounded range. */
  public T addRange(Range range) {
    newRanges.add(range);
    return getSelf();
  }

  /** Also adds the ranges that are due. */
  public T setRollingRanges(RollingRanges policy) {
    rollingRanges = policy;
    return getSelf();
  }

  /** Applies to the ranges that are added from now on. */
  public T setHashBucketCount(int count) {
    hashBucketCount = NativeApi.checkMinimum("the hash bucket count", count, 1);
    return getSelf();
  }

  /** Sets how long old snapshots can be scanned, which is 24 hours at first. */
  public T setHistoryRetention(Duration retention) {
    historyRetentionMillis = NativeApi.toMillis(retention);
    return getSelf();
  }

  /** Sets whether large and busy tablets are split, which they are in a new table. */
  public T setAutoSplit(boolean isEnabled) {
    autoSplit = isEnabled ? 1 : -1;
    return getSelf();
  }

  abstract T getSelf();

  /** Adds a struct of a NyalaTableSettings and {@code laterFields}. */
  long copyWithFields(Arena arena, long... laterFields) {
    LongStream fields =
        LongStream.of(
            arena.addText(name),
            newColumns.isEmpty() ? 0 : ArrowMemory.exportFields(newColumns, arena),
            arena.addValues(defaults),
            arena.addPointers(newRanges, range -> range.copyTo(arena)),
            rollingRanges == null ? 0 : rollingRanges.copyTo(arena),
            hashBucketCount,
            historyRetentionMillis,
            autoSplit);
    return arena.addStruct(LongStream.concat(fields, LongStream.of(laterFields)).toArray());
  }
}
