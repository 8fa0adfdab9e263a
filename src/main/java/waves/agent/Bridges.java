package waves.agent;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.Comparator;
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
   * @param formerPort the port behind which the guest is now, if that is not its own tap
   */
  record Listener(String mac, String bridge, int vlan, String formerPort) {}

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
   * already hears that address from outside, since hearing it later would then prove nothing. An
   * agent whose network namespace lacks the card's tap uses the bridge that has learnt its address.
   */
  Optional<Listener> listenerFor(NetworkCard card) {
    Optional<Learnt> seen =
        learnt.stream()
            .filter(entry -> entry.mac.equals(card.mac()))
            .min(Comparator.comparing(entry -> isUplink(entry.port)));
    Optional<Listener> listener;
    if (links.get(card.device()) instanceof Link link) {
      String bridge = isBridge(card.device()) ? card.device() : link.master;
      int vlan = seen.filter(entry -> entry.bridge.equals(bridge)).map(Learnt::vlan).orElse(0);
      listener = Optional.of(new Listener(card.mac(), bridge, vlan, ""));
    } else {
      listener = seen.map(entry -> new Listener(entry.mac, entry.bridge, entry.vlan, entry.port));
    }
    return listener.filter(one -> isBridge(one.bridge) && canHear(one) && !hasHeard(one));
  }

  /** Whether a frame from that card has come into its bridge from another host. */
  boolean hasHeard(Listener listener) {
    return learnt.stream()
        .anyMatch(entry ->
            entry.mac.equals(listener.mac)
                && (listener.vlan == 0 || entry.vlan == listener.vlan)
                && leadsElsewhere(entry.port, listener));
  }

  boolean canHear(Listener listener) {
    return links.keySet().stream().anyMatch(port -> leadsElsewhere(port, listener));
  }

  private boolean leadsElsewhere(String port, Listener listener) {
    return isUplink(port)
        && !port.equals(listener.formerPort)
        && requireNonNull(links.get(port)).master.equals(listener.bridge);
  }

  private boolean isBridge(String name) {
    return links.get(name) instanceof Link link && link.kind.equals("bridge");
  }

  private boolean isUplink(String port) {
    return links.get(port) instanceof Link link && link.isUp && !LOCAL_KINDS.contains(link.kind);
  }
}
