package nyala.client;

import java.lang.ref.Cleaner;
import java.util.function.LongConsumer;

/** Owns a native object, and frees it once it is closed or unreachable and no call uses it. */
final class Handle implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  private final long address;
  private final Cleaner.Cleanable cleanable;
  private int callCount;
  private boolean isClosed;
  private boolean isClosedByClient;

  Handle(long address, LongConsumer free) {
    this.address = address;
    cleanable = CLEANER.register(this, () -> free.accept(address));
  }

  synchronized void checkOpen() {
    if (isClosedByClient) {
      throw new NyalaException(NyalaException.Code.OTHER, "the client was closed");
    }
    if (isClosed) {
      throw new IllegalStateException("the client, writer or scanner is closed");
    }
  }

  synchronized long acquireAddress() {
    checkOpen();
    callCount++;
    return address;
  }

  synchronized void releaseAddress() {
    if (--callCount == 0 && isClosed) {
      cleanable.clean();
    }
  }

  /** Later calls fail as those do that the client's closing interrupts. */
  synchronized void closeWithClient() {
    isClosedByClient = !isClosed;
    close();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (callCount == 0) {
      cleanable.clean();
    }
  }
}
