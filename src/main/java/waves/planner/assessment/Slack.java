package waves.planner.assessment;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import waves.planner.Forecast;
import waves.planner.Plan;
import waves.planner.work.DiskMove;
import waves.planner.work.Unit;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Site;
import waves.site.Times;
import waves.site.Vm;

/**
 * Finds the windows and deadlines that a plan keeps with less slack than its forecast is known to
 * be off by. The evacuation plans again as it measures, and orders its moves second by second, so
 * some kinds of hall run later than {@link Forecast#doubtS} allows. The sizes of those errors are
 * from simulated evacuations: see journal/not-known.md.
 */
public final class Slack {
  /** A copy that is repeated, or sent to a slow host, takes this many times its bare time. */
  private static final double RESEND_TIMES = 1.25;

  /** A staged group can delay another unit by this share of its own time. */
  private static final double STAGED_DELAY = 0.5;

  /** Chatter that takes more than this share of the links' room makes the order of moves matter. */
  private static final double HEAVY_CHATTER = 0.05;

  /** A group's disk mirrors may take this many times the rate at which its guests write. */
  private static final double DISK_WRITE_TIMES = 1.3;

  /** Below this share of their path, {@link Forecast#doubtS} covers a group's disk writes. */
  private static final double HEAVY_DISK_WRITES = 0.5;

  /** One way in which an evacuation can outlast its forecast, and by how much. */
  private record Delay(double byS, String cause) {}

  private final Plan plan;
  private final Forecast forecast;
  private final Site site;

  public Slack(Plan plan) {
    this.plan = plan;
    forecast = plan.forecast();
    site = plan.backlog().site();
  }

  /** The least deadline that no known error of the forecast would miss. It may be infinite. */
  public double safeDeadlineS() {
    return forecast.neededS() + longestDelay().byS;
  }

  /** For a plan that fits this deadline and keeps its windows. */
  public List<Unknown> unknowns(double deadlineS) {
    List<Unknown> unknowns = new ArrayList<>();
    Delay delay = longestDelay();
    double safeS = forecast.neededS() + delay.byS;
    if (Double.isInfinite(safeS)) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.NARROW_SLACK,
              "the evacuation may never end, since %s; give it a faster path, or fewer writes"
                  .formatted(delay.cause)));
    } else if (safeS > deadlineS) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.NARROW_SLACK,
              "the deadline may be missed, since %s; allow %s in all"
                  .formatted(delay.cause, Times.words(Math.ceil(safeS)))));
    }
    Map<String, Double> lacksS = narrowWindows();
    if (!lacksS.isEmpty()) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.NARROW_SLACK,
              "the window of %s may be missed, if a staged group or an earlier window runs late; put not_after %s later in vms.csv"
                  .formatted(
                      Unknown.some(lacksS.keySet()),
                      Times.words(Math.ceil(Collections.max(lacksS.values()))))));
    }
    return unknowns;
  }

  private Delay longestDelay() {
    boolean windows = plan.units().stream().anyMatch(unit -> Double.isFinite(unit.closesS()));
    List<Delay> delays = new ArrayList<>(List.of(ofChatter(), ofSlowDestination()));
    for (Unit unit : plan.units()) {
      // Measured writes can make a staged group look able to commit at once, until it has tried.
      // A group that is parked for another's window loses what it had caught up.
      if (!unit.split() && (unit.staged() || (windows && unit.vms().size() > 1))) {
        delays.add(
            new Delay(
                RESEND_TIMES * unit.timeS(),
                "group %s may have to be copied twice".formatted(unit.name())));
      }
      if (unit.vms().size() > 1 && !unit.staged() && !unit.halls().isLocal()) {
        delays.add(ofDiskWrites(unit));
      }
    }
    return Collections.max(delays, Comparator.comparingDouble(Delay::byS));
  }

  private Delay ofChatter() {
    double roomBytes = plan.room().together(plan.choices()) * forecast.timeS();
    return new Delay(
        forecast.chatterBytes() > HEAVY_CHATTER * roomBytes ? forecast.doubtS() : 0,
        "traffic between VMs takes much of the links' room, and depends on the order of the moves");
  }

  /** A later plan may send one more large VM to a slow host, once the fast ones are full. */
  private Delay ofSlowDestination() {
    Set<String> halls = plan.choices().stream().map(HallPair::to).collect(toSet());
    List<Host> hosts =
        site.hosts().stream()
            .filter(host -> halls.contains(host.hall()) && plan.backlog().takesVms(host.name()))
            .sorted(Comparator.comparingDouble(Host::migrationBytesPerS))
            .toList();
    double usualBytesPerS =
        Math.min(site.limits().streamBytesPerS(), plan.room().together(plan.choices()));
    if (hosts.isEmpty()
        || hosts.getFirst().migrationBytesPerS()
            >= Math.min(usualBytesPerS, hosts.getLast().migrationBytesPerS())) {
      return new Delay(0, "");
    }
    Host slowest = hosts.getFirst();
    long largestBytes =
        plan.units().stream()
            .flatMap(unit -> unit.vms().stream())
            .mapToLong(Vm::memoryBytes)
            .filter(bytes -> bytes <= slowest.memoryBytes())
            .max()
            .orElse(0);
    return new Delay(
        RESEND_TIMES * (double) largestBytes / slowest.migrationBytesPerS(),
        "one more large VM may be sent to the slow host " + slowest.name());
  }

  /** A group is copied on what its disk writes leave of the path, so a small error is magnified. */
  private Delay ofDiskWrites(Unit group) {
    double bytesPerS = 0;
    for (Vm vm : group.vms()) {
      if (plan.backlog().disks().get(vm.name()) instanceof DiskMove disks
          && vm.disks().writeBytesPerS() instanceof Double rate) {
        bytesPerS += rate * disks.packed() / site.payloadShare();
      }
    }
    double load = bytesPerS / plan.room().between(group.halls());
    double worstLoad = DISK_WRITE_TIMES * load;
    double stretch = worstLoad < 1 ? (1 - load) / (1 - worstLoad) : Double.POSITIVE_INFINITY;
    return new Delay(
        load > HEAVY_DISK_WRITES ? (stretch - 1) * forecast.timeS() : 0,
        "the disk writes of group %s take %.0f%% of its path".formatted(group.name(), 100 * load));
  }

  /**
   * By unit, how much slack its window lacks. Staged groups and windows that close sooner are
   * served first, so a unit is late by as much as they are.
   */
  private Map<String, Double> narrowWindows() {
    List<Unit> staged = plan.units().stream().filter(Unit::staged).toList();
    List<Unit> byClose =
        plan.units().stream()
            .filter(unit -> Double.isFinite(unit.closesS()) && !unit.split())
            .sorted(Comparator.comparingDouble(Unit::closesS))
            .toList();
    double streams =
        Math.max(1, plan.units().stream().mapToDouble(Unit::timeS).sum() / forecast.timeS());
    NavigableMap<Double, Double> workUntilS = new TreeMap<>(Map.of(Double.NEGATIVE_INFINITY, 0.0));
    byClose.forEach(unit ->
        workUntilS.put(unit.closesS(), workUntilS.lastEntry().getValue() + unit.timeS() / streams));
    Map<String, Double> lacksS = new LinkedHashMap<>();
    for (Unit unit : byClose) {
      double delayS =
          workUntilS.lowerEntry(unit.closesS()).getValue()
              - workUntilS.floorEntry(unit.startS()).getValue();
      for (Unit group : staged) {
        if (!group.name().equals(unit.name())
            && group.startS() < (unit.staged() ? unit.startS() : unit.closesS())
            && group.endS() + (unit.staged() ? group.timeS() : 0) > unit.startS()) {
          delayS = Math.max(delayS, STAGED_DELAY * group.timeS());
        }
      }
      // A window binds only the first commit of a staged group.
      double slackS = unit.closesS() - (unit.staged() ? unit.startS() : unit.endS());
      double lackS = Math.min(delayS, forecast.doubtS()) - slackS;
      if (delayS > 0 && lackS > 0) {
        lacksS.put(unit.name(), lackS);
      }
    }
    return lacksS;
  }
}
