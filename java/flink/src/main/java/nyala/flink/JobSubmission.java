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
 * The timestamp that orders a job among those with its writer name or job ID. The sinks of one job
 * and table share an instance, which Flink serializes after it has built the whole graph, so they
 * have one value.
 */
final class JobSubmission implements Serializable {
  private static final long serialVersionUID = 1;
  private static final Map<StreamExecutionEnvironment, Map<List<String>, JobSubmission>> INSTANCES =
      new WeakHashMap<>();

  private final boolean hasFixedJobId;
  private volatile long timestamp;

  private JobSubmission(boolean hasFixedJobId) {
    this.hasFixedJobId = hasFixedJobId;
  }

  /**
   * Reads the timestamp from the table if the job has a name, while Flink builds the graph of
   * {@code job}. Returns null if no other job fences {@code sink}.
   */
  static JobSubmission recordSubmission(NyalaSink<?> sink, StreamExecutionEnvironment job) {
    boolean hasFixedJobId =
        job.getConfiguration().get(PipelineOptionsInternal.PIPELINE_FIXED_JOB_ID) != null;
    if (!sink.fencesOtherJobs && !hasFixedJobId) {
      return null;
    }
    JobSubmission submission;
    synchronized (INSTANCES) {
      submission =
          INSTANCES
              .computeIfAbsent(job, key -> new HashMap<>())
              .computeIfAbsent(
                  List.of(sink.clientOptions.masters(), sink.tableName),
                  key -> new JobSubmission(hasFixedJobId));
    }
    if (sink.writerName != null || hasFixedJobId) {
      try (Client client = Client.connect(sink.clientOptions)) {
        submission.timestamp = client.openTable(sink.tableName).readLatestTimestamp(null);
      }
    }
    return submission;
  }

  /** Whether a later job with the writer name or the job ID of {@code sink} fails its job. */
  static boolean isExclusive(NyalaSink<?> sink) {
    return sink.submission != null && (sink.writerName != null || sink.submission.hasFixedJobId);
  }

  long getTimestamp() {
    return timestamp;
  }
}
