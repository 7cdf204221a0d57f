package nyala.client;

import java.io.Serializable;

/** Why the row at {@code index} of a write was rejected. */
public record RowError(long index, Code code, String message) implements Serializable {
  /** The kind of rejection, in the order of NyalaRowErrorCode. */
  public enum Code {
    KEY_EXISTS,
    KEY_NOT_FOUND,
    INVALID_VALUE,
    NO_RANGE,
    /**
     * The row may be valid: the write failed after other rows were applied, or another row of its
     * atomic write was rejected.
     */
    NOT_WRITTEN,
    CONDITION_FAILED
  }
}
