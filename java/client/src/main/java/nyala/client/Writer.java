package nyala.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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

  private record PendingWrite(
      WriteFuture future, Map<Long, Runnable> callbacksByRowIndex, boolean isAtomic) {}

  private final Table table;
  private final Handle handle;
  private final Predicate<RowError> isTolerated;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final ValueList bufferedValues = new ValueList();
  private Operation bufferedOperation;
  private List<String> bufferedColumns;
  private Map<Long, Runnable> bufferedCallbacks = new HashMap<>();
  private long bufferedRowCount;

  Writer(Table table, Handle handle, Predicate<RowError> isTolerated) {
    this.table = table;
    this.handle = handle;
    this.isTolerated = isTolerated;
  }

  /** Starts to write a batch. Takes its buffers without a copy, and leaves {@code rows} empty. */
  public WriteFuture writeBatch(Operation operation, VectorSchemaRoot rows) {
    sendBufferedRows();
    WriteFuture write = table.startBatchWrite(handle, operation, rows);
    pendingWrites.add(new PendingWrite(write, Map.of(), false));
    rows.clear();
    return write;
  }

  /** Starts {@link Table#write}. */
  public WriteFuture write(RowOperation operation) {
    sendBufferedRows();
    WriteFuture write = table.startWrite(handle, operation);
    pendingWrites.add(new PendingWrite(write, Map.of(), false));
    return write;
  }

  /** Starts {@link Table#writeAtomically}. */
  public WriteFuture writeAtomically(List<RowOperation> operations) {
    sendBufferedRows();
    WriteFuture write = table.startAtomicWrite(handle, operations);
    pendingWrites.add(new PendingWrite(write, Map.of(), true));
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
    while (!pendingWrites.isEmpty() && pendingWrites.element().future().isDone()) {
      finishOldestWrite();
    }
    startBufferedWrite();
  }

  /** Waits until all earlier rows are durable. Throws the first failure, after waiting for all. */
  public void flush() {
    startBufferedWrite();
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

  /** Calls {@link #flush}. To abandon the writes instead, close the client. */
  @Override
  public void close() {
    try (handle) {
      flush();
    }
  }

  private void startBufferedWrite() {
    if (bufferedValues.getByteCount() > 0) {
      WriteFuture write =
          table.startValueWrite(handle, bufferedOperation, bufferedColumns, bufferedValues);
      pendingWrites.add(new PendingWrite(write, bufferedCallbacks, false));
      bufferedValues.clear();
      bufferedCallbacks = new HashMap<>();
      bufferedRowCount = 0;
    }
  }

  private void finishOldestWrite() {
    WriteFuture write = pendingWrites.element().future();
    try {
      write.get();
    } catch (RowErrorsException exception) {
      Map<Long, Runnable> callbacks = pendingWrites.element().callbacksByRowIndex();
      exception.getErrors().forEach(error -> callbacks.getOrDefault(error.index(), () -> {}).run());
      boolean isAtomic = pendingWrites.element().isAtomic();
      List<RowError> errors =
          exception.getErrors().stream()
              .filter(
                  error ->
                      error.code() == RowError.Code.NOT_WRITTEN
                          ? !isAtomic
                          : !isTolerated.test(error))
              .toList();
      if (!errors.isEmpty()) {
        String message =
            errors.size() + " rows were rejected; the first: " + errors.get(0).message();
        throw new RowErrorsException(
            message, exception.getTimestamp(), errors, exception.getIgnoredRows());
      }
    } finally {
      if (write.isDone()) {
        pendingWrites.remove();
      }
    }
  }
}
