package nyala.client;

import java.io.Serializable;
import java.time.Duration;

/**
 * How to reach a cluster.
 *
 * @param masters HOST:PORT,HOST:PORT,...
 * @param certificateDirectory holds ca.crt, tls.crt and tls.key; null connects without TLS
 * @param timeout of each operation, and of each page of a scan
 */
public record ClientOptions(String masters, String certificateDirectory, Duration timeout)
    implements Serializable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  public ClientOptions(String masters) {
    this(masters, null, DEFAULT_TIMEOUT);
  }
}
