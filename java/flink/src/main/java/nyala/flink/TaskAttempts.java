package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import nyala.client.TaskAttempt;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.metrics.MetricGroup;

/** Derives the fencing token of a sink's subtask. */
final class TaskAttempts {
  // The start timestamp of a submitted job advances by 1 ns in this time, or by 3 s in a year.
  private static final long START_RESOLUTION_NANOS = 10_000_000;

  private TaskAttempts() {}

  /**
   * Attempt numbers restart with each execution graph, so after a failover of the job manager or a
   * rescaling. Without a {@code writerName}, each sink of a job is a job of its own for the
   * tablets. The sinks with one name are one job, in which the subtasks of each need distinct task
   * indexes.
   */
  static TaskAttempt createAttempt(
      NyalaSink<?> sink, InitContext context, MetricGroup metrics, long openTimestamp) {
    String writerName = sink.writerName;
    String operatorId = getOperatorId(metrics);
    int subtaskIndex = context.getTaskInfo().getIndexOfThisSubtask();
    return new TaskAttempt(
        hashId(writerName == null ? context.getJobInfo().getJobId() + operatorId : writerName),
        hashGraphId(metrics),
        JobSubmission.isExclusive(sink)
            ? computeStartTimestamp(sink.submission, openTimestamp)
            : openTimestamp,
        writerName == null ? subtaskIndex : hashId(operatorId + subtaskIndex),
        context.getTaskInfo().getAttemptNumber());
  }

  static String getOperatorId(MetricGroup metrics) {
    return metrics.getAllVariables().get("<operator_id>");
  }

  private static long hashGraphId(MetricGroup metrics) {
    // The attempt ID is GRAPH_VERTEX_SUBTASK_NUMBER.
    String attemptId = metrics.getAllVariables().get("<task_attempt_id>");
    return hashId(attemptId.substring(0, attemptId.indexOf('_')));
  }

  /**
   * One number orders both the jobs and the execution graphs of a job. It rises with the time at
   * which a subtask opens, but stays below the submission timestamps of later jobs.
   */
  private static long computeStartTimestamp(JobSubmission submission, long openTimestamp) {
    long elapsedNanos = Math.max(openTimestamp - submission.getTimestamp(), 0);
    return submission.getTimestamp() + elapsedNanos / START_RESOLUTION_NANOS;
  }

  /** Never 0, because of the UUID's variant bits. */
  static long hashId(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
