package waves.scheduler.view;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Attempts;
import waves.control.ledger.Inbound;
import waves.control.proto.Attempt;
import waves.report.Figures;
import waves.report.Notice;
import waves.scheduler.api.HostStatus.State;
import waves.scheduler.api.Status.Stray;
import waves.site.Host;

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
  static final PowerOff NONE = new PowerOff("", Set.of(), Inbound.NONE, Set.of(), false);

  /** A host's state, and unless it is safe, why not. */
  record Verdict(State state, @Nullable String reason) {}

  /** A host that has settled is through with an attempt, though the other may never be. */
  static Set<String> settling(Collection<Attempt> attempts) {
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
  Verdict judge(HostFacts facts, int vms, int unknownVms) {
    String host = facts.host().name();
    Integer guests = facts.guests();
    int held = Math.max(vms, requireNonNullElse(guests, 0));
    String holds = held > 0 ? host + " holds " + held + strays(facts) : null;
    String reservation = reservation(facts.host());
    if (closed && holds == null) {
      return new Verdict(State.UNKNOWN, "this evacuation is over");
    } else if (facts.agent().getOff()) {
      // It takes guests again as soon as its agent is back.
      return new Verdict(State.OFF, holds != null ? holds : reservation);
    } else if (guests == null && !(facts.connected() && settling.contains(host))) {
      return new Verdict(State.UNKNOWN, host + " does not answer");
    } else if (holds != null || settling.contains(host)) {
      return new Verdict(State.OCCUPIED, holds != null ? holds : host + " is finishing a move");
    } else if (unknownVms > 0) {
      return new Verdict(
          State.UNKNOWN, "%s may hold %s never seen".formatted(host, Figures.count(unknownVms)));
    }
    return new Verdict(reservation == null ? State.EMPTY : State.RESERVED, reservation);
  }

  private static String strays(HostFacts facts) {
    List<String> names = facts.strays().stream().map(Stray::guest).toList();
    return names.isEmpty() ? "" : " (stray: %s)".formatted(Notice.names(names));
  }

  /** The hosts that it treats apart from the rest of their hall. */
  Stream<String> named() {
    return Stream.of(settling, cordoned, inbound.groupByHost().keySet()).flatMap(Set::stream);
  }

  /** What keeps the whole hall open to guests, if anything does. */
  @Nullable String hallReservation() {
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
