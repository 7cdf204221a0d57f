package nyala.client;

import static nyala.client.NativeApi.getOutput;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Reads and writes one table, through its alterations and renames. Thread-safe. */
public final class Table {
  private final Handle handle;
  private final DependentHandles dependents;
  private final long timeoutMillis;

  Table(long address, long timeoutMillis, DependentHandles dependents) {
    handle = dependents.addHandle(new Handle(address, NativeApi::freeTable));
    this.dependents = dependents;
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns the number that identifies this table in its cluster, also after a rename. */
  public long getId() {
    try (Arena arena = new Arena()) {
      return NativeApi.getTableId(arena.addHandle(handle));
    }
  }

  /** Returns the columns in the latest version that this client has seen. */
  public Schema getSchema() {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      return ArrowMemory.importSchema(schema -> NativeApi.exportTableSchema(table, schema));
    }
  }

  /** Returns the names of the key columns, in key order. */
  public List<String> getPrimaryKey() {
    try (Arena arena = new Arena()) {
      return ValueList.takeValues(NativeApi.getPrimaryKey(arena.addHandle(handle)), String.class);
    }
  }

  /** Returns the names in {@link #getSchema}, without the need for Arrow. */
  public List<String> getColumnNames() {
    try (Arena arena = new Arena()) {
      return ValueList.takeValues(NativeApi.getColumnNames(arena.addHandle(handle)), String.class);
    }
  }

  /** Maps each column's name to its ID. A rename keeps the ID, and no other column ever gets it. */
  public Map<String, Long> getColumnIds() {
    try (Arena arena = new Arena()) {
      List<Object> values = ValueList.takeValues(NativeApi.getColumnIds(arena.addHandle(handle)));
      Map<String, Long> idsByName = new LinkedHashMap<>();
      for (int index = 0; index < values.size(); index += 2) {
        idsByName.put((String) values.get(index), (Long) values.get(index + 1));
      }
      return idsByName;
    }
  }

  public Optional<String> getVersionColumn() {
    try (Arena arena = new Arena()) {
      long names = NativeApi.getVersionColumn(arena.addHandle(handle));
      return ValueList.takeValues(names, String.class).stream().findFirst();
    }
  }

  public List<String> getAtomicKeyColumns() {
    try (Arena arena = new Arena()) {
      long names = NativeApi.getAtomicKeyColumns(arena.addHandle(handle));
      return ValueList.takeValues(names, String.class);
    }
  }

  /** Returns why an upsert would reject the values of one of {@code rows}. Sends no request. */
  public Optional<String> findInvalidValue(List<String> columns, List<Object[]> rows) {
    ValueList list = new ValueList();
    for (Object[] values : rows) {
      checkValueCount(columns, values);
      list.addAll(values);
    }
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long error = NativeApi.validateValues(table, arena.addNames(columns), list.copyTo(arena));
      return error == 0
          ? Optional.empty()
          : Optional.of(NativeApi.convertError(error).getMessage());
    }
  }

  /** Applies all steps of the alteration, or none. */
  public void alter(TableAlteration alteration) {
    try (Arena arena = new Arena()) {
      long steps = alteration.copyTo(arena);
      NativeApi.throwIfError(NativeApi.alterTable(arena.addHandle(handle), steps, timeoutMillis));
    }
  }

  /**
   * Splits the tablet that has these values of the key columns, so that they are the first key of a
   * tablet. Idempotent. If the table has atomic key columns, only those count, and they suffice.
   */
  public void splitTablet(Object... key) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long keyList = arena.addValues(Arrays.asList(key));
      NativeApi.throwIfError(NativeApi.splitTablet(table, keyList, timeoutMillis));
    }
  }

  /** Writes the rows, each atomically. Returns or throws as {@link WriteFuture#get} does. */
  public long writeBatch(Operation operation, VectorSchemaRoot rows) {
    try (Handle writer = createWriterHandle()) {
      return startBatchWrite(writer, operation, rows).get();
    } catch (OutcomeUnknownException error) {
      rows.clear(); // The write continues, so its buffers must not be overwritten.
      throw error;
    }
  }

  /** Writes one row. Returns or throws as {@link WriteFuture#get} does. */
  public long writeRow(Operation operation, List<String> columns, Object... values) {
    checkValueCount(columns, values);
    ValueList list = new ValueList();
    list.addAll(values);
    try (Handle writer = createWriterHandle()) {
      return startValueWrite(writer, operation, List.copyOf(columns), list).get();
    }
  }

  /** Writes the rows, each atomically. Returns or throws as {@link WriteFuture#getResult} does. */
  public WriteResult write(RowOperation operation) {
    try (Handle writer = createWriterHandle()) {
      return startWrite(writer, operation).getResult();
    }
  }

  /**
   * Applies all rows, in order and at one timestamp, or none. They must be equal in the atomic key
   * columns. Row indexes count across the operations. If one row is rejected, the others get {@link
   * RowError.Code#NOT_WRITTEN}.
   */
  public WriteResult writeAtomically(List<RowOperation> operations) {
    try (Handle writer = createWriterHandle()) {
      return startAtomicWrite(writer, operations).getResult();
    }
  }

  public Writer createWriter() {
    return createWriter(error -> false);
  }

  /**
   * The writer passes each rejected row to {@code isTolerated}, and throws only for the others. It
   * always throws for {@link RowError.Code#NOT_WRITTEN}, except in an atomic write, where only the
   * row that has caused the rejection counts.
   */
  public Writer createWriter(Predicate<RowError> isTolerated) {
    return new Writer(this, dependents.addHandle(createWriterHandle()), isTolerated);
  }

  /**
   * A delete of this writer fails if its tablet has another column than {@code deletableColumns},
   * also one that is added while the delete is in flight.
   */
  public Writer createWriter(Predicate<RowError> isTolerated, List<String> deletableColumns) {
    NativeApi.checkMinimum("the size of deletableColumns", deletableColumns.size(), 1);
    try (Arena arena = new Arena()) {
      long writer =
          NativeApi.createRestrictedWriter(
              arena.addHandle(handle), arena.addNames(deletableColumns));
      return new Writer(
          this, dependents.addHandle(new Handle(writer, NativeApi::freeWriter)), isTolerated);
    }
  }

  /** Reads the row with these values of the key columns, linearizably. */
  public Optional<Map<String, Object>> getRow(Object... key) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long keyList = arena.addValues(Arrays.asList(key));
      List<Object> values =
          ValueList.takeValues(
              getOutput(list -> NativeApi.getRow(table, keyList, timeoutMillis, list)));
      Map<String, Object> row = new LinkedHashMap<>();
      for (int index = 0; index < values.size(); index += 2) {
        row.put((String) values.get(index), values.get(index + 1));
      }
      return row.isEmpty() ? Optional.empty() : Optional.of(row);
    }
  }

  /** Starts to read one snapshot from all servers in parallel. */
  public Scanner openScan(ScanOptions options) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long nativeOptions = options.copyTo(arena);
      return new Scanner(
          getOutput(scanner -> NativeApi.openScan(table, nativeOptions, timeoutMillis, scanner)));
    }
  }

  /**
   * Returns a snapshot timestamp that covers the acknowledged writes of the rows that satisfy
   * {@code condition}, or of all rows if that is null.
   */
  public long readLatestTimestamp(Condition condition) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long options =
          new ScanOptions().setColumns().setCondition(condition).setLimit(0).copyTo(arena);
      long scanner = getOutput(output -> NativeApi.openScan(table, options, timeoutMillis, output));
      arena.runOnClose(() -> NativeApi.freeScanner(scanner));
      return NativeApi.getScanTimestamp(scanner);
    }
  }

  /**
   * For connectors. Stores the client's task attempt in the first tablet of the last range, or of
   * all ranges, without writing a row. Returns false if one of those has a superseding attempt.
   */
  public boolean recordTaskAttempt(boolean inAllRanges) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      NativeApi.throwIfError(
          NativeApi.recordTaskAttempt(table, inAllRanges ? 1 : 0, timeoutMillis));
      return true;
    } catch (NyalaException error) {
      if (TaskAttempt.isSupersededMessage(error.getMessage())) {
        return false;
      }
      throw error;
    }
  }

  /** Splits one snapshot scan by tablet, for {@link Client#openScanToken} in any process. */
  public List<byte[]> createScanTokens(ScanOptions options) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long nativeOptions = options.copyTo(arena);
      long tokens =
          getOutput(list -> NativeApi.createScanTokens(table, nativeOptions, timeoutMillis, list));
      return ValueList.takeValues(tokens, byte[].class);
    }
  }

  /** Starts to follow every version that a snapshot can see after a timestamp or a cursor. */
  public ChangeStream streamChanges(ChangeStreamOptions options) {
    try (Arena arena = new Arena()) {
      long table = arena.addHandle(handle);
      long nativeOptions = options.copyTo(arena);
      long stream =
          getOutput(output -> NativeApi.streamChanges(table, nativeOptions, timeoutMillis, output));
      return new ChangeStream(stream, timeoutMillis, dependents);
    }
  }

  static void checkValueCount(List<String> columns, Object[] values) {
    if (values.length != columns.size() || values.length == 0) {
      throw new IllegalArgumentException(
          "a row has " + values.length + " values for the columns " + columns);
    }
  }

  WriteFuture startBatchWrite(Handle writerHandle, Operation operation, VectorSchemaRoot rows) {
    try (Arena arena = new Arena()) {
      long writer = arena.addHandle(writerHandle);
      long schema = ArrowMemory.exportFields(rows.getSchema().getFields(), arena);
      long array = ArrowMemory.exportRows(rows, arena);
      int code = operation.nativeCode;
      return new WriteFuture(
          getOutput(
              write -> NativeApi.writeArrow(writer, code, schema, array, timeoutMillis, write)));
    }
  }

  WriteFuture startWrite(Handle writerHandle, RowOperation operation) {
    try (Arena arena = new Arena()) {
      long writer = arena.addHandle(writerHandle);
      long address = operation.copyTo(arena);
      return new WriteFuture(
          getOutput(write -> NativeApi.writeOperation(writer, address, timeoutMillis, write)));
    }
  }

  WriteFuture startAtomicWrite(Handle writerHandle, List<RowOperation> operations) {
    try (Arena arena = new Arena()) {
      long writer = arena.addHandle(writerHandle);
      long address = arena.addPointers(List.copyOf(operations), each -> each.copyTo(arena));
      return new WriteFuture(
          getOutput(write -> NativeApi.writeAtomically(writer, address, timeoutMillis, write)));
    }
  }

  WriteFuture startValueWrite(
      Handle writerHandle, Operation operation, List<String> columns, ValueList values) {
    try (Arena arena = new Arena()) {
      long writer = arena.addHandle(writerHandle);
      long names = arena.addNames(columns);
      long list = values.copyTo(arena);
      int code = operation.nativeCode;
      return new WriteFuture(
          getOutput(
              write -> NativeApi.writeValues(writer, code, names, list, timeoutMillis, write)));
    }
  }

  /**
   * A blocking write has a writer of its own, because a shared one waits for capacity without a
   * timeout.
   */
  private Handle createWriterHandle() {
    try (Arena arena = new Arena()) {
      return new Handle(NativeApi.createWriter(arena.addHandle(handle)), NativeApi::freeWriter);
    }
  }
}
