package waves.lab.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import waves.net.Address;

/** Hands out ports below the range from which the kernel gives outgoing connections theirs. */
final class FreePorts {
  private static final int FIRST = 12_000;
  private static final int LAST = 32_767;

  private final Map<String, Integer> last = new HashMap<>();
  private final boolean probe;

  /** Machines that must agree on the ports cannot probe for free ones. */
  FreePorts(boolean probe) {
    this.probe = probe;
  }

  /** A port that no machine has been given yet, so that one relay can stand in for them all. */
  Address unique(String host) throws IOException {
    last.values().stream().max(Integer::compare).ifPresent(highest -> last.put(host, highest));
    return next(host);
  }

  Address next(String host) throws IOException {
    while (true) {
      int port = last.merge(host, FIRST, (used, _) -> used + 1);
      if (port > LAST) {
        throw new IOException(host + " has too few free ports; spread the lab with --machines");
      }
      if (!probe || free(host, port)) {
        return new Address(host, port);
      }
    }
  }

  private static boolean free(String host, int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
      return true;
    } catch (BindException taken) {
      return false;
    }
  }
}
