package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.w3c.dom.Element;
import waves.agent.storage.RealPath;

/** Something that a definition names, and that its host must have. */
record Resource(Kind kind, String name) implements Need {
  /** libvirt's kinds of a secret's usage, in the order of their numbers. */
  private static final List<String> USAGES = List.of("", "volume", "ceph", "iscsi", "tls", "vtpm");

  enum Kind {
    BRIDGE("bridge"),
    INTERFACE("network interface"),
    NETWORK("active libvirt network"),
    FILTER("network filter"),
    /** Its name is a UUID, or else a kind of usage and a name. */
    SECRET("libvirt secret"),
    FILE("file"),
    TPM("swtpm for a TPM of version"),

    CPUS("CPU of the set"),
    NODES("NUMA node of the set");

    private final String noun;

    Kind(String noun) {
      this.noun = noun;
    }
  }

  /** All that a definition names. */
  static Set<Resource> of(Element domain) {
    Set<Resource> all = new LinkedHashSet<>();
    for (Element card : children(child(domain, "devices"), "interface")) {
      switch (card.getAttribute("type")) {
        case "bridge" ->
            all.add(new Resource(Kind.BRIDGE, Xml.attribute(card, "source", "bridge")));
        case "direct" ->
            all.add(new Resource(Kind.INTERFACE, Xml.attribute(card, "source", "dev")));
        case "network" ->
            all.add(new Resource(Kind.NETWORK, Xml.attribute(card, "source", "network")));
        default -> {}
      }
      all.add(new Resource(Kind.FILTER, Xml.attribute(card, "filterref", "filter")));
    }
    for (Element tpm : children(child(domain, "devices"), "tpm")) {
      all.add(new Resource(Kind.TPM, Xml.attribute(tpm, "backend", "version")));
    }
    for (Element part : Xml.descendants(domain)) {
      switch (part.getTagName()) {
        case "secret" -> all.add(secret(part));
        case "encryption" -> all.add(new Resource(Kind.SECRET, part.getAttribute("secret")));
        case "emulator", "loader", "kernel", "initrd", "shim", "dtb", "table" ->
            all.add(new Resource(Kind.FILE, part.getTextContent().strip()));
        case "rom" -> all.add(new Resource(Kind.FILE, part.getAttribute("file")));
        default -> {}
      }
      all.add(new Resource(Kind.CPUS, part.getAttribute("cpuset")));
    }
    for (Element binding : children(child(domain, "numatune"), "memory|memnode")) {
      all.add(new Resource(Kind.NODES, binding.getAttribute("nodeset")));
    }
    for (Element device : children(child(domain, "devices"), "memory")) {
      all.add(new Resource(Kind.NODES, Xml.text(child(device, "source"), "nodemask").strip()));
    }
    Set<Integer> ownCpus = Allotment.ownCpus(domain); // Others can be given in their place.
    all.removeIf(resource ->
        resource.name.isEmpty()
            || (resource.kind == Kind.CPUS
                && ownCpus.containsAll(HostTopology.numbers(resource.name))));
    return all;
  }

  private static Resource secret(Element secret) {
    String usage = secret.getAttribute("type").replace("passphrase", "volume");
    return new Resource(
        Kind.SECRET,
        secret.hasAttribute("usage")
            ? usage + " " + secret.getAttribute("usage")
            : secret.getAttribute("uuid"));
  }

  @Override
  public String words() {
    return kind.noun + " " + name;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    try {
      return isOn(host.libvirt()) ? Optional.empty() : Optional.of("it has no " + words());
    } catch (Refused e) {
      return Optional.of("it has no %s (%s)".formatted(words(), e.getMessage()));
    }
  }

  private boolean isOn(Libvirt libvirt) throws IOException {
    return switch (kind) {
      case BRIDGE, INTERFACE -> !Files.notExists(RealPath.parse("/sys/class/net/" + name));
      case NETWORK -> libvirt.hasActiveNetwork(name);
      case FILTER -> finds(libvirt, Procedure.FILTER_LOOK_UP, new XdrWriter().string(name));
      case SECRET -> findsSecret(libvirt);
      case FILE -> !name.startsWith("/") || !Files.notExists(RealPath.parse(name));

      case TPM -> emulatesTpm(libvirt);
      case CPUS -> !Collections.disjoint(HostTopology.numbers(name), HostTopology.OWN.cpus());
      case NODES -> !Collections.disjoint(HostTopology.numbers(name), HostTopology.OWN.nodes());
    };
  }

  private boolean emulatesTpm(Libvirt libvirt) throws IOException {
    var anyGuest = new XdrWriter().optional(null).optional(null).optional(null).optional(null);
    Element offered =
        Xml.parse(libvirt.call(Procedure.DOMAIN_CAPABILITIES, anyGuest.integer(0)).string());
    return children(child(child(offered, "devices"), "tpm"), "enum").stream()
        .filter(choice -> choice.getAttribute("name").equals("backendVersion"))
        .flatMap(versions -> children(versions, "value").stream())
        .anyMatch(version -> version.getTextContent().equals(name));
  }

  private boolean findsSecret(Libvirt libvirt) throws IOException {
    List<String> usage = Splitter.on(' ').limit(2).splitToList(name);
    if (usage.size() == 2) {
      var which = new XdrWriter().integer(USAGES.indexOf(usage.getFirst())).string(usage.getLast());
      return finds(libvirt, Procedure.SECRET_LOOK_UP_BY_USAGE, which);
    }
    return finds(libvirt, Procedure.SECRET_LOOK_UP, new XdrWriter().uuid(UUID.fromString(name)));
  }

  /** libvirt refuses the look-up of what it lacks. */
  private static boolean finds(Libvirt libvirt, Procedure lookUp, XdrWriter which)
      throws IOException {
    libvirt.call(lookUp, which);
    return true;
  }
}
