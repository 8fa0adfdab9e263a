package waves.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.audit.GuestHistory.Stay;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.RacksRead;
import waves.audit.evidence.Event.Request;
import waves.site.Host;

/** A rack that is called safe holds no guest, and nothing already asked for puts one there. */
final class SafeRacksCheck {
  private record Rack(String hall, String name) {}

  private record Copy(GuestHistory guest, Stay stay) {}

  private final Night night;
  private final Findings findings;
  private final ListMultimap<Rack, Copy> copies = ArrayListMultimap.create();
  private final Set<Copy> reported = new HashSet<>();

  private SafeRacksCheck(Night night) {
    this.night = night;
    findings = new Findings(night.gaps.in(Gaps.Kind.GUESTS, Gaps.Kind.CLIENTS));
    Map<String, Rack> racks = new HashMap<>();
    for (Host host : night.site.hosts()) {
      racks.put(host.name(), new Rack(host.hall(), host.rack()));
    }
    night.guests().stream()
        .flatMap(guest -> guest.stays.stream().map(stay -> new Copy(guest, stay)))
        .filter(copy -> racks.containsKey(copy.stay.host))
        .sorted(Comparator.comparingDouble(copy -> copy.stay.fromS))
        .forEach(copy -> copies.put(racks.get(copy.stay.host), copy));
  }

  static Findings check(Night night) {
    var check = new SafeRacksCheck(night);
    if (night.racksReads.isEmpty() && !night.closed) {
      check.findings.doubt("no client read which racks are safe");
    }
    for (RacksRead read : night.racksReads) {
      read.safe().forEach(rack -> check.checkAnswer(read, rack));
    }
    return check.findings;
  }

  private void checkAnswer(RacksRead read, String rack) {
    List<Copy> all = copies.get(new Rack(read.hall(), rack));
    for (Copy copy : all) {
      Stay stay = copy.stay;
      if (stay.toS < read.atS()) {
        // The answer may be of any moment until it was given.
        continue;
      } else if (stay.fromS > read.sentS()) {
        if (stay.received
            && !mayBeAskedLater(read, copy)
            && !turnsBackToItsBoot(read, copy)
            && reported.add(copy)) {
          findings.lack(
              "at %.3f s %s was called safe, and with no later command %s was sent to %s at %.3f s",
              night.since(read.sentS()), rack, name(copy), stay.host, night.since(stay.fromS));
        }
      } else if (!isDisowned(read, stay) && reported.add(copy)) {
        findings.lack(
            "at %.3f s %s was called safe, while %s held %s",
            night.since(read.sentS()), rack, stay.host, name(copy));
      }
    }
  }

  /** Its tenant started it there after the read, and its split group takes it back. */
  private boolean turnsBackToItsBoot(RacksRead read, Copy copy) {
    double atS = copy.stay.fromS;
    return copy.guest.boots.stream()
            .anyMatch(boot ->
                boot.host().equals(copy.stay.host) && read.sentS() < boot.atS() && boot.atS() < atS)
        && Splits.perhapsKnown(night, copy.guest, atS, atS).findAny().isPresent();
  }

  /** Whether the operator may have said that its host is off, while it held this copy. */
  private boolean isDisowned(RacksRead read, Stay stay) {
    return night.requests.stream()
        .anyMatch(request ->
            request.action() == Action.HOST_OFF
                && request.names().contains(stay.host)
                && request.sentS() <= read.atS()
                && mayCommitAfter(request, stay.fromS));
  }

  /** Whether a command that can send the guest there may have been committed after the read. */
  private boolean mayBeAskedLater(RacksRead read, Copy copy) {
    Set<String> unit = night.groups.linked(name(copy), read.sentS(), copy.stay.fromS);
    for (Request request : night.requests) {
      if (request.sentS() > copy.stay.fromS || !mayCommitAfter(request, read.sentS())) {
        continue;
      }
      boolean named = request.names().stream().anyMatch(unit::contains);
      boolean sends =
          switch (request.action()) {
            case MOVE_BACK, INCLUDE -> named;
            case UNCORDON -> request.names().contains(copy.stay.host);
            default -> false;
          };
      if (sends) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayCommitAfter(Request request, double atS) {
    return request.outcome() == Outcome.UNANSWERED
        || (request.outcome() == Outcome.ACKNOWLEDGED && request.atS() >= atS);
  }

  private static String name(Copy copy) {
    return copy.guest.vm().name();
  }
}
