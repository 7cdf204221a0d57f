package nyala.spark;

import java.io.Serializable;
import java.time.LocalDate;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nyala.client.Client;
import nyala.client.Operation;
import nyala.client.RowError;
import nyala.client.SharedFence;
import nyala.client.Table;
import nyala.client.TaskAttempt;
import nyala.client.Writer;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.unsafe.types.UTF8String;

/** Writes the rows of one task. Has its own client, whose closing ends a failed task's retries. */
final class RowWriter implements DataWriter<InternalRow> {
  /**
   * The part of a {@link TaskAttempt} that all tasks of a write share.
   *
   * @param writeId names the write's {@link WriteEndpoint}, or is 0 if it has none
   * @param sharedTimestamp orders the write in the {@link SharedFence}, or is 0
   */
  record JobToken(
      long writeId,
      long jobId,
      long schedulerId,
      long startTimestamp,
      long sharedTimestamp,
      boolean isSpeculative)
      implements Serializable {
    /** A speculative attempt runs beside the original one, so neither may fence the other. */
    TaskAttempt createAttempt(int partitionId) {
      // Each attempt of a stage numbers the attempts of its tasks from 0.
      TaskContext task = TaskContext.get();
      long attemptNumber =
          ((long) task.stageAttemptNumber() << Integer.SIZE) + task.attemptNumber();
      return new TaskAttempt(
          jobId, schedulerId, startTimestamp, partitionId, isSpeculative ? 0 : attemptNumber);
    }
  }

  /** Writes the fields at {@code fieldIndexes}. */
  record Factory(
      TableAddress table,
      WriteTarget target,
      StructType rowType,
      List<Integer> fieldIndexes,
      Operation operation,
      boolean checksRetries,
      JobToken jobToken)
      implements DataWriterFactory, StreamingDataWriterFactory {
    Factory {
      Stream.of(rowType.fields()).forEach(RowWriter::createConverter); // Fails on the driver.
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
      return new RowWriter(this, partitionId);
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId, long epochId) {
      return new RowWriter(this, partitionId);
    }
  }

  record Flushed(long taskIndex) implements WriterCommitMessage {}

  private final Factory factory;
  private final TaskAttempt attempt;
  private final StructField[] fields;
  private final List<UnaryOperator<Object>> converters;
  private final RetryCheck retryCheck; // May be null.
  private Client client;
  private Table table;
  private Writer writer;

  private RowWriter(Factory factory, int partitionId) {
    this.factory = factory;
    attempt = factory.jobToken().createAttempt(partitionId);
    fields =
        factory.fieldIndexes().stream()
            .map(index -> factory.rowType().fields()[index])
            .toArray(StructField[]::new);
    converters = Stream.of(fields).map(RowWriter::createConverter).toList();
    long writeId = factory.jobToken().writeId();
    TaskContext task = TaskContext.get();
    boolean isRetry = task.attemptNumber() > 0 || task.stageAttemptNumber() > 0;
    long[] earlierHashes =
        writeId != 0 && isRetry ? WriteEndpoint.confirmAttempt(writeId, attempt) : new long[0];
    retryCheck =
        writeId != 0 && factory.checksRetries()
            ? new RetryCheck(writeId, attempt, factory.target().keyIndexes(), earlierHashes)
            : null;
  }

  @Override
  public void write(InternalRow row) {
    if (writer == null) {
      openWriter();
    }
    Object[] values = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      int fieldIndex = factory.fieldIndexes().get(index);
      if (!row.isNullAt(fieldIndex)) {
        values[index] = converters.get(index).apply(row.get(fieldIndex, fields[index].dataType()));
      }
    }
    writer.writeRow(factory.operation(), factory.target().columns(), values);
    if (retryCheck != null) {
      retryCheck.addRow(values);
    }
  }

  @Override
  public WriterCommitMessage commit() {
    if (retryCheck != null) {
      retryCheck.checkEarlierKeys(factory.table().name());
    }
    if (writer != null) {
      writer.close();
      factory.target().checkIds(table, factory.table().name());
    }
    return new Flushed(attempt.taskIndex());
  }

  @Override
  public void abort() {
    close();
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private void openWriter() {
    client = Client.connect(factory.table().clientOptions());
    table = client.openTable(factory.table().name());
    factory.target().checkIds(table, factory.table().name());
    writer = table.createWriter(this::isReplayError);
    if (retryCheck != null) {
      writer.setSendListener(retryCheck::reportSample);
    }
    JobToken token = factory.jobToken();
    if (token.sharedTimestamp() == 0) {
      client.setTaskAttempt(attempt);
      return;
    }
    Runnable confirmAttempt = () -> WriteEndpoint.confirmAttempt(token.writeId(), attempt);
    long schedulerId = token.writeId();
    long startTimestamp = token.sharedTimestamp();
    if (attempt.attemptNumber() > 0) {
      // The driver has confirmed no earlier attempt since the constructor announced this one.
      schedulerId = SharedFence.generateId();
      startTimestamp = table.readLatestTimestamp(null);
      confirmAttempt.run();
    }
    SharedFence.fenceWriter(client, table, writer, schedulerId, startTimestamp, confirmAttempt);
  }

  private boolean isReplayError(RowError error) {
    boolean isRowMissing =
        error.code() == RowError.Code.KEY_NOT_FOUND || error.code() == RowError.Code.NO_RANGE;
    return error.code() == RowError.Code.KEY_EXISTS
        || (isRowMissing && factory.operation() == Operation.DELETE);
  }

  private static UnaryOperator<Object> createConverter(StructField field) {
    DataType type = field.dataType();
    if (type instanceof StringType) {
      return value -> ((UTF8String) value).getBytes();
    } else if (type instanceof DecimalType) {
      return value -> ((Decimal) value).toJavaBigDecimal();
    } else if (type instanceof DateType) {
      return value -> LocalDate.ofEpochDay((Integer) value);
    } else if (type instanceof TimestampType) {
      return value -> DateTimeUtils.microsToInstant((Long) value);
    } else if (type instanceof TimestampNTZType) {
      return value -> DateTimeUtils.microsToLocalDateTime((Long) value);
    } else if (type instanceof NumericType
        || type instanceof BooleanType
        || type instanceof BinaryType
        || type instanceof NullType) {
      return value -> value;
    }
    throw new IllegalArgumentException("Nyala has no type for column " + field.toDDL());
  }
}
