package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import waves.agent.disk.StoredDrive;
import waves.agent.disk.StoredDrive.Image;
import waves.agent.kinds.Trait;
import waves.agent.kinds.Trait.Aspect;

/** Finds the disks that a shut-off domain would write, and the names that QEMU would give them. */
final class StoredDrives {
  private StoredDrives() {}

  static List<StoredDrive> of(Libvirt libvirt, String vm) throws IOException {
    if (!(libvirt.find(vm).orElse(null) instanceof Domain domain)) {
      return List.of();
    }
    Element definition = SavedDisks.withStored(libvirt, domain);
    boolean hasSnapshots = DomainSnapshots.exist(libvirt, domain);
    List<StoredDrive> drives = new ArrayList<>();
    for (List<FileReference> stated : FileReference.chains(definition)) {
      Element disk = stated.getFirst().element();
      if (!stated.getFirst().file().readOnly()) {
        List<Trait> traits = new ArrayList<>(DefinedTraits.of(disk));
        List<Image> chain = chainOf(stated, libvirt, traits);
        chain.forEach(image -> traits.add(Aspect.FORMAT.is(image.format())));
        if (hasSnapshots) {
          traits.add(Trait.SNAPSHOTS);
        }
        if (chain.size() > 1) {
          traits.add(Offer.isNeededFor(definition) ? Trait.MANAGED_OVERLAY : Trait.BACKING);
        }
        drives.add(new StoredDrive(nameOf(disk, definition), chain, traits));
      }
    }
    return drives;
  }

  /** It adds what the headers say to {@code traits}. */
  private static List<Image> chainOf(
      List<FileReference> stated, Libvirt libvirt, List<Trait> traits) throws IOException {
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
      for (BackingFiles.Image image : BackingFiles.beneath(chain.getLast().file())) {
        chain.add(new Image(image.file(), image.format()));
        if (image.hasOptions()) {
          traits.add(Trait.BACKING_OPTIONS);
        }
      }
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
