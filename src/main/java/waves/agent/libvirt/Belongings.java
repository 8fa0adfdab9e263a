package waves.agent.libvirt;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.disk.Belonging;
import waves.agent.disk.Folders;
import waves.agent.disk.Qcow2Header;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Finds the files that go with a guest byte for byte, from its definitions, its snapshots and its
 * images' headers. It asks QEMU nothing, so the guest need not run.
 *
 * <p>An image is the guest's <em>own</em> if its next boot or one of its snapshots would write it,
 * or if it rests on such an image. What lies beneath its own images goes along <em>read-only</em>,
 * as do its ISOs and its kernel. Any other disk that it has open is copied flattened, and is no
 * belonging.
 */
final class Belongings {
  /** Packages put these on every host. */
  private static final String PACKAGED = "/usr/(share|lib)/.*";

  /**
   * One image or file of a chain.
   *
   * @param key equal for every name of one file
   * @param file by its path, if it has one
   * @param reference null if only a header names it
   */
  private record Layer(String key, Disk file, String format, @Nullable FileReference reference) {}

  private final Folders folders;
  private final Libvirt libvirt;

  /** Tells the paths outside the disk folders that no other host is known to reach. */
  private final Predicate<String> isUnshared;

  private final List<List<Layer>> chains = new ArrayList<>();
  private final Map<String, Layer> layers = new LinkedHashMap<>();
  private final Map<String, Layer> beneath = new HashMap<>();
  private final SetMultimap<String, String> names = LinkedHashMultimap.create();
  private final SetMultimap<String, Trait> traits = LinkedHashMultimap.create();
  private final Map<String, String> obstacles = new HashMap<>();
  private final Set<String> written = new HashSet<>();
  private final Set<String> writtenAtStart = new HashSet<>();
  private final Set<String> own = new HashSet<>();

  Belongings(Folders folders, Libvirt libvirt, Predicate<String> isUnshared) {
    this.folders = folders;
    this.libvirt = libvirt;
    this.isUnshared = isUnshared;
  }

  /**
   * A control plane provides its guests' read-only files and fixes all paths. So such a guest has
   * none while it runs, and only the images that it writes while it is shut off.
   *
   * @param unflattenable the paths of the disks that it has open, and that hold more than it can
   *     read, as an encrypted one or one with internal snapshots does
   */
  static List<Belonging> of(Need.Host host, Domain domain, Set<String> unflattenable)
      throws IOException {
    if (host.diskFolders().byStore().isEmpty()) {
      return List.of();
    }
    Libvirt libvirt = host.libvirt();
    Element now = Xml.parse(libvirt.xml(domain, 0));
    boolean managed = Offer.isNeededFor(now);
    if (managed && domain.isActive()) {
      return List.of();
    }
    List<Element> others = new ArrayList<>();
    others.add(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)));
    others.addAll(DomainSnapshots.read(libvirt, domain).parsed());
    // A flattened copy would lose the point at which each snapshot was taken.
    boolean hasSnapshots = others.size() > 1;
    SavedDisks.definition(libvirt, domain).ifPresent(others::add);
    return new Belongings(
            host.diskFolders(),
            libvirt,
            path -> !host.places().isShared(path) && !host.volumes().isVouched(path))
            .find(
                domain.isActive() ? now : null,
                others,
                path -> hasSnapshots || unflattenable.contains(path))
            .stream()
            .filter(file -> !(managed && file.readOnly()))
            .toList();
  }

  /**
   * @param live null for a guest that is shut off
   * @param others its stored definition and the records of its snapshots
   * @param isUnflattenable tells the paths of the open disks that must be copied byte for byte
   */
  List<Belonging> find(
      @Nullable Element live, List<Element> others, Predicate<String> isUnflattenable)
      throws IOException {
    for (List<FileReference> stated :
        live == null ? List.<List<FileReference>>of() : FileReference.chains(live)) {
      Layer top = add(stated, false).getFirst();
      if (!top.file.readOnly()) {
        written.add(top.key);
        ownIf(isUnflattenable.test(top.file.name()), top);
      }
    }
    for (Element other : others) {
      for (List<FileReference> stated : FileReference.chains(other)) {
        List<Layer> chain = add(stated, true);
        if (other.getTagName().equals("domain") && !chain.getFirst().file.readOnly()) {
          writtenAtStart.add(chain.getFirst().key);
        }
        for (Layer layer : chain) {
          boolean isTop = layer.equals(chain.getFirst());
          ownIf(written.contains(layer.key) ? !isTop : !layer.file.readOnly(), layer);
        }
      }
    }
    spreadUpwards();
    return collect();
  }

  private void ownIf(boolean wanted, Layer layer) throws IOException {
    if (wanted && storeOf(layer).isPresent()) {
      own.add(layer.key);
    }
  }

  /** {@code byHeaders} is for a definition that no QEMU runs, which need not spell a chain out. */
  private List<Layer> add(List<FileReference> stated, boolean byHeaders) throws IOException {
    List<Layer> chain = new ArrayList<>();
    for (FileReference reference : stated) {
      Disk file = DomainDisks.asFarAsKnown(reference.file(), libvirt);
      chain.add(new Layer(keyOf(file), file, reference.format(), reference));
      names.put(chain.getLast().key, reference.file().words());
      if (reference.isImage() && !file.readOnly()) {
        traits.putAll(chain.getLast().key, DefinedTraits.of(reference.element()));
      }
    }
    Layer last = chain.getLast();
    if (byHeaders && !stated.getLast().endsItsChain() && layers.containsKey(last.key)) {
      while (beneath.get(chain.getLast().key) instanceof Layer next && !chain.contains(next)) {
        chain.add(next);
      }
    } else if (byHeaders && !stated.getLast().endsItsChain() && last.format.startsWith("qcow")) {
      for (BackingFiles.Image image : BackingFiles.beneath(last.file)) {
        // A definition calls a LUKS image raw, and gives its encryption apart.
        String format = image.format().equals("luks") ? "raw" : image.format();
        chain.add(new Layer(keyOf(image.file()), image.file(), format, null));
      }
    }
    for (int i = 0; i < chain.size(); i++) {
      if (layers.putIfAbsent(chain.get(i).key, chain.get(i)) == null && i + 1 < chain.size()) {
        beneath.put(chain.get(i).key, chain.get(i + 1));
      }
    }
    chains.add(chain);
    return chain;
  }

  /** Storage that hangs is not asked where a name leads. */
  private static String keyOf(Disk file) {
    return hasPath(file) && StorageProbe.answers(RealPath.parse(file.name()))
        ? RealPath.followed(file.name()).toString()
        : file.words();
  }

  private static boolean hasPath(Disk file) {
    return file.hasPath() && SharedFiles.isFile(file.name());
  }

  /** The header of an image names the one beneath it, so it must go wherever that goes. */
  private void spreadUpwards() throws IOException {
    for (int known = -1; known < own.size(); ) {
      known = own.size();
      for (Layer layer : layers.values()) {
        if (beneath.get(layer.key) instanceof Layer lower && own.contains(lower.key)) {
          ownIf(true, layer);
          if (!movesWith(lower, layer)) {
            obstacles.put(
                lower.key,
                "%s needs it as a backing image, and may stay where it is. Merge the two with `virsh blockcommit` or `virsh blockpull`"
                    .formatted(layer.file.words()));
          }
        }
      }
    }
  }

  /** Whether the upper image is copied whenever the lower one is. */
  private boolean movesWith(Layer lower, Layer upper) throws IOException {
    Optional<String> store = storeOf(upper);
    return store.isPresent() && (store.get().isEmpty() || store.equals(storeOf(lower)));
  }

  private List<Belonging> collect() throws IOException {
    Map<String, Belonging> found = new LinkedHashMap<>();
    Set<String> settled = new HashSet<>();
    for (List<Layer> chain : chains) {
      Layer above = null;
      for (Layer named : chain) {
        Layer layer = layers.getOrDefault(named.key, named);
        Belonging upper = above == null ? null : found.get(above.key);
        boolean isOwn = own.contains(layer.key);
        boolean mayGo = above == null ? named.file.readOnly() : upper != null;
        if ((isOwn || (mayGo && !written.contains(layer.key)))
            && storeOf(layer).orElse(null) instanceof String store) {
          if (isOwn || upper == null || upper.store().isEmpty() || upper.store().equals(store)) {
            if (settled.add(layer.key)) {
              found.put(layer.key, belonging(layer, store));
            }
          } else if (store.isEmpty()) {
            // It goes where its overlay goes, unless a local overlay needs it too.
            found.putIfAbsent(layer.key, belonging(layer, upper.store()));
          }
        }
        above = layer;
      }
    }
    return List.copyOf(found.values());
  }

  private Belonging belonging(Layer layer, String store) throws IOException {
    Layer lower = beneath.get(layer.key);
    return new Belonging(
        layer.file.name(),
        store,
        layer.format,
        !own.contains(layer.key),
        lower == null ? "" : layers.getOrDefault(lower.key, lower).file.name(),
        List.copyOf(names.get(layer.key)),
        obstacles.containsKey(layer.key) ? obstacles.get(layer.key) : obstacle(layer, lower),
        !written.contains(layer.key) && !writtenAtStart.contains(layer.key));
  }

  private String obstacle(Layer layer, @Nullable Layer lower) throws IOException {
    if (lower != null && !(lower.file.hasPath() && lower.file.name().startsWith("/"))) {
      return "it rests on %s, which is no file. Merge the two with `virsh blockpull`"
          .formatted(lower.file.words());
    }
    List<Trait> all = new ArrayList<>(traits.get(layer.key));
    all.add(Trait.Aspect.FORMAT.is(layer.format));
    try {
      if (Qcow2Header.read(RealPath.parse(layer.file.name())).orElse(null)
              instanceof Qcow2Header header
          && layer.format.equals("qcow2")) {
        if (header.hasDataFile()) {
          all.add(Trait.DATA_FILE);
        }
        if (lower != null && header.hasBackingOptions()) {
          all.add(Trait.BACKING_OPTIONS);
        }
      }
      return ProvedKinds.obstacle(all, Copying.BYTES_IDLE);
    } catch (AccessDeniedException closed) {
      return "the agent may not read it. Give the agent CAP_DAC_READ_SEARCH, or the file's group";
    }
  }

  /**
   * The store with which a file would move, if it exists. An image that the guest writes must be in
   * a disk folder, where it can be set aside.
   */
  private Optional<String> storeOf(Layer layer) throws IOException {
    String name = layer.file.name();
    if (!hasPath(layer.file)) {
      return Optional.empty();
    }
    Optional<String> store = folders.storeOf(name);
    boolean isDisk = !layer.file.readOnly() && layer.reference != null && layer.reference.isImage();
    if (store.isEmpty()
        && (isDisk || !folders.byStore().containsKey("") || name.matches(PACKAGED))) {
      return Optional.empty();
    }
    Path path = RealPath.parse(name);
    if (!StorageProbe.answers(path)) {
      throw new IOException("the storage of " + path + " does not answer");
    }
    return Files.isRegularFile(path)
        ? store.or(() -> Optional.of("").filter(_ -> isUnshared.test(name)))
        : Optional.empty();
  }
}
