package nyala.flink;

import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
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
  private List<String> targetColumns;

  NyalaTableSink(ReadableConfig options, ResolvedSchema schema) {
    this.options = options;
    this.schema = schema;
    targetColumns = schema.getColumnNames();
  }

  /**
   * This is an upsert sink, so that the planner accepts ON CONFLICT and materializes a changelog
   * whose key differs from the table's. But without UPDATE_BEFORE, an outer join of Flink 2.3.0
   * counts an update as a second match, and later loses its null-padded row. So the one step of the
   * planner that drops UPDATE_BEFORE is asked to keep it, for every query that can contain such a
   * join.
   */
  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    if (!requestedMode.containsOnly(RowKind.INSERT) && schema.getPrimaryKey().isEmpty()) {
      throw new ValidationException("a Nyala sink needs a PRIMARY KEY to take updates and deletes");
    }
    // A delete needs its value of the version column, and so the whole row.
    return requestedMode.contains(RowKind.DELETE) && PlannerInternals.isInferringRequiredTraits()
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
    boolean mayDefer =
        options.get(NyalaTableFactory.DEFER_UNTIL_CHECKPOINT) && schema.getPrimaryKey().isPresent();
    return new Provider(sink, mayDefer, options.get(FactoryUtil.SINK_PARALLELISM));
  }

  /** Adds the sink as SinkV2Provider does, but defers it if its input can retract a row. */
  private record Provider(NyalaSink<RowData> sink, boolean mayDefer, Integer parallelism)
      implements DataStreamSinkProvider {
    @Override
    public DataStreamSink<?> consumeDataStream(ProviderContext context, DataStream<RowData> input) {
      ChangelogMode mode = PlannerInternals.findInputMode(context).orElse(ChangelogMode.all());
      boolean isDeferred =
          mayDefer && mode.getContainedKinds().stream().anyMatch(RetractionMode::isRetraction);
      DataStreamSink<RowData> operator =
          input
              .sinkTo(isDeferred ? new DeferredSink<>(sink) : sink)
              .name(context.getName())
              .setDescription(context.getDescription());
      context.generateUid("sink").ifPresent(operator::uid);
      operator
          .getTransformation()
          .setParallelism(getParallelism().orElse(input.getParallelism()), parallelism != null);
      return operator;
    }

    @Override
    public Optional<Integer> getParallelism() {
      return Optional.ofNullable(parallelism);
    }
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
