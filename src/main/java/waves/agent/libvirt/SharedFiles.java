package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.qemu.TpmStates;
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
 * @param tpm the place of a TPM's state, if that is shared
 * @param takenBack a disk that {@linkplain AllowedPaths#isTakenBack libvirt would take} from the
 *     other copy
 */
record SharedFiles(
    boolean lockedDisk,
    Optional<Disk> nvram,
    List<String> unlocked,
    Optional<String> tpm,
    Optional<String> takenBack) {
  private static final String USUAL_TPM_FOLDER = "/var/lib/libvirt/swtpm/";

  /** {@code copied} tells the images of which the other copy has its own. */
  static SharedFiles of(Need.Host host, Domain domain, Predicate<String> copied)
      throws IOException {
    return of(host, Xml.parse(host.libvirt().xml(domain, 0)), copied);
  }

  static SharedFiles of(Need.Host host, Element xml, Predicate<String> copied) throws IOException {
    return of(host.places(), disk -> DomainDisks.outOfItsPool(disk, host.libvirt()), xml, copied);
  }

  /** See {@link DomainDisks#outOfItsPool}. */
  interface Pools {
    Disk resolve(Disk disk) throws IOException;
  }

  static SharedFiles of(AllowedPaths places, Pools pools, Element xml, Predicate<String> copied)
      throws IOException {
    Optional<String> takenBack = Optional.empty();
    boolean lockedDisk = false;
    List<String> unlocked = new ArrayList<>();
    for (Element disk : DomainDisks.elements(xml)) {
      for (Disk named : DomainDisks.imagesOf(disk).stream().limit(1).toList()) {
        Disk top = named.readOnly() ? named : pools.resolve(named);
        if (top.readOnly() || !top.hasPath() || !isFile(top.name()) || copied.test(top.name())) {
          continue;
        } else if (child(disk, "shareable") == null) {
          lockedDisk = true;
          if (places.isTakenBack(top.name())
              && !keepsOwners(xml)
              && !keepsOwners(child(disk, "source"))) {
            takenBack = Optional.of(top.name());
          }
        } else {
          unlocked.add("the shareable disk " + top.name());
        }
      }
    }
    Predicate<String> shared = path -> isFile(path) && places.isShared(path);
    Element devices = child(xml, "devices");
    children(devices, "memory").stream()
        .map(memory -> Xml.text(child(memory, "source"), "path"))
        .filter(shared)
        .forEach(path -> unlocked.add("the memory file " + path));

    Optional<Disk> nvram =
        Optional.of(DomainDisks.nvram(xml).name())
            .filter(shared)
            .map(path -> Disk.file(path, false));
    return new SharedFiles(
        lockedDisk, nvram, unlocked, tpmStates(xml).stream().filter(shared).findFirst(), takenBack);
  }

  static List<String> tpmStates(Element domain) {
    return children(child(domain, "devices"), "tpm").stream()
        .map(tpm -> Xml.attribute(child(tpm, "backend"), "source", "path"))
        .map(path -> path.isEmpty() ? USUAL_TPM_FOLDER + Xml.text(domain, "uuid") : path)
        .toList();
  }

  static boolean keepsOwners(@Nullable Element part) {
    return children(part, "seclabel").stream()
        .anyMatch(label ->
            label.getAttribute("model").equals("dac")
                && (label.getAttribute("relabel").equals("no")
                    || label.getAttribute("type").equals("none")));
  }

  /** A device's owner and label are its host's own. */
  static boolean isFile(String path) {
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

  /**
   * libvirt checks this only at a source, and not for a guest with a disk that the agent can copy.
   */
  Optional<String> undeclared() {
    return takenBack.map(disk ->
        "libvirt does not know that %s is on shared storage, so a failed move would lock the guest out of it. Add its folder to shared_filesystems in qemu.conf, and then restart libvirt"
            .formatted(disk));
  }

  /**
   * Why the two copies cannot stand side by side, or neither way of dropping one is safe, if so.
   */
  Optional<String> obstacle() {
    if (tpm.isPresent()) {
      return tpm.map(TpmStates::sharedInWords);
    }
    return unlocked.stream()
        .filter(_ -> !haveLock())
        .findFirst()
        .map(file ->
            "it shares %s with other hosts, but no disk file whose lock would keep libvirt from"
                    .formatted(file)
                + " resuming its old copy. Attach a small disk on shared storage to move it live");
  }
}
