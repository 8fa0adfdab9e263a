package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.QemuFeatures;
import waves.agent.qemu.QemuProcess;

/**
 * Refuses a definition that would reach into this host. libvirt does whatever one says, as root, so
 * without this one agent's key would be root on every other host.
 *
 * <p>Sections, devices and their kinds pass only if they are listed here. Within those, every path
 * must be one of the {@link AllowedPaths}, or a file that libvirt or the system provides for
 * guests.
 *
 * @param allowed the parts that are not looked into
 */
record DefinitionCheck(String vm, Pools pools, Predicate<String> allowed, Judge judge) {
  /** Is given all that does not pass on every host. */
  interface Judge {
    void judge(Reach reach) throws IOException;
  }

  /** A check for a guest that arrives here. */
  DefinitionCheck(String vm, AllowedPaths places, Pools pools) {
    this(
        vm,
        pools,
        places::allowsPart,
        reach -> {
          Optional<String> objection = reach.objection(places, "the definition of " + vm);
          if (objection.isPresent()) {
            throw new GuestRefusedException(objection.get());
          }
        });
  }

  /** This host's storage pools. */
  interface Pools {
    Element describe(String pool) throws IOException;
  }

  private static final String SECTIONS =
      "name|uuid|hwuuid|genid|title|description|metadata|maxMemory|memory|currentMemory|blkiotune"
          + "|memtune|memoryBacking|vcpus?|iothreads|iothreadids|defaultiothread|cputune|numatune"
          + "|resource|sysinfo|os|features|cpu|clock|on_\\w+|pm|perf|devices|seclabel|keywrap"
          + "|launchSecurity|throttlegroups";

  private static final String ANY = ".*";
  private static final String STREAMS = "null|vc|pty|file|unix|tcp|spice(vmc|port)|qemu-vdagent";

  /** The devices that pass, each with the values of its {@code type} that do. */
  private static final Map<String, String> DEVICES =
      Map.of(
          "emulator|controller|lease|sound|video|hub|redirfilter|rng|tpm|memory", ANY,
          "watchdog|memballoon|nvram|panic|iommu|vsock|crypto", ANY,
          "disk", "file|block|network|volume",
          "interface", "network|bridge|direct|ethernet|user|vhostuser|null",
          "input", "mouse|tablet|keyboard",
          "graphics", "vnc|spice",
          "audio", "none|spice",
          "serial|parallel|console|channel|redirdev|smartcard", STREAMS);

  /** What is text for people or for the guest, whatever it looks like. */
  private static final String PROSE =
      "(name|title|description|metadata|resource|blkiotune|os/cmdline|devices/lease/(key|lockspace)"
          + "|devices/disk/(serial|vendor|product))";

  private static final String PATH_ATTRIBUTES =
      "file|path|dir|socket|template|logFile|tap|vhost|keyfile|agentsock|rendernode|evdev";
  private static final String NO_PATH_ATTRIBUTES = "tty|name|passwd|query";
  private static final String PATH_ELEMENTS =
      "emulator|loader|nvram|kernel|initrd|shim|dtb|table|path|database";

  private static final String READ_ONLY =
      "/usr/share/(qemu[^/]*|OVMF|ovmf|AAVMF|edk2[^/]*|seabios|ipxe|virtio-win)/.+"
          + "|/usr/lib/ipxe/.+|/boot/vmlinuz[^/]*"
          + "|/var/lib/libvirt/(boot/.+|.+\\.(?i:iso))|/etc/ceph/[^/]+\\.conf";
  private static final String NOVA = "/var/lib/nova/instances/";
  private static final String NOVAS_FILES = "/(console\\.log|kernel|ramdisk|disk\\.config)";
  private static final String NETWORK_POOLS = "netfs|rbd|gluster|iscsi|iscsi-direct|vstorage";
  private static final String HARMLESS = "/dev/(null|u?random|hwrng|net/tun|vhost-net)";

  /** Before a channel's name, this is the path that libvirt makes anew for each QEMU. */
  private static final String MADE_CHANNEL =
      ".*/libvirt/qemu/(run/)?channel/(target/)?(domain-)?\\d+-[^/]+/";

  /** Wherever libvirt may keep a guest's sockets. */
  private static final String OWN_SOCKETS = ".*/libvirt/qemu/((run/)?channel|(lib/)?domain-\\d).*";

  /** The only arguments that pass: a further monitor, which dials a socket and takes no calls. */
  private static final Pattern MONITOR =
      Pattern.compile("-chardev\nsocket,id=(\\w+),path=([^,\n]+)\n-mon\nchardev=\\1,mode=control");

  private static final int MONITOR_ARGUMENTS = 4;

  private static final String LOOPBACK = "(?i)localhost.*|127\\..*|0[.0]*|\\[?[0:]*:[0:]*1?]?";

  /** Returns the definition as libvirt is to be given it. */
  Element admit(String xml) throws IOException {
    Element domain = Xml.parse(xml);
    if (!domain.getTagName().equals("domain")) {
      throw notTheGuests();
    }
    checkDomain(domain);
    return domain;
  }

  /** As {@link #admit}, for the record of a snapshot. A revert starts its definitions as root. */
  Element admitSnapshot(String xml) throws IOException {
    Element snapshot = Xml.parse(xml);
    if (!snapshot.getTagName().equals("domainsnapshot")) {
      throw notTheGuests();
    }
    for (Element definition : DomainSnapshots.definitionsOf(snapshot)) {
      checkDomain(definition);
    }
    for (Element disk : DomainSnapshots.disksOf(snapshot)) {
      if (disk.getAttribute("type").isEmpty()) {
        disk.setAttributeNS(null, "type", "file");
      }
      check(disk, "devices/disk");
    }
    for (Element memory : Xml.children(snapshot, "memory")) {
      checkPaths(memory, "memory");
    }
    return snapshot;
  }

  /** Throws unless a guest may have this file as a backing image, or in a CD drive. */
  void admitToRead(String path) throws IOException {
    Element devices = Xml.parse("<devices><disk type='file'><source/><readonly/></disk></devices>");
    for (Element disk : Xml.children(devices, "disk")) {
      Xml.children(disk, "source").forEach(source -> source.setAttributeNS(null, "file", path));
      check(disk, "devices/disk");
    }
  }

  private IOException notTheGuests() {
    return new IOException("the definition that came is not that of a QEMU guest named " + vm);
  }

  private void checkDomain(Element domain) throws IOException {
    if (!domain.getAttribute("type").matches("qemu|kvm")
        || Xml.children(domain, "name").size() != 1
        || Xml.children(domain, "uuid").size() != 1
        || !Xml.text(domain, "name").equals(vm)) {
      throw notTheGuests();
    }
    for (Element section : Xml.children(domain, ANY)) {
      check(section, section.getLocalName());
    }
  }

  /** Its place is the names from below the root down to it, as in {@code devices/disk/source}. */
  private void check(Element element, String place) throws IOException {
    String type = element.getAttribute("type");
    String part = part(element, place);
    if (place.matches(PROSE) || allowed.test(part)) {
      return;
    } else if (place.equals("override") && OptionRom.statesOnlySizes(element)) {
      return;
    } else if (place.equals("commandline")) {
      checkArguments(element);
      return;
    } else if (!isKnown(element, place) || isUnconfined(element, place)) {
      String kind = type.isEmpty() ? "" : " type='" + type + "'";
      judgePart("<%s%s>".formatted(element.getTagName(), kind), part, element, place);
      return;
    }
    checkPaths(element, place);
    for (Element child : Xml.children(element, ANY)) {
      check(child, place + "/" + child.getLocalName());
    }
  }

  private static boolean isKnown(Element element, String place) {
    String name = element.getTagName();
    if (!place.contains("/")) {
      return name.matches(SECTIONS);
    } else if (place.matches("devices/[^/]+")) {
      return DEVICES.entrySet().stream()
          .anyMatch(kind ->
              name.matches(kind.getKey()) && element.getAttribute("type").matches(kind.getValue()));
    }
    return element.getNamespaceURI() == null;
  }

  /** Whether it runs a program, loosens QEMU's confinement, or opens a service of the host. */
  private static boolean isUnconfined(Element element, String place) {
    String type = element.getAttribute("type");
    return switch (place) {
      case "seclabel" -> !type.equals("dynamic") && !element.getAttribute("model").equals("none");
      case "seclabel/baselabel", "devices/interface/script", "devices/interface/downscript" -> true;
      case "devices/interface/source/ip", "devices/interface/source/route" -> true;
      case "devices/disk" ->
          element.getAttribute("rawio").equals("yes")
              || element.getAttribute("sgio").equals("unfiltered");
      case "devices/tpm/backend" -> !type.equals("emulator");
      case "devices/rng/backend" -> !element.getAttribute("model").matches("random|builtin");
      default ->
          switch (element.getLocalName()) {
            case "host" -> element.getAttribute("name").matches(LOOPBACK);
            case "source" ->
                switch (parent(element).getAttribute("type")) {
                  case "tcp" -> !element.getAttribute("mode").equals("bind");
                  case "direct" -> element.getAttribute("mode").equals("passthrough");
                  case "dir", "nvme", "vhostvdpa" -> true;
                  default -> false;
                };
            default -> false;
          };
    };
  }

  private void checkPaths(Element element, String place) throws IOException {
    String name = element.getLocalName();
    String holder = parent(element).getAttribute("type");
    if (name.equals("source") && holder.matches("pty|unix")) {
      checkStream(element, holder, place);
    }
    if (element.hasAttribute("pool")) {
      checkVolume(element, place);
    }
    NamedNodeMap attributes = element.getAttributes();
    for (int i = 0; i < attributes.getLength(); i++) {
      String key = attributes.item(i).getLocalName();
      String value = attributes.item(i).getNodeValue();
      if (key.matches(PATH_ATTRIBUTES)
          || (key.equals("dev") && place.matches("(devices/disk|os/nvram).*/source"))
          || (value.startsWith("/") && !key.matches(NO_PATH_ATTRIBUTES))) {
        checkPath(value, element, place, key.equals("template") || isOnlyRead(element, place));
      }
    }
    String text = element.getTextContent();
    if ((name.matches(PATH_ELEMENTS) || place.equals("devices/rng/backend")) && !text.isBlank()) {
      checkPath(text, element, place, isOnlyRead(element, place));
    }
  }

  /**
   * libvirt is left to pick a terminal or a socket. Any other could join the guest to a program.
   */
  private void checkStream(Element source, String type, String place) throws IOException {
    String path = source.getAttribute("path");
    Element target = Xml.child(parent(source), "target");
    boolean made =
        target != null && path.matches(MADE_CHANNEL + Pattern.quote(target.getAttribute("name")));
    if (type.equals("unix") && !path.isEmpty() && !made) {
      judgePart("the socket " + path, place, source, place);
    }
    source.removeAttribute("path");
  }

  private void checkVolume(Element source, String place) throws IOException {
    Element pool;
    try {
      pool = pools.describe(source.getAttribute("pool"));
    } catch (Refused lacking) {
      throw GuestRefusedException.because(vm, String.valueOf(lacking.getMessage()));
    }
    if (!pool.getAttribute("type").matches(NETWORK_POOLS)) {
      String folder = Xml.text(Xml.child(pool, "target"), "path");
      checkPath(
          folder + "/" + source.getAttribute("volume"), source, place, isOnlyRead(source, place));
    }
  }

  private void checkArguments(Element section) throws IOException {
    List<Element> all = Xml.children(section, ANY);
    boolean onlyArguments = all.stream().allMatch(word -> word.getLocalName().equals("arg"));
    List<String> words =
        new ArrayList<>(all.stream().map(word -> word.getAttribute("value")).toList());
    int hold = Collections.indexOfSubList(words, List.of("-global", QemuFeatures.HOLD));
    if (hold == 0 || hold == MONITOR_ARGUMENTS) {
      words.subList(hold, hold + 2).clear();
    }
    Matcher monitor = MONITOR.matcher(String.join("\n", words));
    if (words.isEmpty() && onlyArguments) {
      return;
    } else if (words.size() != MONITOR_ARGUMENTS
        || !onlyArguments
        || !monitor.matches()
        || monitor.group(2).matches(OWN_SOCKETS)) {
      judgePart("arguments of its own for QEMU", "commandline", section, "commandline");
      return;
    }
    checkPath(monitor.group(2), section, "commandline", false);
  }

  private static boolean isOnlyRead(Element element, String place) {
    if (place.startsWith("devices/disk/")) {
      return place.matches(".*/(backingStore/.*|config)")
          || (place.equals("devices/disk/source")
              && Xml.child(parent(element), "readonly") != null);
    } else if (place.equals("os/loader")) {
      return element.getAttribute("readonly").equals("yes")
          || element.getAttribute("type").equals("rom");
    }
    return place.matches("os/(kernel|initrd|shim|dtb|acpi/table)|devices/\\w+/rom");
  }

  private void checkPath(String text, Element element, String place, boolean onlyRead)
      throws IOException {
    List<String> within = parts(element, place);
    boolean shareable = false;
    if (text.startsWith("/")) {
      shareable = !place.equals("devices/emulator"); // libvirt runs that.
      // The path of a backing file often goes up, so it is judged by where it leads.
      boolean plain = !(text + "/").contains("/../");
      if (plain
          && (shareable
              ? isProvided(text, element, place, onlyRead)
              : QemuProcess.isSystemQemu(text))) {
        return;
      } else if (!shareable) {
        within.add(text);
      }
    }
    judge.judge(Reach.path(text, shareable, within));
  }

  private boolean isProvided(String path, Element element, String place, boolean onlyRead) {
    String own = Pattern.quote(vm);
    String uuid = Xml.text(element.getOwnerDocument().getDocumentElement(), "uuid");
    return path.matches(HARMLESS)
        || (uuid.matches("[0-9a-f-]{36}") && path.matches(NOVA + uuid + NOVAS_FILES))
        || (onlyRead && path.matches(NOVA + "_base/[^/]+"))
        || (onlyRead && path.matches(READ_ONLY))
        || (place.startsWith("os/nvram")
            && path.matches("/var/lib/libvirt/qemu/nvram/" + own + "_VARS\\.\\w+"))
        || (place.equals("os/varstore")
            && path.matches("/var/lib/libvirt/qemu/varstore/" + own + "\\.json"))
        || (place.matches("devices/(serial|console)/(log|source)")
            && path.matches("/var/log/libvirt/qemu/" + own + "[-._](serial|console)\\d*\\.log"));
  }

  private void judgePart(String what, String line, Element element, String place)
      throws IOException {
    judge.judge(new Reach(what, line, false, parts(element, place)));
  }

  /** The element's own, and those of all that hold it. */
  private static List<String> parts(Element element, String place) {
    int last = place.lastIndexOf('/');
    List<String> parts =
        last < 0 ? new ArrayList<>() : parts(parent(element), place.substring(0, last));
    parts.add(part(element, place));
    return parts;
  }

  private static String part(Element element, String place) {
    String type = element.getAttribute("type");
    return type.isEmpty() ? place : place + "[" + type + "]";
  }

  private static Element parent(Element element) {
    return (Element) element.getParentNode();
  }
}
