package nyala.flink;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.types.RowKind;

/** The changes of one primary key that no later change has superseded. Part of a checkpoint. */
final class KeyChanges implements Serializable {
  private static final long serialVersionUID = 1;

  /** In arrival order. One that precedes the retraction has a higher version than it. */
  final ArrayList<Object[]> rows = new ArrayList<>(1);

  /** The last retracted row with the highest version, or null. */
  @SuppressWarnings("serial") // Every value of a column is serializable.
  Object[] retraction;

  RowKind retractionKind;

  /** Whether the retraction waits for another checkpoint, in case its new row follows. */
  boolean isPostponed;

  /** The number of consecutive checkpoints that have postponed a retraction of this key. */
  transient int postponementCount;

  /** Returns a copy whose rows have only the values at {@code indexes}. */
  KeyChanges selectValues(List<Integer> indexes) {
    KeyChanges copy = new KeyChanges();
    rows.forEach(row -> copy.rows.add(selectRowValues(row, indexes)));
    copy.retraction = retraction == null ? null : selectRowValues(retraction, indexes);
    copy.retractionKind = retractionKind;
    return copy;
  }

  private static Object[] selectRowValues(Object[] row, List<Integer> indexes) {
    return indexes.stream().map(index -> row[index]).toArray();
  }
}
