package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nyala.client.Table;

/**
 * How the values of a sink's rows map to the columns of its table. Part of a checkpoint.
 *
 * @param columnIds is null in a checkpoint of release 0.5.0, which has no other IDs either
 * @param versionIndex is -1 if the rows have no version
 * @param dataLossCause why a delete and an upsert can leave another row than the upsert alone, or
 *     null if they cannot
 */
record RowLayout(
    long clusterId,
    long tableId,
    List<Long> columnIds,
    List<String> columns,
    List<Integer> keyIndexes,
    int versionIndex,
    String dataLossCause)
    implements Serializable {
  static RowLayout resolveColumns(NyalaSink<?> sink, long clusterId, Table table) {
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
    Map<String, Long> idsByName = table.getColumnIds();
    for (String name : columns) {
      if (!idsByName.containsKey(name)) {
        throw new IllegalArgumentException(
            "table '" + sink.tableName + "': there is no column '" + name + "'");
      }
    }
    List<String> omittedColumns =
        idsByName.keySet().stream().filter(name -> !columns.contains(name)).toList();
    return new RowLayout(
        clusterId,
        table.getId(),
        columns.stream().map(idsByName::get).toList(),
        columns,
        primaryKey.stream().map(columns::indexOf).toList(),
        table.getVersionColumn().map(columns::indexOf).orElse(-1),
        omittedColumns.isEmpty()
            ? table.getVersionColumn().map(name -> prefix + "version column " + name).orElse(null)
            : prefix + "columns " + omittedColumns + ", which the sink omits");
  }

  boolean hasSameColumns(RowLayout other) {
    return !isOfOtherTable(other)
        && other.columnIds.equals(columnIds)
        && columns.equals(other.columns);
  }

  boolean isOfOtherTable(RowLayout other) {
    return columnIds != null && (clusterId != other.clusterId || tableId != other.tableId);
  }

  /**
   * Returns the index in {@code target} of the column at {@code index}, or -1. Within one table the
   * IDs decide. Without IDs, a key or version column is known by that role, and any other by name.
   */
  int findColumn(int index, RowLayout target) {
    if (columnIds != null && !isOfOtherTable(target)) {
      return target.columnIds.indexOf(columnIds.get(index));
    }
    if (columnIds == null
        && keyIndexes.contains(index)
        && keyIndexes.size() == target.keyIndexes.size()) {
      return target.keyIndexes.get(keyIndexes.indexOf(index));
    }
    if (columnIds == null && index == versionIndex) {
      return target.versionIndex;
    }
    return target.columns.indexOf(columns.get(index));
  }

  /** {@code indexes} include those of the key. */
  RowLayout selectColumns(List<Integer> indexes) {
    return new RowLayout(
        clusterId,
        tableId,
        indexes.stream().map(columnIds::get).toList(),
        indexes.stream().map(columns::get).toList(),
        keyIndexes.stream().map(indexes::indexOf).toList(),
        indexes.indexOf(versionIndex),
        dataLossCause);
  }

  /** The results for rows with one primary key are equal. */
  List<Object> extractKey(Object[] row) {
    Object[] key = new Object[keyIndexes.size()];
    for (int index = 0; index < key.length; index++) {
      Object value = normalizeValue(row[keyIndexes.get(index)]);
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
    if (version == null) {
      return true;
    }
    Object value = normalizeValue(version);
    Object otherValue = normalizeValue(otherRow[versionIndex]);
    if (value instanceof byte[] bytes && otherValue instanceof byte[] otherBytes) {
      return Arrays.compareUnsigned(bytes, otherBytes) < 0;
    }
    // Of a DataStream's values of two classes, the table may reject either, so both are kept.
    return value.getClass() != otherValue.getClass()
        || ((Comparable<Object>) value).compareTo(otherValue) < 0;
  }

  /**
   * A DataStream may give one value in several classes. The table orders text by its UTF-8 bytes.
   */
  private static Object normalizeValue(Object value) {
    if (value instanceof BigDecimal number) {
      return number.stripTrailingZeros();
    }
    if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      return Double.isFinite(number) ? normalizeValue(new BigDecimal(number)) : value;
    }
    if (value instanceof Number number) {
      return normalizeValue(BigDecimal.valueOf(number.longValue()));
    }
    return value instanceof String text ? text.getBytes(UTF_8) : value;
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
