package nyala.client;

import static nyala.client.NativeApi.getOutput;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** One set of connections to a cluster, with one network thread and location cache. Thread-safe. */
public final class Client implements AutoCloseable {
  private final Handle handle;
  private final long timeoutMillis;
  private final DependentHandles dependents = new DependentHandles();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private Client(long address, long timeoutMillis) {
    handle = new Handle(address, NativeApi::freeClient);
    this.timeoutMillis = timeoutMillis;
  }

  public static Client connect(String masters) {
    return connect(new ClientOptions(masters));
  }

  /** Checks the options. Connections are opened by the first operation that needs them. */
  public static Client connect(ClientOptions options) {
    long timeoutMillis = NativeApi.toMillis(options.timeout());
    try (Arena arena = new Arena()) {
      long masters = arena.addText(options.masters());
      long directory = arena.addText(options.certificateDirectory());
      return new Client(
          getOutput(client -> NativeApi.connect(masters, directory, client)), timeoutMillis);
    }
  }

  /** Asks the masters for the random number that identifies their cluster. */
  public long readClusterId() {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      return getOutput(clusterId -> NativeApi.readClusterId(client, timeoutMillis, clusterId));
    }
  }

  /** Returns the names of all tables, sorted. */
  public List<String> listTables() {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      long names = getOutput(list -> NativeApi.listTables(client, timeoutMillis, list));
      return ValueList.takeValues(names, String.class);
    }
  }

  /** Creates a table with one tablet per hash bucket and range. */
  public Table createTable(TableDefinition definition) {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      long fields = definition.copyTo(arena);
      long table =
          getOutput(output -> NativeApi.createTable(client, fields, timeoutMillis, output));
      return new Table(table, timeoutMillis, dependents);
    }
  }

  /** Fails with NOT_FOUND if there is no such table. */
  public Table openTable(String name) {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      long text = arena.addText(name);
      long table = getOutput(output -> NativeApi.openTable(client, text, timeoutMillis, output));
      return new Table(table, timeoutMillis, dependents);
    }
  }

  /** Deletes the table and all of its rows. */
  public void dropTable(String name) {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      NativeApi.throwIfError(NativeApi.dropTable(client, arena.addText(name), timeoutMillis));
    }
  }

  /** Opens a token from {@link Table#createScanTokens}. */
  public Scanner openScanToken(byte[] token) {
    try (Arena arena = new Arena()) {
      long client = arena.addHandle(handle);
      return new Scanner(
          getOutput(
              scan -> NativeApi.openScanToken(client, token, token.length, timeoutMillis, scan)));
    }
  }

  /**
   * For connectors, while no write is in progress. A tablet refuses this client's writes once it
   * has applied one of an attempt that supersedes {@code attempt}.
   */
  public void setTaskAttempt(TaskAttempt attempt) {
    setConfirmedTaskAttempt(attempt, /* confirmationTimestamp= */ 0);
  }

  void setConfirmedTaskAttempt(TaskAttempt attempt, long confirmationTimestamp) {
    try (Arena arena = new Arena()) {
      long fields =
          arena.addStruct(
              attempt.jobId(),
              attempt.schedulerId(),
              attempt.startTimestamp(),
              attempt.taskIndex(),
              attempt.attemptNumber());
      NativeApi.setConfirmedTaskAttempt(arena.addHandle(handle), fields, confirmationTimestamp);
    }
  }

  /**
   * Ends every operation of this client, and frees its tables and writers. A write's outcome
   * becomes unknown.
   */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    try (handle;
        Arena arena = new Arena()) {
      NativeApi.closeClient(arena.addHandle(handle));
    }
    dependents.closeHandles();
  }
}
