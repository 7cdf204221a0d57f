package nyala.flink;

import java.util.Collection;
import java.util.List;
import nyala.client.Operation;
import org.apache.flink.api.common.operators.ProcessingTimeService;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.types.RowKind;

/** One subtask of a {@link NyalaSink}. Has no state of its own at a checkpoint. */
final class NyalaSinkWriter<T>
    implements CommittingSinkWriter<T, byte[]>, StatefulSinkWriter<T, WriterState> {
  private static final long MAX_CHANGE_BUFFER_BYTES = 8 << 20;
  private static final long MIN_POLL_INTERVAL_MILLIS = 5;

  private final NyalaSink<T> sink;
  private final TableConnection connection;
  private final RowLayout layout;
  // Alternating deletes and upserts would otherwise be sent as one write each.
  private final ChangeBuffer changes;
  private final ProcessingTimeService timers;
  private RuntimeException timerFailure;
  private boolean isTimerPending;

  NyalaSinkWriter(NyalaSink<T> sink, WriterInitContext context) {
    this.sink = sink;
    connection = new TableConnection(sink, context, context.metricGroup());
    try {
      if (sink.refusesReplay) {
        new ReplayGuard(sink, context).checkFirstAttempt(connection.getTable());
      }
    } catch (RuntimeException error) {
      connection.close();
      throw error;
    }
    layout = connection.getLayout();
    changes = new ChangeBuffer(connection.getTable(), layout, sink.skipsRejectedRows);
    timers = context.getProcessingTimeService();
  }

  @Override
  public void write(T record, Context context) {
    checkTimerFailure();
    Object[] row = sink.extractRow(record);
    if (sink.isChangelog()) {
      writeChange(sink.rowKindGetter.apply(record), row);
    } else {
      boolean isDelete = sink.deletePredicate.apply(record);
      connection.writeRow(isDelete ? Operation.DELETE : Operation.UPSERT, layout.columns(), row);
    }
    if (!isTimerPending) {
      startTimer(sink.maxBufferDelay.toMillis());
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    checkTimerFailure();
    changes.drainBatches(connection::writeBatch);
    connection.flushRows();
  }

  @Override
  public Collection<byte[]> prepareCommit() {
    return List.of();
  }

  @Override
  public List<WriterState> snapshotState(long checkpointId) {
    return List.of();
  }

  @Override
  public void close() {
    connection.close();
  }

  private void writeChange(RowKind kind, Object[] row) {
    if (!RetractionMode.isRetraction(kind) && changes.getByteCount() == 0) {
      connection.writeRow(Operation.UPSERT, layout.columns(), row);
    } else if (sink.acceptChange(kind, layout)) {
      changes.addChange(kind, row);
      if (changes.getByteCount() >= MAX_CHANGE_BUFFER_BYTES) {
        changes.drainBatches(connection::writeBatch);
      }
    }
  }

  private void startTimer(long delayMillis) {
    isTimerPending = true;
    long deadline = timers.getCurrentProcessingTime() + delayMillis;
    var unused = timers.registerTimer(deadline, time -> handleTimer());
  }

  /**
   * The writer throws a failure once. From a timer, that cancels the task only asynchronously, so a
   * checkpoint could follow without the failed rows.
   */
  private void handleTimer() {
    checkTimerFailure();
    isTimerPending = false;
    try {
      changes.drainBatches(connection::writeBatch);
      connection.sendBufferedRows();
    } catch (RuntimeException error) {
      timerFailure = error;
      throw error;
    }
    // A tablet may refuse the rows, which only another call sends again.
    if (connection.hasPendingWrites()) {
      startTimer(Math.max(sink.maxBufferDelay.toMillis(), MIN_POLL_INTERVAL_MILLIS));
    }
  }

  private void checkTimerFailure() {
    if (timerFailure != null) {
      throw timerFailure;
    }
  }
}
