package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import waves.agent.disk.StoredDrive;
import waves.agent.disk.StoredDrive.Image;

/** Finds the disks that a shut-off domain would write, and the names that QEMU would give them. */
final class StoredDrives {
  private static final String MORE_THAN_BYTES = "encryption|slices|shareable|transient|dataStore";

  private StoredDrives() {}

  static List<StoredDrive> of(Libvirt libvirt, String vm) throws IOException {
    if (!(libvirt.find(vm).orElse(null) instanceof Domain domain)) {
      return List.of();
    }
    Element definition = Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE));
    boolean hasSnapshots = DomainSnapshots.exist(libvirt, domain);
    List<StoredDrive> drives = new ArrayList<>();
    for (List<FileReference> stated : FileReference.chains(definition)) {
      Element disk = stated.getFirst().element();
      if (!stated.getFirst().file().readOnly()) {
        List<Image> chain = chainOf(stated, libvirt);
        // A control plane provides the base of its server's overlay at the destination too.
        boolean plain =
            !hasSnapshots
                && !(chain.size() > 1 && Offer.isNeededFor(definition))
                && disk.getAttribute("device").equals("disk")
                && Xml.descendants(disk).stream()
                    .noneMatch(part -> part.getNodeName().matches(MORE_THAN_BYTES));
        drives.add(new StoredDrive(nameOf(disk, definition), chain, plain));
      }
    }
    return drives;
  }

  private static List<Image> chainOf(List<FileReference> stated, Libvirt libvirt)
      throws IOException {
    List<Image> chain = new ArrayList<>();
    for (FileReference layer : stated) {
      boolean isLuks =
          layer.format().equals("raw")
              && (Xml.child(layer.element(), "encryption") != null
                  || Xml.child(Xml.child(layer.element(), "source"), "encryption") != null);
      chain.add(
          new Image(
              DomainDisks.asFarAsKnown(layer.file(), libvirt), isLuks ? "luks" : layer.format()));
    }
    if (!stated.getLast().endsItsChain() && chain.getLast().format().startsWith("qcow")) {
      BackingFiles.beneath(chain.getLast().file())
          .forEach(image -> chain.add(new Image(image.file(), image.format())));
    }
    return chain;
  }

  /**
   * The alias that libvirt gives the disk at a start. A wrong one costs only a new seed, when the
   * guest is started or shut down.
   */
  static String nameOf(Element disk, Element definition) {
    String bus = Xml.attribute(disk, "target", "bus");
    if (!DomainDisks.alias(disk).isEmpty()) {
      return DomainDisks.alias(disk);
    } else if (!Xml.attribute(disk, "address", "type").equals("drive")) {
      return bus + "-disk" + indexOf(Xml.attribute(disk, "target", "dev"));
    }
    boolean hasTargets =
        bus.equals("scsi") && !modelOfController(disk, definition).equals("lsilogic");
    return Stream.of("controller", "bus", "target", "unit")
        .filter(part -> hasTargets || !part.equals("target"))
        .map(part -> Xml.attribute(disk, "address", part))
        .collect(Collectors.joining("-", bus, ""));
  }

  private static String modelOfController(Element disk, Element definition) {
    return Xml.children(Xml.child(definition, "devices"), "controller").stream()
        .filter(controller -> controller.getAttribute("type").equals("scsi"))
        .filter(controller ->
            controller.getAttribute("index").equals(Xml.attribute(disk, "address", "controller")))
        .map(controller -> controller.getAttribute("model"))
        .findFirst()
        .orElse("");
  }

  /** vda is 0, vdz is 25 and vdaa is 26. */
  private static int indexOf(String target) {
    String letters = target.replaceFirst("^(xvd|ubd|.d)", "").replaceAll("\\d", "");
    return letters.chars().reduce(0, (index, letter) -> 26 * index + letter - 'a' + 1) - 1;
  }
}
