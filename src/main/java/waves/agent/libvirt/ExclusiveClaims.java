package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import waves.agent.disk.DiskNames;
import waves.agent.storage.Disk;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.Held;

/**
 * The things of which a libvirt host has only one: what each guest would take on any host, and what
 * else has taken such things here. The leader compares the hosts' lists, so a guest costs no
 * question to each destination.
 */
final class ExclusiveClaims {
  private static final List<String> SOCKET_TABLES = List.of("/proc/net/tcp", "/proc/net/tcp6");

  /** A row of those tables, with its local port, whose socket listens. */
  private static final Pattern LISTENER =
      Pattern.compile("(?m)^ *\\d+: \\p{XDigit}+:(\\p{XDigit}{4}) \\S+ 0A ");

  /** libvirt chooses a free name for a network device whose name begins so. */
  private static final String GENERATED_NAME = "(vnet|vif|macvtap|macvlan).*";

  private final Need.Host host;
  private final CpuAnswer.Builder found = CpuAnswer.newBuilder();

  private ExclusiveClaims(Need.Host host) {
    this.host = host;
  }

  /** {@code definitions} gives each domain's live and stored definition, by its name. */
  static CpuAnswer of(Need.Host host, Map<String, List<Element>> definitions) throws IOException {
    var claims = new ExclusiveClaims(host);
    String hostUuid = Xml.text(host.abilities().host(), "uuid");
    claims.hold(
        "host " + hostUuid,
        "it has the same UUID as their host, %s, so libvirt takes the two for one: set host_uuid in libvirt's settings on one of them"
            .formatted(hostUuid));
    for (Domain domain : host.libvirt().all()) {
      if (definitions.get(domain.name()) instanceof List<Element> own) {
        try {
          if (domain.isActive()) {
            claims.addRunning(domain, own, hostUuid);
          } else {
            claims.addShutOff(domain, own);
          }
        } catch (Refused e) {
          if (e.code != Refused.NO_DOMAIN) {
            throw e;
          }
        }
      }
    }
    claims.holdListeningPorts();
    return claims.found.build();
  }

  private void addRunning(Domain domain, List<Element> definitions, String hostUuid)
      throws IOException {
    claim(domain, "host " + hostUuid, "a host UUID other than " + hostUuid).setShared(true);
    claimIdentity(domain, definitions);
    ofDevices(Xml.parse(host.libvirt().xml(domain, Libvirt.XML_MIGRATABLE)))
        .forEach(thing -> claim(domain, thing, thing));
  }

  /** The claims of a shut-off domain are shared, so that this host goes on holding those things. */
  private void claimIdentity(Domain domain, List<Element> definitions) {
    boolean shared = !domain.isActive();
    claim(domain, "domain " + domain.name(), "the domain name " + domain.name()).setShared(shared);
    claim(domain, "uuid " + domain.uuid(), "the domain UUID " + domain.uuid()).setShared(shared);
    StateFiles.names(definitions).stream()
        .distinct()
        .forEach(file -> claim(domain, "file " + file, "the file " + file).setShared(shared));
  }

  /** A domain keeps its name and UUID from every guest but the one of which it is a copy. */
  private void holdIdentity(Domain domain) {
    holdFor(
        domain,
        "domain " + domain.name(),
        "it has another domain named %s, with the UUID %s: rename or undefine that"
            .formatted(domain.name(), domain.uuid()));
    holdFor(
        domain,
        "uuid " + domain.uuid(),
        "its domain %s has the same UUID, %s: undefine that"
            .formatted(domain.name(), domain.uuid()));
  }

  private void addShutOff(Domain domain, List<Element> definitions) throws IOException {
    String name = domain.name();
    claimIdentity(domain, definitions);
    holdIdentity(domain);
    for (String file : StateFiles.names(definitions).stream().distinct().toList()) {
      holdFor(
          domain,
          "file " + file,
          "its domain %s uses %s too, which the move would overwrite: give one of them a copy of that file"
              .formatted(name, file));
    }
    for (Disk disk : DomainDisks.asFarAsKnown(definitions.getLast(), host.libvirt())) {
      if (disk.hasPath() && host.diskFolders().isLocal(disk.name())) {
        holdFor(
            domain,
            DiskNames.key(host.diskFolders().pathIn("", disk.name())),
            "its domain %s names %s too, and would start on the moved disk"
                .formatted(name, disk.name()));
      }
    }
    if (Autostart.of(host.libvirt(), domain).starts()) {
      hold(
          "domain " + name,
          "it would autostart a second copy of %s: undefine that, or turn its autostart off"
              .formatted(name));
    } else if (host.libvirt().hasSavedImage(domain)) {
      hold(
          "domain " + name,
          "it has a saved image of %s, whose old memory the next start would restore: run `virsh managedsave-remove` there"
              .formatted(name));
    }
  }

  /** These include the consoles for which libvirt chose a port. */
  private void holdListeningPorts() throws IOException {
    for (String table : SOCKET_TABLES) {
      if (Files.exists(Path.of(table))) {
        LISTENER
            .matcher(Files.readString(Path.of(table)))
            .results()
            .map(row -> "TCP port " + Integer.parseInt(row.group(1), 16))
            .distinct()
            .forEach(port -> hold(port, "another console or program listens at its " + port));
      }
    }
  }

  /**
   * What a guest's devices have to themselves, as in "TCP port 5911". The migratable form of its
   * definition leaves out the ports and paths that libvirt would choose anew.
   */
  static Set<String> ofDevices(Element domain) {
    Set<String> claims = new LinkedHashSet<>();
    for (Element device : children(child(domain, "devices"), ".*")) {
      switch (device.getTagName()) {
        case "graphics" -> addConsole(device, claims);
        case "interface" -> addNetworkCard(device, claims);
        case "vsock" -> {
          if (Xml.attribute(device, "cid", "auto").equals("no")) {
            add(claims, "vsock address", Xml.attribute(device, "cid", "address"));
          }
        }
        default -> addCharacterDevice(device, claims);
      }
    }
    return claims;
  }

  private static void addConsole(Element console, Set<String> claims) {
    if (console.getAttribute("autoport").equals("no")) {
      addPort(claims, "TCP", console.getAttribute("port"));
      addPort(claims, "TCP", console.getAttribute("tlsPort"));
    }
    addPort(claims, "TCP", console.getAttribute("websocket"));
    add(claims, "socket", Xml.attribute(console, "listen", "socket"));
  }

  private static void addNetworkCard(Element card, Set<String> claims) {
    String device = Xml.attribute(card, "target", "dev");
    if (!device.matches(GENERATED_NAME)) {
      add(claims, "network device", device);
    }
    switch (card.getAttribute("type")) {
      case "server" -> addPort(claims, "TCP", Xml.attribute(card, "source", "port"));
      case "udp" -> addPort(claims, "UDP", Xml.attribute(child(card, "source"), "local", "port"));
      case "direct" -> {
        if (Xml.attribute(card, "source", "mode").equals("passthrough")) {
          add(claims, "network device", Xml.attribute(card, "source", "dev"));
        }
      }
      default -> {}
    }
  }

  private static void addCharacterDevice(Element device, Set<String> claims) {
    for (Element source : children(device, "source")) {
      if (source.getAttribute("mode").equals("bind")) {
        switch (device.getAttribute("type")) {
          case "tcp" -> addPort(claims, "TCP", source.getAttribute("service"));
          case "udp" -> addPort(claims, "UDP", source.getAttribute("service"));
          case "unix" -> add(claims, "socket", source.getAttribute("path"));
          default -> {}
        }
      }
    }
  }

  private static void addPort(Set<String> claims, String protocol, String port) {
    if (port.matches("[1-9]\\d*")) {
      add(claims, protocol + " port", port);
    }
  }

  private static void add(Set<String> claims, String kind, String name) {
    if (!name.isEmpty()) {
      claims.add(kind + " " + name);
    }
  }

  @CanIgnoreReturnValue
  private Claim.Builder claim(Domain guest, String key, String words) {
    return found
        .addClaimsBuilder()
        .setVm(guest.name())
        .setUuid(guest.uuid().toString())
        .setKey(key)
        .setWords(words);
  }

  private void hold(String key, String objection) {
    found.addHeld(Held.newBuilder().setKey(key).setObjection(objection));
  }

  private void holdFor(Domain owner, String key, String objection) {
    found.addHeld(
        Held.newBuilder()
            .setKey(key)
            .setObjection(objection)
            .setVm(owner.name())
            .setUuid(owner.uuid().toString()));
  }
}
