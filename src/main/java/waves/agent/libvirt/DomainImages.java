package waves.agent.libvirt;

import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.disk.GuestImages;
import waves.agent.disk.ImageHeaders;
import waves.agent.disk.Qcow2Header;
import waves.agent.disk.StoredDrive;
import waves.agent.hypervisor.HostStorage;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Reads which images the domains of a host need: those of the live and the stored definition, of
 * every snapshot and of the saved image, each down to the end of its backing chain. It asks QEMU
 * nothing. What cannot be read is a doubt about that one domain, and never an empty list.
 */
final class DomainImages {
  /** The formats whose images can rest on another. */
  private static final String LAYERED = "qcow2?|qed|vmdk|cow";

  private static final int MOST_REMEMBERED = 500;

  /** The agent's own short-lived domains, which name the files of the guest that they serve. */
  private static final Set<String> HELPERS = Set.of(NvramFiles.HELPER, Ownership.HELPER);

  private final Notes notes;

  /**
   * By VM, its documents as its latest attempt here began. libvirt holds them back during an
   * arrival and a switchover, and the attempt fails if they change.
   */
  private final Map<String, List<String>> inAttempt =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).<String, List<String>>build().asMap();

  DomainImages(Notes notes) {
    this.notes = notes;
  }

  /** Comes before an attempt's copy begins. */
  void noteLeaving(String vm, Libvirt libvirt) throws IOException {
    if (libvirt.find(vm).orElse(null) instanceof Domain domain) {
      inAttempt.put(vm, documents(domain, libvirt));
    }
  }

  /** Takes the guest's definitions and the records of its snapshots, as they fit this host. */
  void noteArriving(String vm, List<Element> documents) throws IOException {
    List<String> texts = new ArrayList<>();
    for (Element document : documents) {
      texts.add(Xml.print(document));
    }
    inAttempt.put(vm, texts);
  }

  Map<String, GuestImages> ofAll(Libvirt libvirt) throws IOException {
    Map<String, GuestImages> all = new HashMap<>();
    for (Domain domain : libvirt.all()) {
      try {
        if (!HELPERS.contains(domain.name())) {
          all.put(domain.name(), of(domain, libvirt));
        }
      } catch (IOException e) {
        if (!libvirt.connection.isOpen()) {
          throw e;
        } else if (!(e instanceof Refused refusal && refusal.code == Refused.NO_DOMAIN)) {
          all.put(domain.name(), new GuestImages(List.of(), "cannot be read: " + e.getMessage()));
        }
      }
    }
    return all;
  }

  private GuestImages of(Domain domain, Libvirt libvirt) throws IOException {
    if (!isHeldBack(domain, libvirt)) {
      return namedIn(documents(domain, libvirt), libvirt);
    }
    return notes.read(domain.name()).isPresent()
            && inAttempt.get(domain.name()) instanceof List<String> documents
        ? namedIn(documents, libvirt)
        : new GuestImages(List.of(), "cannot be read while it starts, migrates or hangs");
  }

  private boolean isHeldBack(Domain domain, Libvirt libvirt) throws IOException {
    return domain.isActive()
        && (notes.read(domain.name()).filter(DomainNote::neverRan).isPresent()
            || libvirt.state(domain).isUnfinished()
            || libvirt.unansweredFor(domain).compareTo(LibvirtGuest.HUNG_AFTER) > 0);
  }

  /** The live definition comes first, since it alone spells out every chain. */
  private static List<String> documents(Domain domain, Libvirt libvirt) throws IOException {
    List<String> documents = new ArrayList<>();
    if (domain.isActive()) {
      documents.add(libvirt.xml(domain, 0));
    }
    documents.add(libvirt.xml(domain, Libvirt.XML_INACTIVE));
    if (DomainSnapshots.exist(libvirt, domain)) {
      documents.addAll(DomainSnapshots.read(libvirt, domain).records());
    }
    if (!domain.isActive() && libvirt.hasSavedImage(domain)) {
      documents.add(SavedImage.definition(libvirt, domain));
    }
    return documents;
  }

  /**
   * Adds the backing images and ISOs that only the domain's snapshots need. The log then knows of
   * them while this host is off, and the store that holds them is not called unused. It leaves out
   * the overlays that reverts have deleted.
   */
  static HostStorage.Opened withBasesOfSnapshots(
      HostStorage.Opened opened, String vm, Libvirt libvirt) throws IOException {
    if (opened.files().isEmpty() // It has the files that any snapshot names itself.
        || !(libvirt.find(vm).orElse(null) instanceof Domain domain
            && DomainSnapshots.exist(libvirt, domain))) {
      return opened;
    }
    Set<String> known = new HashSet<>();
    opened.disks().stream().filter(Disk::hasPath).forEach(disk -> known.add(keyOf(disk.name())));
    opened.files().forEach(file -> known.add(keyOf(file)));
    List<String> files = new ArrayList<>(opened.files());
    DomainSnapshots snapshots = DomainSnapshots.read(libvirt, domain);
    for (Disk image : namedIn(snapshots.records(), libvirt).ofSnapshots()) {
      if (image.hasPath() && image.name().startsWith("/") && known.add(keyOf(image.name()))) {
        files.add(image.name());
      }
    }
    files.removeAll(discardedOverlays(snapshots));
    return new HostStorage.Opened(opened.disks(), files);
  }

  /**
   * A revert deletes the overlay that the guest was writing, though the record of the snapshot that
   * made it still names it. No move changes that name, and no revert needs the file.
   */
  private static Set<String> discardedOverlays(DomainSnapshots snapshots) throws IOException {
    Set<String> overlays = new HashSet<>();
    Set<String> needed = new HashSet<>();
    for (Element record : snapshots.parsed()) {
      DomainSnapshots.disksOf(record).stream()
          .flatMap(disk -> DomainDisks.imagesOf(disk).stream().limit(1))
          .filter(image -> image.hasPath() && SharedFiles.isFile(image.name()))
          .forEach(image -> overlays.add(image.name()));
      DomainSnapshots.definitionsOf(record).stream()
          .flatMap(definition -> DomainDisks.of(definition).stream())
          .forEach(image -> needed.add(image.name()));
    }
    overlays.removeIf(name -> needed.contains(name) || !isMissing(RealPath.parse(name)));
    return overlays;
  }

  private static boolean isMissing(Path file) {
    return StorageProbe.answers(file) && Files.notExists(file);
  }

  /** The leader counts a guest's files, so two names of one must not both be listed. */
  private static String keyOf(String path) {
    return path.startsWith("/") && StorageProbe.answers(RealPath.parse(path))
        ? RealPath.followed(path).toString()
        : path;
  }

  private static GuestImages namedIn(List<String> documents, Libvirt libvirt) throws IOException {
    Set<Disk> ofDefinitions = new LinkedHashSet<>();
    Set<Disk> ofSnapshots = new LinkedHashSet<>();
    var found = new Found(libvirt);
    for (String text : documents) {
      Element document = Xml.parse(text);
      found.disks = document.getTagName().equals("domain") ? ofDefinitions : ofSnapshots;
      FileReference.chains(document).forEach(found::addChain);
      found.addOtherImages(document);
      DomainSnapshots.definitionsOf(document).forEach(found::addOtherImages);
    }
    return new GuestImages(List.copyOf(ofDefinitions), List.copyOf(ofSnapshots), found.doubt);
  }

  /** One domain's images so far. */
  private static final class Found {
    /** Takes the images of the document that is being read. */
    Set<Disk> disks = new LinkedHashSet<>();

    String doubt = "";
    private final Libvirt libvirt;

    /** The images beneath which all is known. */
    private final Set<Disk> followed = new LinkedHashSet<>();

    Found(Libvirt libvirt) {
      this.libvirt = libvirt;
    }

    void addChain(List<FileReference> stated) {
      List<Disk> chain = stated.stream().map(layer -> add(layer.file())).toList();
      FileReference last = stated.getLast();
      if (!last.endsItsChain()
          && last.format().matches(LAYERED)
          && !followed.contains(chain.getLast().onlyRead())) {
        addBeneath(last.file(), chain.getLast(), last.format());
      }
      if (last.endsItsChain()) {
        chain.forEach(image -> followed.add(image.onlyRead()));
      }
    }

    private void addBeneath(Disk named, Disk image, String format) {
      try {
        if (named.protocol().equals(DomainDisks.POOL)) {
          requireVolumeShows(named, image);
        }
        follow(image, format);
        followed.add(image.onlyRead());
      } catch (IOException e) {
        doubt = "may rest on any image, since " + e.getMessage();
      }
    }

    /** {@link BackingFiles} stops at a header that it cannot read, as if no image lay beneath. */
    private void follow(Disk top, String topFormat) throws IOException {
      Disk image = top;
      String format = topFormat;
      for (BackingFiles.Image lower : BackingFiles.beneath(top)) {
        disks.add(lower.file());
        image = lower.file();
        format = lower.format();
      }
      if (format.matches(LAYERED)
          && hasUnreadHeader(image, format)
          && ImageHeaders.backingOf(image.name(), format).orElse(null)
              instanceof StoredDrive.Image lower
          && disks.add(lower.file())) {
        follow(lower.file(), lower.format());
      }
    }

    /**
     * An image that does not exist rests on nothing, and nor does a qcow2 file that has no header.
     */
    private static boolean hasUnreadHeader(Disk image, String format) throws IOException {
      if (!image.hasPath() || !image.name().startsWith("/")) {
        return false;
      }
      Path path = RealPath.parse(image.name());
      try {
        return Files.isRegularFile(path)
            ? Qcow2Header.read(path).isEmpty() && !format.startsWith("qcow")
            : !Files.notExists(path);
      } catch (AccessDeniedException closed) {
        throw new IOException(
            "the agent may not read %s. Give it CAP_DAC_READ_SEARCH".formatted(path), closed);
      }
    }

    /** The volumes of a pool that is down may be on a file system that is not mounted. */
    private void requireVolumeShows(Disk volume, Disk image) throws IOException {
      if (image.hasPath()
          && DomainDisks.asFarAsKnown(volume, libvirt).protocol().equals(DomainDisks.POOL)
          && !(StorageProbe.answers(RealPath.parse(image.name()))
              && Files.exists(RealPath.parse(image.name())))
          && !libvirt.pool(volume.servers().getFirst()).getAttribute("type").equals("dir")) {
        throw new IOException("its pool %s is not active".formatted(volume.servers().getFirst()));
      }
    }

    /** Data files, the targets of block copies, and the files that other devices have. */
    void addOtherImages(Element definition) {
      DomainDisks.of(definition).forEach(this::add);
      for (Element disk : DomainDisks.elements(definition)) {
        Xml.children(disk, "mirror")
            .forEach(mirror -> DomainDisks.imagesOf(mirror).forEach(this::add));
      }
      DomainDisks.filesToStart(definition).forEach(path -> disks.add(Disk.file(path, true)));
    }

    @CanIgnoreReturnValue
    private Disk add(Disk named) {
      Disk image = DomainDisks.asFarAsKnown(named, libvirt);
      if (image.protocol().equals(DomainDisks.POOL)) {
        image = inIdlePool(named);
      }
      disks.add(image);
      return image;
    }

    /** libvirt gives no path for a volume until its pool is started, but the pool has a folder. */
    private Disk inIdlePool(Disk volume) {
      String pool = volume.servers().getFirst();
      try {
        String folder = Xml.text(Xml.child(libvirt.pool(pool), "target"), "path").strip();
        return Disk.file(folder + "/" + volume.name(), volume.readOnly());
      } catch (IOException e) {
        if (!(e instanceof Refused refusal && refusal.code == Refused.NO_POOL)) {
          doubt = "has a disk in the pool %s, which cannot be read".formatted(pool);
        }
        return volume;
      }
    }
  }
}
