package nyala.client;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * The handles of a client's tables and writers. Each keeps the client's thread until it is freed.
 */
final class DependentHandles {
  private final Set<Handle> handles = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean isClientClosed;

  /** Returns {@code handle}. */
  synchronized Handle addHandle(Handle handle) {
    if (isClientClosed) {
      handle.closeWithClient();
    } else {
      handles.add(handle);
    }
    return handle;
  }

  synchronized void closeHandles() {
    isClientClosed = true;
    handles.forEach(Handle::closeWithClient);
    handles.clear();
  }
}
