# An earlier Flink or Spark job superseded a later one with its writer name

**Found by.** An independent model tester.

**Symptom.** `flink_superseded_job_overwrites_after_restart`: a fenced job restarted, and overwrote all rows of its successor.
`spark_older_job_overwrites_named_writer`: so did a job that was slow before its shuffle.

**Cause.** The timestamp that orders jobs was read too late, and more than once: by each Flink subtask that opened, by Spark after the
shuffle stages, and for each micro-batch.

**Fix.** Flink reads it when the job is submitted, and Spark when the write is built or the stream starts. A refusal fails such a Flink
job without a restart.

The same number must also order the execution graphs of a Flink job, and the micro-batches of a stream. So it rises by 1 ns for each
10 ms of a Flink job, or for each micro-batch. Equal timestamps are safe, because the first write wins.

**Rejected.** A second timestamp in `TaskAttempt` is exact, but changes the log and snapshot formats, and would not work with older
servers. The graph's order in the attempt number cannot fence a subtask that a rescaling has removed.

**Tests.** `NyalaSinkTest.restartedJobDoesNotSupersedeLaterJob`, `NyalaDataSourceTest.laterJobFencesTheWriterThatHasNotReachedItsLastStage`
and `laterJobFencesTheStreamWithItsName`.

**Cost.** The process that submits a Flink job with a writer name or a fixed job ID needs the cluster and a certificate. A job that restarts
after a year counts as submitted 3 s later.
