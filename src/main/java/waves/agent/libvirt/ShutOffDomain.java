package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import waves.agent.disk.Belonging;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.storage.Disk;
import waves.control.proto.UseMark;

/**
 * What a domain that does not run would take to another host, and would need there.
 *
 * @param savedXml the definition in its saved image, or empty if it has none
 * @param definitions the one that its next start would use, and then the stored one
 */
record ShutOffDomain(
    Need.Host host,
    ShutOffCustody custody,
    Definition definition,
    String savedXml,
    List<Element> definitions) {
  /** The backing files that each host's Nova formats for itself, with a random UUID. */
  private static final String FORMATTED_BY_NOVA = ".*/_base/(ephemeral|swap)_[^/]*";

  static ShutOffDomain read(Need.Host host, ShutOffCustody custody) throws IOException {
    Definition stored = new DefinitionMover(host.libvirt()).read(custody.domain());
    if (stored.xml().isEmpty()) {
      throw new OwnerActedException(custody.domain().name() + " is no longer defined");
    }
    String saved = custody.image().exists() ? custody.image().xml() : "";
    Element parsed = Xml.parse(stored.xml());
    return new ShutOffDomain(
        host, custody, stored, saved, List.of(saved.isEmpty() ? parsed : Xml.parse(saved), parsed));
  }

  Domain domain() {
    return custody.domain();
  }

  Path imageFile() {
    return custody.image().file();
  }

  List<Path> places() {
    return custody.state().of(definitions);
  }

  /** The indexes of the places that other hosts do not reach. */
  List<Integer> carried(List<Path> places) throws IOException {
    for (Path place : places) {
      StatePlaces.requireAnswers(place);
    }
    return IntStream.range(0, places.size())
        .filter(index -> isThisHostsOwn(host, places.get(index)))
        .boxed()
        .toList();
  }

  static boolean isThisHostsOwn(Need.Host host, Path place) {
    String path = LibvirtFiles.text(place);
    return SharedFiles.isFile(path) && !host.places().isShared(path);
  }

  List<StatePlaces.File> files() throws IOException {
    List<Path> places = places();
    return StatePlaces.filesAt(places, carried(places));
  }

  /** What its attempt's stream would carry beside its disks. */
  long stateBytes() throws IOException {
    return savedBytes() + files().stream().mapToLong(StatePlaces.File::bytes).sum();
  }

  /** Its entry in a listing, with only what a guest that is shut off has there. */
  waves.control.proto.Guest asListed() throws IOException {
    var listed = waves.control.proto.Guest.newBuilder();
    useMark().ifPresent(listed::setUseMark);
    try {
      listed.setStateBytes(stateBytes());
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      // Its obstacle says so.
    }
    return listed.build();
  }

  /** The names of the storage pools whose volumes it uses. */
  Stream<String> pools() {
    return definitions.stream()
        .flatMap(each -> DomainDisks.of(each).stream())
        .filter(disk -> disk.protocol().equals(DomainDisks.POOL))
        .map(disk -> disk.servers().getFirst());
  }

  private Optional<UseMark> useMark() {
    List<Disk> written =
        definitions.stream()
            .flatMap(each -> DomainDisks.asFarAsKnown(each, host.libvirt()).stream())
            .filter(disk -> !disk.readOnly())
            .distinct()
            .toList();
    List<String> local =
        written.stream()
            .filter(disk -> isLocal(disk) && SharedFiles.isFile(disk.name()))
            .map(Disk::name)
            .toList();
    DomainLog log = DomainLog.in(custody.state().logs(), domain().name());
    return UseMarks.read(log, local, local.size() < written.size());
  }

  long savedBytes() throws IOException {
    return savedXml.isEmpty() ? 0 : Files.size(imageFile());
  }

  /** Why it cannot move to any host, if so. */
  static Optional<String> obstacle(Need.Host host, ShutOffCustody custody, ForeignWriters programs)
      throws IOException {
    Optional<String> found = custody.bar().map(Bar::advice);
    if (found.isPresent()) {
      return found;
    }
    ShutOffDomain guest = read(host, custody);
    found = guest.obstacle();
    return found.isPresent() ? found : programs.obstacle(guest.localFiles());
  }

  /** The images, devices and state files that it leaves behind with any move. */
  List<String> localFiles() throws IOException {
    List<String> paths = new ArrayList<>();
    for (Element each : definitions) {
      for (Disk top : DomainDisks.of(each)) {
        // No header is read on shared storage, which may hang.
        if (isLocal(DomainDisks.asFarAsKnown(top, host.libvirt()))) {
          BackingFiles.chainOf(top, each, host.libvirt()).stream()
              .filter(this::isLocal)
              .map(Disk::name)
              .forEach(paths::add);
        }
      }
    }
    List<Path> places = places();
    for (StatePlaces.File file : files()) {
      paths.add(LibvirtFiles.text(file.in(places)));
    }
    return paths;
  }

  private boolean isLocal(Disk image) {
    return image.hasPath() && host.diskFolders().isLocal(image.name());
  }

  /** Those that its saved image expects, if it has one. */
  List<OptionRom> savedRoms() throws IOException {
    Element saved = definitions.getFirst();
    return savedXml.isEmpty() || OptionRom.cards(saved).isEmpty()
        ? List.of()
        : SavedRoms.of(saved, host.abilities().romFolders(Platform.of(saved)));
  }

  /** The same, whatever bars it or has its files open. */
  Optional<String> obstacle() throws IOException {
    Libvirt libvirt = host.libvirt();
    if (libvirt.objection().orElse(null) instanceof String objection) {
      return Optional.of("it is under " + objection);
    } else if (new DefinitionMover(libvirt).label(domain()).isPresent()) {
      return Optional.of(
          "a live migration left its definition here, and it may have been started on another host"
              + " since. Start it here once, or undefine it here");
    }
    try {
      if (isNovas() && obstacleUnderNova().orElse(null) instanceof String why) {
        return Optional.of(why);
      } else if (!savedXml.isEmpty() && !isThisHostsOwn(host, imageFile())) {
        return Optional.of(
            "its saved image is on shared storage, where the move could not keep one host from"
                + " restoring it. Start it, or run `virsh managedsave-remove`");
      }
      var _ = stateBytes();
      return definition.snapshotsOrNone().obstacle(host.places()::isShared);
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      return Optional.of(
          "the agent cannot read its %s: give it the capability CAP_DAC_READ_SEARCH"
              .formatted(hidden.getFile()));
    }
  }

  boolean isNovas() {
    return Offer.isNeededFor(definitions.getLast());
  }

  private Optional<String> obstacleUnderNova() throws IOException {
    if (!savedXml.isEmpty()) {
      return Optional.of("Nova does not migrate a suspended server: run `openstack server resume`");
    } else if (Xml.child(Xml.child(definitions.getLast(), "devices"), "tpm") != null) {
      return Optional.of(
          "Nova needs its owner's key to define it with its TPM on another host. Its owner must run"
              + " `openstack server migrate`");
    }
    return images(Set.of()).stream()
        .map(Disk::name)
        .filter(path -> path.matches(FORMATTED_BY_NOVA) && host.diskFolders().isLocal(path))
        .findFirst()
        .map(path ->
            "its ephemeral or swap disk rests on %s, which differs on each host. Start it so that it moves live, or run `openstack server migrate`"
                .formatted(path));
  }

  /**
   * @param belongings the files that the attempt copies byte for byte
   * @param isCopied tells the images that it copies flattened
   */
  ShutOffDescription describe(List<Belonging> belongings, Predicate<String> isCopied)
      throws IOException {
    List<Relocation.Chain> chains =
        Relocation.Chain.all(domain(), host.libvirt(), host.diskFolders());
    Set<Disk> leftBehind = Relocation.onlyIn(chains, chain -> isCopied.test(chain.path()));
    List<Path> places = places();
    List<Integer> carried = carried(places);
    Set<Need> needs =
        new LinkedHashSet<>(
            new Needs(host, domain(), belongings)
                .knownToTheSource(leftBehind, SharedFiles.of(host, domain(), _ -> false), ""));
    for (Disk image : images(leftBehind)) {
      Disk file = DomainDisks.asFarAsKnown(image, host.libvirt());
      if (belongings.stream()
          .noneMatch(own -> own.isNamed(image.words()) || Relocation.isFile(file, own.path()))) {
        needs.add(SameVolume.of(image, host));
      }
    }
    for (Path place : places) {
      if (!isThisHostsOwn(host, place) && !Files.notExists(place)) {
        needs.add(SameVolume.of(Disk.file(LibvirtFiles.text(place), false), host));
      }
    }
    if (!savedXml.isEmpty()) {
      Firmware.ofSaved(definitions.getFirst()).ifPresent(needs::add);
    }
    var guest =
        new DomainDescription(
            new Phases.Begun(new byte[0], savedXml.isEmpty() ? definition.xml() : savedXml),
            Cpu.of(host.libvirt(), domain()),
            definition,
            List.copyOf(needs),
            chains,
            null);
    return new ShutOffDescription(
        guest,
        places.stream().map(LibvirtFiles::text).toList(),
        carried,
        StatePlaces.filesAt(places, carried),
        savedBytes());
  }

  /**
   * All that its definitions name, with the backing files that only the images' headers do, but for
   * the chains of these images.
   */
  private List<Disk> images(Set<Disk> flattened) throws IOException {
    List<Disk> images = new ArrayList<>();
    for (Element definition : definitions) {
      for (Disk disk : DomainDisks.of(definition)) {
        if (flattened.contains(disk)) {
          continue;
        }
        images.add(disk);
        List<Disk> chain = BackingFiles.chainOf(disk, definition, host.libvirt());
        images.addAll(chain.subList(1, chain.size()));
      }
    }
    return images.stream().distinct().toList();
  }
}
