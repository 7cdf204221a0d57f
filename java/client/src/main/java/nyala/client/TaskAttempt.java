package nyala.client;

/**
 * One execution of a task of a job that runs its tasks again after a failure.
 *
 * <p>An attempt supersedes the lower attempts of the same task and scheduler, and all attempts of
 * the job's schedulers with earlier start timestamps.
 *
 * @param jobId is not 0
 * @param schedulerId changes whenever the job's tasks or attempts are numbered anew
 * @param startTimestamp is from {@link Table#readLatestTimestamp}, before the attempt has read any
 *     input; 0 if the job has only one scheduler
 * @param attemptNumber starts at 0
 */
public record TaskAttempt(
    long jobId, long schedulerId, long startTimestamp, long taskIndex, long attemptNumber) {
  /** The job ID of the connectors' jobs without a writer name. See {@link SharedFence}. */
  public static final long SHARED_JOB_ID = 1;

  /** The job ID whose records name the written checkpoints of Flink jobs, and never expire. */
  public static final long PROGRESS_JOB_ID = 2;

  /** Returns whether {@code message} is that of a tablet which refuses a superseded attempt. */
  public static boolean isSupersededMessage(String message) {
    return message.contains("is superseded: a later attempt of its job");
  }
}
