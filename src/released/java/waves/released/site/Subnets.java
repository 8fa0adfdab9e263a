package waves.released.site;

import com.google.common.net.InetAddresses;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.List;

/** Guesses a VM's networks from its addresses. */
public final class Subnets {
  private Subnets() {}

  /** The subnets that stand for a VM's networks. There are none if the site gives it no address. */
  public static List<String> of(Vm vm) {
    return vm.ips().stream()
        .filter(ip -> !ip.contains("%") && InetAddresses.isInetAddress(ip))
        .map(ip -> subnet(InetAddresses.forString(ip)))
        .distinct()
        .sorted()
        .toList();
  }

  private static String subnet(InetAddress address) {
    return address instanceof Inet4Address
        ? address.getHostAddress().replaceFirst("\\d+$", "0/24")
        : address.getHostAddress().replaceFirst("(:\\w+){4}$", "::/64");
  }
}
