package nyala.flink;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.api.config.ExecutionConfigOptions;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;

/** Applies the changelog of a query to a table. */
final class NyalaTableSink implements DynamicTableSink, SupportsTargetColumnWriting {
  private final ReadableConfig options;
  private final ResolvedSchema schema;
  private final ReadableConfig jobConfiguration;
  private List<String> targetColumns;
  private Boolean isInsertOnly; // Null until the planner has described the query.

  NyalaTableSink(ReadableConfig options, ResolvedSchema schema, ReadableConfig jobConfiguration) {
    this.options = options;
    this.schema = schema;
    this.jobConfiguration = jobConfiguration;
    targetColumns = schema.getColumnNames();
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    if (!requestedMode.containsOnly(RowKind.INSERT) && schema.getPrimaryKey().isEmpty()) {
      throw new ValidationException("a Nyala sink needs a PRIMARY KEY to take updates and deletes");
    }
    // The planner also probes with ChangelogMode.all(), after the calls that describe the query.
    if (isInsertOnly == null) {
      isInsertOnly = requestedMode.containsOnly(RowKind.INSERT);
    }
    // A delete needs its value of the version column, and so the whole row.
    return ChangelogMode.upsert(false);
  }

  @Override
  public boolean applyTargetColumns(int[][] paths) {
    targetColumns = Stream.of(paths).map(path -> schema.getColumnNames().get(path[0])).toList();
    return true;
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    if (jobConfiguration.get(ExecutionConfigOptions.TABLE_EXEC_MINIBATCH_ENABLED)
        && Boolean.FALSE.equals(isInsertOnly)) {
      throw new ValidationException(NyalaSink.MINI_BATCH_ERROR_MESSAGE);
    }
    NyalaSink<RowData> sink = NyalaTableFactory.createSink(options);
    schema.getPrimaryKey().ifPresent(key -> sink.declaredPrimaryKey = Set.copyOf(key.getColumns()));
    // A restored plan never calls getChangelogMode, and its settings override jobConfiguration.
    sink.refusesMiniBatchOperators =
        schema.getPrimaryKey().isPresent() && !Boolean.TRUE.equals(isInsertOnly);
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
    return SinkV2Provider.of(sink, options.get(FactoryUtil.SINK_PARALLELISM));
  }

  @Override
  public DynamicTableSink copy() {
    NyalaTableSink copy = new NyalaTableSink(options, schema, jobConfiguration);
    copy.targetColumns = targetColumns;
    copy.isInsertOnly = isInsertOnly;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Nyala";
  }

  private static SerializableFunction<Object, Object> createConverter(RowType.RowField field) {
    return switch (field.getType().getTypeRoot()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, FLOAT, DOUBLE, BINARY, VARBINARY ->
          value -> value;
      case CHAR, VARCHAR -> value -> ((StringData) value).toBytes();
      case DECIMAL -> value -> ((DecimalData) value).toBigDecimal();
      case DATE -> value -> LocalDate.ofEpochDay((Integer) value);
      case TIMESTAMP_WITHOUT_TIME_ZONE -> value -> ((TimestampData) value).toLocalDateTime();
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> value -> ((TimestampData) value).toInstant();
      default ->
          throw new ValidationException("Nyala has no type for column " + field.asSummaryString());
    };
  }
}
