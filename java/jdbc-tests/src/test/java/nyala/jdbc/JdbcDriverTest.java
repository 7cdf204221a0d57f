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
    connection = DriverManager.getConnection(url);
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

  /** Returns what the server received for {@code instant}, and what the driver read for it. */
  private static List<Instant> exchangeTimestamp(Instant instant, String zone) throws SQLException {
    TimeZone originalZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    String query = "SELECT epoch_ms(CAST(? AS TIMESTAMPTZ)), TIMESTAMPTZ '%s'".formatted(instant);
    try (Connection zoneConnection = DriverManager.getConnection(url);
        PreparedStatement statement = zoneConnection.prepareStatement(query)) {
      statement.setTimestamp(1, Timestamp.from(instant));
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      return List.of(Instant.ofEpochMilli(rows.getLong(1)), rows.getTimestamp(2).toInstant());
    } finally {
      TimeZone.setDefault(originalZone);
    }
  }

  /** An expected failure: once the driver is fixed, the last check must pass as the first does. */
  @Test
  void knownIssueTimestampsShiftOutsideUtc() throws SQLException {
    Instant noon = Instant.parse("2027-01-02T12:00:00Z");
    assertThat(exchangeTimestamp(noon, "UTC")).containsExactly(noon, noon);
    List<Instant> instants = exchangeTimestamp(noon, "Africa/Johannesburg");
    assertThrows(AssertionError.class, () -> assertThat(instants).containsExactly(noon, noon));
  }

  @ParameterizedTest
  @ValueSource(strings = {"int8", "int16", "int32"})
  void narrowIntegerColumnIsComparedWithExactNumber(String type) throws SQLException {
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

  /** An expected failure: see journal/jdbc-truncates-integer-parameters.md. */
  @Test
  void knownIssueBigintParameterTruncatesFraction() throws SQLException {
    // Must be 0.
    assertThat(runQuery("SELECT count(*) FROM depots WHERE id = ?", 2.5)).isEqualTo(1L);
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
