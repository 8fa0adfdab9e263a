package waves.planner.preview;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.PlanInput;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.planner.cost.Impediments;
import waves.planner.model.PastMoves;
import waves.planner.placement.Rebalancer;
import waves.planner.preview.Preview.HallLoad;
import waves.planner.preview.Preview.PreviewedMove;
import waves.planner.preview.Preview.Unmoved;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.Host;
import waves.site.Site;
import waves.site.Target;
import waves.site.Vm;

/** Has the {@link Rebalancer} choose each hall's moves, and the planner check and time them. */
public final class RebalancePreview {
  /** So many of the first choices are made again if the planner blocks a VM, without that VM. */
  private static final int MOST_REDRAWS = 3;

  private static final int MOST_PLANS = 10;

  private final PlanInput input;
  private final PastMoves pastMoves;
  private final Set<String> usable;
  private final List<PreviewedMove> moves = new ArrayList<>();
  private final Map<String, Unmoved> blocked = new LinkedHashMap<>();
  private final List<Double> stagesS = new ArrayList<>();

  /** One hall, as the stages so far leave it. */
  private Backlog hall;

  private @Nullable HallLoad load;

  private RebalancePreview(PlanInput input, Site site, PastMoves pastMoves, Set<String> usable) {
    this.input = input;
    this.pastMoves = pastMoves;
    this.usable = usable;
    hall = input.backlog().withSite(site);
  }

  /**
   * Halls share nothing in a rebalance, so they are planned side by side.
   *
   * @param input the VMs with a goal in its backlog may be moved
   * @param usable the hosts that take part
   */
  public static Preview of(PlanInput input, PastMoves pastMoves, Set<String> usable) {
    Site site = input.backlog().site();
    Map<String, Host> hosts = Maps.uniqueIndex(site.hosts(), Host::name);
    ListMultimap<String, Vm> vms =
        Multimaps.index(site.vms(), vm -> requireNonNull(hosts.get(vm.host())).hall());
    ListMultimap<String, Host> halls = Multimaps.index(site.hosts(), Host::hall);
    List<RebalancePreview> parts =
        List.copyOf(halls.keySet()).parallelStream()
            .filter(hall ->
                halls.get(hall).stream()
                    .anyMatch(host ->
                        usable.contains(host.name()) && input.backlog().takesVms(host.name())))
            .map(hall ->
                new RebalancePreview(
                        input,
                        site.withHosts(halls.get(hall)).withVms(vms.get(hall)),
                        pastMoves,
                        usable)
                    .run())
            .toList();
    int stages = parts.stream().mapToInt(part -> part.stagesS.size()).max().orElse(0);
    double timeS =
        IntStream.range(0, stages)
            .mapToDouble(stage ->
                parts.stream()
                    .mapToDouble(part -> stage < part.stagesS.size() ? part.stagesS.get(stage) : 0)
                    .max()
                    .orElse(0))
            .sum();
    return new Preview(
        parts.stream()
            .flatMap(part -> part.moves.stream())
            .sorted(Comparator.comparingInt(PreviewedMove::turn))
            .toList(),
        parts.stream().flatMap(part -> part.blocked.values().stream()).toList(),
        Math.max(1, stages),
        Preview.finite(timeS),
        parts.stream().map(part -> requireNonNull(part.load)).toList());
  }

  /** Each stage is what a further run would do after the stages before it. */
  private RebalancePreview run() {
    Rebalancer balancer = balancer();
    double before = balancer.worstDeviation();
    for (int plans = 0; plans < MOST_PLANS; plans++) {
      Map<String, Host> chosen = balancer.balance();
      if (chosen.isEmpty()) {
        break;
      }
      Plan plan = Planner.plan(withTargets(hall, chosen), input.writes(), input.links(), pastMoves);
      plan.blocked().forEach(vm -> blocked.put(vm.vm(), new Unmoved(vm.vm(), vm.reason())));
      if (plan.blocked().isEmpty() || plans >= MOST_REDRAWS) {
        addStage(plan, chosen);
      }
      balancer = balancer();
    }
    load =
        new HallLoad(
            hall.site().hosts().getFirst().hall(),
            balancer.hostCount(),
            balancer.meanMemory(),
            balancer.meanVcpus(),
            before,
            balancer.worstDeviation());
    return this;
  }

  private Rebalancer balancer() {
    Impediments impediments = hall.allImpediments();
    return new Rebalancer(
        hall,
        usable,
        vm ->
            hall.goals().containsKey(vm.name())
                && vm.coldMoveReason() == null
                && impediments.holding(vm.name()) == null
                && !blocked.containsKey(vm.name()));
  }

  private void addStage(Plan plan, Map<String, Host> chosen) {
    Map<String, Host> sound = Maps.filterKeys(chosen, vm -> !blocked.containsKey(vm));
    if (sound.isEmpty()) {
      return;
    }
    stagesS.add(plan.forecast().timeS());
    for (Unit unit : plan.units()) {
      for (Vm vm : unit.vms()) {
        if (sound.get(vm.name()) instanceof Host to) {
          moves.add(
              new PreviewedMove(vm.name(), vm.host(), to.name(), vm.memoryBytes(), stagesS.size()));
        }
      }
    }
    hall =
        hall.withSite(
            hall.site()
                .withVms(
                    hall.site().vms().stream()
                        .map(vm -> sound.get(vm.name()) instanceof Host to ? vm.on(to.name()) : vm)
                        .toList()));
  }

  private static Backlog withTargets(Backlog hall, Map<String, Host> chosen) {
    Map<String, Goal> goals = new LinkedHashMap<>();
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : hall.site().vms()) {
      if (chosen.get(vm.name()) instanceof Host to) {
        goals.put(vm.name(), new Goal(List.of(to.hall()), to.name(), 0, null, Goal.REBALANCE));
        vms.add(vm.withRules(vm.rules().withTarget(Target.of(to))));
      } else {
        vms.add(vm);
      }
    }
    return hall.withSite(hall.site().withVms(vms).withTraffic(List.of()))
        .withGoals(goals)
        .withDisks(Maps.filterKeys(hall.disks(), goals::containsKey));
  }
}
