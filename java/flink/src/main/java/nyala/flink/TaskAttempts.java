package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.UUID;
import nyala.client.Table;
import nyala.client.TaskAttempt;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/** Derives the fencing token of a sink's subtask. */
final class TaskAttempts {
  private TaskAttempts() {}

  /**
   * Attempt numbers restart with each execution graph, so after a failover of the job manager or a
   * rescaling. Each sink of a job is a job of its own for the tablets.
   */
  static TaskAttempt createAttempt(WriterInitContext context, Table table) {
    Map<String, String> variables = context.metricGroup().getAllVariables();
    // The attempt ID is GRAPH_VERTEX_SUBTASK_NUMBER.
    String attemptId = variables.get("<task_attempt_id>");
    return new TaskAttempt(
        hashId(context.getJobInfo().getJobId() + variables.get("<operator_id>")),
        hashId(attemptId.substring(0, attemptId.indexOf('_'))),
        table.readLatestTimestamp(null),
        context.getTaskInfo().getIndexOfThisSubtask(),
        context.getTaskInfo().getAttemptNumber());
  }

  /** Never 0, because of the UUID's variant bits. */
  private static long hashId(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
