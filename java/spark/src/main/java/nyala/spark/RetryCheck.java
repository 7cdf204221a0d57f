package nyala.spark;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import nyala.client.TaskAttempt;

/**
 * Detects an attempt of a task that lacks keys which an earlier attempt has sent, and whose rows
 * would thus stay. The driver has a sample of those keys.
 */
final class RetryCheck {
  private final long writeId;
  private final TaskAttempt attempt;
  private final List<Integer> keyIndexes;
  private final long[] earlierHashes; // Sorted.
  private final BitSet repeatedIndexes = new BitSet();
  private final KeySample sample = new KeySample();
  private boolean hasNewHashes;

  RetryCheck(long writeId, TaskAttempt attempt, List<Integer> keyIndexes, long[] earlierHashes) {
    this.writeId = writeId;
    this.attempt = attempt;
    this.keyIndexes = keyIndexes;
    this.earlierHashes = earlierHashes;
  }

  void addRow(Object[] values) {
    long hash = KeySample.hashKey(values, keyIndexes);
    hasNewHashes |= sample.addHash(hash);
    int index = Arrays.binarySearch(earlierHashes, hash);
    if (index >= 0) {
      repeatedIndexes.set(index);
    }
  }

  /** Must precede the sending of the added rows. */
  void reportSample() {
    if (hasNewHashes) {
      WriteEndpoint.confirmAttempt(writeId, attempt, sample.getHashes());
      hasNewHashes = false;
    }
  }

  void checkEarlierKeys(String tableName) {
    int missingCount = earlierHashes.length - repeatedIndexes.cardinality();
    if (missingCount > 0) {
      throw new IllegalStateException(
          ("the retry of task %d lacks %d of %d sampled keys that an earlier attempt has sent, so"
                  + " table '%s' may have rows of both; make the input repeatable, as with"
                  + " checkpoint(), or set the option checkRetries to false")
              .formatted(attempt.taskIndex(), missingCount, earlierHashes.length, tableName));
    }
  }
}
