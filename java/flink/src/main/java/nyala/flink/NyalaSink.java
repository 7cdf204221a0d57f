package nyala.flink;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import nyala.client.ClientOptions;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.SupportsWriterState;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;

/**
 * Writes one row per record. In a job that can restart, it does so when the record's checkpoint has
 * completed, because a replay may emit other rows. See docs/flink.md.
 */
public final class NyalaSink<T>
    implements Sink<T>,
        SupportsCommitter<byte[]>,
        SupportsPreWriteTopology<T>,
        SupportsWriterState<T, WriterState> {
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
  boolean allowsOlderCheckpoint;
  Set<String> declaredPrimaryKey = Set.of();
  Duration maxBufferDelay = Duration.ofMillis(100);
  boolean skipsRejectedRows;
  String writerName;
  boolean fencesOtherJobs = true;
  JobSubmission submission; // May be null.
  // Tells the submissions of a fixed job ID apart. The failover of a job master keeps it.
  UUID graphId;
  // Whether a checkpoint can separate an UPDATE_BEFORE from its UPDATE_AFTER.
  boolean postponesUpdateBefore;
  private DeferredSink<T> deferredSink; // Null unless Flink runs this sink itself, and defers it.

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
   * Fences the earlier jobs whose sinks have this name, even if they still run. Without a name, the
   * job fences only those without a name that have ended. With the empty name it fences none.
   */
  public NyalaSink<T> setWriterName(String name) {
    fencesOtherJobs = name == null || !name.isEmpty();
    writerName = fencesOtherJobs ? name : null;
    return this;
  }

  /**
   * Lets a job start from a checkpoint or savepoint although later ones have been written. Their
   * rows stay, unless the replay writes or deletes the same keys.
   */
  public NyalaSink<T> setAllowsOlderCheckpoint(boolean allowsOlderCheckpoint) {
    this.allowsOlderCheckpoint = allowsOlderCheckpoint;
    return this;
  }

  /**
   * Returns a sink that writes each row within the maximum buffer delay, and has the operators of
   * release 0.5.0. That is correct if every replay writes or deletes the same keys.
   */
  public Sink<T> createUndeferredSink() {
    return new UndeferredSink<>(this);
  }

  /** Flink calls this when the job is submitted. */
  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    StreamExecutionEnvironment job = input.getExecutionEnvironment();
    boolean isDeferred =
        job.getCheckpointConfig().isCheckpointingEnabled() || DeferredSink.hasRestartStrategy(job);
    refusesReplay = !isDeferred;
    deferredSink = isDeferred ? new DeferredSink<>(this) : null;
    if (isDeferred) {
      deferredSink.checkJobSettings(input);
    }
    recordSubmission(job);
    return input;
  }

  void recordSubmission(StreamExecutionEnvironment job) {
    submission = JobSubmission.recordSubmission(this, job);
    graphId = UUID.randomUUID();
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    return restoreWriter(context, List.of());
  }

  @Override
  public StatefulSinkWriter<T, WriterState> restoreWriter(
      WriterInitContext context, Collection<WriterState> states) {
    if (deferredSink != null) {
      return deferredSink.restoreWriter(context, states);
    }
    ProgressTracker.checkRestore(this, states);
    return new NyalaSinkWriter<>(this, context);
  }

  @Override
  public SimpleVersionedSerializer<WriterState> getWriterStateSerializer() {
    return new WriterState.Serializer();
  }

  @Override
  public Committer<byte[]> createCommitter(CommitterInitContext context) {
    return deferredSink == null
        ? new RestoreCommitter(() -> new DeferredSink<>(this).createCommitter(context))
        : deferredSink.createCommitter(context);
  }

  @Override
  public SimpleVersionedSerializer<byte[]> getCommittableSerializer() {
    return new DeferredSink.BytesSerializer();
  }

  /** An undeferred sink has only the committables in the savepoint of a deferred one. */
  private record RestoreCommitter(Supplier<BatchCommitter> createCommitter)
      implements Committer<byte[]> {
    @Override
    public void commit(Collection<CommitRequest<byte[]>> requests) throws IOException {
      if (!requests.isEmpty()) {
        try (BatchCommitter committer = createCommitter.get()) {
          committer.commit(requests);
        }
      }
    }

    @Override
    public void close() {}
  }

  /** Whether the records are the changes of a SQL query, instead of those of a DataStream. */
  boolean isChangelog() {
    return rowKindGetter != null;
  }

  RowKind getRowKind(T record) {
    if (isChangelog()) {
      return rowKindGetter.apply(record);
    }
    return deletePredicate.apply(record) ? RowKind.DELETE : RowKind.INSERT;
  }

  /** Returns the end of an error message about deferred writes. */
  String describeUndeferredOption() {
    return (isChangelog() ? "'sink.defer-until-checkpoint'='false'" : "use createUndeferredSink()")
        + " if every replay emits the same keys";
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
