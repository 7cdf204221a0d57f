package nyala.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster of real processes on loopback. As a static extension, it lasts for one test class. */
public final class LocalCluster implements BeforeAllCallback, AfterAllCallback {
  private final boolean usesTls;
  private Path directory;
  private String environmentScript = "";
  private String masters;

  /** With TLS, {@link #getDirectory} holds the certificates {@code node} and {@code reader}. */
  public LocalCluster(boolean usesTls) {
    this.usesTls = usesTls;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    directory = Files.createTempDirectory("nyala-test");
    if (usesTls) {
      runScript(
          """
          nyala cert create-authority authority
          nyala cert issue node --authority authority --role node --host 127.0.0.1
          nyala cert issue reader --authority authority --role reader
          """);
    }
    String options =
        "--masters 1 --tservers 3 --memory-limit 256MiB" + (usesTls ? " --certs-dir node" : "");
    environmentScript = runScript("nyala local start --dir cluster " + options);
    environmentScript += usesTls ? "; export NYALA_CERTS_DIR=node" : "";
    masters = runScript("echo $NYALA_MASTERS");
  }

  @Override
  public void afterAll(ExtensionContext context) {
    runScript("nyala local stop --dir cluster; rm -r '" + directory + "'");
  }

  public Path getDirectory() {
    return directory;
  }

  public String getMasters() {
    return masters;
  }

  /** Runs {@code nyala local ACTION} on a tablet server, which leads a third of the tablets. */
  public void controlServer(String action) {
    runScript("nyala local " + action + " tserver-0 --dir cluster");
    if (action.equals("restart") || action.equals("resume")) {
      runScript("nyala local start --dir cluster"); // Waits until the next test can create a table.
    }
  }

  /** Starts bash in the cluster's directory, with its NYALA_* variables. */
  public Process startScript(String script) throws IOException {
    return new ProcessBuilder("bash", "-ec", environmentScript + "\n" + script)
        .directory(directory.toFile())
        .redirectError(directory.resolve("errors.txt").toFile())
        .start();
  }

  /** Fails unless the script succeeds, and returns its output. */
  public String runScript(String script) {
    try {
      Process process = startScript(script);
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new AssertionError(
            script + " failed: " + Files.readString(directory.resolve("errors.txt")));
      }
      return output.strip();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
