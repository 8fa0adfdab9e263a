package waves.agent.sflow;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells the switch from other local senders, by the owner of the socket. Root, the agent's own user
 * and that of Open vSwitch are believed.
 */
final class Senders implements Predicate<InetSocketAddress> {
  /** A stranger's flood costs one reading of the kernel's tables in this time. */
  private static final Duration KEPT = Duration.ofSeconds(1);

  private static final int ADDRESS_COLUMN = 1;
  private static final int USER_COLUMN = 7;

  private final Path root;
  private final Supplier<Set<InetSocketAddress>> believed =
      Suppliers.memoizeWithExpiration(this::read, KEPT);

  /** Spares those readings while only the switch sends. */
  private final Set<InetSocketAddress> passed =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(64)
              .expireAfterWrite(Duration.ofMinutes(1))
              .<InetSocketAddress, Boolean>build()
              .asMap());

  Senders(Path root) {
    this.root = root;
  }

  /** Only on Linux's loopback can a sender be known. */
  static Predicate<InetSocketAddress> to(InetSocketAddress own) {
    return !own.isUnresolved()
            && own.getAddress().isLoopbackAddress()
            && Files.exists(Path.of("/proc/net/udp"))
        ? new Senders(Path.of("/"))
        : _ -> true;
  }

  @Override
  public boolean test(InetSocketAddress sender) {
    return passed.contains(sender) || (isBelieved(sender) && passed.add(sender));
  }

  private boolean isBelieved(InetSocketAddress sender) {
    return believed.get().stream()
        .filter(bound -> bound.getPort() == sender.getPort())
        .anyMatch(bound -> bound.equals(sender) || bound.getAddress().isAnyLocalAddress());
  }

  private Set<InetSocketAddress> read() {
    try {
      Set<String> users = ImmutableSet.of("0", ownUser(), ownerOf(root.resolve("run/openvswitch")));
      Set<InetSocketAddress> sockets = new HashSet<>();
      for (String name : List.of("udp", "udp6")) {
        Path table = root.resolve("proc/net", name);
        for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
          List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(line);
          if (users.contains(columns.get(USER_COLUMN))) {
            sockets.add(parse(columns.get(ADDRESS_COLUMN)));
          }
        }
      }
      return sockets;
    } catch (IOException unreadable) {
      return Set.of();
    }
  }

  private String ownUser() throws IOException {
    return Files.readString(root.resolve("proc/self/status"))
        .replaceFirst("(?s).*\nUid:\\s+(\\d+).*", "$1");
  }

  private static String ownerOf(Path folder) throws IOException {
    return Files.exists(folder) ? Files.getAttribute(folder, "unix:uid").toString() : "0";
  }

  /** The kernel prints each word of an address in the machine's own order. */
  private static InetSocketAddress parse(String text) throws IOException {
    int colon = text.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    Splitter.fixedLength(8)
        .split(text.substring(0, colon))
        .forEach(word -> address.putInt(Integer.parseUnsignedInt(word, 16)));
    return new InetSocketAddress(
        InetAddress.getByAddress(address.array()), Integer.parseInt(text.substring(colon + 1), 16));
  }
}
