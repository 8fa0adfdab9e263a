package waves.agent.libvirt;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.CephLogin;
import waves.agent.disk.Belonging;
import waves.agent.disk.GuestImages;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.disk.QemuReferences;
import waves.agent.disk.StoredDrive;
import waves.agent.disk.Workers;
import waves.agent.hypervisor.Autostarts;
import waves.agent.hypervisor.BookedMoves;
import waves.agent.hypervisor.Compatibility;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DrivenHost;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Glances;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestDefinitions;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.Leftovers;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.kinds.Trait;
import waves.agent.libvirt.DefinitionMover.Label;
import waves.agent.libvirt.DefinitionMover.Origin;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.Postscript;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.UndrivenGuests;
import waves.agent.qemu.Waiver;
import waves.agent.storage.Disk;
import waves.agent.storage.Tokens;
import waves.control.proto.Booking;
import waves.control.proto.CpuAnswer;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestDefinition;
import waves.control.proto.OfferState;
import waves.control.proto.SetAside;
import waves.site.Dedicated;
import waves.site.Json;

/**
 * The domains of one libvirt daemon. Those that are only defined are its {@link ShutOffMover}'s.
 */
final class LibvirtHost extends DrivenHost
    implements BookedMoves,
        HostParts,
        GuestDefinitions,
        Compatibility,
        HostStorage,
        Handshake,
        Autostarts,
        DomainMover,
        Leftovers,
        ShutOffGuests,
        QemuDiskMoves.Qemus {
  private static final Logger LOG = LoggerFactory.getLogger(LibvirtHost.class);

  /** Other guests may be stopped, and wait for the next agent. */
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(2);

  private final Attachment attachment;
  private final UndrivenGuests undriven;
  private final QemuDiskMoves diskMoves;
  private final References references;
  private final ShutOffMover mover;
  private final SurveyedNeeds surveyedNeeds;
  private final Map<String, LibvirtGuest> guests = new ConcurrentHashMap<>();
  private final Thread atExit = new Thread(this::dropUnconfirmed);
  private volatile Set<Domain> started = Set.of();

  private LibvirtHost(Attachment attachment, Set<Waiver> waivers, UndrivenGuests undriven) {
    this.attachment = attachment;
    this.undriven = undriven;
    diskMoves = new QemuDiskMoves(attachment.diskFolders, waivers, this);
    mover = new ShutOffMover(attachment, diskMoves, this);
    surveyedNeeds = new SurveyedNeeds(attachment, diskMoves, mover.listing);
    references =
        new QemuReferences(
            attachment.diskFolders, attachment.folder, vm -> of(vm).chains(), RecordedPages::new);
  }

  static LibvirtHost attach(Attachment attachment, Set<Waiver> waivers, UndrivenGuests undriven)
      throws IOException {
    var host = new LibvirtHost(attachment, waivers, undriven);
    try {
      attachment.notes.inherit(attachment.daemon);
      EditStop.clearAll(attachment.daemon, attachment.statePlaces.definitions());
      attachment.daemon.subscribe(
          LibvirtGuest.EVENTS,
          (domain, event) -> {
            host.of(domain.name()).heard(domain, event);
            host.mover.heardQemuOf(domain.name());
          });
      for (QemuProcess qemu : undriven.processes()) {
        qemu.vm().ifPresent(vm -> host.of(vm).catchUp(qemu));
      }
      attachment.onDaemonDeath(() -> host.guests.values().forEach(LibvirtGuest::daemonDied));
      for (DomainNote note : attachment.notes.all()) {
        if (note.stage() == DomainNote.Stage.SUSPENDED) {
          Thread.startVirtualThread(() -> host.of(note.vm()).suspendAgain(note.attempt()));
        }
      }
      host.labels(_ -> true)
          .forEach((vm, label) -> {
            if (label.flash() != null) {
              host.of(vm).finishNvram();
            }
            if (label.mayBeDropped()) {
              host.of(vm).noteForeignStart();
            }
          });
      Runtime.getRuntime().addShutdownHook(host.atExit);
      return host;
    } catch (IOException e) {
      host.close();
      throw e;
    }
  }

  @Override
  public List<Guest> guests() throws IOException {
    Optional<String> objection = attachment.daemon.objection();
    List<Guest> found = new ArrayList<>();
    for (Domain domain : attachment.daemon.active()) {
      if (!Set.of(NvramFiles.HELPER, Ownership.HELPER).contains(domain.name())
          && !SavedImage.isStandIn(attachment.daemon, domain)) {
        examine(domain.name(), objection).ifPresent(found::add);
      }
    }
    Set<String> present = found.stream().map(Guest::vm).collect(Collectors.toSet());
    Maps.filterKeys(guests, vm -> !present.contains(vm)).values().forEach(LibvirtGuest::noteAbsent);
    found.sort(Comparator.comparing(Guest::vm));
    found.addAll(undriven.list(process -> isDriven(process, found)));
    return found;
  }

  @Override
  public Set<String> awaitGuestsOtherThan(Set<String> known) throws IOException {
    return Glances.untilOtherThan(known, this::glance);
  }

  /** A domain is paused while it starts or arrives, and no name changes when that is over. */
  private Set<String> glance() throws IOException {
    Set<Domain> now = new HashSet<>();
    for (Domain domain : attachment.daemon.active()) {
      if (started.contains(domain) || !attachment.daemon.state(domain).isUnfinished()) {
        now.add(domain);
      }
    }
    started = now;
    return now.stream().map(Domain::name).collect(Collectors.toSet());
  }

  /** One guest's trouble leaves only that guest unknown. */
  private Optional<Guest> examine(String vm, Optional<String> objection) throws IOException {
    try {
      return of(vm).examine(objection);
    } catch (IOException e) {
      attachment.require();
      String why = "libvirt cannot be asked about it: " + e.getMessage();
      return Optional.of(new Guest(vm, Guest.State.UNDRIVEN, 0, 0, 0, why));
    }
  }

  /** A domain may have started since the listing began. */
  private boolean isDriven(QemuProcess process, List<Guest> listed) throws IOException {
    String name = process.vm().orElse("");
    return listed.stream().anyMatch(guest -> guest.vm().equals(name))
        || attachment.daemon.find(name).filter(Domain::isActive).isPresent();
  }

  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    return of(vm).inspect();
  }

  @Override
  public Map<Requirement, List<String>> requirements() throws IOException {
    return surveyedNeeds.ofAll();
  }

  @Override
  public List<Optional<String>> objections(List<String> terms) throws IOException {
    List<Optional<String>> objections = new ArrayList<>();
    try (Libvirt libvirt = attachment.connect()) {
      Need.Host host = attachment.host(libvirt);
      for (String need : terms) {
        objections.add(Json.MAPPER.readValue(need, Need.class).objection(host));
      }
    }
    return objections;
  }

  @Override
  public CpuAnswer claims() throws IOException {
    return Workers.await(Workers.begin(this::readClaims));
  }

  private CpuAnswer readClaims() throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      return ExclusiveClaims.of(
          attachment.host(libvirt), attachment.stateFiles.definitionsOfOthers("", libvirt, false));
    }
  }

  @Override
  public List<Disk> disks(String vm) throws IOException {
    return of(vm).disks();
  }

  @Override
  public List<Disk> storedDisks(String vm) throws IOException {
    return of(vm).opened().disks();
  }

  @Override
  public List<StoredDrive> storedDrives(String vm) throws IOException {
    return StoredDrives.of(attachment.daemon, vm);
  }

  @Override
  public Map<String, List<Trait>> definedTraits(String vm) throws IOException {
    return DefinedTraits.byPath(attachment.daemon, vm, diskMoves.folders);
  }

  @Override
  public Opened opened(String vm) throws IOException {
    return DomainImages.withBasesOfSnapshots(of(vm).opened(), vm, attachment.daemon);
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
  public Optional<String> storeOf(Disk disk) {
    return disk.hasPath() ? Optional.empty() : diskMoves.folders.storeOf(disk);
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
  public Set<String> defined() throws IOException {
    return new DomainDefinitions(attachment.daemon).names();
  }

  @Override
  public Optional<GuestDefinition> definitionOf(String vm) throws IOException {
    return new DomainDefinitions(attachment.daemon).of(vm);
  }

  @Override
  public Dedicated offered() throws IOException {
    return HostTopology.OWN.offered();
  }

  @Override
  public Hypervisor mover() {
    return mover;
  }

  @Override
  public List<String> shutOff() throws IOException {
    return attachment.daemon.stored().stream()
        .filter(domain -> !domain.isActive())
        .map(Domain::name)
        .toList();
  }

  @Override
  public Map<Long, OfferState> keep(List<Booking> bookings) throws IOException {
    attachment.require();
    return attachment.offers.keep(bookings, vm -> of(vm).isAtRest() || mover.isAtRest(vm));
  }

  @Override
  public String failureOf(String vm) throws IOException {
    return attachment.offers.of(vm).failure();
  }

  @Override
  public void take(String vm, long booking, long attempt) throws IOException {
    attachment.require();
    attachment.offers.of(vm).take(booking, attempt);
  }

  @Override
  public void giveBack(String vm, long attempt, Ending ending) throws IOException {
    attachment.require();
    attachment.offers.of(vm).settle(attempt, ending);
  }

  @Override
  public byte[] describe(String vm) throws IOException {
    return describe(vm, 0);
  }

  @Override
  public byte[] describe(String vm, int sideChannels) throws IOException {
    DomainDescription description = of(vm).describe();
    List<String> postscript = new ArrayList<>(List.of(Tokens.OFFER));
    try (Libvirt libvirt = attachment.connect()) {
      attachment.images.noteLeaving(vm, libvirt);
      postscript.addAll(RbdIdentities.inHandshake(description, libvirt));
    }
    postscript.addAll(of(vm).offerMultifd(sideChannels));
    for (OptionRom rom : of(vm).optionRoms()) {
      postscript.add(rom.inHandshake());
    }
    return Postscript.after(description, postscript);
  }

  @Override
  public byte[] prepare(String vm, long attempt, byte[] description) throws IOException {
    DomainDescription read = Json.MAPPER.readValue(description, DomainDescription.class);
    List<String> told = Postscript.of(description);
    var tokens = new Tokens(attachment.volumes, told);
    int channels = Multifd.channelsIn(told);
    DomainDescription.Answer answer =
        of(vm).prepare(attempt, read, tokens, OptionRom.from(told), channels);
    RbdIdentities.requireSame(vm, read, told, attachment.daemon);
    List<String> postscript = new ArrayList<>(of(vm).arrivingNvram());
    postscript.addAll(tokens.inHandshake());
    postscript.addAll(Multifd.inHandshake(channels));
    return Postscript.after(answer, postscript);
  }

  @Override
  public void accept(String vm, byte[] answer) throws IOException {
    List<String> postscript = Postscript.of(answer);
    Tokens.requireFound(vm, postscript, attachment.volumes);
    of(vm).pacing.multifd.accept(postscript);
    of(vm)
        .accept(
            Json.MAPPER.readValue(answer, DomainDescription.Answer.class),
            postscript.stream()
                .filter(text -> !Tokens.isToken(text) && !Multifd.isInHandshake(text))
                .toList());
  }

  /** The {@link Handshake} notes the guest as its destination gets it. */
  @Override
  public void expectSending(String vm, long attempt) {}

  @Override
  public void expectThrottle(String vm) {
    of(vm).pacing.expectThrottle(true);
  }

  @Override
  public PreCopyProgress progress(String vm) throws IOException {
    return of(vm).departure().progress();
  }

  @Override
  public void throttle(String vm, double percent) throws IOException {
    of(vm).pacing.throttle(of(vm).departure().copy(), percent);
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    return of(vm).arrival();
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    of(vm).awaitFullState();
  }

  @Override
  public boolean neverResumed(String vm, long attempt) throws IOException {
    attachment.require();
    return attachment.notes.read(vm, attempt).filter(DomainNote::neverRan).isPresent();
  }

  /** Only those that may have run here, since no other can have landed. */
  @Override
  public Map<String, Long> unsettledArrivals() throws IOException {
    Map<String, Long> arrivals = new TreeMap<>();
    labels(Label::resumed).forEach((vm, label) -> arrivals.put(vm, label.attempt()));
    for (DomainNote note : attachment.notes.all()) {
      if (note.arriving() && !note.neverRan()) {
        arrivals.put(note.vm(), note.attempt());
      }
    }
    return arrivals;
  }

  @Override
  public Map<String, Long> owedAutostarts() throws IOException {
    Map<String, Long> owed = new TreeMap<>();
    labels(Label::owesAutostart).forEach((vm, label) -> owed.put(vm, label.attempt()));
    owed.keySet().retainAll(attachment.daemon.active().stream().map(Domain::name).toList());
    return owed;
  }

  @Override
  public void withholdAutostart(String vm, long attempt) throws IOException {
    of(vm).withholdAutostart(attempt);
  }

  @Override
  public boolean withholdsAutostart(String vm) throws IOException {
    return of(vm).withholdsAutostart();
  }

  @Override
  public Set<String> withheldAutostarts() throws IOException {
    return labels(label -> label.origin() == Origin.WITHHELD).keySet();
  }

  @Override
  public void reviewAutostart(String vm, boolean belongsHere) throws IOException {
    of(vm).reviewAutostart(belongsHere);
  }

  @Override
  public Set<String> unusedDefinitions() throws IOException {
    return labels(Label::isUnused).keySet();
  }

  @Override
  public boolean dropUnused(String vm, String runsElsewhereAs) throws IOException {
    return of(vm).dropUnused(runsElsewhereAs);
  }

  private Map<String, Label> labels(Predicate<Label> wanted) throws IOException {
    Map<String, Label> labels = new TreeMap<>();
    var definitions = new DefinitionMover(attachment.daemon);
    for (Domain domain : attachment.daemon.stored()) {
      try {
        definitions
            .label(domain)
            .filter(wanted)
            .ifPresent(label -> labels.put(domain.name(), label));
      } catch (Refused e) {
        LOG.warn("cannot read the definition of vm={} cause=\"{}\"", domain.name(), e.getMessage());
      }
    }
    return labels;
  }

  @Override
  public List<Class<?>> jsonTypes() {
    return List.of(
        DomainDescription.class,
        DomainDescription.Answer.class,
        Definition.class,
        DefinitionMover.Label.class,
        DomainNote.class);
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
  public Map<String, GuestImages> imagesOfGuests() throws IOException {
    return imagesOfDefinitions();
  }

  @Override
  public Map<String, GuestImages> imagesOfDefinitions() throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      return attachment.images.ofAll(libvirt);
    }
  }

  @Override
  public boolean isShutOff(String vm) throws IOException {
    return of(vm).isShutOff();
  }

  @Override
  public boolean mayRename(String vm) throws IOException {
    return of(vm).mayRename();
  }

  @Override
  public List<Belonging> belongings(String vm, Set<String> unflattenable) throws IOException {
    return of(vm).belongings(unflattenable);
  }

  @Override
  public boolean hasItsBackingImages(String vm) throws IOException {
    return of(vm).hasItsBackingImages();
  }

  @Override
  public boolean mayRead(String vm, String path) {
    try {
      new DefinitionCheck(vm, attachment.host(attachment.daemon).places(), attachment.daemon::pool)
          .admitToRead(path);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  @Override
  public List<SetAside> keptDefinitions() throws IOException {
    return attachment.keptDefinitions.list();
  }

  @Override
  public void deleteKeptDefinition(DeleteDisks order) throws IOException {
    attachment.keptDefinitions.delete(order);
  }

  @Override
  public void closeIfUnplugged(String vm, List<String> nodes) throws IOException {
    of(vm).closeIfUnplugged(nodes);
  }

  @Override
  public Path diskSocket(String vm) {
    return attachment.streamSocket().resolveSibling(DomainDescription.digest(vm).substring(0, 16));
  }

  @Override
  public void dropUnconfirmed() {
    CompletableFuture.allOf(
            guests.values().stream()
                .map(guest ->
                    CompletableFuture.runAsync(guest::dropUnconfirmed, Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, EXIT_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public void close() {
    attachment.close();
    diskMoves.holds.releaseAll();
    try {
      Runtime.getRuntime().removeShutdownHook(atExit);
    } catch (IllegalStateException exiting) {
      // It is running.
    }
  }

  @Override
  public LibvirtGuest of(String vm) {
    return guests.computeIfAbsent(vm, _ -> new LibvirtGuest(vm, attachment, diskMoves));
  }
}
