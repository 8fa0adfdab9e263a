package waves.agent.libvirt;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.Folders;
import waves.agent.qemu.Claim;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Polling;
import waves.agent.qemu.StreamKeeper;
import waves.agent.qemu.Watchdog;
import waves.agent.storage.Mounts;
import waves.agent.storage.Volumes;

/**
 * One agent's charge of one run of a daemon, and every connection made under it. They all end
 * together, when the daemon dies or another agent attaches.
 */
final class Attachment implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Attachment.class);
  private static final Duration CLAIM_POLL = Duration.ofMillis(250);
  private static final Duration ERRAND_PATIENCE = Duration.ofSeconds(3);

  final Notes notes;
  final HostOffers offers;
  final StateFiles stateFiles;
  final DomainImages images;
  final StatePlaces statePlaces;
  final LaunchBlocks launchBlocks;
  final NvramFiles nvramFiles;
  final KeptDefinitions keptDefinitions;
  final Ownership ownership = new Ownership(this);
  final Path folder;
  final Folders diskFolders;
  final EmulatedGuests emulated;
  final Volumes volumes;

  /** By VM, what is set aside for it until its arrival is over. */
  final Map<String, Allotment> arriving = new ConcurrentHashMap<>();

  /** For the calls that concern no one guest. Its end is the daemon's. */
  final Libvirt daemon;

  private final Path socket;
  private final Path streams;
  private final Runnable onLost;
  private final Claim claim;
  private final HostLock lock;
  private final Set<Libvirt> clients = new HashSet<>();
  private boolean over;
  private CompletableFuture<@Nullable Void> errands = CompletableFuture.allOf();
  private volatile Runnable onDaemonDeath = () -> {};

  Attachment(
      Path socket,
      Path folder,
      Volumes volumes,
      Folders diskFolders,
      EmulatedGuests emulated,
      Runnable onLost)
      throws IOException {
    this.emulated = emulated;
    this.volumes = volumes;
    this.diskFolders = diskFolders;
    this.socket = socket;
    this.folder = folder;
    this.onLost = onLost;
    streams = Files.createDirectories(folder.resolve("streams"));
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    notes = new Notes(Files.createDirectories(folder.resolve("notes"), ownerOnly));
    images = new DomainImages(notes);
    Path lasting = lasting(folder);
    statePlaces = new StatePlaces(AllowedPaths.root(folder));
    stateFiles = new StateFiles(notes, statePlaces);
    launchBlocks = new LaunchBlocks(notes, statePlaces);
    nvramFiles = new NvramFiles(notes, stateFiles, lasting);
    keptDefinitions = new KeptDefinitions(lasting, folder);
    offers = new HostOffers(AllowedPaths.root(folder).resolve("var/lib/waves-offers"));
    // It comes first, so that an agent with the wrong socket leaves a working one alone.
    daemon = Libvirt.connect(socket, Watchdog.PATIENCE);
    try {
      claim = new Claim(folder, this::lose);
      lock = new HostLock(folder);
    } catch (IOException e) {
      daemon.close();
      throw e;
    }
    var _ = daemon.connection.ended().thenAccept(this::ended);
    Thread.startVirtualThread(this::watchClaim);
  }

  /** The agent's folder that outlasts a reboot, given the driver's folder. */
  static Path lasting(Path folder) {
    return AllowedPaths.root(folder).resolve("var/lib/waves-agent");
  }

  Libvirt connect() throws IOException {
    require();
    Libvirt client = Libvirt.connect(socket);
    synchronized (this) {
      if (over) {
        client.close();
      }
      clients.removeIf(other -> !other.connection.isOpen());
      clients.add(client);
    }
    return client;
  }

  void require() throws IOException {
    if (!daemon.connection.isOpen()) {
      throw new IOException("this agent no longer has charge of the libvirt at " + socket);
    }
  }

  /** A new path for a migration's socket, short whatever the VM's name. */
  Path streamSocket() {
    return streams.resolve(Long.toHexString(UUID.randomUUID().getLeastSignificantBits()));
  }

  /** This host as it is now, to be asked on that connection. */
  Need.Host host(Libvirt libvirt) throws IOException {
    return new Need.Host(
        libvirt,
        new Allotments(libvirt, notes, arriving),
        new AllowedPaths(folder, Mounts.OWN),
        volumes,
        diskFolders,
        new Abilities(libvirt),
        offers);
  }

  StreamKeeper keep(OutgoingMigration copy, String vm) throws IOException {
    try {
      return new StreamKeeper(copy, OrphanedCopy.command(socket, vm), notes.file(vm, "watchdog"));
    } catch (IOException e) {
      copy.close();
      throw e;
    }
  }

  Watchdog watchdog(String vm) {
    return LibvirtWatchdog.of(socket, vm, notes.file(vm, "watchdog"));
  }

  /** Starts a short step that no move waits for. */
  synchronized void runErrand(Runnable step) {
    errands =
        CompletableFuture.allOf(
                errands, CompletableFuture.runAsync(step, Thread::startVirtualThread))
            .exceptionally(_ -> null);
  }

  private synchronized CompletableFuture<@Nullable Void> errands() {
    return errands.copy();
  }

  /** A deputy closes it as soon as its guests run, so their errands are given a moment. */
  @Override
  public void close() {
    errands().completeOnTimeout(null, ERRAND_PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
    var _ = end();
  }

  /** It is run before the agent hears of the loss, and so before it can attach again. */
  void onDaemonDeath(Runnable step) {
    onDaemonDeath = step;
  }

  private void ended(boolean byDaemon) {
    if (byDaemon) {
      onDaemonDeath.run();
    }
    lose();
  }

  private void lose() {
    if (end()) {
      onLost.run();
    }
  }

  private synchronized boolean end() {
    if (over) {
      return false;
    }
    over = true;
    daemon.close();
    clients.forEach(Libvirt::close);
    lock.close();
    return true;
  }

  private void watchClaim() {
    try {
      while (daemon.connection.isOpen() && claim.holds()) {
        Polling.sleep(CLAIM_POLL);
      }
    } catch (IOException e) {
      LOG.warn("stopped watching for a later agent", e);
    }
  }
}
