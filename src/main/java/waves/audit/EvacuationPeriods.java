package waves.audit;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;
import waves.audit.evidence.Event.Standing;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.Vm;

/**
 * Cuts a run into its evacuations, where the operator changed the halls. The cluster takes such a
 * change only with none of the evacuation's moves under way. A drain's may go on.
 */
final class EvacuationPeriods {
  private static final Set<Action> BEGINS =
      Set.of(Action.EVACUATE, Action.EVACUATE_HOSTS, Action.RETURN);

  private EvacuationPeriods() {}

  /** The acknowledged requests that changed the halls, in order. */
  static List<Request> changes(Site site, List<Request> requests, EvidenceGaps gaps) {
    List<Request> changes = new ArrayList<>();
    List<String> halls =
        Stream.concat(
                Stream.of(site.evacuation().from(), site.evacuation().to()),
                site.evacuation().targets().stream().skip(1))
            .toList();
    boolean returning = false;
    for (Request asked : requests) {
      Request request =
          asked.action() == Action.RETURN && !returning && halls.size() == 2
              ? as(asked, Action.HALLS, halls.reversed(), asked.outcome())
              : asked;
      if (request.action() != Action.HALLS || request.names().equals(halls)) {
        continue;
      }
      if (request.outcome() == Outcome.ACKNOWLEDGED) {
        changes.add(request);
        halls = request.names();
        returning = asked.action() == Action.RETURN;
      } else if (request.outcome() == Outcome.UNANSWERED) {
        gaps.addClients("no client knows whether the halls were changed");
      }
    }
    return changes;
  }

  /**
   * The request with what it stands for. A return from several halls swaps none: it ends the
   * emptying, and moves back all that left.
   */
  static Stream<Request> spelledOut(RunEvidence night, Request asked, List<Request> all) {
    if (asked.action() == Action.RETURN_DRAIN) {
      List<String> away = awayByDrain(night, asked, all);
      return away.isEmpty()
          ? Stream.of(asked)
          : Stream.of(asked, as(asked, Action.MOVE_BACK, away, asked.outcome()));
    } else if (asked.action() != Action.RETURN || night.site.evacuation().targets().size() <= 1) {
      return Stream.of(asked);
    }
    List<String> left =
        night.guests().stream()
            .filter(guest ->
                guest.stays.stream()
                    .anyMatch(stay -> stay.fromS <= asked.atS() && night.behind(stay.host)))
            .map(guest -> guest.vm().name())
            .toList();
    return Stream.of(
        asked,
        as(asked, Action.CANCEL, List.of(), asked.outcome()),
        as(asked, Action.MOVE_BACK, left, asked.outcome()));
  }

  /** The guests that have been on the hosts of the drain that is returned, and left their hall. */
  private static List<String> awayByDrain(RunEvidence night, Request back, List<Request> all) {
    List<Request> drains =
        all.stream()
            .filter(one -> one.action() == Action.DRAIN && one.outcome() != Outcome.REFUSED)
            .filter(one -> one.sentS() <= back.atS())
            .filter(one -> one.names().getFirst().equals(back.names().getFirst()))
            .toList();
    return night.guests().stream()
        .filter(
            guest -> drains.stream().anyMatch(drain -> hasLeft(night, guest, drain, back.atS())))
        .map(guest -> guest.vm().name())
        .toList();
  }

  private static boolean hasLeft(RunEvidence night, GuestHistory guest, Request drain, double byS) {
    List<String> hosts = drain.names().subList(1, drain.names().size());
    String hall = night.hall(guest.hostAt(byS));
    return guest.stays.stream()
        .filter(stay -> stay.fromS <= byS && drain.sentS() <= stay.toS)
        .anyMatch(stay -> hosts.contains(stay.host) && !night.hall(stay.host).equals(hall));
  }

  /** One night before the first change, and one after each. The events are in time order. */
  static List<RunEvidence> of(RunEvidence run, List<Event> events, List<Request> changes) {
    List<RunEvidence> nights = new ArrayList<>();
    for (int i = 0; i <= changes.size(); i++) {
      Request next = i < changes.size() ? changes.get(i) : null;
      double cutS = next == null ? Double.POSITIVE_INFINITY : cutS(next, run);
      List<Event> upToEnd = events.stream().filter(event -> precedes(event, next, cutS)).toList();
      nights.add(
          i == 0
              ? new RunEvidence(run.world, List.of(upToEnd), run, true)
              : after(changes.get(i - 1), nights, upToEnd, run, next != null));
    }
    return nights;
  }

  private static boolean precedes(Event event, @Nullable Request change, double cutS) {
    return change == null
        || switch (event) {
          case Request request -> request.sentS() < change.sentS();
          case Event.StatusRead _, Event.RacksRead _ -> event.atS() < change.sentS();
          default -> event.atS() < cutS;
        };
  }

  /**
   * Old moves may end until the change is answered. If it also asks for moves, the first of those
   * may begin before, and shows that it has been taken.
   */
  private static double cutS(Request change, RunEvidence run) {
    boolean evacuates =
        run.requests.stream()
            .anyMatch(other -> other.sentS() == change.sentS() && BEGINS.contains(other.action()));
    return run.guests().stream()
        .flatMap(guest -> guest.receivings.stream())
        .filter(start -> evacuates && start.atS() >= change.sentS())
        .filter(start -> targets(change).contains(run.hall(start.host())))
        .mapToDouble(Event::atS)
        .reduce(change.atS(), Math::min);
  }

  private static List<String> targets(Request change) {
    return change.names().subList(1, change.names().size());
  }

  private static RunEvidence after(
      Request change,
      List<RunEvidence> earlier,
      List<Event> upToEnd,
      RunEvidence run,
      boolean closed) {
    RunEvidence before = earlier.getLast();
    double cutS = cutS(change, run);
    List<Vm> vms = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    boolean back =
        run.requests.stream()
            .anyMatch(asked -> asked.sentS() == change.sentS() && asked.action() == Action.RETURN);
    for (GuestHistory guest : before.guests()) {
      Vm vm = guest.vm().on(guest.host());
      // A way back drops the windows that have closed.
      boolean closedWindow = back && vm.rules().closedBefore((long) (1000 * change.atS()));
      vms.add(closedWindow ? vm.withRules(vm.rules().withWindow(null, null)) : vm);
      events.addAll(guest.state());
      events.addAll(run.drains.isEmpty() ? List.of() : moveUnderWay(guest));
    }
    Evacuation own = run.site.evacuation();
    String from = change.names().getFirst();
    var halls = new Evacuation(from, targets(change), own.withinS(), own.byEpochMs());
    Site site = run.site.withEvacuation(halls).withVms(vms);
    Set<String> behind = new HashSet<>();
    site.hosts().stream().filter(h -> h.hall().equals(from)).forEach(h -> behind.add(h.name()));
    boolean reversed = !from.equals(own.from());
    for (Event event : upToEnd) {
      switch (event) {
        case Request request when request.action() == Action.RETURN -> {
          if (request.sentS() >= change.sentS()) {
            events.addAll(
                targets(change).size() > 1
                    ? fromSeveralHalls(request, from, earlier)
                    : forThoseThatLeft(request, earlier));
          }
        }
        case Request request -> {
          if (request.sentS() >= change.sentS() || outlasts(request)) {
            events.add(request);
          }
        }
        case Event.StatusRead read -> {
          if (read.sentS() > change.atS()) {
            events.add(reversed && behind.contains(read.host()) ? notMoved(read) : read);
          }
        }
        case Event.RacksRead read -> {
          if (read.sentS() > change.atS()) {
            events.add(read);
          }
        }
        case Event.Arrived e ->
            events.add(
                new Event.Arrived(
                    e.atS(),
                    e.link(),
                    e.back() != reversed,
                    e.earliestUs(),
                    e.latestUs(),
                    e.bytes()));
        case Event.Flowing e ->
            events.add(
                new Event.Flowing(
                    e.atS(), e.link(), e.back() != reversed, e.burstBytes(), e.bytesPerS()));
        case Event.Run _, Event.LinkLoad _, Event.FaultBegan _, Event.FaultEnded _ ->
            events.add(event);
        default -> {
          if (event.atS() >= cutS) {
            events.add(event);
          }
        }
      }
    }
    var night = new RunEvidence(run.world.withSite(site), List.of(events), run, closed);
    night.changedS = cutS;
    return night;
  }

  /**
   * A return from several halls, and its leave to fetch the guests that left the same hall before
   * files changed only the targets. {@link #spelledOut} adds those that have left since.
   */
  private static List<Request> fromSeveralHalls(
      Request back, String hall, List<RunEvidence> earlier) {
    RunEvidence before = earlier.getLast();
    List<String> left =
        before.guests().stream()
            .map(guest -> guest.vm().name())
            .filter(vm -> leftForOtherTargets(earlier, vm))
            .toList();
    return back.outcome() == Outcome.REFUSED
            || left.isEmpty()
            || !before.site.evacuation().from().equals(hall)
        ? List.of(back)
        : List.of(back, as(back, Action.MOVE_BACK, left, Outcome.UNANSWERED));
  }

  /** Its beginning, and its stop if it has had one. */
  private static List<Event> moveUnderWay(GuestHistory guest) {
    Event.Receiving start = Iterables.getLast(guest.receivings, null);

    if (start == null
        || guest.runs.isEmpty()
        || guest.died()
        || start.atS() < guest.runs.getLast().start.atS()) {
      return List.of();
    }
    List<Event> events = new ArrayList<>(List.of(start));
    if (guest.runs.getLast().end instanceof Event.Stopped stop) {
      events.add(stop);
    }
    guest.stays.stream()
        .filter(stay -> stay.fromS == start.atS() && Double.isFinite(stay.toS))
        .forEach(stay -> events.add(new Event.Destroyed(stay.toS, start.vm(), stay.host)));
    return events;
  }

  /**
   * They include one that was moved into the hall and then out of it, or that the way back before
   * had yet to take home. The cluster may not know where a guest began that was booted during the
   * night.
   */
  private static List<Request> forThoseThatLeft(Request back, List<RunEvidence> earlier) {
    RunEvidence before = earlier.getLast();
    List<Request> lastWayBack =
        earlier.size() < 2 ? List.of() : earlier.get(earlier.size() - 2).requests;
    List<String> sure = new ArrayList<>();
    List<String> unsure = new ArrayList<>();
    for (GuestHistory guest : before.guests()) {
      if (!guest.boots.isEmpty()) {
        unsure.add(guest.vm().name());
      } else if (wasBehind(before, guest)) {
        sure.add(guest.vm().name());
      } else if (asksFor(lastWayBack, guest, Outcome.ACKNOWLEDGED)) {
        sure.add(guest.vm().name());
      } else if (asksFor(lastWayBack, guest, Outcome.UNANSWERED)
          || leftForOtherTargets(earlier, guest.vm().name())) {
        unsure.add(guest.vm().name());
      }
    }
    Outcome doubtful = back.outcome() == Outcome.REFUSED ? Outcome.REFUSED : Outcome.UNANSWERED;
    return Stream.of(
            as(back, Action.EVACUATE, sure, back.outcome()),
            as(back, Action.EVACUATE, unsure, doubtful))
        .filter(request -> !request.names().isEmpty())
        .toList();
  }

  private static boolean wasBehind(RunEvidence night, GuestHistory guest) {
    return night.behind(guest.vm().host())
        || guest.pauses.stream().anyMatch(move -> move.moved() && night.behind(move.from()));
  }

  /** Whether it was in the last evacuation's hall before files changed only the targets. */
  private static boolean leftForOtherTargets(List<RunEvidence> earlier, String vm) {
    String hall = earlier.getLast().site.evacuation().from();
    return earlier.reversed().stream()
        .takeWhile(night -> night.site.evacuation().from().equals(hall))
        .anyMatch(night ->
            night.guests().stream()
                .anyMatch(guest -> guest.vm().name().equals(vm) && wasBehind(night, guest)));
  }

  /** Only the evacuations that stand for a `return` name VMs. */
  private static boolean asksFor(List<Request> requests, GuestHistory guest, Outcome outcome) {
    return requests.stream()
        .filter(request -> request.action() == Action.EVACUATE && request.outcome() == outcome)
        .anyMatch(request -> request.names().contains(guest.vm().name()));
  }

  private static Request as(Request request, Action action, List<String> names, Outcome outcome) {
    return new Request(request.sentS(), request.atS(), action, names, 0, outcome);
  }

  /** Whether the request may still be in force in the next evacuation. */
  private static boolean outlasts(Request request) {
    return switch (request.action()) {
      case EVACUATE,
          EVACUATE_HOSTS,
          MOVE,
          MOVE_BACK,
          RETURN_DRAIN,
          CANCEL,
          END_EVACUATION,
          HALLS,
          DEADLINE ->
          false;
      default -> true;
    };
  }

  /** Clients say MOVED of the site's own direction, which now means that it was moved back. */
  private static Event.StatusRead notMoved(Event.StatusRead read) {
    Standing standing = read.standing() == Standing.MOVED ? Standing.UNREQUESTED : read.standing();
    return new Event.StatusRead(
        read.sentS(), read.atS(), read.vm(), read.host(), standing, read.reason());
  }
}
