package nyala.spark;

import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import nyala.client.Operation;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Rows become visible as tasks write them, so the driver has nothing to commit or to undo. */
record NyalaWrite(RowWriter.Factory factory) implements Write, BatchWrite, StreamingWrite {
  // Spark may run a task twice, so every operation must be idempotent.
  private static final Map<String, Operation> OPERATIONS =
      Map.of(
          "upsert",
          Operation.UPSERT,
          "insert_ignore",
          Operation.INSERT,
          "update",
          Operation.UPDATE,
          "delete",
          Operation.DELETE);

  static NyalaWrite create(StructType rowType, CaseInsensitiveStringMap options) {
    String name = options.getOrDefault("operation", "upsert");
    Operation operation = OPERATIONS.get(name.toLowerCase(Locale.ROOT));
    if (operation == null) {
      throw new IllegalArgumentException(
          "the option operation is '"
              + name
              + "', but must be one of "
              + new TreeSet<>(OPERATIONS.keySet()));
    }
    return new NyalaWrite(
        new RowWriter.Factory(TableAddress.parseOptions(options), rowType, operation));
  }

  @Override
  public BatchWrite toBatch() {
    return this;
  }

  @Override
  public StreamingWrite toStreaming() {
    return this;
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    return factory;
  }

  @Override
  public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
    return factory;
  }

  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {}

  @Override
  public void commit(long epochId, WriterCommitMessage[] messages) {}

  @Override
  public void abort(WriterCommitMessage[] messages) {}

  @Override
  public void abort(long epochId, WriterCommitMessage[] messages) {}
}
