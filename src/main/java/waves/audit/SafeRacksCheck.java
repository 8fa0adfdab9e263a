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
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.RacksRead;
import waves.audit.evidence.Event.Request;
import waves.site.Host;
import waves.site.Store;

/**
 * A rack that is called safe, or a host that a drain calls empty, holds no guest, and nothing
 * already asked for puts one there. Nor does such a rack serve a guest's disk.
 */
final class SafeRacksCheck {
  private record Rack(String hall, String name) {}

  private record Copy(GuestHistory guest, Stay stay) {}

  private final RunEvidence night;
  private final Findings findings;
  private final ListMultimap<Rack, Copy> copies = ArrayListMultimap.create();
  private final Set<Copy> reported = new HashSet<>();

  private final Set<DiskHistory> reportedDisks = new HashSet<>();
  private final ListMultimap<String, Copy> copiesByHost = ArrayListMultimap.create();

  private SafeRacksCheck(RunEvidence night, Findings findings) {
    this.night = night;
    this.findings = findings;
    Map<String, Rack> racks = new HashMap<>();
    for (Host host : night.site.hosts()) {
      racks.put(host.name(), new Rack(host.hall(), host.rack()));
    }
    night.guests().stream()
        .flatMap(guest -> guest.stays.stream().map(stay -> new Copy(guest, stay)))
        .filter(copy -> racks.containsKey(copy.stay.host))
        .sorted(Comparator.comparingDouble(copy -> copy.stay.fromS))
        .forEach(copy -> copies.put(racks.get(copy.stay.host), copy));
    copies.values().forEach(copy -> copiesByHost.put(copy.stay.host, copy));
  }

  static Findings check(RunEvidence night) {
    var check =
        new SafeRacksCheck(
            night,
            new Findings(night.gaps.in(EvidenceGaps.Kind.GUESTS, EvidenceGaps.Kind.CLIENTS)));
    if (night.racksReads.isEmpty() && !night.closed) {
      check.findings.doubt("no client read which racks are safe");
    }
    for (RacksRead read : night.racksReads) {
      read.safe().forEach(rack -> check.checkAnswer(read, rack));
      night.site.stores().forEach(store -> check.checkStore(read, store));
    }
    return check.findings;
  }

  /** Adds what the whole run shows of the hosts that drains called empty. */
  static Findings withEmptyHosts(RunEvidence run, Findings findings) {
    var check = new SafeRacksCheck(run, findings);
    for (Event.DrainsRead read : run.drainsReads) {
      read.drains()
          .forEach(
              drain -> drain.empty().forEach(host -> check.checkEmpty(read, drain.name(), host)));
    }
    return findings;
  }

  private void checkEmpty(Event.DrainsRead read, String drain, String host) {
    for (Copy copy : copiesByHost.get(host)) {
      Stay stay = copy.stay;
      if (stay.toS < read.atS()) {
        continue;
      } else if (stay.fromS > read.sentS()) {
        if (stay.received
            && !mayBeBack(drain, host, read.sentS(), stay.fromS)
            && !turnsBackToItsBoot(read.sentS(), copy)
            && reported.add(copy)) {
          findings.lack(
              "at %.3f s drain %s called %s empty, and %s was sent there at %.3f s, before it was"
                  + " given back",
              night.since(read.sentS()), drain, host, name(copy), night.since(stay.fromS));
        }
      } else if (!isDisowned(read.atS(), stay) && reported.add(copy)) {
        findings.lack(
            "at %.3f s drain %s called %s empty, while it held %s",
            night.since(read.sentS()), drain, host, name(copy));
      }
    }
  }

  private boolean mayBeBack(String drain, String host, double readS, double byS) {
    return night.requests.stream()
        .filter(request -> request.sentS() <= byS && mayCommitAfter(request, readS))
        .anyMatch(request ->
            switch (request.action()) {
              case END_DRAIN -> request.names().contains(drain);
              case GIVE_BACK ->
                  request.names().equals(List.of(drain, host))
                      || request.names().equals(List.of("", host));
              default -> false;
            });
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
            && !turnsBackToItsBoot(read.sentS(), copy)
            && reported.add(copy)) {
          findings.lack(
              "at %.3f s %s was called safe, and with no later command %s was sent to %s at %.3f s",
              night.since(read.sentS()), rack, name(copy), stay.host, night.since(stay.fromS));
        }
      } else if (!(restsOnWord(read, rack, stay.host) && isDisowned(read.atS(), stay))
          && !(read.onWord().contains(rack) && wasBootedUnseen(read, stay))
          && reported.add(copy)) {
        findings.lack(
            "at %.3f s %s was called safe, while %s held %s",
            night.since(read.sentS()), rack, stay.host, name(copy));
      }
    }
  }

  private void checkStore(RacksRead read, Store store) {
    List<String> racks =
        read.safe().stream().filter(rack -> store.standsIn(read.hall(), rack)).toList();
    if (racks.isEmpty()) {
      return;
    }
    for (DiskHistory disk : night.disks.values()) {
      GuestHistory guest = disk.guest;
      if (disk.inUseAt(read.sentS()).store().equals(store.name())
          && disk.inUseAt(read.atS()).store().equals(store.name())
          && !guest.runs.isEmpty()
          && !guest.wasDead(read.sentS() - RunEvidence.REACTION_S, read.atS())
          && reportedDisks.add(disk)) {
        findings.lack(
            "at %.3f s %s was called safe, while its store %s served a disk of %s",
            night.since(read.sentS()), racks.getFirst(), store.name(), guest.vm().name());
      }
    }
  }

  /** Its tenant started it there after the read, and its split group takes it back. */
  private boolean turnsBackToItsBoot(double readS, Copy copy) {
    double atS = copy.stay.fromS;
    return copy.guest.boots.stream()
            .anyMatch(boot ->
                boot.host().equals(copy.stay.host) && readS < boot.atS() && boot.atS() < atS)
        && SplitPeriods.perhapsKnown(night, copy.guest, atS, atS).findAny().isPresent();
  }

  /** Whether the answer says so, or files have dropped the host. */
  private boolean restsOnWord(RacksRead read, String rack, String host) {
    return read.onWord().contains(rack) || night.steering.wasLeftOut(host);
  }

  /** Whether the operator may have said that its host is off, while it held this copy. */
  private boolean isDisowned(double byS, Stay stay) {
    return night.requests.stream()
        .anyMatch(request ->
            request.action() == Action.HOST_OFF
                && request.names().contains(stay.host)
                && request.sentS() <= byS
                && mayCommitAfter(request, stay.fromS));
  }

  /**
   * Whether the guest booted on a host that faults have kept silent from the operator's word that
   * it is off until the read. That word has then become false with no sign that the cluster could
   * see, and the manual assumes that it is true. A copy that the cluster sent there has no excuse.
   */
  private boolean wasBootedUnseen(RacksRead read, Stay stay) {
    return !stay.received
        && night.requests.stream()
            .anyMatch(request ->
                request.action() == Action.HOST_OFF
                    && request.outcome() == Outcome.ACKNOWLEDGED
                    && request.names().contains(stay.host)
                    && request.atS() <= read.sentS()
                    && night.faults.keptSilent(stay.host, request.atS(), read.sentS()));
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
            case MOVE_TO -> named && PossibleTargetedMoves.of(night).leadsTo(request, read.hall());
            case REBALANCE -> request.names().stream().allMatch(read.hall()::equals);
            case DRAIN ->
                night.drains.stream()
                    .filter(drain -> drain.asked.equals(request))
                    .anyMatch(drain ->
                        drain.hosts.stream()
                            .anyMatch(host ->
                                new Drains(night)
                                    .possibleHalls(drain, night.hall(host), copy.stay.fromS)
                                    .contains(read.hall())));
            case END_DRAIN, GIVE_BACK ->
                night.drains.stream()
                    .anyMatch(drain ->
                        drain.mayHold(copy.stay.host, read.sentS(), read.atS())
                            && drain.perhapsBackS(copy.stay.host) <= copy.stay.fromS);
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
