package waves.planner.dispatch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Offers;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Vm;

/**
 * Books the units whose turn is near, so that their offers are there before the links want them. It
 * keeps enough booked to fill the links for a horizon that follows the control plane's delay. It
 * books no more, since a tenant can do little with a guest whose move has been asked for.
 */
final class BookingWindow {
  /** The horizon is this many delays and this long besides. See journal/bookings.md. */
  private static final double HORIZON_DELAYS = 2;

  private static final double HORIZON_MARGIN_S = 2;
  private static final double REVIEW_S = 0.5;

  /** How many units of a line are passed over for busy ports or chatter. */
  private static final int MOST_PASSED = 500;

  /** How many of a line's bookings are made up for, when they are overdue or of no use now. */
  private static final int MOST_SPARE = 48;

  /** A booking is withdrawn once its turn has not been near for so many horizons. */
  private static final double UNWANTED_HORIZONS = 2;

  private static final double LEAST_UNWANTED_S = 60;

  /** A line stands still once no unit has begun for so many horizons, on full links. */
  private static final double STANDSTILL_HORIZONS = 4;

  /** A source may make its offers one after another, so more than these would only wait. */
  private static final int MOST_AWAITED_A_SOURCE = 8;

  /** A VM that is blocked keeps its booking this long, in case that soon passes. */
  private static final double BLOCKED_S = 10;

  /** Its destination gets this long to take guests again. */
  private static final double UNFIT_S = 20;

  /** A unit that fails so often under one booking is given another destination. */
  private static final int MOST_FAILURES = 2;

  /** What this dispatcher has seen of one VM's booking. */
  private static final class Booked {
    final double sinceS;
    final int failuresBefore;
    double wantedAtS;
    double fitAtS;
    double awaitedAtS;
    boolean begun;

    Booked(double nowS, int failuresBefore) {
      this.failuresBefore = failuresBefore;
      sinceS = nowS;
      wantedAtS = nowS;
      fitAtS = nowS;
      awaitedAtS = nowS;
    }
  }

  /** A new goal may be more urgent, and so begins a new wait. */
  private record Wait(Goal goal, double sinceS) {}

  private final ClusterView cluster;
  private final Offers offers;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final Bandwidth bandwidth;
  private final Sampler sampler;
  private final Map<String, Booked> booked = new LinkedHashMap<>();
  private final Set<QueueEntry> near = new LinkedHashSet<>();
  private final Map<String, String> toBook = new LinkedHashMap<>();
  private final Map<String, String> toWithdraw = new LinkedHashMap<>();
  private final Multiset<String> awaitedSources = HashMultiset.create();

  /**
   * The lone VMs that have been near their turn since the lines last moved. In a standstill, as
   * behind a large group, they keep their places and lose their bookings.
   */
  private final Map<String, Wait> next = new HashMap<>();

  private double reviewAtS = Double.NEGATIVE_INFINITY;

  BookingWindow(
      ClusterView cluster,
      MoveQueue queue,
      CommitGroups groups,
      Bandwidth bandwidth,
      Sampler sampler) {
    this.cluster = cluster;
    this.queue = queue;
    this.groups = groups;
    this.bandwidth = bandwidth;
    this.sampler = sampler;
    offers = cluster.offers();
  }

  double horizonS() {
    return HORIZON_DELAYS * offers.delayS() + HORIZON_MARGIN_S;
  }

  /** Follows a new plan. */
  void adopt() {
    near.clear();
    reviewAtS = Double.NEGATIVE_INFINITY;
  }

  /** Looks over the bookings if that is due. The caller then {@linkplain #fill fills} each line. */
  boolean review(Books book, double nowS) {
    if (!offers.areNeeded() || nowS < reviewAtS) {
      return false;
    }
    reviewAtS = nowS + REVIEW_S;
    awaitedSources.clear();
    near.clear();
    Map<String, String> standing = offers.booked();
    booked.keySet().stream()
        .filter(
            vm -> !standing.containsKey(vm) && groups.of(vm) == null && cluster.goal(vm) != null)
        .forEach(book::unpin);
    booked.keySet().retainAll(standing.keySet());
    standing.forEach((vm, host) -> follow(vm, host, book, nowS));
    for (CommitGroup group : groups.all()) {
      if (group.abandoned() == null) {
        group.vms().forEach(vm -> bookAsPlanned(vm.name(), book, nowS));
      }
    }
    return true;
  }

  private void follow(String vm, String host, Books book, double nowS) {
    QueueEntry entry = queue.of(vm);
    int failures = entry == null ? 0 : entry.retries.failures();
    Booked own = booked.computeIfAbsent(vm, _ -> new Booked(nowS, failures));
    book.pin(vm, host);
    if (!own.begun && groups.of(vm) != null) {
      own.begun = true;
      next.clear();
    }
    if (offers.state(vm) == Offers.State.AWAITED && cluster.vm(vm) instanceof Vm guest) {
      own.awaitedAtS = nowS;
      awaitedSources.add(guest.host());
    }
    if (!cluster.mayStart(vm) || cluster.fits(vm, host)) {
      own.fitAtS = nowS;
    }
    if (nowS - own.fitAtS > UNFIT_S) {
      toWithdraw.put(vm, host + " cannot take it just now");
    } else if (nowS - own.wantedAtS > BLOCKED_S && (entry == null || entry.blocked != null)) {
      toWithdraw.put(vm, "it is blocked");
    } else if (nowS - own.wantedAtS > Math.max(LEAST_UNWANTED_S, UNWANTED_HORIZONS * horizonS())) {
      toWithdraw.put(vm, "its turn is no longer near");
    } else if (entry != null
        && failures >= own.failuresBefore + MOST_FAILURES
        && entry.failedOn.contains(host)) {
      toWithdraw.put(vm, "it keeps failing on its way there");
    }
  }

  /**
   * Books along a line until the links have work for the horizon. A unit whose hosts or racks have
   * that much already is passed over, as it would be at its turn.
   *
   * @param idle whether the links have room for which no offered unit was found
   * @param book books a unit if it could start, and says whether it could
   */
  void fill(NavigableSet<QueueEntry> line, boolean idle, Predicate<QueueEntry> book, double nowS) {
    if (idle) {
      next.clear();
    }
    double horizonS = horizonS();
    double leftBytes = horizonS * bandwidth.of(line.first().unit.halls()).usual().bytesPerS();
    var load = new Load();
    int passed = 0;
    int spare = 0;
    for (QueueEntry entry = line.first();
        entry != null && leftBytes > 0 && passed < MOST_PASSED;
        entry = line.higher(entry)) {
      boolean stands = standsStill(entry, nowS);
      if ((!isBooked(entry) && wouldOnlyWait(entry, load))
          || isHeld(entry, nowS)
          || (!stands && has(entry, Offers.State.UNBOOKED) && !book.test(entry))) {
        passed++;
        continue;
      }
      if (!stands) {
        want(entry, nowS);
      }
      boolean counts = !isOfNoUse(entry, idle, nowS) || spare++ >= MOST_SPARE;
      for (int i = 0; i < entry.ports.size(); i++) {
        ResourceCosts ports = entry.ports.get(i);
        double bytes =
            Math.min(
                sampler.emptyPages.filledShare() * ports.packed() * entry.memories[i],
                horizonS * ports.topPerS());
        load.add(ports, bytes);
        leftBytes -= counts ? bytes : 0;
      }
    }
  }

  private boolean standsStill(QueueEntry entry, double nowS) {
    Vm vm = entry.unit.vms().getFirst();
    if (entry.unit.declared()
        || entry.unit.vms().stream().anyMatch(one -> one.rules().hasWindow())
        || !(cluster.goal(vm.name()) instanceof Goal goal)) {
      return false;
    }
    Wait wait =
        next.merge(
            vm.name(), new Wait(goal, nowS), (old, now) -> old.goal.equals(goal) ? old : now);
    return nowS - wait.sinceS > STANDSTILL_HORIZONS * horizonS();
  }

  private boolean wouldOnlyWait(QueueEntry entry, Load load) {
    return entry.ports.stream().allMatch(ports -> load.longestS(ports) > horizonS())
        || entry.unit.vms().stream()
            .allMatch(vm -> awaitedSources.count(vm.host()) >= MOST_AWAITED_A_SOURCE);
  }

  private boolean isOfNoUse(QueueEntry entry, boolean idle, double nowS) {
    boolean awaited = has(entry, Offers.State.AWAITED);
    return vms(entry).findAny().isEmpty()
        || vms(entry)
            .map(booked::get)
            .filter(Objects::nonNull)
            .anyMatch(own ->
                awaited
                    ? nowS - own.sinceS > horizonS()
                    : idle && nowS - own.awaitedAtS > 4 * REVIEW_S);
  }

  /** Sets a whole unit aside if one of its VMs cannot be booked now. */
  private boolean isHeld(QueueEntry entry, double nowS) {
    Optional<String> held =
        vms(entry).filter(vm -> offers.state(vm) == Offers.State.HELD).findFirst();
    if (held.isEmpty() || isApart(entry)) {
      return false;
    }
    queue.setAside(entry, waitingFor(entry, held.get()), nowS + 2 * REVIEW_S);
    return true;
  }

  /** Whether the unit is a group in two halls, whose members follow as each can. */
  boolean isApart(QueueEntry entry) {
    return entry.unit.declared()
        && cluster.splits().stream().anyMatch(split -> split.group().equals(entry.unit.name()));
  }

  private String waitingFor(QueueEntry entry, String vm) {
    return (entry.unit.vms().size() > 1 ? "its group waits for " + vm + ": " : "")
        + offers.waitingFor(vm);
  }

  /** Books a unit that is set aside, and will be back within the horizon. */
  void expect(QueueEntry entry, Books book, double nowS) {
    vms(entry).forEach(vm -> bookAsPlanned(vm, book, nowS));
  }

  private void bookAsPlanned(String vm, Books book, double nowS) {
    if (booked.get(vm) instanceof Booked own) {
      own.wantedAtS = nowS;
    } else if (offers.state(vm) == Offers.State.UNBOOKED
        && cluster.mayStart(vm)
        && DestinationPicker.planned(vm, book.of(vm), cluster) instanceof Host to) {
      toBook.put(vm, to.name());
    }
  }

  /** Books those members that lack a booking, and returns those that may be admitted. */
  List<Member> book(QueueEntry entry, List<Member> members, double nowS) {
    if (!offers.areNeeded()) {
      return members;
    }
    want(entry, nowS);
    List<Member> cleared = new ArrayList<>();
    for (Member member : members) {
      Offers.State state = offers.state(member.vm().name());
      if (state == Offers.State.CLEARED) {
        cleared.add(member);
      } else if (state == Offers.State.UNBOOKED && member.to() instanceof Host to) {
        toBook.put(member.vm().name(), to.name());
        awaitedSources.add(member.vm().host());
      }
    }
    return cleared;
  }

  private void want(QueueEntry entry, double nowS) {
    near.add(entry);
    vms(entry).map(booked::get).filter(Objects::nonNull).forEach(own -> own.wantedAtS = nowS);
  }

  /** Whether this round has asked for the unit's booking. */
  boolean isBeingBooked(QueueEntry entry) {
    return !toBook.isEmpty() && vms(entry).anyMatch(toBook::containsKey);
  }

  boolean isBooked(QueueEntry entry) {
    return !booked.isEmpty() && vms(entry).anyMatch(booked::containsKey);
  }

  /**
   * The units of a line that are worth a look at their turn. While nothing moves and no offer is
   * awaited, that is all of them: something may hold back every unit that is booked.
   */
  NavigableSet<QueueEntry> candidates(NavigableSet<QueueEntry> line) {
    if (!offers.areNeeded()
        || (groups.underWay() == 0
            && toBook.isEmpty()
            && offers.booked().keySet().stream()
                .noneMatch(vm -> offers.state(vm) == Offers.State.AWAITED))) {
      return line;
    }
    return Stream.concat(
            near.stream(), booked.keySet().stream().map(queue::of).filter(Objects::nonNull))
        .distinct()
        .filter(entry ->
            line.contains(entry)
                && vms(entry).allMatch(vm -> offers.state(vm) == Offers.State.CLEARED))
        .collect(Collectors.toCollection(() -> new TreeSet<>(MoveQueue.BY_PLACE)));
  }

  /** Adds, by VM, what the control plane has yet to do. */
  void explain(Map<String, String> byVm) {
    offers.settling().forEach(vm -> byVm.put(vm, offers.waitingFor(vm)));
    for (String vm : booked.keySet()) {
      if (offers.state(vm) == Offers.State.AWAITED
          && queue.of(vm) instanceof QueueEntry entry
          && !queue.isAside(entry)) {
        String ofGroup = waitingFor(entry, vm);
        vms(entry).forEach(mate -> byVm.putIfAbsent(mate, ofGroup));
        byVm.put(vm, offers.waitingFor(vm));
      }
    }
  }

  void drainInto(Directives directives) {
    directives.bookings.putAll(toBook);
    directives.withdrawals.putAll(toWithdraw);
    toBook.clear();
    toWithdraw.clear();
  }

  private boolean has(QueueEntry entry, Offers.State state) {
    return vms(entry).anyMatch(vm -> offers.state(vm) == state);
  }

  /** Those that have yet to move. */
  private Stream<String> vms(QueueEntry entry) {
    return entry.unit.vms().stream().map(Vm::name).filter(vm -> cluster.goal(vm) != null);
  }
}
