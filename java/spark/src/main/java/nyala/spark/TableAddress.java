package nyala.spark;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import nyala.client.Client;
import nyala.client.ClientOptions;
import nyala.client.NyalaException;
import nyala.client.Scanner;
import nyala.client.Table;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.ArrowUtils;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Names a table and its cluster, on the driver and on executors. */
record TableAddress(ClientOptions clientOptions, String name) implements Serializable {
  // Reads share a client per process, so that a task finds the locations cached.
  private static final Map<ClientOptions, Client> SHARED_CLIENTS = new ConcurrentHashMap<>();

  static TableAddress parseOptions(CaseInsensitiveStringMap options) {
    if (options.get("masters") == null || options.get("table") == null) {
      throw new IllegalArgumentException("the nyala format needs the options masters and table");
    }
    long timeoutSeconds =
        options.getLong("timeoutSeconds", ClientOptions.DEFAULT_TIMEOUT.toSeconds());
    return new TableAddress(
        new ClientOptions(
            options.get("masters"), options.get("certsDir"), Duration.ofSeconds(timeoutSeconds)),
        options.get("table"));
  }

  Table openTable() {
    return callSharedClient(client -> client.openTable(name));
  }

  Scanner openScanToken(byte[] token) {
    return callSharedClient(client -> client.openScanToken(token));
  }

  /** A client keeps its first cluster and its certificate, so the servers may accept a new one. */
  boolean discardClientIfRefused(NyalaException error) {
    boolean isRefused = error.getCode() == NyalaException.Code.PERMISSION_DENIED;
    if (isRefused) {
      SHARED_CLIENTS.remove(clientOptions); // Other tasks may still use it.
    }
    return isRefused;
  }

  private <T> T callSharedClient(Function<Client, T> function) {
    try {
      return function.apply(SHARED_CLIENTS.computeIfAbsent(clientOptions, Client::connect));
    } catch (NyalaException error) {
      if (!discardClientIfRefused(error)) {
        throw error;
      }
      return function.apply(SHARED_CLIENTS.computeIfAbsent(clientOptions, Client::connect));
    }
  }

  void checkColumnTypes(StructType actualType, StructType expectedType) {
    if (!DataType.equalsIgnoreNullability(actualType, expectedType)) {
      throw new IllegalArgumentException(
          "table '%s' has the columns %s, but the query expects %s"
              .formatted(name, actualType.toDDL(), expectedType.toDDL()));
    }
  }

  /**
   * Spark fits a filter to the type that it knows: for an INT, {@code > 1.5} becomes {@code > 1}.
   */
  void checkCurrentTypes(List<StructField> expectedFields) {
    if (expectedFields.isEmpty()) {
      return;
    }
    StructType currentType = readSchema();
    for (StructField expected : expectedFields) {
      if (currentType.getFieldIndex(expected.name()).isDefined()) {
        checkColumnTypes(
            new StructType().add(currentType.apply(expected.name())),
            CharVarcharUtils.replaceCharVarcharWithStringInSchema(new StructType().add(expected)));
      }
    }
  }

  StructType readSchema() {
    return ArrowUtils.fromArrowSchema(openTable().getSchema());
  }
}
