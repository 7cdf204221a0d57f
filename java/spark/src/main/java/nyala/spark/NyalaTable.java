package nyala.spark;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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

/** A table with the columns that Spark has inferred, or that the user has declared. */
record NyalaTable(StructType rowType, CaseInsensitiveStringMap options)
    implements SupportsRead, SupportsWrite {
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

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(
        TableCapability.BATCH_READ, TableCapability.BATCH_WRITE, TableCapability.STREAMING_WRITE);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap scanOptions) {
    return new NyalaScanBuilder(rowType, mergeOptions(scanOptions));
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    NyalaWrite write = NyalaWrite.create(info.schema(), mergeOptions(info.options()));
    return new WriteBuilder() {
      @Override
      public Write build() {
        return write;
      }
    };
  }

  private CaseInsensitiveStringMap mergeOptions(CaseInsensitiveStringMap overrides) {
    Map<String, String> merged = new HashMap<>(options);
    merged.putAll(overrides);
    return new CaseInsensitiveStringMap(merged);
  }
}
