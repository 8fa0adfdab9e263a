package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import waves.agent.bare.QemuNote.Phase;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.RbdImage;
import waves.agent.disk.BootFiles;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.hypervisor.DrivenGuest;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Guest.State;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.NetworkCard;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.Claim;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.DiskRisks;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.Idle;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.MemoryRisks;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.OpenImages;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.PageSample;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuVersion;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.RunState;
import waves.agent.qemu.StorageProbe;
import waves.agent.qemu.SyncTimer;
import waves.agent.qemu.Watchdog;
import waves.agent.storage.Disk;
import waves.agent.storage.Tokens;
import waves.agent.storage.Volumes;

/** One VM on this host, across the QEMU processes that hold it in turn. */
final class QemuGuest implements DrivenGuest {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(30);

  /** The events of commands that a guest which has been sent would never feel. */
  private static final Set<String> ACTS = Set.of("RESUME", "RESET", "POWERDOWN", "SHUTDOWN");

  /**
   * A guest in a listing.
   *
   * @param thread the id of one of its QEMU's threads, or 0
   */
  record Sighting(Guest guest, long thread) {}

  private final String vm;
  private final QemuFolder folder;
  private final Volumes volumes;
  private final QemuDiskMoves diskMoves;
  private final MemoryRoom room;
  private final EmulatedGuests emulated;
  private final Monitor monitor;
  private final Pacing pacing = new Pacing();
  private final DiskRisks risks = new DiskRisks(false);
  private final ImageDescriptions images =
      new ImageDescriptions(StorageProbe::openFiles, () -> rbdImages().values());
  private final OpenImages openImages;
  private volatile @Nullable OutgoingMigration outgoing;
  private volatile @Nullable IncomingMigration incoming;
  private volatile @Nullable QemuCustody custody;
  private volatile @Nullable Sighting lastSeen;

  /** The latest sending, until it has been cleared up after. */
  private volatile @Nullable OutgoingMigration ended;

  /** The copy whose QEMU is being started, and may answer nothing until it has its memory. */
  private volatile @Nullable Guest starting;

  private volatile @Nullable Instant turnedAt;

  /** False once a cancel has seen QEMU idle, which spares the resume that follows from asking. */
  private volatile boolean maySend = true;

  /** As they were when that attempt began. */
  private volatile @Nullable GuestHardware hardware;

  private volatile long hardwareOf;

  /** The latest of {@link #ACTS} since the stop. */
  private volatile @Nullable String actInPause;

  /** What the source of the next arrival has said of its guest. */
  private volatile QemuDescription described =
      new QemuDescription(new OpenDisks(List.of()), List.of(), null);

  /** Why the guest was not executing when it was last described, or null if it was. */
  private volatile @Nullable Idle describedIdle;

  private volatile Tokens tokens;

  QemuGuest(
      String vm,
      QemuFolder folder,
      Volumes volumes,
      QemuDiskMoves diskMoves,
      MemoryRoom room,
      EmulatedGuests emulated,
      Claim claim) {
    this.room = room;
    this.emulated = emulated;
    this.diskMoves = diskMoves;
    this.volumes = volumes;
    tokens = new Tokens(volumes, List.of());
    openImages = new OpenImages(volumes::isVouched);
    this.vm = vm;
    this.folder = folder;
    monitor = new Monitor(vm, folder, claim, this::takeOver, this::heard);
  }

  /**
   * Ends the migration that an earlier connection began, which may be an earlier agent's. One that
   * somebody else began is left alone.
   */
  private void takeOver(Qmp qmp) throws IOException {
    var taken = new QemuCustody(vm, qmp);
    custody = taken;
    maySend = true;
    if (taken.isOfAnAttempt()) {
      Monitor.yank(qmp, Map.of("type", "migration"));
      endMigration(qmp);
      disarm(qmp);
      taken.endIdleSending();
    }
  }

  private QemuCustody custody(Qmp qmp) throws IOException {
    QemuCustody held = custody;
    if (held == null || !held.isOn(qmp)) {
      throw new IOException(monitor + " has closed its monitor");
    }
    return held;
  }

  Optional<Guest> describe() throws IOException {
    Guest expected = starting;
    if (expected != null) {
      return Optional.of(expected);
    }
    return ask(this::describe)
        .or(() ->
            PendingStart.read(folder, vm)
                .filter(PendingStart::isAwaited)
                .map(start -> new Guest(vm, State.RECEIVING, start.memoryBytes(), 0)));
  }

  private interface Question<T> {
    T put(Qmp qmp) throws IOException;
  }

  /** Empty if the VM has no QEMU here, or that ends meanwhile. */
  private <T> Optional<T> ask(Question<T> question) throws IOException {
    try {
      Qmp qmp = monitor.find();
      return qmp == null ? Optional.empty() : Optional.of(question.put(qmp));
    } catch (ForeignCopyException e) {
      throw e;
    } catch (IOException e) {
      if (monitor.isGone()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A QEMU that fails to answer in time is there all the same. */
  CompletableFuture<Optional<Sighting>> sight(Duration limit) {
    return CompletableFuture.supplyAsync(this::sight, Thread::startVirtualThread)
        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyAsync(
            _ -> mayListen() ? unreachable("its QEMU does not answer") : Optional.empty(),
            Thread::startVirtualThread);
  }

  boolean mayListen() {
    try {
      return monitor.listens();
    } catch (IOException busy) {
      return true;
    }
  }

  private Optional<Sighting> sight() {
    try {
      Optional<Guest> guest = describe();
      Question<Long> firstThread =
          qmp -> qmp.call("query-cpus-fast").path(0).path("thread-id").asLong();
      long thread = guest.isPresent() && starting == null ? ask(firstThread).orElse(0L) : 0;
      Optional<Sighting> seen = guest.map(found -> new Sighting(found, thread));
      lastSeen = seen.orElse(null);
      return seen;
    } catch (IOException e) {
      return unreachable(String.valueOf(e.getMessage()));
    }
  }

  private Optional<Sighting> unreachable(String why) {
    Sighting last = lastSeen;
    Guest was = last == null ? new Guest(vm, State.UNDRIVEN, 0, 0) : last.guest();
    return Optional.of(new Sighting(was.undriven(why), last == null ? 0 : last.thread()));
  }

  /** A guest that has just arrived is in its pause, so its QEMU is asked only whether it lives. */
  private Guest describe(Qmp qmp) throws IOException {
    IncomingMigration under = incoming;
    if (under != null
        && under.waitsAt(qmp)
        && custody(qmp).note().phase().holds()
        && RunState.of(qmp).equals("paused")) {
      return new Guest(vm, State.RECEIVED, under.memoryBytes, 0);
    }
    Guest guest = Facts.describe(vm, qmp, custody(qmp), risks, emulated, images.recent(qmp));
    return guest.state().isInService() && guest.obstacle().isEmpty()
        ? openImages
            .obstacle(images.layout(qmp), diskMoves.folders::isLocal)
            .map(guest::withObstacle)
            .orElse(guest)
        : guest;
  }

  @Override
  public List<String> addresses() throws IOException {
    return Facts.addresses(monitor.require());
  }

  @Override
  public List<NetworkCard> cards() throws IOException {
    return QemuNetworkCards.parse(monitor.require().human("info network"));
  }

  @Override
  public long sample(double windowS) throws IOException {
    Qmp qmp = requireInService();
    return custody(qmp).idleness() != null
        ? 0
        : pacing.sample(qmp, Facts.memoryBytes(qmp), windowS);
  }

  /** QEMU can only write them to a file, so the folder should be in memory. */
  @Override
  public GuestMonitoring.Pages samplePages(int mostBytes) throws IOException {
    Qmp qmp = requireInService();
    Path file = folder.file(vm, "pages-" + UUID.randomUUID());
    PageSample.Memory memory =
        (address, bytes) -> {
          try {
            qmp.call(
                "pmemsave", Map.of("val", address, "size", bytes, "filename", file.toString()));
            return Files.readAllBytes(file);
          } finally {
            Files.deleteIfExists(file);
          }
        };
    return PageSample.take(qmp, memory, mostBytes);
  }

  void expectSending(long attempt) throws IOException {
    if (hardware == null || hardwareOf != attempt) {
      images.requireStorageAnswers(monitor.require());
      hardware = GuestHardware.read(wary(monitor.require()));
      hardwareOf = attempt;
    }
  }

  Optional<QemuCommands> monitor() throws IOException {
    return ask(this::wary);
  }

  private QemuCommands wary(Qmp qmp) {
    return images.current(qmp);
  }

  ImageDescriptions images() {
    return images;
  }

  /** The login of one of the disks that {@link #opened} gives. */
  Optional<CephLogin> cephLogin(Disk disk) throws IOException {
    return Optional.ofNullable(rbdImages().get(disk.writable())).map(RbdImage::login);
  }

  private Map<Disk, RbdImage> rbdImages() throws IOException {
    Map<Disk, RbdImage> found = new HashMap<>();
    for (JsonNode node : images.lastNodes()) {
      if (FileNames.rbdImage(node).orElse(null) instanceof RbdImage image) {
        found.put(FileNames.disk(node).writable(), image);
      }
    }
    return found;
  }

  HostStorage.Opened opened() throws IOException {
    return OpenDisks.all(images.layout(monitor.require()));
  }

  waves.control.proto.Guest usedParts() throws IOException {
    Qmp qmp = monitor.require();
    return waves.control.proto.Guest.newBuilder()
        .putAllDedicated(room.count(vm, qmp).amounts())
        .setHasLocalState(BootFiles.mayHaveAny(qmp))
        .setProcessHash(Facts.processHash(qmp))
        .build();
  }

  QemuDescription description(int sideChannels) throws IOException {
    Qmp qmp = requireInService();
    requireNone(MemoryRisks.obstacle(qmp, _ -> false));
    requireNone(emulated.obstacle(qmp));
    images.requireStorageAnswers(qmp);
    requireNone(
        openImages.obstacleAtStart(wary(qmp), path -> diskMoves.isBeingFlattened(vm, path)));
    Idle idle = custody(qmp).idleness();
    if (idle != null) {
      requireNone(idle.obstacle(wary(qmp)));
    }
    describedIdle = idle;
    return QemuDescription.of(
        OpenDisks.read(wary(qmp), volumes, path -> diskMoves.isBeingFlattened(vm, path)),
        qmp,
        idle,
        pacing.multifd.offer(qmp, sideChannels, idle));
  }

  /** The listing on which the leader chose the guest may be older than its disks. */
  void requireMendableDisks() throws IOException {
    requireNone(risks.obstacle(wary(requireInService())));
  }

  private void requireNone(Optional<String> obstacle) throws IOException {
    if (obstacle.orElse(null) instanceof String why) {
      throw new IOException(vm + " cannot move: " + why);
    }
  }

  /** Returns the tokens that the source is to look for. */
  List<String> expect(QemuDescription source) throws IOException {
    var written = new Tokens(volumes, source.postscript());
    source.disks().drives().forEach(drive -> drive.images().forEach(written::expectSamePath));
    described = source;
    tokens = written;
    List<String> answer = new ArrayList<>(written.inHandshake());
    answer.addAll(Multifd.inHandshake(Multifd.channelsIn(source.postscript())));
    return answer;
  }

  void accept(List<String> answer) throws IOException {
    pacing.multifd.accept(answer);
  }

  void expectThrottle() {
    pacing.expectThrottle(true);
  }

  @Override
  public ReadableByteChannel send(long attempt) throws IOException {
    Qmp qmp = requireInService();
    if (!RunState.isSettled(qmp)) {
      throw new IOException(vm + " is already being migrated");
    }
    expectSending(attempt);
    images.outdate();
    Objects.requireNonNull(hardware).requireUnchanged(vm, images.guarded(qmp));
    disarm(qmp);
    Idle idle = custody(qmp).idleness();
    if (idle != describedIdle) {
      throw new IOException(vm + " was paused or resumed while its destination started");
    }
    maySend = true;
    custody(qmp).beginSending(attempt, idle);
    Path socket = streamSocket();
    long memoryBytes = Facts.memoryBytes(qmp);
    Watchdog watchdog = QemuWatchdog.of(folder, vm);
    OutgoingMigration.Launch launch =
        OutgoingMigration.launch(qmp, socket, pacing.multifd.channels());
    OutgoingMigration started =
        monitor.sender.hold(() ->
            idle != null
                ? OutgoingMigration.startIdle(qmp, socket, memoryBytes)
                : OutgoingMigration.start(
                    images.guarded(qmp), socket, launch, pacing, memoryBytes, watchdog));
    outgoing = started;
    return started;
  }

  @Override
  public void stopAndFinish() throws IOException {
    var ordered = new AtomicBoolean();
    try {
      OutgoingMigration copy = outgoing();
      Qmp qmp = requireInService();
      requireNone(openImages.obstacleAtStop());
      DiskLatches latches =
          DiskLatches.close(images.sparing(wary(qmp)), folder.file(vm, "latch"), false);
      Objects.requireNonNull(hardware).requireUnchanged(vm, qmp);
      copy.stop(() -> {
        custody(qmp).beginStop();
        actInPause = null;
        ordered.set(true);
        qmp.call(
            "stop"); // An idle guest's QEMU has stopped it for the final copy, and ignores this.
        if (copy.isOpen()) { // A block job that has just begun closes it.
          latches.deactivateDisks();
        }
      });
    } catch (IOException e) {
      throw ordered.get() ? e : new StopRefusedException(e);
    }
  }

  /** QEMU sends the events of all earlier commands before it answers this one's. */
  @Override
  public void requireUnchanged(long attempt) throws IOException {
    Qmp qmp = monitor.require();
    Objects.requireNonNull(hardware).requireUnchanged(vm, qmp);
    if (actInPause instanceof String event) {
      throw new IOException(
          "something else acted on %s in its pause: QEMU told of %s".formatted(vm, event));
    }
    outgoing().flash.requireAsSent();
  }

  OutgoingMigration outgoing() throws IOException {
    OutgoingMigration under = outgoing;
    if (under == null) {
      throw new IOException(vm + " is not being sent");
    }
    return under;
  }

  void throttle(double percent) throws IOException {
    pacing.throttle(outgoing(), percent);
  }

  /** Closing the stream comes first: QEMU answers nothing while a final copy is stuck. */
  @Override
  public void cancel() throws IOException {
    pacing.expectThrottle(false);
    closeOutgoing();
    if (ended instanceof OutgoingMigration copy) {
      monitor.await(SETTLE_LIMIT, "end its stream", copy::isOver);
    }
    Qmp qmp = monitor.find();
    if (qmp != null && maySend && custody(qmp).isOfAnAttempt()) {
      endMigration(qmp);
      disarm(qmp);
      custody(qmp).endIdleSending();
    }
    maySend = false;
  }

  private void endMigration(Qmp qmp) throws IOException {
    if (!RunState.isSettled(qmp) && !RunState.of(qmp).equals("inmigrate")) {
      qmp.call("migrate_cancel");
      monitor.await(SETTLE_LIMIT, "end its migration", () -> RunState.isSettled(qmp));
    }
  }

  /**
   * The capability stays on until the {@link SyncTimer} is known to be gone. That timer stands
   * still with the guest, so one that the attempt has stopped is resumed first.
   */
  private void disarm(Qmp qmp) throws IOException {
    Phase phase = custody(qmp).note().phase();
    if (phase != Phase.SENDING && phase != Phase.KEPT) {
      return;
    }
    OutgoingMigration copy = ended;
    if (copy != null && copy.canThrottle()) {
      monitor.await(SETTLE_LIMIT, "end its stream", copy::isOver);
      copy.disarm(qmp);
    } else if (Capabilities.isOn(qmp, OutgoingMigration.AUTO_CONVERGE)) {
      SyncTimer.disarm(qmp, streamSocket());
    }
    ended = null;
  }

  WritableByteChannel receive(Path start, long attempt, long memoryBytes) throws IOException {
    starting = new Guest(vm, State.RECEIVING, memoryBytes, 0);
    try {
      return receiveThrough(new Starter(start, folder, vm, attempt, memoryBytes), start, attempt);
    } finally {
      starting = null;
    }
  }

  private IncomingMigration receiveThrough(Starter starter, Path start, long attempt)
      throws IOException {
    try {
      starter.awaitAnswering(monitor);
      Qmp qmp = monitor.require();
      described.requireOwnMemory(vm, qmp);
      if (!RunState.isEmpty(qmp)) {
        throw new IOException(start + " did not give QEMU all of its options");
      }
      custody(qmp).beginReceiving(attempt, described.idle());
      PendingStart.forget(folder, vm);
      monitor.requireFitToMigrate();
      if (described.idle() instanceof Idle idle) {
        idle.requireFit(vm, QemuVersion.of(qmp.call("query-version")));
      }
      room.admit(vm, qmp);
      diskMoves.requireOpened(attempt, qmp);
      OpenDisks.read(qmp, volumes, _ -> false)
          .requireSameAs(described.disks(), diskMoves.arriving(attempt), vm, tokens);
      var begun =
          new IncomingMigration(
              monitor,
              qmp,
              starter.log(),
              Facts.memoryBytes(qmp),
              Multifd.channelsIn(described.postscript()));
      begun.bootFiles.requireStorable(vm, diskMoves.waivers);
      incoming = begun;
      begun.open(streamSocket());
      return begun;
    } catch (IOException e) {
      starter.end(monitor);
      throw e;
    }
  }

  void awaitFullState() throws IOException {
    IncomingMigration under = incoming;
    if (under == null) {
      throw new IOException(vm + " is not being received");
    }
    under.awaitFullState();
    if (described.idle() != null) {
      Idle.requireResumable(monitor.require());
      DiskLatches.fence(monitor.require()); // Its owner could take this copy for the paused guest.
    }
  }

  /**
   * What its start program brings is the attempt's before it has its note, and even before it runs.
   */
  @Override
  public boolean owns(long attempt) throws IOException {
    Optional<PendingStart> start = pendingStart(attempt);
    return ask(qmp -> custody(qmp).isOf(attempt) || isEmptyFor(attempt, qmp))
        .orElse(start.filter(PendingStart::isAwaited).isPresent());
  }

  /**
   * It holds no guest, and is no other attempt's. Earlier releases left no sign of their starts.
   */
  private boolean isEmptyFor(long attempt, Qmp qmp) throws IOException {
    boolean noOthers =
        PendingStart.read(folder, vm)
            .map(start -> start.attempt() == attempt)
            .orElse(custody(qmp).note().phase() == Phase.SETTLED);
    return noOthers && RunState.isEmpty(qmp);
  }

  private Optional<PendingStart> pendingStart(long attempt) {
    return PendingStart.read(folder, vm).filter(start -> start.attempt() == attempt);
  }

  /** Given to a QEMU that is still receiving, {@code cont} would run the guest on its arrival. */
  @Override
  public void resume(long attempt) throws IOException {
    Qmp qmp = monitor.require();
    QemuCustody held = custody(qmp);
    held.require(attempt);
    IncomingMigration under = incoming;
    if (under != null && under.waitsAt(qmp)) {
      under.bootFiles.requireTpms();
      held.resume(under.isFirstResume());
      BootFiles.sync(qmp);
    } else if (held.note().phase().isAtSource()) {
      cancel();
      held.resume(false);
      disarm(qmp);
    } else if (RunState.of(qmp).equals("inmigrate")) {
      throw new IOException(vm + " has not fully arrived");
    } else {
      held.resume(false);
      BootFiles.sync(qmp);
    }
  }

  @Override
  public void pause(long attempt) throws IOException {
    QemuCustody held = custody(monitor.require());
    held.require(attempt);
    held.pause();
  }

  /** The proof goes with the QEMU. */
  boolean neverResumed(long attempt) throws IOException {
    return ask(qmp ->
            custody(qmp).isOf(attempt)
                && !RunState.isLive(RunState.of(qmp))
                && custody(qmp).note().phase() == Phase.RECEIVING)
        .orElse(false);
  }

  void settle(long attempt) throws IOException {
    var _ =
        ask(qmp -> {
          if (custody(qmp).isOf(attempt)) {
            disarm(qmp);
          }
          if (custody(qmp).note().isOf(attempt)) {
            if (custody(qmp).note().phase() == Phase.ARRIVED) {
              BootFiles.sync(qmp); // The agent that resumed it may not have come so far.
            }
            custody(qmp).settle();
          }
          return true;
        });
    dropPendingStart(attempt);
  }

  @Override
  public Optional<Instant> turnedAt() {
    return Optional.ofNullable(turnedAt);
  }

  /** A QEMU that the attempt's start program has yet to bring is waited for. */
  private void dropPendingStart(long attempt) throws IOException {
    if (pendingStart(attempt).orElse(null) instanceof PendingStart start) {
      start.await(monitor);
      var _ = ask(qmp -> RunState.isEmpty(qmp) && quit(qmp));
      start.endProgram();
      PendingStart.forget(folder, vm);
    }
  }

  @Override
  public void destroy(long attempt) throws IOException {
    dropPendingStart(attempt);
    var _ =
        ask(qmp -> {
          if (isEmptyFor(attempt, qmp)) {
            return quit(qmp);
          }
          custody(qmp).require(attempt);
          closeOutgoing();
          if (RunState.isLive(RunState.of(qmp)) || custody(qmp).idleness() != null) {
            throw new ForeignCopyException(vm + " is in its owner's hands here");
          } else if (custody(qmp).note().arrivedUnnoted()) {
            throw new ForeignCopyException(vm + " has run here since some earlier move");
          }
          return quit(qmp);
        });
    incoming = null;
    ended = null;
  }

  private boolean quit(Qmp qmp) throws IOException {
    qmp.call("quit");
    monitor.await(SETTLE_LIMIT, "quit", () -> !monitor.listens());
    return true;
  }

  void detach() {
    closeOutgoing();
    IncomingMigration under = incoming;
    if (under != null) {
      under.close();
    }
    monitor.close();
  }

  private void heard(JsonNode event) {
    if (ACTS.contains(event.path("event").asText())) {
      actInPause = event.path("event").asText();
    }
    if (event.path("event").asText().matches("DEVICE_DELETED|DEVICE_TRAY_MOVED")) {
      images.forget();
    }
    if (Qmp.isTurn(event)) {
      turnedAt = Qmp.timeOf(event);
    }
    if (event.path("event").asText().equals("RESUME") && custody instanceof QemuCustody held) {
      held.heardResume();
      diskMoves.spareSnapshots(vm); // So `savevm` ends.
    }
    if (outgoing instanceof OutgoingMigration copy) {
      copy.heard(event);
    }
    IncomingMigration under = incoming;
    if (under != null) {
      under.heard(event);
    }
  }

  private void closeOutgoing() {
    OutgoingMigration under = outgoing;
    outgoing = null;
    if (under != null) {
      ended = under;
      under.close();
    }
  }

  /** Returns the monitor of a guest that runs or is {@link Idle}. */
  private Qmp requireInService() throws IOException {
    Qmp qmp = monitor.requireFitToMigrate();
    if (custody(qmp).idleness() == null) {
      RunState.requireRunning(vm, qmp);
    }
    return qmp;
  }

  private Path streamSocket() throws IOException {
    Path socket = folder.file(vm, "stream");
    Files.deleteIfExists(socket);
    return socket;
  }
}
