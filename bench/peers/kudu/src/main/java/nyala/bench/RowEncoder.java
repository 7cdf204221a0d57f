package nyala.bench;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.apache.kudu.Schema;
import org.apache.kudu.Type;
import org.apache.kudu.client.RowResult;

/** Collects scanned rows in the columnar form of a response. */
final class RowEncoder {
  private final Type[] types;
  private final ByteBuffer[] offsets;
  private final ByteBuffer[] data;
  private int rowCount;

  RowEncoder(Schema schema, int rowCapacity) {
    types = schema.getColumns().stream().map(column -> column.getType()).toArray(Type[]::new);
    offsets = new ByteBuffer[types.length];
    data = new ByteBuffer[types.length];
    for (int column = 0; column < types.length; column++) {
      boolean hasOffsets = !types[column].isFixedSize();
      offsets[column] = allocateBuffer(hasOffsets ? (rowCapacity + 1) * Integer.BYTES : 0);
      data[column] = allocateBuffer(rowCapacity * types[column].getSize(null));
      if (hasOffsets) {
        offsets[column].putInt(0);
      }
    }
  }

  static int alignSize(int size) {
    return (size + 3) / 4 * 4;
  }

  int getRowCount() {
    return rowCount;
  }

  int getColumnCount() {
    return types.length;
  }

  void addRow(RowResult row) {
    rowCount++;
    for (int column = 0; column < types.length; column++) {
      switch (types[column]) {
        case INT32 -> data[column].putInt(row.getInt(column));
        case DOUBLE -> data[column].putDouble(row.getDouble(column));
        case STRING -> addBytes(column, row.getString(column).getBytes(StandardCharsets.UTF_8));
        case BINARY -> addBytes(column, row.getBinaryCopy(column));
        default -> data[column].putLong(row.getLong(column));
      }
    }
  }

  byte[] encodeBody() {
    int size = 0;
    for (int column = 0; column < types.length; column++) {
      size += offsets[column].position() + alignSize(data[column].position());
    }
    ByteBuffer body = ByteBuffer.allocate(size);
    for (int column = 0; column < types.length; column++) {
      body.put(offsets[column].flip()).put(data[column].flip());
      body.position(alignSize(body.position()));
    }
    return body.array();
  }

  private void addBytes(int column, byte[] bytes) {
    if (data[column].remaining() < bytes.length) {
      data[column] =
          allocateBuffer(2 * data[column].capacity() + bytes.length).put(data[column].flip());
    }
    offsets[column].putInt(data[column].put(bytes).position());
  }

  private static ByteBuffer allocateBuffer(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }
}
