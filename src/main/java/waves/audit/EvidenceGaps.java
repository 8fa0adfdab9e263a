package waves.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;

/** Which records are missing or cut short, and what kind of evidence went with them. */
final class EvidenceGaps {
  enum Kind {
    GUESTS,
    LINKS,
    CLIENTS
  }

  private record Gap(String text, Set<Kind> kinds) {}

  private final List<Gap> gaps = new ArrayList<>();

  EvidenceGaps(
      List<List<Event>> records,
      List<Event.Run> runs,
      List<Event.FaultBegan> faults,
      List<Event.Unwitnessed> commands) {
    List<String> killed = new ArrayList<>();
    faults.forEach(fault -> killed.addAll(fault.killedWitnesses()));
    Set<String> opened = new HashSet<>();
    for (List<Event> record : records) {
      if (record.isEmpty() || !(record.getFirst() instanceof Event.Opened first)) {
        add("a record has no opening line", List.of());
        continue;
      }
      String witness = first.witness();
      opened.add(witness);
      if (first.version() != EvidenceFiles.VERSION) {
        add("the record of " + witness + " has the unknown version " + first.version(), List.of());
      } else if (record.getLast() instanceof Event.Closed last) {
        if (last.events() != record.size() - 2) {
          add("the record of " + witness + " has lost or gained lines", record);
        }
      } else if (!killed.remove(witness)) {
        add("the record of " + witness + " is cut short", record);
      }
    }
    for (Event.Unwitnessed command : commands) {
      Set<Kind> kinds = EnumSet.of(Kind.CLIENTS);
      if (command.mayBe().contains(Event.Action.BUDGET)) {
        kinds.add(Kind.LINKS);
      }
      if (command.mayBe().contains(Event.Action.MAX_DOWNTIME)) {
        kinds.add(Kind.GUESTS);
      }
      gaps.add(new Gap("no client recorded the command `" + command.command() + "`", kinds));
    }
    if (runs.isEmpty()) {
      add("nothing says which witnesses took part", List.of());
    }
    runs.stream()
        .flatMap(run -> run.witnesses().stream())
        .filter(witness -> !opened.contains(witness))
        .forEach(witness -> add(witness + " left no record", List.of()));
  }

  void addClients(String text) {
    gaps.add(new Gap(text, EnumSet.of(Kind.CLIENTS)));
  }

  /** What is missing of these kinds of evidence. */
  List<String> in(Kind first, Kind... others) {
    Set<Kind> needed = EnumSet.of(first, others);
    return gaps.stream()
        .filter(gap -> !Collections.disjoint(gap.kinds(), needed))
        .map(Gap::text)
        .toList();
  }

  /** What is left of a record tells its kind. With nothing left, anything may be missing. */
  private void add(String text, List<Event> remains) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    for (Event event : remains) {
      switch (event) {
        case Event.Running _ -> kinds.add(Kind.GUESTS);
        case Event.LinkLoad _ -> kinds.add(Kind.LINKS);
        case Event.Request _, Event.StatusRead _, Event.RacksRead _ -> kinds.add(Kind.CLIENTS);
        case Event.Run _ -> kinds.addAll(EnumSet.allOf(Kind.class));
        default -> {}
      }
    }
    gaps.add(new Gap(text, kinds.isEmpty() ? EnumSet.allOf(Kind.class) : kinds));
  }
}
