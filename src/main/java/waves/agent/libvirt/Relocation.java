package waves.agent.libvirt;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.w3c.dom.Element;
import waves.agent.disk.Folders;
import waves.agent.disk.MovedDisk;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.control.proto.OfferedFile;

/**
 * Points an arriving guest's definitions at the copies of its disks.
 *
 * @param copies the flattened ones, by the top image as the source's definitions name it, but
 *     writable
 * @param files those that were copied byte for byte, by each name that those definitions give them
 */
record Relocation(Map<Disk, MovedDisk> copies, Map<String, MovedDisk> files) {
  static final Relocation NONE = new Relocation(Map.of(), Map.of());

  /**
   * One disk of a running guest.
   *
   * @param images from the top down, as its definition names them
   * @param path of the top one, or its name in one of the agent's pools. It is empty if the guest
   *     writes neither
   * @param alias the name of its device in QEMU, which a definition that is sent lacks
   */
  record Chain(List<Disk> images, String path, String alias) {
    static Chain of(Element disk, Libvirt libvirt, Folders folders) throws IOException {
      List<Disk> images = DomainDisks.imagesOf(disk);
      String alias = DomainDisks.alias(disk);
      try {
        Disk top = images.isEmpty() ? null : DomainDisks.outOfItsPool(images.getFirst(), libvirt);
        return new Chain(
            images,
            top == null || top.readOnly()
                ? ""
                : top.hasPath() ? top.name() : folders.imageOf(top).orElse(""),
            alias);
      } catch (Refused poolIsAway) {
        return new Chain(images, "", alias);
      }
    }

    /**
     * The live disks in order, and then each that the stored definition gives by another name or as
     * read-only. Such a one has its live disk's path and alias.
     */
    static List<Chain> all(Domain domain, Libvirt libvirt, Folders folders) throws IOException {
      List<Chain> chains = new ArrayList<>();
      Element now =
          domain.isActive()
              ? Xml.parse(libvirt.xml(domain, 0))
              : SavedDisks.withStored(libvirt, domain);
      for (Element disk : DomainDisks.elements(now)) {
        chains.add(of(disk, libvirt, folders));
      }
      List<Chain> live = List.copyOf(chains);
      for (Element disk : DomainDisks.elements(nextBoot(domain, libvirt))) {
        List<Disk> images = DomainDisks.imagesOf(disk);
        if (!images.isEmpty()
            && live.stream().noneMatch(chain -> chain.images.contains(images.getFirst()))) {
          Disk top = DomainDisks.asFarAsKnown(images.getFirst(), libvirt);
          live.stream()
              .filter(chain ->
                  isFile(top, chain.path) || folders.imageOf(top).equals(Optional.of(chain.path)))
              .forEach(chain -> chains.add(new Chain(images, chain.path, chain.alias)));
        }
      }
      return chains;
    }

    boolean isIn(Folders folders) {
      return folders.storeOf(path).isPresent();
    }
  }

  static Relocation of(List<Chain> chains, List<MovedDisk> moved) throws IOException {
    Map<String, MovedDisk> byPath = new HashMap<>();
    Map<String, MovedDisk> files = new HashMap<>();
    for (MovedDisk copy : moved) {
      if (copy.file() instanceof OfferedFile file) {
        file.getNamesList().forEach(name -> files.put(name, copy));
        files.put(copy.from(), copy);
      } else {
        byPath.put(copy.from(), copy);
      }
    }
    Map<Disk, MovedDisk> copies = new HashMap<>();
    for (Chain chain : chains) {
      if (byPath.get(chain.path) instanceof MovedDisk copy) {
        copies.put(chain.images.getFirst().writable(), copy);
      }
    }
    if (Set.copyOf(copies.values()).size() != byPath.size()) {
      throw new GuestRefusedException("the guest's disks were changed as its move began");
    }
    return new Relocation(copies, files);
  }

  /** The images that the chosen disks rest on, and no other does. */
  static Set<Disk> onlyIn(List<Chain> chains, Predicate<Chain> chosen) {
    Set<Disk> images = new HashSet<>();
    chains.stream().filter(chosen).forEach(chain -> images.addAll(chain.images));
    chains.stream().filter(chosen.negate()).forEach(chain -> chain.images.forEach(images::remove));
    return images;
  }

  /**
   * The images that stay here when these files are copied. It throws if the guest's next boot would
   * need one of the files beneath another image, whose header names it.
   */
  static Set<Disk> leftBehind(
      List<Chain> chains, Set<String> copied, Domain domain, Libvirt libvirt) throws IOException {
    if (copied.isEmpty()) {
      return Set.of();
    }
    Set<Disk> open = onlyIn(chains, _ -> true);
    Element next = nextBoot(domain, libvirt);
    for (Disk disk : Iterables.filter(DomainDisks.of(next), each -> !open.contains(each))) {
      for (Disk image : BackingFiles.chainOf(disk, next, libvirt)) {
        if (copied.stream().anyMatch(path -> isFile(image, path))) {
          throw new IOException(
              "its next boot needs %s as a backing image, which this move would set aside. Restart it from its stored definition, or undo that with `virsh edit`"
                  .formatted(image.name()));
        }
      }
    }
    return onlyIn(chains, chain -> copied.contains(chain.path));
  }

  static boolean isFile(Disk image, String path) {
    try {
      return image.hasPath()
          && image.name().startsWith("/")
          && path.startsWith("/")
          && RealPath.of(image.name()).identity().equals(RealPath.of(path).identity());
    } catch (IOException leadsNowhere) {
      return false;
    }
  }

  private static Element nextBoot(Domain domain, Libvirt libvirt) throws IOException {
    return Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE));
  }

  /** The local disks that only the guest's next boot would write. */
  static List<Disk> unopened(Domain domain, Libvirt libvirt, Folders folders) throws IOException {
    if (folders.byStore().isEmpty()) {
      return List.of();
    }
    Set<Disk> open = onlyIn(Chain.all(domain, libvirt, folders), _ -> true);
    return DomainDisks.of(nextBoot(domain, libvirt)).stream()
        .filter(disk -> disk.hasPath() && !disk.readOnly() && folders.isLocal(disk.name()))
        .filter(disk -> !open.contains(disk))
        .toList();
  }

  boolean isEmpty() {
    return copies.isEmpty() && files.isEmpty();
  }

  /** One of the ways of a {@link DefinitionCheck}. */
  private interface Admission {
    Element admit(String xml) throws IOException;
  }

  Element admit(String definition, DefinitionCheck check) throws IOException {
    return relocate(definition, check::admit);
  }

  Element admitSnapshot(String record, DefinitionCheck check) throws IOException {
    return relocate(record, check::admitSnapshot);
  }

  /** The paths of the copies are this host's own choice, so the check does not see them. */
  private Element relocate(String xml, Admission check) throws IOException {
    if (isEmpty()) {
      return check.admit(xml);
    }
    Element root = Xml.parse(xml);
    if (Offer.isNeededFor(root)) {
      requireSamePaths();
    }
    Map<FileReference, MovedDisk> relocated = new HashMap<>();
    for (List<FileReference> chain : FileReference.chains(root)) {
      FileReference top = chain.getFirst();
      if (top.isImage() && copies.get(top.file().writable()) instanceof MovedDisk copy) {
        relocated.put(top, copy);
        DiskSources.clear(top.element());
        continue;
      }
      for (FileReference reference : chain) {
        if (files.get(reference.file().words()) instanceof MovedDisk copy) {
          relocated.put(reference, copy);
          reference.clear();
        }
      }
    }
    // The check works on a document of its own, which has the same elements in the same order.
    List<Element> before = Xml.descendants(root);
    Element admitted = check.admit(Xml.print(root));
    List<Element> after = Xml.descendants(admitted);
    for (var each : relocated.entrySet()) {
      FileReference reference = each.getKey();
      MovedDisk copy = each.getValue();
      if (!reference.format().equals(copy.format())) {
        throw new GuestRefusedException(
            "the guest's definition does not give %s the format %s"
                .formatted(copy.from(), copy.format()));
      }
      Element element = after.get(before.indexOf(reference.element()));
      if (copy.file() == null) {
        DiskSources.set(element, copy.address());
      } else {
        FileReference.point(element, copy.to().toString());
      }
    }
    return admitted;
  }

  /** The backing images that stay where they are, beneath files that were copied. */
  Set<String> stayingBeneath() {
    Set<String> staying = new HashSet<>();
    for (MovedDisk copy : files.values()) {
      if (copy.file() instanceof OfferedFile file
          && !file.getBacking().isEmpty()
          && !files.containsKey(file.getBacking())) {
        staying.add(file.getBacking());
      }
    }
    return staying;
  }

  /** Nova writes a new definition at every hard reboot, with the paths that the old one had. */
  private void requireSamePaths() throws GuestRefusedException {
    Map<Disk, MovedDisk> all = new HashMap<>(copies);
    files.values().forEach(copy -> all.put(Disk.file(copy.from(), false), copy));
    for (var copy : all.entrySet()) {
      if (!isFile(copy.getKey(), copy.getValue().to().toString())) {
        throw new GuestRefusedException(
            "its disk would go to %s, but Nova would look for it at %s. Mount the store to which it moves at Nova's folder of instances"
                .formatted(copy.getValue().to(), copy.getKey().name()));
      }
    }
  }

  boolean isCopy(Disk image) {
    return copies.values().stream().anyMatch(copy -> image.equals(copy.address().disk()))
        || files.values().stream().anyMatch(copy -> image.writable().equals(copy.address().disk()));
  }
}
