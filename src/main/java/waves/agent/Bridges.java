package waves.agent;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import waves.agent.hypervisor.NetworkCard;
import waves.site.Json;

/** One reading of a host's Linux bridges: their ports, and where they have learnt each address. */
final class Bridges {
  /** Ports of these kinds lead to a guest of this host, or nowhere. */
  private static final Set<String> LOCAL_KINDS = Set.of("tun", "dummy");

  /**
   * Where a guest's card will be heard once it is on another host.
   *
   * @param vlan 0 for any
   */
  record Listener(String mac, String bridge, int vlan) {}

  private record Link(String kind, String master, boolean isUp) {}

  private record Learnt(String mac, String bridge, String port, int vlan) {}

  private final Map<String, Link> links = new HashMap<>();
  private final List<Learnt> learnt = new ArrayList<>();

  private Bridges(JsonNode linkTable, JsonNode forwardingTable) {
    for (JsonNode link : linkTable) {
      links.put(
          link.path("ifname").asText(),
          new Link(
              link.at("/linkinfo/info_kind").asText(),
              link.path("master").asText(),
              link.path("flags").valueStream().anyMatch(flag -> flag.asText().equals("LOWER_UP"))));
    }
    for (JsonNode entry : forwardingTable) {
      // A static entry says what somebody intended, and not what has arrived.
      if (entry.has("master") && entry.path("state").asText().isEmpty()) {
        learnt.add(
            new Learnt(
                entry.path("mac").asText(),
                entry.path("master").asText(),
                entry.path("ifname").asText(),
                entry.path("vlan").asInt()));
      }
    }
  }

  /** It needs iproute2, and no privilege. */
  static Bridges read() throws IOException {
    return new Bridges(
        run("ip", "-json", "-details", "link", "show"), run("bridge", "-json", "fdb", "show"));
  }

  private static JsonNode run(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    byte[] printed = process.getInputStream().readAllBytes();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed");
    }
    return Json.MAPPER.readTree(printed);
  }

  /**
   * Empty unless the card is on a Linux bridge with a live uplink. It is also empty if the bridge
   * already hears that address from outside, since hearing it later would then prove nothing.
   */
  Optional<Listener> listenerFor(NetworkCard card) {
    List<Learnt> seen = learnt.stream().filter(entry -> entry.mac.equals(card.mac())).toList();
    Optional<Learnt> onTap = seen.stream().filter(entry -> !isUplink(entry.port)).findFirst();
    String bridge =
        links.get(card.device()) instanceof Link link
            ? isBridge(card.device()) ? card.device() : link.master
            : onTap.map(Learnt::bridge).orElse("");
    var listener = new Listener(card.mac(), bridge, onTap.map(Learnt::vlan).orElse(0));
    return isBridge(bridge) && hasUplink(bridge) && !hasHeard(listener)
        ? Optional.of(listener)
        : Optional.empty();
  }

  /** Whether a frame from that card has come into its bridge from outside this host. */
  boolean hasHeard(Listener listener) {
    return learnt.stream()
        .anyMatch(entry ->
            entry.mac.equals(listener.mac)
                && entry.bridge.equals(listener.bridge)
                && (listener.vlan == 0 || entry.vlan == listener.vlan)
                && isUplink(entry.port));
  }

  boolean hasUplink(String bridge) {
    return links.entrySet().stream()
        .anyMatch(port -> port.getValue().master.equals(bridge) && isUplink(port.getKey()));
  }

  private boolean isBridge(String name) {
    return links.get(name) instanceof Link link && link.kind.equals("bridge");
  }

  private boolean isUplink(String port) {
    return links.get(port) instanceof Link link && link.isUp && !LOCAL_KINDS.contains(link.kind);
  }
}
