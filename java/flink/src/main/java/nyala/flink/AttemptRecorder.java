package nyala.flink;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import nyala.client.Client;
import nyala.client.Table;
import nyala.client.TaskAttempt;

/**
 * Stores task attempts in a sink's table without rows, so that later attempts and jobs find them.
 */
final class AttemptRecorder implements AutoCloseable {
  private final String tableName;
  private final Client client;
  private Table table;

  AttemptRecorder(NyalaSink<?> sink) {
    tableName = sink.tableName;
    client = Client.connect(sink.clientOptions);
  }

  /**
   * As {@link Table#recordTaskAttempt}, which ignores interrupts and so has a thread of its own.
   */
  boolean recordAttempt(TaskAttempt attempt, boolean inAllRanges) {
    FutureTask<Boolean> call =
        new FutureTask<>(
            () -> {
              if (table == null) {
                table = client.openTable(tableName);
              }
              client.setTaskAttempt(attempt);
              return table.recordTaskAttempt(inAllRanges);
            });
    new Thread(call, "nyala-attempt-recorder").start();
    String message = "the sink cannot record its progress in table '" + tableName + "'";
    try {
      return call.get();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(message, error);
    } catch (ExecutionException error) {
      throw new IllegalStateException(message, error);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
