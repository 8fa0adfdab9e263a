package waves.released.format3;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Attempt;
import waves.released.site.Host;

/**
 * Decides whether a host is safe to power off: it holds no guest, and nothing that was already
 * asked for can put one there. Every answer about hosts and racks comes from here.
 *
 * @param hall the one that is being emptied
 * @param settling the hosts that have their own side of an attempt to carry out
 * @param closed these are the facts of an earlier evacuation, which say nothing of now
 */
record PowerOff(
    String hall, Set<String> settling, Inbound inbound, Set<String> cordoned, boolean closed) {

  /** As the API's state of a host. */
  public enum State {
    EMPTY,
    OCCUPIED,
    UNKNOWN,
    OFF,
    RESERVED
  }

  /**
   * What is known of a host beside the VMs that it owns.
   *
   * @param awaited its listing is due, and not yet overdue
   * @param guests how many its hypervisor holds, stopped copies included, or null if it has not
   *     said
   * @param strays the names of those that the log does not explain, in words
   */
  public record Sight(
      boolean off, boolean connected, boolean awaited, @Nullable Integer guests, String strays) {}

  /** A host's state, and unless it is safe, why not. */
  public record Verdict(State state, @Nullable String reason) {}

  public static PowerOff of(Ledger ledger, boolean closed) {
    return new PowerOff(
        ledger.fleet().site().evacuation().from(),
        settling(ledger.attempts().all()),
        Inbound.of(ledger),
        ledger.controls().cordoned(),
        closed);
  }

  /** A host that has settled is through with an attempt, though the other may never be. */
  private static Set<String> settling(Collection<Attempt> attempts) {
    Set<String> hosts = new HashSet<>();
    for (Attempt attempt : attempts) {
      for (String host : List.of(attempt.getSource(), attempt.getDestination())) {
        if (Attempts.awaits(attempt, host)) {
          hosts.add(host);
        }
      }
    }
    return hosts;
  }

  /**
   * Judges one host.
   *
   * @param vms how many it owns, by the log
   * @param unknownVms how many more the inventory puts on it that were never seen
   */
  public Verdict judge(Host listed, Sight facts, int vms, int unknownVms) {
    String host = listed.name();
    Integer guests = facts.guests();
    int held = Math.max(vms, requireNonNullElse(guests, 0));
    String strays = facts.strays().isEmpty() ? "" : " (stray: %s)".formatted(facts.strays());
    String holds = held > 0 ? host + " holds " + held + strays : null;
    String reservation = reservation(listed);
    if (closed && holds == null) {
      return new Verdict(State.UNKNOWN, "this evacuation is over");
    } else if (facts.off()) {
      // It takes guests again as soon as its agent is back.
      return new Verdict(State.OFF, holds != null ? holds : reservation);
    } else if (guests == null && !(facts.connected() && settling.contains(host))) {
      return new Verdict(
          State.UNKNOWN,
          host + (facts.awaited() ? " has yet to list its guests" : " does not answer"));
    } else if (holds != null || settling.contains(host)) {
      return new Verdict(State.OCCUPIED, holds != null ? holds : host + " is finishing a move");
    } else if (unknownVms > 0) {
      return new Verdict(
          State.UNKNOWN,
          "%s may hold %,d VM%s never seen"
              .formatted(host, unknownVms, unknownVms == 1 ? "" : "s"));
    }
    return new Verdict(reservation == null ? State.EMPTY : State.RESERVED, reservation);
  }

  /** What keeps the whole hall open to guests, if anything does. */
  public @Nullable String hallReservation() {
    var vm = inbound.returning();
    if (vm == null) {
      return null;
    }
    return vm.name()
        + (vm.present() ? "" : ", which may yet run again,")
        + " was asked to move back";
  }

  private @Nullable String reservation(Host host) {
    if (!host.hall().equals(hall) || cordoned.contains(host.name())) {
      return null;
    }
    String group = inbound.groupByHost().get(host.name());
    return group == null ? hallReservation() : "group " + group + " may turn back";
  }
}
