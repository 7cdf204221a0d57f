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
  /**
   * The job ID that the connectors' jobs without a writer name share. Each is a scheduler of it,
   * and so fences the earlier ones. See {@link Writer#setFallback}.
   */
  public static final long SHARED_JOB_ID = 1;

  /** Returns whether {@code message} is that of a tablet which refuses a superseded attempt. */
  public static boolean isSupersededMessage(String message) {
    return message.contains("is superseded: a later attempt of its job");
  }
}
