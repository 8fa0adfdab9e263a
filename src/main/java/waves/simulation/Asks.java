package waves.simulation;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.CommandOrBuilder;
import waves.control.proto.Evacuate;
import waves.control.proto.HostSpec;
import waves.control.proto.Inventory;
import waves.control.proto.MoveVms;
import waves.control.proto.Rebalance;
import waves.control.proto.SetBudget;
import waves.control.proto.SetSchedule;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SteerDrain;
import waves.control.proto.VmSpec;
import waves.planner.work.Goal;
import waves.scheduler.api.DrainStatus;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** What a command asks for, in the audit's terms. */
public final class Asks {
  /** One change. */
  public record Ask(Action action, List<String> names, double value) {
    /** Its evidence, where the evidence's clock reads 0 at {@code zeroEpochS}. */
    public Event.Request at(double sentS, double atS, Event.Outcome outcome, double zeroEpochS) {
      boolean time = action == Action.START || action == Action.DEADLINE;
      return new Event.Request(
          sentS, atS, action, List.copyOf(names), time ? value - zeroEpochS : value, outcome);
    }
  }

  private Asks() {}

  /** Reads the site only for a command that cannot be understood without it. */
  public static List<Ask> of(CommandOrBuilder command, Supplier<Site> site) {
    return switch (command.getBodyCase()) {
      case EVACUATE -> evacuate(command.getEvacuate(), site);
      case REBALANCE -> rebalance(command.getRebalance());
      case MOVE ->
          !command.getMove().getTo().isEmpty()
              ? moveTo(command.getMove(), site.get())
              : one(
                  command.getMove().getBack() ? Action.MOVE_BACK : Action.MOVE,
                  command.getMove().getVmsList());
      case CANCEL -> cancel(command.getCancel(), site);
      case EXCLUDE ->
          one(
              command.getExclude().getExcluded() ? Action.EXCLUDE : Action.INCLUDE,
              command.getExclude().getVmsList());
      case SET_PAUSED -> one(command.getSetPaused() ? Action.PAUSE : Action.RESUME, List.of());
      case CORDON ->
          one(
              command.getCordon().getCordoned() ? Action.CORDON : Action.UNCORDON,
              List.of(command.getCordon().getHost()));
      case ALLOW_STAGING ->
          command.getAllowStaging().getAllowed()
              ? one(
                  Action.ALLOW_STAGING,
                  command.getAllowStaging().getEverything()
                      ? List.of()
                      : List.of(command.getAllowStaging().getGroup()))
              : List.of();
      case RESOLVE_HOST_OFF -> one(Action.HOST_OFF, List.of(command.getResolveHostOff()));
      case RESOLVE_GONE -> one(Action.GONE, List.of(command.getResolveGone()));
      case DRAIN -> drain(command.getDrain(), site.get());
      case SET_PREPARING -> command.getSetPreparing() ? one(Action.PREPARE, List.of()) : List.of();
      case DELETE_SET_ASIDE -> one(Action.DELETE_DISKS, command.getDeleteSetAside().getVmsList());
      case STEER_DRAIN -> steer(command.getSteerDrain());
      case SET_SCHEDULE -> schedule(command.getSetSchedule());
      case SET_BUDGET -> budget(command.getSetBudget(), site);
      case SET_VM_LIMITS -> limits(command.getSetVmLimits(), site);
      case SURVEY -> inventory(command.getSurvey(), site);
      case RESOLVE_VM, LEAVE, REVOKE, BODY_NOT_SET -> List.of();
    };
  }

  private static List<Ask> drain(AskDrain asked, Site site) {
    String name = NamedRequests.nameOf(asked);
    boolean wholeHall = asked.getHostsCount() + asked.getRacksCount() == 0;
    Stream<String> more =
        site.hosts().stream()
            .filter(host -> asked.getHall().isEmpty() || asked.getHall().equals(host.hall()))
            .filter(host -> wholeHall || asked.getRacksList().contains(host.rack()))
            .map(Host::name);
    List<String> hosts = Stream.concat(asked.getHostsList().stream(), more).distinct().toList();
    List<Ask> asks = new ArrayList<>();
    asks.add(new Ask(Action.DRAIN, after(name, hosts), asked.getAtOnce()));
    if (asked.getHostsCount() == 0 && !site.stores().isEmpty()) {
      asks.add(new Ask(Action.DRAIN_WHOLE, List.of(name), wholeHall ? 1 : 0));
    }
    if (asked.getPutBack()) {
      asks.add(new Ask(Action.PUT_BACK, List.of(name), 0));
    }
    if (asked.getToHallsCount() > 0) {
      asks.add(new Ask(Action.DRAIN_TO, after(name, asked.getToHallsList()), 0));
    }
    return asks;
  }

  private static List<Ask> moveTo(MoveVms asked, Site site) {
    String to = asked.getTo();
    List<String> hosts =
        site.hosts().stream()
            .filter(host ->
                Stream.of(
                        host.name(),
                        "host:" + host.name(),
                        host.rack(),
                        "rack:" + host.rack(),
                        host.rackKey(),
                        "rack:" + host.rackKey(),
                        host.hall(),
                        "hall:" + host.hall())
                    .anyMatch(to::equals))
            .map(Host::name)
            .toList();
    return asked.getVmsList().stream()
        .map(vm -> new Ask(Action.MOVE_TO, after(vm, hosts), 0))
        .toList();
  }

  private static List<Ask> rebalance(Rebalance asked) {
    return asked.getMovesCount() == 0
        ? one(Action.REBALANCE, asked.getHall().isEmpty() ? List.of() : List.of(asked.getHall()))
        : asked.getMovesList().stream()
            .map(move -> new Ask(Action.MOVE_TO, List.of(move.getVm(), move.getToHost()), 1))
            .toList();
  }

  private static List<String> after(String first, List<String> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }

  private static List<Ask> steer(SteerDrain asked) {
    List<String> name = List.of(asked.getName());
    return switch (asked.getChangeCase()) {
      case END ->
          asked.getName().equals(Goal.EVACUATION)
              ? one(Action.END_EVACUATION, List.of())
              : asked.getSendBack()
                  ? List.of(
                      new Ask(Action.END_DRAIN, name, 0), new Ask(Action.RETURN_DRAIN, name, 0))
                  : one(Action.END_DRAIN, name);
      case DONE -> one(Action.GIVE_BACK, List.of(asked.getName(), asked.getDone()));
      case SKIP -> one(Action.GIVE_BACK, List.of(asked.getName(), asked.getSkip()));
      case PAUSE, PROGRAM_FAILED -> one(Action.PAUSE_DRAIN, name);
      case RESUME -> one(Action.RESUME_DRAIN, name);
      case RETRY -> one(Action.RETRY, List.of(asked.getName(), asked.getRetry()));
      case PROGRAM_STARTS ->
          one(Action.PROGRAM_STARTS, List.of(asked.getProgramStarts().getHost()));
      case PROGRAM_ENDED -> one(Action.PROGRAM_ENDED, List.of(asked.getProgramEnded().getHost()));
      case CHANGE_NOT_SET -> List.of();
    };
  }

  /** An answer about the drains, in the audit's terms. */
  public static Event.DrainsRead read(double sentS, double atS, List<DrainStatus> drains) {
    return new Event.DrainsRead(
        sentS,
        atS,
        drains.stream()
            .filter(drain -> !Set.of(Goal.EVACUATION, Goal.MOVES).contains(drain.name()))
            .map(drain ->
                new Event.DrainShown(
                    drain.name(),
                    drain.hostsAt(DrainStatus.Stage.WAITING),
                    drain.hosts().stream()
                        .filter(host -> host.stage() == DrainStatus.Stage.EMPTYING)
                        .collect(
                            toImmutableMap(
                                DrainStatus.DrainedHost::host,
                                host -> Strings.nullToEmpty(host.reason()))),
                    drain.hostsAt(DrainStatus.Stage.EMPTY)))
            .toList());
  }

  private static List<Ask> cancel(Cancel asked, Supplier<Site> site) {
    if (asked.getEverything()) {
      return List.of(
          new Ask(Action.CANCEL, List.of(), 0), new Ask(Action.PAUSE_DRAIN, List.of(), 0));
    }
    List<String> vms = new ArrayList<>(asked.getVmsList());
    for (String group : asked.getGroupsList()) {
      site.get().vms().stream()
          .filter(vm -> vm.affinityGroup().equals(group))
          .forEach(vm -> vms.add(vm.name()));
    }
    // To the audit, no names would mean all.
    return vms.isEmpty() ? List.of() : one(Action.CANCEL, vms);
  }

  private static List<Ask> inventory(Inventory given, Supplier<Site> site) {
    var halls =
        new Ask(
            Action.HALLS,
            after(given.getFromHall(), after(given.getToHall(), given.getMoreToHallsList())),
            0);
    Set<String> listed = given.getHostsList().stream().map(HostSpec::getName).collect(toSet());
    List<String> others =
        site.get().hosts().stream().map(Host::name).filter(host -> !listed.contains(host)).toList();
    List<Ask> asks = new ArrayList<>(List.of(halls));
    if (!others.isEmpty()) {
      asks.add(new Ask(Action.LEAVE_OUT, others, 0));
    }
    Set<String> invented = new TreeSet<>(listed);
    site.get().hosts().forEach(host -> invented.remove(host.name()));
    if (!invented.isEmpty()) {
      asks.add(new Ask(Action.INVENT, List.copyOf(invented), 0));
    }
    regrouped(given, site.get())
        .forEach((vm, group) -> asks.add(new Ask(Action.REGROUP, List.of(group, vm), 0)));
    return asks;
  }

  /** The site's VMs that the inventory puts in another declared group, each with that group. */
  private static Map<String, String> regrouped(Inventory given, Site site) {
    Map<String, String> groups = new HashMap<>();
    site.vms().forEach(vm -> groups.put(vm.name(), vm.affinityGroup()));
    Map<String, String> changed = new LinkedHashMap<>();
    for (VmSpec vm : given.getVmsList()) {
      if (!groups.getOrDefault(vm.getName(), vm.getAffinityGroup()).equals(vm.getAffinityGroup())) {
        changed.put(vm.getName(), vm.getAffinityGroup());
      }
    }
    return changed;
  }

  private static List<Ask> one(Action action, List<String> names) {
    return List.of(new Ask(action, names, 0));
  }

  private static List<Ask> evacuate(Evacuate asked, Supplier<Site> site) {
    List<Ask> asks = new ArrayList<>();
    if (asked.hasInventory()) {
      asks.addAll(inventory(asked.getInventory(), site));
    }
    if (asked.hasStartEpochMs()) {
      asks.add(new Ask(Action.START, List.of(), asked.getStartEpochMs() / 1e3));
    }
    if (asked.getHostsCount() + asked.getRacksCount() == 0) {
      asks.add(new Ask(asked.getBack() ? Action.RETURN : Action.EVACUATE, List.of(), 0));
      return asks;
    }
    List<String> hosts = new ArrayList<>(asked.getHostsList());
    // The audit takes only those that are in the hall which is being emptied then.
    site.get().hosts().stream()
        .filter(host -> asked.getRacksList().contains(host.rack()))
        .forEach(host -> hosts.add(host.name()));
    asks.add(new Ask(Action.EVACUATE_HOSTS, hosts, 0));
    return asks;
  }

  private static List<Ask> schedule(SetSchedule asked) {
    List<Ask> asks = new ArrayList<>();
    if (asked.hasStartEpochMs()) {
      asks.add(new Ask(Action.START, List.of(), asked.getStartEpochMs() / 1e3));
    }
    if (asked.hasDeadlineEpochMs()) {
      asks.add(new Ask(Action.DEADLINE, List.of(), asked.getDeadlineEpochMs() / 1e3));
    }
    return asks;
  }

  private static List<Ask> budget(SetBudget asked, Supplier<Site> site) {
    List<String> names = List.of(asked.getLink());
    if (asked.hasBytesPerS()) {
      return List.of(new Ask(Action.BUDGET, names, asked.getBytesPerS()));
    }
    return site.get().links().stream()
        .filter(link -> link.name().equals(asked.getLink()))
        .map(link -> new Ask(Action.BUDGET, names, site.get().budgetBytesPerS(link)))
        .toList();
  }

  private static List<Ask> limits(SetVmLimits asked, Supplier<Site> site) {
    List<String> names =
        asked.getWithGroup() ? withMates(asked.getVm(), site.get()) : List.of(asked.getVm());
    List<Ask> asks = new ArrayList<>();
    if (asked.hasMaxDowntimeS()) {
      asks.add(new Ask(Action.MAX_DOWNTIME, names, asked.getMaxDowntimeS()));
    }
    if (asked.hasMaxThrottle()) {
      asks.add(new Ask(Action.MAX_THROTTLE, names, asked.getMaxThrottle()));
    }
    return asks;
  }

  private static List<String> withMates(String name, Site site) {
    return site.vms().stream()
        .filter(vm -> vm.name().equals(name) && !vm.affinityGroup().isEmpty())
        .findAny()
        .map(named ->
            site.vms().stream()
                .filter(vm -> vm.affinityGroup().equals(named.affinityGroup()))
                .map(Vm::name)
                .toList())
        .orElse(List.of(name));
  }
}
