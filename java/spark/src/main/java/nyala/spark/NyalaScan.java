package nyala.spark;

import java.util.List;
import nyala.client.Condition;
import nyala.client.ScanOptions;
import nyala.client.Scanner;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Plans one task per tablet, or one task for an aggregation, at the snapshot of its query. */
final class NyalaScan implements Scan, Batch {
  /** The {@code operands} are the columns whose types the query depends on. */
  record Pushdown(
      ScanOptions options,
      Condition condition,
      List<StructField> operands,
      StructType resultType,
      boolean isAggregated,
      String description) {}

  /** What a task reads. */
  interface Partition extends InputPartition {
    Scanner openScanner(TableAddress table);
  }

  private final TableAddress table;
  private final Pushdown pushdown;
  private final Long requestedTimestamp;
  private final QuerySnapshot snapshot = new QuerySnapshot(this::readLatestTimestamp);
  private volatile boolean isSnapshotShared;

  NyalaScan(CaseInsensitiveStringMap options, Pushdown pushdown) {
    if (options.containsKey("timestampAsOf") || options.containsKey("versionAsOf")) {
      throw new IllegalArgumentException(
          "the options timestampAsOf and versionAsOf are not supported; use the option timestamp");
    }
    table = TableAddress.parseOptions(options);
    this.pushdown = pushdown;
    requestedTimestamp = options.containsKey("timestamp") ? options.getLong("timestamp", 0) : null;
  }

  String getMasters() {
    return table.clientOptions().masters();
  }

  QuerySnapshot shareSnapshot() {
    isSnapshotShared = true;
    return snapshot;
  }

  @Override
  public StructType readSchema() {
    return pushdown.resultType();
  }

  @Override
  public String description() {
    return pushdown.description();
  }

  @Override
  public ColumnarSupportMode columnarSupportMode() {
    return ColumnarSupportMode.SUPPORTED;
  }

  @Override
  public Batch toBatch() {
    return this;
  }

  @Override
  public InputPartition[] planInputPartitions() {
    if (!isSnapshotShared) {
      throw OptimizerRules.createMissingRuleError(SnapshotRule.class);
    }
    ScanOptions options = pushdown.options();
    options.setTimestamp(requestedTimestamp != null ? requestedTimestamp : snapshot.getTimestamp());
    // The snapshot is fixed, so the scan itself fails if a column is replaced after this check.
    table.checkCurrentTypes(pushdown.operands());
    if (pushdown.isAggregated()) {
      return new Partition[] {address -> address.openTable().openScan(options)};
    }
    return table.openTable().createScanTokens(options).stream()
        .<Partition>map(token -> address -> address.openScanToken(token))
        .toArray(Partition[]::new);
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return new BatchReader.Factory(table, readSchema());
  }

  private long readLatestTimestamp() {
    return requestedTimestamp != null
        ? 0
        : table.openTable().readLatestTimestamp(pushdown.condition());
  }
}
