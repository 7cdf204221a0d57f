package nyala.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/** Runs the examples of the manual as they are written. */
public final class Manual {
  private Manual() {}

  /** Returns the first code block in {@code language}. */
  public static String readExample(String page, String language) throws IOException {
    String text = Files.readString(Path.of(System.getProperty("nyala.docs"), page));
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
        .matcher(text)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  /** Returns the statements of the first SQL block, for the cluster at {@code masters}. */
  public static List<String> readStatements(String page, String masters) throws IOException {
    return List.of(readExample(page, "sql").replace("127.0.0.1:7051", masters).split(";\n"));
  }

  /** Compiles the page's class Example, runs it, and returns its output. */
  public static String runJavaExample(String page, String... arguments) throws Exception {
    // This directory is on the class path, where Flink's tasks also look.
    Path source =
        Files.writeString(Path.of("test-classes/Example.java"), readExample(page, "java"));
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, "-proc:none", source.toString())).isZero();
    PrintStream standardOutput = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      Class.forName("Example").getMethod("main", String[].class).invoke(null, (Object) arguments);
    } finally {
      System.setOut(standardOutput);
    }
    return output.toString(UTF_8);
  }
}
