package nyala.client;

import java.io.Serializable;
import java.util.List;

/** What a scan returns. By default: all rows and columns, with every acknowledged write. */
public final class ScanOptions implements Serializable {
  private static final long serialVersionUID = 1;

  private List<String> columns;
  private Condition condition;
  private List<String> groupColumns = List.of();
  private List<Aggregate> aggregates = List.of();
  private long timestamp;
  private Long changeStartTimestamp;
  private Long limit;
  private boolean isOrdered;

  /** Without any column, the batches have only a row count. */
  public ScanOptions setColumns(String... names) {
    columns = List.of(names);
    return this;
  }

  /** Null selects all rows. */
  public ScanOptions setCondition(Condition condition) {
    this.condition = condition;
    return this;
  }

  /** Makes the result one row per group, with these columns and then the aggregates. */
  public ScanOptions setGroupColumns(String... names) {
    groupColumns = List.of(names);
    return this;
  }

  /** Without group columns, all rows are one group. */
  public ScanOptions setAggregates(Aggregate... aggregates) {
    this.aggregates = List.of(aggregates);
    return this;
  }

  /** Reads the snapshot at the timestamp of a write or of another scan. */
  public ScanOptions setTimestamp(long timestamp) {
    this.timestamp = NativeApi.checkMinimum("timestamp", timestamp, 1);
    return this;
  }

  /** Returns the last state of each key that changed after it, with a column _is_deleted. */
  public ScanOptions setChangeStartTimestamp(long timestamp) {
    changeStartTimestamp = NativeApi.checkMinimum("timestamp", timestamp, 0);
    return this;
  }

  /** Applies to each scan token by itself. */
  public ScanOptions setLimit(long limit) {
    this.limit = NativeApi.checkMinimum("limit", limit, 0);
    return this;
  }

  /** Returns the rows in primary key order. */
  public ScanOptions setOrdered(boolean isOrdered) {
    this.isOrdered = isOrdered;
    return this;
  }

  long copyTo(Arena arena) {
    return arena.addStruct(
        arena.addNames(columns),
        condition == null ? 0 : condition.copyTo(arena),
        arena.addNames(groupColumns),
        arena.addPointers(aggregates, aggregate -> aggregate.copyTo(arena)),
        timestamp,
        changeStartTimestamp == null ? 0 : arena.addStruct(changeStartTimestamp),
        limit == null ? 0 : arena.addStruct(limit),
        isOrdered ? 1 : 0);
  }
}
