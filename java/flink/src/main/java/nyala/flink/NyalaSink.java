package nyala.flink;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import nyala.client.ClientOptions;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;

/**
 * Writes one row per record. A checkpoint completes only when all earlier rows are durable, and a
 * restarted job writes the later ones again. See docs/flink.md.
 */
public final class NyalaSink<T> implements Sink<T>, SupportsPreWriteTopology<T> {
  private static final long serialVersionUID = 1;

  final ClientOptions clientOptions;
  final String tableName;
  final Map<String, SerializableFunction<T, ?>> gettersByColumn = new LinkedHashMap<>();
  SerializableFunction<T, Boolean> deletePredicate = record -> false;
  // Set for the changelog of a SQL query, instead of deletePredicate.
  SerializableFunction<T, RowKind> rowKindGetter;
  RetractionMode retractionMode = RetractionMode.DELETE;
  // As in PlannerInternals.InputPlan.
  boolean updatesKeepKeys;
  boolean hasDerivedDeletes;
  // Set if the rows are written at once only because the job was submitted without restarts.
  boolean refusesReplay;
  boolean restoresIntoOtherTable;
  Set<String> declaredPrimaryKey = Set.of();
  Duration maxBufferDelay = Duration.ofMillis(100);
  boolean skipsRejectedRows;
  String writerName;
  JobSubmission submission; // May be null.

  /** The table must exist when the job starts. */
  public NyalaSink(ClientOptions clientOptions, String tableName) {
    this.clientOptions = clientOptions;
    this.tableName = tableName;
  }

  /** The key columns are required. A column that is not added keeps its value. */
  public NyalaSink<T> addColumn(String name, SerializableFunction<T, ?> getValue) {
    if (gettersByColumn.putIfAbsent(name, getValue) != null) {
      throw new IllegalArgumentException("column '" + name + "' is added twice");
    }
    return this;
  }

  /** A record that satisfies {@code isDelete} deletes its row. All others are upserts. */
  public NyalaSink<T> setDeletePredicate(SerializableFunction<T, Boolean> isDelete) {
    deletePredicate = isDelete;
    return this;
  }

  /** Sets how long a row may wait for its batch to fill. */
  public NyalaSink<T> setMaxBufferDelay(Duration delay) {
    maxBufferDelay = delay;
    return this;
  }

  /** Logs and counts rows that the table rejects, instead of failing the job. */
  public NyalaSink<T> setSkipsRejectedRows(boolean skipsRejectedRows) {
    this.skipsRejectedRows = skipsRejectedRows;
    return this;
  }

  /**
   * Fences the earlier jobs whose sinks have this name, so that their late writes cannot overwrite
   * this job's. Jobs that run at the same time need different names. The process that submits the
   * job must be able to read the table.
   */
  public NyalaSink<T> setWriterName(String name) {
    writerName = name;
    return this;
  }

  /** Flink calls this when the job is submitted. */
  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    submission = JobSubmission.recordSubmission(this, input.getExecutionEnvironment());
    return input;
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    return new NyalaSinkWriter<>(this, context);
  }

  /** Whether a delete must not be sent if it can lose data, because it may be half of an update. */
  boolean requiresSafeDeletes() {
    return retractionMode == RetractionMode.DELETE_IF_SAFE
        || (retractionMode == RetractionMode.IGNORE_UPDATE_BEFORE && hasDerivedDeletes);
  }

  /**
   * Returns whether a change of {@code kind} is written. A refusal fails the job without a restart,
   * because a replay would be refused too.
   */
  boolean acceptChange(RowKind kind, RowLayout layout) {
    if (!RetractionMode.isRetraction(kind)) {
      return true;
    }
    if (kind == RowKind.UPDATE_BEFORE
        ? updatesKeepKeys || retractionMode.ignoresUpdateBefore()
        : retractionMode == RetractionMode.IGNORE) {
      return false;
    }
    if (requiresSafeDeletes() && layout.dataLossCause() != null) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "the query has emitted "
                  + kind
                  + ", which may be half of an update, and a delete could then lose data, because "
                  + layout.dataLossCause()
                  + "; set 'sink.retraction-mode' to 'ignore' or 'delete'"
                  + (hasDerivedDeletes ? "" : ", or to 'ignore-update-before'")));
    }
    return true;
  }

  Object[] extractRow(T record) {
    Object[] row = new Object[gettersByColumn.size()];
    int index = 0;
    for (SerializableFunction<T, ?> getter : gettersByColumn.values()) {
      row[index++] = getter.apply(record);
    }
    return row;
  }
}
