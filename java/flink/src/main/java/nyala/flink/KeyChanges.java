package nyala.flink;

import java.io.Serializable;
import java.util.ArrayList;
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
}
