package nyala.bench;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** A frame from standard input. Its responses go to standard output, from any thread. */
record Request(JsonObject header, ByteBuffer body, long arrivalTimeMs) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final DataInputStream INPUT =
      new DataInputStream(
          new BufferedInputStream(new FileInputStream(FileDescriptor.in), BUFFER_BYTES));
  private static final DataOutputStream OUTPUT =
      new DataOutputStream(
          new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES));

  static Request readNext() throws IOException {
    byte[] header = new byte[Integer.reverseBytes(INPUT.readInt())];
    byte[] body = new byte[Integer.reverseBytes(INPUT.readInt())];
    INPUT.readFully(header);
    INPUT.readFully(body);
    return new Request(
        JsonParser.parseString(new String(header, StandardCharsets.UTF_8)).getAsJsonObject(),
        ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN),
        System.currentTimeMillis());
  }

  long getLong(String field) {
    return header.get(field).getAsLong();
  }

  void sendResponse(JsonObject response) {
    sendFrame(response, new byte[0]);
  }

  void sendError(Exception error) {
    String message = error.toString();
    JsonObject response = new JsonObject();
    response.addProperty("error", message.substring(0, Math.min(message.length(), 300)));
    sendResponse(response);
  }

  void sendRows(RowEncoder rows, boolean isPartial) {
    JsonObject response = new JsonObject();
    response.addProperty("row_count", rows.getRowCount());
    response.addProperty("column_count", rows.getColumnCount());
    response.addProperty("is_partial", isPartial);
    sendFrame(response, rows.encodeBody());
  }

  private void sendFrame(JsonObject response, byte[] responseBody) {
    response.add("id", header.get("id"));
    byte[] responseHeader = response.toString().getBytes(StandardCharsets.UTF_8);
    synchronized (OUTPUT) {
      try {
        OUTPUT.writeInt(Integer.reverseBytes(responseHeader.length));
        OUTPUT.writeInt(Integer.reverseBytes(responseBody.length));
        OUTPUT.write(responseHeader);
        OUTPUT.write(responseBody);
        OUTPUT.flush();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
