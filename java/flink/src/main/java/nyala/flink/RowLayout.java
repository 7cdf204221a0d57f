package nyala.flink;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nyala.client.Table;

/**
 * How the values of a sink's rows map to the columns of its table.
 *
 * @param versionIndex is -1 if the rows have no version
 * @param dataLossCause why a delete and an upsert can leave another row than the upsert alone, or
 *     null if they cannot
 */
record RowLayout(
    List<String> columns, List<Integer> keyIndexes, int versionIndex, String dataLossCause)
    implements Serializable {
  static RowLayout resolveColumns(NyalaSink<?> sink, Table table) {
    List<String> columns = List.copyOf(sink.gettersByColumn.keySet());
    List<String> primaryKey = table.getPrimaryKey();
    String prefix = "table '" + sink.tableName + "' has the ";
    if (!columns.containsAll(primaryKey)) {
      throw new IllegalArgumentException(
          prefix + "primary key " + primaryKey + ", but the sink has the columns " + columns);
    }
    if (!sink.declaredPrimaryKey.isEmpty()
        && !sink.declaredPrimaryKey.equals(Set.copyOf(primaryKey))) {
      throw new IllegalArgumentException(
          prefix + "primary key " + primaryKey + ", not " + sink.declaredPrimaryKey);
    }
    List<String> omittedColumns =
        table.getColumnNames().stream().filter(name -> !columns.contains(name)).toList();
    return new RowLayout(
        columns,
        primaryKey.stream().map(columns::indexOf).toList(),
        table.getVersionColumn().map(columns::indexOf).orElse(-1),
        omittedColumns.isEmpty()
            ? table.getVersionColumn().map(name -> prefix + "version column " + name).orElse(null)
            : prefix + "columns " + omittedColumns + ", which the sink omits");
  }

  /** The results for rows with one primary key are equal. */
  List<Object> extractKey(Object[] row) {
    Object[] key = new Object[keyIndexes.size()];
    for (int index = 0; index < key.length; index++) {
      Object value = row[keyIndexes.get(index)];
      key[index] = value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
    return Arrays.asList(key);
  }

  /** A null is the lowest version, so that a row which the table rejects supersedes no other. */
  @SuppressWarnings("unchecked") // Both are from one column.
  boolean hasLowerVersion(Object[] row, Object[] otherRow) {
    if (versionIndex < 0 || otherRow[versionIndex] == null) {
      return false;
    }
    Object version = row[versionIndex];
    return version instanceof byte[] bytes
        ? Arrays.compareUnsigned(bytes, (byte[]) otherRow[versionIndex]) < 0
        : version == null || ((Comparable<Object>) version).compareTo(otherRow[versionIndex]) < 0;
  }

  List<String> getDeleteColumns() {
    return streamDeleteIndexes().map(columns::get).toList();
  }

  Object[] getDeleteValues(Object[] row) {
    return streamDeleteIndexes().map(index -> row[index]).toArray();
  }

  private Stream<Integer> streamDeleteIndexes() {
    return Stream.concat(keyIndexes.stream(), Stream.of(versionIndex)).filter(index -> index >= 0);
  }
}
