package waves.control.leader.moves;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

/** Checks the operator's word in a {@code resolve} against what the agents say. */
public final class Resolutions {
  /**
   * The longest that a word on a VM waits for the hosts to list their guests afresh. It is refused
   * without them. An agent first finishes any listing that it has begun, and gives up on one only
   * after 5 s. A follower forwards a command for 10 s.
   */
  private static final double RELISTING_S = 9.5;

  /** The wait for any host but the source, if the operator vouches for those that are silent. */
  private static final double BRIEF_RELISTING_S = 2;

  private record Held(Command command, DoubleConsumer submit, long relist, double sinceS) {}

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final LeaderAttempts flights;
  private final double rollCallEndsAtS;
  private final List<Held> held = new ArrayList<>();

  /** While a command is submitted, a number that only the listings begun since it have reached. */
  private long relist;

  public Resolutions(
      Ledger ledger, AgentRegistry registry, LeaderAttempts flights, double electedAtS) {
    this.ledger = ledger;
    this.registry = registry;
    this.flights = flights;
    rollCallEndsAtS = electedAtS + AgentRegistry.ROLL_CALL_S;
  }

  /** Submits once the agents have had their chance to contradict the command. */
  public void whenKnown(Command command, DoubleConsumer submit, double nowS) {
    LeaderAttempt flight = inDoubt(command);
    if (flight == null) {
      submitIfKnown(new Held(command, submit, 0, Session.LONG_AGO), nowS);
      return;
    }
    long before = registry.nextRequest();
    registry.relistAll();
    submitIfKnown(new Held(command, submit, before, nowS), nowS);
  }

  public void tick(double nowS) {
    if (!held.isEmpty()) {
      List<Held> earlier = List.copyOf(held);
      held.clear();
      earlier.forEach(each -> submitIfKnown(each, nowS));
    }
  }

  private void submitIfKnown(Held each, double nowS) {
    // A new leader cannot yet tell a dead host from one that it has not heard.
    boolean unheard =
        each.command.hasResolveHostOff()
            && nowS < rollCallEndsAtS
            && !registry.isConnected(each.command.getResolveHostOff());
    double waitedS = nowS - each.sinceS;
    boolean listing =
        waitedS < RELISTING_S
            && (each.command.getAnyway() && waitedS >= BRIEF_RELISTING_S
                ? inDoubt(each.command) instanceof LeaderAttempt flight
                    && isListing(flight.sender.host, each)
                : registry.isCallingRoll() || hosts().anyMatch(host -> isListing(host, each)));
    if (unheard || listing) {
      held.add(each);
    } else {
      relist = each.relist;
      each.submit.accept(nowS);
    }
  }

  /**
   * Vetoes a command that the agents contradict, and ties a word on a VM to the attempt in doubt.
   *
   * @return what must follow the entry, in place of {@code answer}
   */
  public SubmittedEntries.Then check(
      Entry.Builder entry, SubmittedEntries.Then answer, double nowS) {
    Command command = entry.getCommand();
    LeaderAttempt flight = inDoubt(command);
    String objection =
        switch (command.getBodyCase()) {
          case RESOLVE_VM -> againstResuming(command.getResolveVm(), command.getAnyway(), flight);
          case RESOLVE_HOST_OFF -> againstOff(command.getResolveHostOff(), nowS);
          default -> null;
        };
    if (objection != null) {
      entry.setVeto(objection);
    } else if (flight != null) {
      entry.setResolves(flights.revertOf(flight));
      flight.resolving++;
      return (applied, atS) -> {
        flight.resolving--;
        answer.run(applied, atS);
      };
    }
    return answer;
  }

  private @Nullable LeaderAttempt inDoubt(Command command) {
    if (!command.hasResolveVm()) {
      return null;
    }
    return flights.all().stream()
        .filter(flight -> flight.vm.name().equals(command.getResolveVm()))
        .filter(flights::isInDoubt)
        .findAny()
        .orElse(null);
  }

  private @Nullable String againstResuming(
      String vm, boolean anyway, @Nullable LeaderAttempt flight) {
    if (flight == null) {
      return "the destination of %s has not reported it gone; if that host is off, resolve the host"
          .formatted(vm);
    }
    String source = flight.sender.host;
    if (holdsOnlyCopy(flight)) {
      return "%s holds the only copy of %s, which this would end; mend what stops it and resume it there by hand, or end that copy yourself"
          .formatted(flight.receiver.host, vm);
    } else if (ledger.agent(source).getOff()) {
      return null;
    }
    if (!registry.reachable(source) || !isThrough(source, relist)) {
      return "%s does not answer, so it is not known to hold its copy of %s; start its agent, or if that host is off, resolve the host first"
          .formatted(source, vm);
    }
    if (flight.attempt.getDoubted()
        ? Doubt.of(flight, ledger).isWithoutCopies()
        : flight.reports.source().getCopy() == GuestState.ABSENT
            && ledger.agent(flight.receiver.host).getOff()) {
      return null; // No copy is left that could run beside another.
    }
    // The source's own report says what it holds, and its listing may be from before the stop.
    List<String> others = hosts().filter(host -> !host.equals(source)).toList();
    return Streams.concat(
            others.stream()
                .filter(host -> holdsAnother(host, flight))
                .map(host ->
                    "%s is on %s, so it could run twice; end either that guest or the stopped copy on %s"
                        .formatted(vm, host, source)),
            ledger.agents().stream()
                .filter(agent -> agent.getRanAsStraysList().contains(vm))
                .map(AgentState::getHost)
                .filter(host -> !host.equals(source) && !host.equals(flight.receiver.host))
                .map(host ->
                    "%s has run on %s, which still defines it, so the stopped copy on %s may be older than its disks; end that copy, or remove that definition"
                        .formatted(vm, host, source)),
            others.stream()
                .filter(host -> !anyway && !hasListed(host))
                .map(host ->
                    "%s does not answer, and %s could run twice if it has been booted there; start its agent, or if you know that no silent host runs the guest, add --anyway"
                        .formatted(host, vm)))
        .findFirst()
        .orElse(null);
  }

  /** Every host that has had an agent and is not declared off, even if the files lack it. */
  private Stream<String> hosts() {
    return ledger.agents().stream()
        .filter(agent -> agent.getIncarnation() > 0 && !agent.getOff())
        .map(AgentState::getHost);
  }

  /** Whether the host has answered that request for listings, or its hypervisor cannot. */
  private boolean isThrough(String host, long request) {
    return registry.find(host) instanceof Session session
        && (session.isThroughWith(session.relist) || session.isThroughWith(request));
  }

  private boolean isListing(String host, Held word) {
    return registry.isConnected(host) && !isThrough(host, word.relist);
  }

  private boolean hasListed(String host) {
    return isThrough(host, relist) && registry.session(host).hypervisorAnswers();
  }

  /** Whether the destination has the guest whole, and the source has nothing to resume. */
  private boolean holdsOnlyCopy(LeaderAttempt flight) {
    return !(flight.attempt.getDoubted() && Doubt.of(flight, ledger).isShutOffAtSource())
        && !ledger.agent(flight.receiver.host).getOff()
        && flight.reports.destination().getCopy() == GuestState.PAUSED
        && (ledger.agent(flight.sender.host).getOff()
            || flight.reports.source().getCopy() == GuestState.ABSENT);
  }

  /** A revert ends the destination's own stopped copy, and no other. */
  private boolean holdsAnother(String host, LeaderAttempt flight) {
    Listing listing = registry.find(host) instanceof Session session ? session.listing : null;
    boolean ownStopped =
        host.equals(flight.receiver.host)
            && flight.reports.destination().getCopy() != GuestState.ABSENT;
    return listing != null
        && listing.getGuestsList().stream()
            .filter(guest -> guest.getVm().equals(flight.vm.name()))
            .anyMatch(guest -> !ownStopped || guest.getState() == GuestState.RUNNING);
  }

  private @Nullable String againstOff(String host, double nowS) {
    if (registry.isConnected(host)) {
      return "the agent of %s still answers; if that host has just lost power, repeat this once status calls it silent"
          .formatted(host);
    }
    return flights.undecided().stream()
        .filter(flight -> flight.receiver.host.equals(host) && flight.isStreamAnswered(nowS))
        .findAny()
        .map(flight ->
            "%s still answers %s, which is sending it a guest; if it has just lost power, repeat this in a few seconds"
                .formatted(host, flight.sender.host))
        .orElse(null);
  }
}
