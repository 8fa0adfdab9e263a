package waves.planner.dispatch;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.planner.Obstacle;
import waves.site.Shell;
import waves.site.Vm;

/**
 * The units that have yet to start, in the plan's order. One that cannot start is set aside for a
 * while, and then returns to its place, so it holds up nothing.
 */
final class Lineup {
  private static final double LEAST_BACK_OFF_S = 0.5;
  private static final double MOST_BACK_OFF_S = 30;
  private static final double FUTILE_BACK_OFF_S = 5;
  private static final int MOST_FUTILE = 5;

  /** A unit that keeps failing by itself is tried this rarely, unless its settings change. */
  private static final double BLOCKED_BACK_OFF_S = 1800;

  static final Comparator<Ticket> BY_PLACE = Comparator.comparingInt(t -> t.place);

  private NavigableSet<Ticket> ready = new TreeSet<>(BY_PLACE);
  private final NavigableSet<Ticket> aside =
      new TreeSet<>(Comparator.<Ticket>comparingDouble(t -> t.lookAtS).thenComparing(BY_PLACE));
  private Map<String, Ticket> byVm = new HashMap<>();
  private Map<String, Obstacle> homeless = new LinkedHashMap<>();

  /** Only a ticket that has ever been set aside has a record to hand on. */
  private Set<Ticket> recorded = new LinkedHashSet<>();

  /**
   * Takes a new plan's order.
   *
   * @param changed the inventory or the settings have changed since the last one
   */
  void adopt(Draft draft, boolean changed, double nowS) {
    Set<Ticket> before = recorded;
    recorded = new LinkedHashSet<>();
    byVm = draft.byVm;
    ready = draft.tickets;
    homeless = draft.homeless;
    aside.clear();
    for (Ticket old : before) {
      for (Vm vm : old.unit.vms()) {
        Ticket ticket = of(vm.name());
        if (ticket != null && ticket.unit.vms().getFirst().name().equals(vm.name())) {
          inherit(ticket, old, changed, nowS);
          recorded.add(ticket);
        }
      }
    }
  }

  private static void inherit(Ticket ticket, Ticket old, boolean changed, double nowS) {
    ticket.failures = old.failures;
    ticket.failedOn = old.failedOn;
    ticket.noisySinceS = old.noisySinceS;
    ticket.waitingFor = old.waitingFor;
    if (changed && old.blocked != null) {
      ticket.futile = Math.min(old.futile, MOST_FUTILE - 2);
      ticket.backOffUntilS = nowS;
    } else {
      ticket.futile = old.futile;
      ticket.blocked = old.blocked;
      ticket.backOffUntilS = old.backOffUntilS;
    }
  }

  @Nullable Ticket of(String vm) {
    return byVm.get(vm);
  }

  /** Those that may start, in order. */
  NavigableSet<Ticket> ready() {
    return ready;
  }

  Collection<Ticket> aside() {
    return aside;
  }

  boolean isAside(Ticket ticket) {
    return aside.contains(ticket);
  }

  /** The first ticket whose time aside is over. It is then in no list. */
  @Nullable Ticket nextDue(double nowS) {
    return aside.isEmpty() || aside.first().lookAtS > nowS ? null : aside.pollFirst();
  }

  /** Brings back the first in order of the units that only wait for a quiet spell. */
  void endFirstWait(Predicate<Ticket> useful, double nowS) {
    aside.stream()
        .filter(ticket -> ticket.biding && useful.test(ticket))
        .min(BY_PLACE)
        .ifPresent(ticket -> {
          ticket.urgent = true;
          setAside(ticket, ticket.waitingFor, nowS);
        });
  }

  void remove(Ticket ticket) {
    ready.remove(ticket);
    aside.remove(ticket);
  }

  void setAside(Ticket ticket, String waitingFor, double untilS) {
    remove(ticket);
    ticket.waitingFor = waitingFor;
    ticket.biding = false;
    ticket.lookAtS = untilS;
    aside.add(ticket);
    recorded.add(ticket);
  }

  /** Its attempt came to nothing. It waits longer each time. */
  void failed(Ticket ticket, String reason, boolean futile, double nowS) {
    double waitS = Math.min(MOST_BACK_OFF_S, LEAST_BACK_OFF_S * Math.pow(2, ticket.failures++));
    if (futile && ++ticket.futile >= MOST_FUTILE) {
      String why =
          "it has failed %d times; the last time, %s; loosen its limits"
              .formatted(ticket.futile, reason);
      ticket.blocked = new Obstacle(why, looser(ticket.unit.vms()));
      waitS = BLOCKED_BACK_OFF_S;
    } else if (futile) {
      waitS = Math.max(waitS, FUTILE_BACK_OFF_S * (ticket.futile - 1));
    }
    ticket.backOffUntilS = nowS + waitS;
    setAside(
        ticket, "it backs off before its next attempt; the last ended as " + reason, nowS + waitS);
  }

  /** The command that allows the deepest throttle, or where that is allowed, twice the pause. */
  private static String looser(List<Vm> vms) {
    double pauseS = vms.stream().mapToDouble(Vm::maxDowntimeS).max().orElseThrow();
    String change =
        vms.stream().anyMatch(vm -> vm.maxThrottle() < 0.99)
            ? " --max-throttle-pct 99"
            : " --max-downtime-ms %.0f".formatted(2000 * pauseS);
    return Shell.command(
        "waves limits" + (vms.size() > 1 ? " --with-group" : "") + change, vms.getFirst().name());
  }

  boolean hasHomeless() {
    return !homeless.isEmpty();
  }

  /** By VM, why it cannot move. */
  Map<String, Obstacle> blocked() {
    Map<String, Obstacle> blocked = new LinkedHashMap<>(homeless);
    for (Ticket ticket : aside) {
      Obstacle reason = ticket.blocked;
      if (reason != null) {
        for (Vm vm : ticket.unit.vms()) {
          blocked.put(vm.name(), reason);
        }
      }
    }
    return blocked;
  }

  /** By VM, the silent destination that it waits for. */
  Map<String, String> unheard() {
    Map<String, String> unheard = new LinkedHashMap<>();
    for (Ticket ticket : aside) {
      String host = ticket.unheard;
      if (host != null) {
        ticket.unit.vms().forEach(vm -> unheard.put(vm.name(), host));
      }
    }
    return unheard;
  }

  @Nullable Obstacle homeless(String vm) {
    return homeless.get(vm);
  }
}
