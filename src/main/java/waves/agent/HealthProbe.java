package waves.agent;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import waves.net.Address;

/** A way for a guest's source to tell whether that guest is well. */
public sealed interface HealthProbe {
  /** Reads {@code announcement}, {@code ping}, {@code tcp:PORT} or a program's path. */
  static HealthProbe parse(String text, Duration limit) {
    if (text.equals("announcement")) {
      return new Announcement();
    } else if (text.equals("ping")) {
      return new Ping();
    } else if (text.matches("tcp:\\d{1,5}")) {
      return new Tcp(Address.parse(text).port());
    } else if (text.contains("/")) {
      return new Program(new HookProgram(Path.of(text), limit));
    }
    throw new IllegalArgumentException(
        "'" + text + "' is not announcement, ping, tcp:PORT or a program's path");
  }

  /** Makes a missing announcement fail the {@link NetworkCheck} that every guest gets. */
  record Announcement() implements HealthProbe {}

  /** The operator's own. It runs only after the move. */
  record Program(HookProgram program) implements HealthProbe {}

  /** One that tries an address of the guest for a second. */
  sealed interface OfAddress extends HealthProbe {
    /** Throws if the probe itself cannot be made. */
    boolean answers(InetAddress guest) throws IOException;
  }

  /** The JDK's own ping needs root. */
  record Ping() implements OfAddress {
    @Override
    public boolean answers(InetAddress guest) throws IOException {
      var ping = new ProcessBuilder("ping", "-nqc1", "-i0.2", "-w1", guest.getHostAddress());
      ping.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
      return ping.start().onExit().join().exitValue() == 0;
    }

    @Override
    public String toString() {
      return "ping";
    }
  }

  /** Opens a connection, and sends nothing. */
  record Tcp(int port) implements OfAddress {
    @Override
    public boolean answers(InetAddress guest) {
      try (var socket = new Socket()) {
        socket.connect(new InetSocketAddress(guest, port), 1000);
        return true;
      } catch (IOException silent) {
        return false;
      }
    }

    @Override
    public String toString() {
      return "TCP port " + port;
    }
  }
}
