package nyala.spark;

import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import nyala.client.Table;

/**
 * The table and the columns that the names of a write had when its tasks were created.
 *
 * @param columns has the stored name of each written field
 * @param keyIndexes are those of the primary key in {@code columns}
 */
record WriteTarget(
    long tableId, List<String> columns, Map<String, Long> columnIds, List<Integer> keyIndexes)
    implements Serializable {
  static WriteTarget resolveNames(Table table, List<String> fieldNames) {
    Map<String, Long> columnIds = new HashMap<>(table.getColumnIds());
    List<String> columns =
        fieldNames.stream().map(name -> resolveName(name, columnIds.keySet())).toList();
    columnIds.keySet().retainAll(columns);
    List<Integer> keyIndexes =
        table.getPrimaryKey().stream().map(columns::indexOf).filter(index -> index >= 0).toList();
    return new WriteTarget(table.getId(), columns, columnIds, keyIndexes);
  }

  /** Fails if {@code table}, or one of the columns in its latest known version, is another one. */
  void checkIds(Table table, String tableName) {
    if (table.getId() != tableId) {
      throw new IllegalStateException("table '" + tableName + "' was replaced during the write");
    }
    Map<String, Long> currentIds = table.getColumnIds();
    for (String name : columns) {
      if (!Objects.equals(currentIds.get(name), columnIds.get(name))) {
        throw new IllegalStateException(
            "column '%s' of table '%s' was altered during the write".formatted(name, tableName));
      }
    }
  }

  /** Spark ignores the case of column names. The client reports a name that has no match. */
  private static String resolveName(String name, Set<String> storedNames) {
    List<String> matches = storedNames.stream().filter(name::equalsIgnoreCase).toList();
    return matches.size() == 1 ? matches.get(0) : name;
  }
}
