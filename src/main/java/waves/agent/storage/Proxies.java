package waves.agent.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import waves.site.Store;

/**
 * Finds the machines behind a server on the guest's own host, which may be a proxy. They are all
 * those that its process has dialled, by the kernel's table of connections.
 */
final class Proxies {
  /** A line of {@code ss}: the kind, the state, this end, the far end, and the processes. */
  private static final Pattern LINE =
      Pattern.compile("(?m)^(tcp|u_str) +(ESTAB|LISTEN|SYN-SENT) +\\d+ +\\d+ +(\\S+) +(\\S+)(.*)");

  private static final Pattern PID = Pattern.compile("pid=\\d+");

  /** {@code near} is a socket's path, or a port. */
  private record Socket(
      boolean tcp, boolean listens, String near, String far, Set<String> processes) {}

  private final List<Socket> sockets;
  private final Set<String> listening;
  private final Set<String> followed = new HashSet<>();

  Proxies(String table) {
    sockets = LINE.matcher(table).results().map(Proxies::socket).toList();
    listening = sockets.stream().filter(Socket::listens).map(Socket::near).collect(toSet());
  }

  static Proxies ofThisHost() throws IOException {
    Process ss = new ProcessBuilder("ss", "-Hxtanp").redirectErrorStream(true).start();
    return new Proxies(new String(ss.getInputStream().readAllBytes(), UTF_8));
  }

  /** Whether a socket's path, or an address with an optional port, is on the host that dials it. */
  static boolean isLocal(String server) {
    return server.startsWith("/")
        || Machine.resolve(server).stream()
            .anyMatch(one -> one.isLoopbackAddress() || one.isAnyLocalAddress());
  }

  /**
   * The other machines that a local server depends on, or {@link Store#ANYWHERE} if its process
   * cannot be seen. It throws while nothing is connected to the server.
   */
  List<String> behind(String server) throws IOException {
    if (!server.startsWith("/") && !HostAndPort.fromString(server).hasPort()) {
      return List.of(Store.ANYWHERE);
    }
    List<String> names =
        server.startsWith("/")
            ? List.of(server, RealPath.text(RealPath.of(server).path()))
            : List.of(port(server));
    if (!followed.addAll(names)) {
      return List.of();
    }
    List<Socket> accepted =
        sockets.stream().filter(one -> !one.listens && names.contains(one.near)).toList();
    if (accepted.isEmpty()) {
      throw new IOException("nothing is connected to " + server);
    }
    Set<String> processes =
        accepted.stream().flatMap(one -> one.processes.stream()).collect(toSet());
    if (processes.isEmpty()) {
      return List.of(Store.ANYWHERE);
    }
    List<String> servers = new ArrayList<>();
    for (Socket out : sockets) {
      if (out.tcp
          && !listening.contains(out.near)
          && !Collections.disjoint(out.processes, processes)) {
        servers.addAll(isLocal(out.far) ? behind(out.far) : List.of(out.far));
      }
    }
    return servers;
  }

  private static String port(String address) {
    return address.substring(address.lastIndexOf(':') + 1);
  }

  private static Socket socket(MatchResult line) {
    boolean tcp = line.group(1).equals("tcp");
    return new Socket(
        tcp,
        line.group(2).equals("LISTEN"),
        tcp ? port(line.group(3)) : line.group(3),
        line.group(4),
        PID.matcher(line.group(5)).results().map(MatchResult::group).collect(toSet()));
  }
}
