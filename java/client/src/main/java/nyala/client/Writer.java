package nyala.client;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Pipelines writes to one table, and keeps their order per key. For one thread at a time.
 *
 * <p>A call blocks only while too many bytes are in flight. The failure of a write is thrown once,
 * by a later call, and at the latest by {@link #flush} or {@link #close}. A call that throws has
 * not accepted its own rows.
 */
public final class Writer implements AutoCloseable {
  private static final int BATCH_BYTES = 2 << 20;

  private static final int MAX_RETAINED_BYTES = 32 << 20;

  /** {@code rows} is null unless they are sent again after a refusal. */
  private record PendingWrite(
      WriteFuture future, Map<Long, Runnable> callbacksByRowIndex, boolean isAtomic, Rows rows) {
    PendingWrite(WriteFuture future, boolean isAtomic) {
      this(future, Map.of(), isAtomic, null);
    }
  }

  private record Rows(Operation operation, List<String> columns, ValueList values) {}

  private record RefusedWrite(Rows rows, Map<Long, Runnable> callbacksByRowIndex, String message) {}

  private final Table table;
  private final Handle handle;
  private final Predicate<RowError> isTolerated;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final ValueList bufferedValues = new ValueList();
  private Operation bufferedOperation;
  private List<String> bufferedColumns;
  private Map<Long, Runnable> bufferedCallbacks = new HashMap<>();
  private long bufferedRowCount;
  private final Queue<RefusedWrite> refusedWrites = new ArrayDeque<>();
  private Consumer<String> refusalHandler;
  private Runnable sendListener = () -> {};
  private long retainedByteCount;

  Writer(Table table, Handle handle, Predicate<RowError> isTolerated) {
    this.table = table;
    this.handle = handle;
    this.isTolerated = isTolerated;
  }

  /**
   * If a tablet refuses rows of {@link #writeRow} as superseded, {@code handler} gets its message
   * once no write is in progress. Unless it throws, the rows are sent again. A tablet that has
   * refused one write refuses all later ones until then, so each key keeps its order.
   */
  void setRefusalHandler(Consumer<String> handler) {
    refusalHandler = handler;
  }

  /** For connectors. {@code listener} runs before rows of {@link #writeRow} leave the buffer. */
  public void setSendListener(Runnable listener) {
    sendListener = listener;
  }

  /** Starts to write a batch. Takes its buffers without a copy, and leaves {@code rows} empty. */
  public WriteFuture writeBatch(Operation operation, VectorSchemaRoot rows) {
    sendBufferedRows();
    WriteFuture write = table.startBatchWrite(handle, operation, rows);
    pendingWrites.add(new PendingWrite(write, false));
    rows.clear();
    return write;
  }

  /** Starts {@link Table#write}. */
  public WriteFuture write(RowOperation operation) {
    sendBufferedRows();
    WriteFuture write = table.startWrite(handle, operation);
    pendingWrites.add(new PendingWrite(write, false));
    return write;
  }

  /** Starts {@link Table#writeAtomically}. */
  public WriteFuture writeAtomically(List<RowOperation> operations) {
    sendBufferedRows();
    WriteFuture write = table.startAtomicWrite(handle, operations);
    pendingWrites.add(new PendingWrite(write, true));
    return write;
  }

  /** Buffers one row. A full buffer, or another operation or list of columns, sends the buffer. */
  public void writeRow(Operation operation, List<String> columns, Object... values) {
    Table.checkValueCount(columns, values);
    handle.checkOpen();
    if (operation != bufferedOperation
        || !columns.equals(bufferedColumns)
        || bufferedValues.getByteCount() >= BATCH_BYTES) {
      sendBufferedRows();
      bufferedOperation = operation;
      bufferedColumns = List.copyOf(columns);
    }
    bufferedValues.addAll(values);
    bufferedRowCount++;
  }

  /**
   * Also runs {@code onRejected}, which must not use this writer, if the row is rejected. That
   * happens in a later call, and at the latest in {@link #flush}.
   */
  public void writeRow(
      Runnable onRejected, Operation operation, List<String> columns, Object... values) {
    writeRow(operation, columns, values);
    bufferedCallbacks.put(bufferedRowCount - 1, onRejected);
  }

  /** Starts to write the buffered rows, without waiting for them. */
  public void sendBufferedRows() {
    while (!pendingWrites.isEmpty()
        && (retainedByteCount > MAX_RETAINED_BYTES || pendingWrites.element().future().isDone())) {
      finishOldestWrite();
    }
    resendRefusedWrites();
    startBufferedWrite();
  }

  /** Whether a later call has yet to report, or to send again, rows that have left the buffer. */
  public boolean hasPendingWrites() {
    return !pendingWrites.isEmpty();
  }

  /** Waits until all earlier rows are durable. Throws the first failure, after waiting for all. */
  public void flush() {
    startBufferedWrite();
    do {
      finishPendingWrites();
      resendRefusedWrites();
    } while (!pendingWrites.isEmpty());
  }

  /** Calls {@link #flush}. To abandon the writes instead, close the client. */
  @Override
  public void close() {
    try (handle) {
      flush();
    }
  }

  private void finishPendingWrites() {
    NyalaException firstError = null;
    for (int count = pendingWrites.size(); count > 0; count--) {
      try {
        finishOldestWrite();
      } catch (NyalaException error) {
        if (firstError == null) {
          firstError = error;
        } else {
          firstError.addSuppressed(error);
        }
        if (Thread.currentThread().isInterrupted()) {
          break;
        }
      }
    }
    if (firstError != null) {
      throw firstError;
    }
  }

  private void startBufferedWrite() {
    if (bufferedValues.getByteCount() > 0) {
      sendListener.run();
      WriteFuture write =
          table.startValueWrite(handle, bufferedOperation, bufferedColumns, bufferedValues);
      Rows rows = null;
      if (refusalHandler != null) {
        rows = new Rows(bufferedOperation, bufferedColumns, bufferedValues.copyValues());
        retainedByteCount += rows.values().getByteCount();
      }
      pendingWrites.add(new PendingWrite(write, bufferedCallbacks, false, rows));
      bufferedValues.clear();
      bufferedCallbacks = new HashMap<>();
      bufferedRowCount = 0;
    }
  }

  private void finishOldestWrite() {
    PendingWrite write = pendingWrites.element();
    try {
      write.future().get();
    } catch (RowErrorsException exception) {
      checkRowErrors(write, exception.getTimestamp(), exception.getIgnoredRows());
    } catch (OutcomeUnknownException exception) {
      throw exception;
    } catch (NyalaException exception) {
      if (write.rows() == null
          || write.future().getRowErrors().stream().noneMatch(Writer::isSuperseded)) {
        throw exception;
      }
      checkRowErrors(write, /* timestamp= */ 0, List.of());
    } finally {
      if (write.future().isDone()) {
        pendingWrites.remove();
        retainedByteCount -= write.rows() == null ? 0 : write.rows().values().getByteCount();
      }
    }
  }

  private void checkRowErrors(PendingWrite write, long timestamp, List<Long> ignoredRows) {
    List<RowError> rowErrors = write.future().getRowErrors();
    if (write.rows() != null) {
      queueRefusedRows(write, rowErrors.stream().filter(Writer::isSuperseded).toList());
      rowErrors = rowErrors.stream().filter(error -> !isSuperseded(error)).toList();
    }
    Map<Long, Runnable> callbacks = write.callbacksByRowIndex();
    rowErrors.forEach(error -> callbacks.getOrDefault(error.index(), () -> {}).run());
    List<RowError> errors =
        rowErrors.stream()
            .filter(
                error ->
                    error.code() == RowError.Code.NOT_WRITTEN
                        ? !write.isAtomic()
                        : !isTolerated.test(error))
            .toList();
    if (!errors.isEmpty()) {
      String message = errors.size() + " rows were rejected; the first: " + errors.get(0).message();
      throw new RowErrorsException(message, timestamp, errors, ignoredRows);
    }
  }

  private static boolean isSuperseded(RowError error) {
    return error.code() == RowError.Code.NOT_WRITTEN
        && TaskAttempt.isSupersededMessage(error.message());
  }

  /** {@code errors} are sorted by index. */
  private void queueRefusedRows(PendingWrite write, List<RowError> errors) {
    if (errors.isEmpty()) {
      return;
    }
    BitSet indexes = new BitSet();
    Map<Long, Runnable> callbacks = new HashMap<>();
    for (int newIndex = 0; newIndex < errors.size(); newIndex++) {
      long index = errors.get(newIndex).index();
      indexes.set((int) index);
      Runnable callback = write.callbacksByRowIndex().get(index);
      if (callback != null) {
        callbacks.put((long) newIndex, callback);
      }
    }
    Rows rows = write.rows();
    ValueList values =
        rows.values().selectRows(rows.columns().size(), index -> indexes.get((int) index));
    refusedWrites.add(
        new RefusedWrite(
            new Rows(rows.operation(), rows.columns(), values),
            callbacks,
            errors.get(0).message()));
  }

  private void resendRefusedWrites() {
    if (refusedWrites.isEmpty()) {
      return;
    }
    finishPendingWrites();
    refusalHandler.accept(refusedWrites.element().message());
    while (!refusedWrites.isEmpty()) {
      RefusedWrite refusedWrite = refusedWrites.element();
      Rows rows = refusedWrite.rows();
      WriteFuture write =
          table.startValueWrite(handle, rows.operation(), rows.columns(), rows.values());
      retainedByteCount += rows.values().getByteCount();
      pendingWrites.add(new PendingWrite(write, refusedWrite.callbacksByRowIndex(), false, rows));
      refusedWrites.remove();
    }
  }
}
