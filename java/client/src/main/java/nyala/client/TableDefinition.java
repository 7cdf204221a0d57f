package nyala.client;

import java.util.List;

/** The argument of {@link Client#createTable}. See docs/schema-design.md. */
public final class TableDefinition extends TableSettings<TableDefinition> {
  private List<String> primaryKey;
  private List<String> hashColumns;
  private List<String> rangeColumns;
  private String versionColumn;
  private long replicationFactor;
  private List<String> atomicKeyColumns;

  public TableDefinition(String name) {
    setName(name);
  }

  /** Each tablet keeps its rows in the order of these columns. */
  public TableDefinition setPrimaryKey(String... names) {
    primaryKey = List.of(names);
    return this;
  }

  /** Spreads the rows over {@code bucketCount} buckets by these key columns. */
  public TableDefinition setHashColumns(int bucketCount, String... names) {
    hashColumns = List.of(names);
    return setHashBucketCount(bucketCount);
  }

  /** The bounds of ranges are values of these key columns. */
  public TableDefinition setRangeColumns(String... names) {
    rangeColumns = List.of(names);
    return this;
  }

  /** A write with a lower value in this column than the stored row's is ignored. */
  public TableDefinition setVersionColumn(String name) {
    versionColumn = name;
    return this;
  }

  /**
   * Rows that are equal in these first key columns always share a tablet, for {@link
   * Table#writeAtomically}. Only they can be hash or range columns.
   */
  public TableDefinition setAtomicKeyColumns(String... names) {
    atomicKeyColumns = List.of(names);
    return this;
  }

  /** The default is 3. */
  public TableDefinition setReplicationFactor(int factor) {
    replicationFactor = NativeApi.checkMinimum("the replication factor", factor, 1);
    return this;
  }

  @Override
  TableDefinition getSelf() {
    return this;
  }

  long copyTo(Arena arena) {
    return copyWithFields(
        arena,
        arena.addNames(primaryKey),
        arena.addNames(hashColumns),
        arena.addNames(rangeColumns),
        arena.addText(versionColumn),
        replicationFactor,
        arena.addNames(atomicKeyColumns));
  }
}
