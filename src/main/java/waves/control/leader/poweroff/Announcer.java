package waves.control.leader.poweroff;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Fleet;
import waves.control.ledger.FurtherHalls;
import waves.control.ledger.Inbound;
import waves.control.ledger.Ledger;
import waves.control.ledger.PowerOff;
import waves.control.ledger.SafeRacks;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.inventory.HallRack;
import waves.control.proto.Entry;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Findings;
import waves.control.proto.Outcome;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.cost.Impediments;
import waves.planner.work.Obstacle;
import waves.site.Host;

/**
 * Logs the events that only a leader can know: which VMs are blocked, which racks are safe, and
 * what is in trouble. The ledger has what was announced, so a new leader adds only the differences.
 */
public final class Announcer {
  private static final double EVERY_S = 1;

  /**
   * A new leader has yet to hear its agents, and a new plan to be made. Neither is news for this
   * long.
   */
  private static final double PATIENCE_S = 10;

  /** How often a host that was declared off is dialled though nobody reads. */
  private static final double PROBE_EVERY_S = 5;

  /** Keeps an entry short enough not to hold up a commit. */
  private static final int MOST_EVENTS = 100;

  private static final int MOST_CHARS = 600;

  private record Request(long number, double atS, boolean withUsers) {}

  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final AgentRegistry registry;
  private final RackCheck check;
  private final TroubleWatch troubles;
  private final double electedAtS;
  private final Set<HallRack> racksToJudge = new TreeSet<>();
  private final Map<String, Double> unblockedSinceS = new HashMap<>();

  /** By rack that seems safe, the request for the listings that are to bear that out. */
  private final Map<HallRack, Request> requests = new HashMap<>();

  private Map<String, Evidence> judgedEvidence = Map.of();
  private @Nullable Request latest;
  private long judgedRevision = -1;
  private Inbound judgedInbound = Inbound.NONE;
  private double probeAtS;
  private double dueAtS;
  private boolean submitted;

  public Announcer(
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      RackCheck check,
      double nowS) {
    this.check = check;
    this.ledger = ledger;
    this.outbox = outbox;
    this.registry = registry;
    troubles = new TroubleWatch(ledger, registry, nowS);
    electedAtS = nowS;
    dueAtS = nowS;
    probeAtS = nowS;
  }

  public void tick(Dispatcher dispatcher, long epochMs, double nowS) {
    if (submitted || nowS < dueAtS) {
      return;
    }
    Findings.Builder findings = Findings.newBuilder();
    findRacks(findings, nowS);
    Outlook outlook = dispatcher.outlook(nowS);
    findBlocks(findings, blocked(outlook), nowS);
    dueAtS = isFull(findings) ? nowS : nowS + EVERY_S;
    findings.addAllEvents(troubles.news(outlook, nowS)).addAllSilent(troubles.newlyUnwatched());
    // The ledger learns the time only from an entry, and an idle cluster writes none.
    if (findings.getEventsCount() + findings.getSilentCount() > 0
        || ledger.fleet().hasSpentWait(epochMs)
        || !ledger.fleet().hostDrains().dueToStart(epochMs).isEmpty()) {
      submitted = true;
      outbox.submit(Entry.newBuilder().setFindings(findings), (_, _) -> submitted = false);
    }
  }

  private static boolean isFull(Findings.Builder findings) {
    return findings.getEventsCount() >= MOST_EVENTS;
  }

  private void findRacks(Findings.Builder findings, double nowS) {
    Fleet fleet = ledger.fleet();
    if (nowS >= probeAtS) {
      probeAtS = nowS + PROBE_EVERY_S;
      check.probe();
    }
    EvidenceRound witnesses = check.witnesses(RackCheck.ANY_LISTING);
    Map<Long, EvidenceRound> rounds = new HashMap<>();
    SafeRacks racks = witnesses.racks;
    Map<String, Evidence> evidence = witnesses.ofHosts();
    if (judgedRevision != ledger.revision()
        || !judgedInbound.equals(racks.inbound())
        || !judgedEvidence.equals(evidence)) {
      judgedEvidence = evidence;
      judgedRevision = ledger.revision();
      judgedInbound = racks.inbound();
      racksToJudge.addAll(fleet.racksToPowerOff());
    }
    for (String name : registry.takeChangedForRacks()) {
      if (fleet.findHost(name) instanceof Host host && fleet.isToPowerOff(host.hall())) {
        racksToJudge.add(HallRack.of(host));
      }
    }
    // A rack is judged until the ledger agrees, since it may refuse what is found here.
    for (var left = racksToJudge.iterator(); left.hasNext() && !isFull(findings); ) {
      HallRack rack = left.next();
      PowerOff.Verdict objection = racks.objection(rack, witnesses::forRack);
      if ((objection == null) == ledger.events().isSafe(rack)) {
        left.remove();
      } else if (objection == null) {
        if (isBorneOut(rack, rounds, nowS)) {
          findings
              .addEventsBuilder()
              .setKind(Kind.RACK_SAFE)
              .setHall(rack.hall())
              .setRack(rack.rack())
              .setReason(caveat(rack));
        }
      } else if (objection.state() != PowerOff.State.UNKNOWN || nowS > electedAtS + PATIENCE_S) {
        findings
            .addEventsBuilder()
            .setKind(Kind.RACK_UNSAFE)
            .setHall(rack.hall())
            .setRack(rack.rack())
            .setReason(String.valueOf(objection.reason()));
      }
    }
  }

  private String caveat(HallRack rack) {
    List<String> off = new ArrayList<>();
    List<String> shutOff = new ArrayList<>();
    for (Host host : ledger.fleet().files().hostsOf(rack)) {
      String name = host.name();
      if (ledger.agent(name).getOff()) {
        off.add(name);
      }
      new ShutOffDefinitions(ledger)
          .staying(name, registry.currentListing(name))
          .forEach(vm -> shutOff.add(vm + " on " + name));
    }
    ledger.fleet().files().hostsOf(rack).stream()
        .limit(1)
        .map(check.offOutsiders())
        .forEach(off::addAll);
    List<String> caveats = new ArrayList<>();
    if (!off.isEmpty()) {
      caveats.add(PowerOff.onWord(off));
    }
    if (!shutOff.isEmpty()) {
      caveats.add(
          Ascii.truncate("shut off there: " + String.join(", ", shutOff), MOST_CHARS, "..."));
    }
    return String.join("; ", caveats);
  }

  /** Whether its hosts have just listed their guests. If not, they are asked to. */
  private boolean isBorneOut(HallRack rack, Map<Long, EvidenceRound> rounds, double nowS) {
    Request request = requests.get(rack);
    if (request != null && nowS <= request.atS() + EVERY_S + check.patienceS(request.withUsers())) {
      EvidenceRound fresh = rounds.computeIfAbsent(request.number(), check::witnesses);
      return fresh.racks.objection(rack, fresh::forRack) == null;
    }
    if (latest == null || latest.atS() < nowS) {
      latest = new Request(registry.nextRequest(), nowS, check.needsUsers());
      if (latest.withUsers()) {
        check.askUsers(latest.number());
      }
    }
    requests.put(rack, latest);
    check.ask(rack, latest.number());
    return false;
  }

  /** As status has it: a guest's own trouble outranks the plan's, unless the guest is on trial. */
  private Map<String, Obstacle> blocked(Outlook outlook) {
    Map<String, Obstacle> blocked =
        new TreeMap<>(ledger.fleet().withWaitingMates(outlook.blocked()));
    blocked.putAll(ledger.fleet().blockedByMates());
    Impediments impediments = registry.impediments.current();
    for (String vm : impediments.guests().keySet()) {
      if (impediments.holding(vm) instanceof Obstacle own
          && ledger.attempts().ofVm(vm).stream()
              .noneMatch(one -> one.getOutcome() == Outcome.UNDECIDED)) {
        blocked.put(vm, own);
      }
    }
    blocked.keySet().removeIf(vm -> !ledger.fleet().isToMove(vm));
    FurtherHalls.leftApart(ledger.fleet()).forEach(blocked::putIfAbsent);
    return blocked;
  }

  private void findBlocks(Findings.Builder findings, Map<String, Obstacle> blocked, double nowS) {
    Set<String> announced = ledger.events().blocked();
    blocked.forEach((vm, obstacle) -> {
      if (!announced.contains(vm) && !isFull(findings)) {
        findings.addEventsBuilder().setKind(Kind.BLOCKED).setVm(vm).setReason(obstacle.words());
      }
    });
    unblockedSinceS.keySet().removeIf(vm -> blocked.containsKey(vm) || !announced.contains(vm));
    for (String vm : announced) {
      if (!blocked.containsKey(vm)
          && nowS > unblockedSinceS.computeIfAbsent(vm, _ -> nowS) + PATIENCE_S
          && !isFull(findings)) {
        findings.addEventsBuilder().setKind(Kind.UNBLOCKED).setVm(vm);
      }
    }
  }
}
