package nyala.flink;

import java.util.Locale;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.types.RowKind;

/** The values of the option {@code sink.retraction-mode}. */
enum RetractionMode {
  /** A retraction is a delete, and fails the job if a delete can lose data. */
  DELETE_IF_SAFE,
  DELETE,
  IGNORE_UPDATE_BEFORE,
  IGNORE;

  static boolean isRetraction(RowKind kind) {
    return kind == RowKind.UPDATE_BEFORE || kind == RowKind.DELETE;
  }

  /**
   * Returns whether a change of {@code kind} is written. A refusal fails the job without a restart,
   * because a replay would be refused too.
   */
  boolean acceptChange(RowKind kind, RowLayout layout) {
    if (!isRetraction(kind)) {
      return true;
    }
    if (this == DELETE_IF_SAFE && layout.dataLossCause() != null) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "the query has emitted "
                  + kind
                  + ", which may be half of an update, and a delete could then lose data, because "
                  + layout.dataLossCause()
                  + "; set 'sink.retraction-mode' to 'ignore', 'ignore-update-before' or"
                  + " 'delete'"));
    }
    return this != IGNORE && (this != IGNORE_UPDATE_BEFORE || kind == RowKind.DELETE);
  }

  /** Flink parses an option's value by this name. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
