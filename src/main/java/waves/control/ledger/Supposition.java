package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Rebalance;
import waves.control.proto.Request;
import waves.planner.cost.Backlog;
import waves.planner.work.Controls;
import waves.planner.work.DrainTerms;
import waves.planner.work.Goal;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.Target;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * The work that a drain or a rebalance would make, were it asked for now and nothing else were
 * moving. Making one costs a few steps for each host, and changes nothing. The VMs are looked at
 * only when another thread gets the backlog.
 *
 * @param request as the command would open it. Its waiting hosts are those of a drain in their
 *     order, or those that a rebalance may use
 * @param backlog in it, a drain's VMs have their goals whenever their turns come. For a rebalance,
 *     each VM that may be moved has its own hall as its goal
 * @param excluded the VMs that keep a drain from emptying their hosts, as the operator has excluded
 *     them
 */
public record Supposition(
    Request request, Supplier<Backlog> backlog, Supplier<List<String>> excluded) {
  /** Throws {@link BadInput} with the reason for which the command would be refused. */
  public static Supposition of(Ledger ledger, Command command, long epochMs) {
    try {
      if (!ledger.hasInventory()) {
        throw new Refusal(Commands.NO_INVENTORY);
      }
      return command.hasRebalance()
          ? ofRebalance(ledger, command.getRebalance(), epochMs)
          : ofDrain(ledger, command.getDrain(), epochMs);
    } catch (Refusal refusal) {
      throw new BadInput(String.valueOf(refusal.getMessage()), refusal);
    }
  }

  private static Supposition ofDrain(Ledger ledger, AskDrain asked, long epochMs) throws Refusal {
    Fleet fleet = ledger.fleet();
    var commands = new DrainCommands(ledger, epochMs);
    Request drain = commands.draft(commands.completed(asked)).build();
    Map<String, List<String>> hallsByHall = new HashMap<>();
    Map<String, List<String>> hallsByHost = new HashMap<>();
    for (String host : drain.getWaitingList()) {
      hallsByHost.put(
          host,
          hallsByHall.computeIfAbsent(
              fleet.host(host).hall(), hall -> fleet.hostDrains().halls(drain, hall)));
    }
    Set<String> concerned = new HashSet<>(hallsByHall.keySet());
    hallsByHall.values().forEach(concerned::addAll);
    List<String> closed =
        hallsByHall.values().stream()
            .flatMap(List::stream)
            .distinct()
            .flatMap(hall -> {
              boolean reopens =
                  drain.getSubject().getWholeHall()
                      && drain.getToHallsList().contains(hall)
                      && ledger.wasEvacuatedInto(hall, asked.getHall());
              return fleet.files().hostsOf(hall).stream()
                  .filter(reopens ? fleet.scopes()::isEvacuating : fleet.scopes()::closes);
            })
            .map(Host::name)
            .toList();
    VmTable all = fleet.copyOfAll();
    Iterable<VmState> vms =
        () -> {
          Map<String, List<String>> hallsByGroup = new HashMap<>();
          for (VmState vm : all) {
            if (vm.present()
                && !vm.group().isEmpty()
                && hallsByHost.get(vm.host().name()) instanceof List<String> halls
                && !halls.contains(vm.host().hall())) {
              hallsByGroup.put(vm.group(), halls);
            }
          }
          return all.stream()
              .filter(vm ->
                  concerned.contains(vm.host().hall()) || hallsByGroup.containsKey(vm.group()))
              .map(vm -> {
                boolean follows =
                    hallsByGroup.get(vm.group()) instanceof List<String> to
                        && !to.contains(vm.host().hall());
                List<String> halls =
                    follows ? hallsByGroup.get(vm.group()) : hallsByHost.get(vm.host().name());
                return halls == null
                        || !vm.present()
                        || vm.excluded()
                        || (vm.shutOff() && drain.getLeaveShutOff() && !follows)
                    ? idle(vm)
                    : sent(vm, halls, closed, drain, epochMs);
              })
              .iterator();
        };
    Supplier<Backlog> work =
        Backlogs.supposing(ledger, vms, ledger.diskRules().with(drain, fleet.files()), epochMs);
    return new Supposition(
        drain,
        () -> alone(work.get(), drain, Math.max(epochMs, asked.getStartEpochMs())),
        () ->
            all.stream()
                .filter(vm ->
                    vm.excluded() && vm.present() && hallsByHost.containsKey(vm.host().name()))
                .map(VmState::name)
                .toList());
  }

  private static Supposition ofRebalance(Ledger ledger, Rebalance asked, long epochMs)
      throws Refusal {
    Fleet fleet = ledger.fleet();
    new TargetedMoves(ledger, epochMs).requirePossible(asked);
    Controls controls = ledger.controls();
    Set<String> hosts =
        (asked.getHall().isEmpty() ? fleet.site().hosts() : fleet.files().hostsOf(asked.getHall()))
            .stream()
                .filter(host -> !fleet.scopes().closes(host))
                .map(Host::name)
                .filter(host -> controls.takesVms(host) && !controls.emptiedLater().contains(host))
                .collect(ImmutableSet.toImmutableSet());
    Request request =
        Request.newBuilder()
            .setId(fleet.requests().lastId() + 1)
            .setName(Goal.REBALANCE)
            .addAllWaiting(hosts)
            .build();
    Set<Long> puttingBack =
        fleet.hostDrains().open().stream()
            .filter(Request::getPutBack)
            .map(Request::getId)
            .collect(toSet());
    VmTable all = fleet.copyOfAll();
    Iterable<VmState> vms =
        () -> {
          // Nothing is urgent about a rebalance, so it leaves alone the VMs that may move only at
          // certain times.
          Set<String> timed =
              all.stream()
                  .filter(vm -> vm.listed().rules().hasWindow() && !vm.group().isEmpty())
                  .map(VmState::group)
                  .collect(toSet());
          return all.stream()
              .filter(vm -> asked.getHall().isEmpty() || asked.getHall().equals(vm.host().hall()))
              .map(vm ->
                  hosts.contains(vm.host().name())
                          && TargetedMoves.isAtRest(vm)
                          && !vm.listed().rules().hasWindow()
                          && !timed.contains(vm.group())
                          && (puttingBack.isEmpty()
                              || Journeys.requests(vm).noneMatch(puttingBack::contains))
                      ? sent(vm, List.of(vm.host().hall()), List.of(), request, epochMs)
                      : idle(vm))
              .iterator();
        };
    Supplier<Backlog> work = Backlogs.supposing(ledger, vms, ledger.diskRules(), epochMs);
    return new Supposition(request, () -> alone(work.get(), request, epochMs), List::of);
  }

  private static VmState idle(VmState vm) {
    return vm.goal() == null ? vm : vm.heading(vm.vm(), null, null, false);
  }

  private static VmState sent(
      VmState vm, List<String> halls, List<String> closed, Request request, long epochMs) {
    VmRules rules = vm.vm().rules();
    VmRules listed = vm.listed().rules();
    if (listed.hasWindow()) {
      rules = rules.withWindow(listed.notBefore(), listed.notAfter()).onTheClock(epochMs);
    }
    Vm moving = vm.vm().withRules(rules.withTarget(Target.ANY).withEmptiedHosts(closed));

    return vm.heading(moving, new Goal(halls, "", 0, null, request.getName()), null, true)
        .withRequests(List.of(), List.of(request.getId()));
  }

  /** Without the moves under way, and with no start but the request's own. */
  private static Backlog alone(Backlog work, Request request, long beginsEpochMs) {
    Controls controls = work.controls();
    return new Backlog(
            work.site(),
            work.goals(),
            Map.of(),
            controls.withDrains(
                Map.of(request.getName(), new DrainTerms(0, 0, 0)),
                controls.emptied(),
                controls.emptiedLater()),
            beginsEpochMs)
        .withDisks(work.disks());
  }
}
