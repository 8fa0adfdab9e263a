package waves.agent.disk;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.ImageUsage.Subject;
import waves.agent.disk.Shelf.Watch;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DiskMoves.Backlog;
import waves.agent.hypervisor.DiskMoves.Inflow;
import waves.agent.hypervisor.DiskMoves.Outflow;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.SharedImages;
import waves.agent.kinds.Trait;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.Waiver;
import waves.agent.reference.Indexes;
import waves.agent.reference.SeedIndexer;
import waves.agent.storage.Disk;
import waves.control.guests.ImageUses;
import waves.control.proto.AskedImage;
import waves.control.proto.Attempt;
import waves.control.proto.CopyState;
import waves.control.proto.DeleteDisks;
import waves.control.proto.DiskCopy;
import waves.control.proto.DiskFolder;
import waves.control.proto.GuestDisk;
import waves.control.proto.ImageUse;
import waves.control.proto.Listing;
import waves.control.proto.OfferedDisk;
import waves.control.proto.SetAside;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/** Moves the disks of one host's QEMUs, whichever driver reaches them. */
public final class QemuDiskMoves implements DiskMoves, SharedImages {
  private static final Logger LOG = LoggerFactory.getLogger(QemuDiskMoves.class);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration LISTING_PATIENCE = Duration.ofSeconds(1);

  /** An image that is not judged by then waits, and its move is settled without it. */
  private static final Duration SETTLING_PATIENCE = Duration.ofSeconds(3);

  /** Free space is listed in such parts of the whole, so that listings rarely change. */
  private static final int FREE_STEPS = 1024;

  private static final Duration BACKLOG_KEPT = Duration.ofSeconds(30);

  /** The time in which a transfer has no stream, after the one that it last had. */
  private record Rest(long transfer, @Nullable DiskSender after) {}

  /** What a driver provides. */
  public interface Qemus extends Indexes.Guests {
    /** Empty if the VM has no QEMU here. The monitor stays the driver's, and is not closed. */
    Optional<QemuCommands> monitor(String vm) throws IOException;

    /** How the VM's QEMU last described its images. By default nothing is remembered. */
    default ImageDescriptions images(String vm) {
      return new ImageDescriptions(_ -> List.of(), List::of);
    }

    /** Where the VM's QEMU may listen for the agent. It is the same for every agent of the host. */
    Path diskSocket(String vm) throws IOException;

    References references();

    List<Guest> guests() throws IOException;

    /** Every image that a running guest reads or writes. */
    List<Disk> disks(String vm) throws IOException;

    /** The images that a shut-off guest would open. */
    default List<Disk> storedDisks(String vm) throws IOException {
      return List.of();
    }

    /** The disks that a shut-off guest would write. */
    default List<StoredDrive> storedDrives(String vm) throws IOException {
      return List.of();
    }

    /** By VM, all that the guests need, running or not. By default that is what they have open. */
    default Map<String, GuestImages> imagesOfGuests() throws IOException {
      Map<String, GuestImages> all = new HashMap<>(imagesOfDefinitions());
      for (Guest guest : guests()) {
        try {
          if (guest.state() != Guest.State.UNDRIVEN) {
            all.put(guest.vm(), new GuestImages(disks(guest.vm())));
          }
        } catch (IOException e) {
          all.put(guest.vm(), new GuestImages(List.of(), "cannot be read: " + e.getMessage()));
        }
      }
      return all;
    }

    /** The part of that which can be read without asking any QEMU, and so holds up no move. */
    default Map<String, GuestImages> imagesOfDefinitions() throws IOException {
      return Map.of();
    }

    /** By their paths, what a running guest's definitions say of the disks that it writes. */
    default Map<String, List<Trait>> definedTraits(String vm) throws IOException {
      return Map.of();
    }

    /** Whether the guest's definitions will follow if one of its disks gets another name. */
    default boolean mayRename(String vm) throws IOException {
      return false;
    }

    /**
     * The files that go with a guest byte for byte, whether or not it runs.
     *
     * @param unflattenable the paths of the disks that it has open, and that hold more than it
     *     reads
     */
    default List<Belonging> belongings(String vm, Set<String> unflattenable) throws IOException {
      return List.of();
    }

    /** Whether the paths of a running guest's backing images lead to the files that it has open. */
    default boolean hasItsBackingImages(String vm) throws IOException {
      return false;
    }

    /** Whether an arriving guest may read this file, which is outside the disk folders. */
    default boolean mayRead(String vm, String path) {
      return false;
    }

    /** Whether the VM is defined here, and has no QEMU. */
    default boolean isShutOff(String vm) throws IOException {
      return false;
    }

    /** The definitions that were undefined after a gap in the agent's watch, and kept as files. */
    default List<SetAside> keptDefinitions() throws IOException {
      return List.of();
    }

    /** It does nothing unless the order names one of {@link #keptDefinitions}. */
    default void deleteKeptDefinition(DeleteDisks order) throws IOException {}

    /**
     * These block nodes have no device, and a stream may have kept their owner from closing them.
     */
    default void closeIfUnplugged(String vm, List<String> nodes) throws IOException {}
  }

  public final Folders folders;
  public final Set<Waiver> waivers;
  public final ImageHolds holds = new ImageHolds();
  private final Qemus qemus;
  private final Shelf shelf;
  private final Striped<Lock> locks = Striped.lazyWeakLock(1 << 20);
  private final Map<String, DiskSender> senders = new ConcurrentHashMap<>();

  /** By VM, the latest attempt that this agent has itself sent, until that is settled. */
  private final Map<String, Long> sentAttempts = new ConcurrentHashMap<>();

  private final Map<String, TrackedImages> tracked = new ConcurrentHashMap<>();
  private final Map<String, DiskReceiver> receivers = new ConcurrentHashMap<>();
  private final Map<Long, List<MovedDisk>> arriving = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Listing>> looks = new HashMap<>();
  private final Map<Rest, Backlog> backlogs =
      CacheBuilder.newBuilder().expireAfterWrite(BACKLOG_KEPT).<Rest, Backlog>build().asMap();
  private final ImageUsage usage;
  private final Templates templates;
  private final WaitingImages waiting;

  /** A pool's first answer can miss its listing, and no guest could go there until the next. */
  private final Set<String> answeringStores = ConcurrentHashMap.newKeySet();

  private final Set<String> listedStores = ConcurrentHashMap.newKeySet();
  private final Deletions deletions;
  private final ArrivalNames placement;
  private final IdleDisks idleDisks;
  private final Chains chains = new Chains();
  private final FileDigests digests = new FileDigests();
  private final Set<String> lookedAt = ConcurrentHashMap.newKeySet();
  private volatile Known known = (_, _) -> true;

  public QemuDiskMoves(Folders folders, Set<Waiver> waivers, Qemus qemus) {
    this.waivers = waivers;
    this.folders = folders;
    this.qemus = qemus;
    shelf = new Shelf(folders);
    placement = new ArrivalNames(folders);
    idleDisks = new IdleDisks(folders);
    usage = new ImageUsage(folders, qemus::imagesOfGuests);
    templates = new Templates(folders, usage);
    waiting = new WaitingImages(shelf);
    deletions = new Deletions(folders);
  }

  /** The copies that an attempt's guest must open here, in place of its source's images. */
  public List<MovedDisk> arriving(long attempt) {
    return arriving.getOrDefault(attempt, List.of());
  }

  /** The paths of the images that an attempt copies from here, whichever agent began it. */
  public List<String> leaving(String vm, long attempt) throws IOException {
    Set<String> stores =
        (qemus.isShutOff(vm) ? qemus.storedDisks(vm) : qemus.disks(vm))
            .stream()
                .filter(disk -> !disk.readOnly())
                .flatMap(disk -> folders.storeOf(disk).stream())
                .collect(toSet());
    return Workers.await(Workers.begin(() -> shelf.notes(vm, attempt, stores))).values().stream()
        .map(Shelf.Entry::from)
        .toList();
  }

  /**
   * The stores in which a transfer has images on this host. No other is touched, as it may hang.
   */
  private Set<String> storesOf(Transfer transfer) {
    return transfer.getDisksList().stream()
        .map(
            transfer.getSource().equals(folders.host())
                ? DiskCopy::getFromStore
                : DiskCopy::getStore)
        .filter(folders.stores()::contains)
        .collect(toSet());
  }

  /**
   * Whether the stream that is open copies this image flattened. Its chain then need not be
   * identified for the destination, which for a local backing image would mean reading all of it.
   */
  public boolean isBeingFlattened(String vm, String path) {
    return senders.get(vm) instanceof DiskSender sender && sender.flattens(path);
  }

  /** The files that the VM's attempt copies from here byte for byte. */
  public List<Belonging> leavingFiles(String vm) throws IOException {
    return senders.get(vm) instanceof DiskSender sender
            && sentAttempts.getOrDefault(vm, NO_ATTEMPT) != NO_ATTEMPT
        ? sender.files()
        : List.of();
  }

  @Override
  public List<GuestDisk> movableDisks(String vm) throws IOException {
    List<GuestDisk> disks = new ArrayList<>();
    for (GuestDisk disk :
        folders.stores().isEmpty() ? List.<GuestDisk>of() : manifest(vm).disks()) {
      disks.add(withParent(disk));
    }
    return disks;
  }

  @Override
  public boolean hasNews() {
    return !listedStores.containsAll(answeringStores)
        || folders.pools().values().stream().anyMatch(RbdImages::hasNews);
  }

  /** Lets a survey name the clones whose destination lacks their parent. */
  private GuestDisk withParent(GuestDisk disk) throws IOException {
    if (!(folders.pools().get(disk.getStore()) instanceof RbdImages own
        && own.parentOf(disk.getPath()) instanceof String parent
        && !parent.isEmpty())) {
      return disk;
    }
    return disk.toBuilder()
        .setRbdParent(parent)
        .addAllStoresWithoutParent(
            Maps.filterValues(
                    folders.pools(), pool -> !pool.equals(own) && pool.lacksParent(parent))
                .keySet())
        .build();
  }

  /** The files that could go with a guest byte for byte. */
  public List<Belonging> belongings(String vm) throws IOException {
    return folders.stores().isEmpty() ? List.of() : manifest(vm).files();
  }

  /** Only a disk that can move needs current sizes, for which QEMU touches all its storage. */
  private Manifest manifest(String vm) throws IOException {
    QemuCommands qmp = monitorUnlessShutOff(vm);
    ImageDescriptions images = qemus.images(vm);
    boolean hasDrives = qmp != null && Drive.anyIsIn(folders, images.layout(qmp));
    if (qmp != null && hasDrives) {
      Bitmaps.removeFromQcow2Files(images, qmp);
    }
    return manifest(
        vm, qmp != null && hasDrives ? Drive.read(images.recent(qmp), folders) : List.of(), false);
  }

  private Manifest manifest(String vm, List<Drive> drives, boolean keepsChains) throws IOException {
    return Workers.await(
        Workers.begin(() -> {
          boolean isShutOff = drives.isEmpty() && qemus.isShutOff(vm);
          List<StoredDrive> stored = isShutOff ? qemus.storedDrives(vm) : List.of();
          boolean mayBeServed = !(folders.pools().isEmpty() && folders.devices().isEmpty());
          Map<String, List<Trait>> defined = drives.isEmpty() ? Map.of() : qemus.definedTraits(vm);
          return Manifest.of(
              drives.stream().map(drive -> drive.with(defined)).toList(),
              stored,
              isShutOff && mayBeServed ? idleDisks.among(qemus.storedDisks(vm), stored) : List.of(),
              unflattenable -> qemus.belongings(vm, unflattenable),
              keepsChains,
              qemus.mayRename(vm),
              folders,
              digests);
        }));
  }

  /** What a transfer copies. {@code qmp} is null for a guest that is shut off. */
  Manifest manifest(Transfer transfer, @Nullable QemuCommands qmp) throws IOException {
    List<Drive> drives = qmp == null ? List.of() : Drive.read(qmp, folders);
    Manifest kept = chains.areAskedFor(transfer) ? withChains(transfer, drives) : null;
    Manifest all = kept != null ? kept : manifest(transfer.getVm(), drives, false);
    return Workers.await(Workers.begin(() -> all.of(transfer, qmp)));
  }

  /** Null unless the guest has a chain that could be kept. */
  private @Nullable Manifest withChains(Transfer transfer, List<Drive> drives) throws IOException {
    String vm = transfer.getVm();
    if (drives.stream().anyMatch(Drive::hasBacking)
        ? !qemus.hasItsBackingImages(vm)
        : !qemus.isShutOff(vm)) {
      return null;
    }
    Manifest kept = manifest(vm, drives, true);
    return kept.covers(transfer) ? kept : null;
  }

  /** Tells the destination which chains it could ask for. */
  private void sketchChains(
      Transfer transfer, Manifest flattened, @Nullable QemuCommands qmp, List<OfferedDisk> offered)
      throws IOException {
    if (flattened.parts().stream().anyMatch(Manifest.Part::hasBacking)
        && withChains(transfer, qmp == null ? List.of() : Drive.read(qmp, folders))
            instanceof Manifest all) {
      List<Manifest.Part> kept = all.of(transfer, qmp).parts();
      ImageUsers others = new ImageUsers(qemus.imagesOfDefinitions(), folders);
      for (int i = 0; i < offered.size(); i++) {
        offered.set(
            i,
            offered.get(i).toBuilder()
                .addAllCouldRestOn(
                    Chains.sketch(
                        transfer.getVm(), flattened.parts().get(i), kept.get(i), others, folders))
                .build());
      }
    }
  }

  private @Nullable QemuCommands monitorUnlessShutOff(String vm) throws IOException {
    return qemus.isShutOff(vm) ? null : monitor(vm);
  }

  /** Unlike {@code query-block}, this command reads only counters in QEMU's memory. */
  @Override
  public Map<String, Long> writtenBytes(String vm) throws IOException {
    Map<String, Long> bytes = new HashMap<>();
    for (JsonNode device : monitor(vm).call("query-blockstats")) {
      bytes.put(Drive.name(device), device.at("/stats/wr_bytes").asLong());
    }
    return bytes;
  }

  @Override
  public boolean mayStall(String vm) {
    return qemus.images(vm).mayStall();
  }

  @Override
  public void requireStorageAnswers(String vm) throws IOException {
    qemus.images(vm).requireStorageAnswers(monitor(vm));
  }

  /** A folder whose storage hangs is listed with no size, and is not asked again meanwhile. */
  @Override
  public synchronized Listing folders() {
    Listing.Builder all = Listing.newBuilder();
    for (String store : folders.stores()) {
      if (!looks.containsKey(store) || looks.get(store).isDone()) {
        looks.put(store, Workers.begin(() -> look(store)));
      }
      boolean hadAnswered = answeringStores.contains(store);
      Listing silent =
          Listing.newBuilder().addDiskFolders(DiskFolder.newBuilder().setStore(store)).build();
      Listing found =
          looks
              .get(store)
              .exceptionally(failure -> {
                LOG.warn("cannot read a disk folder cause=\"{}\"", Workers.words(failure));
                return silent;
              })
              .completeOnTimeout(silent, LISTING_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      all.mergeFrom(found);
      if (hadAnswered || !found.equals(silent)) {
        listedStores.add(store);
      }
    }
    try {
      all.addAllSetAside(qemus.keptDefinitions());
    } catch (IOException e) {
      LOG.warn("cannot list the kept definitions cause=\"{}\"", e.toString());
    }
    return all.build();
  }

  @Override
  public void recognise(Known transfers) {
    known = transfers;
  }

  private Listing look(String store) throws IOException {
    waiting.inherit(store);
    DiskFolder.Builder space = DiskFolder.newBuilder().setStore(store);
    for (ImageStore images : folders.kinds(store)) {
      DiskFolder part = images.space().build();
      long sizeBytes = space.getSizeBytes() + part.getSizeBytes();
      long freeBytes = space.getFreeBytes() + part.getFreeBytes();
      space.mergeFrom(part).setSizeBytes(sizeBytes).setFreeBytes(freeBytes);
    }
    answeringStores.add(store);
    long step = Math.max(1, space.getSizeBytes() / FREE_STEPS);
    return Listing.newBuilder()
        .addDiskFolders(space.setFreeBytes(space.getFreeBytes() / step * step))
        .addAllSetAside(shelf.list(store, known))
        .build();
  }

  @Override
  public Outflow send(Transfer transfer, long attempt) {
    DiskSender earlier = senders.get(transfer.getVm());
    var sender =
        new DiskSender(
            transfer,
            attempt != NO_ATTEMPT,
            () -> {
              if (earlier != null) {
                earlier.end();
              }
              return openDisks(transfer, attempt);
            },
            () -> chains.askedFor(transfer));
    senders.put(transfer.getVm(), sender);
    sentAttempts.put(transfer.getVm(), attempt);
    return sender;
  }

  private DiskSender.Opened openDisks(Transfer transfer, long attempt) throws IOException {
    String vm = transfer.getVm();
    QemuCommands qmp = monitorUnlessShutOff(vm);
    if (qmp != null) {
      qemus.images(vm).requireStorageAnswers(qmp);
      release(vm, qmp); // An earlier agent may have died in mid-stream.
    }
    Manifest manifest = manifest(transfer, qmp).withIdleStamps(idleDisks, true);
    requireNoOtherWriter(vm, manifest);
    List<OfferedDisk> offered = new ArrayList<>();
    for (Manifest.Part part : manifest.parts()) {
      String store = part.disk().getStore();
      String image = Path.of(part.disk().getPath()).normalize().toString();
      if (!folders.images(store, image).holds(image)) {
        LOG.debug("nothing will be set aside for vm={} disk={}", vm, part.disk().getName());
      } else if (attempt == NO_ATTEMPT) {
        var _ = shelf.placeFor(vm, attempt, offered.size(), store, image);
      } else {
        shelf.expect(vm, attempt, offered.size(), store, image, part.disk().getDataBytes());
      }
      offered.add(part.offer(folders, digests));
    }
    if (attempt == NO_ATTEMPT) {
      sketchChains(transfer, manifest, qmp, offered);
    }
    var indexer = new SeedIndexer(new Indexes(qemus.references().indexFolder()), vm, qemus);
    var pulse = new Pulse();
    if (attempt != NO_ATTEMPT) {
      pulse.start(shelf.notes(vm, attempt, storesOf(transfer)).keySet(), _ -> true);
    }
    return new DiskSender.Opened(
        manifest,
        offered,
        qmp == null || manifest.drives().isEmpty()
            ? null
            : new DiskSender.Qemu(
                qmp,
                qemus.diskSocket(vm),
                qemus.images(vm),
                tracked.computeIfAbsent(vm, _ -> new TrackedImages()),
                () -> release(vm, qmp)),
        folders,
        idleDisks,
        indexer,
        pulse,
        () -> noteLastWrites(transfer, attempt));
  }

  /** Two guests that take turns on one disk would stop seeing each other's writes. */
  private void requireNoOtherWriter(String vm, Manifest manifest) throws IOException {
    ImageUsers others = new ImageUsers(qemus.imagesOfDefinitions(), folders);
    for (String image : manifest.disks().stream().map(GuestDisk::getPath).toList()) {
      if (others.writing(ImageKeys.of(image), vm).orElse(null) instanceof String other) {
        throw Manifest.cannotCopy(
            image,
            "%s writes it too. Take it from one of the two with `virsh detach-disk --config`"
                .formatted(other));
      }
    }
  }

  /** If this fails, the images are only kept more carefully, so the move goes on. */
  private void noteLastWrites(Transfer transfer, long attempt) {
    try {
      shelf.noteLastWrites(transfer.getVm(), attempt, storesOf(transfer));
    } catch (IOException e) {
      LOG.debug("cannot note the last writes of vm={}", transfer.getVm(), e);
    }
  }

  private void release(String vm, QemuCommands qmp) throws IOException {
    Exports.close(qmp, qemus.diskSocket(vm));
    List<String> plugged = qmp.call("query-block").findValuesAsText("node-name");
    List<String> unplugged = new ArrayList<>();
    Drive.nodes(qmp)
        .forEach((name, node) -> {
          if (!plugged.contains(name)
              && node.path("dirty-bitmaps").findValuesAsText("name").stream()
                  .anyMatch(bitmap -> bitmap.startsWith("waves-"))) {
            unplugged.add(name);
          }
        });
    if (!unplugged.isEmpty()) {
      qemus.closeIfUnplugged(vm, unplugged);
    }
  }

  /** For a guest that may just have taken a snapshot. It does not wait. */
  public void spareSnapshots(String vm) {
    if (senders.containsKey(vm)) {
      qemus.images(vm).outdate();
      Workers.start(
          "snapshots",
          () -> Bitmaps.removeFromSnapshotted(monitor(vm)),
          failure -> LOG.debug("cannot look for snapshots vm={}", vm, failure));
    }
  }

  /**
   * It is asked several times a second. A question to QEMU would freeze the guest while its Ceph
   * cluster stalls, so such a guest's QEMU is asked rarely, and only after the cluster has
   * answered.
   */
  @Override
  public Backlog backlog(Transfer transfer) throws IOException {
    String vm = transfer.getVm();
    if (!qemus.images(vm).mayStall() || qemus.isShutOff(vm)) {
      return measureBacklog(transfer);
    }
    var rest = new Rest(transfer.getId(), senders.get(vm));
    if (backlogs.get(rest) instanceof Backlog known) {
      return known;
    }
    qemus.images(vm).requireStorageAnswers(monitor(vm));
    Backlog measured = measureBacklog(transfer);
    backlogs.put(rest, measured);
    return measured;
  }

  /**
   * No bitmap tells what the destination holds of the files that no QEMU writes. So those count as
   * seeded only while the latest stream says so, and after an attempt or a restart a short stream
   * must ask again.
   */
  private Backlog measureBacklog(Transfer transfer) throws IOException {
    QemuCommands qmp = monitorUnlessShutOff(transfer.getVm());
    Manifest manifest = manifest(transfer, qmp).withIdleStamps(idleDisks, false);
    Backlog tracked =
        qmp == null || manifest.drives().isEmpty() ? null : tracked(transfer, manifest, qmp);
    if (tracked != null && (manifest.stamps().isEmpty() || tracked.stage() == Stage.UNSTARTED)) {
      return tracked;
    } else if (senders.get(transfer.getVm()) instanceof DiskSender last
        && last.hasSeeded(transfer, manifest)) {
      Backlog told = last.backlog();
      return tracked != null && told.stage() == Stage.SEEDED
          ? tracked
          : new Backlog(
              told.stage(), told.stage() == Stage.SEEDED ? 0 : told.remainingBytes(), 0, 0);
    }
    return new Backlog(
        Stage.SEEDING, tracked == null ? manifest.dataBytes() : tracked.remainingBytes(), 0, 0);
  }

  /** Of two checkpoints, the destination may have only the earlier. */
  private static Backlog tracked(Transfer transfer, Manifest manifest, QemuCommands qmp)
      throws IOException {
    return Bitmaps.checkpoints(qmp, manifest.drives(), transfer.getId()).entrySet().stream()
        .map(point ->
            new Backlog(
                point.getKey().isSeeded() ? Stage.SEEDED : Stage.SEEDING,
                point.getKey().leftBytes() + point.getValue(),
                0,
                0))
        .max(Comparator.comparingLong(Backlog::remainingBytes))
        .orElse(new Backlog(Stage.UNSTARTED, manifest.dataBytes(), 0, 0));
  }

  @Override
  public boolean lacksCopies(Transfer transfer) throws IOException {
    return locked(
        transfer.getVm(),
        () ->
            !(SeedNote.read(SeedNote.file(transfer, folders)).orElse(null) instanceof SeedNote seed)
                || seed.hasAny(folders, copy -> !copy.store().forListing().exists(copy.image())));
  }

  @Override
  public Inflow receive(
      Transfer transfer, long attempt, List<OfferedDisk> offered, Consumer<CopyState> onState)
      throws IOException {
    try {
      return locked(transfer.getVm(), () -> openCopies(transfer, attempt, offered, onState));
    } catch (IOException e) {
      throw GuestRefusedException.because(transfer.getVm(), Workers.words(e));
    }
  }

  private DiskReceiver openCopies(
      Transfer transfer, long attempt, List<OfferedDisk> offered, Consumer<CopyState> onState)
      throws IOException {
    if (offered.isEmpty() || offered.size() != transfer.getDisksCount()) {
      throw new ProtocolException("its source has offered other disks than the log names");
    }
    Path file = SeedNote.file(transfer, folders);
    if (attempt == NO_ATTEMPT) {
      takeBackForgotten(transfer);
    }
    if (SeedNote.read(file).filter(seed -> seed.lentTo() != 0).isPresent()) {
      throw new IOException("the copies of its disks are in use by an earlier attempt");
    }
    DiskReceiver earlier = receivers.get(transfer.getVm());
    if (earlier != null) {
      var _ = closeCopies(earlier);
      earlier.noteFailure(file); // Its storage may have failed that note too.
    }
    if (Chains.areWanted(transfer, offered, folders)) {
      onState.accept(CopyState.newBuilder().setSeq(1).setWantsChains(true).build());
      throw new IOException("it asks for the backing chains of the disks, which come next");
    }
    boolean hadCopies =
        transfer.getWireBytes() > 0 || (earlier != null && earlier.transfer == transfer.getId());
    ImageUsers others = new ImageUsers(qemus.imagesOfDefinitions(), folders);
    int group = qemusGroup(transfer.getVm());
    var readOnly =
        new ReadOnlyReceiver(
            transfer,
            offered,
            new ReadOnlyReceiver.Host(
                folders,
                digests,
                others,
                templates,
                path -> qemus.mayRead(transfer.getVm(), path),
                group));
    List<MovedDisk> published = attempt == NO_ATTEMPT ? List.of() : readOnly.publish();
    List<MovedDisk> own = placement.choose(transfer, offered, others, hadCopies);
    List<MovedDisk> moved = Stream.concat(own.stream(), published.stream()).toList();
    receivers.remove(transfer.getVm());
    SeedNote seed =
        SeedNote.open(transfer, offered, folders, known, group)
            .boundFor(file, own.stream().map(disk -> disk.to().toString()).toList());
    if (attempt != NO_ATTEMPT) {
      for (int i = 0; i < own.size(); i++) {
        if (own.get(i).file() != null) { // libvirt reads the headers as it starts the guest's QEMU.
          try (var copy = SparseFile.toWrite(seed.images().get(i).path())) {
            own.get(i).fitHeader(copy, moved);
          }
        }
      }
      seed = seed.lend(file, attempt, folders);
      arriving.put(
          attempt,
          Stream.concat(
                  Streams.zip(own.stream(), seed.addresses(folders).stream(), MovedDisk::at),
                  published.stream())
              .filter(disk -> !disk.from().isEmpty())
              .toList());
    }
    var receiver =
        new DiskReceiver(transfer, attempt, seed, file, folders, moved, readOnly, onState);
    receivers.put(transfer.getVm(), receiver);
    return receiver;
  }

  /** The group that the agent shares with QEMU, which makes its sockets in that folder. */
  private int qemusGroup(String vm) throws IOException {
    return (int) Files.getAttribute(requireNonNull(qemus.diskSocket(vm).getParent()), "unix:gid");
  }

  /** Storage that hangs is not asked again meanwhile. */
  @Override
  public void requireRoom(Transfer transfer) throws IOException {
    if (receivers.get(transfer.getVm()) instanceof DiskReceiver open) {
      open.requireAnswers(PATIENCE);
    }
    if (!lookedAt.add(transfer.getVm())
        || !Workers.await(
            Workers.begin(() -> lookAtRoom(transfer))
                .whenComplete((_, _) -> lookedAt.remove(transfer.getVm()))
                .copy()
                .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS))) {
      throw DiskReceiver.unanswered("the copies of its disks");
    }
  }

  private boolean lookAtRoom(Transfer transfer) throws IOException {
    Lock lock = locks.get(transfer.getVm());
    if (!Uninterruptibles.tryLockUninterruptibly(lock, LISTING_PATIENCE)) {
      // Copies may rightly take long to open, so only a small write tells whether their storage
      // hangs.
      Files.delete(
          Files.createTempFile(folders.hidden(transfer.getDisks(0).getStore()), "trial-", ""));
      return true;
    }
    try {
      if (SeedNote.read(SeedNote.file(transfer, folders)).orElse(null) instanceof SeedNote seed
          && seed.lentTo() == 0) {
        for (int i = 0; i < seed.places().size(); i++) {
          ImageStore images = folders.images(seed.images().get(i));
          placement.requireStillFree(transfer.getVm(), seed.places().get(i), images.forListing());
          DiskReceiver.requireSpace(images.room(), "the copy " + seed.places().get(i));
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /**
   * A VM is seeded only while the log has no attempt of it here. So copies that are still lent
   * belong to one that wiped schedulers have forgotten, and whose guest may have run on them.
   */
  private void takeBackForgotten(Transfer transfer) throws IOException {
    String vm = transfer.getVm();
    for (Path file :
        folders.hiddenFiles(transfer.getDisks(0).getStore(), SeedNote.prefix(vm) + "*.json")) {
      if (SeedNote.read(file).orElse(null) instanceof SeedNote seed
          && seed.lentTo() != 0
          && !arriving.containsKey(seed.lentTo())
          && !isOpenIn(vm, seed)
          && !seed.isOpen(folders)) {
        boolean own = !seed.hasAny(folders, copy -> !copy.isAsNoted());
        seed.withdraw(folders);
        setAside(vm, seed.lentTo(), seed, file, own);
      }
    }
  }

  /** Returns when the stream last wrote its copies, if that is known. */
  private static Optional<List<FileTime>> closeCopies(@Nullable DiskReceiver receiver)
      throws IOException {
    if (receiver == null) {
      return Optional.empty();
    }
    receiver.close();
    Polling.await(PATIENCE, "qemu-nbd", "end", receiver.closedAt::isDone);
    return receiver.closedAt.thenApply(Optional::of).exceptionally(_ -> Optional.empty()).join();
  }

  /** A bare QEMU's start program chooses what it opens, so that is checked. */
  public void requireOpened(long attempt, QemuCommands qmp) throws IOException {
    List<Drive> drives = arriving(attempt).isEmpty() ? List.of() : Drive.read(qmp, folders);
    for (MovedDisk copy : arriving(attempt)) {
      if (drives.stream()
          .map(Drive::disk)
          .noneMatch(disk ->
              Path.of(disk.getPath()).normalize().equals(copy.to())
                  && disk.getFormat().equals(copy.format())
                  && disk.getSizeBytes() == copy.sizeBytes())) {
        throw new GuestRefusedException(
            "the start program must give QEMU %s, whole and with the format %s"
                .formatted(copy.to(), copy.format()));
      }
    }
  }

  @Override
  public void settleDisks(Attempt attempt, Ending ending, boolean mayHaveRun) throws IOException {
    String vm = attempt.getVm();
    runLocked(
        vm,
        () -> {
          if (ending == Ending.TURNED_BACK) {
            takeBack(attempt, mayHaveRun);
            return;
          }
          DiskSender sender = senders.get(vm);
          endSending(attempt.getDisks());
          boolean watched = sentAttempts.remove(vm, attempt.getId());
          if (ending == Ending.LEFT && (holds.has(vm) || qemus.monitor(vm).isEmpty())) {
            holds.release(vm); // The shelf leaves any image that is locked.
            Watch watch =
                !watched
                    ? Watch.RESTARTED
                    : sender != null && sender.areIdleDisksWritten(idleDisks)
                        ? Watch.BROKEN
                        : Watch.UNBROKEN;
            Set<String> stores = storesOf(attempt.getDisks());
            if (shelf.take(vm, attempt.getId(), stores, usage.within(SETTLING_PATIENCE), watch)) {
              waiting.add(vm, attempt.getId(), stores);
            }
          } else { // A guest of that name is here, and may have the images open.
            shelf.forgetExpected(vm, attempt.getId(), storesOf(attempt.getDisks()));
          }
        });
  }

  @Override
  public void consult(Peers peers) {
    usage.consult(peers);
  }

  @Override
  public List<ImageUse> usesHere(String store, List<AskedImage> images) throws IOException {
    return usage.answer(store, images);
  }

  @Override
  public void setAsideWaiting(Runnable onChange) {
    waiting.retry(this::stillWaits, onChange);
  }

  /** The hosts are asked outside the VM's lock, or a slow one would hold up the VM's next move. */
  private boolean stillWaits(WaitingImages.Left left) throws IOException {
    String vm = left.vm();
    Set<String> store = Set.of(left.store());
    // The VM may be back by now, and then its definition is no leftover.
    String exceptVm = qemus.monitor(vm).isPresent() ? "" : vm;
    Map<Subject, ImageUse> uses = new HashMap<>();
    usage
        .within(ImageUsage.LONG_PATIENCE)
        .of(
            shelf.notes(vm, left.attempt(), store).values().stream()
                .filter(Shelf.Entry::waiting)
                .map(entry -> new Subject(entry.store(), entry.from(), exceptVm))
                .toList())
        .forEach(
            (subject, use) -> uses.put(new Subject(subject.store(), subject.image(), vm), use));
    return locked(vm, () -> shelf.take(vm, left.attempt(), store, _ -> uses, Watch.RESTARTED));
  }

  /**
   * While the copies had the guest's names, somebody may have booted it from them, or have copied
   * its disks over them. So they become a seed again only if their times are exactly those of the
   * agent's own last writes. Copies that somebody else has surely written keep the guest's names.
   * All others are set aside and kept.
   */
  private void takeBack(Attempt attempt, boolean mayHaveRun) throws IOException {
    String vm = attempt.getVm();
    Transfer transfer = attempt.getDisks();
    arriving.remove(attempt.getId());
    if (!folders.stores().contains(transfer.getDisks(0).getStore())) {
      return;
    }
    Path file = SeedNote.file(transfer, folders);
    if (SeedNote.read(file).filter(found -> found.lentTo() == attempt.getId()).isEmpty()) {
      return;
    }
    Optional<List<FileTime>> writtenAt = closeCopies(receivers.get(vm));
    // Only now does the note tell of a write that has failed.
    SeedNote seed = SeedNote.read(file).orElseThrow(() -> new NoSuchFileException(file.toString()));
    leaveBackingImages(vm, seed);
    boolean missing = seed.hasAny(folders, copy -> !copy.exists());
    boolean written =
        writtenAt.isPresent() && !missing
            ? seed.isWrittenSince(writtenAt.get(), folders)
            : seed.hasAny(folders, LentCopy::wasWrittenByOthers);
    if (isOpenIn(vm, seed) || (written && seed.hasAny(folders, LentCopy::wasWrittenByOthers))) {
      leaveToOthers(vm, seed, file);
    } else if (seed.hasAny(folders, LentCopy::staysOpen)) {
      if (!written) { // It may only be read, as by a backup.
        throw new IOException("another program has the copies %s open".formatted(seed.places()));
      }
      leaveToOthers(vm, seed, file);
    } else {
      boolean own =
          !missing
              && !written
              && (writtenAt.isPresent() || !seed.hasAny(folders, copy -> !copy.isAsNoted()));
      if (own && !mayHaveRun) {
        for (SeedNote.Image copy : seed.images()) {
          folders.images(copy).deleteIfStorageIsFull(copy);
        }
      }
      seed.withdraw(folders);
      if (own && !mayHaveRun) {
        seed.returned(
                writtenAt.isPresent()
                    && !seed.hasAny(folders, copy -> copy.store().times() == ImageStore.Times.NONE))
            .saved(file);
      } else {
        setAside(vm, seed.lentTo(), seed, file, own);
      }
    }
    receivers.remove(vm);
  }

  /**
   * Leaves a lent copy under its name if another guest has come to rest on it. No agent brings that
   * about, so it takes a known user. A half-made disk under the VM's name is a danger, which cannot
   * wait for a doubt to clear.
   */
  private void leaveBackingImages(String vm, SeedNote seed) throws IOException {
    Map<Subject, SeedNote.Image> copies = new HashMap<>();
    for (int i = 0; i < seed.places().size(); i++) {
      SeedNote.Image copy = seed.images().get(i);
      if (folders.images(copy) instanceof FileImages) {
        copies.put(new Subject(copy.store(), seed.places().get(i), vm), copy);
      }
    }
    Map<Subject, ImageUse> uses = usage.within(SETTLING_PATIENCE).of(copies.keySet());
    for (var copy :
        Maps.filterKeys(copies, place -> ImageUses.isUsed(requireNonNull(uses.get(place))))
            .entrySet()) {
      if (!ImageUses.isUsed(usage.useByWriters(copy.getKey(), SETTLING_PATIENCE))) {
        LOG.warn(
            "left a copy to a guest that rests on it vm={} image={}", vm, copy.getKey().image());
        folders.images(copy.getValue()).disown(copy.getValue());
      }
    }
  }

  /** The copies that have names are now some guest's disks. Any other is set aside. */
  private void leaveToOthers(String vm, SeedNote seed, Path file) throws IOException {
    LOG.warn("left the copies to whoever has used them vm={} images={}", vm, seed.places());
    for (SeedNote.Image image : seed.images()) {
      folders.images(image).disown(image);
    }
    setAside(vm, seed.lentTo(), seed, file, false);
  }

  /** {@code own} says that only the agent has written the copies. Any others are kept. */
  private void setAside(String vm, long attempt, SeedNote seed, Path file, boolean own)
      throws IOException {
    for (SeedNote.Image image : seed.images()) {
      if (image.lent(folders).exists()) {
        shelf.expect(
            vm,
            attempt,
            seed.images().indexOf(image),
            image.store(),
            image.file(),
            image.sizeBytes());
      }
    }
    var _ =
        shelf.take(
            vm,
            attempt,
            seed.images().stream().map(SeedNote.Image::store).collect(toSet()),
            usage.within(SETTLING_PATIENCE),
            own ? Watch.UNBROKEN : Watch.BROKEN);
    for (LentCopy copy : seed.copies(folders)) {
      Files.deleteIfExists(copy.pulse());
    }
    Files.delete(file);
  }

  private List<Drive> drivesOf(String vm) throws IOException {
    QemuCommands qmp = monitor(vm);
    return Drive.read(qemus.images(vm).layout(qmp), folders);
  }

  private boolean isOpenIn(String vm, SeedNote seed) throws IOException {
    return qemus.monitor(vm).isPresent()
        && drivesOf(vm).stream()
            .map(Drive::disk)
            .anyMatch(
                disk -> seed.places().contains(Path.of(disk.getPath()).normalize().toString()));
  }

  @Override
  public void end(Transfer transfer) throws IOException {
    String vm = transfer.getVm();
    runLocked(
        vm,
        () -> {
          if (!transfer.getSource().equals(folders.host())) {
            if (receivers.get(vm) instanceof DiskReceiver last
                && last.transfer == transfer.getId()) {
              var _ = closeCopies(last);
              receivers.remove(vm);
              arriving.remove(last.attempt);
            }
            if (!receivers.containsKey(vm)) {
              placement.release(vm);
            }
            setAsideIfRunOn(transfer);
            deleteSeed(transfer);
            return;
          }
          endSending(transfer);
          chains.forget(transfer);
          if (!senders.containsKey(vm) && tracked.remove(vm) instanceof TrackedImages images) {
            images.forget();
          }
          if (qemus.monitor(vm).map(qemus.images(vm)::probing).orElse(null)
                  instanceof QemuCommands qmp
              && !senders.containsKey(vm)) {
            release(vm, qmp);
            Bitmaps.removeAllOf(qmp, transfer.getId());
          }
        });
  }

  /**
   * After a restore, a move that the log has as aborted may have landed. Its copies are then spare
   * only if the agent has seen that nobody else wrote them, which a checkpoint stands for.
   */
  private void setAsideIfRunOn(Transfer transfer) throws IOException {
    if (transfer.getMayHaveRun() && storesOf(transfer).contains(transfer.getDisks(0).getStore())) {
      Path file = SeedNote.file(transfer, folders);
      if (SeedNote.read(file).orElse(null) instanceof SeedNote seed
          && seed.lentTo() == 0
          && seed.checkpoint().isEmpty()) {
        setAside(transfer.getVm(), transfer.getId(), seed, file, true);
      }
    }
  }

  private void endSending(Transfer transfer) {
    if (senders.get(transfer.getVm()) instanceof DiskSender last
        && last.transfer == transfer.getId()) {
      last.end();
      senders.remove(transfer.getVm(), last);
    }
  }

  /** It removes only the hidden names, so a guest that has landed on the copies keeps them. */
  private void deleteSeed(Transfer transfer) throws IOException {
    for (String store : storesOf(transfer)) {
      for (Path file : folders.hiddenFiles(store, SeedNote.prefix(transfer) + "*")) {
        for (ImageStore images : folders.kinds(store)) {
          images.deleteCopyNotedIn(file);
        }
        Files.deleteIfExists(file);
      }
      if (folders.byStore().containsKey(store)) {
        ReadOnlyReceiver.sweep(folders, store);
      }
    }
  }

  @Override
  public void deleteSetAside(DeleteDisks order) throws IOException {
    qemus.deleteKeptDefinition(order);
    deletions.obey(
        order,
        store -> {
          List<Subject> subjects =
              Workers.await(Workers.begin(() -> shelf.subjectsOf(order, store, known)));
          Map<Subject, ImageUse> uses =
              Workers.await(
                  Workers.begin(() -> usage.within(ImageUsage.LONG_PATIENCE).of(subjects)));
          return locked(order.getVm(), () -> shelf.delete(order, store, known, uses));
        });
  }

  private QemuCommands monitor(String vm) throws IOException {
    return qemus
        .images(vm)
        .probing(
            qemus
                .monitor(vm)
                .orElseThrow(() -> new IOException(vm + " does not run at its source")));
  }

  private void runLocked(String vm, Workers.Task task) throws IOException {
    var _ =
        locked(
            vm,
            () -> {
              task.run();
              return true;
            });
  }

  private <T> T locked(String vm, Workers.Call<T> call) throws IOException {
    Lock lock = locks.get(vm);
    lock.lock();
    try {
      return Workers.await(Workers.begin(call));
    } finally {
      lock.unlock();
    }
  }
}
