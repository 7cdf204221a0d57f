package nyala.flink;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the sink of an updating query shuffles an input with parallelism 1.
 *
 * <p>Flink derives the IDs of operators from their chaining, so a job can be rescaled only if it
 * has the shuffle at every parallelism. Release 0.5.0 omits it there, and so must a job that
 * descends from one of its savepoints. The name of a sink with that shuffle has a suffix, which
 * tells them apart.
 */
final class SavepointLayout {
  static final String SHUFFLED_NAME_SUFFIX = " (shuffled)";
  private static final String COMMITTER_NAME_SUFFIX = ": Committer";
  private static final Logger LOGGER = LoggerFactory.getLogger(SavepointLayout.class);

  private SavepointLayout() {}

  /** Whether {@code job} restores a sink named {@code sinkName} without the shuffle. */
  static boolean restoresUnshuffledSink(StreamExecutionEnvironment job, String sinkName) {
    Optional<String> path = job.getConfiguration().getOptional(StateRecoveryOptions.SAVEPOINT_PATH);
    if (path.isEmpty()) {
      return false;
    }
    String name = removeNodeId(sinkName);
    try {
      var location = AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(path.get());
      try (var input = new DataInputStream(location.getMetadataHandle().openInputStream())) {
        List<String> serialNames =
            Checkpoints.loadCheckpointMetadata(
                    input, SavepointLayout.class.getClassLoader(), location.getExternalPointer())
                .getOperatorStates()
                .stream()
                .filter(state -> state.getParallelism() == 1)
                .flatMap(state -> state.getOperatorName().stream())
                .map(SavepointLayout::removeNodeId)
                .toList();
        // Other statements of the job may write the same table, under the name without the suffix.
        return serialNames.contains(name + COMMITTER_NAME_SUFFIX)
            && !serialNames.contains(name + SHUFFLED_NAME_SUFFIX + COMMITTER_NAME_SUFFIX);
      }
    } catch (IOException error) {
      // After a failover, an application builds its graph again, but Flink runs the stored one. The
      // savepoint may be deleted by then.
      LOGGER.warn(
          "Cannot read the savepoint {}. If Flink cannot map its state, and the job was started"
              + " with release 0.5.0, set 'sink.shuffle-serial-input'='false'",
          path.get(),
          error);
      return false;
    }
  }

  /** The planner numbers its nodes across all statements of a process. */
  private static String removeNodeId(String operatorName) {
    return operatorName.replaceAll("\\[\\d+]", "");
  }
}
