package waves.control.leader.poweroff;

import static waves.site.Problems.quote;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import waves.control.leader.agents.AgentRegistry;
import waves.control.ledger.Ledger;
import waves.control.ledger.history.EventHistory;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.EventRecord;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.EventRecord.Trouble;
import waves.planner.api.Outlook;
import waves.site.Host;

/**
 * Finds the troubles that have begun or ended since they were last announced. The ledger has those
 * that stand, so a new leader repeats none. The operator's pause is announced by its command.
 */
final class TroubleWatch {
  /**
   * An agent that restarts, a new leader's roll call and a new plan each take a few seconds. A
   * silence or a stall is no news until it has lasted this long.
   */
  private static final double PATIENCE_S = 10;

  /** A hall that loses its power is announced over several entries, each of them short. */
  private static final int MOST_EVENTS = 50;

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final double electedAtS;
  private final Set<String> silent = new TreeSet<>();

  /** By the key of each present trouble, when this leader first saw it. */
  private final Map<String, Double> sinceS = new HashMap<>();

  private List<Host> hosts = List.of();

  TroubleWatch(Ledger ledger, AgentRegistry registry, double electedAtS) {
    this.ledger = ledger;
    this.registry = registry;
    this.electedAtS = electedAtS;
  }

  /** The events that would bring the announced troubles up to date, the worst first. */
  List<EventRecord> news(Outlook outlook, double nowS) {
    Map<String, EventRecord> present = new LinkedHashMap<>();
    present(outlook).forEach(event -> present.put(EventHistory.troubleKey(event), event));
    sinceS.keySet().retainAll(present.keySet());
    List<EventRecord> news = new ArrayList<>();
    present.forEach((key, event) -> {
      double lastedS = nowS - sinceS.computeIfAbsent(key, _ -> nowS);
      boolean certain =
          event.getTrouble() == Trouble.RUNS_TWICE || event.getTrouble() == Trouble.LOST;
      if (!ledger.events().hasTrouble(event) && (certain || lastedS >= PATIENCE_S)) {
        news.add(event);
      }
    });
    for (EventRecord told : ledger.events().troubles()) {
      if (!present.containsKey(EventHistory.troubleKey(told))
          && wouldSee(told.getTrouble(), nowS)) {
        news.add(told.toBuilder().setKind(Kind.TROUBLE_OVER).clearReason().build());
      }
    }
    return news.subList(0, Math.min(MOST_EVENTS, news.size()));
  }

  /**
   * The silent hosts whose guests the log still takes for watched, as of the last {@link #news}.
   * That has no patience, since an owner can start and stop a guest in seconds.
   */
  List<String> newlyUnwatched() {
    return silent.stream()
        .filter(host -> !registry.awaits(host))
        .filter(host -> {
          AgentState agent = ledger.agent(host);
          return agent.getIncarnation() > 0
              && !agent.getUnwatched()
              && (agent.getShutOffCount() + agent.getLeftoversCount() > 0
                  || !ledger.fleet().residents(host).isEmpty());
        })
        .limit(MOST_EVENTS)
        .toList();
  }

  /** Whether this leader would know of such a trouble by now, if it had not ended. */
  private boolean wouldSee(Trouble trouble, double nowS) {
    return switch (trouble) {
      case LOST, SILENT_HOST -> true;
      case RUNS_TWICE, STALLED -> nowS > electedAtS + PATIENCE_S;
      case PAUSED, NO_TROUBLE, UNRECOGNIZED -> false;
    };
  }

  private List<EventRecord> present(Outlook outlook) {
    List<EventRecord> events = new ArrayList<>();
    registry
        .secondCopies
        .confirmed()
        .forEach((vm, other) ->
            events.add(
                trouble(Trouble.RUNS_TWICE, "it also runs on host " + quote(other))
                    .setVm(vm)
                    .build()));
    for (VmState vm : ledger.fleet().get(ledger.fleet().lost())) {
      String why = "it ended with host %s, or around a move".formatted(quote(vm.host().name()));
      events.add(trouble(Trouble.LOST, why).setVm(vm.name()).build());
    }
    if (outlook.isStalled() && ledger.fleet().hasWork() && !ledger.controls().paused()) {
      events.add(trouble(Trouble.STALLED, outlook.warnings().getLast()).build());
    }
    followHosts();
    for (String host : silent) {
      events.add(trouble(Trouble.SILENT_HOST, "its agent does not answer").setHost(host).build());
    }
    return events;
  }

  /** Looks at every host only when the inventory has changed. */
  @SuppressWarnings("ReferenceEquality")
  private void followHosts() {
    Set<String> changed = new HashSet<>(silent);
    changed.addAll(registry.takeChangedForTroubles());
    if (hosts != ledger.fleet().site().hosts()) {
      hosts = ledger.fleet().site().hosts();
      hosts.stream()
          .map(Host::name)
          .filter(name -> !registry.reachable(name))
          .forEach(changed::add);
    }
    silent.clear();
    for (String host : changed) {
      if (!registry.reachable(host)
          && ledger.fleet().findHost(host) != null
          && !ledger.agent(host).getOff()) {
        silent.add(host);
      }
    }
  }

  private static EventRecord.Builder trouble(Trouble trouble, String reason) {
    return EventRecord.newBuilder().setKind(Kind.TROUBLE).setTrouble(trouble).setReason(reason);
  }
}
