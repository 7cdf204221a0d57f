package nyala.flink;

import java.util.List;
import nyala.client.Client;
import nyala.client.Operation;
import nyala.client.RowError;
import nyala.client.Table;
import nyala.client.Writer;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.SinkWriterMetricGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fenced writer of one subtask, which applies the sink's options to each row. */
final class TableConnection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableConnection.class);

  private final NyalaSink<?> sink;
  private final Counter sentCounter;
  private final Counter rejectedCounter;
  private final Client client;
  private final RowLayout layout;
  private final Writer writer;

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
      Table table = client.openTable(sink.tableName);
      layout = RowLayout.resolveColumns(sink, table);
      client.setTaskAttempt(TaskAttempts.createAttempt(sink.writerName, context, metrics, table));
      writer =
          sink.retractionMode == RetractionMode.DELETE_IF_SAFE
              ? table.createWriter(this::tolerateError, layout.columns())
              : table.createWriter(this::tolerateError);
    } catch (RuntimeException error) {
      client.close();
      throw error;
    }
  }

  RowLayout getLayout() {
    return layout;
  }

  void writeRow(Operation operation, List<String> columns, Object[] values) {
    writer.writeRow(operation, columns, values);
    sentCounter.inc();
  }

  /**
   * Starts to write {@code batch}. A key is deleted unless the table accepts a row that replaces
   * its retraction.
   */
  void writeBatch(ChangeBatch batch) {
    RowLayout batchLayout = batch.layout(); // A restored batch may have other columns.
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
        writer.writeRow(
            () -> replacementCounts[keyIndex]--, Operation.UPSERT, batchLayout.columns(), row);
        sentCounter.inc();
      }
    }
    if (needsResults) {
      writer.flush();
    }
    List<String> deleteColumns = batchLayout.getDeleteColumns();
    for (int index = 0; index < keys.size(); index++) {
      KeyChanges changes = keys.get(index);
      if (changes.retraction != null
          && replacementCounts[index] == 0
          && sink.retractionMode.acceptChange(changes.retractionKind, layout)) {
        writeRow(Operation.DELETE, deleteColumns, batchLayout.getDeleteValues(changes.retraction));
      }
    }
  }

  void sendBufferedRows() {
    writer.sendBufferedRows();
  }

  void flushRows() {
    writer.flush();
  }

  /** Abandons unflushed writes, so that they are not retried beside those of a restarted job. */
  @Override
  public void close() {
    client.close();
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
