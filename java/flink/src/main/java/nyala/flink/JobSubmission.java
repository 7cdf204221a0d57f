package nyala.flink;

import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import nyala.client.Client;
import nyala.client.NyalaException;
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

  private final boolean hasFixedJobId;
  private volatile long timestamp;

  private JobSubmission(boolean hasFixedJobId) {
    this.hasFixedJobId = hasFixedJobId;
  }

  /**
   * Reads the timestamp from the table, while Flink builds the graph of {@code job}. Returns null
   * if no other job fences {@code sink}.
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
    try (Client client = Client.connect(sink.clientOptions)) {
      submission.timestamp = client.openTable(sink.tableName).readLatestTimestamp(null);
    } catch (NyalaException error) {
      if (sink.writerName != null || hasFixedJobId) {
        throw error;
      }
      if (error.getCode() == NyalaException.Code.NOT_FOUND) {
        return null; // No earlier job has written the table, which must exist when this one starts.
      }
      throw new IllegalStateException(
          "the process that submits the job cannot read table '"
              + sink.tableName
              + "', which orders the job after earlier ones; give it access, or set an empty"
              + " writer name to let their late writes overwrite this job's rows",
          error);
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
