package waves.control.host;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowSamples;
import waves.control.proto.Ahead;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.Belongs;
import waves.control.proto.BookingReport;
import waves.control.proto.Compressibility;
import waves.control.proto.CompressionSampled;
import waves.control.proto.FlowSummary;
import waves.control.proto.Grant;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.ImageQuestion;
import waves.control.proto.IndexState;
import waves.control.proto.Join;
import waves.control.proto.Listing;
import waves.control.proto.OfferState;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.Sample;
import waves.control.proto.Sampled;
import waves.control.proto.Step;
import waves.control.proto.TimeOfDay;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.control.proto.Welcome;

/**
 * One incarnation of a host's agent. It keeps nothing on disk: the log's welcome tells it what its
 * predecessor left. Make it only after cutting off that predecessor's hypervisor commands.
 */
public final class HostAgent {
  private static final double JOIN_EVERY_S = 0.5;

  /** The attempts that the log has forgotten, and so will not count among those finished here. */
  private final Set<Long> forgotten = new HashSet<>();

  private final HostEffects effects;
  private final IndexOrders indexOrders;
  private final Sides sides;
  private final ResumePrograms programs;
  private final Map<String, String> samplers = new HashMap<>();
  private final FlowReporter flows = new FlowReporter();
  private final LogWatch log = new LogWatch();
  private Join join;
  private double migrationCores = Double.NaN;
  private double joinAtS = Side.NEVER;
  private double wakeAtS = Side.NEVER;
  private @Nullable Member member;
  private Set<String> guestsAtJoin = Set.of();

  /** What exists once the log has named the incarnation. */
  private record Member(
      long era, long incarnation, Reporter reporter, GuestCensus census, BookingKeeper bookings) {}

  /**
   * Makes an agent that has yet to start.
   *
   * @param assumesMtu its streams pay for packet headers even where the site names no MTU
   */
  public HostAgent(
      String host,
      long nonce,
      Map<String, String> addresses,
      boolean assumesMtu,
      HostEffects effects) {
    this.effects = effects;
    indexOrders = new IndexOrders(effects);
    sides = new Sides(host, effects);
    programs = new ResumePrograms(effects);
    join =
        Join.newBuilder()
            .setNonce(nonce)
            .putAllAddresses(addresses)
            .setAssumesMtu(assumesMtu)
            .setHasResumeProgram(effects.hasResumeProgram())
            .setChecksGuests(effects.checksGuests())
            .build();
  }

  public void start(double nowS) {
    joinAtS = nowS;
    advance(nowS);
  }

  public boolean joined() {
    return member != null;
  }

  /**
   * Whether an arrival that an earlier incarnation left has landed for good. That the log is done
   * with it is no proof: it also forgets a reverted one, with a host that is off.
   */
  public boolean hasLanded(String vm, long attempt) {
    return !takesPartIn(attempt) && guestsAtJoin.contains(vm);
  }

  public boolean takesPartIn(long attempt) {
    return sides.get(attempt) != null;
  }

  /** Whether the log has a move of the VM with this host, or had the VM here at the join. */
  public boolean knowsOf(String vm) {
    return hasAttemptOf(vm) || guestsAtJoin.contains(vm);
  }

  public boolean hasAttemptOf(String vm) {
    return sides.hasAttemptOf(vm);
  }

  /**
   * Whether this host, as the attempt's destination, has no proof that the guest never ran here.
   */
  public boolean mayHaveRun(long attempt) {
    return sides.get(attempt) instanceof Destination destination && destination.mayHaveRun();
  }

  /** Asks the leader that was heard last, if any. See {@link HostEffects#answered}. */
  public void ask(Belongs question) {
    if (member != null) {
      member.reporter().tell(ToScheduler.newBuilder().setBelongs(question).build());
    }
  }

  /** The same. See {@link TransferEffects#answered}. */
  public void ask(ImageQuestion question) {
    if (member != null) {
      member.reporter().tell(ToScheduler.newBuilder().setImageQuestion(question).build());
    }
  }

  public boolean idle() {
    return sides.all().isEmpty();
  }

  /** Whether a guest stands still, here or at its source, until a scheduler is heard. */
  public boolean holdsStoppedGuest() {
    for (Side side : sides.all()) {
      if (side.holdsStoppedGuest()) {
        return true;
      }
    }
    return false;
  }

  /** Whether waking it would come to nothing for as long as its hypervisor's guests stay. */
  public boolean resting() {
    return member != null
        && idle()
        && member.census().settled()
        && member.bookings().resting()
        && member.reporter().wakeAtS() == Side.NEVER;
  }

  public void wake(double nowS) {
    wakeAtS = Side.NEVER;
    if (member != null && flows.advance(nowS) instanceof FlowSummary summary) {
      member.reporter().tell(ToScheduler.newBuilder().setFlows(summary).build());
    }
    for (Side side : sides.all()) {
      if (nowS >= side.wakeAtS()) {
        change(side, due -> due.wake(nowS), nowS);
      }
    }
    advance(nowS);
  }

  public void received(String scheduler, ToAgent message, double nowS) {
    switch (message.getBodyCase()) {
      case WELCOME -> welcomed(message.getWelcome(), nowS);
      case ASSIGNMENTS -> assigned(message.getAssignments(), nowS);
      case GRANT -> granted(scheduler, message.getGrant(), nowS);
      case SAMPLE -> {
        sample(scheduler, message.getSample());
        return;
      }
      case SAMPLE_COMPRESSION -> {
        samplers.put(message.getSampleCompression().getVm(), scheduler);
        effects.sampleCompression(message.getSampleCompression().getVm());
        return;
      }
      case INDEX_DISKS -> {
        indexOrders.take(scheduler, message.getIndexDisks(), nowS);
        return;
      }
      case TIME_OF_DAY -> {
        TimeOfDay.Builder answer = message.getTimeOfDay().toBuilder().setEpochMs(effects.epochMs());
        effects.send(scheduler, ToScheduler.newBuilder().setTimeOfDay(answer).build());
      }
      case BELONGS -> effects.answered(message.getBelongs());
      case DELETE_DISKS -> {
        if (effects.transfers() instanceof TransferEffects able) {
          able.deleteSetAside(message.getDeleteDisks());
        }
      }
      case IMAGE_QUESTION -> {
        if (effects.transfers() instanceof TransferEffects able) {
          able.asked(scheduler, message.getImageQuestion());
        }
      }
      case IMAGE_ANSWER -> {
        if (effects.transfers() instanceof TransferEffects able) {
          able.answered(message.getImageAnswer());
        }
      }
      case BOOKINGS -> {
        if (member != null) {
          member.bookings().take(message.getBookings(), nowS);
        }
      }
      case BODY_NOT_SET -> {}
    }
    advance(nowS);
  }

  private void welcomed(Welcome welcome, double nowS) {
    long incarnation = welcome.getIncarnation();
    if (member != null) {
      if (welcome.getEra() == member.era() && incarnation > member.incarnation()) {
        effects.superseded();
      }
    } else if (welcome.getNonce() == join.getNonce() && incarnation > 0) {
      joinAtS = Side.NEVER;
      member =
          new Member(
              welcome.getEra(),
              incarnation,
              new Reporter(welcome.getEra(), incarnation, sides, effects),
              new GuestCensus(incarnation, effects, programs, nowS),
              new BookingKeeper(incarnation, welcome.getBookings(), effects, nowS));
      guestsAtJoin = Set.copyOf(welcome.getGuestsList());
      welcome.getProgramsOwedList().forEach(programs::owe);
      for (Attempt attempt : welcome.getForgottenList()) {
        forgotten.add(attempt.getId());
        take(attempt, member, true, nowS);
      }
      for (Attempt attempt : welcome.getAttemptsList()) {
        take(attempt, member, true, nowS);
      }
      take(welcome.getTransfersList(), member, nowS);
      effects.joined();
    } else if (incarnation > join.getFollows()) {
      join = join.toBuilder().setFollows(incarnation).build();
      joinAtS = nowS;
    }
  }

  private void assigned(Assignments assignments, double nowS) {
    if (member != null && assignments.getEra() == member.era()) {
      for (Attempt attempt : assignments.getAttemptsList()) {
        take(attempt, member, false, nowS);
      }
      take(assignments.getTransfersList(), member, nowS);
      for (long settled : assignments.getSettledList()) {
        sides.forget(settled);
        sides.forgetTransfer(settled, nowS);
      }
    }
  }

  private void take(List<Transfer> transfers, Member self, double nowS) {
    for (Transfer transfer : transfers) {
      if (sides.take(transfer)) {
        self.reporter().pollNow(nowS);
      }
    }
  }

  private void take(Attempt attempt, Member self, boolean mayAdopt, double nowS) {
    Side known = sides.get(attempt.getId());
    if (known != null && !(known instanceof UndecidedSide)) {
      if (!(attempt.getDoubted() && known instanceof Source && known.step == Step.READY)) {
        change(known, side -> side.learn(attempt.getOutcome(), nowS), nowS);
      }
      return;
    }
    Side begun =
        known instanceof UndecidedSide witness
            ? sides.relieve(witness, attempt)
            : sides.begin(attempt, self.incarnation(), mayAdopt);
    if (begun != null) {
      change(begun, side -> side.advance(nowS), nowS);
      self.reporter().reportNow(nowS);
    }
  }

  private void granted(String scheduler, Grant grant, double nowS) {
    Member self = member;
    if (self == null) {
      return;
    }
    if (grant.getEra() != self.era()) {
      // An earlier era is a deposed leader's, unless the clock that numbered it was wrong.
      if (grant.getEra() > self.era() || log.staysBehind(nowS)) {
        effects.logWentBack();
      }
    } else if (grant.getIncarnation() > self.incarnation()) {
      effects.superseded();
    } else if (GrantCheck.objection(grant) instanceof String why) {
      effects.refusedGrant(scheduler, why);
    } else if (grant.getIncarnation() < self.incarnation() || log.lacksMoves(grant)) {
      Ahead.Builder known =
          Ahead.newBuilder()
              .setEra(self.era())
              .setIncarnation(self.incarnation())
              .setProgress(log.progress());
      effects.send(scheduler, ToScheduler.newBuilder().setAhead(known).build());
      startOverIfBehind(nowS);
    } else if (!self.reporter().accept(scheduler, grant, nowS)) {
      startOverIfBehind(nowS);
    } else {
      log.accepted(grant);
      self.census().granted(grant, nowS);
      if (grant.hasMigrationCores() && grant.getMigrationCores() != migrationCores) {
        migrationCores = grant.getMigrationCores();
        effects.migrationCores(migrationCores);
      }
      if (grant.getResetLinksCount() > 0) {
        effects.resetIncoming(grant.getResetLinksList());
        self.reporter().reportNow(nowS);
      }
      flows.granted(grant, nowS);
      hearOfReturns(grant, nowS);
      for (Side side : sides.all()) {
        if (side instanceof Source source
            && source.meter.hear(grant, nowS)
            && source.step == Step.DONE) {
          self.reporter().reportNow(nowS);
        }
      }
      for (int i = 0; i < grant.getOrdersCount(); i++) {
        Order order = grant.getOrders(i);
        if (sides.get(order.getAttempt()) instanceof Source source) {
          Step before = source.step;
          if (source.obey(order, grant, nowS)) {
            self.reporter().pollNow(nowS);
          }
          noteStep(source, before, nowS);
        } else if (sides.transfer(order.getAttempt()) instanceof TransferSide side
            && !sides.hasAttemptOf(side.transfer.getVm())
            && side.obey(order, grant, nowS)) {
          self.reporter().pollNow(nowS);
        }
      }
    }
  }

  private void hearOfReturns(Grant grant, double nowS) {
    for (int i = 0; i < grant.getOfferedBackCount(); i++) {
      if (sides.get(grant.getOfferedBack(i)) instanceof Source source) {
        change(source, _ -> source.offeredBack(nowS), nowS);
      }
    }
    for (int i = 0; i < grant.getTakenBackCount(); i++) {
      if (sides.get(grant.getTakenBack(i)) instanceof Destination destination) {
        change(destination, _ -> destination.takenBack(), nowS);
      }
    }
  }

  /** This incarnation has lost its hypervisor for good. */
  public void cutOff() {
    for (Side side : sides.all()) {
      if (side instanceof Destination destination) {
        destination.cutOff();
      }
    }
  }

  private void startOverIfBehind(double nowS) {
    if (log.staysBehind(nowS)) {
      effects.logWentBack();
    }
  }

  private void sample(String scheduler, Sample sample) {
    samplers.put(sample.getVm(), scheduler);
    effects.sample(sample.getVm(), sample.getWindowS());
  }

  /** Passes on a sample of a guest's memory writes, and by store the rates of its disk writes. */
  public void sampled(
      String vm,
      double windowS,
      double dirtyBytes,
      Map<String, Double> diskBytesPerS,
      double nowS) {
    String scheduler = samplers.get(vm);
    if (scheduler != null) {
      Sampled.Builder sampled =
          Sampled.newBuilder()
              .setVm(vm)
              .setWindowS(windowS)
              .setDirtyBytes(dirtyBytes)
              .putAllDiskWriteBytesPerS(diskBytesPerS);
      effects.send(scheduler, ToScheduler.newBuilder().setSampled(sampled).build());
    }
  }

  /** Of the pages sampled, this share was left, and one core compressed this much a second. */
  public void sampledCompression(String vm, double packed, double coreBytesPerS) {
    sampledCompression(
        vm, Compressibility.newBuilder().setPacked(packed).setCoreBytesPerS(coreBytesPerS).build());
  }

  /** The figures have a disk match if the guest's index is complete. */
  public void sampledCompression(String vm, Compressibility figures) {
    String scheduler = samplers.get(vm);
    if (scheduler != null) {
      CompressionSampled.Builder sampled =
          CompressionSampled.newBuilder().setVm(vm).setCompressibility(figures);
      effects.send(scheduler, ToScheduler.newBuilder().setCompressionSampled(sampled).build());
    }
  }

  /** Tells the scheduler that last asked about the VM how far its index is. */
  public void indexed(IndexState state) {
    indexOrders.answer(state);
  }

  /** All that the host's virtual switch has sampled in a span of time that ends now. */
  public void flowsSampled(List<FlowSamples> batch, double spanS, long badDatagrams, double nowS) {
    flows.sampled(batch, spanS, badDatagrams, nowS);
    advance(nowS);
  }

  /** When it will next tell the leader of its flows, even if it is {@link #resting}. */
  public double flowsDueAtS() {
    return member == null ? Side.NEVER : flows.wakeAtS();
  }

  /** The hypervisor's guests, with those that are shut off, or null if it did not answer. */
  public void listed(@Nullable List<Guest> guests, double nowS) {
    listed(guests, Listing.getDefaultInstance(), nowS);
  }

  /** The same, with the parts of a listing that are about the host itself. */
  public void listed(@Nullable List<Guest> guests, Listing facts, double nowS) {
    if (member != null) {
      member.census().listed(guests, facts, nowS);
      if (guests != null) {
        flows.listed(guests);
      }
      advance(nowS);
    }
  }

  /**
   * The guests' names, after one has started or ended. A move's own is listed when that is over.
   */
  public void glanced(Set<String> names, double nowS) {
    if (member != null) {
      member.census().glanced(names, moving(), nowS);
      advance(nowS);
    }
  }

  /** A guest has other disks than it was last listed with. */
  public void disksChanged(double nowS) {
    if (member != null) {
      member.census().listSoon(nowS);
      advance(nowS);
    }
  }

  /** Whether a rack may be called safe on the strength of the listing that is being made. */
  public boolean listsForRead() {
    return member != null && member.census().asksForRead();
  }

  /** The VMs that this host has yet to finish a move of. */
  public Set<String> moving() {
    return sides.all().stream()
        .filter(side -> !side.counted)
        .map(side -> side.attempt.getVm())
        .collect(toSet());
  }

  /** The VMs whose autostart a move has left off on this host. */
  public void withheld(Set<String> vms, double nowS) {
    if (member != null) {
      member.census().withheld(vms, nowS);
      advance(nowS);
    }
  }

  /** {@code failure} is empty if the resume program succeeded. */
  public void programEnded(String vm, String failure, double nowS) {
    programs.ended(vm, failure);
    if (member != null) {
      member.census().listSoon(nowS);
    }
    advance(nowS);
  }

  /**
   * Answers {@link HostEffects#keepBookings}.
   *
   * @param states by booking. One that is left out has not been written
   * @param ofDriver by booking, why the driver has failed to record its outcome
   * @param failure why they could not be written or read, or empty
   */
  public void bookingsKept(
      Map<Long, OfferState> states, Map<Long, String> ofDriver, String failure, double nowS) {
    if (member != null) {
      if (member.bookings().kept(states, ofDriver, failure, nowS) instanceof BookingReport report) {
        member.reporter().tell(ToScheduler.newBuilder().setBookingReport(report).build());
      }
      advance(nowS);
    }
  }

  public void prepared(long attempt, double nowS) {
    if (sides.get(attempt) instanceof Destination destination) {
      answer(attempt, _ -> destination.prepared(), nowS);
    }
  }

  /** This host has the full state, and began to confirm that to the source at this time. */
  public void arrived(long attempt, double atS) {
    if (sides.get(attempt) instanceof Destination destination) {
      destination.arrived(atS);
    }
  }

  /** The hypervisor has proof that no agent has told this attempt's copy to run. */
  public void neverResumed(long attempt) {
    if (sides.get(attempt) instanceof Side side) {
      side.neverResumed();
    }
  }

  /** The attempt, if this host is its source and may yet send. */
  public @Nullable Attempt sending(long attempt) {
    return sides.get(attempt) instanceof Source source && source.streaming()
        ? source.attempt
        : null;
  }

  public void progressed(long attempt, Progress progress, double nowS) {
    if (member != null && sides.get(attempt) instanceof Source source) {
      source.progressed(progress, nowS);
      member.reporter().progressed(nowS);
      advance(nowS);
    }
  }

  /** Of the figures, only the stage, the progress and the failure count. */
  public void transferProgressed(long transfer, TransferReport figures, double nowS) {
    if (member != null && sides.transfer(transfer) instanceof TransferSide side) {
      side.progressed(figures, nowS);
      member.reporter().progressed(nowS);
      advance(nowS);
    }
  }

  public void transferCleared(long transfer, double nowS) {
    if (member != null && sides.transfer(transfer) instanceof TransferSide side) {
      side.cleared();
      member.reporter().reportNow(nowS);
      advance(nowS);
    }
  }

  /**
   * A stopped guest's last byte has been sent.
   *
   * @param unansweredBytes by link, what its stream has on the way at the moment of asking
   */
  public void sentAll(long attempt, ToDoubleFunction<String> unansweredBytes, double nowS) {
    if (member != null
        && sides.get(attempt) instanceof Source source
        && source.sentAll(unansweredBytes)) {
      member.reporter().reportNow(nowS);
      advance(nowS);
    }
  }

  /** The destination holds the full state. */
  public void confirmed(long attempt, double nowS) {
    if (member instanceof Member self && sides.get(attempt) instanceof Source source) {
      answer(
          attempt,
          _ -> {
            if (source.confirmed(nowS)) {
              self.reporter().reportNow(nowS);
            }
          },
          nowS);
    }
  }

  /** The failure that follows is no fault of this host. */
  public void refusedGuest(long attempt) {
    if (sides.get(attempt) instanceof Destination destination) {
      destination.refusedGuest();
    }
  }

  /** The failure that follows is known to be this host's, and not its guest's. */
  public void hostAtFault(long attempt) {
    if (sides.get(attempt) instanceof Destination destination) {
      destination.hostAtFault();
    }
  }

  /** The failure that follows is because the guest's owner started, shut off or changed it. */
  public void ownerActed(long attempt, double nowS) {
    if (sides.get(attempt) instanceof Source source && member != null) {
      source.ownerActed();
      member.census().listSoon(nowS);
    }
  }

  public void failed(long attempt, String why, double nowS) {
    answer(attempt, side -> side.failed(why, nowS), nowS);
  }

  public void inspected(long attempt, Holding holding, double nowS) {
    answer(attempt, side -> side.hear(holding, nowS), nowS);
  }

  /** The hypervisor's own time for the attempt's stop or resume, on the agent's clock. */
  public void turned(long attempt, double atS) {
    Side side = sides.get(attempt);
    if (side != null) {
      side.turned(atS);
    }
  }

  /** The order to stop the attempt's guest was refused or dropped, and the guest ran on. */
  public void neverStopped(long attempt, double nowS) {
    if (sides.get(attempt) instanceof Source source) {
      source.meter.neverStopped(nowS);
    }
  }

  /** How long the attempt's guest stood, by a record that outlives incarnations. */
  public void timed(long attempt, Duration pause) {
    if (sides.get(attempt) instanceof Source source) {
      source.timed((double) pause.toNanos() / 1e9);
    }
  }

  /** The guest answers no probe, so its move cannot be checked. */
  public void unprobed(long attempt) {
    if (sides.get(attempt) instanceof Source source) {
      source.unprobed = true;
    }
  }

  /** The check that needs no set-up could find the attempt's guest cut off after its move. */
  public void checkCanFail(long attempt) {
    if (sides.get(attempt) instanceof Source source) {
      source.checkCanFail = true;
    }
  }

  /** A guest that has left has passed its check, or has this failure, or else is unchecked. */
  public void checked(long attempt, boolean passed, String failure) {
    if (sides.get(attempt) instanceof Source source) {
      source.checkPassed = passed;
      source.checkFailure = failure;
      source.unchecked = !passed && failure.isEmpty();
    }
  }

  public void carriedOut(long attempt, HypervisorAnswer answer, double nowS) {
    answer(attempt, side -> side.hear(answer, nowS), nowS);
  }

  private void answer(long attempt, Consumer<Side> event, double nowS) {
    Side side = sides.get(attempt);
    if (side != null) {
      change(side, event, nowS);
      advance(nowS);
    }
  }

  private void change(Side side, Consumer<Side> event, double nowS) {
    Step before = side.step;
    boolean wantedReturn = side.wantsReturn();
    event.accept(side);
    noteStep(side, before, nowS);
    if (side.wantsReturn() && !wantedReturn && member != null) {
      member.reporter().reportNow(nowS);
    }
  }

  private void noteStep(Side side, Step before, double nowS) {
    if (side.step != before && member != null) {
      member.reporter().reportNow(nowS);
      if (side.step == Step.DONE && !side.counted) {
        side.counted = true;
        if (forgotten.remove(side.attempt.getId())) {
          member.census().listSoon(nowS);
        } else {
          member.census().attemptFinished(nowS);
        }
        // The destination of a reverted move may have run its program before it fell silent.
        boolean hasGuest =
            side instanceof Destination destination
                ? destination.keepsGuest()
                : side.outcome == Outcome.REVERTED && side.copy == GuestState.RUNNING;
        if (hasGuest && !side.attempt.getShutOff()) {
          programs.owe(side.attempt.getVm());
        } else if (side.outcome == Outcome.LANDED) {
          programs.forget(side.attempt.getVm());
        }
      }
    }
  }

  /** Sends what has become due, and asks to be woken for what will. */
  private void advance(double nowS) {
    if (nowS >= joinAtS) {
      joinAtS = nowS + JOIN_EVERY_S;
      effects.broadcast(ToScheduler.newBuilder().setJoin(join).build());
    }
    double nextS = joinAtS;
    if (member != null) {
      Reporter reporter = member.reporter();
      for (TransferSide side : sides.transfers()) {
        side.advance(sides.hasAttemptOf(side.transfer.getVm()));
      }
      reporter.advance(nowS);
      Listing listing = member.census().advance(nowS);
      if (listing != null) {
        reporter.send(ToScheduler.newBuilder().setListing(listing).build(), nowS);
      }
      nextS = Math.min(flows.wakeAtS(), Math.min(reporter.wakeAtS(), member.census().wakeAtS()));
      for (Side side : sides.all()) {
        nextS = Math.min(nextS, side.wakeAtS());
      }
      nextS = Math.min(nextS, programs.advance(sides, nowS));
      nextS = Math.min(nextS, member.bookings().advance(nowS));
    }
    if (nextS != wakeAtS) {
      wakeAtS = nextS;
      effects.wakeAt(nextS);
    }
  }
}
