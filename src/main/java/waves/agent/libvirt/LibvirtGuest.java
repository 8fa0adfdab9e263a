package waves.agent.libvirt;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.RbdImage;
import waves.agent.disk.Belonging;
import waves.agent.disk.BootFiles;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.hypervisor.DrivenGuest;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.LateEdits;
import waves.agent.hypervisor.NetworkCard;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskRisks;
import waves.agent.qemu.Disks;
import waves.agent.qemu.FlashWatch;
import waves.agent.qemu.Idle;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.MemoryRisks;
import waves.agent.qemu.OpenImages;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.PageSample;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuFeatures;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.RunState;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.agent.storage.Tokens;

/**
 * One VM on this host. It has a connection of its own, since libvirt ties a migration to one, and
 * serves only five calls of a connection at a time.
 */
final class LibvirtGuest implements DrivenGuest, DomainMover.Moving {
  /** Those of QEMU's events that it must hear. */
  static final String EVENTS =
      String.join(
          "|",
          "STOP|RESUME|RESET|POWERDOWN",
          OutgoingMigration.JOB_EVENT,
          FlashWatch.EVENT,
          LiveDeparture.CAUSES);

  private static final Logger LOG = LoggerFactory.getLogger(LibvirtGuest.class);
  static final Duration HUNG_AFTER = Duration.ofSeconds(5);

  private static final Duration ORPHAN_ENDS = Duration.ofSeconds(10);

  final Pacing pacing = new Pacing();

  private final DiskRisks risks = new DiskRisks(true);
  private final ImageDescriptions images =
      new ImageDescriptions(_ -> imageFiles(), () -> rbdImages(0).values());
  private final OpenImages openImages;
  private final String vm;
  private final Attachment attachment;
  private final QemuDiskMoves diskMoves;
  private final Notes notes;
  private final PowerButton button;

  /** Keeps a listing's dry run from waiting behind this agent's own job. */
  private final ReentrantLock jobs = new ReentrantLock();

  /** All that libvirt's last dry run depended on, if it passed. It is guarded by {@link #jobs}. */
  private List<Object> passedDryRun = List.of();

  private @Nullable Libvirt client;
  private boolean clientUsed;
  private DomainDescription.@Nullable Answer answer;
  private List<String> destinationsNvram = List.of();

  /** No job keeps a resize out while the destination starts. */
  private volatile @Nullable Map<String, Long> describedSizes;

  /** Why the guest was not executing when it was described, or null if it was. */
  private volatile @Nullable Idle describedIdle;

  /** The stored definition as it was described, the files that move, and all their names. */
  private volatile String describedXml = "";

  private volatile DomainSnapshots describedSnapshots = DomainSnapshots.NONE;
  private volatile Set<String> copied = Set.of();
  private volatile List<Belonging> carried = List.of();
  private volatile Set<Disk> leftBehind = Set.of();

  private volatile @Nullable Departure departure;
  private @Nullable Departure ended;
  private volatile @Nullable Arrival arrival;
  private volatile @Nullable Reception latestReception;
  private volatile @Nullable Landing landing;
  private volatile Fitting fitting = new Fitting(List.of(), Map.of());
  private volatile Relocation relocation = Relocation.NONE;
  private volatile boolean preparing;

  /** The latest attempt whose copy this agent has dropped, and which so did not die by itself. */
  private long dropped;

  /** The attempt that this agent has prepared, if it has heard of no start or resume since. */
  private volatile long neverResumedIn;

  private volatile Map<Domain, List<String>> memoryPaths = Map.of();
  private volatile @Nullable Instant turnedAt;

  LibvirtGuest(String vm, Attachment attachment, QemuDiskMoves diskMoves) {
    this.diskMoves = diskMoves;
    this.vm = vm;
    this.attachment = attachment;
    notes = attachment.notes;
    openImages = new OpenImages(attachment.volumes::isVouched);
    button = new PowerButton(notes.file(vm, "button"));
  }

  /** It is called on the daemon's connection, and makes no call. */
  void heard(Domain domain, String event) {
    if (departure instanceof Departure under) {
      under.heard(event);
    }
    if (event.equals("RESUME")) {
      neverResumedIn = 0;
      Thread.startVirtualThread(this::noteForeignStart);
    }
    try {
      button.heard(domain, event);
    } catch (IOException e) {
      LOG.warn("cannot note an event vm={} event={} cause=\"{}\"", vm, event, e.toString());
    }
  }

  /** It looks before it takes the lock, which would cost a listing its dry run. */
  void noteForeignStart() {
    try {
      if (custody().startedByOthers().isEmpty()) {
        return;
      }
      jobs.lock();
      try {
        if (custody().startedByOthers().orElse(null) instanceof Domain domain) {
          new DefinitionMover(client()).noteStarted(domain);
        }
      } finally {
        jobs.unlock();
      }
    } catch (IOException e) {
      LOG.debug("cannot tell who has started {}", vm, e);
    }
  }

  /** For a guest that ran before this agent heard its events. */
  void catchUp(QemuProcess qemu) {
    try {
      if (attachment.daemon.find(vm).orElse(null) instanceof Domain domain) {
        button.catchUp(domain, qemu);
      }
    } catch (IOException | InvalidPathException e) {
      LOG.debug("cannot tell whether {} is to reboot", vm, e);
    }
  }

  /** It does not wait for the log, since the operator may boot a guest that is in doubt. */
  void finishNvram() {
    try {
      if (client().find(vm).orElse(null) instanceof Domain domain) {
        attachment.nvramFiles.finishArrival(domain, client());
      }
    } catch (IOException e) {
      LOG.warn("cannot write the NVRAM of vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  /**
   * For an agent that is told to end, whose unfinished copies end with it. Its host may be shutting
   * down, and {@code libvirt-guests} would then start the copy's definition at the next boot.
   */
  void dropUnconfirmed() {
    try {
      if (arrival instanceof Arrival under
          && under.giveUp()
          && notes.read(vm).filter(DomainNote::neverRan).orElse(null) instanceof DomainNote note) {
        destroy(note.attempt());
        if (client().find(vm).orElse(null) instanceof Domain domain) {
          new DefinitionMover(client())
              .drop(domain, note.attempt(), Ending.TURNED_BACK, keeper(note.attempt()));
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot drop the unfinished copy of vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  void daemonDied() {
    try {
      if (departure instanceof Departure under) {
        under.noteSuspension();
      }
    } catch (IOException e) {
      LOG.warn("cannot note that it was suspended vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  /** It does not wait for the log. If it fails, the attempt's end does the same. */
  void suspendAgain(long attempt) {
    try {
      if (ownCopy(attempt) instanceof Domain domain) {
        custody().suspendAgain(domain, attempt);
      }
    } catch (IOException e) {
      LOG.debug("cannot suspend {} again", vm, e);
    }
  }

  Optional<Guest> inspect() throws IOException {
    Domain domain = active();
    State state = state(domain);
    if (domain == null || state == State.OFF) {
      return Optional.empty();
    }
    Libvirt.Size size;
    try {
      size = client().size(domain);
    } catch (Refused e) {
      if (state(domain) != State.OFF) {
        throw e;
      }
      return Optional.empty();
    }
    Guest.State found = classify(domain, state);
    return Optional.of(
        new Guest(vm, found, size.memoryBytes(), found.isInService() ? size.vcpus() : 0)
            .withUuid(domain.uuid().toString()));
  }

  private Guest.State classify(Domain domain, State state) throws IOException {
    Arrival under = arrival;
    if (state == State.RUNNING) {
      return Guest.State.RUNNING;
    }
    DomainNote note = notes.read(vm).filter(DomainNote::neverRan).orElse(null);
    if (note == null || !custody().owns(domain, note.attempt())) {
      return idleGuests().classify(domain);
    }
    boolean whole = !state.isUnfinished() || (under != null && under.isWhole());
    return whole && !preparing ? Guest.State.RECEIVED : Guest.State.RECEIVING;
  }

  /** Its state, with all that can be told beforehand against a live move. */
  Optional<Guest> examine(Optional<String> hostObjection) throws IOException {
    Guest guest = inspect().orElse(null);
    if (guest != null
        && guest.state() == Guest.State.STOPPED
        && active() instanceof Domain domain) {
      return Optional.of(guest.withObstacle(idleGuests().obstacle(domain)));
    } else if (guest == null || !guest.state().isInService()) {
      return Optional.ofNullable(guest);
    }
    if (departure == null
        && active() instanceof Domain domain
        && client().unansweredFor(domain).compareTo(HUNG_AFTER) > 0) {
      return Optional.of(guest.undriven("its QEMU does not answer"));
    }
    String obstacle = hostObjection.isPresent() ? "it is under " + hostObjection.get() : dryRun();
    return Optional.of(withUsedMemory(guest).withObstacle(obstacle));
  }

  /** Only for a guest that runs: libvirt holds back the definition of one that is arriving. */
  private Guest withUsedMemory(Guest guest) {
    try {
      return active() instanceof Domain domain
          ? guest.withMemory(client().usedMemoryBytes(domain))
          : guest;
    } catch (IOException endedMeanwhile) {
      return guest;
    }
  }

  private String dryRun() throws IOException {
    if (!jobs.tryLock()) {
      return "";
    }
    try {
      Domain domain = active();
      if (domain == null || departure != null) {
        return "";
      } else if (client().hasJob(domain)) {
        return "libvirt is busy with another job on it";
      }
      QemuCommands qmp = client().monitor(domain);
      requireLibvirtAllows(domain, qmp);
      idleGuests().noteRunning(domain);
      Optional<String> standing = stateObstacle(domain, idleness(domain));
      standing = standing.isPresent() ? standing : objection(domain).map("it is under "::concat);
      standing = standing.isPresent() ? standing : button.obstacle(domain);
      standing = standing.isPresent() ? standing : memoryRisk(domain);
      standing = standing.isPresent() ? standing : snapshotObstacle(domain);
      standing =
          standing.isPresent()
              ? standing
              : sharedFiles(domain, diskMoves.folders::isLocal).obstacle();
      standing = standing.isPresent() ? standing : unopenedDisk(domain, null);
      standing =
          standing.isPresent()
              ? standing
              : sharedFiles(domain, path -> diskMoves.folders.storeOf(path).isPresent())
                  .undeclared();
      standing =
          standing.isPresent()
              ? standing
              : openImages.obstacle(images.layout(qmp), diskMoves.folders::isLocal);
      return standing.isPresent() ? standing.get() : risks.obstacle(images.recent(qmp)).orElse("");
    } catch (Refused e) {
      return String.valueOf(e.getMessage());
    } catch (StorageProbe.Stalled e) {
      return e.reason();
    } finally {
      jobs.unlock();
    }
  }

  /**
   * libvirt's dry run has QEMU describe every disk, which freezes the guest if storage stalls. So a
   * pass stands until something changes that libvirt looks at.
   */
  private void requireLibvirtAllows(Domain domain, QemuCommands qmp) throws IOException {
    boolean unshared = hasMovableDisks(domain);
    List<Object> inputs =
        List.of(
            unshared,
            client().xml(domain, 0).replaceFirst("<currentMemory .*", ""), // A balloon changes it.
            client().call(Procedure.COUNT_SNAPSHOTS, Libvirt.on(domain).integer(0)).integer(),
            ImageDescriptions.graphOf(qmp),
            qmp.call("query-migrate").path("blocked-reasons"));
    if (!inputs.equals(passedDryRun)) {
      images.requireStorageAnswers(qmp);
      var _ = new Phases(client()).dryRun(domain, unshared, "");
      passedDryRun = inputs;
    }
  }

  @Override
  public List<String> addresses() throws IOException {
    Domain domain = active();
    if (domain == null) {
      return List.of();
    }
    Element devices = Xml.child(Xml.parse(client().xml(domain, 0)), "devices");
    return Xml.children(devices, "interface").stream()
        .flatMap(card -> Xml.children(card, "mac").stream())
        .map(mac -> mac.getAttribute("address"))
        .toList();
  }

  @Override
  public List<NetworkCard> cards() throws IOException {
    Domain domain = active();
    if (domain == null) {
      throw new IOException(vm + " is not here");
    }
    return DomainNetworkCards.plugged(Xml.parse(client().xml(domain, 0)));
  }

  waves.control.proto.Guest usedParts() throws IOException {
    return DomainUses.parts(
        attachment.host(client()), active() == null ? defined() : requireInService());
  }

  List<Disk> disks() throws IOException {
    return active() instanceof Domain domain
        ? DomainUses.disksOf(Xml.parse(client().xml(domain, 0)), client())
        : List.of();
  }

  HostStorage.Opened opened() throws IOException {
    return DomainUses.opened(client(), defined(), this::memoryPaths);
  }

  /** libvirt chooses them. A QEMU is asked only once, since it may not answer later. */
  private List<String> memoryPaths(Domain domain) throws IOException {
    List<String> paths = memoryPaths.get(domain);
    if (paths == null) {
      paths = MemoryBackend.paths(client().monitor(domain));
      memoryPaths = Map.of(domain, paths);
    }
    return paths;
  }

  @Override
  public long sample(double windowS) throws IOException {
    Domain domain = requireInService();
    return idleness(domain) != null
        ? 0
        : pacing.sample(client().monitor(domain), client().usedMemoryBytes(domain), windowS);
  }

  @Override
  public GuestMonitoring.Pages samplePages(int mostBytes) throws IOException {
    Domain domain = requireInService();
    return PageSample.take(
        client().monitor(domain),
        (address, bytes) -> client().peek(domain, address, bytes),
        mostBytes);
  }

  DomainDescription describe() throws IOException {
    Domain domain = requireInService();
    // The copy of an agent that has just died lasts until its keeper has looked at the guest.
    awaitEndOfJob(domain);
    requireFit(objection(domain));
    images.requireStorageAnswers(client().monitor(domain));
    Idle idle = idleness(domain);
    requireNone(stateObstacle(domain, idle));
    describedIdle = idle;
    risks.forget();
    requireNone(risks.obstacle(wary(domain)));
    requireNone(
        openImages.obstacleAtStart(wary(domain), path -> diskMoves.isBeingFlattened(vm, path)));
    describedSizes = diskSizes(domain);
    requireNone(button.obstacle(domain));
    requireNone(memoryRisk(domain));
    requireNone(snapshotObstacle(domain));
    carried = diskMoves.leavingFiles(vm);
    SharedFiles files =
        sharedFiles(domain, path -> diskMoves.isBeingFlattened(vm, path) || isCarried(path));
    requireNone(files.obstacle());
    requireNone(files.undeclared().map(why -> "its source's " + why));
    requireNone(unopenedDisk(domain, carried));
    Definition stored = new DefinitionMover(client()).read(domain);
    describedSnapshots = stored.snapshotsOrNone();
    describedXml = stored.xml();
    List<Relocation.Chain> chains = Relocation.Chain.all(domain, client(), diskMoves.folders);
    copied =
        chains.stream()
            .map(Relocation.Chain::path)
            .filter(path -> diskMoves.isBeingFlattened(vm, path))
            .collect(toSet());
    leftBehind = Relocation.leftBehind(chains, copied, domain, client());
    if (Offer.isNeededFor(Xml.parse(client().xml(domain, 0)))) {
      attachment.offers.of(vm).requireTaken(vm, /* cold= */ false);
    }
    String offered = attachment.offers.of(vm).xml();
    boolean unshared = hasMovableDisks(domain);
    images.requireStorageAnswers(client().monitor(domain)); // libvirt has the images described.
    return new DomainDescription(
        new Phases(client()).dryRun(domain, unshared, offered),
        Cpu.of(client(), domain),
        stored.as(offered),
        new Needs(attachment.host(client()), domain, carried)
            .knownToTheSource(leftBehind, files, offered),
        chains,
        idle);
  }

  List<OptionRom> optionRoms() throws IOException {
    Domain domain = requireInService();
    return OptionRom.of(Xml.parse(client().xml(domain, 0)), client().monitor(domain));
  }

  private Optional<String> memoryRisk(Domain domain) throws IOException {
    QemuCommands qmp = client().monitor(domain);
    Optional<String> risk = MemoryRisks.obstacle(qmp, attachment.host(client()).places()::isShared);
    return risk.isPresent() ? risk : attachment.emulated.obstacle(qmp);
  }

  private Optional<String> snapshotObstacle(Domain domain) throws IOException {
    return DomainSnapshots.exist(client(), domain)
        ? DomainSnapshots.read(client(), domain)
            .obstacle(attachment.host(client()).places()::isShared)
        : Optional.empty();
  }

  private SharedFiles sharedFiles(Domain domain, Predicate<String> copied) throws IOException {
    return SharedFiles.of(attachment.host(client()), domain, copied);
  }

  /** {@code going} is the files that go with the guest, or null for all that could. */
  private Optional<String> unopenedDisk(Domain domain, @Nullable List<Belonging> going)
      throws IOException {
    List<Disk> unopened = Relocation.unopened(domain, client(), diskMoves.folders);
    List<Belonging> files = going != null || unopened.isEmpty() ? going : diskMoves.belongings(vm);
    return unopened.stream()
        .filter(disk -> requireNonNull(files).stream().noneMatch(file -> file.isNamed(disk.name())))
        .findFirst()
        .map(disk ->
            "its local disk %s is only in its stored definition, and cannot be copied. Give it"
                    .formatted(disk.name())
                + " `virsh attach-disk --live` or `virsh detach-disk --config`");
  }

  private boolean isCarried(String path) {
    return carried.stream().anyMatch(file -> file.isNamed(path));
  }

  private boolean hasMovableDisks(Domain domain) throws IOException {
    return !diskMoves.folders.stores().isEmpty()
        && Relocation.Chain.all(domain, client(), diskMoves.folders).stream()
            .anyMatch(chain -> chain.isIn(diskMoves.folders));
  }

  boolean isShutOff() throws IOException {
    return client().find(vm).filter(domain -> !domain.isActive()).isPresent();
  }

  /** Nova writes a new definition at every hard reboot, with the paths that the old one had. */
  boolean mayRename() throws IOException {
    return client().find(vm).orElse(null) instanceof Domain domain
        && !Offer.isNeededFor(Xml.parse(client().xml(domain, 0)));
  }

  boolean hasItsBackingImages() throws IOException {
    return active() instanceof Domain domain
        && openImages.obstacleOnceIdle(images.layout(client().monitor(domain))).isEmpty();
  }

  List<Belonging> belongings(Set<String> unflattenable) throws IOException {
    return client().find(vm).orElse(null) instanceof Domain domain
        ? Belongings.of(attachment.host(client()), domain, unflattenable)
        : List.of();
  }

  Optional<QemuCommands> monitor() throws IOException {
    return active() instanceof Domain domain ? Optional.of(wary(domain)) : Optional.empty();
  }

  private QemuCommands wary(Domain domain) throws IOException {
    return images.current(client().monitor(domain));
  }

  ImageDescriptions images() {
    return images;
  }

  /** The login of one of the disks that {@link #opened} gives. */
  Optional<CephLogin> cephLogin(Disk disk) throws IOException {
    Map<Disk, RbdImage> all = new HashMap<>();
    if (client().find(vm).orElse(null) instanceof Domain domain
        && SavedDisks.definition(client(), domain).orElse(null) instanceof Element saved) {
      all.putAll(new RbdDisks(client()).of(saved));
    }
    all.putAll(rbdImages(Libvirt.XML_INACTIVE));
    all.putAll(rbdImages(0));
    return Optional.ofNullable(all.get(disk.writable())).map(RbdImage::login);
  }

  private Map<Disk, RbdImage> rbdImages(int xmlFlags) throws IOException {
    return client().find(vm).orElse(null) instanceof Domain domain
        ? new RbdDisks(client()).of(Xml.parse(client().xml(domain, xmlFlags)))
        : new HashMap<>();
  }

  private List<Path> imageFiles() throws IOException {
    return active() instanceof Domain domain
        ? DomainDisks.of(Xml.parse(client().xml(domain, 0))).stream()
            .filter(disk -> disk.hasPath() && disk.name().startsWith("/"))
            .map(disk -> RealPath.parse(disk.name()))
            .toList()
        : List.of();
  }

  private Map<String, Long> diskSizes(Domain domain) throws IOException {
    return Disks.sizes(wary(domain).call("query-block"));
  }

  void closeIfUnplugged(List<String> nodes) throws IOException {
    if (active() instanceof Domain domain) {
      QemuCommands qmp = client().monitor(domain);
      var unplugged = new UnpluggedImages(qmp, new BlockGraph(qmp), client().xml(domain, 0));
      for (String node : nodes) {
        unplugged.close(node);
      }
    }
  }

  /** Follows {@link #describe}. */
  List<String> offerMultifd(int channels) throws IOException {
    return pacing.multifd.offer(client().monitor(requireInService()), channels, describedIdle);
  }

  /** {@code nvram} is what {@link #arrivingNvram} said at the destination. */
  void accept(DomainDescription.Answer given, List<String> nvram) {
    destinationsNvram = nvram;
    answer = given;
  }

  @Override
  public ReadableByteChannel send(long attempt) throws IOException {
    DomainDescription.Answer given = answer;
    answer = null;
    if (given == null || departure != null) {
      throw new IOException("no destination waits for " + vm);
    }
    jobs.lock();
    try {
      Domain domain = requireInService();
      Libvirt libvirt = client();
      if (!destinationsNvram.isEmpty()) {
        attachment.nvramFiles.expectDeparture(
            domain, attempt, attachment.host(libvirt), destinationsNvram);
      }
      Idle idle = idleness(domain);
      if (idle != describedIdle) {
        throw new IOException(vm + " was paused or resumed while its destination started");
      }
      custody().depart(domain, attempt, idle);
      try {
        String offered = attachment.offers.of(vm).xml();
        var phases = new Phases(libvirt);
        boolean unshared = hasMovableDisks(domain);
        // Should a snapshot have been taken since, Begin refuses the guest.
        boolean begins = idle == null && describedSnapshots.records().isEmpty();
        images.requireStorageAnswers(libvirt.monitor(domain));
        String live =
            (begins
                    ? phases.begin(domain, unshared, offered)
                    : phases.dryRun(domain, unshared, offered))
                .xml();
        images.describedByLibvirt();
        if ((describedSizes != null && !diskSizes(domain).equals(describedSizes))
            || !DomainDescription.liveDigest(live).equals(given.digest())
            || !DomainSnapshots.read(libvirt, domain).equals(describedSnapshots)) {
          throw new IOException(vm + " was changed while its destination started");
        }

        if (idle == null) {
          // Its owner may have suspended it just before the job began to hold that back.
          RunState.requireRunning(vm, libvirt.monitor(domain));
        } else if (idle == Idle.ASLEEP) {
          Idle.keepFromWaking(libvirt.monitor(domain));
        }
        Departure begun =
            idle == null
                ? new LiveDeparture(
                    libvirt, domain, attempt, live, begins, given.cookie(), attachment, pacing)
                : new IdleDeparture(libvirt, domain, attempt, attachment);
        departure = begun;
        return begun;
      } catch (IOException e) {
        libvirt.close(); // That ends the job, which a listing would take for an obstacle.
        awaitEndOfJob(domain);
        throw e;
      }
    } finally {
      jobs.unlock();
    }
  }

  /** libvirt ends the job of a client that has hung up only some time later. */
  private void awaitEndOfJob(Domain domain) {
    try {
      var _ = Polling.holdsWithin(ORPHAN_ENDS, () -> !client().hasJob(domain));
    } catch (IOException e) {
      LOG.debug("cannot tell whether the job on {} has ended", vm, e);
    }
  }

  boolean isAtRest() throws IOException {
    return departure == null
        && active() instanceof Domain domain
        && (state(domain) == State.RUNNING || idleGuests().classify(domain) == Guest.State.PAUSED);
  }

  Departure departure() throws IOException {
    Departure under = departure;
    if (under == null) {
      throw new IOException(vm + " is not being sent");
    }
    return under;
  }

  @Override
  public void stopAndFinish() throws IOException {
    Departure under = departure;
    try {
      requireNone(button.obstacle(departure().domain));
      requireNone(openImages.obstacleAtStop());
      turnedAt = departure().stopAndFinish();
    } catch (IOException e) {
      throw under != null && under.hasStopped() ? e : new StopRefusedException(e);
    }
  }

  @Override
  public void requireUnchanged(long attempt) throws IOException {
    Domain domain = departure().domain;
    departure().requireUnchanged();
    requireNone(button.obstacle(domain));
    if (!copied.isEmpty()
        && !departure().handedOver().xml().equals(describedXml)
        && !leftBehind.containsAll(
            Relocation.leftBehind(
                Relocation.Chain.all(domain, client(), diskMoves.folders),
                copied,
                domain,
                client()))) {
      throw new IOException("a disk of %s was edited during its copy".formatted(vm));
    }
    requireNoNewLocalFile(departure().handedOver().xml());
  }

  @Override
  public void keepFromBooting(long attempt) throws IOException {
    if (notes.read(vm, attempt).orElse(null) instanceof DomainNote note
        && !note.arriving()
        && note.stage() == DomainNote.Stage.STOPPED
        && client().find(vm).orElse(null) instanceof Domain domain
        && (!domain.isActive() || custody().owns(domain, attempt))) {
      new SwitchoverBar(client()).raise(domain);
    }
  }

  /** No job keeps the owner from giving the stored definition a file that this move has not got. */
  private void requireNoNewLocalFile(String stored) throws IOException {
    if (stored.isEmpty() || stored.equals(describedXml)) {
      return;
    }
    Set<Disk> known = new HashSet<>(leftBehind);
    if (!describedXml.isEmpty()) {
      FileReference.all(Xml.parse(describedXml)).forEach(each -> known.add(each.file()));
    }
    for (FileReference reference : FileReference.all(Xml.parse(stored))) {
      String path = DomainDisks.asFarAsKnown(reference.file(), client()).name();
      if (!known.contains(reference.file())
          && !isCarried(reference.file().words())
          && diskMoves.folders.isLocal(path)) {
        throw new IOException("%s was given the local file %s during its copy".formatted(vm, path));
      }
    }
  }

  /** A final copy runs to its end, since libvirt would resume the guest of a broken one. */
  @Override
  public void cancel() throws IOException {
    Departure under = departure;
    if (under != null && under.hasStopped()) {
      under.close();
    } else {
      endDeparture();
      if (active() instanceof Domain domain) {
        custody().endIdleSending(domain);
      }
    }
  }

  DomainDescription.Answer prepare(
      long attempt,
      DomainDescription description,
      Tokens tokens,
      List<OptionRom> roms,
      int multifdChannels)
      throws IOException {
    jobs.lock();
    try {
      return beginArrival(attempt, description, tokens, roms, multifdChannels);
    } finally {
      jobs.unlock();
    }
  }

  private DomainDescription.Answer beginArrival(
      long attempt,
      DomainDescription description,
      Tokens tokens,
      List<OptionRom> roms,
      int multifdChannels)
      throws IOException {
    Libvirt libvirt = client();
    if (active() != null) {
      throw new IOException("this host already has a copy of " + vm);
    }
    requireFit(libvirt.objection());
    if (description.paused() instanceof Idle idle) {
      idle.requireFit(vm, libvirt.qemuVersion());
    }
    arrival = null;
    var reception =
        new Reception(
            vm, attempt, description, tokens, diskMoves.arriving(attempt), libvirt, attachment);
    latestReception = reception;
    neverResumedIn = attempt;
    relocation = reception.relocation;
    fitting = reception.fitting;
    Path socket = attachment.streamSocket();
    preparing = true;
    try {
      byte[] cookie = reception.prepare(socket, roms, multifdChannels);
      arrival =
          new Arrival(
              vm,
              libvirt,
              socket,
              multifdChannels,
              DomainLog.of(vm, attachment.folder),
              reception::keep,
              reception.bootFiles(),
              reception::keepFlash);
      arrival().bootFiles.requireStorable(vm, diskMoves.waivers);
      reception.requireSameVolumes(attachment.host(libvirt));
      return new DomainDescription.Answer(
          cookie, DomainDescription.liveDigest(description.begun().xml()));
    } finally {
      preparing = false;
    }
  }

  /** The identity of the NVRAM that was just prepared, if it is this host's alone. */
  List<String> arrivingNvram() throws IOException {
    return NvramFiles.ifLocal(
        requireNonNull(latestReception).live, attachment.host(client()).places());
  }

  /** The disks that it writes. It asks on a connection of its own, and so holds up no move. */
  Map<String, References.Disk> chains() throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      if (arrival instanceof Arrival under
          && under.isOpen()
          && latestReception instanceof Reception reception) {
        return reception.chains(libvirt, diskMoves.folders);
      }
      Element live = Xml.parse(libvirt.xml(requireInService(), 0));
      List<String> aliases = DomainDisks.elements(live).stream().map(DomainDisks::alias).toList();
      return DomainDisks.chains(live, aliases, libvirt, diskMoves.folders);
    }
  }

  Arrival arrival() throws IOException {
    Arrival under = arrival;
    if (under == null) {
      throw new IOException(vm + " is not being received");
    }
    return under;
  }

  /** The resume will have to change the note, so that is tried before the commit. */
  void awaitFullState() throws IOException {
    arrival().awaitReadiness();
    notes.rewrite(vm);
  }

  @Override
  public boolean owns(long attempt) throws IOException {
    Domain domain = active();
    return domain != null && custody().owns(domain, attempt);
  }

  /**
   * No daemon runs an arriving copy unasked. So one whose daemon is lost before that order is
   * refused, and its source need not wait for the next daemon.
   */
  @Override
  public void resume(long attempt) throws IOException {
    try {
      run(attempt);
    } catch (ForeignCopyException e) {
      throw e;
    } catch (IOException e) {
      throw !isConnected() && notes.read(vm, attempt).filter(DomainNote::neverRan).isPresent()
          ? new ResumeRefusedException(String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private synchronized boolean isConnected() {
    return client != null && client.connection.isOpen();
  }

  private void run(long attempt) throws IOException {
    endDeparture(attempt);
    Domain domain = ownCopy(attempt);
    if (domain == null) {
      throw new IOException("this host has no copy of " + vm);
    }
    DomainNote note = notes.read(vm, attempt).orElse(null);
    boolean arrives = note != null && note.neverRan();
    if (note != null && arrives) {
      finishArrival(domain, note);
    }
    custody().resume(domain, attempt, () -> turnedAt = Instant.now());
    if (note != null && note.stage() != DomainNote.Stage.RUNNING && note.idle() == null) {
      attachment.runErrand(() -> GuestClock.catchUp(attachment, domain, note.age()));
    }
    if (arrives) {
      noteLanding(attempt, domain);
      BootFiles.sync(client().monitor(domain));
      noteNvramWritten(domain);
    }
  }

  /** If this fails, the settling of the attempt does the same. */
  private void noteNvramWritten(Domain domain) {
    try {
      new DefinitionMover(client()).noteNvramWritten(domain);
    } catch (IOException e) {
      LOG.debug("the definition of {} stays fenced for now", vm, e);
    }
  }

  /** The guest runs, so nothing that fails here may fail its resume. */
  private void noteLanding(long attempt, Domain domain) {
    try {
      landing = Landing.of(attempt, domain, client());
    } catch (IOException e) {
      LOG.debug("{} will take no late edit", vm, e);
    }
  }

  /** A namesake that was defined since is not the attempt's. */
  @Override
  public void forwardEdit(long attempt, LateEdits.Courier courier) throws IOException {
    if (client().find(vm).orElse(null) instanceof Domain domain
        && !domain.isActive()
        && notes
            .read(vm, attempt)
            .map(DomainNote::domain)
            .filter(sent -> sent.uuid().equals(domain.uuid()))
            .isPresent()) {
      var definitions = new DefinitionMover(client());
      try {
        definitions.forwardEdit(domain, attempt, courier);
      } catch (IOException undelivered) { // `waves disks` then names it, and a log would not.
        attachment.keptDefinitions.keep(vm, attempt, definitions.read(domain).xml());
        throw undelivered;
      }
    }
  }

  @Override
  public void takeEdit(long attempt, Definition edit) throws IOException {
    Landing last = landing;
    if (last == null || last.attempt() != attempt || !last.domain().equals(active())) {
      throw new IOException(vm + " has not just arrived here");
    }
    landing =
        last.edited(
            edit,
            client(),
            new DefinitionCheck(vm, attachment.host(client()).places(), client()::pool),
            fitting,
            relocation);
  }

  @Override
  public void pause(long attempt) throws IOException {
    Domain domain = ownCopy(attempt);
    if (domain != null && classify(domain, state(domain)).isInService()) {
      Idle idle = idleness(domain);
      notes.change(vm, attempt, note -> note.at(DomainNote.Stage.PAUSED).keptAs(idle));
      if (state(domain) == State.RUNNING) {
        client().suspend(domain);
      } else {
        client().monitor(domain).call("stop"); // libvirt refuses to suspend a guest that sleeps.
      }
    }
  }

  /** After this, the copy outlives its agent and its daemon. */
  private void finishArrival(Domain domain, DomainNote note) throws IOException {
    Arrival under = arrival;
    if (under != null && under.isWhole()) {
      under.bootFiles.requireTpms();
      if (note.idle() == Idle.PAUSED) {
        // Finish hands a paused guest to its owner, who may resume it at once.
        custody().noteOrder(note.attempt());
      }
      arrival = null;
      try {
        new Phases(client()).finish(vm, under.awaitFullState());
      } catch (Refused e) {
        notes.write(note);
        throw new ResumeRefusedException(String.valueOf(e.getMessage()), e);
      }
    } else if (state(domain).isUnfinished()) {
      throw new IOException(vm + " has not fully arrived");
    } else {
      // A daemon that restarted in mid-Finish kills the copy, and holds this back until it has.
      var _ = client().monitor(domain).call("query-status");
    }
  }

  @Override
  public Optional<Instant> turnedAt() {
    return Optional.ofNullable(turnedAt);
  }

  @Override
  public void destroy(long attempt) throws IOException {
    jobs.lock();
    try {
      endDeparture(attempt);
      Domain domain = ownCopy(attempt);
      State state = state(domain);
      if (domain != null && classify(domain, state).isInService()) {
        throw new ForeignCopyException(vm + " is in its owner's hands here");
      }
      if (domain != null
          && state.isUnfinished()
          && notes.read(vm, attempt).filter(DomainNote::neverRan).isPresent()) {
        if (arrival != null) {
          new Phases(client()).cancelArrival(vm);
        } else {
          new Phases(client()).dropOrphan(domain);
        }
        domain = ownCopy(attempt);
      }
      endArrival(attempt);
      if (domain != null) {
        new Phases(client())
            .discard(domain, sharedFiles(domain, diskMoves.leaving(vm, attempt)::contains));
        dropped = attempt;
      }
      pacing.expectThrottle(false);
    } finally {
      jobs.unlock();
    }
  }

  @Override
  public void settle(long attempt, Ending ending) throws IOException {
    jobs.lock();
    try {
      endDeparture(attempt);
      endArrival(attempt);
      if (ended instanceof Departure over && ending == Ending.STAYED && owns(over.attempt)) {
        Polling.await(Libvirt.PATIENCE, vm, "end its stream", over.copy()::isOver);
        over.copy().disarm(client().monitor(over.domain));
      }
      ended = null;
      if (notes.read(vm).map(note -> note.attempt() == attempt).orElse(true)) {
        attachment.arriving.remove(vm);
        attachment.stateFiles.release(vm);
      }
      if (ending == Ending.ARRIVED && client().find(vm).orElse(null) instanceof Domain domain) {
        attachment.nvramFiles.finishArrival(domain, client());
      }
      if ((ending == Ending.LEFT || ending == Ending.TURNED_BACK)
          && dropped != attempt
          && notes.read(vm, attempt).orElse(null) instanceof DomainNote note
          && note.stage()
              != DomainNote.Stage.UNRUN // An unfinished copy leaves the owners as they are.
          && active() == null) {
        attachment.ownership.restoreAfter(note, client());
      }
      if (notes.read(vm).isEmpty()) {
        attachment.nvramFiles.recallDeparture(vm, attempt, attachment, client());
      }
      custody().settle(attempt, ending, keeper(attempt));
      if (ending == Ending.LEFT || ending == Ending.STAYED) {
        new SwitchoverBar(client()).lift(vm);
      }
      attachment.statePlaces.syncDefinitions(); // A power cut would bring the old ones back.
      attachment.nvramFiles.settleDeparture(vm, attempt, ending == Ending.LEFT, client());
    } finally {
      jobs.unlock();
    }
  }

  /**
   * Nobody can have started the guest from the attempt's definition if its copy lived until this
   * agent dropped it, or if this agent has heard all its events. Any other definition is kept.
   */
  private DefinitionMover.Keeper keeper(long attempt) {
    return dropped == attempt || neverResumedIn == attempt
        ? (_, _, _) -> {}
        : attachment.keptDefinitions::keep;
  }

  boolean dropUnused(String runsElsewhereAs) throws IOException {
    jobs.lock();
    try {
      // A new move takes the definition over.
      return latestReception != null
          || custody().dropUnused(runsElsewhereAs, attachment.keptDefinitions::keep);
    } finally {
      jobs.unlock();
    }
  }

  void withholdAutostart(long attempt) throws IOException {
    jobs.lock();
    try {
      var definitions = new DefinitionMover(client());
      if (active() instanceof Domain domain
          && definitions.label(domain).orElse(null) instanceof DefinitionMover.Label label
          && label.isOf(attempt)
          && label.owesAutostart()) {
        definitions.withhold(domain, attempt, label.owed());
      }
    } finally {
      jobs.unlock();
    }
  }

  boolean withholdsAutostart() throws IOException {
    return custody().withholdsAutostart();
  }

  void reviewAutostart(boolean belongsHere) throws IOException {
    jobs.lock();
    try {
      custody().reviewAutostart(belongsHere);
    } finally {
      jobs.unlock();
    }
  }

  /** Null if the VM has no copy here. */
  private @Nullable Domain ownCopy(long attempt) throws IOException {
    Domain domain = active();
    if (domain == null || custody().owns(domain, attempt)) {
      return domain;
    } else if (state(domain) == State.OFF) {
      return null;
    }
    throw new ForeignCopyException("the domain %s here is not this move's copy".formatted(vm));
  }

  private void endArrival(long attempt) throws IOException {
    Arrival under = arrival;
    if (under != null && notes.read(vm, attempt).isPresent()) {
      arrival = null;
      under.close();
    }
  }

  private void endDeparture(long attempt) throws IOException {
    Departure under = departure;
    if (under != null && under.attempt == attempt) {
      endDeparture();
    }
  }

  private void endDeparture() throws IOException {
    Departure under = departure;
    if (under != null) {
      ended = under;
      // Until it has ended QEMU may answer nothing, and a call that times out breaks the drain.
      under.interrupt();
      departure = null;
    }
  }

  private DomainCustody custody() throws IOException {
    return new DomainCustody(vm, client(), notes, attachment.ownership);
  }

  private void requireNone(Optional<String> obstacle) throws IOException {
    if (obstacle.isPresent()) {
      throw new IOException(vm + " cannot move: " + obstacle.get());
    }
  }

  private Optional<String> objection(Domain domain) throws IOException {
    return QemuFeatures.objection(
        client().monitor(domain),
        () ->
            Xml.child(Xml.parse(client().xml(domain, 0)), "\\w+:commandline")
                    instanceof Element options
                ? Xml.print(options)
                : "");
  }

  private void requireFit(Optional<String> objection) throws IOException {
    if (objection.isPresent()) {
      throw new IOException(vm + " would be under " + objection.get());
    }
  }

  /** Returns the domain if it runs or is {@link Idle}. */
  private Domain requireInService() throws IOException {
    Domain domain = active();
    if (domain != null && idleness(domain) != null) {
      return domain;
    } else if (domain == null && isShutOff()) {
      throw new OwnerActedException(vm + " is not running here, since it has been shut off");
    } else if (domain == null || state(domain) != State.RUNNING) {
      throw new IOException(vm + " is not running here");
    }
    // libvirt also says so of a guest that waits to reboot.
    RunState.requireRunning(vm, client().monitor(domain));
    return domain;
  }

  private @Nullable Idle idleness(Domain domain) throws IOException {
    return idleGuests().idleness(domain);
  }

  private IdleGuests idleGuests() throws IOException {
    return new IdleGuests(client(), notes);
  }

  /** Why the guest cannot move in the state that it has, if it cannot. */
  private Optional<String> stateObstacle(Domain domain, @Nullable Idle idle) throws IOException {
    if (idle == null) {
      return RunState.obstacle(client().monitor(domain));
    } else if (idle == Idle.ASLEEP && Offer.isNeededFor(Xml.parse(client().xml(domain, 0)))) {
      return Optional.of(
          "it is asleep, and Nova does not migrate such a server: wake it with `virsh"
              + " dompmwakeup`");
    }
    return idle.obstacle(client().monitor(domain));
  }

  private Domain defined() throws IOException {
    return client().find(vm).orElseThrow(() -> new IOException(vm + " is not here"));
  }

  private @Nullable Domain active() throws IOException {
    return client().find(vm).filter(Domain::isActive).orElse(null);
  }

  private State state(@Nullable Domain domain) throws IOException {
    return domain == null ? State.OFF : client().state(domain);
  }

  /** For each listing that lacks the VM. A connection that is idle from one to the next ends. */
  synchronized void noteAbsent() {
    if (jobs.tryLock()) {
      try {
        if (client != null && !clientUsed && departure == null && arrival == null) {
          client.close();
          client = null;
        }
        clientUsed = false;
      } finally {
        jobs.unlock();
      }
    }
  }

  private synchronized Libvirt client() throws IOException {
    clientUsed = true;
    if (client == null || !client.connection.isOpen()) {
      client = attachment.connect();
      client.guardWith(images);
    }
    return client;
  }
}
