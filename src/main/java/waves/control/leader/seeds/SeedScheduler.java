package waves.control.leader.seeds;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.grants.ReadLeases;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Session;
import waves.control.ledger.Attempts;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Transfer;
import waves.planner.api.ClusterView;
import waves.planner.api.Pace;
import waves.planner.work.Goal;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.SwitchWindow;

/**
 * Leases to transfers what the moves leave. Each runs as fast as it can, in turn, so that seeds are
 * whole one after another and their guests can follow.
 */
public final class SeedScheduler {
  private static final double CHOOSE_EVERY_S = 0.5;

  /** So many stand ready on full links, with their lanes open, to take what comes free. */
  private static final int STANDING_BY = 2;

  private static final int MOST_LEASES = 256;

  /** A forecast stands for this long for each transfer in the queue. */
  private static final double FORECAST_S_A_SEED = 0.002;

  /** A transfer that others have overtaken keeps its lanes for this long. */
  private static final double OVERTAKEN_S = 5;

  /** One that keeps failing is tried for this long, and then rests for as long. */
  private static final double RETRY_S = 10;

  /** Seeds are stuck if none has come nearer to its end for this long. */
  private static final double STUCK_S = 10;

  /** Why a transfer wants a lease, the most pressing first. */
  private enum Need {
    DUE,
    PREPARING,
    STALE
  }

  /** A transfer's place in the queue. Their ids follow the plan by which they were placed. */
  private record Turn(
      Need need,
      boolean split,
      int drainPriority,
      double closesEpochMs,
      int priority,
      long id,
      HallPair halls,
      String drain) {
    static final Comparator<Turn> ORDER =
        Comparator.comparing(Turn::need)
            .thenComparing(turn -> !turn.split)
            .thenComparingInt(turn -> -turn.drainPriority)
            .thenComparingDouble(Turn::closesEpochMs)
            .thenComparingInt(turn -> -turn.priority)
            .thenComparingLong(Turn::id);

    /** Whether it cannot wait for what the moves leave. */
    boolean presses() {
      return need == Need.DUE && (split || Double.isFinite(closesEpochMs));
    }
  }

  private final Ledger ledger;
  private final LeaderSeeds seeds;
  private final Leases leases;
  private final ReadLeases reads;
  private final AgentRegistry registry;
  private final Map<LeaderSeed, Turn> turns = new HashMap<>();
  private final SortedMap<Turn, LeaderSeed> queue = new TreeMap<>(Turn.ORDER);
  private final Multiset<HallPair> ways = HashMultiset.create();
  private final Map<LeaderSeed, SeedLease> leased = new LinkedHashMap<>();
  private double chooseAtS = Session.LONG_AGO;
  private long revision = -1;
  private boolean wasHeld;
  private final Map<List<Object>, Boolean> filled = new HashMap<>();
  private Map<String, Double> forecastsS = Map.of();
  private double forecastAtS = Session.LONG_AGO;

  SeedScheduler(
      Ledger ledger, LeaderSeeds seeds, Leases leases, ReadLeases reads, AgentRegistry registry) {
    this.reads = reads;
    this.ledger = ledger;
    this.seeds = seeds;
    this.leases = leases;
    this.registry = registry;
  }

  /** Enters the transfers for which the log holds allowances from an earlier leader. */
  public void takeOver(double nowS) {
    seeds.all().stream()
        .filter(seed ->
            !ledger.attempts().allowances(seed.transfer.getId()).isEmpty()
                && isInInventory(seed.transfer))
        .forEach(seed -> open(seed, nowS));
  }

  private boolean isInInventory(Transfer transfer) {
    Fleet fleet = ledger.fleet();
    return fleet.find(transfer.getVm()) != null
        && fleet.findHost(transfer.getSource()) != null
        && fleet.findHost(transfer.getDestination()) != null;
  }

  /** Whether some VM that is due is having its disks copied. */
  public boolean isCopyingForMoves() {
    return leased.keySet().stream()
        .anyMatch(seed ->
            turns.get(seed) instanceof Turn turn && turn.need == Need.DUE && !seed.hasFailed());
  }

  /** Whether some VM that is due waits for its seed, and no seed is getting anywhere. */
  public boolean isStuck(double nowS) {
    return leased.keySet().stream().allMatch(seed -> nowS - seed.shrankAtS() > STUCK_S)
        && queue.entrySet().stream()
            .takeWhile(entry -> entry.getKey().need == Need.DUE)
            .anyMatch(entry -> entry.getValue().failure(nowS) == null);
  }

  /** Whether the disks that are due, at this priority or above, could use all the links' room. */
  public boolean fillsLinks(HallPair halls, int priority) {
    return !queue.isEmpty()
        && filled.computeIfAbsent(
            List.of(halls, priority),
            _ -> {
              var rates = new SeedRates(ledger, leases.accounts(), reads, List.of());
              return queue.entrySet().stream()
                  .takeWhile(entry -> entry.getKey().need == Need.DUE)
                  .takeWhile(
                      entry -> entry.getKey().split || entry.getKey().drainPriority >= priority)
                  .filter(entry -> entry.getKey().halls.equals(halls))
                  .map(Map.Entry::getValue)
                  .filter(seed ->
                      !seed.hasFailed() && hasAgents(seed.transfer) && isInInventory(seed.transfer))
                  .anyMatch(seed -> take(seed, rates) > 0 && !rates.hasRoom(halls));
            });
  }

  /** The copies that go ahead of moves, in turn, with the rates that they could use. */
  public List<ClusterView.PressingSeed> pressing() {
    SortedMap<Turn, LeaderSeed> pressing = new TreeMap<>(Turn.ORDER);
    leased.forEach((seed, lease) -> {
      if (turns.get(seed) instanceof Turn turn
          && turn.presses()
          && lease.flight.able()
          && !seed.hasFailed()
          && isInInventory(seed.transfer)) {
        pressing.put(turn, seed);
      }
    });
    var rates = new SeedRates(ledger, leases.accounts(), reads, List.of());
    return pressing.entrySet().stream()
        .map(entry -> {
          Transfer transfer = entry.getValue().transfer;
          return new ClusterView.PressingSeed(
              transfer.getVm(),
              entry.getKey().split,
              ledger.fleet().host(transfer.getSource()),
              ledger.fleet().host(transfer.getDestination()),
              take(entry.getValue(), rates));
        })
        .toList();
  }

  private boolean hasAgents(Transfer transfer) {
    return registry.reachable(transfer.getSource())
        && registry.reachable(transfer.getDestination());
  }

  /** By drain, about how long until the disks that wait for their first pass are seeded. */
  public Map<String, Double> forecastsS(double nowS) {
    if (nowS >= forecastAtS + FORECAST_S_A_SEED * queue.size()) {
      forecastAtS = nowS;
      forecastsS = queue.isEmpty() ? Map.of() : forecast();
    }
    return forecastsS;
  }

  /** Disks that have yet to begin are taken to compress as those under way do. */
  private Map<String, Double> forecast() {
    double usualPacked =
        leased.values().stream()
            .filter(lease -> lease.flight.leasedBytesPerS() > 0)
            .mapToDouble(SeedLease::packed)
            .average()
            .orElse(1);
    var work = new SeedRates(ledger, leases.accounts(), reads, List.of());
    Map<String, Double> byDrain = new HashMap<>();
    queue.forEach((turn, seed) -> {
      if (turn.need != Need.STALE && !seed.hasFailed() && isInInventory(seed.transfer)) {
        byDrain.merge(
            turn.drain,
            work.addWork(
                seed.transfer,
                seed.leftBytes(),
                seed.lease instanceof SeedLease lease ? lease.packed() : usualPacked),
            Math::max);
      }
    });
    return byDrain;
  }

  /** Sets the transfers' paces, once the moves have theirs. */
  public void steer(Collection<LeaderAttempt> moves, long epochMs, double nowS) {
    if (seeds.all().isEmpty() && leased.isEmpty()) {
      return;
    }
    MoveReads.share(moves, ledger, reads);
    boolean held = ledger.controls().holds(epochMs);
    if (revision != ledger.revision() || held != wasHeld) {
      revision = ledger.revision();
      wasHeld = held;
      seeds.all().forEach(seed -> enqueue(seed, epochMs, nowS));
      leased.forEach((seed, lease) -> {
        if (turns.containsKey(seed)) {
          lease.flight.follow(ledger.fleet());
        }
      });
    }
    seeds.takeStirred(seed -> enqueue(seed, epochMs, nowS));
    leased.entrySet().removeIf(entry -> review(entry.getKey(), entry.getValue(), nowS));
    if (nowS >= chooseAtS && !queue.isEmpty()) {
      chooseAtS = nowS + CHOOSE_EVERY_S;
      filled.clear();
      choose(moves, nowS);
    }
    if (!leased.isEmpty()) {
      share(moves);
    } else {
      reads.seeding(_ -> 0);
    }
  }

  /** Nobody knows the links' room now. */
  public void park() {
    leased.values().forEach(lease -> lease.flight.pace = Pace.PARKED);
  }

  private void enqueue(LeaderSeed seed, long epochMs, double nowS) {
    if (seed.lease instanceof SeedLease lease && !lease.isClosing()) {
      seed.mayLackBytes = MoveReads.readWithinLimitsBytes(seed, ledger);
      if (lease.isThrough(seed)) {
        seed.freshened(lease.hasGained(seed), nowS);
        close(lease);
      }
    }
    Turn next = turn(seed, epochMs, nowS);
    Turn before = next == null ? turns.remove(seed) : turns.put(seed, next);
    if (Objects.equals(before, next)) {
      return;
    }
    if (before != null) {
      queue.remove(before);
      ways.remove(before.halls);
    }
    if (next != null) {
      queue.put(next, seed);
      ways.add(next.halls);
      chooseAtS = next.need == Need.DUE ? Session.LONG_AGO : chooseAtS;
    }
  }

  private @Nullable Turn turn(LeaderSeed seed, long epochMs, double nowS) {
    Transfer transfer = seed.transfer;
    if (transfer.getEnded()
        || !seed.isHeard()
        || !(ledger.fleet().find(transfer.getVm()) instanceof VmState vm)) {
      return null;
    }
    long memoryBytes = vm.vm().memoryBytes();
    boolean underWay = seed.lease instanceof SeedLease lease && !lease.isClosing();
    boolean ready = seed.isReady(vm.goal() == null ? Long.MAX_VALUE : memoryBytes, nowS);
    if ((ready && !underWay && !seed.isStale(memoryBytes, nowS))
        || !(ledger.diskRules().goal(vm) instanceof Goal goal)
        || !isInInventory(transfer)
        || ledger
            .diskRules()
            .awaitsItsDrain(vm, ledger.fleet().host(transfer.getDestination()).hall())
        || ledger.attempts().ofVm(vm.name()).stream()
            .anyMatch(one -> Attempts.awaits(one, transfer.getSource()))) {
      return null;
    }
    boolean due = vm.goal() != null && !ledger.holds(vm, epochMs);
    if (!due && (!ledger.transfers().isPreparing() || ledger.controls().paused())) {
      return null;
    }
    HallPair halls = HallPair.of(vm.host(), ledger.fleet().host(transfer.getDestination()));
    return new Turn(
        ready ? Need.STALE : due ? Need.DUE : Need.PREPARING,
        ledger.fleet().isSplit(vm.group()) && !halls.isLocal(),
        ledger.controls().termsOf(goal.drain()).priority(),
        closesEpochMs(vm, epochMs),
        goal.priority(),
        transfer.getId(),
        halls,
        goal.drain());
  }

  /** The end of the VM's window, or of its group's. Infinite if there is none to come. */
  private double closesEpochMs(VmState vm, long epochMs) {
    double closes =
        SwitchWindow.of(
                vm.group().isEmpty()
                    ? List.of(vm.vm())
                    : Lists.transform(
                        ledger.fleet().members(vm.group()), mate -> ledger.fleet().get(mate).vm()),
                ledger.controls().acknowledgedEpochMs())
            .closesEpochMs();
    return closes > (double) epochMs ? closes : Double.POSITIVE_INFINITY;
  }

  /** Returns whether the lease is over. */
  private boolean review(LeaderSeed seed, SeedLease lease, double nowS) {
    lease.flight.checkHosts(nowS);
    boolean failing = nowS - lease.openedAtS > RETRY_S && seed.failure(nowS) != null;
    if (failing && !lease.isClosing()) {
      seed.restsUntilS = nowS + RETRY_S;
    }
    boolean over =
        (lease.isClosing()
                || failing
                || !turns.containsKey(seed)
                || lease.hasLostAnAgent()
                || nowS - lease.chosenAtS > OVERTAKEN_S)
            && close(lease);
    if (over) {
      seed.lease = null;
      seeds.note(seed);
    }
    return over;
  }

  private boolean close(SeedLease lease) {
    leases.changed();
    return lease.close();
  }

  /** Gives a lease to each transfer whose turn has come. */
  private void choose(Collection<LeaderAttempt> moves, double nowS) {
    var rates = new SeedRates(ledger, leases.accounts(), reads, moves);
    var ahead = new SeedRates(ledger, leases.accounts(), reads, List.of());
    Multiset<HallPair> standingBy = HashMultiset.create();
    int fullWays = 0;
    for (Map.Entry<Turn, LeaderSeed> entry : queue.entrySet()) {
      HallPair halls = entry.getKey().halls;
      LeaderSeed seed = entry.getValue();
      Transfer transfer = seed.transfer;
      // A move sends what its seed lacks anyway, so a night has no use for freshening.
      if (fullWays == ways.elementSet().size()
          || (entry.getKey().need == Need.STALE && !moves.isEmpty())) {
        return;
      } else if (standingBy.count(halls) == STANDING_BY
          || nowS < seed.restsUntilS
          || (seed.lease == null ? leased.size() >= MOST_LEASES : seed.lease.isClosing())
          || !hasAgents(transfer)) {
        continue;
      }
      if (entry.getKey().presses() && !isSilent(seed, nowS) && take(seed, ahead) > 0) {
        var _ = take(seed, rates);
      } else if (!rates.hasRoom(halls)) {
        fullWays += standingBy.add(halls, 1) + 1 == STANDING_BY ? 1 : 0;
      } else if (!isSilent(seed, nowS) && take(seed, rates) == 0) {
        continue;
      }
      SeedLease lease = seed.lease != null ? seed.lease : open(seed, nowS);
      lease.chosenAtS = nowS;
      if (!lease.flight.reports.sourceHeard()
          || lease.flight.sender.silentS(nowS) > CHOOSE_EVERY_S) {
        seeds.tell(transfer.getSource());
      }
    }
  }

  /** Room is not kept for a lease that cannot use it. */
  private static boolean isSilent(LeaderSeed seed, double nowS) {
    return seed.lease instanceof SeedLease lease
        && nowS - lease.openedAtS > Timing.LEASE_S
        && lease.flight.stalled();
  }

  private SeedLease open(LeaderSeed seed, double nowS) {
    var lease = new SeedLease(seed, ledger, registry, nowS);
    seed.lease = lease;
    leased.put(seed, lease);
    leases.open(lease.flight, ledger.fleet(), ledger.attempts().allowances(seed.transfer.getId()));
    return lease;
  }

  private double take(LeaderSeed seed, SeedRates rates) {
    Transfer transfer = seed.transfer;
    Host from = ledger.fleet().host(transfer.getSource());
    Host to = ledger.fleet().host(transfer.getDestination());
    return seed.lease instanceof SeedLease lease
        ? rates.take(transfer, from, to, lease.packed(), lease.mostBytesPerS(seed))
        : rates.take(transfer, from, to, seed.packed(), Double.POSITIVE_INFINITY);
  }

  private void share(Collection<LeaderAttempt> moves) {
    var rates = new SeedRates(ledger, leases.accounts(), reads, moves);
    reads.seeding(rates::usedBytesPerS);
    SortedMap<Turn, LeaderSeed> inTurn = new TreeMap<>(Turn.ORDER);
    leased.forEach((seed, lease) -> {
      if (!lease.isClosing()) {
        inTurn.put(requireNonNull(turns.get(seed)), seed);
      }
    });
    Multiset<HallPair> pressing = HashMultiset.create();
    inTurn.keySet().stream().filter(Turn::presses).forEach(turn -> pressing.add(turn.halls));
    inTurn.forEach((turn, seed) -> {
      LeaderAttempt flight = requireNonNull(seed.lease).flight;
      double bytesPerS = flight.able() ? take(seed, rates) : 0;
      boolean raw =
          turn.halls.isLocal()
              || (turn.split
                  && turn.presses()
                  && isQuickerRaw(seed, flight, pressing.count(turn.halls)));
      flight.pace = new Pace(bytesPerS, 0, 0).compressed(!raw);
    });
    for (LeaderSeed seed : inTurn.values()) {
      SeedLease lease = requireNonNull(seed.lease);
      lease.flight.diskBytesPerS =
          rates.readBytesPerS(seed.transfer, lease.packed(), lease.flight.pace.bytesPerS());
    }
  }

  /** Whether its source's cores compress less than its share of the links would carry as it is. */
  private boolean isQuickerRaw(LeaderSeed seed, LeaderAttempt flight, int sharing) {
    double rawBytesPerS =
        new SeedRates(ledger, leases.accounts(), reads, List.of())
            .take(
                seed.transfer,
                flight.source(),
                flight.destination(),
                1,
                leases.accounts().usable().between(flight.halls()) / sharing);
    return flight.source().migrationCores() * seed.coreBytesPerS() < rawBytesPerS;
  }
}
