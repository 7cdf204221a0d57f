package nyala.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import nyala.client.Operation;
import nyala.client.SharedFence;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.datasources.v2.V2CreateTableAsSelectBaseExec;
import org.apache.spark.sql.execution.streaming.continuous.WriteToContinuousDataSourceExec;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Rows become visible as tasks write them, so the driver only has to end the write's attempts. */
final class NyalaWrite implements Write, BatchWrite, StreamingWrite {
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
  // The limit of src/tserver/write/attempt_records.h.
  private static final int MAX_FENCED_RETRY_COUNT = 4096;

  private final TableAddress table;
  private final StructType rowType;
  private final Operation operation;
  private final String writerName; // May be null.
  private final boolean checksRetries;
  private final NyalaTable destination;
  // Spark builds a write before it runs any stage of the query. 0 without a writerName.
  private final long startTimestamp;
  private final boolean hasCastValues;
  private BitSet omittedIndexes;
  private volatile WriteEndpoint endpoint; // May be null.

  private NyalaWrite(
      NyalaTable destination,
      TableAddress table,
      StructType rowType,
      Operation operation,
      String writerName,
      boolean checksRetries) {
    this.destination = destination;
    this.table = table;
    this.rowType = rowType;
    this.operation = operation;
    this.writerName = writerName;
    this.checksRetries = checksRetries;
    startTimestamp = writerName == null ? 0 : table.openTable().readLatestTimestamp(null);
    hasCastValues =
        !destination.hasQueryTypes()
            && !CallStack.containsClass(V2CreateTableAsSelectBaseExec.class);
  }

  static String getOperationName(CaseInsensitiveStringMap options) {
    return options.getOrDefault("operation", "upsert");
  }

  static NyalaWrite create(
      NyalaTable destination, StructType rowType, CaseInsensitiveStringMap options) {
    String name = getOperationName(options);
    Operation operation = OPERATIONS.get(name.toLowerCase(Locale.ROOT));
    if (operation == null) {
      throw new IllegalArgumentException(
          "the option operation is '"
              + name
              + "', but must be one of "
              + new TreeSet<>(OPERATIONS.keySet()));
    }
    return new NyalaWrite(
        destination,
        TableAddress.parseOptions(options),
        rowType,
        operation,
        options.get("writerName"),
        options.getBoolean("checkRetries", true));
  }

  /** The fields at {@code indexes} are not written. A batch write needs this call. */
  void setOmittedColumns(BitSet indexes) {
    omittedIndexes = indexes;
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
    if (omittedIndexes == null) {
      throw OptimizerRules.createMissingRuleError(AppendRule.class);
    }
    RowWriter.Factory factory = createFactory(omittedIndexes, startTimestamp);
    if (hasCastValues) {
      checkCastTypes(factory);
    }
    return startWrite(factory);
  }

  @Override
  public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
    return startWrite(
        createFactory(
            new BitSet(),
            writerName == null ? 0 : destination.advanceStreamTimestamp(startTimestamp)));
  }

  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void onDataWriterCommit(WriterCommitMessage message) {
    endpoint.endTask(((RowWriter.Flushed) message).taskIndex());
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {
    endWrite();
  }

  @Override
  public void commit(long epochId, WriterCommitMessage[] messages) {
    endWrite();
  }

  @Override
  public void abort(WriterCommitMessage[] messages) {
    endWrite();
  }

  @Override
  public void abort(long epochId, WriterCommitMessage[] messages) {
    endWrite();
  }

  /**
   * Spark has cast the values to the types of a view or catalog table, which may have rounded them.
   * The tasks check that the columns are still those whose types are checked here.
   */
  private void checkCastTypes(RowWriter.Factory factory) {
    List<StructField> fields = new ArrayList<>();
    for (int index = 0; index < factory.fieldIndexes().size(); index++) {
      DataType type = rowType.fields()[factory.fieldIndexes().get(index)].dataType();
      fields.add(DataTypes.createStructField(factory.target().columns().get(index), type, true));
    }
    table.checkCurrentTypes(fields);
  }

  private RowWriter.Factory createFactory(BitSet skippedIndexes, long jobTimestamp) {
    boolean isSpeculative = SparkEnv.get().conf().getBoolean("spark.speculation", false);
    List<Integer> fieldIndexes =
        IntStream.range(0, rowType.size())
            .filter(index -> !skippedIndexes.get(index))
            .boxed()
            .toList();
    boolean isUnordered = writerName == null && !includesVersionColumn(fieldIndexes);
    if (isSpeculative && isUnordered) {
      throw new IllegalArgumentException(
          "with spark.speculation, the slower attempt of a task can overwrite the rows"
              + " of a later job in table '"
              + table.name()
              + "'; give the jobs the same option writerName, write a version column,"
              + " or set spark.speculation=false");
    }
    WriteTarget target =
        WriteTarget.resolveNames(
            table.openTable(),
            fieldIndexes.stream().map(index -> rowType.fields()[index].name()).toList());
    return new RowWriter.Factory(
        table,
        target,
        rowType,
        fieldIndexes,
        operation,
        checksRetries,
        createJobToken(jobTimestamp, isUnordered, isSpeculative));
  }

  private RowWriter.Factory startWrite(RowWriter.Factory factory) {
    if (factory.jobToken().writeId() != 0) {
      boolean needsRecords = writerName != null && !includesVersionColumn(factory.fieldIndexes());
      endpoint =
          WriteEndpoint.startWrite(
              factory.jobToken().writeId(),
              needsRecords ? MAX_FENCED_RETRY_COUNT : Integer.MAX_VALUE);
    }
    return factory;
  }

  private void endWrite() {
    if (endpoint != null) {
      endpoint.endWrite();
    }
  }

  private boolean includesVersionColumn(List<Integer> fieldIndexes) {
    String versionColumn = table.openTable().getVersionColumn().orElse(null);
    return fieldIndexes.stream()
        .anyMatch(index -> rowType.fields()[index].name().equalsIgnoreCase(versionColumn));
  }

  /**
   * For the tablets, the writes with one name are one job, and each is a new scheduler of it. So
   * are those that neither a name nor a version column orders.
   */
  private RowWriter.JobToken createJobToken(
      long jobTimestamp, boolean isUnordered, boolean isSpeculative) {
    long schedulerId = SharedFence.generateId();
    // Spark does not tell the connector when a continuous query ends.
    long writeId = CallStack.containsClass(WriteToContinuousDataSourceExec.class) ? 0 : schedulerId;
    if (writerName == null) {
      long sharedTimestamp =
          isUnordered && writeId != 0 ? table.openTable().readLatestTimestamp(null) : 0;
      return new RowWriter.JobToken(writeId, schedulerId, 0, 0, sharedTimestamp, isSpeculative);
    }
    long jobId = UUID.nameUUIDFromBytes(writerName.getBytes(UTF_8)).getLeastSignificantBits();
    return new RowWriter.JobToken(writeId, jobId, schedulerId, jobTimestamp, 0, isSpeculative);
  }
}
