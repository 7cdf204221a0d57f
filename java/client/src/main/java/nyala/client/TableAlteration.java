package nyala.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The argument of {@link Table#alter}. Drops and renames refer to the names before it. */
public final class TableAlteration extends TableSettings<TableAlteration> {
  private final List<String> droppedColumns = new ArrayList<>();
  private final List<String> renamedColumns = new ArrayList<>();
  private final List<Range> droppedRanges = new ArrayList<>();
  private boolean stopsRolling;

  /** Deletes the column's data. */
  public TableAlteration dropColumn(String name) {
    droppedColumns.add(Objects.requireNonNull(name));
    return this;
  }

  /** Key columns can be renamed too. */
  public TableAlteration renameColumn(String oldName, String newName) {
    renamedColumns.addAll(List.of(oldName, newName));
    return this;
  }

  /** Deletes the whole ranges within {@code range}, and their rows. */
  public TableAlteration dropRange(Range range) {
    droppedRanges.add(range);
    return this;
  }

  /** Removes the table's {@link RollingRanges}. */
  public TableAlteration stopRolling() {
    stopsRolling = true;
    return this;
  }

  @Override
  TableAlteration getSelf() {
    return this;
  }

  long copyTo(Arena arena) {
    return copyWithFields(
        arena,
        arena.addNames(droppedColumns),
        arena.addNames(renamedColumns),
        arena.addPointers(droppedRanges, range -> range.copyTo(arena)),
        stopsRolling ? 1 : 0);
  }
}
