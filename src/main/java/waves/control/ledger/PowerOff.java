package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.site.Host;

/**
 * Decides whether a host is safe to power off: it holds no guest, and nothing that was already
 * asked for can put one there. Every answer about hosts and racks begins here, and a leader's
 * witnesses can only add objections.
 *
 * @param hall the one that is being emptied
 * @param settling the hosts that have their own side of an attempt to carry out
 * @param drained the hosts that a host drain has out
 * @param givenBackByProgram those of them to which guests can come once a drain's program ends
 * @param closed these are the facts of an earlier evacuation, which say nothing of now
 */
public record PowerOff(
    String hall,
    Set<String> settling,
    Inbound inbound,
    Set<String> cordoned,
    Set<String> drained,
    Set<String> givenBackByProgram,
    boolean closed) {
  public static final PowerOff NONE =
      new PowerOff("", Set.of(), Inbound.NONE, Set.of(), Set.of(), Set.of(), false);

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
      boolean off, boolean connected, boolean awaited, @Nullable Integer guests, String strays) {
    public static Sight of(
        AgentState agent,
        boolean connected,
        boolean awaited,
        @Nullable Listing listing,
        String strays) {
      if (!connected || listing == null) {
        return new Sight(agent.getOff(), connected, awaited, null, strays);
      }
      int guests = 0;
      for (int i = 0; i < listing.getGuestsCount(); i++) {
        guests += listing.getGuests(i).getState() == GuestState.ABSENT ? 0 : 1;
      }
      return new Sight(agent.getOff(), true, false, guests, strays);
    }
  }

  /** A host's state, and unless it is safe, why not. */
  public record Verdict(State state, @Nullable String reason) {}

  public static PowerOff of(Ledger ledger, boolean closed) {
    Fleet fleet = ledger.fleet();
    // A host that only a program holds takes guests when that ends, with no further command.
    Set<String> drained =
        Set.copyOf(
            Sets.filter(
                ledger.controls().emptied(),
                host ->
                    !fleet.files().isBeingEmptied(host)
                        || !fleet.hostDrains().isHeldByProgramAlone(host)));
    Inbound inbound = Inbound.of(ledger);
    return new PowerOff(
        ledger.fleet().site().evacuation().from(),
        Set.copyOf(Sets.union(settling(ledger.attempts().all()), ledger.bookings().hosts())),
        inbound,
        ledger.controls().cordoned(),
        drained,
        Set.copyOf(Sets.filter(drained, host -> isGivenBackByProgram(ledger, inbound, host))),
        closed);
  }

  private static boolean isGivenBackByProgram(Ledger ledger, Inbound inbound, String name) {
    Fleet fleet = ledger.fleet();
    return fleet.hostDrains().havingOut(name).stream()
            .noneMatch(drain -> drain.getRunner().isEmpty())
        && !ledger.controls().cordoned().contains(name)
        && fleet.findHost(name) instanceof Host host
        && (inbound.returning() != null || !fleet.scopes().closes(host));
  }

  /** A host that has settled is through with an attempt, though the other may never be. */
  private static Set<String> settling(Collection<Attempt> attempts) {
    return attempts.stream()
        .flatMap(one ->
            Stream.of(one.getSource(), one.getDestination())
                .filter(host -> Attempts.awaits(one, host)))
        .collect(toSet());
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

  /**
   * Turns the verdict on a host into one for its rack. A host is empty for the drain whose program
   * works on it, but that program gives it back with no further command.
   */
  public Verdict forRack(String host, Verdict verdict) {
    return verdict.reason() == null && givenBackByProgram.contains(host)
        ? new Verdict(
            verdict.state() == State.OFF ? State.OFF : State.RESERVED,
            host + " takes guests again when its drain's --when-empty program ends")
        : verdict;
  }

  /** The caveat for a safe rack that has these hosts, which were declared off. */
  public static String onWord(List<String> hosts) {
    return "only on the operator's word that %s %s off"
        .formatted(String.join(", ", hosts), hosts.size() == 1 ? "is" : "are");
  }

  /** The hosts that it treats apart from the rest of their hall. */
  public Stream<String> named() {
    return Stream.of(
            settling,
            cordoned,
            drained,
            inbound.groupByHost().keySet(),
            inbound.fillable(),
            inbound.startingByHost().keySet())
        .flatMap(Set::stream);
  }

  /** What keeps the whole hall open to guests, if anything does. */
  public @Nullable String hallReservation() {
    return inbound.returning() instanceof VmState vm ? Inbound.askedBack(vm) : null;
  }

  private @Nullable String reservation(Host host) {
    boolean out = drained.contains(host.name());
    if (!(out || host.hall().equals(hall)) || cordoned.contains(host.name())) {
      return null;
    } else if (inbound.groupByHost().get(host.name()) instanceof String group) {
      return "group " + group + " may turn back";
    } else if (!out && inbound.fillable().contains(host.name())) {
      return inbound.filler();
    } else if (inbound.startingByHost().get(host.name()) instanceof String vm) {
      return "the control plane may be starting " + vm;
    }
    return out ? null : hallReservation();
  }
}
