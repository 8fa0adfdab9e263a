package waves.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import java.io.Writer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.guests.PausedGuests;
import waves.control.ledger.Invariants;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.Command;
import waves.control.proto.Guest;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.FaultDraw;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;
import waves.world.generate.Generator;
import waves.world.generate.Trait;

/**
 * One seed's trial: a small hall under faults, storms and a restless operator, then left in peace.
 * It passes if every promise held, nothing is left over, and a reader of the events knows the
 * truth.
 */
final class Ordeal {
  private static final double TROUBLE_S = 60;
  private static final double ENDLESS_S = 20_000;
  private static final double DISK_IS_SEEN_S = 3;
  private static final double SECOND_THOUGHTS_PER_S = 0.5;
  private static final double TARGETS_PER_S = 0.4;
  private static final int RETRY_S = 60;
  private static final double MOST_ROUND_TRIP_S = 0.05;

  /**
   * A {@link ShadowLedger} checks every scheduler's ledger after each entry. That makes a trial
   * several times slower, so only some seeds have one. Give {@code -Dshadow=true} for all, after a
   * change to the ledger's tables or to what it derives (journal/decided-rows.md).
   */
  private static final boolean SHADOWED = Boolean.getBoolean("shadow");

  private static final int SHADOWED_EVERY = 16;
  private static final List<Double> MEAN_FAULT_GAPS_S = List.of(1.5, 4.0, 10.0);
  private static final List<Double> UPSETS_PER_S = List.of(0.0, 0.3, 1.0, 2.0);

  /** Each seed has a trial of each kind. */
  enum Kind {
    /** One hall is emptied into another. */
    NIGHT,
    /** The same beside churn and drains of hosts, and most often with a third hall. */
    DRAINS,
    /** A night in which disks move, most often after some preparation, which has faults too. */
    DISKS,
    /** A night under a control plane that has mishaps of its own. */
    CLOUD,
    /** A prepared night with references, on a store or on disks that move. */
    CACHED,
    /**
     * Drains among three halls, under an operator who goes back on what has just happened. Half of
     * them have guests with several disks, on several stores.
     */
    MIXED,
    /** A night with paused guests, some of which their owners resume. Half of them move disks. */
    PAUSED,
    /** A night with shut-off guests, which owners start and stop. Half of them move disks. */
    COLD,
    /**
     * Moves to targets, rebalances, and drains that put their VMs back. Half of them are beside a
     * night, as {@link #MIXED} is, and the rest are routine work with no evacuation.
     */
    TARGETS,
    /**
     * A night in which agents stall in spells, so that the links are overbooked. The halls are
     * close, and each spell ends at once, which leaves the lanes free to use all that they hold.
     */
    STALLED
  }

  /** How a trial went. */
  record Result(
      Summary summary,
      List<String> leftovers,
      List<Event> evidence,
      int hearsayReads,
      List<LoggedCosts.Figure> costs) {
    List<String> failures() {
      List<String> all = new ArrayList<>();
      summary
          .findings()
          .forEach((promise, grounds) ->
              all.add(promise + " " + summary.promises().get(promise) + ": " + grounds));
      leftovers.stream().limit(1).forEach(first -> all.add(first + ", of " + leftovers.size()));
      costs.stream()
          .filter(LoggedCosts.Figure::off)
          .limit(1)
          .forEach(off -> all.add("a figure is off: " + off));
      return all;
    }
  }

  final Simulation simulation;

  private final Kind kind;
  private final boolean isRoutine;
  private final SplittableRandom random;
  private final LoggedCosts costs;
  private final World world;
  private final List<ScriptedCommand> drains;

  Ordeal(long seed, Parts parts) {
    this(Kind.NIGHT, seed, parts);
  }

  Ordeal(Kind kind, long seed, Parts parts) {
    this.kind = kind;
    isRoutine = kind == Kind.TARGETS && seed % 2 == 0;
    random = new SplittableRandom(seed);
    World hall = hall(kind, seed);
    hall = hasSeveralDisks(kind, seed) ? new StorageDraw(random).withStores(hall) : hall;
    hall = random.nextInt(3) == 0 ? withGroupsToStage(hall) : hall;
    double gapS = MEAN_FAULT_GAPS_S.get(random.nextInt(MEAN_FAULT_GAPS_S.size()));
    world = hall.withFaults(FaultDraw.draw(hall.site(), seed, TROUBLE_S, gapS));
    var setup =
        new Setup(seed, random.nextBoolean() ? 3 : 5, 1, random.nextInt(4) == 0 ? 256 : 1, parts);
    simulation =
        new Simulation(
            world,
            setup.apart(roundTripS(seed) / (kind == Kind.STALLED ? 10 : 1)),
            Writer.nullWriter());
    simulation.troubleNetwork(TROUBLE_S, 5 * MEAN_FAULT_GAPS_S.get(random.nextInt(3)));
    drains =
        hasDrains(kind, seed)
            ? new DrainDraw(world.site(), random.split(), kind == Kind.TARGETS).until(TROUBLE_S)
            : List.of();
    simulation.script(drains, _ -> {});
    costs = new LoggedCosts(simulation);
    if (SHADOWED || seed % SHADOWED_EVERY == 0) {
      new ShadowLedger(simulation).watch();
    }
    if (hasSeveralDisks(kind, seed)) {
      new StorageDraw(random).attachDisks(simulation.halls);
      simulation.pass(DISK_IS_SEEN_S);
    }
    if (kind == Kind.CLOUD) {
      simulation.halls.controlPlane.pace = random.nextDouble(1, 15) / 15;
      simulation.halls.controlPlane.mishapShare = random.nextInt(3) * 0.1;
    }
    if (kind == Kind.CACHED
        || ((kind == Kind.DISKS
                || (kind == Kind.COLD && seed % 2 == 0)
                || hasSeveralDisks(kind, seed))
            && random.nextInt(4) > 0)) {
      prepare(random.nextDouble(TROUBLE_S), seed, gapS);
    }
  }

  /** The night is asked for only once its cluster is whole again, as at the start of the others. */
  private void prepare(double spanS, long seed, double gapS) {
    simulation.prepare(1, _ -> {});
    List<Fault> faults =
        FaultDraw.draw(world.site(), ~seed, spanS, gapS).stream()
            .filter(fault -> fault.step() == null)
            .toList();
    faults.forEach(fault ->
        simulation.scene.agenda.after(fault.atS(), () -> simulation.injector.inject(fault)));
    // A fault's time is rounded, so the last can lie just after the span.
    simulation.pass(faults.stream().mapToDouble(Fault::atS).reduce(spanS, Math::max));
    while (simulation.injector.calmS() < 1) {
      simulation.pass(1);
    }
  }

  /**
   * Memory compresses in every hall. One hall in ten forbids making use of that. A third have
   * placement rules, and a third windows.
   */
  private static World hall(Kind kind, long seed) {
    var dice = new SplittableRandom(-seed).split();
    Set<Trait> traits = EnumSet.of(Trait.UNLIKE_CORES, Trait.STOPS_COMPRESSING);
    traits.removeIf(_ -> dice.nextBoolean());
    traits.add(Trait.COMPRESSIBLE);
    boolean compresses = dice.nextInt(10) > 0;
    Stream.of(Trait.PLACEMENT_RULES, Trait.WINDOWS)
        .filter(_ -> dice.nextInt(3) == 0)
        .forEach(traits::add);
    if (kind == Kind.DISKS
        || hasSeveralDisks(kind, seed)
        || (kind == Kind.CLOUD && seed % 5 == 0)) {
      traits.add(Trait.DISKS);
    }
    if (kind == Kind.TARGETS && seed % 5 == 0) {
      traits.add(Trait.DISKS);
    }
    if (kind == Kind.PAUSED) {
      traits.addAll(seed % 2 == 0 ? Set.of(Trait.PAUSED, Trait.DISKS) : Set.of(Trait.PAUSED));
    }
    if (kind == Kind.COLD) {
      traits.addAll(seed % 2 == 0 ? Set.of(Trait.SHUT_OFF, Trait.DISKS) : Set.of(Trait.SHUT_OFF));
    }
    if (kind == Kind.CACHED) {
      traits.addAll(seed % 3 == 0 ? Set.of(Trait.CACHED, Trait.DISKS) : Set.of(Trait.CACHED));
    }
    if (hasDrains(kind, seed)) {
      traits.add(Trait.CHURN);
      Stream.of(Trait.MANY_HALLS, Trait.DRAINS)
          .filter(_ -> kind == Kind.MIXED || dice.nextInt(4) > 0)
          .forEach(traits::add);
    }
    World hall = Generator.small(seed, traits);
    Site site = (kind == Kind.CLOUD ? Drill.managed(hall) : hall).site();
    return hall.withSite(site.withLimits(site.limits().withCompression(compresses)));
  }

  private static boolean hasDrains(Kind kind, long seed) {
    return kind == Kind.DRAINS
        || kind == Kind.MIXED
        || kind == Kind.TARGETS
        || (kind != Kind.NIGHT && seed % 3 == 0);
  }

  private static boolean hasSeveralDisks(Kind kind, long seed) {
    return kind == Kind.MIXED && seed % 2 == 0;
  }

  /** Half of the halls stand side by side. */
  private static double roundTripS(long seed) {
    return Math.max(
        0, new SplittableRandom(~seed).nextDouble(-MOST_ROUND_TRIP_S, MOST_ROUND_TRIP_S));
  }

  Result run() {
    simulation.begin(
        isRoutine
            ? Command.newBuilder().setSurvey(Inventories.encode(world.site()))
            : simulation.evacuation());
    if (kind == Kind.STALLED) {
      planStalls();
    }
    var meddler = new Meddler(simulation, random.split());
    var follower = new EventFollower(simulation);
    double steeringPerS = random.nextInt(3) * 0.2;
    double upsetsPerS = UPSETS_PER_S.get(random.nextInt(UPSETS_PER_S.size()));
    for (double atS = 0; atS < TROUBLE_S; atS += 0.25) {
      if (random.nextDouble() < steeringPerS * 0.25 && !isRoutine) {
        meddler.steer();
      }
      if (random.nextDouble() < upsetsPerS * 0.25 && !isRoutine) {
        meddler.upset();
      }
      if (kind == Kind.TARGETS && random.nextDouble() < TARGETS_PER_S * 0.25) {
        meddler.target();
      }
      if ((kind == Kind.MIXED || (kind == Kind.TARGETS && !isRoutine))
          && random.nextDouble() < SECOND_THOUGHTS_PER_S * 0.25) {
        meddler.reconsider();
      }
      meddler.read();
      follower.poll();
      simulation.pass(0.25);
    }
    meddler.restorePower();
    simulation.halls.controlPlane.mishapShare = 0;
    while (simulation.injector.calmS() < 1) {
      simulation.pass(1);
    }
    if (isRoutine) {
      meddler.liftRestrictions();
    } else {
      meddler.relent();
    }
    meddler.resume(drains);
    simulation.runOut((nightS, vmsLeft) -> {
      checkState(nightS < ENDLESS_S, "the night never ends");
      meddler.keepWatch(nightS, vmsLeft);
      follower.poll();
    });
    seeRetriesOut();
    List<Event> evidence = meddler.hearsay.sift(simulation.close());
    var night = new RunEvidence(world, List.of(evidence));
    Ledger ledger = simulation.ledger();
    List<LoggedCosts.Figure> figures = ledger == null ? List.of() : costs.of(ledger, night);
    List<String> leftovers = leftovers(simulation);
    return new Result(
        Audit.judge(night),
        leftovers.isEmpty() ? follower.errors() : leftovers,
        evidence,
        meddler.hearsay.repeats(),
        figures);
  }

  private void planStalls() {
    for (double atS = 0; atS < TROUBLE_S; ) {
      double share = random.nextDouble(0.05, 0.4);
      boolean together = random.nextInt(4) == 0;
      double forS = random.nextDouble(4, 15);
      simulation.scene.agenda.after(atS, () -> simulation.injector.stall(share, together, forS));
      atS += forS + random.nextDouble(0.1, 4);
    }
  }

  /**
   * A blocked VM is tried again every few minutes, and the night may be given up just as such a try
   * has begun. The run then goes on, under the audit, until that try is a minute old, or anything
   * else is left over.
   */
  private void seeRetriesOut() {
    double endS = simulation.scene.nowS() + RETRY_S;
    while (simulation.scene.nowS() < endS
        && !leftovers(simulation).isEmpty()
        && leftovers(simulation, youngRetries(), this::isYoung).isEmpty()) {
      simulation.pass(1);
    }
  }

  private boolean isYoung(Booking booking) {
    return simulation.scene.nowS() < (booking.getBookedEpochMs() - Scene.EPOCH_MS) / 1e3 + RETRY_S;
  }

  /**
   * The attempts that began in the last minute, for VMs that were then blocked. One that waits for
   * its control plane is not, so a block of the minute before counts too.
   */
  private Predicate<Attempt> youngRetries() {
    Map<String, Double> blockedUntilS = new HashMap<>();
    Map<String, Double> untilS = new HashMap<>();
    for (Event event : simulation.evidence()) {
      if (event instanceof Event.StatusRead read && read.standing() == Event.Standing.BLOCKED) {
        blockedUntilS.put(read.vm(), Double.POSITIVE_INFINITY);
      } else if (event instanceof Event.StatusRead read) {
        double lapsesS = read.atS() + (kind == Kind.CLOUD ? RETRY_S : 0);
        blockedUntilS.computeIfPresent(read.vm(), (_, soFarS) -> Math.min(soFarS, lapsesS));
      } else if (event instanceof Event.Running running) {
        blockedUntilS.remove(running.vm());
      } else if (event instanceof Event.Receiving start
          && start.atS() < blockedUntilS.getOrDefault(start.vm(), 0.0)) {
        untilS.put(start.vm(), start.atS() + RETRY_S);
      }
    }
    return open -> simulation.scene.nowS() < untilS.getOrDefault(open.getVm(), 0.0);
  }

  /** Attempts that were never settled, and copies of guests that nobody runs. */
  static List<String> leftovers(Simulation simulation) {
    return leftovers(simulation, _ -> false, _ -> false);
  }

  private static List<String> leftovers(
      Simulation simulation, Predicate<Attempt> spared, Predicate<Booking> sparedBooking) {
    List<String> found = new ArrayList<>();
    Ledger ledger = simulation.ledger();
    if (ledger == null) {
      return List.of("no scheduler leads");
    }
    found.addAll(Invariants.ofAll(ledger));
    Set<List<String>> sparedCopies = new HashSet<>();
    for (Attempt open : ledger.attempts().all()) {
      if (spared.test(open)
          && open.equals(Iterables.getLast(ledger.attempts().ofVm(open.getVm())))) {
        sparedCopies.add(List.of(open.getVm(), open.getSource()));
        sparedCopies.add(List.of(open.getVm(), open.getDestination()));
      } else {
        found.add("unsettled: " + Transcript.brief(open));
      }
    }
    Predicate<Booking> ofSpared =
        sparedBooking.or(
            booking -> sparedCopies.contains(List.of(booking.getVm(), booking.getDestination())));
    ledger.bookings().all().stream()
        .filter(ofSpared.negate())
        .forEach(booking -> found.add("unsettled: " + Transcript.brief(booking)));
    found.addAll(simulation.halls.controlPlane.findings(ofSpared));
    simulation.halls.hosts.forEach((name, host) -> {
      for (Guest guest : host.hypervisor.guests()) {
        if (!sparedCopies.contains(List.of(guest.getVm(), name))
            && (!PausedGuests.isInService(guest)
                || !ledger.fleet().residents(name).contains(guest.getVm()))) {
          found.add("a stray copy on " + name + ": " + Transcript.brief(guest));
        }
      }
    });
    return found;
  }

  /** Allows staging, and makes it needed: groups write hard, and may not be throttled. */
  private static World withGroupsToStage(World hall) {
    Site site = hall.site().withStaging();
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(hall.guests());
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : site.vms()) {
      boolean grouped = !vm.affinityGroup().isEmpty();
      vms.add(grouped ? vm.withLimits(vm.maxDowntimeS(), 0) : vm);
      if (grouped) {
        guests.put(vm.name(), Steps.constant(new GuestLoad(400 * Units.MB, vm.memoryBytes())));
      }
    }
    return new World(site.withVms(vms), guests, hall.links(), hall.traffic(), List.of())
        .withMemories(hall.memories())
        .withDefects(hall.defects())
        .withDisks(hall.disks())
        .withScript(hall.script());
  }
}
