package nyala.spark;

import org.apache.arrow.vector.ValueVector;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.vectorized.ArrowColumnVector;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * A column of the scanner's current batch, which the next batch replaces.
 *
 * <p>Spark assumes that an {@link ArrowColumnVector} outlives its batch: it queues such columns
 * while a Python UDF runs, and never closes them. It copies the rows of any other class.
 */
final class ReusedColumnVector extends ColumnVector {
  private final ArrowColumnVector vector;

  private ReusedColumnVector(ArrowColumnVector vector) {
    super(vector.dataType());
    this.vector = vector;
  }

  static ColumnVector wrapVector(ValueVector vector) {
    return new ReusedColumnVector(new ArrowColumnVector(vector));
  }

  /** The scanner owns the buffers. */
  @Override
  public void close() {}

  @Override
  public boolean hasNull() {
    return vector.hasNull();
  }

  @Override
  public int numNulls() {
    return vector.numNulls();
  }

  @Override
  public boolean isNullAt(int rowIndex) {
    return vector.isNullAt(rowIndex);
  }

  @Override
  public boolean getBoolean(int rowIndex) {
    return vector.getBoolean(rowIndex);
  }

  @Override
  public byte getByte(int rowIndex) {
    return vector.getByte(rowIndex);
  }

  @Override
  public short getShort(int rowIndex) {
    return vector.getShort(rowIndex);
  }

  @Override
  public int getInt(int rowIndex) {
    return vector.getInt(rowIndex);
  }

  @Override
  public long getLong(int rowIndex) {
    return vector.getLong(rowIndex);
  }

  @Override
  public float getFloat(int rowIndex) {
    return vector.getFloat(rowIndex);
  }

  @Override
  public double getDouble(int rowIndex) {
    return vector.getDouble(rowIndex);
  }

  @Override
  public UTF8String getUTF8String(int rowIndex) {
    return vector.getUTF8String(rowIndex);
  }

  @Override
  public byte[] getBinary(int rowIndex) {
    return vector.getBinary(rowIndex);
  }

  @Override
  public ColumnarArray getArray(int rowIndex) {
    return vector.getArray(rowIndex);
  }

  @Override
  public ColumnarMap getMap(int rowIndex) {
    return vector.getMap(rowIndex);
  }

  @Override
  public Decimal getDecimal(int rowIndex, int precision, int scale) {
    return vector.getDecimal(rowIndex, precision, scale);
  }

  @Override
  public ColumnVector getChild(int ordinal) {
    return vector.getChild(ordinal);
  }
}
