package nyala.flink;

import nyala.client.Table;
import nyala.client.TaskAttempt;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.runtime.execution.SuppressRestartsException;

/** Fails a job without checkpoints whose restart could leave the rows of two attempts. */
final class ReplayGuard {
  private final NyalaSink<?> sink;
  private final WriterInitContext context;
  private final JobVariables variables;
  private final String operatorId;

  ReplayGuard(NyalaSink<?> sink, WriterInitContext context) {
    this.sink = sink;
    this.context = context;
    variables = JobVariables.createVariables(context);
    operatorId = TaskAttempts.getOperatorId(context.metricGroup());
  }

  /** For a subtask that writes its rows at once, before the first. */
  void checkFirstAttempt(Table table) {
    if (context.getTaskInfo().getAttemptNumber() > 0 || !isFirstJobMaster(table)) {
      throw createRefusal("the job was submitted without checkpoints or a restart strategy");
    }
  }

  /**
   * For a subtask that is about to write all of its rows. Throws if an earlier attempt has got as
   * far with other keys, or under another job master.
   *
   * @param keyChecksum is 0 without rows
   */
  void checkFinalWrite(Table table, long keyChecksum) {
    int parallelism = context.getTaskInfo().getNumberOfParallelSubtasks();
    String subtaskId = operatorId + context.getTaskInfo().getIndexOfThisSubtask();
    if (variables.setIfAbsent("parallelism-" + operatorId, parallelism) != parallelism
        || variables.setIfAbsent("keys-" + subtaskId, keyChecksum) != keyChecksum
        || !isFirstJobMaster(table)) {
      throw createRefusal("the job has restarted during its final write, and may have other keys");
    }
  }

  /**
   * The attempt number falls with the time, so the record of a job master supersedes later ones.
   */
  private boolean isFirstJobMaster(Table table) {
    long timestamp = variables.setIfAbsent("start-" + operatorId, table.readLatestTimestamp(null));
    long jobId = TaskAttempts.hashId(context.getJobInfo().getJobId() + operatorId + sink.graphId);
    try (AttemptRecorder recorder = new AttemptRecorder(sink)) {
      return recorder.recordAttempt(
          new TaskAttempt(jobId, 0, 0, 0, Long.MAX_VALUE - timestamp), /* inAllRanges= */ false);
    }
  }

  private SuppressRestartsException createRefusal(String cause) {
    return new SuppressRestartsException(
        new IllegalStateException(
            cause
                + ", so table '"
                + sink.tableName
                + "' may have rows of the failed attempt; set execution.checkpointing.interval, or "
                + sink.describeUndeferredOption()));
  }
}
