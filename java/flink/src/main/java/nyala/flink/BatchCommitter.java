package nyala.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.util.InstantiationUtil;

/**
 * Writes the committables of a {@link DeferredSink}.
 *
 * <p>Flink commits restored batches before their subtask joins another checkpoint. So they precede
 * all newer changes of their keys, even if a rescaling has moved those to another subtask.
 */
final class BatchCommitter implements Committer<byte[]> {
  private final TableConnection connection;
  // Of the last commit. The writer repeats or replaces them in its next committables.
  private final List<ChangeBatch> postponedBatches = new ArrayList<>();

  BatchCommitter(TableConnection connection) {
    this.connection = connection;
  }

  /** A restored writer has no postponed changes to repeat, so a restore writes them too. */
  @Override
  public void commit(Collection<CommitRequest<byte[]>> requests) throws IOException {
    boolean isRestore = !PlannerInternals.isCalledBy("notifyCheckpointComplete");
    postponedBatches.clear();
    for (CommitRequest<byte[]> request : requests) {
      ChangeBatch batch = deserializeBatch(request.getCommittable());
      connection.writeBatch(isRestore ? batch : selectKeys(batch, /* isPostponed= */ false));
      ChangeBatch postponedBatch = selectKeys(batch, /* isPostponed= */ true);
      if (!isRestore && !postponedBatch.keys().isEmpty()) {
        postponedBatches.add(postponedBatch);
      }
    }
    connection.flushRows();
  }

  /** A stop with a savepoint writes all changes. Flink calls cleanUp() after any other end. */
  @Override
  public void close() {
    try (connection) {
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

  private static ChangeBatch deserializeBatch(byte[] committable) throws IOException {
    try {
      return InstantiationUtil.deserializeObject(committable, ChangeBatch.class.getClassLoader());
    } catch (ClassNotFoundException error) {
      throw new IOException("the checkpoint is from an incompatible Nyala sink", error);
    }
  }
}
