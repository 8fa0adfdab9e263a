package waves.control.leader.seeds;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.moves.Supervisor;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Ledger;
import waves.control.ledger.SeedRoom;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DiskCopy;
import waves.control.proto.Entry;
import waves.control.proto.Listing;
import waves.control.proto.Seeding;
import waves.control.proto.Transfer;
import waves.planner.PlanInput;
import waves.planner.SeedPlan;
import waves.planner.SeedReview;
import waves.planner.api.Dispatcher;
import waves.planner.cost.Backlog;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.SeedWait;
import waves.site.Host;

/**
 * Opens a transfer for each VM whose disks must move, and ends those that are no longer of use. The
 * places come from a plan of all that is due or being prepared for, so that the seeds leave room
 * for the VMs that have none. That plan starts from the same facts as the night's.
 */
public final class SeedPlacer {
  private static final int MOST_CHECKS_A_TICK = 500;
  private static final int MOST_OPENS_A_RECORD = 250;
  private static final double CHECK_ALL_EVERY_S = 300;

  /** VMs that found no place are planned for again this often, and in a large hall less often. */
  private static final double REPLAN_S = 10;

  private static final double REPLAN_S_PER_VM = 0.03;

  /** Seeds that the night's plan has no doubt of, or does not know, are reviewed this often. */
  private static final double REVIEW_EVERY_S = 1800;

  private static final double PREPARING_PATIENCE_S = 3600;

  /** A VM has time to try so many other hosts before it returns to one on which its seed failed. */
  private static final int TRIES_BEFORE_RETURN = 20;

  /**
   * A path that is not in use is not measured, so the other hall may always look better. A VM whose
   * seeds were given up twice keeps the next for this long, and four times as long after each more.
   */
  private static final double LEAST_KEPT_S = 300;

  private static final double LEAST_WAIT_S = 0.1;
  private static final double LONGEST_WAIT_S = 30;

  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final AgentRegistry registry;
  private final LeaderSeeds seeds;
  private final MeasuredBacklogs backlogs;
  private final SequencedSet<String> toCheck = new LinkedHashSet<>();

  /** The VMs that need a place, or a better one than their seed has. */
  private final Set<String> unplaced = new LinkedHashSet<>();

  /** By VM and in turn, the hosts of the latest plan on which no transfer has been opened yet. */
  private final SequencedMap<String, String> placed = new LinkedHashMap<>();

  /** By VM and host, until when a failed seed keeps the next away. */
  private final Table<String, String, Double> barredUntilS = HashBasedTable.create();

  /** By store, the destinations at which copies to it fail. */
  private final SetMultimap<String, String> failingOn = HashMultimap.create();

  /** See {@link SeedReview#misplaced}. */
  private final Map<LeaderSeed, Double> misplacedS = new HashMap<>();

  /** How often a VM's seed has been given up for another place, and until when the next stays. */
  private record Reseeding(int times, double keptUntilS) {}

  private final Map<String, Reseeding> reseedings = new HashMap<>();

  private Map<String, Obstacle> homeless = new HashMap<>();
  private Seeding.Builder record = Seeding.newBuilder();
  private boolean logging;
  private boolean planning;
  private long revision = -1;
  private long plannedRevision = -1;
  private double checkAllAtS;
  private double replanAtS = Session.LONG_AGO;
  private double reviewAtS = Session.LONG_AGO;

  SeedPlacer(
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      LeaderSeeds seeds,
      MeasuredBacklogs backlogs) {
    this.backlogs = backlogs;
    this.ledger = ledger;
    this.outbox = outbox;
    this.registry = registry;
    this.seeds = seeds;
  }

  public void tick(Supervisor planner, long epochMs, double nowS) {
    if (logging) {
      return;
    }
    if (toCheck.isEmpty() && (revision != revision() || nowS >= checkAllAtS)) {
      revision = revision();
      checkAllAtS = nowS + Math.min(CHECK_ALL_EVERY_S, replanEveryS());
      toCheck.addAll(ledger.fleet().withDisks());
      seeds.all().forEach(seed -> toCheck.add(seed.transfer.getVm()));
      toCheck.addAll(unplaced);
      toCheck.addAll(reseedings.keySet());
      barredUntilS.values().removeIf(untilS -> untilS < nowS);
      failingOn.clear();
      seeds.all().stream()
          .filter(seed -> seed.failsAtDestination() && !seed.transfer.getEnded())
          .forEach(seed ->
              stores(seed).forEach(store -> failingOn.put(store, seed.transfer.getDestination())));
    }
    for (int left = Math.min(toCheck.size(), MOST_CHECKS_A_TICK); left > 0; left--) {
      check(toCheck.removeFirst(), epochMs, nowS);
    }
    openPlaced(nowS);
    if (record.getOpensCount() + record.getEndsCount() > 0) {
      logging = true;
      outbox.submit(Entry.newBuilder().setSeeding(record), (_, _) -> logging = false);
      record = Seeding.newBuilder();
    } else if (toCheck.isEmpty() && !registry.isCallingRoll()) {
      if (!placed.keySet().containsAll(unplaced)) {
        if ((!planning && plannedRevision != revision) || nowS >= replanAtS) {
          planner.tell(dispatcher -> plan(planner, dispatcher, epochMs, nowS));
        }
      } else if (nowS >= replanAtS && placed.isEmpty() && !seeds.all().isEmpty()) {
        replanAtS = nowS + REPLAN_S;
        planner.tell(dispatcher -> {
          if (nowS >= reviewAtS || dispatcher.doubtsSeeds()) {
            plan(planner, dispatcher, epochMs, nowS);
          } else {
            misplacedS
                .keySet()
                .removeIf(seed ->
                    ledger.fleet().find(seed.transfer.getVm()) instanceof VmState vm
                        && vm.goal() != null);
          }
        });
      }
    }
  }

  private long revision() {
    return ledger.revision() + registry.impediments.revision();
  }

  private double replanEveryS() {
    return REPLAN_S + REPLAN_S_PER_VM * ledger.fleet().all().size();
  }

  private void check(String name, long epochMs, double nowS) {
    VmState vm = ledger.fleet().find(name);
    LeaderSeed seed = seeds.of(name);
    if (seed != null && whyUseless(seed.transfer, vm) instanceof String reason) {
      end(seed, reason);
    }
    if (vm == null || !ledger.diskRules().isExpectedToMove(vm)) {
      reseedings.remove(name);
      barredUntilS.row(name).clear();
    }
    boolean needsPlace =
        vm != null
            && ledger.diskRules().move(vm) instanceof DiskMove move
            && move.obstacle() == null
            && (seed == null
                || isOutOfPatience(seed, vm, epochMs, nowS)
                || tiesGroupToFullHall(seed, vm));
    if (needsPlace) {
      plannedRevision = unplaced.add(name) ? -1 : plannedRevision;
    } else if (unplaced.remove(name)) {
      placed.remove(name);
    }
  }

  /** A seed fixes its group's hall, so it gives way where a mate finds no host in that one. */
  private boolean tiesGroupToFullHall(LeaderSeed seed, VmState vm) {
    if (vm.group().isEmpty() || !(vm.goal() instanceof Goal goal) || goal.halls().size() == 1) {
      return false;
    }
    return ledger.fleet().members(vm.group()).stream().anyMatch(homeless::containsKey)
        || (ledger.fleet().findHost(placed.getOrDefault(vm.name(), "")) instanceof Host next
            && ledger.fleet().findHost(seed.transfer.getDestination()) instanceof Host present
            && !next.hall().equals(present.hall()));
  }

  private void end(LeaderSeed seed, String reason) {
    if (!seed.transfer.getMayHaveRun()) {
      record.addEndsBuilder().setTransfer(seed.transfer.getId()).setReason(reason);
    }
  }

  private void giveUp(LeaderSeed seed, String reason, double nowS) {
    if (!seed.transfer.getEnded() && !seed.transfer.getMayHaveRun()) {
      reseedings.merge(
          seed.transfer.getVm(),
          new Reseeding(1, nowS),
          (last, _) ->
              new Reseeding(last.times + 1, nowS + LEAST_KEPT_S * Math.pow(4, last.times - 1)));
    }
    end(seed, reason);
  }

  private boolean isKept(String vm, double nowS) {
    return ledger.fleet().find(vm) instanceof VmState known
        && unitOf(known)
            .anyMatch(one ->
                reseedings.get(one.name()) instanceof Reseeding last && nowS < last.keptUntilS);
  }

  private @Nullable String whyUseless(Transfer seed, @Nullable VmState vm) {
    DiskRules rules = ledger.diskRules();
    if (vm == null || isDeleted(vm)) {
      return "its VM is gone";
    } else if (!vm.host().name().equals(seed.getSource())) {
      return "its VM runs on another host";
    } else if (!(ledger.fleet().findHost(seed.getDestination()) instanceof Host host)
        || ledger.agent(host.name()).getOff()) {
      return "its destination is gone";
    } else if (!rules.isExpectedToMove(vm)) {
      return "its move was called off";
    } else if (rules.awaitsItsDrain(vm, host.hall())) {
      return null;
    } else if (rules.goal(vm) instanceof Goal goal && !goal.halls().contains(host.hall())) {
      return "its VM is to go to another hall";
    } else if (isLeftByItsGroup(seed, vm, host.hall())) {
      return "its group is to go to another hall";
    }
    return rules.goal(vm) != null && !SeedRoom.matches(ledger, seed, vm)
        ? "other disks must go with its VM"
        : null;
  }

  /** A group lands in one hall, which is that of its latest seed. */
  private boolean isLeftByItsGroup(Transfer seed, VmState vm, String hall) {
    return ledger.diskRules().goal(vm) instanceof Goal goal
        && goal.halls().size() > 1
        && ledger.attempts().ofVm(vm.name()).isEmpty()
        && unitOf(vm)
            .anyMatch(mate ->
                ledger.transfers().seedOf(mate.name()) instanceof Transfer later
                    && later.getId() > seed.getId()
                    && ledger.fleet().findHost(later.getDestination()) instanceof Host to
                    && goal.halls().contains(to.hall())
                    && !to.hall().equals(mate.host().hall())
                    && !to.hall().equals(hall));
  }

  private Stream<VmState> unitOf(VmState vm) {
    return vm.group().isEmpty()
        ? Stream.of(vm)
        : ledger.fleet().members(vm.group()).stream().map(ledger.fleet()::get);
  }

  /** A guest that is only shut off may be started again, and keeps its seed. */
  private boolean isDeleted(VmState vm) {
    String host = vm.host().name();
    return !vm.present()
        && !vm.keepsPlace()
        && (ledger.fleet().findHost(host) == null
            || ledger.agent(host).getOff()
            || (registry.currentListing(host) instanceof Listing listing
                && !listing.getShutOffList().contains(vm.name())));
  }

  /**
   * Whether the destination has been unable to take the guest for so long that another is worth a
   * new seed. The more has been copied, the longer that is.
   */
  private boolean isOutOfPatience(LeaderSeed seed, VmState vm, long epochMs, double nowS) {
    String host = seed.transfer.getDestination();
    boolean allowed = SeedRoom.mayFollow(ledger, vm, seed.transfer);
    boolean due = vm.goal() != null && !ledger.holds(vm, epochMs);
    double patienceS = due ? SeedReview.DUE_PATIENCE_S : PREPARING_PATIENCE_S;
    boolean failing = failsByItsHost(seed);
    boolean usable = allowed && isOpen(seed) && !failing;
    if (failing || registry.impediments.isRefusedBy(vm.name(), host)) {
      barredUntilS.put(vm.name(), host, nowS + TRIES_BEFORE_RETURN * patienceS);
    } else if (usable && !misplacedS.containsKey(seed)) {
      barredUntilS.remove(vm.name(), host);
      seed.misplacedSinceS = LeaderAttempt.NEVER;
      return false;
    }
    seed.misplacedSinceS = Math.min(seed.misplacedSinceS, nowS);
    if (usable && !ledger.attempts().ofVm(vm.name()).isEmpty()) {
      return false;
    }
    double copiedS =
        Math.max(
            misplacedS.getOrDefault(seed, 0.0),
            ((double) seed.transfer.getDataBytes() - seed.leftBytes())
                / ledger.fleet().site().limits().streamBytesPerS());
    return (due && !allowed) || nowS - seed.misplacedSinceS > patienceS + copiedS;
  }

  private boolean isOpen(LeaderSeed seed) {
    String host = seed.transfer.getDestination();
    return registry.reachable(host) && registry.mayTake(seed.transfer.getVm(), host);
  }

  /**
   * Whether the copy fails where another host might do better. That one would write to the same
   * shared stores, so a store that is full, or fails other hosts too, takes the blame itself.
   */
  private boolean failsByItsHost(LeaderSeed seed) {
    return seed.failsAtDestination()
        && stores(seed)
            .anyMatch(store ->
                store.isEmpty()
                    || registry.diskFolders(seed.transfer.getDestination()).stream()
                        .filter(folder -> folder.store().equals(store))
                        .allMatch(
                            folder -> folder.freeBytes() > 0 && failingOn.get(store).size() <= 1));
  }

  private static Stream<String> stores(LeaderSeed seed) {
    return seed.transfer.getDisksList().stream().map(DiskCopy::getStore);
  }

  private void plan(Supervisor planner, Dispatcher dispatcher, long epochMs, double nowS) {
    planning = true;
    plannedRevision = revision;
    replanAtS = nowS + replanEveryS();
    reviewAtS = nowS + REVIEW_EVERY_S;
    Set<String> free = Set.copyOf(unplaced);
    var bars =
        SeedBars.of(
            ledger, registry, unplaced, Maps.transformValues(barredUntilS.rowMap(), Map::keySet));
    Supplier<Backlog> work = backlogs.of(ledger.preparedBacklog(epochMs), epochMs);
    Supplier<PlanInput> input = dispatcher.input(() -> work.get().refusing(bars));
    planner.background(
        () -> SeedPlan.of(input.get(), free),
        plan -> {
          planning = false;
          homeless = new HashMap<>(plan.blocked());
          follow(plan, free, nowS);
          placed.clear();
          placed.putAll(Maps.filterKeys(plan.hosts(), unplaced::contains));
        },
        () -> {});
  }

  /**
   * A seed that was freed as misplaced stays so for as long as the plan has another host for it.
   */
  private void follow(SeedPlan plan, Set<String> free, double nowS) {
    misplacedS
        .keySet()
        .removeIf(seed ->
            !(free.contains(seed.transfer.getVm())
                && plan.hosts().get(seed.transfer.getVm()) instanceof String host
                && !host.equals(seed.transfer.getDestination())));
    SeedReview review = plan.review();
    review
        .misplaced()
        .forEach((vm, lostS) -> {
          if (seeds.of(vm) instanceof LeaderSeed seed && !isKept(vm, nowS)) {
            misplacedS.put(seed, lostS);
            toCheck.add(vm);
          }
        });
    for (String vm : review.yielding()) {
      if (seeds.of(vm) instanceof LeaderSeed seed
          && ledger.attempts().ofVm(vm).isEmpty()
          && !isKept(vm, nowS)) {
        giveUp(seed, "its VM cannot move, and another needs its room", nowS);
      }
    }
  }

  /** A VM that has a seed elsewhere gets its new one once its source has cleared that away. */
  private void openPlaced(double nowS) {
    var entries = placed.entrySet().iterator();
    while (entries.hasNext() && record.getOpensCount() < MOST_OPENS_A_RECORD) {
      Map.Entry<String, String> entry = entries.next();
      String vm = entry.getKey();
      if (seeds.of(vm) instanceof LeaderSeed seed) {
        if (seed.transfer.getDestination().equals(entry.getValue())
            || seed.transfer.getMayHaveRun()) {
          entries.remove();
        } else {
          giveUp(seed, "%s cannot take its VM".formatted(seed.transfer.getDestination()), nowS);
        }
      } else if (!(ledger.fleet().find(vm) instanceof VmState known
          && ledger.transfers().hasOn(vm, known.host().name()))) {
        record.addOpensBuilder().setVm(vm).setDestination(entry.getValue());
        entries.remove();
      }
    }
  }

  public List<SeedFinding> findings(double nowS) {
    return seeds.findings(this::failsByItsHost, nowS);
  }

  Map<String, Obstacle> homeless() {
    return Map.copyOf(Maps.filterKeys(homeless, unplaced::contains));
  }

  /** Why the VM's disks cannot be seeded as things stand, if they cannot. */
  private @Nullable Obstacle obstacle(VmState vm, DiskMove move, double nowS) {
    if (move.obstacle() != null) {
      return move.obstacle();
    } else if (seeds.of(vm.name()) instanceof LeaderSeed seed
        && seed.failure(nowS) instanceof Obstacle failure) {
      return failure;
    }
    // With no better place, a guest may still be tried where its seed is.
    return !unplaced.contains(vm.name())
            || (seeds.of(vm.name()) instanceof LeaderSeed seed
                && SeedRoom.mayFollow(ledger, vm, seed.transfer)
                && isOpen(seed))
        ? null
        : homeless.get(vm.name());
  }

  /** What the VM's disks keep it waiting for, or null if it may begin its move. */
  public @Nullable SeedWait waitOf(VmState vm, double nowS) {
    if (!(ledger.diskRules().move(vm) instanceof DiskMove move)) {
      return null;
    } else if (obstacle(vm, move, nowS) instanceof Obstacle obstacle) {
      return new SeedWait(obstacle, true, 1, move.leftBytes(), Session.LONG_AGO);
    }
    LeaderSeed seed = seeds.of(vm.name());
    if (seed != null && seed.isReady(vm.vm().memoryBytes(), nowS)) {
      toCheck.add(vm.name());
      return null;
    }
    double leftBytes = seed == null ? move.leftBytes() : seed.leftBytes();
    double leastS = leftBytes / ledger.fleet().site().limits().streamBytesPerS();
    String reason =
        seed == null
            ? "a place is being found for the disks of " + vm.name()
            : "the disks of %s have yet to be copied to %s"
                .formatted(vm.name(), seed.transfer.getDestination());
    return new SeedWait(
        new Obstacle(reason, null),
        false,
        Math.clamp(leastS / 2, LEAST_WAIT_S, LONGEST_WAIT_S),
        leftBytes,
        seed == null ? Session.LONG_AGO : seed.advancedAtS());
  }
}
