package waves.agent.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds where socat relays a local socket to, from the kernel's table of connections. */
final class Relays {
  /** A line of {@code ss}: the kind, this end, the far end, and the process if it may be seen. */
  private static final Pattern CONNECTION =
      Pattern.compile(
          "(?m)^(?:u_str +ESTAB +\\d+ +\\d+ +(\\S+) +(\\d+) +\\S+ +(\\d+)"
              + "|tcp +ESTAB +\\d+ +\\d+ +\\S+ +(\\S+))"
              + "(?: +users:\\(\\(\"socat\\d*\",pid=(\\d+))?");

  /**
   * One end of a connection.
   *
   * @param far an address and port, or the number of the other end of a local one
   * @param socat the process that holds it, if that is socat
   */
  private record End(String path, String number, String far, String socat) {}

  private Relays() {}

  /** The server that every connection to the socket goes on to, or else that socket. */
  static String follow(String socket) {
    try {
      Process ss = new ProcessBuilder("ss", "-Hxtnp").redirectErrorStream(true).start();
      return follow(socket, new String(ss.getInputStream().readAllBytes(), UTF_8));
    } catch (IOException notInstalled) {
      return socket;
    }
  }

  static String follow(String socket, String table) {
    List<End> ends = CONNECTION.matcher(table).results().map(Relays::end).toList();
    List<String> onward =
        ends.stream()
            .filter(near -> near.path.equals(socket) && !near.socat.isEmpty())
            .flatMap(near ->
                ends.stream().filter(end -> end.socat.equals(near.socat) && !end.equals(near)))
            .map(out -> server(out, ends))
            .filter(server -> !server.equals("*"))
            .distinct()
            .toList();
    return onward.size() == 1 ? onward.getFirst() : socket;
  }

  private static String server(End out, List<End> ends) {
    return out.number.isEmpty()
        ? out.far
        : ends.stream()
            .filter(end -> end.number.equals(out.far))
            .map(End::path)
            .findAny()
            .orElse("*");
  }

  private static End end(MatchResult line) {
    return new End(
        Objects.toString(line.group(1), ""),
        Objects.toString(line.group(2), ""),
        Objects.toString(line.group(3), line.group(4)),
        Objects.toString(line.group(5), ""));
  }
}
