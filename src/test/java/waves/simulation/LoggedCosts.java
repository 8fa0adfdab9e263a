package waves.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory;
import waves.audit.RunEvidence;
import waves.control.ledger.Archive;
import waves.control.ledger.Journeys;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Journey;
import waves.control.proto.Request;

/** Holds the pauses and throttles in the log against what the hypervisors saw. */
final class LoggedCosts {
  private static final double PAUSE_SLACK_S = 0.05;
  private static final double THROTTLE_SLACK_S = 0.25;

  /** A clock may drift by this much. */
  private static final double SHARE = 0.11;

  /**
   * One VM's figure in one report. The truth is a range, since an attempt that began for one
   * request and ended for another may count for either.
   *
   * @param bound whether the report gives it only as a lower bound
   */
  record Figure(
      String report,
      String vm,
      String what,
      double loggedS,
      boolean bound,
      double leastS,
      double mostS,
      double slackS) {
    boolean off() {
      return loggedS > mostS + Math.max(slackS, SHARE * mostS)
          || (!bound && loggedS < leastS - Math.max(slackS, SHARE * leastS));
    }
  }

  /** By VM, its attempts' ids by when their copies began. */
  private final Map<String, NavigableMap<Double, Long>> began = new HashMap<>();

  /** The requests that an attempt served at some time. */
  private record Version(List<Long> drains, boolean drainsOnly, int earlierEvacuations) {}

  private final SetMultimap<Long, Version> versions = HashMultimap.create();

  /** Notes from now on which requests each attempt serves, which only the log can tell. */
  LoggedCosts(Simulation simulation) {
    simulation.halls.copyWatcher =
        attempt ->
            began
                .computeIfAbsent(attempt.getVm(), _ -> new TreeMap<>())
                .put(simulation.scene.nowS(), attempt.getId());
    simulation.halls.entryWatcher = this::applied;
  }

  private void applied(Entry entry, Ledger ledger) {
    if (entry.hasAdmit() || entry.hasCommit() || entry.hasCommand()) {
      int earlier = ledger.settings().getEarlierEvacuations();
      for (Attempt attempt : ledger.attempts().all()) {
        versions.put(
            attempt.getId(),
            new Version(attempt.getDrainsList(), attempt.getDrainsOnly(), earlier));
      }
    }
  }

  /** Those of each evacuation's report, and of each drain's. */
  List<Figure> of(Ledger ledger, RunEvidence run) {
    List<Figure> figures = new ArrayList<>();
    for (Ledger night :
        Iterables.concat(
            Lists.transform(ledger.archive().records(), Archive::open), List.of(ledger))) {
      int earlier = night.settings().getEarlierEvacuations();
      for (GuestHistory guest : run.guests()) {
        Journey logged =
            night.fleet().find(guest.vm().name()) instanceof VmState vm ? vm.journey() : null;
        figures.addAll(
            of(
                "evacuation " + (earlier + 1),
                guest,
                logged,
                one -> one.earlierEvacuations == earlier && !one.drainsOnly));
      }
    }
    for (Request drain : ledger.fleet().hostDrains().all()) {
      long id = drain.getId();
      for (GuestHistory guest : run.guests()) {
        Journey logged =
            ledger.fleet().find(guest.vm().name()) instanceof VmState vm
                ? Journeys.of(vm, id)
                : null;
        figures.addAll(of(drain.getName(), guest, logged, one -> one.drains.contains(id)));
      }
    }
    figures.removeIf(figure -> figure.loggedS() == 0 && figure.leastS() == 0);
    return figures;
  }

  private List<Figure> of(
      String report, GuestHistory guest, @Nullable Journey row, Predicate<Version> serves) {
    Journey logged = requireNonNullElse(row, Journey.getDefaultInstance());
    String vm = guest.vm().name();
    DoublePredicate surely = atS -> versionsAt(vm, atS).stream().allMatch(serves);
    DoublePredicate perhaps = atS -> versionsAt(vm, atS).stream().anyMatch(serves);
    return List.of(
        new Figure(
            report,
            vm,
            "pauses",
            logged.getPauseS(),
            logged.getPauseUnknown(),
            pauseS(guest, surely),
            pauseS(guest, perhaps),
            PAUSE_SLACK_S),
        new Figure(
            report,
            vm,
            "throttles",
            logged.getThrottleS(),
            logged.getCopyUndercounted(),
            guest.throttleS(surely),
            guest.throttleS(perhaps),
            THROTTLE_SLACK_S));
  }

  private Set<Version> versionsAt(String vm, double atS) {
    return versions.get(requireNonNull(requireNonNull(began.get(vm)).floorEntry(atS)).getValue());
  }

  private static double pauseS(GuestHistory guest, DoublePredicate stopS) {
    return guest.pauses().stream()
        .filter(pause -> stopS.test(pause.stopS()))
        .mapToDouble(GuestHistory.Pause::downtimeS)
        .max()
        .orElse(0);
  }
}
