package waves.control.leader.moves;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import waves.control.SchedulerEffects;
import waves.control.guests.AgentRevision;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Accounts;
import waves.control.leader.leases.DeliveryWatch;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.PathAccount;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Ledger;
import waves.control.ledger.WaysBack;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Admit;
import waves.control.proto.Admitted;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.Sample;
import waves.control.proto.SampleCompression;
import waves.control.proto.ToAgent;
import waves.planner.api.Directives;
import waves.planner.api.Pace;
import waves.site.HallPair;
import waves.site.Host;

/** Turns a dispatcher's directives into records, messages and paces. */
public final class DirectiveRunner {
  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final AgentRegistry registry;
  private final Accounts accounts;
  private final LeaderAttempts flights;
  private final Switchovers switchovers;
  private final Set<Session> toGrant;
  private final SchedulerEffects effects;
  private final Set<String> turning = new HashSet<>();
  private boolean admitting;

  public DirectiveRunner(
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      Accounts accounts,
      LeaderAttempts flights,
      Switchovers switchovers,
      Set<Session> toGrant,
      SchedulerEffects effects) {
    this.ledger = ledger;
    this.outbox = outbox;
    this.registry = registry;
    this.accounts = accounts;
    this.flights = flights;
    this.switchovers = switchovers;
    this.toGrant = toGrant;
    this.effects = effects;
  }

  public boolean mayAdmit() {
    return !admitting;
  }

  /** Carries out the directives. */
  public void follow(Directives directives, double nowS) {
    directives.paces.forEach(this::pace);
    directives.aborts.forEach((attempt, reason) -> {
      LeaderAttempt flight = flights.find(attempt);
      if (flight != null && flight.undecided()) {
        switchovers.abort(List.of(flight), reason);
      }
    });
    abortStuck(nowS);
    registry.impediments.networks.review(flights.undecided());
    abortHeldBack();
    abortTooNear();
    admit(directives.admissions);
    directives.samples.forEach(this::sample);
    directives.compressionSamples.forEach(this::sampleCompression);
    directives.retreats.forEach(this::retreat);
    directives.advances.forEach(group -> turn(group, Entry.newBuilder().setAdvance(group)));
  }

  private void retreat(String group) {
    if (WaysBack.find(ledger, group, registry::reachable) instanceof Map<String, String> hosts) {
      turn(group, Entry.newBuilder().setRetreat(group).addAllWaysBack(hosts.values()));
    }
  }

  private void turn(String group, Entry.Builder entry) {
    if (turning.add(group)) {
      outbox.submit(entry, (_, _) -> turning.remove(group));
    }
  }

  private void abortStuck(double nowS) {
    for (LeaderAttempt flight : flights.undecided()) {
      if (!flight.isSwitching()
          && flight.delivery.failedAt(nowS) instanceof DeliveryWatch.Layer layer) {
        switchovers.abort(List.of(flight), layer.words(flight));
      }
    }
  }

  /** Ends the attempts of a group once one of its members is known to be unable to follow. */
  private void abortHeldBack() {
    if (registry.impediments.current().guests().isEmpty()) {
      return;
    }
    for (LeaderAttempt flight : flights.undecided()) {
      String holder = registry.impediments.holder(ledger.fleet().get(flight.vm.name()));
      if (holder != null && !flight.isSwitching()) {
        switchovers.abort(
            List.of(flight),
            holder
                + (Objects.requireNonNull(registry.impediments.current().guests().get(holder))
                        .atFault()
                    ? " cannot move live"
                    : " waits for its network to be checked"));
      }
    }
  }

  private void abortTooNear() {
    if (registry.sightings.isEmpty()) {
      return;
    }
    for (LeaderAttempt flight : flights.undecided()) {
      if (flight.undecided() && registry.sightings.bars(flight.vm.name(), flight.receiver.host)) {
        switchovers.abort(
            List.of(flight), "a VM of its spread group runs too near " + flight.receiver.host);
      }
    }
  }

  private void pace(long attempt, Pace pace) {
    LeaderAttempt flight = flights.find(attempt);
    if (flight == null || !flight.undecided()) {
      return;
    }
    Pace before = flight.pace;
    // The order to stop was reckoned with the encoding then in force.
    flight.pace = flight.isSwitching() ? pace.compressed(before.compress()) : pace;
    if (pace.throttle() != before.throttle()
        || flight.pace.compress() != before.compress()
        || flight.pace.readBytesPerS() != before.readBytesPerS()
        || pace.stopBelowBytes() > 2 * before.stopBelowBytes()) {
      toGrant.add(flight.sender);
    }
  }

  private void admit(List<Directives.Admission> admissions) {
    if (admissions.isEmpty() || admitting) {
      return;
    }
    Admit.Builder admit = Admit.newBuilder();
    for (Directives.Admission admission : admissions) {
      VmState tracked = ledger.fleet().find(admission.vm());
      if (tracked == null || flights.holds(tracked, effects.epochMs())) {
        continue;
      }
      Session source = registry.session(tracked.host().name());
      // The log cannot take a listing in until that host's earlier moves are settled.
      if (!source.lacks(tracked.name())) {
        long bootBytes = source.bootBytes(tracked.name());
        Admitted.Builder move =
            Admitted.newBuilder()
                .setHasLocalState(
                    source.listed(tracked.name()).filter(Guest::getHasLocalState).isPresent());
        if (ledger.agent(tracked.host().name()).getChecksGuests()) {
          source
              .listed(tracked.name())
              .filter(Guest::hasVlans)
              .map(Guest::getVlans)
              .ifPresent(move::setVlans);
        }
        admit.addMoves(
            move.setAttempt(ledger.attempts().lastId() + 1 + admit.getMovesCount())
                .setVm(admission.vm())
                .setDestination(admission.destination())
                .setStaged(admission.staged())
                .setSideChannels(sideChannels(tracked, admission))
                .setBootBytes(bootBytes == tracked.vm().memoryBytes() ? 0 : bootBytes));
      }
    }
    if (admit.getMovesCount() > 0) {
      admitting = true;
      outbox.submit(Entry.newBuilder().setAdmit(admit), (_, _) -> admitting = false);
    }
  }

  /** On several channels, an older source leaves old data in the guest's empty pages. */
  private int sideChannels(VmState vm, Directives.Admission admission) {
    if (!(registry.find(vm.host().name()) instanceof Session source
        && AgentRevision.provesSafety(source.sent))) {
      return 0;
    }
    Host to =
        Objects.requireNonNullElse(ledger.fleet().findHost(admission.destination()), vm.host());
    double portBytesPerS = Math.min(vm.host().migrationBytesPerS(), to.migrationBytesPerS());
    double roomBytesPerS =
        accounts.between(HallPair.of(vm.host(), to)).stream()
            .mapToDouble(PathAccount::usableBytesPerS)
            .sum();
    return ledger.fleet().site().limits().sideChannels(portBytesPerS, roomBytesPerS);
  }

  private void sample(Directives.Sampling sampling) {
    VmState tracked = ledger.fleet().find(sampling.vm());
    if (tracked != null) {
      Sample.Builder sample =
          Sample.newBuilder().setVm(sampling.vm()).setWindowS(sampling.windowS());
      effects.send(tracked.host().name(), ToAgent.newBuilder().setSample(sample).build());
    }
  }

  private void sampleCompression(String vm) {
    VmState tracked = ledger.fleet().find(vm);
    if (tracked != null && ledger.fleet().site().mayCompress(tracked.vm())) {
      SampleCompression.Builder sample = SampleCompression.newBuilder().setVm(vm);
      effects.send(
          tracked.host().name(), ToAgent.newBuilder().setSampleCompression(sample).build());
    }
  }
}
