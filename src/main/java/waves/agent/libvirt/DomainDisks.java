package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.References;
import waves.agent.reference.ImageChain;
import waves.agent.reference.ImageChain.Image;
import waves.agent.storage.Disk;

/** Reads the images of a domain's disks from its definition. */
final class DomainDisks {
  /** The protocol of a volume of a storage pool. Its one server is the pool's name. */
  static final String POOL = "pool";

  private DomainDisks() {}

  /** Each disk's own image, its data file and its backing chain. An empty drive has none. */
  static List<Disk> of(Element domain) {
    return elements(domain).stream().flatMap(disk -> imagesOf(disk).stream()).toList();
  }

  /** As {@link #of}, each {@linkplain #outOfItsPool out of its pool} unless that is down. */
  static List<Disk> asFarAsKnown(Element domain, Libvirt libvirt) {
    return of(domain).stream().map(disk -> asFarAsKnown(disk, libvirt)).toList();
  }

  static Disk asFarAsKnown(Disk disk, Libvirt libvirt) {
    try {
      return outOfItsPool(disk, libvirt);
    } catch (IOException poolIsDown) {
      return new Disk(disk.protocol(), List.of(), disk.words(), "", disk.readOnly());
    }
  }

  /** The files and folders that a domain needs to start, beside its disks. */
  static List<String> filesToStart(Element domain) {
    List<String> paths = new ArrayList<>(otherFiles(domain));
    Element os = child(domain, "os");
    Stream.concat(
            children(os, "kernel|initrd|shim|dtb").stream(),
            children(child(os, "acpi"), "table").stream())
        .forEach(file -> paths.add(file.getTextContent().strip()));
    children(child(domain, "devices"), ".*")
        .forEach(device -> paths.add(Xml.attribute(device, "rom", "file")));
    return paths.stream().filter(path -> path.startsWith("/")).toList();
  }

  /** The files and folders that a running domain has open, beside its disks. */
  static List<String> otherFiles(Element domain) {
    List<String> paths = new ArrayList<>();
    for (Element firmware : children(child(domain, "os"), "loader|nvram")) {
      paths.add(firmware.getTextContent().strip());
      paths.add(Xml.attribute(firmware, "source", "file"));
    }
    for (Element device : children(child(domain, "devices"), "(?!disk$).*")) {
      paths.add(Xml.attribute(device, "source", "dir"));
      paths.add(Xml.attribute(device, "log", "file"));
      paths.add(Xml.text(child(device, "source"), "path"));

      if (device.getAttribute("type").equals("file")) {
        paths.add(Xml.attribute(device, "source", "path"));
      }
    }
    paths.addAll(SharedFiles.tpmStates(domain));
    return paths.stream().filter(path -> path.startsWith("/")).distinct().toList();
  }

  /** Its name is empty unless the domain has one in a file. */
  static Image nvram(Element domain) {
    Element os = child(domain, "os");
    String format = Xml.attribute(os, "nvram", "format");
    return new Image(
        Xml.text(os, "nvram").strip() + Xml.attribute(child(os, "nvram"), "source", "file"),
        format.isEmpty() ? "raw" : format);
  }

  static List<Element> elements(Element domain) {
    return children(child(domain, "devices"), "disk").stream()
        .filter(disk -> !Bar.is(disk))
        .toList();
  }

  static List<Disk> imagesOf(Element disk) {
    List<Disk> images = new ArrayList<>();
    add(disk, child(disk, "readonly") != null, images);
    return images;
  }

  /** The name of a running domain's disk in QEMU. */
  static String alias(Element disk) {
    return Xml.attribute(disk, "alias", "name");
  }

  /** The disks that a domain writes, by name. {@code aliases} names all its disks in order. */
  static Map<String, References.Disk> chains(
      Element domain, List<String> aliases, Libvirt libvirt, Folders folders) throws IOException {
    Map<String, References.Disk> chains = new LinkedHashMap<>();
    List<Element> disks = elements(domain);
    for (int i = 0; i < Math.min(disks.size(), aliases.size()); i++) {
      Element disk = disks.get(i);
      List<Image> chain = new ArrayList<>();
      for (Element layer = disk;
          layer != null && !imagesOf(layer).isEmpty();
          layer = child(layer, "backingStore")) {
        String format = Xml.attribute(layer, chain.isEmpty() ? "driver" : "format", "type");
        chain.add(new Image(outOfItsPool(imagesOf(layer).getFirst(), libvirt).words(), format));
      }
      if (!chain.isEmpty() && child(disk, "readonly") == null) {
        Disk top = outOfItsPool(imagesOf(disk).getFirst(), libvirt);
        chains.put(
            aliases.get(i),
            folders
                .inPool(top)
                .filter(_ -> chain.getFirst().format().equals("raw"))
                .orElse(new ImageChain(chain)));
      }
    }
    return chains;
  }

  /** The path or the server that a pool's volume has on this host. Any other disk is as it is. */
  static Disk outOfItsPool(Disk disk, Libvirt libvirt) throws IOException {
    if (!disk.protocol().equals(POOL)) {
      return disk;
    }
    String name = disk.servers().getFirst();
    Element pool = libvirt.pool(name);
    String type = pool.getAttribute("type");
    if (!type.matches("rbd|gluster|iscsi|iscsi-direct")) {
      return Disk.file(libvirt.volumePath(name, disk.name()), disk.readOnly());
    }
    Element source = child(pool, "source");
    String within =
        Xml.text(source, "name")
            + Xml.attribute(source, "device", "path")
            + Xml.attribute(source, "dir", "path");
    return new Disk(
        type.replace("-direct", ""),
        servers(source),
        within + "/" + disk.name(),
        "",
        disk.readOnly());
  }

  private static void add(@Nullable Element holder, boolean readOnly, List<Disk> images) {
    if (holder == null) {
      return;
    }
    if (child(holder, "source") instanceof Element source) {
      String path = source.getAttribute("file") + source.getAttribute("dev");
      if (!path.isEmpty()) {
        images.add(Disk.file(path, readOnly));
      } else if (source.hasAttribute("volume")) {
        List<String> pool = List.of(source.getAttribute("pool"));
        images.add(new Disk(POOL, pool, source.getAttribute("volume"), "", readOnly));
      } else if (source.hasAttribute("protocol")) {
        images.add(remote(source, readOnly));
      } else if (!holder.getAttribute("type").matches("file|block|volume|network")) {
        String name = source.getAttribute("path") + source.getAttribute("dir");
        images.add(new Disk(holder.getAttribute("type"), List.of(), name, "", readOnly));
      }
      add(child(source, "dataStore"), readOnly, images);
    }
    add(child(holder, "backingStore"), true, images);
  }

  private static Disk remote(Element source, boolean readOnly) {
    String snapshot = Xml.attribute(source, "snapshot", "name");
    return new Disk(
        source.getAttribute("protocol"),
        servers(source),
        source.getAttribute("name") + (snapshot.isEmpty() ? "" : "@" + snapshot),
        Xml.attribute(source, "config", "file"),
        readOnly);
  }

  private static List<String> servers(@Nullable Element source) {
    return children(source, "host").stream()
        .map(host ->
            host.hasAttribute("socket")
                ? host.getAttribute("socket")
                : Disk.server(host.getAttribute("name"), host.getAttribute("port")))
        .toList();
  }
}
