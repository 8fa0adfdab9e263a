package waves.planner.cost;

import static java.util.Objects.requireNonNullElse;
import static waves.planner.work.Blocked.Cause.CANNOT_MOVE_LIVE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.work.Blocked;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * What the hypervisors have shown to be impossible as things stand. It never changes, so any thread
 * may read it.
 *
 * @param guests by VM, why it cannot move live, whether or not it has been asked to
 * @param hosts by host, why guests are not sent there
 * @param refusals by VM, the hosts that have said that they cannot take it
 * @param exclusives what keeps guests from sharing a host
 */
public record Impediments(
    Map<String, Impediment> guests,
    Map<String, Impediment> hosts,
    Map<String, Refusal> refusals,
    Exclusives exclusives) {
  public static final Impediments NONE = new Impediments(Map.of(), Map.of());

  public Impediments(Map<String, Impediment> guests, Map<String, Impediment> hosts) {
    this(guests, hosts, Map.of(), Exclusives.NONE);
  }

  /**
   * Hosts that lack something that a VM needs.
   *
   * @param need for people, as in "bridge br7"
   */
  public record Refusal(String need, Set<String> hosts) {
    public Refusal and(Refusal other) {
      return hosts.containsAll(other.hosts)
          ? this
          : new Refusal(need + " and " + other.need, Set.copyOf(Sets.union(hosts, other.hosts)));
    }
  }

  /**
   * The site with a label for each set of hosts that refuse some VM. Those VMs need it, and all
   * other hosts have it, so that the plan follows a refusal as it does the operator's own rules.
   */
  public static Site labelled(Site site, Map<String, Refusal> refusals) {
    if (refusals.isEmpty()) {
      return site;
    }
    Map<Set<String>, String> labels = new LinkedHashMap<>();
    Multiset<String> names = HashMultiset.create();
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.replaceAll(vm -> {
      if (!(refusals.get(vm.name()) instanceof Refusal refusal)) {
        return vm;
      }
      String label =
          labels.computeIfAbsent(
              refusal.hosts,
              _ -> "[%s]%s".formatted(refusal.need, "'".repeat(names.add(refusal.need, 1))));
      VmRules rules = vm.rules();
      return vm.withRules(
          rules.withPlacement(
              Stream.concat(rules.needs().stream(), Stream.of(label)).toList(),
              rules.spreadByRack(),
              rules.softSpreadGroup()));
    });
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.replaceAll(host -> {
      List<String> offered = new ArrayList<>(host.labels());
      offered.addAll(Maps.filterKeys(labels, refusing -> !refusing.contains(host.name())).values());
      return host.withLabels(offered);
    });
    return site.withHosts(hosts).withVms(vms);
  }

  /**
   * One finding.
   *
   * @param onTrial it is given another try, and holds nothing back until that fails too
   * @param atFault false for a host that is only spared, since the fault may be its guests', and
   *     for a guest that only waits for others' checks
   */
  public record Impediment(Obstacle obstacle, boolean onTrial, boolean atFault) {
    public Impediment(Obstacle obstacle, boolean onTrial) {
      this(obstacle, onTrial, true);
    }
  }

  /** What keeps the VM from being tried, if anything does. */
  public @Nullable Obstacle holding(String vm) {
    return inForce(guests.get(vm));
  }

  /** What keeps guests from being sent to the host, if anything does. */
  public @Nullable Obstacle closing(String host) {
    return inForce(hosts.get(host));
  }

  /** The job's VMs, each with its own reason or its mate's, if any of them cannot move. */
  public List<Blocked> blocking(PlanningJob job) {
    for (PlanningJob.PlannedMove stuck : job.moves) {
      Obstacle cause = against(stuck.vm);
      if (cause != null) {
        var mates =
            new Obstacle(
                "it must move with %s of group %s, which is blocked: %s"
                    .formatted(stuck.vm.name(), job.name, cause.reason()),
                cause.fix());
        return job.vms().stream()
            .map(vm ->
                new Blocked(vm.name(), CANNOT_MOVE_LIVE, requireNonNullElse(against(vm), mates)))
            .toList();
      }
    }
    return List.of();
  }

  private @Nullable Obstacle against(Vm vm) {
    Obstacle declared = declared(vm);
    return declared != null ? declared : holding(vm.name());
  }

  /** What the inventory itself says against moving the VM live, if anything. */
  public static @Nullable Obstacle declared(Vm vm) {
    return vm.coldMoveReason() == null
        ? null
        : new Obstacle(
            "it cannot move live: %s; move it cold, or clear its cold_move_reason in vms.csv"
                .formatted(vm.coldMoveReason()),
            null);
  }

  private static @Nullable Obstacle inForce(@Nullable Impediment impediment) {
    return impediment == null || impediment.onTrial ? null : impediment.obstacle;
  }

  /** Whether {@link #labelled} made this label. */
  public static boolean isRefusal(String label) {
    return label.matches("(?s)\\[.*]'*");
  }

  /** A VM's needs for people, as in "the labels gpu arm and bridge br7". */
  public static String words(List<String> needs) {
    List<String> labels = needs.stream().filter(label -> !isRefusal(label)).toList();
    return Stream.concat(
            labels.isEmpty() ? Stream.of() : Stream.of("the labels " + String.join(" ", labels)),
            needs.stream()
                .filter(Impediments::isRefusal)
                .map(label -> label.substring(1, label.lastIndexOf(']'))))
        .collect(Collectors.joining(" and "));
  }
}
