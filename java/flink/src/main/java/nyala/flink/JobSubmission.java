package nyala.flink;

import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import nyala.client.Client;
import org.apache.flink.configuration.PipelineOptionsInternal;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * The timestamp that orders a job among those that fence each other. The sinks of one job and table
 * share an instance, which Flink serializes after it has built the whole graph, so they have one
 * value.
 */
final class JobSubmission implements Serializable {
  private static final long serialVersionUID = 1;
  private static final Map<StreamExecutionEnvironment, Map<List<String>, JobSubmission>> INSTANCES =
      new WeakHashMap<>();

  private volatile long timestamp;

  private JobSubmission() {}

  /**
   * Reads the timestamp from the table, while Flink builds the graph of {@code job}. Returns null
   * if no other job can have the writer name or the job ID of {@code sink}.
   */
  static JobSubmission recordSubmission(NyalaSink<?> sink, StreamExecutionEnvironment job) {
    if (sink.writerName == null
        && job.getConfiguration().get(PipelineOptionsInternal.PIPELINE_FIXED_JOB_ID) == null) {
      return null;
    }
    JobSubmission submission;
    synchronized (INSTANCES) {
      submission =
          INSTANCES
              .computeIfAbsent(job, key -> new HashMap<>())
              .computeIfAbsent(
                  List.of(sink.clientOptions.masters(), sink.tableName),
                  key -> new JobSubmission());
    }
    try (Client client = Client.connect(sink.clientOptions)) {
      submission.timestamp = client.openTable(sink.tableName).readLatestTimestamp(null);
    }
    return submission;
  }

  long getTimestamp() {
    return timestamp;
  }
}
