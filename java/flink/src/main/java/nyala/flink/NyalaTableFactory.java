package nyala.flink;

import java.time.Duration;
import java.util.Set;
import nyala.client.ClientOptions;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.FactoryUtil;

/** Makes {@code 'connector' = 'nyala'} available in Flink SQL and the Table API. */
public final class NyalaTableFactory implements DynamicTableSinkFactory {
  private static final ConfigOption<String> MASTERS =
      ConfigOptions.key("masters").stringType().noDefaultValue();
  private static final ConfigOption<String> TABLE =
      ConfigOptions.key("table-name").stringType().noDefaultValue();
  private static final ConfigOption<String> CERTIFICATES =
      ConfigOptions.key("certs-dir").stringType().noDefaultValue();
  private static final ConfigOption<Duration> TIMEOUT =
      ConfigOptions.key("timeout").durationType().defaultValue(ClientOptions.DEFAULT_TIMEOUT);
  private static final ConfigOption<Duration> MAX_BUFFER_DELAY =
      ConfigOptions.key("sink.max-buffer-delay").durationType().noDefaultValue();
  private static final ConfigOption<Boolean> SKIP_REJECTED_ROWS =
      ConfigOptions.key("sink.skip-rejected-rows").booleanType().defaultValue(false);
  static final ConfigOption<RetractionMode> RETRACTION_MODE =
      ConfigOptions.key("sink.retraction-mode")
          .enumType(RetractionMode.class)
          .defaultValue(RetractionMode.DELETE_IF_SAFE);
  private static final ConfigOption<String> WRITER_NAME =
      ConfigOptions.key("sink.writer-name").stringType().noDefaultValue();
  static final ConfigOption<Boolean> DEFER_UNTIL_CHECKPOINT =
      ConfigOptions.key("sink.defer-until-checkpoint").booleanType().noDefaultValue();
  static final ConfigOption<Boolean> SHUFFLE_SERIAL_INPUT =
      ConfigOptions.key("sink.shuffle-serial-input").booleanType().noDefaultValue();
  private static final ConfigOption<Boolean> RESTORE_INTO_OTHER_TABLE =
      ConfigOptions.key("sink.restore-into-other-table").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ALLOW_OLDER_CHECKPOINT =
      ConfigOptions.key("sink.allow-older-checkpoint").booleanType().defaultValue(false);

  @Override
  public String factoryIdentifier() {
    return "nyala";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(MASTERS, TABLE);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(
        CERTIFICATES,
        TIMEOUT,
        MAX_BUFFER_DELAY,
        SKIP_REJECTED_ROWS,
        RETRACTION_MODE,
        WRITER_NAME,
        DEFER_UNTIL_CHECKPOINT,
        RESTORE_INTO_OTHER_TABLE,
        ALLOW_OLDER_CHECKPOINT,
        SHUFFLE_SERIAL_INPUT,
        FactoryUtil.SINK_PARALLELISM);
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    return new NyalaTableSink(helper.getOptions(), context.getCatalogTable().getResolvedSchema());
  }

  /** Returns a sink without columns. */
  static NyalaSink<RowData> createSink(ReadableConfig options) {
    ClientOptions clientOptions =
        new ClientOptions(options.get(MASTERS), options.get(CERTIFICATES), options.get(TIMEOUT));
    NyalaSink<RowData> sink = new NyalaSink<>(clientOptions, options.get(TABLE));
    options.getOptional(MAX_BUFFER_DELAY).ifPresent(sink::setMaxBufferDelay);
    options.getOptional(WRITER_NAME).ifPresent(sink::setWriterName);
    sink.retractionMode = options.get(RETRACTION_MODE);
    sink.restoresIntoOtherTable = options.get(RESTORE_INTO_OTHER_TABLE);
    sink.setAllowsOlderCheckpoint(options.get(ALLOW_OLDER_CHECKPOINT));
    return sink.setSkipsRejectedRows(options.get(SKIP_REJECTED_ROWS));
  }
}
