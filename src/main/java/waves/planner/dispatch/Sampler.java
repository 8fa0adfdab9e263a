package waves.planner.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives.Sampling;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.planner.work.Unit;
import waves.site.Vm;

/**
 * Decides whom to sample, and keeps what the samples show. It goes round every VM that is in the
 * hall or has a goal: quickly at first, then slowly, to find each guest's quiet spells. A guest has
 * one sample under way at a time.
 */
final class Sampler {
  private static final double FIRST_ROUND_S = 15;
  private static final double LEAST_PER_S = 200;

  /** More answers than this would hold up the reports by which moves keep their leases. */
  private static final double MOST_PER_S_AMONG_MOVES = 2_000;

  /** Each guest is sampled this often in a night, within these bounds on the gap. */
  private static final double ROUNDS_A_NIGHT = 35;

  private static final double LEAST_ROUND_S = 20;
  private static final double MOST_ROUND_S = 600;

  /** A shorter night is over before a sample of a tail pays for leaving its guest unwatched. */
  private static final double LEAST_TAIL_NIGHT_S = 10 * DirtyRateEstimator.TAIL_S;

  /** How far a guest's memory compresses changes slowly, and its stream shows any change. */
  private static final double COMPRESSION_FRESH_S = 1800;

  /** An answer that is this late is taken for lost. */
  private static final double LOST_S = 2;

  /** How many VMs are looked at in one tick, to find those that should be watched. */
  private static final int MOST_SORTED = 4_000;

  /**
   * Guests that have ended are looked for once so many are known, and whenever that has doubled.
   */
  private static final int LEAST_KEPT = 10_000;

  final EmptyPages emptyPages = new EmptyPages();

  private final ClusterView cluster;
  private final Map<String, DirtyRateEstimator> estimators = new HashMap<>();

  /** Apart from the others, so that a guest which is started again keeps what was measured. */
  private final Map<String, DirtyRateEstimator> shutOff = new HashMap<>();

  private final List<DirtyRateEstimator> everyone = new ArrayList<>();
  private final Map<String, Double> diskBytesPerS = new HashMap<>();
  private Iterator<String> unsorted = Collections.emptyIterator();

  /** Those that still lack one of their first samples. */
  private final Deque<DirtyRateEstimator> strangers = new ArrayDeque<>();

  private final Deque<DirtyRateEstimator> round = new ArrayDeque<>();

  /** Those that were measured before the latest survey, and not since. */
  private final Deque<DirtyRateEstimator> resurveyed = new ArrayDeque<>();

  private int mostKept = LEAST_KEPT;
  private double surveyedAtS;
  private final List<Sampling> orders = new ArrayList<>();
  private final List<String> compressionOrders = new ArrayList<>();
  private final DoubleSummaryStatistics packed = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics coreSecondsPerByte = new DoubleSummaryStatistics();
  private int compressible;
  private double compressibleAtS;
  private double credit;
  private boolean outdated;

  /** The length of the whole night. */
  double nightS = Double.POSITIVE_INFINITY;

  private double tickedAtS = Double.NEGATIVE_INFINITY;

  Sampler(ClusterView cluster) {
    this.cluster = cluster;
  }

  DirtyRateEstimator of(Vm vm) {
    if (vm.isShutOff()) {
      return shutOff.computeIfAbsent(vm.name(), _ -> DirtyRateEstimator.ofShutOff(vm, emptyPages));
    }
    return estimators.computeIfAbsent(
        vm.name(),
        _ -> {
          everyone.add(new DirtyRateEstimator(vm, emptyPages));
          return everyone.getLast();
        });
  }

  /** Notes how long the members of a planned group will wait for each other. */
  void expect(Unit unit) {
    double waitS = unit.endS() - unit.startS();
    if (unit.vms().size() > 1 && DirtyRateEstimator.isLongWait(waitS)) {
      unit.vms().forEach(vm -> of(vm).waitS = waitS);
    }
  }

  /** Looks again for VMs to go round. Those that need it no longer drop out in their turn. */
  void watch() {
    outdated = true;
    sortSome();
  }

  void surveyed(double nowS) {
    surveyedAtS = nowS;
    resurveyed.clear();
    everyone.stream().filter(estimator -> estimator.measured).forEach(resurveyed::add);
  }

  int outdatedGuests() {
    return resurveyed.size();
  }

  /** Whether every VM has been looked at since {@link #watch}. */
  boolean isSorted() {
    return !outdated && !unsorted.hasNext();
  }

  private void sortSome() {
    if (outdated && !unsorted.hasNext()) {
      outdated = false;
      unsorted = cluster.takeWatched();
    }
    for (int i = 0; i < MOST_SORTED && unsorted.hasNext(); i++) {
      String name = unsorted.next();
      DirtyRateEstimator known = estimators.get(name);
      Vm vm = known != null && known.watched ? null : cluster.vm(name);
      if (vm != null && isWatched(vm)) {
        DirtyRateEstimator estimator = of(vm);
        estimator.watched = true;
        (estimator.measured ? round : strangers).add(estimator);
      }
    }
  }

  /** The share of the watched guests that have had their first samples. */
  double knownShare() {
    return strangers.isEmpty() ? 1 : (double) round.size() / (round.size() + strangers.size());
  }

  /**
   * How often a guest has been found to compress, or to be on its disk, or 0 while more are being
   * found.
   */
  int compressible(double nowS) {
    return nowS - compressibleAtS > DirtyRateEstimator.SHORT_S ? compressible : 0;
  }

  /** Samples the guest unless that was done within the given time, and returns whether it does. */
  boolean refresh(DirtyRateEstimator estimator, double withinS, double nowS) {
    boolean stale = nowS - estimator.sampledAtS > withinS;
    if (stale) {
      ask(estimator, estimator.shortWindowS(), nowS);
    }
    return stale;
  }

  private void ask(DirtyRateEstimator estimator, double windowS, double nowS) {
    if (nowS >= estimator.awaitedUntilS) {

      estimator.awaitedUntilS = nowS + windowS + LOST_S;
      orders.add(new Sampling(estimator.vm, windowS));
      askCompression(estimator, nowS);
    }
  }

  private void askCompression(DirtyRateEstimator estimator, double nowS) {
    double freshS = estimator.compression == null ? LOST_S : COMPRESSION_FRESH_S;
    // An index can be lost, so a survey does not count on one that was seen before it.
    boolean isDoubted =
        estimator.compressionAskedAtS < surveyedAtS
            && estimator.compression != null
            && estimator.compression.onDisk() != null;
    if ((isDoubted || nowS - estimator.compressionAskedAtS > freshS)
        && cluster.inventory().limits().compression()
        && cluster.vm(estimator.vm) instanceof Vm vm
        && vm.compression().allowed()) {
      estimator.compressionAskedAtS = nowS;
      compressionOrders.add(estimator.vm);
    }
  }

  void sampledCompression(String vm, Compression compression, double nowS) {
    if (estimators.get(vm) instanceof DirtyRateEstimator estimator) {
      Compression before = estimator.compression;
      if (before == null
          ? compression.pays()
          : before.onDisk() == null && compression.gainPerRead() > 0) {
        compressible++;
        compressibleAtS = nowS;
      }
      if (before == null) {
        packed.accept(compression.packed());
        coreSecondsPerByte.accept(1 / compression.coreBytesPerS());
      }
      estimator.compression = compression;
      estimator.hasShrunk = false;
    }
  }

  /** How the VM's memory compresses, or until it is sampled, how the others' does on average. */
  Compression likelyCompression(Vm vm) {
    Compression own = of(vm).compression;
    return Compression.of(
        vm,
        own != null || packed.getCount() == 0
            ? own
            : new Compression(packed.getAverage(), 1 / coreSecondsPerByte.getAverage()));
  }

  void sampledDiskWrites(String vm, double bytesPerS) {
    diskBytesPerS.put(vm, bytesPerS);
  }

  /** By VM, how fast it writes the disks that may have to move. Any thread may read the copy. */
  Map<String, Double> diskWrites() {
    return new HashMap<>(diskBytesPerS);
  }

  void sampled(String vm, double windowS, double dirtyBytes, double nowS) {
    DirtyRateEstimator estimator = estimators.get(vm);
    if (estimator == null || !(dirtyBytes >= 0)) {
      return;
    }
    estimator.awaitedUntilS = Double.NEGATIVE_INFINITY;
    estimator.hasTime = nightS >= LEAST_TAIL_NIGHT_S;
    if (estimator.throttledAtS >= nowS - windowS - LOST_S) {
      return;
    }
    if (windowS <= DirtyRateEstimator.SHORT_S) {
      estimator.sampledShort(windowS, dirtyBytes, nowS);
      if (estimator.needsLong || estimator.needsLonger()) {
        ask(estimator, estimator.longWindowS(), nowS);
      }
    } else if (windowS >= DirtyRateEstimator.LONG_S
        && nowS - estimator.sampledAtS < windowS + 2 * LOST_S) {
      estimator.sampledLong(windowS, dirtyBytes);
      if (windowS > DirtyRateEstimator.LONG_S
          || estimator.needsLonger()
          || estimator.needsShort()) {
        ask(estimator, estimator.shortWindowS(), nowS);
      }
    }
  }

  /** Hands over the orders that are due. */
  void tick(List<Sampling> into, boolean amongMoves, double nowS) {
    double spanS = Math.min(1, nowS - tickedAtS);
    if (spanS >= 0.25) {
      tickedAtS = nowS;
      forgetEnded();
      sortSome();
      int all = strangers.size() + round.size();
      double perS = Math.max(LEAST_PER_S, all / FIRST_ROUND_S);
      int most =
          (int) Math.ceil(spanS * (amongMoves ? Math.min(perS, MOST_PER_S_AMONG_MOVES) : perS));
      meet(most, nowS);
      meetAgain(most, nowS);

      double roundS = Math.clamp(nightS / ROUNDS_A_NIGHT, LEAST_ROUND_S, MOST_ROUND_S);
      credit = Math.min(credit + spanS * round.size() / roundS, round.size());
      for (; credit >= 1; credit--) {
        DirtyRateEstimator estimator = round.removeFirst();
        Vm vm = cluster.vm(estimator.vm);
        estimator.watched = vm != null && isWatched(vm);
        if (estimator.watched) {
          refresh(estimator, roundS / 2, nowS);
          round.addLast(estimator);
        }
      }
    }
    if (!orders.isEmpty()) {
      into.addAll(orders);
      orders.clear();
    }
  }

  /** Tenants keep making VMs under new names, so a leader of months cannot remember them all. */
  private void forgetEnded() {
    if (estimators.size() + shutOff.size() <= mostKept) {
      return;
    }
    estimators.values().removeIf(one -> !one.watched && cluster.vm(one.vm) == null);
    everyone.removeIf(one -> !estimators.containsKey(one.vm));
    shutOff.keySet().removeIf(vm -> cluster.vm(vm) == null);
    diskBytesPerS.keySet().removeIf(vm -> cluster.vm(vm) == null);
    emptyPages.keepOnly(estimators.keySet());
    mostKept = Math.max(LEAST_KEPT, 2 * (estimators.size() + shutOff.size()));
  }

  /** Hands over the VMs whose compression is to be sampled. */
  void drainCompressionOrders(List<String> into) {
    into.addAll(compressionOrders);
    compressionOrders.clear();
  }

  private void meet(int most, double nowS) {
    for (int i = Math.min(most, strangers.size()); i > 0; i--) {
      DirtyRateEstimator estimator = strangers.removeFirst();
      Vm vm = cluster.vm(estimator.vm);
      if (estimator.measured || vm == null || !isWatched(vm)) {
        round.addLast(estimator);
        continue;
      }
      if (cluster.reachable(vm.host())) {
        ask(estimator, estimator.shortWindowS(), nowS);
      }
      strangers.addLast(estimator);
    }
  }

  /** A guest that is out of reach or throttled cannot be sampled, so nobody waits for it. */
  private void meetAgain(int most, double nowS) {
    for (int i = Math.min(most, resurveyed.size()); i > 0; i--) {
      DirtyRateEstimator estimator = resurveyed.removeFirst();
      boolean fresh = estimator.sampledAtS > surveyedAtS && !estimator.needsLong;
      if (!fresh
          && estimator.throttledAtS < surveyedAtS
          && cluster.vm(estimator.vm) instanceof Vm vm
          && isWatched(vm)
          && cluster.reachable(vm.host())) {
        ask(estimator, estimator.shortWindowS(), nowS);
        resurveyed.addLast(estimator);
      }
    }
  }

  private boolean isWatched(Vm vm) {
    return !vm.isShutOff()
        && (cluster.goal(vm.name()) != null
            || cluster.host(vm.host()).hall().equals(cluster.inventory().evacuation().from()));
  }

  /** The guests that have had their first samples by now, for another thread to gather. */
  Supplier<Map<String, Writes>> measured() {
    return gather(estimator -> estimator.measured ? estimator.writes : null);
  }

  Map<String, Writes> measured(Iterable<String> vms) {
    Map<String, Writes> known = new HashMap<>();
    for (String vm : vms) {
      if (estimators.get(vm) instanceof DirtyRateEstimator estimator && estimator.measured) {
        known.put(vm, estimator.writes);
      }
    }
    return known;
  }

  Supplier<Map<String, Compression>> compressions() {
    return gather(estimator -> estimator.compression);
  }

  private <T> Supplier<Map<String, T>> gather(Function<DirtyRateEstimator, @Nullable T> figure) {
    List<String> vms = new ArrayList<>(everyone.size());
    List<T> figures = new ArrayList<>(everyone.size());
    for (DirtyRateEstimator estimator : everyone) {
      T known = figure.apply(estimator);
      if (known != null) {
        vms.add(estimator.vm);
        figures.add(known);
      }
    }
    return () -> {
      Map<String, T> measured = new LinkedHashMap<>();
      for (int i = 0; i < vms.size(); i++) {
        measured.put(vms.get(i), figures.get(i));
      }
      return measured;
    };
  }
}
