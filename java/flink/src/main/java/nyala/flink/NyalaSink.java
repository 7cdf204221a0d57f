package nyala.flink;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import nyala.client.Client;
import nyala.client.ClientOptions;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableFunction;

/**
 * Writes one row per record. A checkpoint completes only when all earlier rows are durable, and a
 * restarted job writes the later ones again. See docs/flink.md.
 */
public final class NyalaSink<T> implements Sink<T>, SupportsPreWriteTopology<T> {
  static final String MINI_BATCH_ERROR_MESSAGE =
      "an updating query needs table.exec.mini-batch.enabled=false for a Nyala sink, because"
          + " a replay can merge a written row with its retraction, and never delete it";
  private static final long serialVersionUID = 1;

  final ClientOptions clientOptions;
  final String tableName;
  final Map<String, SerializableFunction<T, ?>> gettersByColumn = new LinkedHashMap<>();
  SerializableFunction<T, Boolean> deletePredicate = record -> false;
  // Set for the changelog of a SQL query, instead of deletePredicate.
  SerializableFunction<T, RowKind> rowKindGetter;
  InputProperties inputProperties = new InputProperties(false, false, false);
  int retractionTimeoutSeconds = 60;
  // A retraction occupies about 250 bytes, so the limit is about a quarter of the heap.
  int heapBytesPerRetraction = 1024;
  Set<String> declaredPrimaryKey = Set.of();
  Duration maxBufferDelay = Duration.ofMillis(100);
  boolean skipsRejectedRows;
  boolean refusesMiniBatchOperators;

  /** The table must exist when the job starts. */
  public NyalaSink(ClientOptions clientOptions, String tableName) {
    this.clientOptions = clientOptions;
    this.tableName = tableName;
  }

  /** The key columns are required. A column that is not added keeps its value. */
  public NyalaSink<T> addColumn(String name, SerializableFunction<T, ?> getValue) {
    if (gettersByColumn.putIfAbsent(name, getValue) != null) {
      throw new IllegalArgumentException("column '" + name + "' is added twice");
    }
    return this;
  }

  /** A record that satisfies {@code isDelete} deletes its row. All others are upserts. */
  public NyalaSink<T> setDeletePredicate(SerializableFunction<T, Boolean> isDelete) {
    deletePredicate = isDelete;
    return this;
  }

  /** Sets how long a row may wait for its batch to fill. */
  public NyalaSink<T> setMaxBufferDelay(Duration delay) {
    maxBufferDelay = delay;
    return this;
  }

  /** Logs and counts rows that the table rejects, instead of failing the job. */
  public NyalaSink<T> setSkipsRejectedRows(boolean skipsRejectedRows) {
    this.skipsRejectedRows = skipsRejectedRows;
    return this;
  }

  /** Adds no operator. Flink calls this with the final configuration, before it copies the sink. */
  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    if (refusesMiniBatchOperators && InputProperties.hasMiniBatchOperator(input)) {
      throw new IllegalArgumentException(
          MINI_BATCH_ERROR_MESSAGE
              + "; set it both to compile and to execute a plan, or compile an insert-only query"
              + " without a PRIMARY KEY");
    }
    inputProperties = InputProperties.inspectStream(input);
    return input;
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    Client client = Client.connect(clientOptions);
    try {
      return new NyalaSinkWriter<>(this, client, context);
    } catch (RuntimeException error) {
      client.close();
      throw error;
    }
  }
}
