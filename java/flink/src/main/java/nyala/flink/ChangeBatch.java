package nyala.flink;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The merged changes of distinct primary keys. Part of a checkpoint.
 *
 * @param progress may be null, as in a checkpoint of release 0.5.0
 */
record ChangeBatch(RowLayout layout, List<KeyChanges> keys, Progress progress)
    implements Serializable {
  ChangeBatch(RowLayout layout, List<KeyChanges> keys) {
    this(layout, keys, null);
  }

  /**
   * Returns the changes under the names that their columns have in {@code target}, without the
   * values of the columns that it lacks. Returns null if it lacks one of the key columns, or has
   * another key.
   */
  ChangeBatch mapColumns(RowLayout target) {
    int[] targetIndexes =
        IntStream.range(0, layout.columns().size())
            .map(index -> layout.findColumn(index, target))
            .toArray();
    List<Integer> keptIndexes =
        IntStream.range(0, targetIndexes.length)
            .filter(index -> targetIndexes[index] >= 0)
            .boxed()
            .toList();
    if (layout.keyIndexes().size() != target.keyIndexes().size()
        || !layout.keyIndexes().stream()
            .allMatch(index -> target.keyIndexes().contains(targetIndexes[index]))) {
      return null;
    }
    List<Integer> keptTargets = keptIndexes.stream().map(index -> targetIndexes[index]).toList();
    return new ChangeBatch(
        target.selectColumns(keptTargets),
        keys.stream().map(changes -> changes.selectValues(keptIndexes)).toList());
  }
}
