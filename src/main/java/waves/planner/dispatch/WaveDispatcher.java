package waves.planner.dispatch;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.PlanInput;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.api.Waits;
import waves.planner.cost.Backlog;
import waves.planner.dispatch.Retries.Cause;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.planner.room.ChatterGuards;
import waves.planner.room.Rooms;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.Restriction;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Vm;

/**
 * The product's dispatcher. Nothing here is logged: a new leader rebuilds the groups from the moves
 * and gives them their rates at once, while it samples and plans again.
 */
public final class WaveDispatcher implements Dispatcher {
  /** Rates are handed out when something happens, and at least this often. */
  private static final double REVIEW_S = 0.24;

  private static final double CLOSING_REVIEW_S = 0.04;

  /**
   * While nothing else moves, VMs that found no room, or cannot start, are planned for again this
   * often.
   */
  private static final double IDLE_REPLAN_S = 60;

  /** A member of a group starts again alone this often, before the whole group does. */
  private static final int MOST_RESTARTS = 3;

  /** Nothing more is launched while this many groups have been unable to go on for this long. */
  private static final int MOST_STUCK = 500;

  private static final double STUCK_S = 0.5;

  private final ClusterView cluster;
  private final Rooms rooms;
  private final ChatterGuards chatter;
  private final Sampler sampler;
  private final Bandwidth bandwidth;
  private final MoveQueue queue = new MoveQueue();
  private final PlannedHostRates hostRates = new PlannedHostRates();
  private final CriticalPaths criticalPaths;
  private final InterruptedCopies interruptedCopies = new InterruptedCopies();
  private final HallReview halls;

  private final AdmissionWindow admissions = new AdmissionWindow();
  private final RateScheduler rates;
  private final CommitGroups groups;
  private final Windows windows;
  private final SilentDestinations silentDestinations;
  private final SlowDestinations slowDestinations;
  private final SplitGuard splits;
  private final Launcher launcher;

  private final Replanner replanner;
  private final Explainer explainer;

  private boolean changed;
  private boolean admissionsDue;
  private double reviewAtS = Double.NEGATIVE_INFINITY;

  public WaveDispatcher(ClusterView cluster) {
    this(cluster, UnaryOperator.identity());
  }

  /** One that follows each plan as it has been rearranged, to measure what the order is worth. */
  public WaveDispatcher(ClusterView cluster, UnaryOperator<Plan> rearrange) {
    this.cluster = cluster;
    bandwidth = new Bandwidth(cluster);
    halls = new HallReview(cluster, bandwidth);
    rooms = new Rooms(cluster);
    sampler = new Sampler(cluster);
    groups = new CommitGroups(cluster, sampler, bandwidth);
    chatter = new ChatterGuards(cluster, rooms, groups::crossings);
    silentDestinations = new SilentDestinations(cluster, queue);
    slowDestinations = new SlowDestinations(cluster);
    windows = new Windows(cluster, queue);
    splits = new SplitGuard(cluster, groups, sampler, bandwidth);
    criticalPaths = new CriticalPaths(cluster, bandwidth, queue, sampler);
    rates = new RateScheduler(bandwidth, queue, criticalPaths);
    var quietSpells = new QuietSpells(cluster, sampler, queue, criticalPaths, rooms);
    launcher =
        new Launcher(
            cluster,
            sampler,
            queue,
            groups,
            bandwidth,
            splits,
            windows,
            quietSpells,
            criticalPaths,
            chatter,
            rates.vacancies());

    replanner = new Replanner(cluster, sampler, rooms, chatter, queue, groups, rearrange);
    explainer = new Explainer(cluster, replanner, queue, groups, rooms, chatter, interruptedCopies);
  }

  @Override
  public void redirected(Redirection change, double nowS) {
    if (replanner.redirected(change, nowS)) {
      changed = true;
      interruptedCopies.forget();
    }
  }

  @Override
  public void sampled(String vm, double windowS, double dirtyBytes, double nowS) {
    sampler.sampled(vm, windowS, dirtyBytes, nowS);
    Migration migration = groups.of(vm);
    if (migration != null) {
      migration.group().convergence().judgeSoon();
    }
  }

  @Override
  public void sampledDiskWrites(String vm, double bytesPerS) {
    sampler.sampledDiskWrites(vm, bytesPerS);
  }

  @Override
  public Map<String, Double> measuredDiskWrites() {
    return sampler.diskWrites();
  }

  @Override
  public void sampledCompression(String vm, Compression compression, double nowS) {
    sampler.sampledCompression(vm, compression, nowS);
  }

  @Override
  public void counted(LinkReading reading, double nowS) {
    rooms.counted(reading, nowS);
  }

  @Override
  public double roomBytesPerS(Hop hop, double nowS) {
    return rooms.roomBytesPerS(hop, nowS);
  }

  @Override
  public double trialBytesPerS(Hop hop) {
    return rooms.trialBytesPerS(hop);
  }

  @Override
  public Directives steer(
      Collection<? extends AttemptView> moves, LinkRates usable, boolean mayAdmit, double nowS) {
    var directives = new Directives();

    changed |= groups.follow(moves, nowS);
    Replanner.Current fresh = replanner.review(nowS);
    List<QueueEntry> added = replanner.reviewSidePlans(nowS);
    if (changed
        || fresh != null
        || !added.isEmpty()
        || nowS >= reviewAtS
        || !usable.isSameAs(bandwidth.usable())) {
      changed = false;
      bandwidth.offer(usable, nowS);
      if (fresh != null) {
        adopt(fresh, nowS);
      }
      added.forEach(entry -> sampler.expect(entry.unit));
      review(directives, nowS);
    }
    Replanner.Current current = replanner.current();
    if (mayAdmit && admissionsDue && current != null) {
      admissionsDue = false;
      directives.admissions.addAll(
          DestinationPicker.admit(
              groups,
              current.book(),
              cluster,
              (vm, host) ->
                  silentDestinations.isAvoided(host, nowS) || slowDestinations.wasTooSlow(vm, host),
              nowS));
    }
    sampler.tick(directives.samples, !moves.isEmpty(), nowS);
    sampler.drainCompressionOrders(directives.compressionSamples);
    return directives;
  }

  private void adopt(Replanner.Current fresh, double nowS) {
    launcher.adopt();
    halls.adopt(fresh.plan(), nowS);
    bandwidth.use(fresh.draft().resources);
    bandwidth.follow(fresh.chatter(), rooms::slackBytesPerS);

    queue.ready().forEach(entry -> sampler.expect(entry.unit));

    chatter.adopt(fresh.plan(), fresh.chatter());
    double nightS = fresh.plan().busyS(_ -> true);
    criticalPaths.adopt(fresh.plan());
    if (fresh.revised() || !Double.isFinite(sampler.nightS)) {
      sampler.nightS = nightS > 0 ? nightS : Double.POSITIVE_INFINITY;
    }
    groups.adopt(fresh.book());
    for (CommitGroup group : groups.all()) {
      if (!group.isStaged() && group.abandoned() == null) {
        entries(group).forEach(queue::remove);
      }
    }
    if (fresh.revised()) {
      interruptedCopies.forget();
    }
    windows.adopt(fresh.plan(), fresh.revised(), nowS);
    // What the plan thinks too fast is looked at now, so that status can say so early.
    for (Blocked blocked : fresh.plan().blocked()) {
      QueueEntry entry = queue.of(blocked.vm());
      if (entry != null && queue.isReady(entry)) {
        queue.setAside(entry, "its writes are being measured", nowS);
      }
    }
  }

  private void review(Directives directives, double nowS) {
    splits.follow(nowS);
    bandwidth
        .rooms()
        .forEach((pair, room) ->
            room.length.review(
                room.costs().roundTripS(),
                groups.all().stream()
                    .anyMatch(group -> group.halls().equals(pair) && group.isSending()),
                nowS));
    if (chatter.review(groups.crossing(), nowS) || halls.isOutdated(nowS)) {
      replanner.replan();
    }
    if (hostRates.outdatedBy(
        cluster.slowHosts(), replanner.ageS(nowS), criticalPaths.longestS(CriticalPath::leftS))) {
      replanner.replan();
    }
    int stuck = 0;
    for (CommitGroup group : List.copyOf(groups.all())) {
      group.members().forEach(Migration::learn);
      group.setWindow(windows.isShut(group), windows.closesInS(group));
      group.setProbing(
          group.isStaged()
              && !group.isSplit()
              && group.paths().length.isTooLongFor(splits.due(group)));
      Convergence.Failure failure = group.convergence().review(group.first().room(), nowS);
      interruptedCopies.review(group, nowS);
      stuck += group.convergence().stuckS(nowS) > STUCK_S ? 1 : 0;
      if (failure != null) {
        abandon(
            group, failure.reason(), failure.futile() ? Cause.NO_CONVERGENCE : Cause.PASSING, nowS);
      } else if (group.abandoned() == null
          && !group.isStopping()
          && windows.miss(group) instanceof Obstacle miss) {
        abandon(group, miss.reason(), Cause.PASSING, nowS);
      } else if (group.abandoned() == null && !group.isStopping() && windows.isFarOff(group)) {
        putBack(group, "its window is still far off", nowS);
      } else if (group.abandoned() == null
          && !group.isStopping()
          && group.paths().length.rulingOut(group) instanceof Obstacle obstacle) {
        putBack(group, obstacle.reason(), nowS);
      } else if (group.abandoned() == null && splits.givesUp(group, nowS)) {
        putBack(group, "its group could no longer cross within max_split_s", nowS);
      } else if (group.abandoned() == null && !group.isStopping() && groups.lacksAMember(group)) {
        putBack(group, "its group has gained a member", nowS);
        replanner.replan();
      } else if (group.abandoned() == null
          && !group.isStopping()
          && halls.hasBetterHall(group, nowS)) {
        putBack(group, "no path to its hall has room", nowS);
        replanner.replan();
      }
      abortIfAbandoned(group, directives);
    }
    Replanner.Current current = replanner.current();
    if (current != null) {
      silentDestinations.review(
          groups.all(), current.book(), member -> isTied(member, current), directives.aborts, nowS);
      slowDestinations.review(
          groups.all(), current.book(), member -> isTied(member, current), directives.aborts);
      criticalPaths.review(groups.all(), nowS);
    }
    rates.share(groups.all(), directives.paces, nowS);
    if (current != null) {
      admissions.sizeFor(cluster.inventory().vms().size());
      admissions.review(groups.underWay(), cluster.isLogSlow(nowS), nowS);
      if (stuck < MOST_STUCK
          && launcher.launch(current, admissions.vacant(groups.underWay()), nowS)) {
        directives.paces.clear();
        rates.share(groups.all(), directives.paces, nowS);
      }
      for (CommitGroup group : launcher.inTheWay()) {
        putBack(group, "its chatter would take the room that another VM's window needs", nowS);
        abortIfAbandoned(group, directives);
      }
      launcher.bookings().drainInto(directives);
      splits.steer(directives, nowS);
      if (replanner.ageS(nowS) > IDLE_REPLAN_S
          && !cluster.isSeeding()
          && (queue.hasHomeless() || !queue.aside().isEmpty())
          && groups.underWay() == 0
          && (queue.lines().isEmpty()
              || queue.lines().keySet().stream()
                  .anyMatch(line -> bandwidth.of(line.halls()).isOpen()))) {
        replanner.replan();
      }
    }
    admissionsDue = true;
    reviewAtS = nowS + (rates.isAlert() ? CLOSING_REVIEW_S : REVIEW_S);
  }

  /**
   * Whether the move goes back to its own host, its disks have been copied to its destination, or a
   * control plane has booked that.
   */
  private boolean isTied(Migration member, Replanner.Current current) {
    String vm = member.vm().name();
    return (!member.group().isUrgent() && current.book().of(vm).isAsPreferred(vm))
        || current.plan().backlog().disks().containsKey(vm)
        || (queue.of(vm) instanceof QueueEntry entry && launcher.bookings().isBooked(entry));
  }

  private static void abortIfAbandoned(CommitGroup group, Directives directives) {
    String reason = group.abandoned();
    for (Migration migration : group.members()) {
      AttemptView move = migration.move();
      if (reason != null && move != null) {
        directives.aborts.put(move.attempt(), reason);
      }
    }
  }

  /**
   * The units of its members in the present plan. There is one, unless they have been regrouped.
   */
  private List<QueueEntry> entries(CommitGroup group) {
    return group.members().stream()
        .map(member -> queue.of(member.vm().name()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Ends a group's attempts through no fault of theirs. It is judged afresh, with no back-off. */
  private void putBack(CommitGroup group, String reason, double nowS) {
    group.abandon(reason);
    entries(group).forEach(entry -> queue.setAside(entry, reason, nowS));
    List.copyOf(group.members()).stream()
        .filter(each -> each.move() == null)
        .forEach(this::dismiss);
  }

  /** Gives a group up. It lingers until its attempts have ended. */
  private void abandon(CommitGroup group, String reason, Cause cause, double nowS) {
    group.abandon(reason);
    for (QueueEntry entry : entries(group)) {
      entry.meanRoom = group.convergence().meanRoom();
      entry.struggled = group.convergence().struggle(nowS) != null;
      queue.failed(entry, reason, cause, nowS);
    }
    for (Migration migration : List.copyOf(group.members())) {
      Host to = migration.to();
      QueueEntry entry = queue.of(migration.vm().name());
      if (entry != null && to != null && (migration.failures() > 0 || migration.isStuck())) {
        entry.failedOn.addLast(to.name());
      }
      if (migration.move() == null) {
        dismiss(migration);
      }
    }
  }

  private void dismiss(Migration migration) {
    groups.remove(migration);
    Replanner.Current current = replanner.current();
    if (current != null) {
      current.book().unpin(migration.vm().name());
    }
  }

  @Override
  public void ended(String name, Ending ending, String reason, double nowS) {
    changed = true;
    queue.stirred(name);
    Migration migration = groups.of(name);
    Vm vm = cluster.vm(name);
    if (ending != Ending.ABORTED && vm != null) {
      interruptedCopies.end(name);
      replanner.landed(vm);
      if (migration == null || !migration.halls().isLocal()) {
        chatter.crossed(vm, nowS);
      }
    }
    if (ending == Ending.COMMITTED) {
      admissions.committed(nowS);
      explainer.standstill.landed();
      slowDestinations.landed(name);
      queue.crossed(name, member -> cluster.goal(member.name()) == null);
    }
    if (ending == Ending.REVERTED) {
      replanner.reverted(name);
    } else if (ending == Ending.COMMITTED && migration != null) {
      groups.remove(migration);
    } else if (migration != null) {
      aborted(migration, reason, nowS);
    }
  }

  private void aborted(Migration migration, String reason, double nowS) {
    CommitGroup group = migration.group();
    boolean late = migration.isStopping();
    boolean stuck = migration.isUnanswered();
    migration.failed(nowS);
    if (group.abandoned() != null) {
      if (halls.hasBetterHall(group, nowS)) {
        replanner.replan(); // No plan could give it another hall while it was in flight.
      }
      dismiss(migration);
    } else if (!group.isAdmitted()
        || stuck
        || migration.failures() > MOST_RESTARTS
        || cluster.goal(migration.vm().name()) == null) {
      abandon(group, reason, late ? Cause.LATE_SWITCHOVER : Cause.PASSING, nowS);
    }
  }

  @Override
  public @Nullable String objection(Restriction change, double nowS) {
    return splits.objection(change, hop -> rooms.roomBytesPerS(hop, nowS), nowS);
  }

  @Override
  public Outlook outlook(double nowS) {
    Map<String, Double> requestsS =
        Maps.toMap(
            replanner.isWhole() ? queue.requests() : Set.<String>of(),
            request ->
                Math.max(
                    criticalPaths.longestS(path -> path.forecastS(request))
                        + cluster.seedingS(request, nowS),
                    windows.leftS(request)));
    double leftS =
        !replanner.isWhole()
            ? Double.POSITIVE_INFINITY
            : criticalPaths.longestS(CriticalPath::forecastS)
                + cluster.seedingS(Goal.EVACUATION, nowS);
    return explainer.outlook(bandwidth, launcher.wave(), leftS, requestsS, nowS);
  }

  @Override
  public Waits waits(double nowS) {
    return explainer.waits(bandwidth, launcher.bookings(), nowS);
  }

  @Override
  public void surveyed(double nowS) {
    sampler.surveyed(nowS);
  }

  @Override
  public int outdatedGuests() {
    return sampler.outdatedGuests();
  }

  @Override
  public double emptyShare() {
    return 1 - sampler.emptyPages.filledShare();
  }

  @Override
  public Supplier<Map<String, Writes>> measured() {
    return sampler.measured();
  }

  @Override
  public Supplier<Map<String, Compression>> measuredCompression() {
    return sampler.compressions();
  }

  @Override
  public Supplier<PlanInput> input(Supplier<Backlog> work) {
    return replanner.input(chatter.corrected(work));
  }

  @Override
  public boolean doubtsSeeds() {
    return (replanner.current() instanceof Replanner.Current current && current.doubtsSeeds())
        || !queue.blocked().isEmpty();
  }
}
