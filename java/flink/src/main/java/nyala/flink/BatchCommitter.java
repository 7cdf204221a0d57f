package nyala.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.connector.sink2.Committer;

/**
 * Writes the committables of a {@link DeferredSink}.
 *
 * <p>Flink commits restored batches before their subtask joins another checkpoint. So they precede
 * all newer changes of their keys, even if a rescaling has moved those to another subtask.
 */
final class BatchCommitter implements Committer<byte[]> {
  private final NyalaSink<?> sink;
  private final int parallelism;
  private final TableConnection connection;
  private final AttemptRecorder recorder;
  // Of the last commit. The writer repeats or replaces them in its next committables.
  private final List<ChangeBatch> postponedBatches = new ArrayList<>();

  BatchCommitter(NyalaSink<?> sink, int parallelism, TableConnection connection) {
    this.sink = sink;
    this.parallelism = parallelism;
    this.connection = connection;
    recorder = new AttemptRecorder(sink);
  }

  @Override
  public void commit(Collection<CommitRequest<byte[]>> requests) throws IOException {
    boolean isRestore = PlannerInternals.isCalledBy("initializeState");
    postponedBatches.clear();
    Map<Progress, Boolean> isLatestByProgress = new HashMap<>();
    for (CommitRequest<byte[]> request : requests) {
      ChangeBatch batch =
          DeferredSink.deserializeObject(request.getCommittable(), ChangeBatch.class);
      boolean isLatest =
          batch.progress() == null
              || isLatestByProgress.computeIfAbsent(
                  batch.progress(), progress -> progress.recordWrite(recorder, isRestore));
      if (isRestore && !isLatest && !sink.allowsOlderCheckpoint) {
        continue; // The restored checkpoint also has the later batches, or the writer refuses it.
      }
      boolean writesPostponedKeys =
          isRestore
              && (batch.progress() == null || !batch.progress().keepsSubtasks(sink, parallelism));
      connection.writeBatch(
          writesPostponedKeys ? batch : selectKeys(batch, /* isPostponed= */ false));
      ChangeBatch postponedBatch = selectKeys(batch, /* isPostponed= */ true);
      if (!writesPostponedKeys && !postponedBatch.keys().isEmpty()) {
        postponedBatches.add(postponedBatch);
      }
    }
    connection.flushRows();
  }

  /** A stop with a savepoint writes all changes. Flink calls cleanUp() after any other end. */
  @Override
  public void close() {
    try (connection;
        recorder) {
      if (!postponedBatches.isEmpty() && !PlannerInternals.isCalledBy("cleanUp")) {
        postponedBatches.forEach(connection::writeBatch);
        connection.flushRows();
      }
    }
  }

  private static ChangeBatch selectKeys(ChangeBatch batch, boolean isPostponed) {
    return new ChangeBatch(
        batch.layout(),
        batch.keys().stream().filter(changes -> changes.isPostponed == isPostponed).toList());
  }
}
