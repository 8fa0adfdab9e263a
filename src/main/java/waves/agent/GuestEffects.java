package waves.agent;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.CommandQueues.Command;
import waves.agent.ceph.ClusterMap;
import waves.agent.hypervisor.BookedMoves;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.NetworkCard;
import waves.agent.hypervisor.Recovery;
import waves.agent.hypervisor.RememberedDefinitions;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.storage.Machine;
import waves.agent.storage.Volumes;
import waves.control.guests.PausedGuests;
import waves.control.host.Holding;
import waves.control.host.HypervisorAnswer;
import waves.control.proto.Attempt;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.Forward;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.site.Addresses;

/** The effects that look at guests or carry out an outcome, and so need no stream. */
final class GuestEffects {
  private static final Logger LOG = LoggerFactory.getLogger(GuestEffects.class);

  private final Machinery machinery;
  private final Hypervisor hypervisor;
  private final Volumes volumes = new Volumes(List.of());
  private final @Nullable DiskServers diskServers;
  private final CephClusters ceph = new CephClusters(ClusterMap::read);
  private final HostForwards forwards =
      new HostForwards(volumes::ownServers, Ticker.systemTicker());
  private final Map<String, List<GuestDisk>> movableDisks = new ConcurrentHashMap<>();
  private final ShutOffDisks shutOffDisks = new ShutOffDisks(this::measureDisks);
  private final Optional<RememberedDefinitions> definitions;
  private final FitQuestions fitQuestions;
  private final DiskWriteMeter diskWrites = new DiskWriteMeter(Ticker.systemTicker());
  private final CommandQueues commands;
  private final AgentLoop loop;
  private final WithheldAutostarts autostarts;
  private final LateEditRelay lateEdits;
  private final HealthChecks checks;

  /** One that floats to another machine is news for the racks. */
  private volatile Set<String> listedAddresses = Set.of();

  private volatile List<Forward> listedCephMachines = List.of();
  private volatile Set<String> listedShutOff = Set.of();

  GuestEffects(
      Machinery machinery,
      LateEditRelay lateEdits,
      HealthChecks checks,
      WithheldAutostarts autostarts) {
    this.lateEdits = lateEdits;
    this.checks = checks;
    this.autostarts = autostarts;
    this.machinery = machinery;
    this.hypervisor = machinery.hypervisor();
    this.definitions =
        ShutOffGuests.moverOf(hypervisor)
            .flatMap(mover -> mover.capability(RememberedDefinitions.class));
    this.diskServers =
        hypervisor
            .capability(HostStorage.class)
            .map(storage ->
                new DiskServers(
                    storage, volumes::servers, ceph, address -> listedAddresses.contains(address)))
            .orElse(null);
    this.fitQuestions = new FitQuestions(hypervisor);
    this.commands = machinery.commands();
    this.loop = machinery.loop();
  }

  void list() {
    if (!(diskServers instanceof DiskServers servers)) {
      list(Set.of());
    } else {
      loop.post((core, _) -> {
        if (core.listsForRead()) {
          servers.renewCephMaps();
        }
        list(core.moving());
      });
    }
  }

  private void list(Set<String> moving) {
    commands.aside(
        () -> {
          Map<String, Guest> byName = GuestListing.of(hypervisor, this::withAddresses);
          Map<String, Examination> examined = examinationsOf(byName.values());
          List<Guest> seen = withDisks(byName.values(), examined);
          List<Guest> guests =
              diskServers == null ? seen : withStorage(diskServers, seen, moving, examined);
          movableDisks.keySet().retainAll(byName.keySet());
          diskWrites.retain(movableDisks.keySet());
          Listing facts = hostFacts(guests);
          loop.post((core, nowS) -> core.listed(guests, facts, nowS));
        },
        failure -> {
          loop.post((core, nowS) -> core.listed(null, nowS));
          LOG.warn("cannot list the guests cause=\"{}\"", failure.toString());
        });
  }

  /** By name, for those that are shut off and that the hypervisor remembers. */
  private Map<String, Examination> examinationsOf(Collection<Guest> guests) {
    Map<String, Examination> found = new LinkedHashMap<>();
    for (Guest guest : Iterables.filter(guests, Guest::getShutOff)) {
      definitions
          .flatMap(all -> all.examinationOf(guest.getVm()))
          .ifPresent(examination -> found.put(guest.getVm(), examination));
    }
    return found;
  }

  private List<Guest> withDisks(Collection<Guest> guests, Map<String, Examination> examined) {
    shutOffDisks.renew(examined, !examined.isEmpty() && poolsHaveNews());
    return guests.stream()
        .map(guest ->
            examined.get(guest.getVm()) instanceof Examination examination
                ? withMeasuredDisks(guest, examination)
                : withDisks(guest))
        .toList();
  }

  private Guest withMeasuredDisks(Guest guest, Examination examination) {
    if (!(shutOffDisks.of(guest.getVm(), examination).orElse(null)
        instanceof List<GuestDisk> disks)) {
      return guest.toBuilder().setDisksUnknown(true).build();
    }
    movableDisks.put(guest.getVm(), disks);
    return guest.toBuilder().addAllDisks(disks).build();
  }

  private List<GuestDisk> measureDisks(String vm) throws IOException {
    return hypervisor.capability(DiskMoves.class).orElse(null) instanceof DiskMoves moves
        ? moves.movableDisks(vm)
        : List.of();
  }

  private boolean poolsHaveNews() {
    return hypervisor.capability(DiskMoves.class).filter(DiskMoves::hasNews).isPresent();
  }

  /** No move waits for the look at the host's own servers. */
  private List<Guest> withStorage(
      DiskServers servers,
      List<Guest> seen,
      Set<String> moving,
      Map<String, Examination> examined) {
    CompletableFuture<?> look = forwards.look();
    List<Guest> guests =
        servers.addTo(seen, moving, Maps.transformValues(examined, Examination::opened));
    if (moving.isEmpty()) {
      look.join();
    }
    return guests;
  }

  /** QEMU announces no new disk, so each guest that is not moving is asked now and then. */
  void watchDisks() {
    if (diskServers instanceof DiskServers servers) {
      machinery.later(() -> loop.post((core, _) -> compareDisks(servers, core.moving())));
    }
  }

  private void compareDisks(DiskServers servers, Set<String> moving) {
    commands.aside(
        () -> {
          if (servers.isOutdated(moving)
              || poolsHaveNews()
              || shutOffDisks.hasNews()
              || (definitions.isPresent() && definitions.get().haveChanged())
              || forwards.isOutdated()
              || !shutOffNames().equals(listedShutOff)
              || !ceph.machines().equals(listedCephMachines)
              || !Machine.own().addresses().equals(listedAddresses)) {
            loop.post((core, nowS) -> core.disksChanged(nowS));
          }
          watchDisks();
        },
        _ -> watchDisks());
  }

  private Set<String> shutOffNames() throws IOException {
    return hypervisor.capability(HostStorage.class).orElse(null) instanceof HostStorage storage
        ? new TreeSet<>(storage.shutOff())
        : Set.of();
  }

  /** {@code guests} are those of the same listing. */
  private Listing hostFacts(List<Guest> guests) throws IOException {
    Listing.Builder facts =
        Listing.newBuilder()
            .setTakesShutOff(ShutOffGuests.moverOf(hypervisor).isPresent())
            .setTellsNeeds(fitQuestions.tellsNeeds())
            .setTellsClaims(fitQuestions.tellsClaims());
    if (hypervisor.capability(HostStorage.class).isPresent()) {
      listedShutOff = shutOffNames();
      Set<String> barred =
          guests.stream()
              .filter(guest -> !PausedGuests.isInService(guest))
              .map(Guest::getVm)
              .collect(toSet());
      listedAddresses = Machine.own().addresses();
      listedCephMachines = ceph.machines();
      facts
          .addAllServesAt(volumes.ownAddresses())
          .addAllForwards(listedCephMachines)
          .mergeFrom(forwards.forListing())
          .addAllShutOff(Sets.difference(listedShutOff, barred));
    }
    hypervisor.capability(DiskMoves.class).ifPresent(moves -> facts.mergeFrom(moves.folders()));
    if (hypervisor.capability(HostParts.class).orElse(null) instanceof HostParts parts) {
      facts.putAllDedicated(parts.offered().amounts());
    }
    return facts.build();
  }

  /** A stopped guest may be in a switchover, so it is listed with the disks that it last had. */
  private Guest withDisks(Guest guest) {
    try {
      if (PausedGuests.isInService(guest)
          && hypervisor.capability(DiskMoves.class).orElse(null) instanceof DiskMoves moves) {
        movableDisks.put(guest.getVm(), moves.movableDisks(guest.getVm()));
      }
    } catch (IOException e) {
      LOG.info("cannot list the movable disks vm={} cause=\"{}\"", guest.getVm(), e.toString());
      if (!movableDisks.containsKey(guest.getVm())) {
        return guest.toBuilder().setDisksUnknown(true).build();
      }
    }
    return guest.toBuilder()
        .addAllDisks(movableDisks.getOrDefault(guest.getVm(), List.of()))
        .build();
  }

  /** A guest is listed even if its addresses or its definition cannot be had. */
  private Guest withAddresses(Hypervisor holder, waves.agent.hypervisor.Guest guest) {
    Guest.Builder listed = toWire(guest).toBuilder();
    try {
      if (guest.state().isInService()
          && holder.capability(GuestMonitoring.class).orElse(null)
              instanceof GuestMonitoring monitoring) {
        monitoring.addresses(guest.vm()).forEach(text -> listed.addAddresses(Addresses.key(text)));
      }
      if (guest.state().isInService()
          && holder.capability(HostParts.class).orElse(null) instanceof HostParts parts) {
        listed.mergeFrom(parts.usedBy(guest.vm()));
      }
    } catch (IOException e) {
      LOG.debug("no addresses vm={}", guest.vm(), e);
    }
    return listed.build();
  }

  void sample(String vm, double windowS) {
    if (!(machinery.monitoring() instanceof GuestMonitoring monitoring)) {
      return;
    }
    commands.aside(
        () -> {
          var _ = readDiskWrites(vm);
          long dirtyBytes = monitoring.sampleDirtyBytes(vm, windowS);
          Map<String, Double> disks = readDiskWrites(vm);
          loop.post((core, nowS) -> core.sampled(vm, windowS, dirtyBytes, disks, nowS));
        },
        failure -> LOG.debug("sample failed vm={}", vm, failure));
  }

  /**
   * By store, how fast the guest writes its movable disks there. Empty if it has none, or if the
   * rate of one is not known.
   */
  private Map<String, Double> readDiskWrites(String vm) {
    List<GuestDisk> disks = movableDisks.getOrDefault(vm, List.of());
    if (disks.isEmpty()
        || !(hypervisor.capability(DiskMoves.class).orElse(null) instanceof DiskMoves moves)) {
      return Map.of();
    }
    try {
      Map<String, Double> byDisk = diskWrites.read(vm, moves.writtenBytes(vm));
      Map<String, Double> byStore = new HashMap<>();
      for (GuestDisk disk : disks) {
        boolean isIdle = disk.getAsFile() && disk.getSizeBytes() == 0;
        Double rate = isIdle ? Double.valueOf(0) : byDisk.get(disk.getName());
        if (rate == null) {
          return Map.of();
        }
        byStore.merge(disk.getStore(), rate, Double::sum);
      }
      return byStore;
    } catch (IOException e) {
      LOG.debug("cannot count the disks' writes vm={}", vm, e);
      return Map.of();
    }
  }

  void answer(CpuQuestion question, Consumer<CpuAnswer> reply) {
    commands.aside(
        () -> reply.accept(fitQuestions.answer(question, movableDisks)),
        failure -> LOG.warn("cannot say what guests need cause=\"{}\"", failure.toString()));
  }

  private List<String> learnAddresses(String vm) {
    try {
      return machinery.monitoring() instanceof GuestMonitoring monitoring
          ? Neighbours.OWN.addressesOf(monitoring.addresses(vm))
          : List.of();
    } catch (IOException e) {
      LOG.debug("no addresses vm={}", vm, e);
      return List.of();
    }
  }

  private List<NetworkCard> cards(Attempt attempt) throws IOException {
    return machinery.hypervisorOf(attempt).capability(GuestMonitoring.class).orElse(null)
            instanceof GuestMonitoring monitoring
        ? monitoring.cards(attempt.getVm())
        : List.of();
  }

  private void prepareCheck(Attempt attempt, Command step) {
    commands.inOrder(
        attempt.getVm(),
        step,
        failure ->
            LOG.warn(
                "cannot check {} cause=\"{}\"", AttemptStream.id(attempt), failure.toString()));
  }

  /**
   * For an agent that has restarted since the guest that has left was {@link #expectSending sent}.
   */
  void recallCards(Attempt attempt) {
    if (!checks.knows(attempt)) {
      prepareCheck(attempt, () -> checks.recall(attempt, cards(attempt)));
    }
  }

  void expectSending(Attempt attempt) {
    prepareCheck(
        attempt,
        () -> {
          if (checks.watch(attempt, cards(attempt))) {
            loop.post((core, _) -> core.checkCanFail(attempt.getId()));
          }
        });
    if (attempt.hasCheck()) {
      prepareCheck(
          attempt,
          () -> {
            if (!checks.before(attempt, () -> learnAddresses(attempt.getVm()))) {
              loop.post((core, _) -> core.unprobed(attempt.getId()));
            }
          });
    }
    if (machinery.hypervisorOf(attempt).capability(ChangeCheck.class).orElse(null)
        instanceof ChangeCheck check) {
      commands.inOrder(
          attempt.getVm(),
          () -> check.expectSending(attempt.getVm(), attempt.getId()),
          failure -> LOG.debug("cannot note the disks {}", AttemptStream.id(attempt), failure));
    }
  }

  void inspect(Attempt attempt) {
    commands.inOrder(
        attempt.getVm(),
        () -> {
          GuestState state = stateOf(attempt);
          boolean own =
              state != GuestState.ABSENT
                  && machinery.hypervisorOf(attempt).owns(attempt.getVm(), attempt.getId());
          // A copy that has just died is nobody's, and must not pass for another guest.
          if (!own && state != GuestState.ABSENT && stateOf(attempt) == GuestState.ABSENT) {
            state = GuestState.ABSENT;
          }
          if (state == GuestState.ABSENT || attempt.getDoubted()) {
            passOnProof(attempt);
          }
          if (state == GuestState.ABSENT) {
            inspected(attempt, Holding.NOTHING);
          } else {
            inspected(attempt, new Holding(state, own));
          }
        },
        _ -> inspected(attempt, Holding.UNKNOWN));
  }

  private void passOnProof(Attempt attempt) throws IOException {
    if (machinery.hypervisorOf(attempt).capability(Recovery.class).orElse(null)
            instanceof Recovery recovery
        && recovery.neverResumed(attempt.getVm(), attempt.getId())) {
      loop.post((core, _) -> core.neverResumed(attempt.getId()));
    }
  }

  void release(Attempt attempt, boolean resume) {
    String vm = attempt.getVm();
    carryOut(
        attempt,
        resume ? "kept" : "released",
        () -> {
          try {
            machinery
                .turn(
                    vm,
                    attempt.getId(),
                    () -> {
                      machinery.hypervisorOf(attempt).cancel(vm);
                      if (resume) {
                        machinery.hypervisorOf(attempt).resume(vm, attempt.getId());
                      }
                    })
                .ifPresent(at -> machinery.pauses().resumed(attempt.getId(), at));
            machinery
                .pauses()
                .length(attempt.getId())
                .ifPresent(pause -> loop.post((core, _) -> core.timed(attempt.getId(), pause)));
          } catch (IOException e) {
            throw stateOf(attempt) == GuestState.ABSENT
                ? new ForeignCopyException(vm + " is gone")
                : e;
          }
        });
  }

  void resume(Attempt attempt) {
    String vm = attempt.getVm();
    carryOut(
        attempt,
        "resumed",
        () -> {
          try {
            var _ =
                machinery.turn(
                    vm,
                    attempt.getId(),
                    () -> machinery.hypervisorOf(attempt).resume(vm, attempt.getId()));
          } catch (ResumeRefusedException refusal) {
            try {
              passOnProof(attempt);
            } catch (IOException e) {
              refusal.addSuppressed(e);
            }
            throw refusal;
          }
        });
  }

  void pause(Attempt attempt) {
    carryOut(
        attempt,
        "paused a second copy",
        () -> machinery.hypervisorOf(attempt).pause(attempt.getVm(), attempt.getId()));
  }

  void destroy(Attempt attempt) {
    carryOut(
        attempt,
        "dropped",
        () -> {
          keepFromBooting(attempt);
          machinery.hypervisorOf(attempt).destroy(attempt.getVm(), attempt.getId());
        });
  }

  /** A source's definition outlasts its copy until the attempt is settled. */
  private void keepFromBooting(Attempt attempt) {
    try {
      if (machinery.hypervisorOf(attempt).capability(ChangeCheck.class).orElse(null)
          instanceof ChangeCheck check) {
        check.keepFromBooting(attempt.getVm(), attempt.getId());
      }
    } catch (IOException e) {
      LOG.warn("its owner could boot it {} cause=\"{}\"", AttemptStream.id(attempt), e.toString());
    }
  }

  /** {@code mayHaveRun} is said of a guest that has turned back from here. */
  void settle(Attempt attempt, Ending ending, boolean mayHaveRun) {
    machinery.pauses().forget(attempt.getId());
    carryOut(
        attempt,
        "settled",
        () -> {
          if (ending == Ending.LEFT) {
            lateEdits.forward(attempt);
          }
          settle(machinery.hypervisorOf(attempt), attempt.getVm(), attempt.getId(), ending);
          if (attempt.hasDisks()) {
            machinery.diskMoves().settleDisks(attempt, ending, mayHaveRun);
          }
          if (hypervisor.capability(BookedMoves.class).orElse(null)
              instanceof BookedMoves bookings) {
            bookings.giveBack(attempt.getVm(), attempt.getId(), ending);
          }
          if (ending == Ending.LEFT
              && checks.after(attempt).orElse(null) instanceof HealthChecks.Result result) {
            loop.post(
                (core, _) -> core.checked(attempt.getId(), result.passed(), result.failure()));
          }
          checks.forget(attempt);
        });
  }

  private void settle(Hypervisor holder, String vm, long attempt, Ending ending)
      throws IOException {
    holder.settle(vm, attempt, ending);
    if (ending == Ending.STAYED || ending == Ending.ARRIVED) {
      var _ = autostarts.follow(vm);
    }
  }

  /** The log no longer waits for this, so it is repeated from here. */
  void settleArrival(Hypervisor holder, String vm, long attempt) {
    commands.inOrder(
        vm,
        () -> settle(holder, vm, attempt, Ending.ARRIVED),
        failure -> {
          LOG.warn("not settled vm={} attempt={} cause=\"{}\"", vm, attempt, failure.toString());
          machinery.later(() -> settleArrival(holder, vm, attempt));
        });
  }

  void settleEarlierArrivals() {
    commands.aside(
        () -> {
          for (Hypervisor holder : ShutOffGuests.withMover(hypervisor)) {
            Map<String, Long> arrivals =
                holder.capability(Recovery.class).orElse(null) instanceof Recovery recovery
                    ? recovery.unsettledArrivals()
                    : Map.of();
            loop.post((core, _) ->
                arrivals.forEach((vm, attempt) -> {
                  if (core.hasLanded(vm, attempt)) {
                    settleArrival(holder, vm, attempt);
                  }
                }));
          }
          adoptOwedAutostarts();
        },
        _ -> machinery.later(this::settleEarlierArrivals));
  }

  /** A new cluster knows nothing of a switchover that was under way. */
  private void adoptOwedAutostarts() {
    commands.aside(
        () -> {
          Map<String, Long> owed = autostarts.owed();
          loop.post((core, _) ->
              owed.forEach((vm, attempt) -> {
                if (!core.takesPartIn(attempt)) {
                  withholdAutostart(vm, attempt);
                }
              }));
        },
        _ -> machinery.later(this::adoptOwedAutostarts));
  }

  private void withholdAutostart(String vm, long attempt) {
    commands.inOrder(
        vm,
        () -> autostarts.withhold(vm, attempt),
        _ -> machinery.later(() -> withholdAutostart(vm, attempt)));
  }

  private void carryOut(Attempt attempt, String done, Command command) {
    commands.inOrder(
        attempt.getVm(),
        () -> {
          command.run();
          loop.post((core, nowS) -> core.carriedOut(attempt.getId(), HypervisorAnswer.DONE, nowS));
          LOG.info("{} {}", done, AttemptStream.id(attempt));
        },
        failure -> {
          loop.post((core, nowS) -> core.carriedOut(attempt.getId(), answer(failure), nowS));
          LOG.warn("not {} {} cause=\"{}\"", done, AttemptStream.id(attempt), failure.toString());
        });
  }

  private static HypervisorAnswer answer(IOException failure) {
    HypervisorAnswer.Kind kind =
        switch (failure) {
          case ResumeRefusedException _ -> HypervisorAnswer.Kind.REFUSED;
          case ForeignCopyException _ -> HypervisorAnswer.Kind.FOREIGN;
          default -> HypervisorAnswer.Kind.UNSURE;
        };
    return new HypervisorAnswer(
        kind, Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
  }

  private void inspected(Attempt attempt, Holding holding) {
    loop.post((core, nowS) -> core.inspected(attempt.getId(), holding, nowS));
  }

  /** To an attempt, a guest that its owner has paused or shut off is as good as running. */
  private GuestState stateOf(Attempt attempt) throws IOException {
    return machinery
        .hypervisorOf(attempt)
        .guest(attempt.getVm())
        .map(guest -> guest.state().isInService() ? GuestState.RUNNING : toWire(guest).getState())
        .orElse(GuestState.ABSENT);
  }

  private static Guest toWire(waves.agent.hypervisor.Guest guest) {
    return Guest.newBuilder()
        .setVm(guest.vm())
        .setUuid(guest.uuid())
        .setMemoryBytes(guest.memoryBytes())
        .setPluggedBytes(guest.pluggedBytes())
        .setVcpus(guest.vcpus())
        .setObstacle(guest.obstacle())
        .setPausedByOwner(guest.state() == waves.agent.hypervisor.Guest.State.PAUSED)
        .setShutOff(guest.state().isShutOff())
        .setSaved(guest.state() == waves.agent.hypervisor.Guest.State.SAVED)
        .setState(
            switch (guest.state()) {
              case RUNNING, SHUT_OFF, SAVED -> GuestState.RUNNING;
              case PAUSED, STOPPED, RECEIVED -> GuestState.PAUSED;
              case RECEIVING -> GuestState.INCOMING;
              case UNDRIVEN -> GuestState.UNKNOWN;
            })
        .build();
  }
}
