package nyala.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import nyala.testing.LocalCluster;
import nyala.testing.Manual;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NyalaBindingTest {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(true);

  @Test
  void manualExampleRunsEveryOperationWithOnlyTheJar() throws IOException {
    String jar = Path.of("../nyala-ycsb.jar").toAbsolutePath().toString();
    String script = Manual.readExample("ycsb.md", "sh").replace("build/java/nyala-ycsb.jar", jar);
    String output =
        CLUSTER.runScript(script.replace("-threads", "-p nyala.certsdir=node -threads"));
    assertThat(output)
        .contains(
            "[INSERT], Return=OK, 1000",
            "[READ], Return=OK",
            "[SCAN], Return=OK",
            "[UPDATE], Return=OK",
            "[VERIFY], Return=OK")
        .doesNotContainPattern("Return=(?!OK)");
  }
}
