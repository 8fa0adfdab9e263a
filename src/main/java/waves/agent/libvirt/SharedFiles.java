package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * The files that both copies of a guest write. They decide how the copy that is left over is
 * dropped.
 *
 * <p>A plain destroy gives them back to their first owner and label, and so cuts off the other
 * copy. A migration job does not, but a daemon that finds that job cancelled resumes the copy. Only
 * the other copy's lock on one of them prevents that.
 *
 * @param lockedDisk QEMU locks one of them as a disk
 * @param nvram QEMU locks this one too
 * @param unlocked the others, in words
 */
record SharedFiles(boolean lockedDisk, Optional<Disk> nvram, List<String> unlocked) {
  private static final String USUAL_TPM_FOLDER = "/var/lib/libvirt/swtpm/";

  /** {@code copied} tells the images of which the other copy has its own. */
  static SharedFiles of(Need.Host host, Domain domain, Predicate<String> copied)
      throws IOException {
    Element xml = Xml.parse(host.libvirt().xml(domain, 0));
    boolean lockedDisk = false;
    List<String> unlocked = new ArrayList<>();
    for (Element disk : DomainDisks.elements(xml)) {
      for (Disk named : DomainDisks.imagesOf(disk).stream().limit(1).toList()) {
        Disk top = named.readOnly() ? named : DomainDisks.outOfItsPool(named, host.libvirt());
        if (top.readOnly() || !top.hasPath() || !isFile(top.name()) || copied.test(top.name())) {
          continue;
        } else if (child(disk, "shareable") == null) {
          lockedDisk = true;
        } else {
          unlocked.add("the shareable disk " + top.name());
        }
      }
    }
    Predicate<String> shared = path -> isFile(path) && host.places().isShared(path);
    Element devices = child(xml, "devices");
    children(devices, "memory").stream()
        .map(memory -> Xml.text(child(memory, "source"), "path"))
        .filter(shared)
        .forEach(path -> unlocked.add("the memory file " + path));
    tpmStates(xml).stream().filter(shared).forEach(path -> unlocked.add("the TPM state " + path));
    Optional<Disk> nvram =
        Optional.of(DomainDisks.nvram(xml).name())
            .filter(shared)
            .map(path -> Disk.file(path, false));
    return new SharedFiles(lockedDisk, nvram, unlocked);
  }

  static List<String> tpmStates(Element domain) {
    return children(child(domain, "devices"), "tpm").stream()
        .map(tpm -> Xml.attribute(child(tpm, "backend"), "source", "path"))
        .map(path -> path.isEmpty() ? USUAL_TPM_FOLDER + Xml.text(domain, "uuid") : path)
        .toList();
  }

  /** A device's owner and label are its host's own. */
  private static boolean isFile(String path) {
    return path.startsWith("/") && !path.startsWith("/dev/");
  }

  /** Whether a copy that runs keeps any other from being resumed. */
  boolean haveLock() {
    return lockedDisk || nvram.isPresent();
  }

  /** A file that is no disk, and that a destination must prove to be the same for its lock. */
  Optional<Disk> onlyLock() {
    return nvram.filter(_ -> !lockedDisk);
  }

  /** Why neither way of dropping a copy is safe, if so. */
  Optional<String> obstacle() {
    return unlocked.stream()
        .filter(_ -> !haveLock())
        .findFirst()
        .map(file ->
            "it shares %s with other hosts, but no disk file whose lock would keep libvirt from"
                    .formatted(file)
                + " resuming its old copy. Attach a small disk on shared storage to move it live");
  }
}
