package nyala.client;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Keeps the arguments of a native call alive. Each method returns an address, and 0 for null. */
final class Arena implements AutoCloseable {
  private final List<Runnable> releaseActions = new ArrayList<>();

  long addHandle(Handle handle) {
    long address = handle.acquireAddress();
    runOnClose(handle::releaseAddress);
    return address;
  }

  long allocateBytes(long byteCount) {
    long address = Native.malloc(Math.max(byteCount, 1));
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes of native memory");
    }
    runOnClose(() -> Native.free(address));
    return address;
  }

  /** Every field of the C interface's option structs has 8 bytes. */
  long addStruct(long... fields) {
    long address = allocateBytes((long) Long.BYTES * fields.length);
    new Pointer(address).write(0, fields, 0, fields.length);
    return address;
  }

  long addText(String text) {
    if (text == null) {
      return 0;
    }
    if (text.indexOf('\0') >= 0) {
      throw new IllegalArgumentException("a name cannot hold a null character: " + text);
    }
    byte[] bytes = ValueList.encodeText(text + '\0');
    long address = allocateBytes(bytes.length);
    new Pointer(address).write(0, bytes, 0, bytes.length);
    return address;
  }

  /** Adds an array of pointers that ends with null. */
  <T> long addPointers(List<T> elements, ToLongFunction<T> addElement) {
    if (elements == null) {
      return 0;
    }
    long[] addresses = new long[elements.size() + 1];
    for (int index = 0; index < elements.size(); index++) {
      addresses[index] = addElement.applyAsLong(elements.get(index));
    }
    return addStruct(addresses);
  }

  long addNames(List<String> names) {
    return addPointers(names, this::addText);
  }

  long addValues(List<?> values) {
    ValueList list = new ValueList();
    list.addAll(values.toArray());
    return list.copyTo(this);
  }

  void runOnClose(Runnable action) {
    releaseActions.add(action);
  }

  @Override
  public void close() {
    releaseActions.forEach(Runnable::run);
  }
}
