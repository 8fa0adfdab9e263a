package waves.agent.libvirt;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuVersion;

/** A client of one libvirt daemon. */
public final class Libvirt implements Closeable {
  /** libvirt waits 30 s for a domain that is busy, and then says with what. */
  static final Duration PATIENCE = Duration.ofSeconds(35);

  static final int XML_SECURE = 1;
  public static final int XML_INACTIVE = 2;
  static final int XML_MIGRATABLE = 8;

  private static final int AUTH_POLKIT = 2;
  private static final int LIST_ACTIVE = 1;
  private static final int LIST_PERSISTENT = 4;
  private static final int CREATE_PAUSED = 1;
  private static final int MEMORY_PHYSICAL = 2;
  private static final int CONTROL_OCCUPIED = 2;
  private static final int BY_PATTERN = 1;
  private static final int RUNNING_SINCE_FAILED_MIGRATION = 6;
  private static final int PAUSED_BY_USER = 1;
  private static final int PAUSED_FROM_SNAPSHOT = 9;

  /** Removes a saved image and a shut-off domain's checkpoints, and keeps NVRAM and TPM files. */
  private static final int UNDEFINE_FLAGS = 1 | 2 | 8 | 16 | 64;

  /** The oldest whose ways of ending a migration have been tried. No call tells of those. */
  private static final long LEAST_VERSION = 9_000_000;

  /** What a domain is doing. */
  public enum State {
    RUNNING,
    STARTING,
    /** Paused by a migration, at either end. */
    MIGRATING,
    /** Paused, since an order to resume it has failed. */
    STUCK,
    PAUSED,
    /** Its system has panicked. */
    CRASHED,
    /** Asleep or shutting down. It has a QEMU, which a resume would not run. */
    HALTED,
    OFF;

    /** For an arriving copy: whether Finish has yet to end. */
    boolean isUnfinished() {
      return this == STARTING || this == MIGRATING;
    }
  }

  record Size(long memoryBytes, int vcpus) {}

  final Path socket;
  final RpcConnection connection;
  private final Duration patience;
  private volatile @Nullable ImageDescriptions images;

  private Libvirt(Path socket, RpcConnection connection, Duration patience) {
    this.socket = socket;
    this.connection = connection;
    this.patience = patience;
  }

  public static Libvirt connect(Path socket) throws IOException {
    return connect(socket, PATIENCE);
  }

  static Libvirt connect(Path socket, Duration patience) throws IOException {
    return logIn(socket, SocketChannel.open(UnixDomainSocketAddress.of(socket)), patience);
  }

  /** Takes over a channel that is connected to {@code socket}. */
  static Libvirt logIn(Path socket, SocketChannel channel, Duration patience) throws IOException {
    var libvirt = new Libvirt(socket, new RpcConnection(channel), patience);
    try {
      XdrReader ways = libvirt.call(Procedure.AUTH_LIST, new XdrWriter());
      if (ways.integer() > 0 && ways.integer() == AUTH_POLKIT) {
        libvirt.call(Procedure.AUTH_POLKIT, new XdrWriter());
      }
      // With no URI, the daemon opens its own hypervisor.
      libvirt.call(Procedure.OPEN, new XdrWriter().optional("").integer(0));
      return libvirt;
    } catch (IOException e) {
      libvirt.close();
      throw e;
    }
  }

  /** Why this host may move no guest, if so. A guest may still run under an earlier QEMU. */
  Optional<String> objection() throws IOException {
    long own = call(Procedure.LIBVIRT_VERSION, new XdrWriter()).hyper();
    if (own < LEAST_VERSION) {
      return Optional.of(
          "libvirt %d.%d, which is too old: moving a guest needs libvirt 9.0 or later"
              .formatted(own / 1_000_000, own / 1000 % 1000));
    }
    return qemuVersion().objection();
  }

  /** That of the QEMU which this host would start now. */
  QemuVersion qemuVersion() throws IOException {
    int qemu = (int) call(Procedure.QEMU_VERSION, new XdrWriter()).hyper();
    return new QemuVersion(qemu / 1_000_000, qemu / 1000 % 1000, qemu % 1000);
  }

  List<Domain> all() throws IOException {
    return list(0);
  }

  /** The domains that have a QEMU. */
  List<Domain> active() throws IOException {
    return list(LIST_ACTIVE);
  }

  /** The domains that have a stored definition. */
  List<Domain> stored() throws IOException {
    return list(LIST_PERSISTENT);
  }

  private List<Domain> list(int which) throws IOException {
    XdrReader reply = call(Procedure.LIST_DOMAINS, new XdrWriter().integer(1).integer(which));
    List<Domain> domains = new ArrayList<>();
    for (int left = reply.integer(); left > 0; left--) {
      domains.add(reply.domain());
    }
    return domains;
  }

  public Optional<Domain> find(String name) throws IOException {
    Optional<XdrReader> reply =
        unless(Refused.NO_DOMAIN, Procedure.LOOK_UP, new XdrWriter().string(name));
    return reply.isPresent() ? Optional.of(reply.get().domain()) : Optional.empty();
  }

  public State state(Domain domain) throws IOException {
    Optional<XdrReader> reply = unless(Refused.NO_DOMAIN, Procedure.STATE, on(domain).integer(0));
    if (reply.isEmpty()) {
      return State.OFF;
    }
    int state = reply.get().integer();
    int reason = reply.get().integer();
    // virDomainState, and for a paused domain, virDomainPausedReason.
    return switch (state) {
      case 1, 2 -> State.RUNNING;
      case 3 ->
          switch (reason) {
            case 2 -> State.MIGRATING;
            case 11 -> State.STARTING;
            case 14 -> State.STUCK;
            default -> State.PAUSED;
          };
      case 5 -> State.OFF;
      case 6 -> State.CRASHED;
      default -> State.HALTED;
    };
  }

  /** Whether it is paused by a client's order, or as the snapshot was that it was reverted to. */
  boolean isPausedByUser(Domain domain) throws IOException {
    XdrReader reply = call(Procedure.STATE, on(domain).integer(0));
    return reply.integer() == 3
        && Set.of(PAUSED_BY_USER, PAUSED_FROM_SNAPSHOT).contains(reply.integer());
  }

  /** Whether it runs only because libvirt has resumed it after a migration that failed. */
  boolean wasResumedByFailure(Domain domain) throws IOException {
    XdrReader reply = call(Procedure.STATE, on(domain).integer(0));
    return reply.integer() == 1 && reply.integer() == RUNNING_SINCE_FAILED_MIGRATION;
  }

  /**
   * Passes on those events of all QEMUs whose names match, in order. The listener must not wait for
   * a call on this client.
   */
  void subscribe(String pattern, BiConsumer<Domain, String> listener) throws IOException {
    connection.onEvent(packet -> {
      if (packet.is(Procedure.MONITOR_EVENT)) {
        XdrReader event = packet.reader();
        event.integer();
        listener.accept(event.domain(), event.string());
      }
    });
    XdrWriter allDomains = new XdrWriter().optional(null);
    call(
        Procedure.MONITOR_SUBSCRIBE,
        allDomains.optional("^(" + pattern + ")$").integer(BY_PATTERN));
  }

  Size size(Domain domain) throws IOException {
    XdrReader info = call(Procedure.INFO, on(domain));
    info.integer();
    long memoryKib = info.hyper();
    info.hyper();
    return new Size(memoryKib << 10, info.integer());
  }

  /** Its {@link #size}, less what its virtio-mem devices could plug in and have not. */
  long usedMemoryBytes(Domain domain) throws IOException {
    long bytes = size(domain).memoryBytes();
    for (Element device : Xml.children(Xml.child(Xml.parse(xml(domain, 0)), "devices"), "memory")) {
      if (device.getAttribute("model").equals("virtio-mem")) {
        Element target = Xml.child(device, "target");
        bytes -=
            bytes(target, "size") - Math.max(bytes(target, "current"), bytes(target, "requested"));
      }
    }
    return bytes;
  }

  /** libvirt prints every size in KiB. */
  private static long bytes(@Nullable Element parent, String name) {
    return Long.parseLong("0" + Xml.text(parent, name).strip()) << 10;
  }

  /**
   * How long its QEMU has owed libvirt an answer. This asks QEMU nothing. A QEMU that has ended
   * since the domain was listed owes none.
   */
  public Duration unansweredFor(Domain domain) throws IOException {
    if (!(unless(Refused.OPERATION_INVALID, Procedure.CONTROL_INFO, on(domain).integer(0))
            .orElse(null)
        instanceof XdrReader info)) {
      return Duration.ZERO;
    }
    boolean occupied = info.integer() == CONTROL_OCCUPIED;
    info.integer();
    return Duration.ofMillis(occupied ? info.hyper() : 0);
  }

  /** Whether a long job, such as a migration or a backup, keeps other changes out. */
  public boolean hasJob(Domain domain) throws IOException {
    return call(Procedure.JOB_INFO, on(domain)).integer() != 0;
  }

  /** Whether the domain's job is one that {@code virsh backup-begin} has begun. */
  boolean hasBackup(Domain domain) throws IOException {
    try {
      var _ = call(Procedure.BACKUP_XML, on(domain).integer(0));
      return true;
    } catch (Refused none) {
      return false;
    }
  }

  public String xml(Domain domain, int flags) throws IOException {
    return call(Procedure.XML, on(domain).integer(flags)).string();
  }

  Element pool(String name) throws IOException {
    return Xml.parse(
        call(Procedure.POOL_XML, lookUp(Procedure.POOL_LOOK_UP, name).integer(0)).string());
  }

  String volumePath(String pool, String name) throws IOException {
    XdrReader found =
        call(Procedure.VOLUME_LOOK_UP, lookUp(Procedure.POOL_LOOK_UP, pool).string(name));
    XdrWriter volume =
        new XdrWriter().string(found.string()).string(found.string()).string(found.string());
    return call(Procedure.VOLUME_PATH, volume).string();
  }

  boolean hasActiveNetwork(String name) throws IOException {
    return call(Procedure.NETWORK_IS_ACTIVE, lookUp(Procedure.NETWORK_LOOK_UP, name)).integer()
        != 0;
  }

  /** The name and UUID by which later calls refer to a pool or a network. */
  private XdrWriter lookUp(Procedure kind, String name) throws IOException {
    XdrReader found = call(kind, new XdrWriter().string(name));
    return new XdrWriter().string(found.string()).hyper(found.hyper()).hyper(found.hyper());
  }

  public Domain define(String xml) throws IOException {
    return call(Procedure.DEFINE, new XdrWriter().string(xml)).domain();
  }

  public boolean isStored(Domain domain) throws IOException {
    return call(Procedure.IS_PERSISTENT, on(domain)).integer() != 0;
  }

  /** Whether its next start would restore what {@code virsh managedsave} left. */
  boolean hasSavedImage(Domain domain) throws IOException {
    return call(Procedure.HAS_SAVED_IMAGE, on(domain).integer(0)).integer() != 0;
  }

  public void undefine(Domain domain) throws IOException {
    var _ = unless(Refused.NO_DOMAIN, Procedure.UNDEFINE, on(domain).integer(UNDEFINE_FLAGS));
  }

  public void start(Domain domain) throws IOException {
    call(Procedure.CREATE, on(domain).integer(0));
  }

  /** Kills its QEMU, and gives its files back to their first owner and label. */
  public void destroy(Domain domain) throws IOException {
    call(Procedure.DESTROY, on(domain));
  }

  public void startPaused(Domain domain) throws IOException {
    call(Procedure.CREATE, on(domain).integer(CREATE_PAUSED));
  }

  /** Leaves its stored definition, if it has one, as it is. */
  Domain createPaused(String xml) throws IOException {
    return call(Procedure.CREATE_FROM_XML, new XdrWriter().string(xml).integer(CREATE_PAUSED))
        .domain();
  }

  public void suspend(Domain domain) throws IOException {
    call(Procedure.SUSPEND, on(domain));
  }

  public void resume(Domain domain) throws IOException {
    call(Procedure.RESUME, on(domain));
  }

  byte[] peek(Domain domain, long address, int bytes) throws IOException {
    XdrWriter range = on(domain).hyper(address).integer(bytes).integer(MEMORY_PHYSICAL);
    return call(Procedure.MEMORY_PEEK, range).opaque();
  }

  /** The domain's monitor. Closing it closes this client. */
  public QemuCommands monitor(Domain domain) {
    var monitor = new DomainMonitor(this, domain);
    return images instanceof ImageDescriptions known ? known.guarded(monitor) : monitor;
  }

  /** See {@link ImageDescriptions#sparing}. */
  QemuCommands sparingMonitor(Domain domain) {
    return images instanceof ImageDescriptions known
        ? known.sparing(monitor(domain))
        : monitor(domain);
  }

  /** For the client of one guest, so that no step of a move can freeze it by a description. */
  void guardWith(ImageDescriptions ofItsGuest) {
    images = ofItsGuest;
  }

  @CanIgnoreReturnValue
  XdrReader call(Procedure procedure, XdrWriter arguments) throws IOException {
    return await(connection.send(procedure, arguments));
  }

  XdrReader await(CompletableFuture<Packet> reply) throws IOException {
    return connection.await(reply, patience);
  }

  /** A call that may be refused with this code, and then gives nothing. */
  Optional<XdrReader> unless(int code, Procedure procedure, XdrWriter arguments)
      throws IOException {
    try {
      return Optional.of(call(procedure, arguments));
    } catch (Refused e) {
      if (e.code != code) {
        throw e;
      }
      return Optional.empty();
    }
  }

  static XdrWriter on(Domain domain) {
    return new XdrWriter().domain(domain);
  }

  @Override
  public void close() {
    connection.close();
  }
}
