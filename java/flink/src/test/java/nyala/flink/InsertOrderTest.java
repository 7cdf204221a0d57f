package nyala.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import nyala.client.Table;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The last insert of a key from one subtask of a source wins, whatever the parallelism after it.
 */
class InsertOrderTest extends SinkTestBase {
  private static final int KEY_COUNT = 100;
  private static final int EVENTS_PER_KEY = 7;

  @ParameterizedTest
  @CsvSource({
    "false, false, ''",
    "true, false, ''",
    "false, true, ''",
    "true, true, PRIMARY KEY NOT ENFORCED"
  })
  void keyEndsWithItsLastInsert(boolean isDeferred, boolean hasUnion, String constraint)
      throws Exception {
    String name = UUID.randomUUID().toString();
    final Table table = createTable(name, "--column event:int64");
    var job = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(3);
    var environment =
        declareSink(
            job,
            name,
            "id BIGINT " + constraint + ", event BIGINT",
            ", 'sink.defer-until-checkpoint'='%s'".formatted(isDeferred)
                + (hasUnion ? "" : ", 'sink.parallelism'='3'"));
    environment.createTemporaryView(
        "events", job.fromSequence(0, KEY_COUNT * EVENTS_PER_KEY - 1).setParallelism(1));
    environment.createTemporaryView("others", job.fromSequence(-9, -1).setParallelism(3));
    environment
        .executeSql(
            "INSERT INTO sink "
                + (hasUnion ? "SELECT f0, 0 FROM others UNION ALL " : "")
                + "SELECT f0 / %1$d, MOD(f0, %1$d) FROM events".formatted(EVENTS_PER_KEY)
                + (constraint.isEmpty() ? "" : " ON CONFLICT DO DEDUPLICATE"))
        .await();
    for (int id = 0; id < KEY_COUNT; id++) {
      assertThat(table.getRow(id).orElseThrow()).containsEntry("event", EVENTS_PER_KEY - 1L);
    }
  }
}
