package nyala.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * An operation with its rows, and perhaps with expected values. See docs/conditional-writes.md. A
 * write reads a batch only until the call that starts it returns.
 */
public final class RowOperation {
  private final Operation operation;
  private final ToLongFunction<Arena> rows;
  private final ToLongFunction<Arena> expected;

  private RowOperation(
      Operation operation, ToLongFunction<Arena> rows, ToLongFunction<Arena> expected) {
    this.operation = operation;
    this.rows = rows;
    this.expected = expected;
  }

  /** The keys of {@code row} are column names. */
  public static RowOperation ofRow(Operation operation, Map<String, ?> row) {
    return new RowOperation(operation, wrapRow(row), arena -> 0);
  }

  public static RowOperation ofBatch(Operation operation, VectorSchemaRoot rows) {
    return new RowOperation(operation, wrapBatch(rows), arena -> 0);
  }

  /**
   * Returns an operation that applies a row only if the stored row has these values. A row that
   * does not exist is null in every column.
   */
  public RowOperation withExpected(Map<String, ?> values) {
    return new RowOperation(operation, rows, wrapRow(values));
  }

  /** Likewise, with one row of values for all rows, or one for each. */
  public RowOperation withExpected(VectorSchemaRoot values) {
    return new RowOperation(operation, rows, wrapBatch(values));
  }

  long copyTo(Arena arena) {
    return arena.addStruct(
        operation.nativeCode, rows.applyAsLong(arena), expected.applyAsLong(arena));
  }

  private static ToLongFunction<Arena> wrapRow(Map<String, ?> row) {
    List<String> columns = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    row.forEach(
        (column, value) -> {
          columns.add(column);
          values.add(value);
        });
    Table.checkValueCount(List.copyOf(columns), values.toArray());
    return arena -> arena.addStruct(arena.addNames(columns), arena.addValues(values), 0, 0);
  }

  private static ToLongFunction<Arena> wrapBatch(VectorSchemaRoot rows) {
    return arena ->
        arena.addStruct(
            0,
            0,
            ArrowMemory.exportFields(rows.getSchema().getFields(), arena),
            ArrowMemory.exportRows(rows, arena));
  }
}
