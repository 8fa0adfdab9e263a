package waves.audit;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multimaps;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;
import waves.site.Site;

/** The declared groups, as the site began and as the operator's files changed them. */
final class Groups {
  /** It came into force between these times, and lasts until the next one does. */
  record Grouping(
      double sentS,
      double answeredS,
      Map<String, String> byVm,
      ImmutableListMultimap<String, String> members) {
    Grouping(double sentS, double answeredS, Map<String, String> byVm) {
      this(sentS, answeredS, byVm, Multimaps.index(byVm.keySet(), vm -> byVm.getOrDefault(vm, "")));
    }

    /** The VM with the rest of its group, if it has one. */
    List<String> unitOf(String vm) {
      String group = byVm.getOrDefault(vm, "");
      return group.isEmpty() ? List.of(vm) : members.get(group);
    }
  }

  final List<Grouping> groupings = new ArrayList<>();

  Groups(Site site, List<Request> requests, EvidenceGaps gaps) {
    Map<String, String> groups = new LinkedHashMap<>();
    site.vms().forEach(vm -> groups.put(vm.name(), vm.affinityGroup()));
    double longAgoS = Double.NEGATIVE_INFINITY;
    groupings.add(new Grouping(longAgoS, longAgoS, new LinkedHashMap<>(groups)));
    for (Request request : requests) {
      if (request.action() == Action.REGROUP && request.outcome() == Outcome.UNANSWERED) {
        gaps.addClients("no client knows whether the groups were changed");
      } else if (request.action() == Action.REGROUP && request.outcome() != Outcome.REFUSED) {
        groups.put(request.names().getLast(), request.names().getFirst());
        if (groupings.getLast().sentS == request.sentS()) {
          groupings.removeLast();
        }
        groupings.add(new Grouping(request.sentS(), request.atS(), new LinkedHashMap<>(groups)));
      }
    }
  }

  /** Those that moved as one with the VM at some time in this span, perhaps. It is among them. */
  Set<String> possibleUnit(String vm, double fromS, double toS) {
    Set<String> unit = new LinkedHashSet<>();
    during(fromS, toS).forEach(grouping -> unit.addAll(grouping.unitOf(vm)));
    return unit;
  }

  /** The same with their mates in turn, since a VM takes its request along into a new group. */
  Set<String> linked(String vm, double fromS, double toS) {
    SuccessorsFunction<String> mates = one -> possibleUnit(one, fromS, toS);
    return ImmutableSet.copyOf(Traverser.forGraph(mates).breadthFirst(vm));
  }

  /** Those that surely moved as one with it throughout. */
  Set<String> sureUnit(String vm, double fromS, double toS) {
    Set<String> unit = possibleUnit(vm, fromS, toS);
    during(fromS, toS).forEach(grouping -> unit.retainAll(grouping.unitOf(vm)));
    return unit;
  }

  /** The groups that the VM may have had in this span. */
  List<String> of(String vm, double fromS, double toS) {
    return during(fromS, toS).stream()
        .map(grouping -> grouping.byVm.getOrDefault(vm, ""))
        .filter(group -> !group.isEmpty())
        .toList();
  }

  /** Every group's name. */
  List<String> names() {
    return groupings.stream()
        .flatMap(grouping -> grouping.members.keySet().stream())
        .filter(group -> !group.isEmpty())
        .distinct()
        .toList();
  }

  private List<Grouping> during(double fromS, double toS) {
    List<Grouping> possible = new ArrayList<>();
    for (int i = 0; i < groupings.size(); i++) {
      if (groupings.get(i).sentS <= toS
          && (i + 1 == groupings.size() || groupings.get(i + 1).answeredS >= fromS)) {
        possible.add(groupings.get(i));
      }
    }
    return possible;
  }
}
