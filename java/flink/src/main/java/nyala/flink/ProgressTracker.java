package nyala.flink;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import nyala.client.SharedFence;
import org.apache.flink.runtime.execution.SuppressRestartsException;

/** Numbers the checkpoints of one subtask of a {@link DeferredSink}. */
final class ProgressTracker {
  private final int parallelism;
  private final UUID graphId;
  private List<Long> lineageIds;
  private long sequenceNumber;
  // Other subtasks may write under new lineages, so the next checkpoint advances the restored ones.
  private boolean isRescaled;
  private boolean hasSnapshot;

  /** {@code openTimestamp} is from the table, and so above the numbers of all earlier subtasks. */
  ProgressTracker(
      Collection<Progress> restoredStates, long openTimestamp, int parallelism, UUID graphId) {
    this.graphId = graphId;
    this.parallelism = parallelism;
    hasSnapshot = !restoredStates.isEmpty();
    lineageIds =
        hasSnapshot
            ? restoredStates.stream().flatMap(state -> state.lineageIds().stream()).toList()
            : List.of(SharedFence.generateId());
    sequenceNumber = openTimestamp;
    for (Progress state : restoredStates) {
      sequenceNumber = Math.max(sequenceNumber, state.sequenceNumber());
      isRescaled |= state.parallelism() != parallelism;
    }
    isRescaled |= lineageIds.size() > 1;
  }

  /** Fails the job without a restart if the table has rows of a later checkpoint. */
  static void checkRestore(NyalaSink<?> sink, Collection<WriterState> restoredStates) {
    if (sink.allowsOlderCheckpoint || restoredStates.isEmpty()) {
      return;
    }
    try (AttemptRecorder recorder = new AttemptRecorder(sink)) {
      if (!restoredStates.stream().allMatch(state -> state.progress().isLatest(recorder))) {
        throw new SuppressRestartsException(
            new IllegalStateException(
                "table '"
                    + sink.tableName
                    + "' has rows of a later checkpoint than the restored one, which a replay may"
                    + " not overwrite; restore the last checkpoint, or "
                    + (sink.isChangelog()
                        ? "set 'sink.allow-older-checkpoint'='true'"
                        : "call setAllowsOlderCheckpoint(true)")
                    + " if the replay emits the same keys or those rows may stay"));
      }
    }
  }

  /** Whether the next checkpoint needs a committable even if it has no changes. */
  boolean needsCommittable() {
    return isRescaled;
  }

  /** Returns the progress of the next committables, or null if no checkpoint can be older. */
  Progress advanceSequence(boolean hasInputEnded) {
    final Progress progress = new Progress(lineageIds, ++sequenceNumber, parallelism, graphId);
    lineageIds = List.of(lineageIds.get(0));
    isRescaled = false;
    return hasInputEnded && !hasSnapshot ? null : progress;
  }

  Progress createSnapshot() {
    hasSnapshot = true;
    return new Progress(lineageIds, sequenceNumber, parallelism, graphId);
  }
}
