package nyala.flink;

import java.util.Locale;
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

  boolean ignoresUpdateBefore() {
    return this == IGNORE || this == IGNORE_UPDATE_BEFORE;
  }

  /** Flink parses an option's value by this name. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
