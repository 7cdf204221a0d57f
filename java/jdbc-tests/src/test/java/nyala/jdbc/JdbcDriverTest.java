package nyala.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TimeZone;
import nyala.testing.LocalCluster;
import nyala.testing.Manual;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries {@code nyala serve} through Apache Arrow's driver. */
class JdbcDriverTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(true);

  private static Process server;

  private static String anonymousUrl;
  private static String url;

  @AutoClose private Connection connection;

  @BeforeAll
  static void startServer() throws IOException {
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
    CLUSTER.runScript(
        """
        nyala table create depots --primary-key id --column=id:int64 --column=city:string \
          --column=active:bool --column=area:float64 --column=opened:date --column=seen:timestamp \
          '--column=rent:decimal128(9,2)'
        cat > rows.csv <<END
        id,city,active,area,opened,seen,rent
        1,Durban,true,2.5,2027-01-02,2027-01-02 03:04:05.678,19.90
        2,Maputo,,,,,
        END
        nyala table import depots rows.csv
        """);
    server = CLUSTER.startScript("exec nyala serve --listen 127.0.0.1:0");
    String address =
        server.inputReader(UTF_8).readLine().replace("grpc+tls", "jdbc:arrow-flight-sql");
    Path files = CLUSTER.getDirectory().resolve("reader");
    anonymousUrl = address + "?tlsRootCerts=" + files.resolve("ca.crt");
    url = anonymousUrl + "&clientCertificate=%1$s/tls.crt&clientKey=%1$s/tls.key".formatted(files);
  }

  @AfterAll
  static void stopServer() {
    server.destroy();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = DriverManager.getConnection(url + "&jvm-time-zone=UTC");
  }

  private static List<String> readColumn(ResultSet rows, String name) throws SQLException {
    try (rows) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(name));
      }
      return values;
    }
  }

  @Test
  void manualExampleRuns() throws Exception {
    assertThat(Manual.runJavaExample("flight-sql.md", url)).isEqualTo("Maputo\n");
  }

  @Test
  void parametersAndResultsKeepTheirTypes() throws SQLException {
    List<Object> values =
        List.of(
            1L,
            "Durban",
            true,
            2.5,
            Date.valueOf("2027-01-02"),
            Timestamp.valueOf("2027-01-02 03:04:05.678"),
            new BigDecimal("19.90"));
    String query =
        "SELECT * FROM depots WHERE id = ? AND city = ? AND active = ? AND area = ?"
            + " AND opened = ? AND seen = ? AND rent = ?";
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index));
      }
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      for (int index = 0; index < values.size(); index++) {
        assertThat(rows.getObject(index + 1)).isEqualTo(values.get(index));
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void timestampsAreExactInUtc() throws SQLException {
    Instant noon = Instant.parse("2027-01-02T12:00:00Z");
    assertThat(runQuery("SELECT epoch_ms(CAST(? AS TIMESTAMPTZ))", Timestamp.from(noon)))
        .isEqualTo(noon.toEpochMilli());
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery("SELECT TIMESTAMPTZ '%s'".formatted(noon));
      assertThat(rows.next()).isTrue();
      assertThat(rows.getTimestamp(1).toInstant()).isEqualTo(noon);
    }
  }

  private void reconnect(String properties) throws SQLException {
    connection.close();
    connection = DriverManager.getConnection(url + properties);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&jvm-time-zone=Africa/Johannesburg"})
  void timesAreRefusedUnlessUtcIsDeclared(String properties) throws SQLException {
    reconnect(properties);
    for (String query :
        List.of(
            "SELECT * FROM depots",
            "SELECT now()",
            "SELECT TIME '12:00:00'",
            "SELECT [{'nested': seen}] FROM depots",
            "SELECT id FROM depots WHERE seen = ?")) {
      assertThatThrownBy(() -> runQuery(query), "%s", query)
          .hasStackTraceContaining("jvm-time-zone=UTC");
    }
    try (Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("SELECT seen FROM depots"))
          .hasMessageContaining("column 'seen'");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Asia/Tokyo"})
  void datesAndTextAreExactOutsideUtc(String zone) {
    assertThat(runInOtherJvm(DateQuery.class, zone, url))
        .isEqualTo("2027-01-02, 2027-01-02 03:04:05.678");
  }

  private static String runInOtherJvm(Class<?> mainClass, String zone, String jdbcUrl) {
    String command =
        """
        '%s/bin/java' -Duser.timezone=%s --add-opens=java.base/java.nio=ALL-UNNAMED \
          -cp '%s' '%s' '%s'
        """
            .formatted(
                System.getProperty("java.home"),
                zone,
                System.getProperty("java.class.path"),
                mainClass.getName(),
                jdbcUrl);
    return CLUSTER.runScript(command);
  }

  /** Runs in a JVM of its own, because the driver keeps the time zone in a static field. */
  static final class DateQuery {
    public static void main(String[] arguments) throws SQLException {
      String query = "SELECT opened, CAST(seen AS VARCHAR) FROM depots WHERE opened = ?";
      try (Connection connection = DriverManager.getConnection(arguments[0]);
          PreparedStatement statement = connection.prepareStatement(query)) {
        statement.setDate(1, Date.valueOf("2027-01-02"));
        ResultSet rows = statement.executeQuery();
        rows.next();
        System.out.println(rows.getDate(1) + ", " + rows.getString(2));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"int8", "int16", "int32", "int64"})
  void integerColumnIsComparedWithExactNumber(String type) throws SQLException {
    CLUSTER.runScript(
        """
        nyala table create %1$s_ids --primary-key id --column=id:%1$s
        (echo id; seq 3) > ids.csv
        nyala table import %1$s_ids ids.csv
        """
            .formatted(type));
    try {
      String query = "SELECT count(*) FROM %s_ids WHERE id ".formatted(type);
      assertThat(runQuery(query + ">= ?", 2.5)).isEqualTo(1L);
      assertThat(runQuery(query + "< ?", new BigDecimal("2.5"))).isEqualTo(2L);
      assertThat(runQuery(query + "BETWEEN ? AND ?", 1.5f, 1L << 40)).isEqualTo(2L);
      assertThat(runQuery(query + "IN (?, ?, ?)", 1, 2.5, (1L << 32) + 3)).isEqualTo(1L);
      assertThat(runQuery(query + "IN (?, ?, ?)", (byte) 1, 2L, null)).isEqualTo(2L);
      assertThat(runQuery(query + "< ?", Double.POSITIVE_INFINITY)).isEqualTo(3L);
    } finally {
      CLUSTER.runScript("nyala table drop --yes %s_ids".formatted(type));
    }
  }

  @Test
  void integerParameterKeepsItsTypeAndValue() throws SQLException {
    assertThat(runQuery("SELECT coalesce(?, id) FROM (SELECT 1 AS id)", 7)).isEqualTo(7);
    assertThat(runQuery("SELECT coalesce(?, id) FROM (SELECT 1 AS id)", 2.5)).isEqualTo(2.5);
    assertThat(runQuery("SELECT CAST(? AS INTEGER)", Integer.MIN_VALUE))
        .isEqualTo(Integer.MIN_VALUE);
    long inexactAsDouble = (1L << 53) + 1;
    assertThat(runQuery("SELECT CAST(? AS BIGINT)", inexactAsDouble)).isEqualTo(inexactAsDouble);
    assertThatThrownBy(() -> runQuery("SELECT CAST(? AS INTEGER)", (1L << 32) + 7))
        .hasMessageContaining("out of range");
    assertThatThrownBy(
            () -> runQuery("SELECT coalesce(?, id) FROM (SELECT 1 AS id)", inexactAsDouble))
        .hasMessageContaining("CAST(? AS BIGINT)");
  }

  @Test
  void longAboveThePrecisionOfDoubleIsExactOrRefused() throws SQLException {
    long id = (1L << 53) + 1;
    String query =
        "SELECT max(id) FROM range(%d, %d) AS t(id) WHERE id = ".formatted(id - 1, id + 2);
    assertThatThrownBy(() -> runQuery(query + "?", id)).hasMessageContaining("CAST(? AS BIGINT)");
    assertThatThrownBy(
            () ->
                runQuery(
                    "SELECT id = ? FROM (SELECT 1::UBIGINT AS id)",
                    new BigDecimal("18446744073709551615")))
        .hasMessageContaining("may have rounded");
    assertThat(runQuery(query + "CAST(? AS BIGINT) LIMIT ?", id, (1L << 60) + 1)).isEqualTo(id);
    reconnect("&bigint-parameters=true");
    assertThat(runQuery(query + "?", id)).isEqualTo(id);
  }

  /** An expected failure: see journal/bugs/jdbc-truncates-integer-parameters.md. */
  @Test
  void knownIssueBigDecimalIsRoundedToDouble() throws SQLException {
    BigDecimal number = new BigDecimal("2.00000000000000000001");
    assertThat(runQuery("SELECT count(*) FROM depots WHERE id = ?", number))
        .isEqualTo(1L); // Not 0.
    assertThat(
            runQuery("SELECT count(*) FROM depots WHERE id = CAST(? AS DECIMAL(21, 20))", number))
        .isEqualTo(0L);
  }

  /** An expected failure: see journal/bugs/jdbc-truncates-integer-parameters.md. */
  @Test
  void knownIssueBigintCastDropsFraction() throws SQLException {
    assertThat(runQuery("SELECT CAST(? AS BIGINT)", 2.7)).isEqualTo(2L); // Not 3.
    reconnect("&bigint-parameters=true");
    assertThat(runQuery("SELECT count(*) FROM depots WHERE id >= ?", 1.5)).isEqualTo(2L); // Not 1.
  }

  @Test
  void fractionalLimitIsRefused() throws SQLException {
    String query = "SELECT count(*) FROM (FROM range(9) LIMIT ? OFFSET ?)";
    assertThat(runQuery(query, 2, 0L)).isEqualTo(2L);
    assertThat(runQuery(query, Long.MAX_VALUE, new BigDecimal("3"))).isEqualTo(6L);
    assertThatThrownBy(() -> runQuery(query, 2.5, 0)).hasMessageContaining("whole number");
    assertThatThrownBy(() -> runQuery(query, 2, -0.5)).hasMessageContaining("whole number");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamp", "timestamp[UTC]"})
  void truncatedTimestampIsRefusedWhereItDecidesTheResult(String type) throws SQLException {
    CLUSTER.runScript(
        """
        nyala table create scans --primary-key id --column=id:int64 '--column=seen:%s'
        printf 'id,seen\\n1,2027-01-02 03:04:05.678901\\n2,2027-01-02 03:04:06.5\\n3,\\n' > scans.csv
        nyala table import scans scans.csv
        """
            .formatted(type));
    try {
      String query = "SELECT count(*) FROM scans WHERE ";
      Timestamp micros = Timestamp.valueOf("2027-01-02 03:04:05.678901");
      for (String condition :
          List.of(
              "seen = ?",
              "? < seen",
              "seen <= ?",
              "seen NOT IN (?)",
              "seen = CAST(? AS TIMESTAMP)",
              "seen = coalesce(?, seen)",
              "(seen, id) > (CAST(? AS TIMESTAMP), 1)",
              "seen > (SELECT CAST(? AS TIMESTAMP))",
              "seen IN (SELECT CAST(? AS TIMESTAMP))",
              "seen - CAST(? AS TIMESTAMP) > INTERVAL 0 SECOND",
              "seen + INTERVAL 1 DAY > CAST(? AS TIMESTAMP) + INTERVAL 1 DAY")) {
        assertThatThrownBy(() -> runQuery(query + condition, micros), "%s", condition)
            .hasMessageContaining("timestamp-precision=ms");
      }
      Timestamp millis = Timestamp.valueOf("2027-01-02 03:04:06.5");
      assertThatThrownBy(() -> runQuery(query + "seen BETWEEN ? AND ?", micros, millis))
          .hasMessageContaining("timestamp-precision=ms");
      assertThat(runQuery(query + "seen = ?", millis)).isEqualTo(1L);
      for (String condition :
          List.of(
              "seen = coalesce(?, seen)",
              "(seen, id) > (CAST(? AS TIMESTAMP), 1)",
              "seen >= (SELECT CAST(? AS TIMESTAMP))",
              "id = 1 AND date_trunc('day', seen) = date_trunc('day', CAST(? AS TIMESTAMP))")) {
        assertThat(runQuery(query + condition + " AND id < 3", millis)).as(condition).isEqualTo(1L);
      }
      assertThat(runQuery(query + "NOT (seen >= ?)", millis)).isEqualTo(1L);
      assertThat(runQuery(query + "NOT (seen IS NOT DISTINCT FROM ?)", millis)).isEqualTo(2L);
      assertThat(runQuery(query + "? NOT BETWEEN TIMESTAMP '2028-01-01' AND seen", millis))
          .isEqualTo(3L);
      assertThat(runQuery(query + "seen IN (?, ?)", millis, null)).isEqualTo(1L);
      assertThat(runQuery(query + "seen = CAST(? AS VARCHAR)::TIMESTAMP", micros.toString()))
          .isEqualTo(1L);
      reconnect("&jvm-time-zone=UTC&timestamp-precision=ms");
      assertThat(runQuery(query + "seen > ?", Timestamp.valueOf("2027-01-02 03:04:05.678")))
          .isEqualTo(2L);
    } finally {
      CLUSTER.runScript("nyala table drop --yes scans");
    }
  }

  /** An expected failure: the request equals that of a program whose timestamp is the row's. */
  @Test
  void knownIssueTruncatedTimestampEqualsWholeMillisecond() throws SQLException {
    Timestamp micros = Timestamp.valueOf("2027-01-02 03:04:05.678901");
    assertThat(runQuery("SELECT count(*) FROM depots WHERE seen = ?", micros))
        .isEqualTo(1L); // Not 0.
  }

  /** An expected failure: see journal/bugs/jdbc-timestamps-shift-outside-utc.md. */
  @Test
  void knownIssueFalseTimeZoneShiftsTimes() {
    assertThat(runInOtherJvm(TimeQuery.class, "Asia/Tokyo", url + "&jvm-time-zone=UTC"))
        .startsWith("2027-01-0")
        .isNotEqualTo("2027-01-02T12:00:00Z");
  }

  static final class TimeQuery {
    public static void main(String[] arguments) throws SQLException {
      try (Connection connection = DriverManager.getConnection(arguments[0]);
          Statement statement = connection.createStatement()) {
        ResultSet rows = statement.executeQuery("SELECT TIMESTAMPTZ '2027-01-02 12:00:00Z'");
        rows.next();
        System.out.println(rows.getTimestamp(1).toInstant());
      }
    }
  }

  /** Returns the first value of the result. */
  private Object runQuery(String query, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      return rows.getObject(1);
    }
  }

  @Test
  void metadataListsTablesColumnsAndKeys() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(metadata.getDatabaseProductName()).isEqualToIgnoringCase("nyala");
    assertThat(metadata.isReadOnly()).isTrue();
    assertThat(readColumn(metadata.getTables(null, null, "%", null), "TABLE_NAME"))
        .containsExactly("depots");
    assertThat(readColumn(metadata.getColumns(null, null, "depots", "%"), "TYPE_NAME"))
        .containsExactly("BIGINT", "VARCHAR", "BOOLEAN", "DOUBLE", "DATE", "TIMESTAMP", "DECIMAL");
    assertThat(readColumn(metadata.getPrimaryKeys(null, null, "depots"), "COLUMN_NAME"))
        .containsExactly("id");
  }

  @Test
  void refusedStatementsChangeNothing() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      assertThrows(SQLException.class, () -> statement.executeUpdate("DELETE FROM depots"));
      assertThatThrownBy(() -> statement.executeQuery("SELECT missing FROM depots"))
          .hasMessageContaining("not found");
      assertThat(readColumn(statement.executeQuery("SELECT rent FROM depots ORDER BY id"), "rent"))
          .containsExactly("19.90", null);
      assertThat(
              readColumn(statement.executeQuery("SELECT city FROM depots, range(100000)"), "city"))
          .hasSize(200_000);
    }
  }

  @Test
  void clientWithoutCertificateIsRefused() {
    assertThrows(
        SQLException.class,
        () -> {
          try (Connection anonymous = DriverManager.getConnection(anonymousUrl)) {
            anonymous.createStatement().executeQuery("SELECT 1");
          }
        });
  }
}
