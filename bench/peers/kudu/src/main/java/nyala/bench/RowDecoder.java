package nyala.bench;

import java.nio.ByteBuffer;
import org.apache.kudu.Schema;
import org.apache.kudu.Type;
import org.apache.kudu.client.PartialRow;

/** Reads the columnar rows of a request. */
final class RowDecoder {
  private final ByteBuffer body;
  private final int rowCount;
  private final Type[] types;
  private final int[] offsetsPositions;
  private final int[] dataPositions;

  RowDecoder(Schema schema, Request request) {
    body = request.body();
    rowCount = (int) request.getLong("row_count");
    types = new Type[(int) request.getLong("column_count")];
    offsetsPositions = new int[types.length];
    dataPositions = new int[types.length];
    int position = 0;
    for (int column = 0; column < types.length; column++) {
      types[column] = schema.getColumnByIndex(column).getType();
      int dataSize = rowCount * types[column].getSize(null);
      if (!types[column].isFixedSize()) {
        offsetsPositions[column] = position;
        position += (rowCount + 1) * Integer.BYTES;
        dataSize = body.getInt(position - Integer.BYTES);
      }
      dataPositions[column] = position;
      position += RowEncoder.alignSize(dataSize);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  void fillRow(int rowIndex, PartialRow row) {
    for (int column = 0; column < types.length; column++) {
      int position = dataPositions[column] + rowIndex * types[column].getSize(null);
      switch (types[column]) {
        case INT32 -> row.addInt(column, body.getInt(position));
        case DOUBLE -> row.addDouble(column, body.getDouble(position));
        case STRING -> row.addStringUtf8(column, getBytes(column, rowIndex));
        case BINARY -> row.addBinary(column, getBytes(column, rowIndex));
        default -> row.addLong(column, body.getLong(position));
      }
    }
  }

  private byte[] getBytes(int column, int rowIndex) {
    int position = offsetsPositions[column] + rowIndex * Integer.BYTES;
    int start = body.getInt(position);
    byte[] bytes = new byte[body.getInt(position + Integer.BYTES) - start];
    body.get(dataPositions[column] + start, bytes);
    return bytes;
  }
}
