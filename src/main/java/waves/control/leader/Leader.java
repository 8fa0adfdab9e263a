package waves.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.Veto;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.agents.BookingTracker;
import waves.control.leader.agents.LossWatch;
import waves.control.leader.agents.WallClockCheck;
import waves.control.leader.grants.ClockCheck;
import waves.control.leader.grants.Granter;
import waves.control.leader.grants.LogSpeed;
import waves.control.leader.grants.LoweredBudgets;
import waves.control.leader.grants.Prover;
import waves.control.leader.grants.UsageRecorder;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.LeaseTrace;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.LinkAccount;
import waves.control.leader.leases.Reports;
import waves.control.leader.leases.Session;
import waves.control.leader.log.DiskRecorder;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.moves.Canaries;
import waves.control.leader.moves.DirectiveRunner;
import waves.control.leader.moves.InheritedMoves;
import waves.control.leader.moves.LeaderAttempts;
import waves.control.leader.moves.Resolutions;
import waves.control.leader.moves.Restrictions;
import waves.control.leader.moves.RightOfWay;
import waves.control.leader.moves.StopGate;
import waves.control.leader.moves.Supervisor;
import waves.control.leader.moves.Switchovers;
import waves.control.leader.moves.Urgency;
import waves.control.leader.poweroff.Announcer;
import waves.control.leader.poweroff.EmptiedHosts;
import waves.control.leader.poweroff.RackCheck;
import waves.control.leader.seeds.ImagePolls;
import waves.control.leader.seeds.Seeder;
import waves.control.ledger.Fleet;
import waves.control.ledger.HeavyCommands;
import waves.control.ledger.Journeys;
import waves.control.ledger.Ledger;
import waves.control.ledger.NamedVms;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.CompressionSampled;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.proto.Report;
import waves.control.proto.Sampled;
import waves.control.proto.ToScheduler;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Dispatcher.Ending;
import waves.planner.api.Pace;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.model.Compression;
import waves.planner.work.Restriction;
import waves.site.Hop;

/**
 * One term of leadership. Nothing here is logged: the next leader rebuilds it from the ledger and
 * the agents' reports. Events only note what happened; a round then makes the decisions.
 */
public final class Leader {
  /** Rounds are spaced in step with their cost, so that a busy leader takes events in batches. */
  private static final double ROUND_GAP_S = 0.0001;

  private static final double ROUND_GAP_PER_MOVE_S = 0.000_002;

  /** A round with the dispatcher in it counts as this many. */
  private static final int STEER_GAPS = 4;

  /**
   * Both its cost and the events that call for it grow with the moves, so past this many it waits
   * for more events. A rate that comes free then idles for a few hundredths of a second.
   */
  private static final int MOST_MOVES_STEERED_AT_ONCE = 64;

  private static final double STEER_GAP_PER_MOVE_S = 0.000_4;
  private static final double LONGEST_STEER_GAP_S = 0.04;

  /** How long a heavy command waits for a switchover that a fault has hit. */
  private static final double COMMAND_PATIENCE_S = 1;

  /** The commands that change nothing with which a host's listing is compared. */
  private static final Set<Command.BodyCase> SETTINGS =
      EnumSet.of(
          Command.BodyCase.SET_PAUSED,
          Command.BodyCase.SET_SCHEDULE,
          Command.BodyCase.SET_BUDGET,
          Command.BodyCase.ALLOW_STAGING,
          Command.BodyCase.CORDON,
          Command.BodyCase.REVOKE);

  private final long term;
  private final Ledger ledger;
  private final SchedulerEffects effects;
  private final SequencedSet<Session> toGrant = new LinkedHashSet<>();
  private final Set<Runnable> unanswered = new LinkedHashSet<>();
  private final ClockCheck clock = new ClockCheck();
  private final SubmittedEntries outbox;
  private final DiskRecorder disks;
  private final Leases leases;
  private final AgentRegistry registry;
  private final RackCheck rackCheck;
  private final EmptiedHosts emptied;
  private final LeaderAttempts flights;
  private final Seeder seeder;
  private final ImagePolls images;
  private final Prover prover;
  private final BookingTracker bookings;
  private final LossWatch losses;
  private final LoweredBudgets budgets;
  private final Granter granter;
  private final StopGate gate;
  private final ListingWait listingWait;
  private final RightOfWay rightOfWay;
  private final Switchovers switchovers;
  private final DirectiveRunner steering;
  private final Resolutions resolutions;
  private final WallClockCheck wallClock;
  private final UsageRecorder usage;
  private final Announcer announcer;
  private final Supervisor planner;
  private final Chore steers;
  private final Chore reads;
  private final Optional<LeaseTrace> trace;

  private StopGate.@Nullable Hold handOver;
  private long revision = -1;
  private long workRevision = -1;
  private long rulesRevision = -1;
  private boolean resigned;
  private double clockWatchedAtS;
  private double tickAtS;
  private double nextRoundAtS;
  private double nextSteerAtS;
  private boolean steerDue;
  private double wakeAtS = LeaderAttempt.NEVER;

  /**
   * @param ledger has what the log has committed
   */
  public Leader(
      long term,
      Ledger ledger,
      SubmittedEntries.Log log,
      Tuning tuning,
      Function<ClusterView, Dispatcher> dispatchers,
      SchedulerEffects effects,
      Collection<String> connected,
      double nowS) {
    this.term = term;
    this.ledger = ledger;
    this.effects = effects;
    var inherited = new InheritedMoves();
    outbox = new SubmittedEntries(term, log, effects, inherited::unconfirmed);
    disks = new DiskRecorder(ledger, outbox, effects);
    leases = new Leases(tuning, toGrant, effects::faulted, nowS);
    registry = new AgentRegistry(term, ledger, outbox, effects, toGrant, nowS);
    var speed = new LogSpeed(effects.loopClock());
    flights = new LeaderAttempts(term, ledger, outbox, leases, registry, speed, toGrant, effects);
    prover = new Prover(outbox, leases, speed, toGrant, () -> roundSoon(Urgency.FOLLOW_UP));
    bookings = new BookingTracker(ledger, outbox, registry, prover, effects, nowS);
    rackCheck = new RackCheck(ledger, registry, bookings::witness, effects);
    emptied = new EmptiedHosts(ledger, outbox, rackCheck, nowS);
    losses = new LossWatch(ledger, registry, prover, disks, nowS);
    seeder = Seeder.of(term, ledger, outbox, registry, leases, prover, effects);
    images = new ImagePolls(ledger, registry, effects);
    budgets = new LoweredBudgets(ledger, leases, flights.all(), toGrant);
    granter = new Granter(term, ledger, leases, seeder.reads(), budgets, registry.gaps, effects);
    gate = flights.gate();
    listingWait = new ListingWait(gate, registry::listingsDue);
    rightOfWay = flights.rightOfWay();
    wallClock = new WallClockCheck(ledger, registry, effects);
    switchovers =
        new Switchovers(
            ledger,
            losses,
            outbox,
            wallClock,
            leases,
            gate,
            new Canaries(ledger, flights.all()),
            rightOfWay,
            toGrant,
            effects::epochMs,
            nowS);
    steering =
        new DirectiveRunner(
            ledger, outbox, registry, leases.accounts(), flights, switchovers, toGrant, effects);
    resolutions = new Resolutions(ledger, registry, flights, nowS);
    usage = new UsageRecorder(ledger, outbox, leases);
    announcer = new Announcer(ledger, outbox, registry, rackCheck, nowS);
    planner = new Supervisor(() -> dispatchers.apply(newEstate()), effects);
    steers = new Chore(effects::epochMs, speed);
    reads = new Chore(effects::epochMs, speed);
    trace = Optional.ofNullable(effects.leaseTrace()).map(events -> new LeaseTrace(leases, events));
    clockWatchedAtS = nowS;
    tickAtS = nowS;
    nextRoundAtS = nowS;
    nextSteerAtS = nowS;
    connected.forEach(registry::connected);
    followRevision(false);
    ledger.attempts().all().forEach(attempt -> flights.follow(attempt, nowS));
    inherited.addAll(flights.undecided());
    seeder.seeds().follow(ledger.transfers().all(), nowS);
    seeder.scheduler().takeOver(nowS);
    roundSoon(Urgency.STEER);
  }

  /** Answers all who are waiting: their commands may yet commit under another leader. */
  public void resign() {
    resigned = true;
    new ArrayList<>(unanswered).forEach(Runnable::run);
  }

  public void applied(long term, Entry entry, Ledger.Applied applied, double nowS) {
    watchClock(nowS);
    boolean named = NamedVms.areAllOf(entry.getCommand());
    if (named && revision != ledger.revision() && ledger.hasInventory()) {
      followNamed(NamedVms.of(entry.getCommand(), ledger.fleet()), nowS);
    }
    followRevision(
        named
            || SETTINGS.contains(entry.getCommand().getBodyCase())
            || entry.getCommand().hasDrain()
            || entry.getCommand().hasSteerDrain()
            || entry.hasReconcile()
            || entry.hasCommit());
    applied.attempts().forEach(attempt -> follow(attempt, nowS));
    seeder.seeds().follow(applied.transfers(), nowS);
    bookings.follow(nowS);
    seeder.indexer().follow(applied.transfers());
    if (entry.hasJoined() || entry.getCommand().hasResolveHostOff()) {
      String host =
          entry.hasJoined() ? entry.getJoined().getHost() : entry.getCommand().getResolveHostOff();
      registry.changed(host);
      Session session = registry.find(host);
      if (session != null && registry.refresh(session)) {
        flights.restarted(session);
      }
    } else if (entry.hasSettle()) {
      registry.changed(entry.getSettle().getHost());
    } else if (entry.getDisks().getBeginsEra()) {
      registry.announceToAll();
    }
    if (entry.hasJoined()
        || (applied.reply() instanceof Reply reply && reply.getResult() == Reply.Result.ACCEPTED)) {
      registry.applied(entry, nowS);
      if (entry.getCommand().hasSurvey()) {
        planner.tell(dispatcher -> dispatcher.surveyed(nowS));
      } else if (entry.getCommand().getSetPreparing()) {
        seeder.indexer().lookAgain();
      }
    }
    SubmittedEntries.Then then = outbox.take(term, entry);
    if (then != null) {
      then.run(applied, nowS);
    }
    if (entry.getCommand().hasSurvey()) {
      listingWait.begin(nowS);
    }
    if (entry.hasCommand()
        || entry.hasJoined()
        || (!entry.hasSettle() && !applied.attempts().isEmpty())) {
      roundSoon(Urgency.STEER);
    }
  }

  private void followNamed(Set<String> vms, double nowS) {
    vms.forEach(vm -> registry.check(registry.session(ledger.fleet().get(vm).host().name())));
    var change =
        new Dispatcher.Redirection(
            vms, ledger.revision() - revision, ledger.workRevision() - workRevision);
    planner.tell(dispatcher -> dispatcher.redirected(change, nowS));
  }

  /** A long turn counts towards the end of the leases if the clock was seen to run through it. */
  private void watchClock(double nowS) {
    if (nowS - clockWatchedAtS > Timing.TICK_S) {
      effects.loopClock().readingsBetween(clockWatchedAtS, nowS).forEach(leases::watchClock);
    }
    clockWatchedAtS = nowS;
    leases.watchClock(nowS);
  }

  /** {@code local} if the entry says nothing of the guests of hosts that it does not name. */
  private void followRevision(boolean local) {
    if (revision == ledger.revision() || !ledger.hasInventory()) {
      return;
    }
    revision = ledger.revision();
    workRevision = ledger.workRevision();
    Fleet fleet = ledger.fleet();
    flights.undecided().forEach(flight -> flight.follow(fleet));
    if (rulesRevision != ledger.rulesRevision()) {
      rulesRevision = ledger.rulesRevision();
      leases.configure(fleet, ledger.controls());
      if (!local) {
        registry.checkAll();
      }
    }
    registry.checkUnsettled();
    planner.start();
  }

  private ClusterView newEstate() {
    return new LiveClusterView(
        ledger, registry, flights, leases, seeder, bookings, effects, planner, this::planArrived);
  }

  private void planArrived() {
    steers.expectMore();
    roundSoon(Urgency.STEER);
  }

  private void follow(Attempt attempt, double nowS) {
    Outcome before = flights.follow(attempt, nowS);
    Ending ending =
        switch (attempt.getOutcome()) {
          case COMMITTED -> Ending.COMMITTED;
          case ABORTED -> Ending.ABORTED;
          case REVERTED -> Ending.REVERTED;
          case UNDECIDED, LANDED, UNRECOGNIZED -> null;
        };
    if (ending != null && before != attempt.getOutcome()) {
      String reason = Journeys.of(ledger.fleet().get(attempt.getVm()), attempt).getLastFailure();
      planner.tell(dispatcher ->
          dispatcher.ended(
              attempt.getVm(), ending, ending == Ending.COMMITTED ? "" : reason, nowS));
    }
  }

  /** Stops no more guests, and says when none is stopped. */
  public void windDown(Runnable ready, double nowS) {
    endHandOver();
    handOver = gate.hold((_, _) -> ready.run(), LeaderAttempt.NEVER, nowS);
  }

  /** Ends a {@link #windDown}. */
  public void carryOn() {
    endHandOver();
    roundSoon(Urgency.FOLLOW_UP);
  }

  private void endHandOver() {
    if (handOver != null) {
      handOver.release();
    }
  }

  public void connected(String host) {
    registry.connected(host);
    roundSoon(Urgency.FOLLOW_UP);
  }

  public void disconnected(String host, double nowS) {
    registry.disconnected(host);
    rackCheck.changed(host, nowS);
  }

  public void received(String host, ToScheduler message, double nowS) {
    watchClock(nowS);
    switch (message.getBodyCase()) {
      case JOIN -> {
        if (!losses.holdsJoinOf(host, nowS)) {
          registry.join(host, message.getJoin(), () -> flights.costsSentBy(host));
        }
      }
      case REPORT -> reported(registry.session(host), message.getReport(), nowS);
      case LISTING -> {
        registry.listed(host, message.getListing());
        rackCheck.changed(host, nowS);
      }
      case SAMPLED -> sampled(host, message.getSampled(), nowS);
      case COMPRESSION_SAMPLED -> sampled(host, message.getCompressionSampled(), nowS);
      case BELONGS -> prover.read(_ -> registry.answer(host, message.getBelongs()), nowS);
      case IMAGE_QUESTION ->
          prover.read(atS -> images.asked(host, message.getImageQuestion(), atS), nowS);
      case IMAGE_ANSWER -> images.answered(host, message.getImageAnswer(), nowS);
      case TIME_OF_DAY -> wallClock.hear(host, message.getTimeOfDay(), nowS);
      case BOOKING_REPORT -> bookings.hear(host, message.getBookingReport(), nowS);
      case AHEAD -> losses.hear(host, message.getAhead(), nowS);
      case FLOWS -> registry.flows.received(host, message.getFlows(), nowS);
      case INDEX_STATE -> seeder.indexer().hear(host, message.getIndexState(), nowS);
      case BODY_NOT_SET -> {}
    }
  }

  private void reported(Session session, Report report, double nowS) {
    losses.hear(session.host, report, nowS);
    if (report.getIncarnation() != session.incarnation) {
      toGrant.add(session);
    } else if (session.hear(report, nowS)) {
      clock.hear(session);
      prover.ask(session);
      long grantSeq = report.getTerm() == term ? report.getGrantSeq() : 0;
      budgets.obeyed(session, grantSeq);
      roundSoon(seeder.reads().obeyed(session, grantSeq) ? Urgency.FOLLOW_UP : Urgency.NONE);
      roundSoon(flights.hear(session, report, nowS));
      roundSoon(seeder.seeds().hear(session.host, report, nowS));
      if (!session.sending.isEmpty() && session.leaseLeftS(nowS) < Timing.LEASE_S / 2) {
        prover.hurry(nowS);
      }
    }
  }

  private void sampled(String host, Sampled sampled, double nowS) {
    if (owns(host, sampled.getVm())) {
      planner.tell(dispatcher ->
          dispatcher.sampled(sampled.getVm(), sampled.getWindowS(), sampled.getDirtyBytes(), nowS));
      DiskWriteSamples.toCopy(ledger.fleet().site().stores(), sampled)
          .ifPresent(rate ->
              planner.tell(dispatcher -> dispatcher.sampledDiskWrites(sampled.getVm(), rate)));
    }
  }

  private void sampled(String host, CompressionSampled sampled, double nowS) {
    if (owns(host, sampled.getVm())
        && Reports.compression(sampled.getCompressibility()) instanceof Compression measured) {
      seeder
          .indexer()
          .sampled(
              sampled.getVm(),
              measured.onDisk() == null ? null : sampled.getCompressibility().getDiskMatch());
      planner.tell(dispatcher -> dispatcher.sampledCompression(sampled.getVm(), measured, nowS));
    }
  }

  private boolean owns(String host, String vm) {
    VmState tracked = ledger.hasInventory() ? ledger.fleet().find(vm) : null;
    return tracked != null && tracked.present() && tracked.host().name().equals(host);
  }

  /** Logs an entry that needs no decision, and says whether that is known to have committed. */
  public void log(Entry.Builder entry, Consumer<Boolean> logged) {
    Runnable giveUp = () -> logged.accept(false);
    unanswered.add(giveUp);
    outbox.submit(
        entry,
        (applied, _) -> {
          unanswered.remove(giveUp);
          logged.accept(applied.faults().isEmpty());
        });
  }

  public void counted(LinkReading reading, double nowS) {
    planner.tell(dispatcher -> dispatcher.counted(reading.scaled(clock.pace()), nowS));
  }

  public void command(Entry.Builder entry, Veto veto, Consumer<Reply> replyTo, double nowS) {
    Command command = entry.getCommand();
    Runnable giveUp = () -> replyTo.accept(Reply.getDefaultInstance());
    unanswered.add(giveUp);
    entry.setVeto(veto.reason()).setDoesNotFit(veto.doesNotFit());
    Consumer<Reply> done =
        reply -> {
          unanswered.remove(giveUp);
          replyTo.accept(reply);
        };
    SubmittedEntries.Then answer =
        (applied, atS) ->
            budgets.answer(command, Objects.requireNonNull(applied.reply()), done, atS);
    if (EmptiedHosts.needsRound(command)) {
      afterRound(
          round ->
              atS -> {
                emptied.check(entry, round);
                submit(entry, answer, atS);
              },
          command.getSteerDrain().hasProgramStarts(),
          nowS);
      return;
    }
    wallClock.whenChecked(
        entry,
        checkedAtS -> resolutions.whenKnown(command, atS -> submit(entry, answer, atS), checkedAtS),
        nowS);
  }

  private void submit(Entry.Builder entry, SubmittedEntries.Then reply, double nowS) {
    SubmittedEntries.Then answer = resolutions.check(entry, reply, nowS);
    boolean judged =
        restriction(entry) != null
            && flights.undecided().stream()
                .anyMatch(flight ->
                    flight.staged() && !ledger.fleet().isSplit(flight.vm.affinityGroup()));
    if (!judged && !HeavyCommands.isHeavy(entry.getCommand(), ledger)) {
      submitJudged(entry, answer, nowS);
      return;
    }
    gate.hold(
        (hold, heldAtS) ->
            submitJudged(
                entry,
                (applied, atS) -> {
                  // No group is split between its judgement and the dispatcher's next word.
                  nextSteerAtS = judged ? atS : nextSteerAtS;
                  hold.release();
                  answer.run(applied, atS);
                },
                heldAtS),
        COMMAND_PATIENCE_S,
        nowS);
  }

  private void submitJudged(Entry.Builder entry, SubmittedEntries.Then then, double nowS) {
    if (restriction(entry) instanceof Restriction change
        && planner.ask(dispatcher -> dispatcher.objection(change, nowS)) instanceof String why) {
      entry.setVeto(why);
    }
    outbox.submit(entry, then);
  }

  private @Nullable Restriction restriction(Entry.Builder entry) {
    return ledger.hasInventory() ? Restrictions.of(entry.getCommand(), ledger.fleet()) : null;
  }

  public void read(Consumer<Optional<LeaderView>> reader, double nowS) {
    DoubleConsumer answer = answer(reader, RackCheck.ANY_LISTING);
    prover.readCommitted(provedAtS -> outsidePauses(answer, provedAtS), nowS);
  }

  /** Shows this leader's state with no proof that it still leads, so never for a client. */
  public void glance(Consumer<Optional<LeaderView>> reader, double nowS) {
    outsidePauses(answer(reader, RackCheck.ANY_LISTING), nowS);
  }

  /** A read that first has the hosts of empty racks list their guests. */
  public void readRacks(Consumer<Optional<LeaderView>> reader, double nowS) {
    afterRound(round -> answer(reader, round), nowS);
  }

  /** The same, and the other hosts list what their guests have open. */
  public void readRacksAndDisks(Consumer<Optional<LeaderView>> reader, double nowS) {
    afterRound(round -> answer(reader, round), true, nowS);
  }

  private void afterRound(LongFunction<DoubleConsumer> forRound, double nowS) {
    afterRound(forRound, false, nowS);
  }

  /** Has a round of listings made, and goes on once the log has the hosts that it finds empty. */
  private void afterRound(LongFunction<DoubleConsumer> forRound, boolean withDisks, double nowS) {
    long round = registry.nextRequest();
    DoubleConsumer then = forRound.apply(round);
    DoubleConsumer record = atS -> emptied.record(round, then, atS);
    askForListings(
        round,
        withDisks,
        atS -> {
          // Other hosts' guests may have opened a disk since their last listings. That matters for
          // any store or disk server, and for any host that is about to be first called empty.
          if (!withDisks
              && (rackCheck.needsUsers()
                  || (emptied.hasNews(round) && !rackCheck.storageUsers().isEmpty()))) {
            askForListings(registry.nextRequest(), true, record, atS);
          } else {
            record.accept(atS);
          }
        },
        nowS);
  }

  private void askForListings(long round, boolean withDisks, DoubleConsumer then, double nowS) {
    rackCheck.ask(
        round,
        withDisks,
        listedAtS -> prover.readCommitted(atS -> outsidePauses(then, atS), listedAtS),
        nowS);
    roundSoon(toGrant.isEmpty() ? Urgency.NONE : Urgency.FOLLOW_UP);
  }

  /** Takes on a read, and returns what answers it. */
  private DoubleConsumer answer(Consumer<Optional<LeaderView>> reader, long request) {
    Runnable giveUp = () -> reader.accept(Optional.empty());
    unanswered.add(giveUp);
    return atS -> {
      unanswered.remove(giveUp);
      var view =
          new LeaderView(
              ledger,
              registry,
              () -> rackCheck.witnesses(request),
              flights,
              leases,
              seeder,
              bookings,
              budgets,
              planner.dispatcher(),
              atS);
      reads.run(() -> reader.accept(Optional.of(view)), atS);
    };
  }

  private void outsidePauses(DoubleConsumer answer, double nowS) {
    if (!mustWait(reads, nowS)) {
      answer.accept(nowS);
      return;
    }
    gate.hold(
        (hold, atS) -> {
          hold.release();
          answer.accept(atS);
        },
        StopGate.STUCK_S,
        nowS);
  }

  private boolean mustWait(Chore chore, double nowS) {
    return !chore.isQuick(nowS) && gate.isDecisionAwaited(nowS);
  }

  private void roundSoon(Urgency urgency) {
    if (urgency != Urgency.NONE) {
      steerDue |= urgency == Urgency.STEER;
      wakeBy(urgency == Urgency.STEER ? Math.min(nextSteerAtS, nextRoundAtS) : nextRoundAtS);
    }
  }

  private void wakeBy(double atS) {
    if (atS < wakeAtS && !resigned) {
      wakeAtS = atS;
      effects.wakeAt(atS);
    }
  }

  /** One round of decisions. Stopped guests come first, and depend on nothing that follows. */
  public void wake(double nowS) {
    wakeAtS = LeaderAttempt.NEVER;
    watchClock(nowS);
    double dueAtS = switchovers.decide(flights.undecided(), nowS);
    listingWait.review(nowS);
    gate.review(nowS);
    boolean tick = nowS >= tickAtS;
    double gapS = ROUND_GAP_S + ROUND_GAP_PER_MOVE_S * flights.undecided().size();
    nextRoundAtS = nowS + gapS;
    steerDue |= tick;
    boolean steeringWaits = steerDue && mustWait(steers, nowS);
    if (steerDue && !steeringWaits && (tick || nowS >= nextSteerAtS)) {
      double batchS =
          STEER_GAP_PER_MOVE_S * (flights.undecided().size() - MOST_MOVES_STEERED_AT_ONCE);
      nextSteerAtS = nowS + Math.max(STEER_GAPS * gapS, Math.min(batchS, LONGEST_STEER_GAP_S));
      steerDue = false;
      steers.run(() -> steer(tick, nowS), nowS);
    }
    boolean needsLog = leases.grant(nowS);
    seeder.reads().review(toGrant, nowS);
    if (!steeringWaits) {
      dueAtS = Math.min(dueAtS, switchovers.order(flights.undecided(), nowS));
    }
    rightOfWay.review(nowS);
    dueAtS = Math.min(dueAtS, leases.boost(nowS));
    if (needsLog) {
      prover.hurry(nowS);
    }
    if (tick) {
      tick(nowS);
    } else if (registry.hasChecksLeft() && !gate.isDecisionAwaited(nowS)) {
      registry.checkSome();
    }
    if (registry.hasChecksLeft() && !gate.isDecisionAwaited(nowS)) {
      dueAtS = Math.min(dueAtS, nextRoundAtS);
    }
    // Clearing the set would cost as much as it ever held, which is every host.
    while (!toGrant.isEmpty()) {
      Session session = toGrant.removeFirst();
      if (session.connected) {
        session.noFlows = !registry.crossed.wantsFlowsOf(session.host);
        granter.grant(session, nowS);
      }
    }
    trace.ifPresent(LeaseTrace::reportChanges);
    wakeBy(
        Math.min(
            Math.min(tickAtS, dueAtS),
            steerDue && !steeringWaits ? nextSteerAtS : LeaderAttempt.NEVER));
  }

  private void tick(double nowS) {
    tickAtS = nowS + Timing.TICK_S;
    if (nowS < leases.opensAtS()) {
      tickAtS = Math.min(tickAtS, leases.opensAtS());
    }
    disks.tick();
    registry.tick(nowS);
    rackCheck.tick(nowS);
    if (emptied.wantsRound(nowS)) {
      afterRound(_ -> _ -> {}, nowS);
    }
    resolutions.tick(nowS);
    wallClock.tick(nowS);
    budgets.review(nowS);
    flights.remind(nowS);
    seeder.seeds().tick(nowS);
    images.tick(nowS);
    bookings.tick(nowS);
    seeder.indexer().tick(nowS);
    prover.tick(nowS);
  }

  private void steer(boolean tick, double nowS) {
    if (!ledger.hasInventory()) {
      return;
    }
    long epochMs = effects.epochMs();
    for (LeaderAttempt flight : flights.undecided()) {
      flight.checkHosts(nowS);
      flight.held = flights.holds(ledger.fleet().get(flight.vm.name()), epochMs);
    }
    Directives directives = planner.isUp(nowS) ? directives(nowS) : null;
    if (directives != null) {
      bookings.take(directives);
      steering.follow(directives, nowS);
      seeder.scheduler().steer(flights.undecided(), epochMs, nowS);
    } else {
      // Nobody knows the links' room now, so only final copies go on.
      flights.undecided().stream()
          .filter(flight -> !flight.isSwitching())
          .forEach(flight -> flight.pace = Pace.PARKED);
      seeder.scheduler().park();
    }
    leases.route(nowS);
    steerDue |= directives != null && leases.outgrown();
    if (tick) {
      planner.tell(dispatcher -> usage.tick(dispatcher, effects.epochMs(), nowS));
      if (!gate.isDecisionAwaited(nowS)) {
        seeder.placer().tick(planner, epochMs, nowS);
        planner.tell(dispatcher -> announcer.tick(dispatcher, effects.epochMs(), nowS));
      }
    }
  }

  private @Nullable Directives directives(double nowS) {
    Map<Hop, Double> rooms = new HashMap<>();
    planner.tell(dispatcher -> {
      for (LinkAccount link : leases.accounts().links()) {
        rooms.put(link.hop, dispatcher.roomBytesPerS(link.hop, nowS));
        link.trialBytesPerS = (long) dispatcher.trialBytesPerS(link.hop);
      }
    });
    if (!planner.isUp(nowS)) {
      return null;
    }
    LinkRates usable = leases.review(link -> rooms.getOrDefault(link, 0.0), nowS);
    boolean mayAdmit = steering.mayAdmit() && !rightOfWay.isTaken();
    return planner.ask(dispatcher -> dispatcher.steer(flights.undecided(), usable, mayAdmit, nowS));
  }
}
