package waves.agent.storage;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The machine that an agent runs on.
 *
 * @param kernel new at every boot. Under one kernel, a device's number leads to one device
 * @param network tells apart the network namespaces of one kernel
 * @param addresses its own, but for those that lead to it only from itself
 * @param linkLocal those that lead to it only from one link, but for those of its guests' taps
 */
public record Machine(String kernel, String network, Set<String> addresses, Set<String> linkLocal) {
  public static String bootId() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }

  public static Machine own() throws IOException {
    return new Machine(
        bootId(),
        Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString(),
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> !isLocal(address))
            .map(Machine::text)
            .collect(Collectors.toSet()),
        NetworkInterface.networkInterfaces()
            .filter(one -> !Files.exists(Path.of("/sys/class/net", one.getName(), "tun_flags")))
            .flatMap(NetworkInterface::inetAddresses)
            .filter(InetAddress::isLinkLocalAddress)
            .map(Machine::text)
            .collect(Collectors.toSet()));
  }

  /** Whether the address leads to another machine on each host that dials it. */
  static boolean isLocal(InetAddress address) {
    return address.isLoopbackAddress()
        || address.isAnyLocalAddress()
        || address.isLinkLocalAddress();
  }

  /** The addresses of a host with an optional port, or none if its name leads nowhere. */
  static List<InetAddress> resolve(String server) {
    try {
      return List.of(InetAddress.getAllByName(HostAndPort.fromString(server).getHost()));
    } catch (UnknownHostException | IllegalArgumentException e) {
      return List.of();
    }
  }

  /** Leaves out an IPv6 address's zone, which is its host's own name for an interface. */
  static String text(InetAddress address) {
    return InetAddresses.toAddrString(address).replaceFirst("%.*", "");
  }
}
