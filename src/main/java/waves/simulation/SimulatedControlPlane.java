package waves.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import waves.audit.evidence.Event.Standing;
import waves.control.ControlPlane;
import waves.control.ledger.Bookings;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.GuestState;
import waves.control.proto.OfferState;
import waves.control.proto.Outcome;
import waves.site.Host;
import waves.world.Fault;

/**
 * A control plane with its driver on every managed host, as slow as one that was measured. It also
 * notes each breach of the rules of bookings that it can see.
 */
final class SimulatedControlPlane implements ControlPlane {
  private static final double REFUSAL_S = 2;
  private static final double ROLLBACK_S = 5;

  private enum Phase {
    STARTING,
    OFFERED,
    FINISHING,
    ROLLING_BACK,
    FINISHED,
    REFUSED,
    ROLLED_BACK
  }

  /** The control plane's own record of one move. */
  private static final class Migration {
    final Booking booking;
    Phase phase = Phase.STARTING;
    long takenBy;
    boolean committed;
    boolean abortedByOperator;
    boolean recordsAreStale;
    double offeredAtS = Double.NaN;

    Migration(Booking booking) {
      this.booking = booking;
    }

    boolean isActive() {
      return phase.compareTo(Phase.FINISHED) < 0 || recordsAreStale;
    }
  }

  /** By VM, how long its last offer waited for its first copy. */
  final Map<String, Double> heldS = new HashMap<>();

  /** How long its offers take, as a share of the measured time. */
  double pace = 1;

  /** The chance of each mishap: a refusal, an outage, a lost answer, an abort or stale records. */
  double mishapShare;

  /** Whether it refuses a VM on a host. */
  BiPredicate<String, String> refuses = (_, _) -> false;

  /** What it says that it cannot mend after a landing, or empty. */
  String unmended = "";

  double downUntilS;

  /** The hosts on which it is building a server. */
  Set<String> building = Set.of();

  private final Halls halls;
  private final Scene scene;
  private final SplittableRandom random;
  private final boolean present;
  private final Map<String, List<Booking>> noted = new TreeMap<>();
  private final Map<Long, Migration> byBooking = new LinkedHashMap<>();
  private final Map<String, Migration> latestByVm = new HashMap<>();

  /** By source, whose offers come one after another. */
  private final Map<String, Double> lastOffersAtS = new HashMap<>();

  private final Set<Long> forgotten = new HashSet<>();
  private final List<String> breaches = new ArrayList<>();
  private Set<String> closed = Set.of();

  SimulatedControlPlane(Halls halls, long seed) {
    this.halls = halls;
    scene = halls.scene;
    random = new SplittableRandom(~seed);
    halls.watchSteps((step, attempt) -> {
      if (step == Fault.Step.RESUME
          && byBooking.get(attempt.getBooking()) instanceof Migration migration) {
        migration.committed = true;
      }
    });
    present = scene.world.site().hosts().stream().anyMatch(Host::managed);
  }

  boolean isPresent() {
    return present;
  }

  Set<String> closedHosts() {
    return closed;
  }

  /** Carries a scheduler's call here. It arrives even if that scheduler dies meanwhile. */
  void call(SimulatedProcess caller, Call call, Consumer<Standing> then) {
    if (random.nextDouble() < mishapShare * mishapShare) {
      downUntilS = scene.nowS() + random.nextDouble(20);
    }
    double tripS = random.nextDouble(0.05, 0.5);
    var answer = new AtomicReference<>(Standing.pending("it did not answer"));
    if (scene.nowS() >= downUntilS && caller.cutsOut == 0) {
      // A late call takes effect after its caller has given up on the answer.
      scene.agenda.after(
          mishap() ? random.nextDouble(LONGEST_CALL_S) : tripS / 2,
          () -> {
            try {
              answer.set(call.on(this));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
    caller.after(tripS, () -> then.accept(Objects.requireNonNull(answer.get())));
  }

  private boolean mishap() {
    return random.nextDouble() < mishapShare;
  }

  @Override
  public Standing ask(Booking booking, boolean inherited) {
    if (byBooking.get(booking.getId()) instanceof Migration known) {
      return known.phase == Phase.REFUSED ? Standing.hostRefused("no valid host") : Standing.DONE;
    } else if (mishap()
        || (latestByVm.get(booking.getVm()) instanceof Migration last && last.isActive())) {
      return Standing.guestRefused("the guest is busy");
    }
    var migration = new Migration(booking);
    byBooking.put(booking.getId(), migration);
    latestByVm.put(booking.getVm(), migration);
    String to = booking.getDestination();
    if (closed.contains(to) || refuses.test(booking.getVm(), to) || mishap()) {
      scene.agenda.after(REFUSAL_S, () -> migration.phase = Phase.REFUSED);
    } else {
      double atS =
          Math.max(
              scene.nowS() + pace * random.nextDouble(13, 17),
              lastOffersAtS.getOrDefault(booking.getSource(), 0.0)
                  + pace * random.nextDouble(2, 8));
      lastOffersAtS.put(booking.getSource(), atS);
      scene.agenda.at(atS, () -> offer(migration));
    }
    return Standing.DONE;
  }

  private void offer(Migration migration) {
    Booking booking = migration.booking;
    Optional<Booking> seen =
        noted.getOrDefault(booking.getSource(), List.of()).stream()
            .filter(one -> one.getId() == booking.getId())
            .findAny();
    if (seen.isEmpty()) {
      breach(booking.getVm(), "would have moved unpaced, since its driver knew of no booking");
    }
    migration.phase = seen.filter(Bookings::isOpen).isPresent() ? Phase.OFFERED : Phase.ROLLED_BACK;
    migration.offeredAtS = scene.nowS();
    if (mishap()) {
      scene.agenda.after(random.nextDouble(20), () -> abort(booking.getVm()));
    }
  }

  /** As an operator does in the control plane itself. */
  void abort(String vm) {
    Migration migration = Objects.requireNonNull(latestByVm.get(vm));
    migration.abortedByOperator |= rollBack(migration);
  }

  /** Only an offer that no attempt holds can be taken back. */
  private boolean rollBack(Migration migration) {
    boolean open = migration.phase == Phase.OFFERED && migration.takenBy == 0;
    if (open) {
      migration.phase = Phase.ROLLING_BACK;
      scene.agenda.after(pace * ROLLBACK_S, () -> migration.phase = Phase.ROLLED_BACK);
    }
    return open;
  }

  @Override
  public Standing withdraw(Booking booking, boolean inherited) {
    if (!(byBooking.get(booking.getId()) instanceof Migration migration) || !migration.isActive()) {
      return Standing.DONE;
    }
    if (migration.committed && condition(booking, booking.getDestination()) == GuestState.RUNNING) {
      breach(booking.getVm(), "was to be rolled back, though it runs at its destination");
    } else if (condition(booking, booking.getSource()) == GuestState.ABSENT) {
      migration.takenBy = 0;
    }
    rollBack(migration);
    return Standing.pending("it is aborting the move");
  }

  private GuestState condition(Booking booking, String host) {
    return halls.host(host).hypervisor.condition(booking.getVm());
  }

  @Override
  public Standing record(Booking booking) {
    Migration migration = byBooking.get(booking.getId());
    if (migration == null
        || migration.phase == Phase.ROLLING_BACK
        || migration.phase.compareTo(Phase.FINISHED) > 0) {
      breach(booking.getVm(), "landed, though its move had been rolled back or never begun");
    } else if (!unmended.isEmpty()) {
      return Standing.cannotMend(unmended);
    } else if (migration.isActive()) {
      migration.phase = Phase.FINISHED;
      migration.recordsAreStale = false;
      return Standing.pending("its records are being mended");
    }
    return Standing.DONE;
  }

  @Override
  public Standing closeHosts(Set<String> hosts) {
    closed = hosts;
    return Standing.DONE;
  }

  /** It puts a guest on a host only by a booked move, or a build. */
  @Override
  public Map<String, Vacancy> keepEmpty(
      Set<String> hosts, Set<String> keptClosed, Set<String> off) {
    Map<String, Standing> found = new HashMap<>();
    hosts.forEach(host ->
        found.put(host, building.contains(host) ? Standing.pending("a build") : Standing.DONE));
    latestByVm.values().stream()
        .filter(Migration::isActive)
        .map(one -> one.booking.getDestination())
        .forEach(host -> found.replace(host, Standing.pending("a move is bound for " + host)));
    return Maps.transformValues(found, Vacancy::of);
  }

  /** As {@link waves.control.host.HostEffects#keepBookings}. */
  Map<Long, OfferState> keep(String host, List<Booking> bookings) {
    for (Booking known : noted.getOrDefault(host, List.of())) {
      if (bookings.stream().noneMatch(one -> one.getId() == known.getId())) {
        forgotten.add(known.getId());
      }
    }
    noted.compute(host, (_, _) -> bookings.isEmpty() ? null : bookings);
    Map<Long, OfferState> states = new HashMap<>();
    for (Booking booking : bookings) {
      Migration migration = byBooking.get(booking.getId());
      if (migration != null && booking.getStage() == Booking.Stage.WITHDRAWN) {
        rollBack(migration);
      }
      states.put(
          booking.getId(),
          switch (migration == null || forgotten.contains(booking.getId())
              ? Phase.STARTING
              : migration.phase) {
            case STARTING, REFUSED -> OfferState.NOTED;
            case OFFERED, FINISHING -> OfferState.OFFERED;
            case ROLLING_BACK -> OfferState.CLOSING;
            case FINISHED, ROLLED_BACK -> OfferState.CLOSED;
          });
    }
    return states;
  }

  /** Whether a source may begin the attempt, which then holds the offer. */
  boolean take(Attempt attempt) {
    if (!halls.host(attempt.getSource()).listed.managed()) {
      return true;
    }
    Migration migration = byBooking.get(attempt.getBooking());
    if (migration != null
        && migration.phase == Phase.OFFERED
        && migration.booking.getDestination().equals(attempt.getDestination())) {
      migration.takenBy = attempt.getId();
      if (!Double.isNaN(migration.offeredAtS)) {
        heldS.put(attempt.getVm(), scene.nowS() - migration.offeredAtS);
        migration.offeredAtS = Double.NaN;
      }
      return true;
    } else if (migration == null || !migration.abortedByOperator) {
      breach(attempt.getVm(), "was admitted with no offer");
    }
    return false;
  }

  /** The attempt's source has carried out its outcome. */
  void settle(Attempt attempt, Outcome outcome) {
    if (byBooking.get(attempt.getBooking()) instanceof Migration migration
        && migration.phase == Phase.OFFERED
        && migration.takenBy == attempt.getId()) {
      migration.takenBy = 0;
      migration.committed = outcome == Outcome.LANDED;
      if (migration.committed) {
        migration.phase = Phase.FINISHING;
        migration.recordsAreStale = mishap();
        scene.agenda.after(random.nextDouble(8, 10), () -> migration.phase = Phase.FINISHED);
      }
    }
  }

  private void breach(String vm, String what) {
    breaches.add("at %.3f s, %s %s".formatted(scene.nowS(), vm, what));
  }

  /** The breaches so far, and all that is left of bookings other than these. */
  List<String> findings(Predicate<Booking> spared) {
    List<String> found = new ArrayList<>(breaches);
    Streams.concat(
            byBooking.values().stream().filter(Migration::isActive).map(one -> one.booking),
            noted.values().stream().flatMap(List::stream))
        .filter(spared.negate())
        .forEach(one ->
            found.add(
                "booking %d of %s is left in the control plane or its driver"
                    .formatted(one.getId(), one.getVm())));
    return found;
  }
}
