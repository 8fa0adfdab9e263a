package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.w3c.dom.Attr;
import org.w3c.dom.Element;

/**
 * A console that listens at one host's address. At its destination it listens at that host's
 * address in the same subnet, or else on the interface of the same name.
 *
 * @param address as the definition has it
 * @param card the source's interface that has it, or empty
 */
record ListenAddress(String address, String card) implements Need {
  /** At the source. */
  static List<ListenAddress> of(Element domain) throws IOException {
    List<ListenAddress> found = new ArrayList<>();
    for (Attr attribute : attributes(domain)) {
      InetAddress address = resolve(attribute.getValue()).orElse(null);
      if (address == null || !(address.isLoopbackAddress() || address.isAnyLocalAddress())) {
        NetworkInterface card = address == null ? null : NetworkInterface.getByInetAddress(address);
        found.add(new ListenAddress(attribute.getValue(), card == null ? "" : card.getName()));
      }
    }
    return found;
  }

  /** At the destination: gives the definition this host's address in place of each of these. */
  static void fit(Element domain, List<Need> needs) throws IOException {
    for (Need need : needs) {
      if (need instanceof ListenAddress console) {
        console.fit(domain);
      }
    }
  }

  private void fit(Element domain) throws IOException {
    String own = counterpart().orElse(address);
    attributes(domain).stream()
        .filter(attribute -> attribute.getValue().equals(address))
        .forEach(attribute -> attribute.setValue(own));
  }

  @Override
  public String words() {
    return "an address like " + address + " for a console";
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    String where = card.isEmpty() ? "" : " or on an interface named " + card;
    return counterpart().isPresent()
        ? Optional.empty()
        : Optional.of(
            "it has no address in the subnet of %s%s, at which a console listens"
                .formatted(address, where));
  }

  private Optional<String> counterpart() throws IOException {
    InetAddress theirs = resolve(address).orElse(null);
    if (theirs == null) {
      return Optional.empty();
    } else if (NetworkInterface.getByInetAddress(theirs) != null) {
      return Optional.of(address);
    }
    Stream<InterfaceAddress> inSubnet =
        NetworkInterface.networkInterfaces()
            .flatMap(each -> each.getInterfaceAddresses().stream())
            .filter(own -> isInSubnet(theirs, own));
    Stream<InterfaceAddress> onCard =
        Stream.ofNullable(NetworkInterface.getByName(card))
            .flatMap(same -> same.getInterfaceAddresses().stream());
    return Stream.concat(inSubnet, onCard)
        .map(InterfaceAddress::getAddress)
        .filter(own -> own.getClass() == theirs.getClass() && !own.isLinkLocalAddress())
        .map(own -> InetAddresses.toAddrString(own).replaceFirst("%.*", ""))
        .findFirst();
  }

  private static boolean isInSubnet(InetAddress address, InterfaceAddress subnet) {
    byte[] one = address.getAddress();
    byte[] other = subnet.getAddress().getAddress();
    return one.length == other.length
        && IntStream.range(0, subnet.getNetworkPrefixLength())
            .allMatch(bit -> ((one[bit / 8] ^ other[bit / 8]) & (0x80 >> bit % 8)) == 0);
  }

  private static Optional<InetAddress> resolve(String name) {
    try {
      return Optional.of(InetAddress.getByName(name));
    } catch (UnknownHostException e) {
      return Optional.empty();
    }
  }

  /** Those of VNC, SPICE, and the serial ports and channels that listen. */
  private static List<Attr> attributes(Element domain) {
    List<Attr> found = new ArrayList<>();
    for (Element device : children(child(domain, "devices"), ".*")) {
      if (device.getTagName().equals("graphics")) {
        found.add(device.getAttributeNode("listen"));
        children(device, "listen").forEach(each -> found.add(each.getAttributeNode("address")));
      } else if (device.getAttribute("type").equals("tcp")
          && child(device, "source") instanceof Element source
          && source.getAttribute("mode").equals("bind")) {
        found.add(source.getAttributeNode("host"));
      }
    }
    found.removeIf(attribute -> attribute == null || attribute.getValue().isEmpty());
    return found;
  }
}
