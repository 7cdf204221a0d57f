package nyala.flink;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;

/** Applies the changelog of a query to a table. */
final class NyalaTableSink implements DynamicTableSink, SupportsTargetColumnWriting {
  private final ReadableConfig options;
  private final ResolvedSchema schema;
  private List<String> targetColumns;

  NyalaTableSink(ReadableConfig options, ResolvedSchema schema) {
    this.options = options;
    this.schema = schema;
    targetColumns = schema.getColumnNames();
  }

  /**
   * This is an upsert sink, so that the planner accepts ON CONFLICT and materializes a changelog
   * whose key differs from the table's. But without UPDATE_BEFORE, the joins of Flink 2.3.0 are
   * wrong: an outer join counts an update as a second match, and an inner one never retracts a row
   * that stops matching. So the one step of the planner that drops UPDATE_BEFORE is asked to keep
   * it. The exception is a query without deletes whose sink would ignore it.
   */
  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    if (!requestedMode.containsOnly(RowKind.INSERT) && schema.getPrimaryKey().isEmpty()) {
      throw new ValidationException("a Nyala sink needs a PRIMARY KEY to take updates and deletes");
    }
    boolean needsUpdateBefore =
        requestedMode.contains(RowKind.DELETE)
            || !options.get(NyalaTableFactory.RETRACTION_MODE).ignoresUpdateBefore();
    // A delete needs its value of the version column, and so the whole row.
    return needsUpdateBefore && PlannerInternals.isInferringRequiredTraits()
        ? ChangelogMode.all()
        : ChangelogMode.upsert(false);
  }

  @Override
  public boolean applyTargetColumns(int[][] paths) {
    targetColumns = Stream.of(paths).map(path -> schema.getColumnNames().get(path[0])).toList();
    return true;
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    NyalaSink<RowData> sink = NyalaTableFactory.createSink(options);
    schema.getPrimaryKey().ifPresent(key -> sink.declaredPrimaryKey = Set.copyOf(key.getColumns()));
    sink.rowKindGetter = RowData::getRowKind;
    RowType rowType = (RowType) schema.toPhysicalRowDataType().getLogicalType();
    for (int index = 0; index < rowType.getFieldCount(); index++) {
      RowType.RowField field = rowType.getFields().get(index);
      if (!targetColumns.contains(field.getName())) {
        continue;
      }
      SerializableFunction<Object, Object> convertValue = createConverter(field);
      RowData.FieldGetter getter = RowData.createFieldGetter(field.getType().copy(true), index);
      sink.addColumn(
          field.getName(),
          row -> {
            Object value = getter.getFieldOrNull(row);
            return value == null ? null : convertValue.apply(value);
          });
    }
    Set<Integer> keyIndexes =
        sink.declaredPrimaryKey.stream().map(rowType::getFieldIndex).collect(Collectors.toSet());
    return new ChangelogSinkProvider(sink, options, keyIndexes, context.isBounded());
  }

  @Override
  public DynamicTableSink copy() {
    NyalaTableSink copy = new NyalaTableSink(options, schema);
    copy.targetColumns = targetColumns;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Nyala";
  }

  private static SerializableFunction<Object, Object> createConverter(RowType.RowField field) {
    return switch (field.getType().getTypeRoot()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, FLOAT, DOUBLE -> value -> value;
      // A row waits in a buffer, and with pipeline.object-reuse its producer may reuse the array.
      case BINARY, VARBINARY -> value -> ((byte[]) value).clone();
      case CHAR, VARCHAR -> value -> ((StringData) value).toBytes().clone();
      case DECIMAL -> value -> ((DecimalData) value).toBigDecimal();
      case DATE -> value -> LocalDate.ofEpochDay((Integer) value);
      case TIMESTAMP_WITHOUT_TIME_ZONE -> value -> ((TimestampData) value).toLocalDateTime();
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> value -> ((TimestampData) value).toInstant();
      default ->
          throw new ValidationException("Nyala has no type for column " + field.asSummaryString());
    };
  }
}
