package waves.agent.stream;

import com.google.common.net.InetAddresses;
import waves.net.Address;
import waves.site.Link;

/**
 * How a destination is reached over one link.
 *
 * @param mtu the path's largest packet, or 0 to count no packet headers
 */
public record Route(String link, Address address, int mtu) {
  /**
   * A real path whose site names no MTU is taken for plain Ethernet, so that its headers stay
   * inside the budget. Loopback, and a lab's scaled bytes, have no packets on a link to count.
   */
  public static Route of(String link, Address address, int statedMtu, int scale) {
    boolean assumed = statedMtu == 0 && isReal(address, scale);
    return new Route(link, address, assumed ? Link.ASSUMED_MTU : statedMtu);
  }

  /** Whether the bytes sent to this address cross a link as they are, in packets. */
  public static boolean isReal(Address address, int scale) {
    return scale == 1 && !isLoopback(address.host());
  }

  private static boolean isLoopback(String host) {
    return InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
  }
}
