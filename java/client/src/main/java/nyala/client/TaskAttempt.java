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
    long jobId, long schedulerId, long startTimestamp, long taskIndex, long attemptNumber) {}
