package nyala.client;

import java.util.UUID;

/**
 * For connectors. Orders the writes of a task among those of all jobs without a writer name.
 *
 * <p>A tablet keeps the latest start timestamp of such jobs, and refuses the writes of tasks that
 * were last known to run before it. A refused task reads a new timestamp, lets its scheduler
 * confirm that it still runs, and sends the rows again with that timestamp.
 */
public final class SharedFence {
  private final Client client;
  private final Table table;
  private final Runnable confirmAttempt;
  private TaskAttempt attempt;

  private SharedFence(Client client, Table table, TaskAttempt attempt, Runnable confirmAttempt) {
    this.client = client;
    this.table = table;
    this.attempt = attempt;
    this.confirmAttempt = confirmAttempt;
  }

  /**
   * Call this before the first write.
   *
   * @param writer is the only one of {@code client}, and writes {@code table} with {@link
   *     Writer#writeRow}
   * @param schedulerId has one {@code startTimestamp}. The first attempts of a job share both. Any
   *     other attempt has its own, from a time at which its predecessors were no longer confirmed.
   * @param confirmAttempt throws unless the attempt was current at some time during the call
   */
  public static void fenceWriter(
      Client client,
      Table table,
      Writer writer,
      long schedulerId,
      long startTimestamp,
      Runnable confirmAttempt) {
    TaskAttempt attempt = createAttempt(schedulerId, startTimestamp);
    client.setTaskAttempt(attempt);
    writer.setRefusalHandler(new SharedFence(client, table, attempt, confirmAttempt)::renewAttempt);
  }

  /** Returns a random ID, which is never 0. */
  public static long generateId() {
    return UUID.randomUUID().getLeastSignificantBits();
  }

  private static TaskAttempt createAttempt(long schedulerId, long startTimestamp) {
    return new TaskAttempt(TaskAttempt.SHARED_JOB_ID, schedulerId, startTimestamp, 0, 0);
  }

  /**
   * A server of release 0.5.0 ignores confirmations, so there the task fences the others in turn.
   */
  private void renewAttempt(String refusalMessage) {
    long timestamp = table.readLatestTimestamp(null);
    confirmAttempt.run();
    if (!refusalMessage.contains("since its confirmation")) {
      attempt = createAttempt(generateId(), timestamp);
    }
    client.setConfirmedTaskAttempt(attempt, timestamp);
  }
}
