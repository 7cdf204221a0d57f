package nyala.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import nyala.client.TaskAttempt;

/**
 * The position of a subtask's checkpoint among those that descend from one job. Part of a
 * checkpoint. The table has the highest sequence number whose rows may have been written.
 *
 * <p>A query of such a record also raises it. So each lineage has two: the writers' queries must
 * not make a committer take its restored batches for written ones.
 *
 * @param lineageIds each is random, and passes to one subtask of a restored job
 * @param sequenceNumber rises with each checkpoint that has changes, also across restores
 * @param parallelism is that of the sink
 * @param graphId is {@link NyalaSink#graphId}
 */
record Progress(List<Long> lineageIds, long sequenceNumber, int parallelism, UUID graphId)
    implements Serializable {
  /**
   * Whether a restore gives each key to its former subtask. Its writer then continues to postpone
   * retractions. Otherwise the committer writes them, since their new rows may go elsewhere.
   */
  boolean keepsSubtasks(NyalaSink<?> sink, int newParallelism) {
    return parallelism == newParallelism && Objects.equals(graphId, sink.graphId);
  }

  /** For a restored writer. Returns whether no later checkpoint has been written. */
  boolean isLatest(AttemptRecorder recorder) {
    return lineageIds.stream()
        .allMatch(id -> recorder.recordAttempt(createAttempt(id), /* inAllRanges= */ true));
  }

  /**
   * For a committer, before it writes the checkpoint's rows. Returns false if those of a later one
   * have been written, which only a restore looks for in all ranges.
   */
  boolean recordWrite(AttemptRecorder recorder, boolean isRestore) {
    boolean isLatest = true;
    for (long id : lineageIds) {
      recorder.recordAttempt(createAttempt(id), /* inAllRanges= */ false);
      isLatest &= recorder.recordAttempt(createAttempt(~id), /* inAllRanges= */ isRestore);
    }
    return isLatest;
  }

  private TaskAttempt createAttempt(long taskIndex) {
    return new TaskAttempt(TaskAttempt.PROGRESS_JOB_ID, 0, 0, taskIndex, sequenceNumber);
  }
}
