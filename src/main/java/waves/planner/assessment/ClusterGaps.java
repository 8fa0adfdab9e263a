package waves.planner.assessment;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import waves.planner.Plan;
import waves.planner.cost.Backlog;
import waves.planner.work.Unit;
import waves.site.Shell;
import waves.site.Vm;

/**
 * What a cluster should know about its hosts and guests, and does not.
 *
 * @param silent the hosts whose agent has connected before, and whose agent or hypervisor does not
 *     answer now
 * @param unjoined the hosts whose agent has never connected
 * @param measures whether guests' writes could have been measured. From files alone they cannot
 */
public record ClusterGaps(Set<String> silent, Set<String> unjoined, boolean measures) {
  /** For a plan from files alone, which takes the files at their word. */
  public static final ClusterGaps NONE = new ClusterGaps(Set.of(), Set.of(), false);

  /**
   * The hosts that the plan needs and the cluster cannot hear. The evacuation sends no VM to such a
   * host, so a destination matters only if the hall does not fit without it.
   *
   * @param fitsWithout plans again with these destinations closed
   */
  List<Unknown> ofHosts(Plan plan, Predicate<Set<String>> fitsWithout) {
    List<Unknown> unknowns = new ArrayList<>();
    SortedSet<String> lost = needed(plan, silent, () -> fitsWithout.test(silent));
    if (!lost.isEmpty()) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.SILENT_HOSTS,
              "the evacuation needs %s, whose agent or hypervisor does not answer; start it again, or if the host is powered off run: %s"
                  .formatted(
                      Unknown.some(lost),
                      Shell.option("waves resolve --host-off", lost.getFirst()))));
    }
    SortedSet<String> absent =
        needed(plan, unjoined, () -> fitsWithout.test(Sets.union(silent, unjoined)));
    if (!absent.isEmpty()) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.UNJOINED_HOSTS,
              "the evacuation needs %s, whose agent has never connected; start it, or see: waves join --help"
                  .formatted(Unknown.some(absent))));
    }
    return unknowns;
  }

  private static SortedSet<String> needed(
      Plan plan, Set<String> unheard, BooleanSupplier othersSuffice) {
    SortedSet<String> sources = new TreeSet<>();
    SortedSet<String> destinations = new TreeSet<>();
    for (Unit unit : unheard.isEmpty() ? List.<Unit>of() : plan.units()) {
      for (Vm vm : unit.vms()) {
        if (unheard.contains(vm.host())) {
          sources.add(vm.host());
        }
        if (plan.destinations().get(vm.name()) instanceof String to && unheard.contains(to)) {
          destinations.add(to);
        }
      }
    }
    return !sources.isEmpty() || destinations.isEmpty() || othersSuffice.getAsBoolean()
        ? sources
        : destinations;
  }

  /**
   * The writes that the plan had to guess, where a wrong guess could change its answer.
   *
   * @param decisive the unmeasured guests, if the deadline is missed should they write heavily
   */
  List<Unknown> ofWrites(Backlog backlog, List<Vm> moving, List<Vm> decisive) {
    List<Unknown> unknowns = new ArrayList<>();
    if (measures && !decisive.isEmpty()) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.UNMEASURED_MEMORY,
              "the memory writes of %s are not measured, and heavy ones would miss the deadline; run: waves survey SITE"
                  .formatted(Unknown.some(Lists.transform(decisive, Vm::name)))));
    }
    List<String> writers =
        moving.stream()
            .filter(vm -> vm.disks().writeBytesPerS() == null)
            .map(Vm::name)
            .filter(backlog.disks()::containsKey)
            .toList();
    if (measures && !writers.isEmpty()) {
      unknowns.add(
          new Unknown(
              Unknown.Kind.UNMEASURED_DISKS,
              "the disks of %s have to move, and their writes are not measured; state disk_write_mb_s in vms.csv, or with upgraded agents run: waves survey SITE"
                  .formatted(Unknown.some(writers))));
    }
    return unknowns;
  }
}
