package nyala.flink;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import nyala.client.Client;
import nyala.client.Operation;
import nyala.client.RowError;
import nyala.client.Table;
import nyala.client.Writer;
import org.apache.flink.api.common.operators.ProcessingTimeService;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.metrics.Counter;
import org.apache.flink.util.function.SerializableFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subtask of a {@link NyalaSink}. Has no state of its own at a checkpoint. */
final class NyalaSinkWriter<T> implements SinkWriter<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(NyalaSinkWriter.class);

  private final NyalaSink<T> sink;
  private final Client client;
  private final Writer writer;
  private final List<String> columns;
  private final List<SerializableFunction<T, ?>> getters;
  private final ProcessingTimeService timers;
  private final Counter sentCounter;
  private final Counter rejectedCounter;
  private boolean isTimerPending;

  NyalaSinkWriter(NyalaSink<T> sink, Client client, WriterInitContext context) {
    this.sink = sink;
    this.client = client;
    columns = List.copyOf(sink.gettersByColumn.keySet());
    getters = List.copyOf(sink.gettersByColumn.values());
    timers = context.getProcessingTimeService();
    sentCounter = context.metricGroup().getNumRecordsSendCounter();
    rejectedCounter = context.metricGroup().getNumRecordsSendErrorsCounter();
    Table table = client.openTable(sink.tableName);
    checkPrimaryKey(table.getPrimaryKey());
    writer = table.createWriter(this::tolerateError);
  }

  @Override
  public void write(T record, Context context) {
    Object[] values = new Object[getters.size()];
    Arrays.setAll(values, index -> getters.get(index).apply(record));
    writer.writeRow(
        sink.deletePredicate.apply(record) ? Operation.DELETE : Operation.UPSERT, columns, values);
    sentCounter.inc();
    if (!isTimerPending) {
      isTimerPending = true;
      long sendTime = timers.getCurrentProcessingTime() + sink.maxBufferDelay.toMillis();
      var unused = timers.registerTimer(sendTime, time -> sendBufferedRows());
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    writer.flush();
  }

  /** Abandons unflushed writes, so that they are not retried beside those of a restarted job. */
  @Override
  public void close() {
    client.close();
  }

  private void sendBufferedRows() {
    isTimerPending = false;
    writer.sendBufferedRows();
  }

  private void checkPrimaryKey(List<String> primaryKey) {
    String prefix = "table '" + sink.tableName + "' has the primary key " + primaryKey;
    if (!columns.containsAll(primaryKey)) {
      throw new IllegalArgumentException(prefix + ", but the sink has the columns " + columns);
    }
    if (!sink.declaredPrimaryKey.isEmpty()
        && !sink.declaredPrimaryKey.equals(Set.copyOf(primaryKey))) {
      throw new IllegalArgumentException(prefix + ", not " + sink.declaredPrimaryKey);
    }
  }

  private boolean tolerateError(RowError error) {
    if (error.code() == RowError.Code.KEY_NOT_FOUND) {
      return true; // The delete may be a replay.
    }
    rejectedCounter.inc();
    if (sink.skipsRejectedRows && Long.bitCount(rejectedCounter.getCount()) == 1) {
      LOGGER.warn(
          "Skipped {} rows so far; the last: {}", rejectedCounter.getCount(), error.message());
    }
    return sink.skipsRejectedRows;
  }
}
