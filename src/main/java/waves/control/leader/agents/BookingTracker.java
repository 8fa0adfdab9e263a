package waves.control.leader.agents;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane;
import waves.control.ControlPlane.Standing;
import waves.control.SchedulerEffects;
import waves.control.Timing;
import waves.control.leader.cloud.BookingProgress;
import waves.control.leader.cloud.ClosedHosts;
import waves.control.leader.cloud.ControlPlaneCalls;
import waves.control.leader.cloud.MisplacedGuests;
import waves.control.leader.grants.Prover;
import waves.control.leader.impediments.BookingRefusals;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.storage.Finding;
import waves.control.ledger.BookingEntries;
import waves.control.ledger.Bookings;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Booking;
import waves.control.proto.BookingChanges;
import waves.control.proto.BookingReport;
import waves.control.proto.CloudVm;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.HostBookings;
import waves.control.proto.OfferState;
import waves.control.proto.ToAgent;
import waves.planner.api.Directives;
import waves.planner.api.Offers;
import waves.site.Host;

/**
 * Takes each booking from the log to its source, then to the control plane, and at last out of the
 * log again. Only the bookings are logged. A new leader hears their states from the sources, and
 * repeats the calls.
 */
public final class BookingTracker implements Offers {
  private static final double RESEND_S = 0.5;
  private static final double FIRST_DELAY_S = 20;

  /** The share by which one quick offer lowers the expected delay towards its own. */
  private static final double LEARNING_SHARE = 0.1;

  private static final double LONGEST_WAIT_S = 300;

  /** An operator is told of a booking that has waited so long to be offered or settled. */
  private static final long SLOW_MS = 90_000;

  private static final int MOST_WARNINGS = 10;

  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final AgentRegistry registry;
  private final SchedulerEffects effects;
  private final BookingRefusals refusals;
  private final ControlPlaneCalls calls;
  private final ClosedHosts closed;
  private final MisplacedGuests misplaced;

  /** The one that has gone longest without a call is first. */
  private final SequencedMap<Long, BookingProgress> byId = new LinkedHashMap<>();

  private final Map<String, BookingReport> reports = new HashMap<>();
  private final Map<String, String> toOpen = new LinkedHashMap<>();
  private long version;
  private double delayS = FIRST_DELAY_S;
  private double resendAtS = Session.LONG_AGO;
  private double tickedAtS;
  private boolean submitted;
  private @Nullable SiteIndex files;
  private boolean hasManagedHosts;

  public BookingTracker(
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      Prover prover,
      SchedulerEffects effects,
      double nowS) {
    this.ledger = ledger;
    this.outbox = outbox;
    this.registry = registry;
    this.effects = effects;
    refusals = registry.impediments.bookings;
    calls = new ControlPlaneCalls(effects, prover);
    closed = new ClosedHosts(ledger, calls);
    misplaced = new MisplacedGuests(ledger);
    tickedAtS = nowS;
    version = ledger.bookings().version();
    ledger
        .bookings()
        .all()
        .forEach(one -> byId.put(one.getId(), new BookingProgress(one, true, nowS)));
  }

  static HostBookings ofHost(Ledger ledger, String host) {
    return HostBookings.newBuilder()
        .setEra(ledger.era().getNumber())
        .setVersion(ledger.bookings().version())
        .addAllBookings(ledger.bookings().from(host))
        .build();
  }

  /** Follows the ledger, after each entry. */
  public void follow(double nowS) {
    if (version == ledger.bookings().version()) {
      return;
    }
    version = ledger.bookings().version();
    List<Booking> changed = new ArrayList<>();
    byId.values()
        .removeIf(
            one -> ledger.bookings().find(one.booking.getId()) == null && changed.add(one.booking));
    for (Booking booking : ledger.bookings().all()) {
      BookingProgress known = byId.get(booking.getId());
      if (known == null || known.booking.getStage() != booking.getStage()) {
        byId.computeIfAbsent(booking.getId(), _ -> new BookingProgress(booking, false, nowS))
                .booking =
            booking;
        changed.add(booking);
      }
    }
    for (Booking booking : changed) {
      registry.changed(booking.getSource());
      registry.changed(booking.getDestination());
    }
    changed.stream().map(Booking::getSource).distinct().forEach(this::send);
  }

  private void send(String host) {
    effects.send(host, ToAgent.newBuilder().setBookings(ofHost(ledger, host)).build());
  }

  public void hear(String host, BookingReport report, double nowS) {
    if (report.getIncarnation() != ledger.agent(host).getIncarnation()
        || (reports.get(host) instanceof BookingReport last
            && last.getIncarnation() == report.getIncarnation()
            && last.getSeq() >= report.getSeq())) {
      return;
    }
    reports.put(host, report);
    boolean outdated = false;
    for (BookingReport.Kept kept : report.getBookingsList()) {
      if (byId.get(kept.getBooking()) instanceof BookingProgress one
          && one.booking.getSource().equals(host)) {
        one.hear(kept, report.getFailure());
        heard(one, nowS);
      } else {
        outdated = true;
      }
    }
    if (outdated) {
      send(host);
    }
  }

  private void heard(BookingProgress one, double nowS) {
    if (one.isOffered() && !one.wasOffered) {
      one.wasOffered = true;
      for (Booking other : ledger.bookings().from(one.booking.getSource())) {
        if (byId.get(other.getId()) instanceof BookingProgress behind && !behind.wasOffered) {
          behind.queuedUntil(nowS);
        }
      }
      if (one.isTimed) {
        // An outage says little of the next offer.
        double tookS = Math.min(nowS - one.waitsSinceS, 2 * delayS);
        delayS += (tookS - delayS) * (tookS > delayS ? 0.5 : LEARNING_SHARE);
      }
    } else if (one.stands() && one.state() == OfferState.CLOSED) {
      refuse(one, Standing.guestRefused("it rolled the move back by itself"), nowS);
    }
  }

  private void refuse(BookingProgress one, Standing refusal, double nowS) {
    one.withdrawal = "the control plane refused it: " + refusal.why();
    if (refusal.kind() == Standing.Kind.HOST_REFUSED) {
      refusals.ofHost(one.booking.getVm(), one.booking.getDestination(), refusal.why(), nowS);
    } else {
      refusals.ofGuest(one.booking.getVm(), refusal.why(), nowS);
    }
  }

  /** Strikes out the admissions that lack an offer, and notes the rest for the next tick to log. */
  public void take(Directives directives) {
    directives.admissions.removeIf(admission -> state(admission.vm()) != Offers.State.CLEARED);
    toOpen.putAll(directives.bookings);
    directives.withdrawals.forEach((vm, reason) -> {
      if (progressOf(vm) instanceof BookingProgress one && one.stands()) {
        one.withdrawal = reason;
      }
    });
  }

  public void tick(double nowS) {
    if (nowS - tickedAtS > 2 * Timing.TICK_S) {
      byId.values().forEach(one -> one.skip(tickedAtS, nowS));
    }
    tickedAtS = nowS;
    calls.tick(nowS);
    if (effects.hasControlPlane() && ledger.hasInventory()) {
      closed.tick(nowS);
      misplaced.tick(nowS);
    }
    if (byId.isEmpty() && toOpen.isEmpty()) {
      return;
    }
    if (nowS >= resendAtS) {
      resendAtS = nowS + RESEND_S;
      byId.values().stream()
          .filter(one -> !one.isKnownAtSource())
          .map(one -> one.booking.getSource())
          .distinct()
          .forEach(this::send);
    }
    BookingChanges.Builder changes = BookingChanges.newBuilder();
    List.copyOf(byId.values()).forEach(one -> advance(one, changes, nowS));
    if (!submitted) {
      submit(changes);
    }
  }

  private void advance(BookingProgress one, BookingChanges.Builder changes, double nowS) {
    Booking booking = one.booking;
    boolean sourceIsOff = ledger.agent(booking.getSource()).getOff();
    if (one.isOffered()) {
      one.waitsSinceS = nowS;
    } else if (one.stands() && nowS - one.waitsSinceS > LONGEST_WAIT_S) {
      refuse(
          one, Standing.guestRefused("it made no offer in %.0f s".formatted(LONGEST_WAIT_S)), nowS);
    }
    if (one.isSettled(sourceIsOff)) {
      changes.addSettled(booking.getId());
    } else if (Bookings.isOpen(booking) && one.withdrawal != null) {
      if (!BookingEntries.isInUse(ledger, booking)) {
        changes.addWithdrawalsBuilder().setBooking(booking.getId()).setReason(one.withdrawal);
      }
    } else if (one.call.isDue(nowS)
        && !calls.isFull()
        && one.nextCall(sourceIsOff) instanceof ControlPlane.Call call
        && (!Bookings.isOpen(booking) || mayAskFor(booking))) {
      byId.putLast(booking.getId(), one);
      calls.make(
          one.call,
          call,
          (standing, atS) -> {
            one.answered(booking.getStage(), standing, nowS, atS);
            if (standing.isRefusal() && one.stands() && !one.isOffered()) {
              refuse(one, standing, atS);
            }
          },
          nowS);
    }
  }

  private boolean mayAskFor(Booking booking) {
    return !closed.mayBeClosed(booking.getDestination())
        && !BookingEntries.isInUse(ledger, booking);
  }

  private void submit(BookingChanges.Builder changes) {
    toOpen.forEach((vm, host) -> {
      if (ledger.bookings().of(vm) == null && ledger.fleet().find(vm) instanceof VmState known) {
        String uuid =
            registry.session(known.host().name()).listed(vm).map(Guest::getUuid).orElse("");
        changes.addOpensBuilder().setVm(vm).setDestination(host).setUuid(uuid);
      }
    });
    toOpen.clear();
    if (changes.getOpensCount() + changes.getWithdrawalsCount() + changes.getSettledCount() > 0) {
      submitted = true;
      outbox.submit(Entry.newBuilder().setBookings(changes), (_, _) -> submitted = false);
    }
  }

  private @Nullable BookingProgress progressOf(String vm) {
    return ledger.bookings().of(vm) instanceof Booking booking ? byId.get(booking.getId()) : null;
  }

  @Override
  public boolean areNeeded() {
    Fleet fleet = ledger.fleet();
    if (!fleet.files().equals(files)) {
      files = fleet.files();
      hasManagedHosts = fleet.site().hosts().stream().anyMatch(Host::managed);
    }
    return hasManagedHosts || !fleet.cloud().isEmpty() || !byId.isEmpty();
  }

  @Override
  public double delayS() {
    return delayS;
  }

  @Override
  public Map<String, String> booked() {
    Map<String, String> booked = new LinkedHashMap<>();
    byId.values().stream()
        .filter(BookingProgress::stands)
        .forEach(one -> booked.put(one.booking.getVm(), one.booking.getDestination()));
    return booked;
  }

  @Override
  public List<String> settling() {
    return ledger.bookings().all().stream()
        .filter(one -> !Bookings.isOpen(one))
        .map(Booking::getVm)
        .toList();
  }

  @Override
  public Offers.State state(String vm) {
    if (progressOf(vm) instanceof BookingProgress one) {
      return one.isOffered()
          ? Offers.State.CLEARED
          : one.stands() ? Offers.State.AWAITED : Offers.State.HELD;
    } else if (!(ledger.fleet().find(vm) instanceof VmState known
        && Bookings.isNeededBy(ledger.fleet(), known))) {
      return Offers.State.CLEARED;
    }
    return hindrance(vm) == null ? Offers.State.UNBOOKED : Offers.State.HELD;
  }

  @Override
  public String waitingFor(String vm) {
    return progressOf(vm) instanceof BookingProgress one
        ? one.waitingFor()
        : Strings.nullToEmpty(hindrance(vm));
  }

  /** Why a VM that needs a booking cannot have one now, or null. */
  private @Nullable String hindrance(String vm) {
    if (!effects.hasControlPlane()) {
      return "a control plane manages it, and the leading scheduler was given none to ask";
    }
    return ledger.fleet().cloud().vm(vm) instanceof CloudVm row && !row.getTask().isEmpty()
        ? "the control plane is busy with it: " + row.getTask()
        : refusals.rest(vm);
  }

  /** Whether a control plane may put a guest on a vacant host. Only it knows which hosts it has. */
  public Finding witness(Host host) {
    if (effects.hasControlPlane()) {
      return closed.witness(host.name(), tickedAtS);
    }
    return Bookings.areNeededOn(ledger.fleet(), host)
        ? Finding.unknown(
            "a control plane manages %s, and the leading scheduler was given none to ask"
                .formatted(host.name()))
        : Finding.CLEAR;
  }

  /** What the control plane cannot mend, or is slow with. The former comes first. */
  public List<String> warnings(double nowS) {
    List<BookingProgress> troubled =
        byId.values().stream()
            .filter(one ->
                !one.isOffered()
                    && (one.call.needsAttention(nowS)
                        || !one.sourceFailure.isEmpty()
                        || isSlow(one)))
            .sorted(
                Comparator.<BookingProgress, Boolean>comparing(one -> !one.call.cannotMend())
                    .thenComparingLong(one -> one.booking.getId()))
            .toList();
    List<String> warnings = new ArrayList<>();
    for (BookingProgress one : Iterables.limit(troubled, MOST_WARNINGS)) {
      warnings.add(
          "%s%s: %s"
              .formatted(
                  one.booking.getVm(),
                  one.call.cannotMend() ? " needs an operator" : "",
                  one.waitingFor()));
    }
    if (troubled.size() > MOST_WARNINGS) {
      warnings.add(
          "%,d more bookings wait for the control plane"
              .formatted(troubled.size() - MOST_WARNINGS));
    }
    warnings.addAll(misplaced.warnings());
    closed.warning(nowS).ifPresent(warnings::add);
    return warnings;
  }

  private boolean isSlow(BookingProgress one) {
    long sinceMs = Math.max(one.booking.getBookedEpochMs(), one.booking.getEndedEpochMs());
    return !registry.isCallingRoll() && effects.epochMs() - sinceMs > SLOW_MS;
  }
}
