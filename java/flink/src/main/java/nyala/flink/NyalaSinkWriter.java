package nyala.flink;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import nyala.client.Client;
import nyala.client.NyalaException;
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
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.function.SerializableFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subtask of a {@link NyalaSink}. Has no state of its own at a checkpoint. */
final class NyalaSinkWriter<T> implements SinkWriter<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(NyalaSinkWriter.class);
  // A retraction's timeout is counted in ticks, so that a pause of this task does not shorten it.
  private static final long TICK_MILLIS = 1000;
  private static final int MAX_REPLACEMENT_COUNT = 20_000; // Bounds their memory.

  private final NyalaSink<T> sink;
  private final Client client;
  private final Table table;
  private final Writer writer;
  private final RetractionBuffer retractions;
  private final boolean hasVersionColumn;
  private final List<String> columns;
  private final List<String> retractionColumns; // The key and the version.
  private final int[] retractionIndexes;
  private final long maxRetractionCount;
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
    retractionColumns =
        Stream.concat(table.getPrimaryKey().stream(), table.getVersionColumn().stream())
            .filter(columns::contains)
            .distinct()
            .toList();
    retractionIndexes = retractionColumns.stream().mapToInt(columns::indexOf).toArray();
    maxRetractionCount = Runtime.getRuntime().maxMemory() / sink.heapBytesPerRetraction;
    retractions =
        new RetractionBuffer(
            table.getPrimaryKey().stream().mapToInt(retractionColumns::indexOf).toArray(),
            table.getVersionColumn().map(retractionColumns::indexOf).orElse(-1),
            values -> writeRow(Operation.DELETE, retractionColumns, values));
  }

  @Override
  public void write(T record, Context context) {
    checkTimerFailure();
    Object[] values = new Object[getters.size()];
    Arrays.setAll(values, index -> getters.get(index).apply(record));
    if (sink.rowKindGetter != null) {
      writeChange(sink.rowKindGetter.apply(record), values);
    } else {
      boolean isDelete = sink.deletePredicate.apply(record);
      writeRow(isDelete ? Operation.DELETE : Operation.UPSERT, columns, values);
    }
    if (!isTimerPending) {
      isTimerPending = true;
      scheduleTimer(sink.maxBufferDelay.toMillis(), this::sendBufferedRows);
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    checkTimerFailure();
    restoreRetractions();
    if (!endOfInput && !retractions.isEmpty()) {
      detectAddedColumns();
      checkBarrierCannotSplitUpdate();
      if (!sink.inputProperties.hasCheckpoints()) {
        checkDeleteLosesNoData(
            "a retraction is pending, Flink does not align a savepoint without checkpoints",
            "set execution.checkpointing.interval");
      }
    }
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

  private void writeRow(Operation operation, List<String> valueColumns, Object[] values) {
    writer.writeRow(operation, valueColumns, values);
    sentCounter.inc();
  }

  /**
   * If a delete may lose data, a retraction is released only by an aligned barrier or the end of
   * the input. No timeout or buffer size proves that its new row will not follow.
   */
  private void writeChange(RowKind kind, Object[] values) {
    if (kind != RowKind.UPDATE_BEFORE && kind != RowKind.DELETE) {
      writeNewRow(values);
      return;
    }
    if (sink.inputProperties.hasCheckpoints()) {
      checkBarrierCannotSplitUpdate(); // Fails independently of the timing of the checkpoints.
    }
    // An update is skipped as a whole. An outer join sends one as a DELETE and an INSERT.
    boolean isRestorable = sink.skipsRejectedRows && kind == RowKind.DELETE && !mayDeleteLoseData();
    retractions.addRetraction(extractRetractionValues(values), isRestorable);
    if (retractions.getRetractionCount() > maxRetractionCount) {
      detectAddedColumns();
      checkDeleteLosesNoData(
          "more than " + maxRetractionCount + " retractions wait for a checkpoint",
          "enlarge the heap, or take checkpoints more often");
      retractions.releaseAllRetractions();
    }
  }

  private void writeNewRow(Object[] values) {
    RetractionBuffer.Replacement replacement =
        retractions.isEmpty() && retractions.getReplacementCount() == 0
            ? null
            : retractions.resolveRetraction(extractRetractionValues(values));
    if (replacement == null) {
      writeRow(Operation.UPSERT, columns, values);
      return;
    }
    writer.writeRow(replacement::recordRejectedRow, Operation.UPSERT, columns, values);
    sentCounter.inc();
    if (retractions.getReplacementCount() >= MAX_REPLACEMENT_COUNT) {
      restoreRetractions();
    }
  }

  /** A skipped row cancels the delete that precedes it only if that delete may lose data. */
  private void restoreRetractions() {
    if (retractions.getReplacementCount() > 0) {
      writer.flush();
      if (retractions.streamRestorableKeys().findAny().isPresent()) {
        detectAddedColumns(retractions.streamRestorableKeys());
      }
      if (mayDeleteLoseData()) {
        retractions.discardReplacements();
      } else {
        retractions.restoreRetractions();
      }
    }
  }

  private Object[] extractRetractionValues(Object[] values) {
    return Arrays.stream(retractionIndexes).mapToObj(index -> values[index]).toArray();
  }

  private void checkBarrierCannotSplitUpdate() {
    if (sink.inputProperties.barrierMaySplitUpdate()) {
      checkDeleteLosesNoData(
          "a checkpoint could separate a retraction of this query from its new row",
          "use aligned checkpoints in the mode EXACTLY_ONCE, and no asynchronous function,"
              + " asynchronous join, event-time temporal join, ON CONFLICT DO ERROR or DO NOTHING");
    }
  }

  /** Fails the job without a restart, because each replay would fail in the same way. */
  private void checkDeleteLosesNoData(String cause, String remedy) {
    if (mayDeleteLoseData()) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              cause
                  + ", and a delete before an update's new row would lose data, because table '"
                  + sink.tableName
                  + "' has a version column or columns that the sink omits; "
                  + remedy));
    }
  }

  /** Whether a delete and an upsert can leave another row than the upsert alone. */
  private boolean mayDeleteLoseData() {
    return omitsColumns || hasVersionColumn;
  }

  /**
   * The client learns of an alteration from a tablet's reply, and that to a delete is too late. So
   * this reads one of the retracted rows first, which needs no other server than its delete does.
   */
  private void detectAddedColumns() {
    detectAddedColumns(retractions.streamKeys());
  }

  private void detectAddedColumns(Stream<Object[]> keys) {
    if (!mayDeleteLoseData()) {
      var unused = keys.anyMatch(this::tryGetRow);
    }
    omitsColumns = !columns.containsAll(table.getColumnNames());
  }

  /**
   * Returns false for an invalid {@code key}, which its delete reports as a rejected row. A get
   * ignores the interrupt that cancels a task, so it has its own thread, which {@link #close} ends.
   */
  private boolean tryGetRow(Object[] key) {
    var result = new FutureTask<>(() -> table.getRow(key));
    Thread thread = new Thread(result, "nyala-sink-get");
    thread.setDaemon(true);
    thread.start();
    try {
      var unused = result.get();
      return true;
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new FlinkRuntimeException("the wait for a retracted row was interrupted", error);
    } catch (ExecutionException error) {
      if (error.getCause() instanceof NyalaException cause
          && cause.getCode() == NyalaException.Code.INVALID_ARGUMENT) {
        return false;
      }
      throw new FlinkRuntimeException(error.getCause());
    }
  }

  private void sendBufferedRows() {
    isTimerPending = false;
    restoreRetractions();
    if (!retractions.isEmpty()) {
      detectAddedColumns();
      if (!mayDeleteLoseData()) {
        retractions.releaseAllRetractions();
      }
      scheduleTick();
    }
    writer.sendBufferedRows();
  }

  /** An unbounded job without checkpoints has no event that releases a retraction. */
  private void scheduleTick() {
    InputProperties input = sink.inputProperties;
    if (!isTickPending && !retractions.isEmpty() && !input.hasCheckpoints() && !input.isBounded()) {
      isTickPending = true;
      scheduleTimer(TICK_MILLIS, this::checkRetractionTimeout);
    }
  }

  private void checkRetractionTimeout() {
    isTickPending = false;
    if (retractions.advanceTick() > sink.retractionTimeoutSeconds) {
      checkDeleteLosesNoData(
          "a retraction has waited for over "
              + sink.retractionTimeoutSeconds
              + " s in a job without checkpoints",
          "set execution.checkpointing.interval");
    }
    scheduleTick();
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
