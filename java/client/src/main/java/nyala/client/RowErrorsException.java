package nyala.client;

import java.util.List;

/** Some rows of a write were rejected. All others are applied. */
public final class RowErrorsException extends NyalaException {
  private static final long serialVersionUID = 1;

  private final long timestamp;
  private final RowError[] errors;
  private final Long[] ignoredRows;

  RowErrorsException(
      String message, long timestamp, List<RowError> errors, List<Long> ignoredRows) {
    super(Code.ROW_ERRORS, message);
    this.timestamp = timestamp;
    this.errors = errors.toArray(RowError[]::new);
    this.ignoredRows = ignoredRows.toArray(Long[]::new);
  }

  /** Returns a timestamp at which a scan includes the applied rows. */
  public long getTimestamp() {
    return timestamp;
  }

  public List<RowError> getErrors() {
    return List.of(errors);
  }

  /** Returns the indexes of the rows that the version column has ignored. */
  public List<Long> getIgnoredRows() {
    return List.of(ignoredRows);
  }
}
