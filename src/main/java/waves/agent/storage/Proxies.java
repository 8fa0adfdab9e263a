package waves.agent.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.site.Store;

/**
 * Finds the machines behind a server on this host, which may be a proxy. They are all those that
 * its processes and their children have dialled, by the kernel's table of connections, or have a
 * file open from. A server that cannot be shown to end at those, or at the host's own storage, may
 * lead anywhere.
 */
final class Proxies {
  /** A line of {@code ss}: the kind, the state, this end, the far end, and the processes. */
  private static final Pattern LINE =
      Pattern.compile("(?m)^(tcp|u_str) +(ESTAB|LISTEN|SYN-SENT) +\\d+ +\\d+ +(\\S+) +(\\S+)(.*)");

  private static final Pattern PID = Pattern.compile("(?<=pid=)\\d+");

  /** The kernel tells anybody which service, or which login, has made a TCP socket. */
  private static final Pattern SERVICE = Pattern.compile("cgroup:\\S+\\.(service|scope)(?!\\S)");

  private static final Pattern USER = Pattern.compile("(?<=uid:)\\d+");

  /** Every service is connected to some of these, and they carry no disk. */
  private static final Pattern OF_THE_SYSTEM =
      Pattern.compile("(/var)?/run/(systemd|dbus|nscd)/.*|/var/lib/sss/.*");

  /** A guest's process may have hundreds of connections, and serves only where it listens. */
  private static final Pattern OF_A_GUEST =
      Pattern.compile("\\(\"(qemu-system[^\"]*|qemu-kvm|kvm)\"|cgroup:\\S*/machine-qemu");

  /** Unless they are tuned, systems give their clients the ports from this one on. */
  private static final int FIRST_CLIENT_PORT = 32768;

  /** A process with more ports than this that may have been dialled is a client of many servers. */
  private static final int MOST_GUESSED = 8;

  /**
   * One end of a connection, or a listener.
   *
   * @param near a socket's path, or a port
   * @param number of a Unix socket, or this end's address and port
   * @param far an address and port, or the number of a Unix socket's other end
   * @param rest of its line, which has the inode of a Unix socket's file
   */
  private record Socket(
      boolean tcp,
      boolean listens,
      String near,
      String number,
      String far,
      Set<String> processes,
      String rest) {}

  private final List<Socket> sockets;
  private final Set<String> listening;
  private final Function<String, List<String>> family;
  private final Set<String> ownAddresses;

  /** {@code family} gives a process and its descendants. */
  Proxies(String table, Set<String> ownAddresses, Function<String, Stream<String>> family) {
    Map<String, List<String>> known = new HashMap<>();
    this.family = pid -> known.computeIfAbsent(pid, _ -> family.apply(pid).toList());
    this.ownAddresses = ownAddresses;
    sockets = LINE.matcher(table).results().map(Proxies::socket).toList();
    listening = sockets.stream().filter(Socket::listens).map(Socket::near).collect(toSet());
  }

  static Proxies ofThisHost(Set<String> ownAddresses) throws IOException {
    Process ss = new ProcessBuilder("ss", "-Hxtanpe").redirectErrorStream(true).start();
    String table = new String(ss.getInputStream().readAllBytes(), UTF_8);
    if (ss.onExit().join().exitValue() != 0) {
      throw new IOException("ss failed: " + table.lines().findFirst().orElse(""));
    }
    return new Proxies(table, ownAddresses, KernelProcesses::withDescendants);
  }

  /** Whether a socket's path, or an address with an optional port, is on the host that dials it. */
  static boolean isLocal(String server, Set<String> ownAddresses) {
    return !Volumes.isFinal(server)
        && (isPrivate(server)
            || Machine.resolve(server).stream()
                .map(Machine::text)
                .anyMatch(ownAddresses::contains));
  }

  private static boolean isPrivate(String server) {
    return server.startsWith("/")
        || Machine.resolve(server).stream()
            .anyMatch(one -> one.isLoopbackAddress() || one.isAnyLocalAddress());
  }

  /** The ports that this host's kernel gives to clients. */
  static Range<Integer> clientPorts() throws IOException {
    try (var file = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), UTF_8)) {
      return Range.closed(file.nextInt(), file.nextInt());
    }
  }

  /** The addresses and ports at which other processes than this may have taken connections. */
  List<String> served(long self, Range<Integer> clientPorts) {
    List<Socket> ends = sockets.stream().filter(one -> one.tcp && !one.listens).toList();
    Stream<Socket> guessed =
        ends.stream()
            .filter(one -> !listening.contains(one.near) && mayBeAccepted(one, clientPorts))
            .collect(
                groupingBy(
                    one ->
                        List.of(
                            one.processes,
                            service(one).toList(),
                            clientPorts.contains(Integer.parseInt(one.near))),
                    LinkedHashMap::new,
                    toList()))
            .values()
            .stream()
            .filter(alike -> alike.stream().map(Socket::near).distinct().count() <= MOST_GUESSED)
            .flatMap(List::stream);
    return Stream.concat(ends.stream().filter(one -> listening.contains(one.near)), guessed)
        .filter(one -> !one.processes.contains(String.valueOf(self)))
        .map(Socket::number)
        .distinct()
        .filter(server -> !isPrivate(server))
        .toList();
  }

  /** The addresses of the other machines that are connected to these {@link #served} servers. */
  Set<String> clientsOf(List<String> servers) {
    Set<String> fronts = Set.copyOf(servers);
    return sockets.stream()
        .filter(one -> one.tcp && !one.listens && fronts.contains(one.number))
        .flatMap(one -> Machine.resolve(one.far).stream())
        .map(Machine::text)
        .filter(address -> !ownAddresses.contains(address))
        .collect(toCollection(TreeSet::new));
  }

  /** Whether other machines could dial one of these ports. */
  boolean listensAtAny(Set<Integer> ports) {
    return sockets.stream()
        .filter(one -> one.tcp && one.listens && ports.contains(Integer.valueOf(one.near)))
        .anyMatch(one -> !one.number.matches("127\\..*|\\[::1].*"));
  }

  /** A server may close its listener, and the kernel does not say which end has dialled. */
  private static boolean mayBeAccepted(Socket end, Range<Integer> clientPorts) {
    return (!clientPorts.contains(Integer.parseInt(end.near))
            || Integer.parseInt(port(end.far)) >= FIRST_CLIENT_PORT)
        && !OF_A_GUEST.matcher(end.rest).find();
  }

  /**
   * The machines that a local server depends on. One at the host's own address counts itself, and
   * may be the kernel. Any other gives {@link Store#BEHIND_LOCAL} if its process cannot be seen,
   * and throws while nothing is connected to its port. Either gives {@link Store#BEHIND_LOCAL} if
   * it may have its data from a machine that does not show.
   */
  List<String> behind(String server, OpenFiles files) throws IOException {
    return behind(server, files, new HashSet<>());
  }

  private List<String> behind(String server, OpenFiles files, Set<String> followed)
      throws IOException {
    boolean isPrivate = isPrivate(server);
    List<String> unseen = List.of(isPrivate ? Store.BEHIND_LOCAL : server);
    if (!server.startsWith("/") && !HostAndPort.fromString(server).hasPort()) {
      return unseen;
    }
    List<String> names =
        server.startsWith("/")
            ? List.of(server, RealPath.text(RealPath.of(server).path()))
            : List.of(port(server));
    if (!followed.addAll(names)) {
      return List.of();
    }
    Predicate<Socket> sameFile = server.startsWith("/") ? boundTo(server) : _ -> false;
    List<Socket> accepted =
        sockets.stream()
            .filter(one -> !one.listens && (names.contains(one.near) || sameFile.test(one)))
            .toList();
    if (accepted.isEmpty() && isPrivate && !server.startsWith("/") && !sockets.isEmpty()) {
      throw new IOException("nothing is connected to " + server);
    }
    Set<String> processes =
        accepted.stream()
            .flatMap(one -> one.processes.stream())
            .flatMap(pid -> family.apply(pid).stream())
            .collect(toSet());
    Set<String> services =
        processes.isEmpty()
            ? accepted.stream().flatMap(Proxies::service).collect(toSet())
            : Set.of();
    List<String> onward = new ArrayList<>(processes.stream().flatMap(files::serversOf).toList());
    for (Socket out : sockets) {
      boolean isOwn =
          processes.isEmpty()
              ? service(out).anyMatch(services::contains)
              : !Collections.disjoint(out.processes, processes);
      if (isOwn && !(out.tcp && names.contains(out.near)) && dialled(out) instanceof String next) {
        onward.add(next);
      }
    }
    List<String> servers = new ArrayList<>(isPrivate && !processes.isEmpty() ? List.of() : unseen);
    boolean mayLeadElsewhere =
        processes.isEmpty()
            ? !isPrivate && hiddenServerMayForward(accepted, services.isEmpty(), files)
            : (onward.isEmpty() && processes.stream().noneMatch(files::hasData))
                || readsFromAClient(processes, files);
    if (mayLeadElsewhere) {
      servers.add(Store.BEHIND_LOCAL);
    }
    for (String next : onward) {
      servers.addAll(isLocal(next, ownAddresses) ? behind(next, files, followed) : List.of(next));
    }
    return servers;
  }

  /**
   * Whether the server reads a pipe that a process writes which has dialled out. The process that
   * started the server does not count, since it often holds the server's standard input.
   */
  private boolean readsFromAClient(Set<String> server, OpenFiles files) {
    Set<String> read =
        server.stream().flatMap(pid -> files.pipes(pid, false).stream()).collect(toSet());
    return !read.isEmpty()
        && sockets.stream()
            .filter(out -> out.tcp && !out.listens && dialled(out) != null)
            .flatMap(out -> out.processes.stream())
            .distinct()
            .filter(pid -> !Collections.disjoint(files.pipes(pid, true), read))
            .anyMatch(pid -> Collections.disjoint(family.apply(pid), server));
  }

  /**
   * The agent cannot see the files of another user's process, or of a server in the kernel. Those
   * are the host's own all the same if it uses no remote storage. Without a service to follow, any
   * hidden connection that the same user has dialled may be the server's.
   */
  private boolean hiddenServerMayForward(
      List<Socket> accepted, boolean hasNoService, OpenFiles files) throws IOException {
    Set<List<String>> users = accepted.stream().map(Proxies::user).collect(toSet());
    Set<String> fronts = accepted.stream().map(Socket::number).collect(toSet());
    return !accepted.isEmpty()
        && (files.anyMayBeRemote()
            || (hasNoService
                && sockets.stream()
                    .filter(out -> out.tcp && out.processes.isEmpty() && users.contains(user(out)))
                    .filter(out -> service(out).findAny().isEmpty())
                    .filter(out -> !fronts.contains(out.number) && !fronts.contains(out.far))
                    .anyMatch(out -> dialled(out) != null)));
  }

  /** Empty for root. */
  private static List<String> user(Socket socket) {
    return USER.matcher(socket.rest).results().map(MatchResult::group).toList();
  }

  private static Stream<String> service(Socket socket) {
    return SERVICE.matcher(socket.rest).results().map(MatchResult::group);
  }

  /** A server may have bound the file by a relative path, or by its path in a container. */
  private static Predicate<Socket> boundTo(String path) throws IOException {
    Path file = RealPath.of(path).path();
    if (!Files.exists(file)) {
      return _ -> false;
    }
    String inode = " ino:%s dev:".formatted(Files.getAttribute(file, "unix:ino"));
    return one -> one.rest.contains(inode) && one.near.endsWith(String.valueOf(file.getFileName()));
  }

  /** The server at the other end, if this end is its client's. */
  private @Nullable String dialled(Socket end) {
    if (end.tcp) {
      return listening.contains(end.near) ? null : end.far;
    }
    return sockets.stream()
        .filter(other -> other.number.equals(end.far))
        .map(Socket::near)
        .filter(path -> path.startsWith("/") && !OF_THE_SYSTEM.matcher(path).matches())
        .findAny()
        .orElse(null);
  }

  private static String port(String address) {
    return address.substring(address.lastIndexOf(':') + 1);
  }

  private static String withoutInterface(String address) {
    return address.replaceFirst("%[^:\\]]+", "");
  }

  private static Socket socket(MatchResult line) {
    boolean tcp = line.group(1).equals("tcp");
    return new Socket(
        tcp,
        line.group(2).equals("LISTEN"),
        tcp ? port(line.group(3)) : line.group(3),
        tcp ? withoutInterface(line.group(3)) : line.group(4),
        tcp
            ? withoutInterface(line.group(4))
            : line.group(5).replaceFirst(" +\\S+ +(\\d+).*", "$1"),
        PID.matcher(line.group(5)).results().map(MatchResult::group).collect(toSet()),
        line.group(5));
  }
}
