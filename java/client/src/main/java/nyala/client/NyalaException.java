package nyala.client;

/** An operation has failed. The message names the table, column or server, and the cause. */
public class NyalaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The kind of failure, in the order of NyalaErrorCode. */
  public enum Code {
    OTHER,
    INVALID_ARGUMENT,
    NOT_FOUND,
    ALREADY_EXISTS,
    PERMISSION_DENIED,
    SNAPSHOT_EXPIRED,
    /** The timeout has passed. A write was not applied; DDL may still happen. */
    UNAVAILABLE,
    ROW_ERRORS,
    OUTCOME_UNKNOWN
  }

  private final Code code;

  NyalaException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
