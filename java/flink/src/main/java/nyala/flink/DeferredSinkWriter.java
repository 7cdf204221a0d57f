package nyala.flink;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import nyala.client.Client;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.InstantiationUtil;
import org.apache.flink.util.function.FunctionUtils;

/** Collects the changes of one subtask of a {@link DeferredSink} between two checkpoints. */
final class DeferredSinkWriter<T> implements CommittingSinkWriter<T, byte[]> {
  // The subtasks of a task manager share its heap.
  private static final AtomicLong TOTAL_BYTE_COUNT = new AtomicLong();

  private final NyalaSink<T> sink;
  private final RowLayout layout;
  private final ChangeBuffer changes;
  private long reservedByteCount;

  DeferredSinkWriter(NyalaSink<T> sink) {
    this.sink = sink;
    try (Client client = Client.connect(sink.clientOptions)) {
      layout = RowLayout.resolveColumns(sink, client.openTable(sink.tableName));
    }
    changes = new ChangeBuffer(layout, sink.skipsRejectedRows);
  }

  @Override
  public void write(T record, Context context) {
    RowKind kind = sink.rowKindGetter.apply(record);
    if (!sink.retractionMode.acceptChange(kind, layout)) {
      return;
    }
    changes.addChange(kind, sink.extractRow(record));
    if (updateReservation(changes.getByteCount()) > Runtime.getRuntime().maxMemory() / 3) {
      throw new IllegalStateException(
          "the changes that wait for a checkpoint, among them those of table '"
              + sink.tableName
              + "', exceed a third of the task manager's heap; enlarge the heap, set a shorter"
              + " execution.checkpointing.interval, or set 'sink.defer-until-checkpoint'='false'"
              + " if every replay emits the same keys");
    }
  }

  @Override
  public void flush(boolean endOfInput) {}

  @Override
  public Collection<byte[]> prepareCommit() {
    List<byte[]> committables = new ArrayList<>();
    changes.drainBatches(
        FunctionUtils.uncheckedConsumer(
            batch -> committables.add(InstantiationUtil.serializeObject(batch))));
    updateReservation(0);
    return committables;
  }

  @Override
  public void close() {
    updateReservation(0);
  }

  /** Sets this subtask's share of the heap, and returns the sum of all shares. */
  private long updateReservation(long byteCount) {
    long totalByteCount = TOTAL_BYTE_COUNT.addAndGet(byteCount - reservedByteCount);
    reservedByteCount = byteCount;
    return totalByteCount;
  }
}
