package nyala.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import nyala.client.NyalaException;
import nyala.client.Scanner;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.ArrowUtils;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** Hands the Arrow batches of one scan to Spark, without a copy. */
record BatchReader(TableAddress table, Scanner scanner, VectorSchemaRoot batch)
    implements PartitionReader<ColumnarBatch> {
  record Factory(TableAddress table, StructType expectedType) implements PartitionReaderFactory {
    @Override
    public boolean supportColumnarReads(InputPartition partition) {
      return true;
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition partition) {
      throw new UnsupportedOperationException("Nyala scans are columnar");
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition partition) {
      Scanner scanner = ((NyalaScan.Partition) partition).openScanner(table);
      try {
        VectorSchemaRoot batch = scanner.getVectorSchemaRoot();
        try {
          table.checkColumnTypes(ArrowUtils.fromArrowSchema(batch.getSchema()), expectedType);
        } catch (IllegalArgumentException error) {
          scanner.close();
          throw error;
        }
        return new BatchReader(table, scanner, batch);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  @Override
  public boolean next() throws IOException {
    try {
      return scanner.loadNextBatch();
    } catch (NyalaException error) {
      table.discardClientIfRefused(error);
      throw error;
    }
  }

  @Override
  public ColumnarBatch get() {
    ColumnVector[] columns =
        batch.getFieldVectors().stream()
            .map(ReusedColumnVector::wrapVector)
            .toArray(ColumnVector[]::new);
    return new ColumnarBatch(columns, batch.getRowCount());
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }
}
