package nyala.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Loads the C library that the jar holds. */
final class NativeLibraries {
  private static final String PLATFORM =
      System.getProperty("os.name") + "-" + System.getProperty("os.arch");
  // Without RTLD_GLOBAL, so that other libraries do not bind to this one's protobuf and Abseil.
  private static final int RTLD_NOW = 2;

  private NativeLibraries() {}

  /** The Java method {@code openTable} calls the C function {@code NyalaOpenTable}. */
  static NativeLibrary loadLibrary() {
    FunctionMapper mapper =
        (library, method) ->
            "Nyala"
                + Character.toUpperCase(method.getName().charAt(0))
                + method.getName().substring(1);
    Map<String, Object> options =
        Map.of(
            Library.OPTION_FUNCTION_MAPPER,
            mapper,
            Library.OPTION_STRING_ENCODING,
            UTF_8.name(),
            Library.OPTION_OPEN_FLAGS,
            RTLD_NOW);
    try (InputStream index = openResource("index.txt")) {
      List<String> names = new String(index.readAllBytes(), UTF_8).lines().toList();
      Path directory = Files.createTempDirectory("nyala-native");
      try {
        for (String name : names) {
          try (InputStream contents = openResource(name)) {
            Files.copy(contents, directory.resolve(name));
          }
        }
        return NativeLibrary.getInstance(
            directory.resolve("libnyala_c.so").toAbsolutePath().toString(), options);
      } finally {
        for (String name : names) {
          Files.deleteIfExists(directory.resolve(name));
        }
        Files.delete(directory);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot unpack the native library into java.io.tmpdir", error);
    }
  }

  private static InputStream openResource(String name) {
    InputStream contents = NativeLibraries.class.getResourceAsStream(PLATFORM + "/" + name);
    if (contents == null) {
      throw new UnsatisfiedLinkError(
          "this jar has no " + name + " for " + PLATFORM + "; run `make java` on that platform");
    }
    return contents;
  }
}
