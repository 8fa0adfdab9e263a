package waves.planner.dispatch;

import com.google.common.collect.ComparisonChain;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.EvacuationEnd;
import waves.planner.api.AttemptView;
import waves.planner.api.AttemptView.Stage;
import waves.planner.api.ClusterView.PressingSeed;
import waves.planner.api.Pace;
import waves.planner.cost.Allocator;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Timetable.Step;
import waves.planner.dispatch.GroupSchedule.Phase;
import waves.planner.links.LinkShares;
import waves.planner.work.Precedence;
import waves.site.HallPair;

/**
 * Decides in which order the groups ask the {@link Allocator} for rate: by {@link Precedence}, and
 * then by what a delay costs. Streams run at their top rate, and the calmest gets what is left,
 * since a second's delay costs a guest's writes in that second. A new move begins only on rate that
 * no move under way can use.
 */
final class RateScheduler {
  /** Where there is rate to spare, a member that is held ready gets this share more. */
  private static final double HOLD_MARGIN = 0.15;

  /** And this share of its top rate, for the messages of its final copy. */
  private static final double LEAST_SHARE = 0.01;

  /** Members are told when to report that they are ready once the commit is this near. */
  private static final double ALERT_S = 0.75;

  /** A move is admitted this long before the rate for it comes free, to open its lanes. */
  private static final double ENDING_S = 1.5;

  /** Ranks by writes are this coarse, so that noise in a measurement moves no rate. */
  private static final int STEPS_A_DOUBLING = 2;

  /** The share of delays that last until the move that caused them has ended. */
  private static final double LASTING_SHARE = 0.25;

  /** A group whose hot sets are full loses nothing by a delay, but must not wait all night. */
  private static final double LEAST_BILLED_SHARE = 0.1;

  /** A move whose guest writes this share of all the links is finished once it is catching up. */
  private static final double DEAR_SHARE = 0.1;

  /** So is one whose guest writes this share of what its own path carries. */
  private static final double DEAR_LOAD = 0.3;

  /** Moves go raw once this share of the links has had no other use for this long. */
  private static final double SPARE_SHARE = 0.01;

  private static final double SPARE_S = 0.2;

  /** The kinds of group that have the same precedence, in the order in which they are served. */
  private enum Priority {
    /** A group that is converging, or a move that has been found not to. */
    FINISHING,
    /**
     * Its window presses, or its split does. Of those that are due together, the oldest goes first.
     */
    DUE,
    /** Any delay to it would delay the end of the night. */
    CRITICAL,
    UNDER_WAY,
    NEW,
    /** It cannot converge now, or barely can in a dip, and takes only rate that no other wants. */
    PARKED
  }

  /** Of the links, for unanswered moves to try again out of turn. */
  private static final double MOST_TRICKLES_SHARE = 0.1;

  /** A group's place in the line. The lower rank goes first, and of equals the older group. */
  private record Place(
      CommitGroup group, Precedence precedence, Priority priority, double criticality, double rank)
      implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return ComparisonChain.start()
          .compare(precedence, other.precedence)
          .compare(priority, other.priority)
          .compare(other.criticality, criticality)
          .compare(rank, other.rank)
          .result();
    }
  }

  private final Bandwidth bandwidth;
  private final Allocator allocator;
  private final MoveQueue queue;
  private final CriticalPaths criticalPaths;
  private final List<Place> line = new ArrayList<>();
  private final SpareRates vacancies;
  private final StoreShares stores = new StoreShares();
  private final List<Migration> probing = new ArrayList<>();

  /** What {@link #feedScarceCores} has granted in this round. */
  private final Map<Migration, Double> fed = new HashMap<>();

  private final Map<CommitGroup, Double> finishingSinceS = new HashMap<>();

  /** By pair of halls, the place in the plan of its oldest group that has yet to begin. */
  private final Map<HallPair, Long> turns = new HashMap<>();

  private boolean alert;

  /** How many more moves may begin at the cost of one under way. */
  private int mayPark;

  RateScheduler(Bandwidth bandwidth, MoveQueue queue, CriticalPaths criticalPaths) {
    this.queue = queue;
    this.bandwidth = bandwidth;
    this.criticalPaths = criticalPaths;
    allocator = bandwidth.allocator();
    vacancies = new SpareRates(bandwidth);
  }

  /** What the last round has left for new moves. */
  SpareRates vacancies() {
    return vacancies;
  }

  /** Whether some group is about to be ready. */
  boolean isAlert() {
    return alert;
  }

  /**
   * Hands out all the rate afresh, and notes the paces that have changed.
   *
   * @param groups oldest first
   */
  void share(Collection<CommitGroup> groups, Map<Long, Pace> paces, double nowS) {
    allocator.clear();

    vacancies.clear();
    alert = false;

    mayPark = EvacuationEnd.MOST_PARKED;
    finishingSinceS.clear();
    for (Place before : line) {
      boolean yielded = before.priority != Priority.PARKED && !before.group.isSending();
      mayPark -= yielded && before.group.isBegun() ? 1 : 0;
      if (before.priority == Priority.FINISHING) {
        finishingSinceS.put(before.group, before.rank);
      }
    }
    line.clear();
    turns.clear();

    for (CommitGroup group : groups) {
      group
          .members()
          .forEach(group.isStopping() ? Migration::sendPages : Migration::chooseEncoding);
    }
    stores.choose(groups);
    groups.forEach(group -> enter(group, nowS));
    line.sort(null);
    awaitLeads();
    giveTrickles();
    boolean first = true;
    Deque<PressingSeed> seeds = new ArrayDeque<>(bandwidth.pressingSeeds());
    fed.clear();
    Precedence fedFor = null;
    for (Place place : line) {
      while (seeds.peek() instanceof PressingSeed seed && goesBefore(seed, place.precedence)) {
        bandwidth.serve(seeds.remove());
      }
      vacancies.nextIs(place.group, place.precedence);
      if (place.priority.compareTo(Priority.DUE) > 0 && !place.precedence.equals(fedFor)) {
        fedFor = place.precedence;
        feedScarceCores(place.precedence);
      }
      boolean yields = place.priority == Priority.PARKED;
      place.group.convergence().served(serve(place.group) || (first && !yields));
      first = false;
      if (place.precedence.apart()) {
        speedUp(place.group, false, nowS);
      }
    }
    vacancies.allServed();
    bandwidth
        .rooms()
        .forEach((halls, room) -> {
          boolean spare = bandwidth.freeBytesPerS(halls) > SPARE_SHARE * room.now().bytesPerS();
          room.spareSinceS = spare ? Math.min(room.spareSinceS, nowS) : Double.POSITIVE_INFINITY;
        });
    List<CommitGroup> roomy =
        line.stream()
            .map(Place::group)
            .filter(group -> nowS - group.paths().spareSinceS > SPARE_S)
            .toList();
    roomy.forEach(group -> speedUp(group, true, nowS));
    roomy.forEach(group -> speedUp(group, false, nowS));
    stores.served(allocator);
    line.forEach(place -> publish(place.group, paces, nowS));
    vacancies.standBy();
  }

  /**
   * Which member splits a staged group must not turn on whose hosts are ready an instant sooner.
   */
  private void awaitLeads() {
    Map<String, Migration> leads = new HashMap<>();
    for (Place place : line) {
      CommitGroup group = place.group;
      if (group.isStaged()
          && !group.isSplit()
          && leads.putIfAbsent(group.unit(), group.first()) instanceof Migration lead
          && lead.move() != null
          && lead.stage() == Stage.PREPARING
          && !group.isBegun()) {
        group.first().schedule().want(0);
      }
    }
  }

  /**
   * Serves the moves whose source's cores are scarce before the others of the same precedence. A
   * second that such a core idles is lost for good, and the links then carry that memory
   * uncompressed. These moves take little of the links, so the others lose little by waiting.
   */
  private void feedScarceCores(Precedence precedence) {
    for (boolean early : new boolean[] {false, true}) {
      for (Place place : line) {
        if (!place.precedence.equals(precedence)
            || place.priority.compareTo(Priority.DUE) <= 0
            || place.priority == Priority.PARKED) {
          continue;
        }
        for (Migration member : place.group.members()) {
          MemberSchedule own = member.schedule();
          if (own.isEarly() == early
              && own.wantedBytesPerS() > 0
              && member.isAble()
              && !probing.contains(member)
              && member.hasScarceCores()
              && (member.isBegun() || bandwidth.hasPorts(member.ports()))) {
            fed.put(
                member, allocator.grant(member.needs(), 0, member.usable(own.wantedBytesPerS())));
          }
        }
      }
    }
  }

  /** Unanswered moves try again out of turn. Otherwise each would waste a turn to find out. */
  private void giveTrickles() {
    probing.clear();
    LinkShares before = allocator.links().copy();
    for (Place place : line) {
      for (Migration member : place.group.members()) {
        if (member.isUnanswered()
            && member.isAble()
            && bandwidth.freeBytesPerS(member.halls())
                > (1 - MOST_TRICKLES_SHARE) * before.free(member.halls())) {
          member.setRate(0);
          raise(member, member.schedule().wantedBytesPerS());
          probing.add(member);
        }
      }
    }
  }

  private void enter(CommitGroup group, double nowS) {
    if (group.isStopping()) {
      keep(group);
      return;
    }
    if (group.isActive()) {
      CriticalPath path = criticalPaths.of(group.halls());
      group.schedule().advance(path.flowBytesPerS(group), path.leftS(), nowS);
      ease(group);
      line.add(place(group, nowS));
    } else {
      group.schedule().park(!group.isPaused() && group.abandoned() == null);
      line.add(new Place(group, Precedence.LAST, Priority.PARKED, 0, 0));
    }
  }

  private void keep(CommitGroup group) {
    for (Migration member : group.members()) {
      AttemptView move = member.move();
      if (move != null && member.stage() != Stage.READY) {
        allocator.charge(member.needs(), move.leasedBytesPerS());
        vacancies.stops(member.needs(), move.leasedBytesPerS());
      }
    }
  }

  /**
   * Members that wait for a slow log or their window need only stay ready, so new moves can have
   * the rest.
   */
  private void ease(CommitGroup group) {
    for (Migration member : group.members()) {
      if (member.awaitsWindow() || (member.isIdling() && mayPark-- > 0)) {
        double enough = 2 * member.holdBytesPerS() + LEAST_SHARE * member.topBytesPerS();
        member.schedule().want(Math.min(member.schedule().wantedBytesPerS(), enough));
      }
    }
  }

  private Place place(CommitGroup group, double nowS) {
    if (group.convergence().yields(nowS)) {
      return new Place(group, Precedence.LAST, Priority.PARKED, 1, 0);
    }
    boolean converging = group.schedule().phase() == Phase.CONVERGING && !group.isLone();
    Precedence precedence = queue.precedence(group);
    if (converging || group.convergence().strikes() > 0 || isDearToPark(group)) {
      double sinceS = finishingSinceS.getOrDefault(group, nowS);
      return new Place(group, precedence, Priority.FINISHING, 0, sinceS);
    } else if (precedence.hurried()) {
      return new Place(group, precedence, Priority.DUE, 0, group.wholeByS());
    } else if (precedence.isDue()) {
      return new Place(group, precedence, Priority.DUE, 0, 0);
    }
    boolean begun = group.isBegun();
    CriticalPath criticalPath = criticalPaths.of(group.halls());
    double criticality = criticalPath.criticality(group);
    double price = criticalPath.rackPrice(group);
    if (!begun && !((criticality > 0 || price > 0) && mayPark-- > 0)) {
      // Pairs that share a link take turns as the plan has them, so that they end together.
      long turn =
          turns.computeIfAbsent(
              group.halls(),
              _ ->
                  queue.of(group.first().vm().name()) instanceof QueueEntry entry
                      ? entry.place
                      : 0L);
      return new Place(group, precedence, Priority.NEW, criticality, (double) turn);
    }
    double cost = price + (begun ? delayCost(group) : 0);
    double rank = -Math.floor(STEPS_A_DOUBLING * Math.log(cost) / Math.log(2));
    return new Place(
        group,
        precedence,
        criticality > 0 ? Priority.CRITICAL : Priority.UNDER_WAY,
        criticality,
        rank);
  }

  /** A second's break costs such a move many seconds, as it gains only slowly on its writes. */
  private boolean isDearToPark(CommitGroup group) {
    if (!group.isLone()) {
      return group.members().stream()
          .anyMatch(each ->
              each.schedule().step() == Step.CATCHING_UP
                  && each.writesBytesPerS() > DEAR_LOAD * each.topBytesPerS());
    }
    Migration member = group.first();
    return member.isPastRoundOne()
        && member.writesBytesPerS()
            > Math.min(
                DEAR_SHARE * group.paths().usual().bytesPerS(), DEAR_LOAD * member.topBytesPerS());
  }

  /**
   * What a delay costs it for each byte withheld. A brief delay costs its writes over its rate, and
   * a lasting one favours whatever ends soonest.
   */
  private double delayCost(CommitGroup group) {
    double writes = 1;
    double wanted = 1;
    double bytes = 1;

    for (Migration member : group.members()) {
      writes += member.isBegun() ? member.writesBytesPerS() : 0;
      wanted += member.schedule().wantedBytesPerS();
      bytes += group.isLone() ? member.leftBytes() : member.toGoBytes();
    }
    double rate = Math.min(wanted, 1 + criticalPaths.of(group.halls()).flowBytesPerS(group));
    if (!group.isLone()) {
      writes = LEAST_BILLED_SHARE * writes + group.schedule().delayBytesPerS();
      rate = Math.min(rate, 1 + group.schedule().flowBytesPerS());
    }
    return writes / rate * Math.pow(rate / bytes, LASTING_SHARE);
  }

  /** Returns whether it got all that it wanted. */
  private boolean serve(CommitGroup group) {
    boolean content = true;
    int unadmitted = 0;
    hold(group);
    for (Migration member : group.members()) {
      MemberSchedule own = member.schedule();
      double wanted = member.isAble() ? member.usable(own.wantedBytesPerS()) : 0;
      boolean waiting = !member.isBegun() && own.wantedBytesPerS() > 0;
      boolean hasRoom =
          waiting && bandwidth.hasLinks(member.ports()) && bandwidth.hasPorts(member.ports());
      member.setDue(
          member.to() == null
              || member.failures() > 0
              || (hasRoom && unadmitted++ < SpareRates.STANDBY_MEMBERS));
      if (member.isBegun() || hasRoom) {
        raise(member, wanted);
      }
      content &= member.bytesPerS() >= 0.999 * wanted;
      if (member.leftBytes() < ENDING_S * member.bytesPerS()) {
        vacancies.ends(
            member, !own.isCatchingUp() || group.isLone() || group.schedule().toGoS() < ENDING_S);
      }
    }
    if (isNear(group, ALERT_S * (1 + 10 * group.convergence().strikes()))) {
      alert = true;
      addMargins(group);
    }
    return content;
  }

  /**
   * Sends raw, or without references, those members that want all the rate that they can get, where
   * the links have enough left to make that quicker. Their cores come free, so the launcher starts
   * others on them.
   *
   * @param starved only those that have got no rate
   */
  private void speedUp(CommitGroup group, boolean starved, double nowS) {
    for (Migration member : group.members()) {
      ResourceCosts packed = member.needs();
      double rate = member.bytesPerS();
      boolean hurried = member.usable(member.schedule().wantedBytesPerS()) >= member.topBytesPerS();
      if (packed.isCompressed() && hurried && member.isAble() && (!starved || rate == 0)) {

        double plain = packed.refers() ? allocator.trade(packed, rate, member.pageNeeds()) : 0;
        double raw = plain > 0 ? 0 : allocator.rawInstead(packed, rate);
        if (plain > 0) {
          member.sendPages();
          member.setRate(plain);
        } else if (raw > 0) {
          member.sendRaw();
          member.paths().sentRawAtS = nowS;
          member.setRate(raw);
        }
      }
    }
  }

  private static boolean isNear(CommitGroup group, double withinS) {
    return !group.isLone() && group.isActive() && group.schedule().toGoS() <= withinS;
  }

  private void raise(Migration member, double wantedBytesPerS) {
    member.setRate(
        allocator.grant(member.needs(), member.bytesPerS(), member.usable(wantedBytesPerS)));
  }

  /**
   * Takes back the members' rates, but for what keeps those that are catching up from falling back.
   * One that lost all its rate would lose its throttle too, and undo what it has sent.
   */
  private void hold(CommitGroup group) {
    for (Migration member : group.members()) {
      if (probing.contains(member)) {
        continue;
      }
      MemberSchedule own = member.schedule();
      boolean held = !group.isLone() && own.step() == Step.CATCHING_UP && member.isAble();
      member.setRate(fed.getOrDefault(member, 0.0));
      if (held) {
        raise(member, Math.min(own.wantedBytesPerS(), member.holdBytesPerS()));
      }
    }
    if (isNear(group, ALERT_S)) {
      giveLeastRates(group);
    }
  }

  /**
   * The slowest final copy is every member's pause, so one that lags may not starve the rest. Nor
   * may they starve it: of what holding them all leaves of a path, half stays for catching up.
   */
  private void giveLeastRates(CommitGroup group) {
    List<Migration> members =
        group.members().stream()
            .filter(member -> member.schedule().isCatchingUp() && member.isAble())
            .toList();
    for (Migration member : members) {
      raise(member, Math.min(member.leastBytesPerS(), member.holdBytesPerS()));
    }
    double[] spare = members.stream().mapToDouble(each -> allocator.free(each.needs())).toArray();
    for (int i = 0; i < spare.length; i++) {
      Migration member = members.get(i);
      double most = member.bytesPerS() + spare[i] / (2 * group.size());
      raise(member, Math.min(member.leastBytesPerS(), most));
    }
  }

  private void addMargins(CommitGroup group) {
    double evenBytesPerS = bandwidth.freeBytesPerS(group.halls()) / group.size();
    for (Migration member : group.members()) {
      if (member.schedule().isCatchingUp()) {
        double least = Math.min(LEAST_SHARE * member.topBytesPerS(), evenBytesPerS);
        double margin = HOLD_MARGIN * member.holdBytesPerS() + least;
        raise(member, member.bytesPerS() + (1 + group.convergence().strikes()) * margin);
      }
    }
  }

  private static void publish(CommitGroup group, Map<Long, Pace> paces, double nowS) {
    Convergence convergence = group.convergence();
    boolean allThrottled =
        group.isActive()
            ? convergence.throttlesEarly() && group.isSending()
            : group.abandoned() == null && convergence.throttlesThroughDip(nowS);
    // A member that is paced for a far commit would report its readiness for nothing.
    boolean watched = group.schedule().phase() == Phase.CONVERGING || isNear(group, ALERT_S);
    for (Migration member : group.members()) {
      AttemptView move = member.move();
      if (move == null) {
        continue;
      }
      boolean catchingUp = member.schedule().step() == Step.CATCHING_UP;
      double throttle = catchingUp || (allThrottled && member.isBegun()) ? member.throttle() : 0;
      // With no rate to carry its writes, it is slowed as far as it may be.
      throttle = throttle > 0 && convergence.isParked() ? member.vm().maxThrottle() : throttle;
      double rate = member.bytesPerS();
      boolean mayStop = rate > 0 && (watched || !catchingUp) && !member.group().isProbing();
      double stopBelow = mayStop ? member.stopBelow().bytes() : 0;
      Pace before = move.pace();
      if (rate != before.bytesPerS()
          || throttle != before.throttle()
          || (move.stage() == Stage.STANDBY && member.throttle() > 0 != before.expectsThrottle())
          || member.compresses() != before.compress()
          || member.readBytesPerS() != before.readBytesPerS()
          || Math.abs(stopBelow - before.stopBelowBytes()) > 0.05 * stopBelow) {
        paces.put(
            move.attempt(),
            new Pace(
                rate,
                throttle,
                stopBelow,
                member.throttle() > 0,
                member.compresses(),
                member.readBytesPerS()));
      }
    }
  }

  /** A seed ranks as its VM will once that one's window presses, but never delays a split group. */
  private boolean goesBefore(PressingSeed seed, Precedence move) {
    if (move.apart() || seed.split()) {
      return !move.apart() && !move.isDue();
    }
    return queue.of(seed.vm()) instanceof QueueEntry own
        && Precedence.of(own.precedence.priority(), false, false, false, own.closesS)
            .outranks(move);
  }
}
