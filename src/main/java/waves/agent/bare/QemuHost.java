package waves.agent.bare;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import waves.agent.bare.QemuGuest.Sighting;
import waves.agent.ceph.CephLogin;
import waves.agent.disk.Folders;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.disk.QemuReferences;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DrivenHost;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Glances;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.References;
import waves.agent.qemu.Claim;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.HostMemory;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.Postscript;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.UndrivenGuests;
import waves.agent.qemu.Waiver;
import waves.agent.reference.QemuPages;
import waves.agent.storage.Disk;
import waves.agent.storage.Tokens;
import waves.agent.storage.Volumes;
import waves.site.Dedicated;

/** The QEMUs that listen in one folder. All that a new agent needs to know, it asks them. */
final class QemuHost extends DrivenHost
    implements Handshake, HostParts, HostStorage, QemuDiskMoves.Qemus {
  /** A QEMU that takes longer is taken over when it answers, before anything is asked of it. */
  private static final Duration ATTACH_LIMIT = Duration.ofSeconds(2);

  private static final Duration LISTING_LIMIT = Duration.ofSeconds(5);

  private final QemuFolder folder;
  private final Path start;
  private final Volumes volumes;
  private final UndrivenGuests undriven;
  private final EmulatedGuests emulated;
  private final Claim claim;
  private final QemuDiskMoves diskMoves;
  private final References references;
  private final Map<String, QemuGuest> guests = new ConcurrentHashMap<>();

  private final MemoryRoom room = new MemoryRoom(HostMemory.OWN, vm -> of(vm).mayListen());

  /** By VM, a thread of the last QEMU that was listed for it. */
  private final Map<String, Path> threads = new ConcurrentHashMap<>();

  private QemuHost(
      QemuFolder folder,
      Path start,
      Volumes volumes,
      Folders diskFolders,
      Set<Waiver> waivers,
      UndrivenGuests undriven,
      EmulatedGuests emulated,
      Claim claim) {
    this.volumes = volumes;
    this.undriven = undriven;
    this.emulated = emulated;
    this.folder = folder;
    this.start = start;
    this.claim = claim;
    diskMoves = new QemuDiskMoves(diskFolders, waivers, this);
    references =
        new QemuReferences(
            diskFolders,
            folder.path(),
            vm ->
                QemuReferences.disksOf(
                    monitor(vm).orElseThrow(() -> new IOException(vm + " is not here"))),
            QemuPages::new);
  }

  static QemuHost attach(
      QemuFolder folder,
      Path start,
      Volumes volumes,
      Folders diskFolders,
      Set<Waiver> waivers,
      UndrivenGuests undriven,
      EmulatedGuests emulated,
      Runnable onLost)
      throws IOException {
    var host =
        new QemuHost(
            folder,
            start,
            volumes,
            diskFolders,
            waivers,
            undriven,
            emulated,
            new Claim(folder.path(), onLost));
    try {
      var _ = host.sightings(ATTACH_LIMIT);
      return host;
    } catch (IOException e) {
      host.close();
      throw e;
    }
  }

  @Override
  public List<Guest> guests() throws IOException {
    claim.require();
    List<QemuProcess> strangers = new ArrayList<>(undriven.processes());
    List<Sighting> seen = sightings(LISTING_LIMIT);
    claim.require();
    seen.stream()
        .filter(each -> each.thread() > 0)
        .forEach(each -> threads.put(each.guest().vm(), Path.of("/proc/" + each.thread())));
    // Each guest accounts for one process: that of its threads, or else one that bears its name.
    List<Sighting> unmatched = new ArrayList<>();
    for (Sighting each : seen) {
      if (!strangers.removeIf(process -> process.hasThread(each.thread()))) {
        unmatched.add(each);
      }
    }
    for (Sighting each : unmatched) {
      strangers.stream()
          .filter(process -> listensFor(process, each.guest().vm()))
          .findFirst()
          .ifPresent(strangers::remove);
    }
    List<Guest> found = new ArrayList<>(seen.stream().map(Sighting::guest).toList());
    found.addAll(
        undriven.list(strangers, found.stream().map(Guest::vm).collect(Collectors.toSet())));
    return found;
  }

  /** A QEMU that is killed leaves its sockets, so its thread is looked for too. */
  @Override
  public Set<String> awaitGuestsOtherThan(Set<String> known) throws IOException {
    return Glances.untilOtherThan(
        known,
        () ->
            folder.vms(QemuFolder.MONITOR).stream()
                .filter(vm -> !(threads.get(vm) instanceof Path thread) || Files.exists(thread))
                .collect(Collectors.toSet()));
  }

  /** Asks all QEMUs at once, so that one which hangs hides and holds up no other. */
  private List<Sighting> sightings(Duration limit) throws IOException {
    folder.vms(QemuFolder.MONITOR).forEach(this::of);
    folder.vms(PendingStart.KIND).forEach(this::of);
    return new TreeMap<>(guests)
        .values().stream().map(guest -> guest.sight(limit)).toList().stream()
            .flatMap(sighting -> sighting.join().stream())
            .toList();
  }

  /** Whether a process was told to listen as that VM in this folder. */
  private boolean listensFor(QemuProcess process, String vm) {
    return process
        .monitor()
        .filter(socket -> QemuFolder.vmOf(socket).equals(vm))
        .map(Path::getParent)
        .filter(this::isFolder)
        .isPresent();
  }

  private boolean isFolder(Path other) {
    try {
      return Files.isSameFile(other, folder.path());
    } catch (IOException missing) {
      return false;
    }
  }

  /** A QEMU whose sockets have been deleted is not absent. */
  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    claim.require();
    Optional<Guest> driven = of(vm).describe();
    if (driven.isPresent()) {
      return driven;
    }
    List<QemuProcess> cutOff =
        undriven.processes().stream().filter(process -> listensFor(process, vm)).toList();
    return undriven.list(cutOff, Set.of()).stream().findFirst();
  }

  @Override
  public void expectSending(String vm, long attempt) throws IOException {
    of(vm).expectSending(attempt);
  }

  @Override
  public List<Disk> disks(String vm) throws IOException {
    return opened(vm).disks();
  }

  @Override
  public Opened opened(String vm) throws IOException {
    return of(vm).opened();
  }

  @Override
  public Optional<CephLogin> cephLogin(String vm, Disk disk) throws IOException {
    return of(vm).cephLogin(disk);
  }

  @Override
  public ImageDescriptions images(String vm) {
    return of(vm).images();
  }

  @Override
  public Map<String, Path> storeFolders() {
    return diskMoves.folders.byStore();
  }

  @Override
  public waves.control.proto.Guest usedBy(String vm) throws IOException {
    return of(vm).usedParts();
  }

  @Override
  public Dedicated offered() throws IOException {
    return room.offered();
  }

  /** A QEMU that has ended leaves nothing behind. */
  @Override
  public List<String> shutOff() {
    return List.of();
  }

  @Override
  public byte[] describe(String vm) throws IOException {
    return describe(vm, 0);
  }

  @Override
  public byte[] describe(String vm, int sideChannels) throws IOException {
    return of(vm).description(sideChannels).write();
  }

  @Override
  public byte[] prepare(String vm, long attempt, byte[] description) throws IOException {
    try {
      return Postscript.after(Map.of(), of(vm).expect(QemuDescription.read(description)));
    } catch (JsonProcessingException e) {
      throw new IOException("the source of " + vm + " has another kind of hypervisor", e);
    }
  }

  @Override
  public void accept(String vm, byte[] answer) throws IOException {
    Tokens.requireFound(vm, Postscript.of(answer), volumes);
    of(vm).accept(Postscript.of(answer));
    of(vm).requireMendableDisks();
  }

  @Override
  public void expectThrottle(String vm) {
    of(vm).expectThrottle();
  }

  @Override
  public PreCopyProgress progress(String vm) throws IOException {
    return of(vm).outgoing().progress();
  }

  @Override
  public void throttle(String vm, double percent) throws IOException {
    of(vm).throttle(percent);
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    if (guest(vm).isPresent()) {
      throw new IOException("this host already has a copy of " + vm);
    }
    return of(vm).receive(start, attempt, memoryBytes);
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    of(vm).awaitFullState();
  }

  @Override
  public boolean neverResumed(String vm, long attempt) throws IOException {
    return of(vm).neverResumed(attempt);
  }

  /** A QEMU keeps nothing that an arrival would have to settle. */
  @Override
  public Map<String, Long> unsettledArrivals() {
    return Map.of();
  }

  @Override
  public void settle(String vm, long attempt, Ending ending) throws IOException {
    of(vm).settle(attempt);
  }

  @Override
  public List<Class<?>> jsonTypes() {
    return List.of(OpenDisks.class, QemuNote.class, PendingStart.class);
  }

  @Override
  protected DiskMoves diskMoves() {
    return diskMoves;
  }

  @Override
  public References references() {
    return references;
  }

  @Override
  public Optional<QemuCommands> monitor(String vm) throws IOException {
    return of(vm).monitor();
  }

  @Override
  public Path diskSocket(String vm) {
    return folder.file(vm, "disks");
  }

  @Override
  public void close() {
    claim.release();
    guests.values().forEach(QemuGuest::detach);
  }

  @Override
  protected QemuGuest of(String vm) {
    return guests.computeIfAbsent(
        vm, _ -> new QemuGuest(vm, folder, volumes, diskMoves, room, emulated, claim));
  }
}
