package nyala.client;

import java.time.Duration;

/** A write may or may not be applied. */
public final class OutcomeUnknownException extends NyalaException {
  private static final long serialVersionUID = 1;

  private final transient WriteFuture write;
  private final transient boolean canRetry;

  OutcomeUnknownException(String message, WriteFuture write, boolean canRetry) {
    super(Code.OUTCOME_UNKNOWN, message);
    this.write = write;
    this.canRetry = canRetry;
  }

  /** Whether {@link #retry} may still find the outcome. If not, it stays unknown. */
  public boolean canRetry() {
    return canRetry;
  }

  /** Like {@link #retryForResult}, with only the timestamp. */
  public long retry(Duration timeout) {
    return retryForResult(timeout).timestamp();
  }

  /** Continues the write, which is still applied once. Returns or throws as {@link Table#write}. */
  public WriteResult retryForResult(Duration timeout) {
    if (write == null) {
      throw new IllegalStateException("only the process that started a write can retry it");
    }
    return write.retry(timeout);
  }
}
