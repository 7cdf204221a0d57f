package nyala.flink;

import java.util.List;
import nyala.client.Client;
import nyala.client.NyalaException;
import nyala.client.Operation;
import nyala.client.RowError;
import nyala.client.SharedFence;
import nyala.client.Table;
import nyala.client.TaskAttempt;
import nyala.client.Writer;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.SinkWriterMetricGroup;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fenced writer of one subtask, which applies the sink's options to each row. */
final class TableConnection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableConnection.class);

  private final NyalaSink<?> sink;
  private final Counter sentCounter;
  private final Counter rejectedCounter;
  private final Client client;
  private final Table table;
  private final Writer writer;
  private RowLayout layout;
  // Of the write whose errors the writer is reporting. It has only deletes, or none.
  private int rejectedDeleteCount;

  TableConnection(NyalaSink<?> sink, InitContext context, MetricGroup metrics) {
    this.sink = sink;
    if (metrics instanceof SinkWriterMetricGroup writerMetrics) {
      sentCounter = writerMetrics.getNumRecordsSendCounter();
      rejectedCounter = writerMetrics.getNumRecordsSendErrorsCounter();
    } else {
      sentCounter = metrics.counter("numRecordsSend");
      rejectedCounter = metrics.counter("numRecordsSendErrors");
    }
    client = Client.connect(sink.clientOptions);
    try {
      table = client.openTable(sink.tableName);
      layout = RowLayout.resolveColumns(sink, client.readClusterId(), table);
      writer =
          sink.requiresSafeDeletes()
              ? table.createWriter(this::tolerateError, layout.columns())
              : table.createWriter(this::tolerateError);
      fenceWriter(context, metrics);
    } catch (RuntimeException error) {
      client.close();
      throw error;
    }
  }

  Table getTable() {
    return table;
  }

  RowLayout getLayout() {
    return layout;
  }

  void writeRow(Operation operation, List<String> columns, Object[] values) {
    if (operation == Operation.DELETE) {
      callWriter(() -> writer.writeRow(() -> rejectedDeleteCount++, operation, columns, values));
    } else {
      callWriter(() -> writer.writeRow(operation, columns, values));
    }
    sentCounter.inc();
  }

  /**
   * Starts to write {@code storedBatch}. A key is deleted unless the table accepts a row that
   * replaces its retraction.
   */
  void writeBatch(ChangeBatch storedBatch) {
    ChangeBatch batch =
        storedBatch.layout().hasSameColumns(layout) ? storedBatch : mapColumns(storedBatch);
    if (!sink.isChangelog()) {
      writeDeletesAndRows(batch);
      return;
    }
    RowLayout batchLayout = batch.layout();
    List<KeyChanges> keys = batch.keys();
    int[] replacementCounts = new int[keys.size()];
    boolean needsResults = false;
    for (int index = 0; index < keys.size(); index++) {
      int keyIndex = index;
      Object[] retraction = keys.get(keyIndex).retraction;
      for (Object[] row : keys.get(keyIndex).rows) {
        if (retraction == null || batchLayout.hasLowerVersion(row, retraction)) {
          writeRow(Operation.UPSERT, batchLayout.columns(), row);
          continue;
        }
        replacementCounts[keyIndex]++;
        needsResults = sink.skipsRejectedRows;
        Runnable onRejected = () -> replacementCounts[keyIndex]--;
        callWriter(() -> writer.writeRow(onRejected, Operation.UPSERT, batchLayout.columns(), row));
        sentCounter.inc();
      }
    }
    if (needsResults) {
      flushRows();
    }
    List<String> deleteColumns = batchLayout.getDeleteColumns();
    for (int index = 0; index < keys.size(); index++) {
      KeyChanges changes = keys.get(index);
      if (changes.retraction != null
          && replacementCounts[index] == 0
          && sink.acceptChange(changes.retractionKind, layout)) {
        writeRow(Operation.DELETE, deleteColumns, batchLayout.getDeleteValues(changes.retraction));
      }
    }
  }

  /** A delete of a DataStream is never half of an update, so it erases the omitted columns. */
  private void writeDeletesAndRows(ChangeBatch batch) {
    RowLayout batchLayout = batch.layout();
    List<String> deleteColumns = batchLayout.getDeleteColumns();
    for (KeyChanges changes : batch.keys()) {
      if (changes.retraction != null) {
        writeRow(Operation.DELETE, deleteColumns, batchLayout.getDeleteValues(changes.retraction));
      }
    }
    for (KeyChanges changes : batch.keys()) {
      changes.rows.forEach(row -> writeRow(Operation.UPSERT, batchLayout.columns(), row));
    }
  }

  void sendBufferedRows() {
    callWriter(writer::sendBufferedRows);
  }

  boolean hasPendingWrites() {
    return writer.hasPendingWrites();
  }

  void flushRows() {
    callWriter(writer::flush);
  }

  /** Abandons unflushed writes, so that they are not retried beside those of a restarted job. */
  @Override
  public void close() {
    client.close();
  }

  private void fenceWriter(InitContext context, MetricGroup metrics) {
    JobMasterProbe jobMaster = JobMasterProbe.createProbe(context);
    TaskAttempt attempt =
        TaskAttempts.createAttempt(sink, context, metrics, table.readLatestTimestamp(null));
    // A paused attempt may have read its timestamp after those of its successors.
    jobMaster.checkAttemptIsCurrent();
    if (sink.submission == null || JobSubmission.isExclusive(sink) || layout.versionIndex() >= 0) {
      client.setTaskAttempt(attempt);
      return;
    }
    JobVariables variables = JobVariables.createVariables(context);
    String suffix = "-" + attempt.schedulerId() + "-" + layout.clusterId() + "-" + layout.tableId();
    TaskAttempt graph =
        new TaskAttempt(
            TaskAttempts.hashId(context.getJobInfo().getJobId().toString()),
            attempt.schedulerId(),
            variables.setIfAbsent("graph" + suffix, attempt.startTimestamp()),
            /* taskIndex= */ 0,
            /* attemptNumber= */ 0);
    // No earlier graph is confirmed from here on, so the next timestamp fences all of its writes.
    confirmAttempt(jobMaster, graph, /* inAllRanges= */ false);
    long startTimestamp = table.readLatestTimestamp(null);
    confirmAttempt(jobMaster, graph, /* inAllRanges= */ false);
    boolean isRetry = attempt.attemptNumber() > 0;
    SharedFence.fenceWriter(
        client,
        table,
        writer,
        isRetry ? SharedFence.generateId() : attempt.schedulerId(),
        isRetry ? startTimestamp : variables.setIfAbsent("start" + suffix, startTimestamp),
        () -> confirmAttempt(jobMaster, graph, /* inAllRanges= */ true));
  }

  /** A job master that was paused does not know of its successor, so the table is asked too. */
  private void confirmAttempt(JobMasterProbe jobMaster, TaskAttempt graph, boolean inAllRanges) {
    jobMaster.checkAttemptIsCurrent();
    try (AttemptRecorder recorder = new AttemptRecorder(sink)) {
      if (!recorder.recordAttempt(graph, inAllRanges)) {
        throw new IllegalStateException(
            "attempt " + jobMaster.attemptId() + " is superseded by a later execution graph");
      }
    }
  }

  /** {@code batch} is from a checkpoint of another statement, or the table has been altered. */
  private ChangeBatch mapColumns(ChangeBatch batch) {
    layout = RowLayout.resolveColumns(sink, layout.clusterId(), client.openTable(sink.tableName));
    String prefix = "the checkpoint has changes of another table than '" + sink.tableName + "'";
    if (batch.layout().isOfOtherTable(layout) && !sink.restoresIntoOtherTable) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              prefix + "; name that table, or set 'sink.restore-into-other-table'='true'"));
    }
    ChangeBatch mappedBatch = batch.mapColumns(layout);
    if (mappedBatch == null) {
      throw new SuppressRestartsException(
          new IllegalStateException(prefix + ", with another primary key"));
    }
    return mappedBatch;
  }

  /** A job that a later one has superseded must not restart, because it would be refused again. */
  private void callWriter(Runnable call) {
    try {
      call.run();
    } catch (NyalaException error) {
      if (JobSubmission.isExclusive(sink) && TaskAttempt.isSupersededMessage(error.getMessage())) {
        throw new SuppressRestartsException(error);
      }
      throw error;
    }
  }

  private boolean tolerateError(RowError error) {
    if (rejectedDeleteCount > 0) {
      rejectedDeleteCount--;
      if (error.code() == RowError.Code.KEY_NOT_FOUND || error.code() == RowError.Code.NO_RANGE) {
        return true; // The delete may be a replay, or its row was dropped with its range.
      }
    }
    rejectedCounter.inc();
    if (sink.skipsRejectedRows && Long.bitCount(rejectedCounter.getCount()) == 1) {
      LOGGER.warn(
          "Skipped {} rows so far; the last: {}", rejectedCounter.getCount(), error.message());
    }
    return sink.skipsRejectedRows;
  }
}
