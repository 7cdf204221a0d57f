package nyala.spark;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.classic.DataStreamWriter;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A table with the columns that Spark has inferred, or that the user has declared.
 *
 * <p>Spark answers a query from the cached data of an equal table, so the result of {@code load()}
 * is equal only to itself. A catalog table is loaded anew for each query, and is compared by value.
 */
final class NyalaTable implements SupportsRead, SupportsWrite {
  /**
   * What a scan must know of its query, and Spark does not tell it.
   *
   * @param columnNames are checked again at the scan's snapshot
   * @param toleratesSumOverflow whether the query has a sum that does not fail on overflow
   */
  record QueryUsage(Set<String> columnNames, boolean toleratesSumOverflow) {}

  private final StructType rowType;
  private final CaseInsensitiveStringMap options;
  private final boolean isInCatalog;
  private final boolean hasQueryTypes;
  // Of the streaming query that has loaded this object as its sink, or 0.
  private long streamTimestamp;

  // Of the query that the thread is planning.
  @SuppressWarnings("ThreadLocalUsage") // Each table has its own columns.
  private final ThreadLocal<QueryUsage> usage =
      ThreadLocal.withInitial(() -> new QueryUsage(Set.of(), false));

  NyalaTable(StructType rowType, CaseInsensitiveStringMap options, boolean isInCatalog) {
    this.rowType = rowType;
    this.options = options;
    this.isInCatalog = isInCatalog;
    hasQueryTypes = !isInCatalog && CallStack.containsClass(DataFrameWriter.class);
    // A catalog table does not get the options of toTable() yet.
    if ((isInCatalog || options.containsKey("writerName"))
        && CallStack.containsClass(DataStreamWriter.class)) {
      streamTimestamp = TableAddress.parseOptions(options).openTable().readLatestTimestamp(null);
    }
  }

  /** Whether this is the target of {@code save()}, whose types are those of its DataFrame. */
  boolean hasQueryTypes() {
    return hasQueryTypes;
  }

  /**
   * Returns the start timestamp for the next micro-batch of the query that writes to this object.
   * It exceeds that of the previous one by 1 ns, so the query never supersedes a later job.
   */
  synchronized long advanceStreamTimestamp(long batchTimestamp) {
    streamTimestamp = streamTimestamp == 0 ? batchTimestamp : streamTimestamp + 1;
    return streamTimestamp;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof NyalaTable table
            && isInCatalog
            && table.isInCatalog
            && rowType.equals(table.rowType)
            && options.equals(table.options));
  }

  @Override
  public int hashCode() {
    return options.hashCode();
  }

  @Override
  public String name() {
    return TableAddress.parseOptions(options).name();
  }

  @Override
  public Column[] columns() {
    return Stream.of(rowType.fields())
        .map(field -> Column.create(field.name(), field.dataType()))
        .toArray(Column[]::new);
  }

  /** The analysis of every query calls this, also in a session that has not loaded the table. */
  @Override
  public Set<TableCapability> capabilities() {
    ExtensionInstaller.installInActiveSession();
    OptimizerRules.registerRules(SparkSession.active());
    return Set.of(
        TableCapability.BATCH_READ, TableCapability.BATCH_WRITE, TableCapability.STREAMING_WRITE);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap scanOptions) {
    return new NyalaScanBuilder(rowType, mergeOptions(scanOptions), usage.get());
  }

  void checkUsedColumns(CaseInsensitiveStringMap scanOptions, QueryUsage queryUsage) {
    Set<String> names = queryUsage.columnNames();
    TableAddress.parseOptions(mergeOptions(scanOptions))
        .checkCurrentTypes(
            Stream.of(rowType.fields()).filter(field -> names.contains(field.name())).toList());
    usage.set(queryUsage);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    NyalaWrite write = NyalaWrite.create(this, info.schema(), mergeOptions(info.options()));
    return new WriteBuilder() {
      @Override
      public Write build() {
        return write;
      }
    };
  }

  boolean hasOptionValue(CaseInsensitiveStringMap overrides, String name, String value) {
    CaseInsensitiveStringMap merged = mergeOptions(overrides);
    return name.equals("operation")
        ? NyalaWrite.getOperationName(merged).equalsIgnoreCase(value)
        : Objects.equals(merged.get(name), value);
  }

  private CaseInsensitiveStringMap mergeOptions(CaseInsensitiveStringMap overrides) {
    Map<String, String> merged = new HashMap<>(options);
    merged.putAll(overrides);
    return new CaseInsensitiveStringMap(merged);
  }
}
