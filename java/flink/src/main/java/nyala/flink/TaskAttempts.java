package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.UUID;
import nyala.client.Table;
import nyala.client.TaskAttempt;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.metrics.MetricGroup;

/** Derives the fencing token of a sink's subtask. */
final class TaskAttempts {
  private TaskAttempts() {}

  /**
   * Attempt numbers restart with each execution graph, so after a failover of the job manager or a
   * rescaling. Without a {@code writerName}, each sink of a job is a job of its own for the
   * tablets. The sinks with one name are one job, in which the subtasks of each need distinct task
   * indexes.
   */
  static TaskAttempt createAttempt(
      String writerName, InitContext context, MetricGroup metrics, Table table) {
    Map<String, String> variables = metrics.getAllVariables();
    // The attempt ID is GRAPH_VERTEX_SUBTASK_NUMBER.
    String attemptId = variables.get("<task_attempt_id>");
    String operatorId = variables.get("<operator_id>");
    int subtaskIndex = context.getTaskInfo().getIndexOfThisSubtask();
    return new TaskAttempt(
        hashId(writerName == null ? context.getJobInfo().getJobId() + operatorId : writerName),
        hashId(attemptId.substring(0, attemptId.indexOf('_'))),
        table.readLatestTimestamp(null),
        writerName == null ? subtaskIndex : hashId(operatorId + subtaskIndex),
        context.getTaskInfo().getAttemptNumber());
  }

  /** Never 0, because of the UUID's variant bits. */
  private static long hashId(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
