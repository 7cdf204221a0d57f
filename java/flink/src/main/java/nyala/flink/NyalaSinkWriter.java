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
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subtask of a {@link NyalaSink}. Has no state of its own at a checkpoint. */
final class NyalaSinkWriter<T> implements SinkWriter<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(NyalaSinkWriter.class);
  // A retraction waits for longer than Flink's heartbeat timeout, after which a stalled input fails
  // the job. The wait is counted in ticks, so that a pause of this task does not shorten it.
  private static final long TICK_MILLIS = 1000;
  private static final int MAX_RETRACTION_TICK_COUNT = 60;

  private final NyalaSink<T> sink;
  private final Client client;
  private final Table table;
  private final Writer writer;
  private final RetractionBuffer retractions;
  private final boolean hasVersionColumn;
  private final List<String> columns;
  private final List<SerializableFunction<T, ?>> getters;
  private final ProcessingTimeService timers;
  private final Counter sentCounter;
  private final Counter rejectedCounter;
  private RuntimeException timerFailure;
  private boolean omitsColumns;
  private boolean isTimerPending;
  private boolean isTickPending;

  NyalaSinkWriter(NyalaSink<T> sink, Client client, WriterInitContext context) {
    this.sink = sink;
    this.client = client;
    columns = List.copyOf(sink.gettersByColumn.keySet());
    getters = List.copyOf(sink.gettersByColumn.values());
    timers = context.getProcessingTimeService();
    sentCounter = context.metricGroup().getNumRecordsSendCounter();
    rejectedCounter = context.metricGroup().getNumRecordsSendErrorsCounter();
    table = client.openTable(sink.tableName);
    checkPrimaryKey(table.getPrimaryKey());
    client.setTaskAttempt(TaskAttempts.createAttempt(context, table));
    writer = table.createWriter(this::tolerateError);
    hasVersionColumn = table.getVersionColumn().isPresent();
    omitsColumns = !columns.containsAll(table.getColumnNames());
    retractions =
        new RetractionBuffer(
            table.getPrimaryKey().stream().mapToInt(columns::indexOf).toArray(),
            table.getVersionColumn().map(columns::indexOf).orElse(-1),
            values -> writeRow(Operation.DELETE, values));
  }

  @Override
  public void write(T record, Context context) {
    checkTimerFailure();
    Object[] values = new Object[getters.size()];
    Arrays.setAll(values, index -> getters.get(index).apply(record));
    if (sink.rowKindGetter != null) {
      writeChange(sink.rowKindGetter.apply(record), values);
    } else {
      writeRow(sink.deletePredicate.apply(record) ? Operation.DELETE : Operation.UPSERT, values);
    }
    if (!isTimerPending) {
      isTimerPending = true;
      scheduleTimer(sink.maxBufferDelay.toMillis(), this::sendBufferedRows);
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    checkTimerFailure();
    retractions.releaseAllRetractions();
    writer.flush();
  }

  /** Abandons unflushed writes, so that they are not retried beside those of a restarted job. */
  @Override
  public void close() {
    client.close();
  }

  /**
   * The writer throws a failure once. From a timer, that cancels the task only asynchronously, so a
   * checkpoint could follow without the failed rows.
   */
  private void scheduleTimer(long delayMillis, Runnable action) {
    var unused =
        timers.registerTimer(
            timers.getCurrentProcessingTime() + delayMillis,
            time -> {
              checkTimerFailure();
              try {
                action.run();
              } catch (RuntimeException error) {
                timerFailure = error;
                throw error;
              }
            });
  }

  private void checkTimerFailure() {
    if (timerFailure != null) {
      throw timerFailure;
    }
  }

  private void writeRow(Operation operation, Object[] values) {
    writer.writeRow(operation, columns, values);
    sentCounter.inc();
  }

  private void writeChange(RowKind kind, Object[] values) {
    boolean isUpdate = kind == RowKind.UPDATE_BEFORE;
    if (!isUpdate && kind != RowKind.DELETE) {
      retractions.resolveRetraction(values);
      writeRow(Operation.UPSERT, values);
      return;
    }
    if (isUpdate && !sink.hasAlignedCheckpoints && mayDeleteLoseData()) {
      // Each replay would fail at the same record.
      throw new SuppressRestartsException(
          new IllegalArgumentException(
              "a checkpoint could split an update of this query into a delete and an insert,"
                  + " which loses data because table '"
                  + sink.tableName
                  + "' has a version column or columns that the sink omits; use aligned"
                  + " checkpoints in the mode EXACTLY_ONCE"));
    }
    retractions.addRetraction(values);
    if (!isUpdate && !mayDeleteLoseData()) {
      retractions.releaseRetraction(values);
    }
  }

  /** Whether a delete and an upsert can leave another row than the upsert alone. */
  private boolean mayDeleteLoseData() {
    return omitsColumns || hasVersionColumn;
  }

  private void sendBufferedRows() {
    isTimerPending = false;
    if (!retractions.isEmpty()) {
      omitsColumns = !columns.containsAll(table.getColumnNames());
      if (!mayDeleteLoseData()) {
        retractions.releaseAllRetractions();
      }
      scheduleTick();
    }
    writer.sendBufferedRows();
  }

  private void scheduleTick() {
    if (!isTickPending && !retractions.isEmpty()) {
      isTickPending = true;
      scheduleTimer(TICK_MILLIS, this::releaseExpiredRetractions);
    }
  }

  private void releaseExpiredRetractions() {
    isTickPending = false;
    retractions.advanceTick(MAX_RETRACTION_TICK_COUNT);
    scheduleTick();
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
