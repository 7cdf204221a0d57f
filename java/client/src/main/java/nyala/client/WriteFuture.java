package nyala.client;

import static nyala.client.NativeApi.getOutput;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The result of a write that is in progress. Thread-safe. */
public final class WriteFuture {
  private static final long INTERRUPT_CHECK_MILLIS = 100;

  private final Handle handle;
  private volatile Result result;

  private record Result(
      long timestamp, List<Long> ignoredRows, List<RowError> rowErrors, NyalaException error) {}

  WriteFuture(long address) {
    handle = new Handle(address, NativeApi::freeWrite);
  }

  public boolean isDone() {
    return pollResult(0) != null;
  }

  /**
   * Waits until every row is on the disks of a majority.
   *
   * @return a timestamp at which a scan includes the rows
   * @throws RowErrorsException if rows were rejected
   * @throws OutcomeUnknownException after the timeout, or if the thread is interrupted
   */
  public long get() {
    while (pollResult(INTERRUPT_CHECK_MILLIS) == null) {
      if (Thread.currentThread().isInterrupted()) {
        throw new OutcomeUnknownException("the wait for a write was interrupted", this, true);
      }
    }
    if (result.error() != null) {
      throw result.error();
    }
    return result.timestamp();
  }

  /** Like {@link #get}, with the whole result. */
  public WriteResult getResult() {
    return new WriteResult(get(), result.ignoredRows());
  }

  /** Requires a result. Unlike the exception, it also has the errors if no row was applied. */
  List<RowError> getRowErrors() {
    return result.rowErrors();
  }

  WriteResult retry(Duration timeout) {
    if (!isDone() || !(result.error() instanceof OutcomeUnknownException)) {
      return getResult();
    }
    try (Arena arena = new Arena()) {
      long write = arena.addHandle(handle);
      long timeoutMillis = NativeApi.toMillis(timeout);
      return new WriteFuture(getOutput(retry -> NativeApi.retryWrite(write, timeoutMillis, retry)))
          .getResult();
    }
  }

  private Result pollResult(long waitMillis) {
    try (Arena arena = new Arena()) {
      long write;
      synchronized (this) {
        if (result != null) {
          return result;
        }
        write = arena.addHandle(handle);
      }
      return NativeApi.waitForWrite(write, waitMillis) == 0 ? null : storeResult(write);
    }
  }

  private synchronized Result storeResult(long write) {
    long[] timestamp = new long[1];
    long nativeError = NativeApi.getWriteResult(write, timestamp);
    NyalaException error = nativeError == 0 ? null : NativeApi.convertError(nativeError);
    List<Long> ignoredRows = ValueList.takeValues(NativeApi.listIgnoredRows(write), Long.class);
    List<RowError> rowErrors = error == null ? List.of() : readRowErrors(write);
    if (error != null && error.getCode() == NyalaException.Code.ROW_ERRORS) {
      error = new RowErrorsException(error.getMessage(), timestamp[0], rowErrors, ignoredRows);
    }
    if (error != null && error.getCode() == NyalaException.Code.OUTCOME_UNKNOWN) {
      error =
          new OutcomeUnknownException(
              error.getMessage(), this, NativeApi.canRetryWrite(write) != 0);
    } else {
      handle.close();
    }
    result = new Result(timestamp[0], ignoredRows, rowErrors, error);
    return result;
  }

  private static List<RowError> readRowErrors(long write) {
    List<RowError> errors = new ArrayList<>();
    Iterator<Object> values = ValueList.takeValues(NativeApi.listRowErrors(write)).iterator();
    while (values.hasNext()) {
      long index = (Long) values.next();
      RowError.Code code = RowError.Code.values()[((Long) values.next()).intValue()];
      errors.add(new RowError(index, code, (String) values.next()));
    }
    return errors;
  }
}
