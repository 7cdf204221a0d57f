package nyala.client;

import com.sun.jna.Native;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** The functions of nyala/c_api.h. A pointer is a long, and an output is an array of one long. */
final class NativeApi {
  static {
    Native.register(NativeApi.class, NativeLibraries.loadLibrary());
  }

  private NativeApi() {}

  /** Frees {@code error}, which is not null. */
  static NyalaException convertError(long error) {
    try {
      return new NyalaException(
          NyalaException.Code.values()[getErrorCode(error)], getErrorMessage(error));
    } finally {
      freeError(error);
    }
  }

  static void throwIfError(long error) {
    if (error != 0) {
      throw convertError(error);
    }
  }

  /** Calls a function that returns an error, and returns its output. */
  static long getOutput(ToLongFunction<long[]> function) {
    long[] output = new long[1];
    throwIfError(function.applyAsLong(output));
    return output[0];
  }

  /** In C, 0 selects a default, so a caller's 0 must not get there. */
  static long checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " must be at least " + minimum + ", not " + value);
    }
    return value;
  }

  static long toMillis(Duration duration) {
    return checkMinimum("a duration in milliseconds", duration.toMillis(), 1);
  }

  static native int getErrorCode(long error);

  static native String getErrorMessage(long error);

  static native void freeError(long error);

  static native void freeList(long list);

  static native long connect(long masters, long certificateDirectory, long[] client);

  static native void closeClient(long client);

  static native void freeClient(long client);

  static native long readClusterId(long client, long timeoutMillis, long[] clusterId);

  static native long listTables(long client, long timeoutMillis, long[] names);

  static native long dropTable(long client, long name, long timeoutMillis);

  static native long createTable(long client, long definition, long timeoutMillis, long[] table);

  static native long openTable(long client, long name, long timeoutMillis, long[] table);

  static native long alterTable(long table, long alteration, long timeoutMillis);

  static native long splitTablet(long table, long key, long timeoutMillis);

  static native long getTableId(long table);

  static native void freeTable(long table);

  static native void exportTableSchema(long table, long schema);

  static native long getPrimaryKey(long table);

  static native long getColumnNames(long table);

  static native long getColumnIds(long table);

  static native long getVersionColumn(long table);

  static native long getAtomicKeyColumns(long table);

  static native long validateValues(long table, long columns, long values);

  static native long getRow(long table, long key, long timeoutMillis, long[] row);

  static native void setConfirmedTaskAttempt(long client, long attempt, long confirmationTimestamp);

  static native long recordTaskAttempt(long table, int inAllRanges, long timeoutMillis);

  static native long createWriter(long table);

  static native long createRestrictedWriter(long table, long deletableColumns);

  static native void freeWriter(long writer);

  static native long writeArrow(
      long writer, int operation, long schema, long rows, long timeoutMillis, long[] write);

  static native long writeValues(
      long writer, int operation, long columns, long values, long timeoutMillis, long[] write);

  static native long writeOperation(long writer, long operation, long timeoutMillis, long[] write);

  static native long writeAtomically(
      long writer, long operations, long timeoutMillis, long[] write);

  static native int waitForWrite(long write, long waitMillis);

  static native long getWriteResult(long write, long[] timestamp);

  static native long listRowErrors(long write);

  static native long listIgnoredRows(long write);

  static native long retryWrite(long write, long timeoutMillis, long[] retry);

  static native int canRetryWrite(long write);

  static native void freeWrite(long write);

  static native long openScan(long table, long options, long timeoutMillis, long[] scanner);

  static native long createScanTokens(long table, long options, long timeoutMillis, long[] tokens);

  static native long openScanToken(
      long client, byte[] token, long tokenSize, long timeoutMillis, long[] scanner);

  static native long getScanTimestamp(long scanner);

  static native void exportScanSchema(long scanner, long schema);

  static native long readBatch(long scanner, long batch);

  static native void freeScanner(long scanner);

  static native long streamChanges(long table, long options, long timeoutMillis, long[] stream);

  static native long getStreamStartTimestamp(long stream);

  static native long readChanges(long stream, long timeoutMillis, long[] batch);

  static native void freeChangeStream(long stream);

  static native long listDroppedRanges(long batch, long[] ranges);

  static native long getChangeSchemaVersion(long batch);

  static native void exportChangeSchema(long batch, long schema);

  static native void exportChangeRows(long batch, long rows);

  static native long getResolvedTimestamp(long batch);

  static native long getChangeCursor(long batch);

  static native void freeChangeBatch(long batch);
}
