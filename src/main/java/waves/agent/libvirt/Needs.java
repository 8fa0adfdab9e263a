package waves.agent.libvirt;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.disk.Belonging;
import waves.agent.disk.Folders;
import waves.agent.storage.Disk;
import waves.agent.storage.Volume;

/**
 * Finds all that a guest needs of a destination.
 *
 * @param carried the files that go with it byte for byte, and that a destination so need not have
 */
record Needs(Need.Host source, Domain domain, List<Belonging> carried) {
  /**
   * What a destination cannot read from the definitions, since only the source knows it.
   *
   * @param offered the text of an {@link Offer}, which may give a volume another name, or empty
   */
  List<Need> knownToTheSource(Set<Disk> leftBehind, SharedFiles files, String offered)
      throws IOException {
    List<Element> definitions = definitions();
    Map<Disk, Disk> names = new HashMap<>();
    if (!offered.isEmpty()) {
      Streams.forEachPair(
          DomainDisks.elements(definitions.getFirst()).stream().map(DomainDisks::imagesOf),
          DomainDisks.elements(Xml.parse(offered)).stream().map(DomainDisks::imagesOf),
          (here, there) -> Streams.forEachPair(here.stream(), there.stream(), names::put));
    }
    List<Need> needs = new ArrayList<>(known(definitions, false, leftBehind));
    SameNovaPool.of(definitions.getFirst(), source.offers()).ifPresent(needs::add);
    if (files.onlyLock().orElse(null) instanceof Disk file) {
      needs.add(SameVolume.of(file, source));
    }
    if (offered.isEmpty()) {
      needs.addAll(ofNextBoot(definitions));
      needs.addAll(ofStayingImages(leftBehind));
      needs.addAll(ofAllDefinitions(definitions));
    }
    return needs.stream()
        .map(need ->
            need instanceof SameVolume(Disk disk, Volume volume)
                ? new SameVolume(names.getOrDefault(disk, disk), volume)
                : need)
        .toList();
  }

  /**
   * What a survey asks every destination. A file in a shared folder is asked about by that folder,
   * or there would be a question for every guest. A disk that can be copied is not asked about.
   */
  Set<Need> forSurvey() throws IOException {
    Folders diskFolders = source.diskFolders();
    List<Element> definitions = definitions();
    Optional<Need> novasPool = SameNovaPool.of(definitions.getFirst(), source.offers());
    Set<Disk> movable =
        Relocation.onlyIn(
            Relocation.Chain.all(domain, source.libvirt(), diskFolders),
            chain -> chain.isIn(diskFolders) && !isCarried(Disk.file(chain.path(), false)));
    // These are the guest's own obstacle, which no destination could remove.
    movable.addAll(Relocation.unopened(domain, source.libvirt(), diskFolders));
    movable.removeIf(this::isCarried);
    for (Element definition : definitions) {
      DomainDisks.elements(definition).stream()
          .filter(disk -> !Collections.disjoint(DomainDisks.imagesOf(disk), movable))
          .forEach(disk -> disk.getParentNode().removeChild(disk));
    }
    Set<Need> needs =
        new LinkedHashSet<>(List.of(Cpu.of(source.libvirt(), source.abilities(), domain)));
    if (domain.isActive()) {
      needs.addAll(ofItsHardware());
    }
    novasPool.ifPresent(needs::add);
    needs.addAll(NovaFindsDisks.of(Xml.parse(source.libvirt().xml(domain, 0))));
    if (Offer.isNeededFor(definitions.getFirst())) {
      // Its control plane provides the rest once the move is booked, but for a local config drive.
      for (Relocation.Chain chain : Relocation.Chain.all(domain, source.libvirt(), diskFolders)) {
        if (Iterables.getFirst(chain.images(), null) instanceof Disk top
            && top.readOnly()
            && diskFolders.isLocal(top.name())) {
          needs.add(SameVolume.of(top, source));
        }
        SameDiskFolder.of(chain.path(), diskFolders).ifPresent(needs::add);
      }
      return needs;
    }
    var check =
        new DefinitionCheck(
            domain.name(), source.libvirt()::pool, _ -> false, reach -> needs.add(widened(reach)));
    for (Element definition : definitions) {
      var _ = check.admit(Xml.print(definition));
    }
    for (Element record : snapshots()) {
      var _ = check.admitSnapshot(Xml.print(withoutCarried(record)));
    }
    needs.addAll(Resource.of(definitions.getFirst()));
    needs.addAll(ofNextBoot(definitions));
    Optional.of(Allotment.of(definitions.getFirst()).withoutPlainMemory())
        .filter(Allotment::holdsAny)
        .ifPresent(needs::add);
    needs.addAll(known(definitions, true, movable));
    needs.addAll(ofAllDefinitions(definitions));
    return needs;
  }

  /** Beside its {@link Cpu}, what the guest's virtual hardware has taken from this host. */
  private List<Need> ofItsHardware() throws IOException {
    Libvirt libvirt = source.libvirt();
    Element live = Xml.parse(libvirt.xml(domain, 0));
    List<Need> needs = new ArrayList<>(KvmFeature.stated(live, source.abilities()));
    NoNewerCpu.of(live, source.abilities()).ifPresent(needs::add);
    if (domain.isActive()
        && !libvirt.hasJob(domain)) { // A question to QEMU could lengthen a migration's downtime.
      needs.addAll(Firmware.of(live, libvirt.monitor(domain)));
      KvmFeature.addressWidth(live, libvirt.monitor(domain)).ifPresent(needs::add);
      needs.addAll(CardOffload.of(live, libvirt.monitor(domain)));
    }
    return needs;
  }

  /** What only the stored definition names. A guest loses nothing that it lacks here too. */
  private List<Resource> ofNextBoot(List<Element> definitions) throws IOException {
    List<Resource> present = new ArrayList<>();
    for (Resource resource :
        Sets.difference(Resource.of(definitions.getLast()), Resource.of(definitions.getFirst()))) {
      if (resource.objection(source).isEmpty()) {
        present.add(resource);
      }
    }
    return present;
  }

  private List<Element> snapshots() throws IOException {
    return DomainSnapshots.read(source.libvirt(), domain).parsed();
  }

  /** What no start of the guest at the destination would show to be amiss. */
  private Set<Need> ofAllDefinitions(List<Element> definitions) throws IOException {
    List<Element> records = snapshots().stream().map(this::withoutCarried).toList();
    Set<Need> needs = new LinkedHashSet<>(SnapshotNeeds.of(records, source));
    List<Element> all = new ArrayList<>(definitions);
    records.forEach(record -> all.addAll(DomainSnapshots.definitionsOf(record)));
    long version = LibvirtRelease.versionOf(source.libvirt());
    for (Element definition : all) {
      needs.addAll(ofSharedFolders(definition));
      needs.addAll(LibvirtRelease.of(definition, version));
    }
    List<Element> unopened = new ArrayList<>(records);
    unopened.add(definitions.getLast());
    unopened.stream()
        .flatMap(root -> FileReference.all(root).stream())
        .map(FileReference::file)
        .filter(file -> file.hasPath() && !file.readOnly() && SharedFiles.isFile(file.name()))
        .map(Disk::name)
        .distinct()
        .filter(NoSuchFile::isAbsent)
        .forEach(path -> needs.add(new NoSuchFile(path)));
    return needs;
  }

  /**
   * The host's folders that it mounts, as over 9p or virtiofs. None is copied, and QEMU would start
   * with any folder of that name.
   */
  private List<Need> ofSharedFolders(Element definition) throws IOException {
    List<Need> needs = new ArrayList<>();
    for (Element mount : Xml.children(Xml.child(definition, "devices"), "filesystem")) {
      String folder = Xml.attribute(mount, "source", "dir");
      if (folder.startsWith("/")) {
        needs.add(
            NoSuchFile.isAbsent(folder)
                ? new NoSuchFile(folder)
                : SameVolume.of(Disk.file(folder, false), source));
      }
    }
    return needs;
  }

  /** What only its snapshots name, or only the headers of the images that go with it. */
  private Set<Need> ofStayingImages(Set<Disk> leftBehind) throws IOException {
    Set<Disk> images = new LinkedHashSet<>();
    for (Element record : snapshots()) {
      FileReference.all(record).forEach(reference -> images.add(reference.file()));
    }
    carried.stream()
        .filter(file -> !file.backing().isEmpty())
        .forEach(file -> images.add(Disk.file(file.backing(), true)));
    Set<Need> needs = new LinkedHashSet<>();
    for (Disk image : images) {
      if (!isCarried(image) && !leftBehind.contains(image)) {
        SameVolume need = SameVolume.of(image, source);
        // A snapshot may name a file that has gone since.
        if (!need.volume().ids().isEmpty()) {
          needs.add(need);
        }
      }
    }
    return needs;
  }

  private boolean isCarried(Disk image) {
    return carried.stream().anyMatch(file -> file.isNamed(image.words()));
  }

  private List<Need> known(List<Element> definitions, boolean byFolder, Set<Disk> skipped)
      throws IOException {
    Set<Need> needs = new LinkedHashSet<>();
    // Only this form of the definition has the backing files that libvirt found for itself.
    List<Disk> open = DomainDisks.of(Xml.parse(source.libvirt().xml(domain, 0)));
    for (Disk disk :
        Sets.difference(
            Sets.newLinkedHashSet(Iterables.concat(open, DomainDisks.of(definitions.getLast()))),
            skipped)) {
      if (isCarried(disk)) {
        continue;
      }
      SameVolume need = SameVolume.of(byFolder ? widened(disk) : disk, source);
      // A disk that only the next boot would open need not exist yet.
      if (open.contains(disk) || !need.volume().ids().isEmpty()) {
        needs.add(need);
      }
    }
    for (Element definition : definitions) {
      needs.addAll(ListenAddress.of(definition));
    }
    return List.copyOf(needs);
  }

  /**
   * The live definition, and then the stored one if there is one, less the files that it brings.
   */
  private List<Element> definitions() throws IOException {
    Libvirt libvirt = source.libvirt();
    List<Element> found = new ArrayList<>();
    found.add(Xml.parse(libvirt.xml(domain, Libvirt.XML_MIGRATABLE)));
    if (libvirt.isStored(domain)) {
      found.add(Xml.parse(libvirt.xml(domain, Libvirt.XML_MIGRATABLE | Libvirt.XML_INACTIVE)));
    }
    return found.stream().map(this::withoutCarried).toList();
  }

  private Element withoutCarried(Element root) {
    FileReference.all(root).stream()
        .filter(reference -> isCarried(reference.file()))
        .forEach(FileReference::clear);
    return root;
  }

  private Reach widened(Reach reach) {
    String folder = folder(reach.line());
    return reach.shareable()
            && !folder.isEmpty()
            && source.places().admits(reach.line())
            && source.places().admits(folder)
        ? Reach.path(folder, true, reach.within())
        : reach;
  }

  private Disk widened(Disk disk) {
    return disk.hasPath() && source.volumes().isPlainlyIn(disk, folder(disk.name()))
        ? Disk.file(folder(disk.name()), false)
        : disk;
  }

  private static String folder(String path) {
    return path.replaceFirst("/[^/]*$", "");
  }
}
