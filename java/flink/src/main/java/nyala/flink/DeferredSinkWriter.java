package nyala.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import nyala.client.Client;
import nyala.client.NyalaException;
import nyala.client.Table;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.InstantiationUtil;
import org.apache.flink.util.function.FunctionUtils;

/** Collects the changes of one subtask of a {@link DeferredSink} between two checkpoints. */
final class DeferredSinkWriter<T>
    implements CommittingSinkWriter<T, byte[]>, StatefulSinkWriter<T, WriterState> {
  // The subtasks of a task manager share its heap.
  private static final AtomicLong TOTAL_BYTE_COUNT = new AtomicLong();

  private final NyalaSink<T> sink;
  private final Client client;
  private final Table table;
  private final RowLayout layout;
  private final ChangeBuffer changes;
  private final ProgressTracker progressTracker;
  private final ReplayGuard replayGuard; // Null if the job has checkpoints.
  private List<KeyChanges> postponedKeys = List.of(); // Of the last committables.
  private long keyChecksum;
  private long reservedByteCount;
  private boolean hasInputEnded;

  DeferredSinkWriter(
      NyalaSink<T> sink, Collection<WriterState> states, int parallelism, ReplayGuard replayGuard) {
    this.sink = sink;
    this.replayGuard = replayGuard;
    client = Client.connect(sink.clientOptions);
    try {
      table = client.openTable(sink.tableName);
      layout = RowLayout.resolveColumns(sink, client.readClusterId(), table);
      progressTracker =
          new ProgressTracker(
              states.stream().map(WriterState::progress).toList(),
              table.readLatestTimestamp(null),
              parallelism,
              sink.graphId);
    } catch (RuntimeException error) {
      client.close();
      throw error;
    }
    changes = new ChangeBuffer(table, layout, sink.skipsRejectedRows);
    states.stream()
        .filter(state -> state.progress().keepsSubtasks(sink, parallelism))
        .forEach(state -> state.postponedKeys().forEach(changes::restoreRetraction));
  }

  @Override
  public void write(T record, Context context) {
    RowKind kind = sink.getRowKind(record);
    if (!sink.acceptChange(kind, layout)) {
      return;
    }
    Object[] row = sink.extractRow(record);
    if (!sink.isChangelog()) {
      // The program may reuse its record.
      Arrays.setAll(row, index -> row[index] instanceof byte[] bytes ? bytes.clone() : row[index]);
    }
    changes.addChange(kind, row);
    if (updateReservation(changes.getByteCount()) > Runtime.getRuntime().maxMemory() / 3) {
      throw new IllegalStateException(
          "the changes that wait for a checkpoint, among them those of table '"
              + sink.tableName
              + "', exceed a third of the task manager's heap; enlarge the heap, set a shorter"
              + " execution.checkpointing.interval, or "
              + sink.describeUndeferredOption());
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    hasInputEnded = endOfInput;
  }

  @Override
  public Collection<byte[]> prepareCommit() throws IOException, InterruptedException {
    List<byte[]> committables = List.of();
    if (changes.getByteCount() > 0) {
      committables = serializeChanges();
    } else if (progressTracker.needsCommittable()) {
      Progress progress = progressTracker.advanceSequence(hasInputEnded);
      committables =
          List.of(InstantiationUtil.serializeObject(new ChangeBatch(layout, List.of(), progress)));
    }
    if (hasInputEnded && replayGuard != null) {
      replayGuard.checkFinalWrite(table, keyChecksum);
    }
    return committables;
  }

  @Override
  public List<WriterState> snapshotState(long checkpointId) {
    return List.of(new WriterState(progressTracker.createSnapshot(), postponedKeys));
  }

  @Override
  public void close() {
    updateReservation(0);
    client.close();
  }

  private List<byte[]> serializeChanges() throws IOException, InterruptedException {
    RowLayout currentLayout = readCurrentLayout();
    Progress progress = progressTracker.advanceSequence(hasInputEnded);
    keyChecksum += replayGuard == null ? 0 : changes.computeKeyChecksum();
    List<byte[]> committables = new ArrayList<>();
    postponedKeys = changes.postponeRetractions(hasInputEnded || !sink.postponesUpdateBefore);
    changes.drainBatches(
        FunctionUtils.uncheckedConsumer(
            batch -> {
              checkValues(batch);
              committables.add(
                  InstantiationUtil.serializeObject(
                      new ChangeBatch(currentLayout, batch.keys(), progress)));
            }));
    postponedKeys.forEach(changes::restoreRetraction);
    updateReservation(changes.getByteCount());
    return committables;
  }

  /**
   * A name of the statement may belong to another column by now. A get makes the client adopt the
   * schema of a tablet that the commit needs anyway. It ignores interrupts, so it has a thread of
   * its own.
   */
  private RowLayout readCurrentLayout() throws IOException, InterruptedException {
    Object[] key = changes.getFirstKey();
    FutureTask<?> get = new FutureTask<>(() -> table.getRow(key));
    new Thread(get, "nyala-schema-refresh").start();
    try {
      get.get();
    } catch (ExecutionException error) {
      if (error.getCause() instanceof NyalaException cause
          && cause.getCode() == NyalaException.Code.UNAVAILABLE) {
        throw new IOException(cause);
      }
      // The key may be one that the commit will reject or skip.
      return RowLayout.resolveColumns(sink, layout.clusterId(), client.openTable(sink.tableName));
    }
    return RowLayout.resolveColumns(sink, layout.clusterId(), table);
  }

  /**
   * In a completed checkpoint, an invalid row would fail every restore, also of a corrected job.
   */
  private void checkValues(ChangeBatch batch) {
    if (sink.skipsRejectedRows && sink.isChangelog()) {
      return; // Only a DataStream can have a value of an unsupported class, which is never skipped.
    }
    List<Object[]> rows = batch.keys().stream().flatMap(key -> key.rows.stream()).toList();
    Optional<String> problem =
        rows.isEmpty() ? Optional.empty() : table.findInvalidValue(layout.columns(), rows);
    if (problem.isEmpty() && !sink.isChangelog()) {
      List<Object[]> deletes =
          batch.keys().stream()
              .filter(key -> key.retraction != null)
              .map(key -> layout.getDeleteValues(key.retraction))
              .toList();
      problem =
          deletes.isEmpty() ? problem : table.findInvalidValue(layout.getDeleteColumns(), deletes);
    }
    if (problem.isPresent() && !sink.skipsRejectedRows) {
      throw new IllegalArgumentException(
          "table '" + sink.tableName + "' rejects a row: " + problem.get());
    }
  }

  /** Sets this subtask's share of the heap, and returns the sum of all shares. */
  private long updateReservation(long byteCount) {
    long totalByteCount = TOTAL_BYTE_COUNT.addAndGet(byteCount - reservedByteCount);
    reservedByteCount = byteCount;
    return totalByteCount;
  }
}
