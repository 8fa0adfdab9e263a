package waves.planner.placement;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import waves.planner.cost.Backlog;
import waves.planner.cost.Impediments;
import waves.planner.cost.PlanningJob;
import waves.planner.work.Obstacle;
import waves.site.Constraint;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Target;
import waves.site.Units;
import waves.site.Vm;

/** Says why a job has no destination. */
public final class NoRoom {
  /**
   * What the hall's hosts are to one shape.
   *
   * @param suitable those that no constraint bars while they are empty
   * @param largeEnough those of them that could then hold it
   * @param apart the hosts, or racks, among them that have none of its spread group
   * @param tooNarrow whether all of them, or all that it would otherwise fit, have too few cores
   * @param inTheWay the constraints that bar those with room, if all of those are barred
   */
  private record Hosts(
      long suitable, long largeEnough, long apart, boolean tooNarrow, List<Constraint> inTheWay) {
    String rules(Vm vm) {
      return inTheWay.stream().map(rule -> rule.words(vm)).collect(joining(" or "));
    }
  }

  private static final int MOST_NAMED = 5;
  private final Map<Map.Entry<String, Shape>, Hosts> byShape = new HashMap<>();
  private final Backlog backlog;
  private final Destinations book;
  private final List<Host> cordoned;
  private final List<Host> failing;
  private final List<Host> drained;
  private final List<Host> closed;
  private final ListMultimap<String, Vm> stoppedByGroup;

  public NoRoom(Backlog backlog, Destinations book) {
    this.backlog = backlog;
    this.book = book;
    cordoned = backlog.cordoned();
    failing = backlog.failing();
    drained =
        backlog.site().hosts().stream()
            .filter(host -> backlog.controls().emptied().contains(host.name()))
            .toList();
    closed =
        backlog.site().hosts().stream()
            .filter(host -> backlog.controls().closed().contains(host.name()))
            .toList();
    stoppedByGroup =
        Multimaps.index(Iterables.filter(backlog.site().vms(), Vm::takesNoRoom), Vm::spreadGroup);
  }

  public Obstacle obstacle(PlanningJob job, Vm misfit) {
    String hall = job.hall;
    for (Host host : failing) {
      Obstacle fault = backlog.impediments().closing(host.name());
      if (fault != null && job.halls.contains(host.hall()) && couldHold(host, misfit)) {
        return new Obstacle("no sound host has room for it: " + fault.reason(), fault.fix());
      }
    }
    String everywhere =
        job.halls.size() > 1
            ? "it fits in none of %s: ".formatted(String.join(", ", job.halls))
            : "";
    Target target = misfit.rules().target();
    String reason =
        target.isNarrow() ? reason(misfit, target) : everywhere + reason(job, misfit, hall);
    for (Host host : cordoned) {
      if (job.halls.contains(host.hall()) && couldHold(host, misfit)) {
        return new Obstacle(
            reason + "; or lift a cordon", Shell.command("waves cordon --undo", host.name()));
      }
    }
    Vm unbarred = misfit.withRules(misfit.rules().withEmptiedHosts(List.of()));
    List<String> shut =
        closed.stream()
            .filter(host ->
                job.halls.contains(host.hall())
                    && misfit.rules().emptiedHosts().contains(host.name()))
            .filter(host -> !host.name().equals(misfit.host()) && couldHold(host, unbarred))
            .map(Host::name)
            .toList();
    if (!shut.isEmpty()) {
      return new Obstacle(
          "no open host can take it. A closed one could (%s), but its rack was evacuated and may have lost its power. Open each host that is to take guests, or all with `cordon --undo --hall`"
              .formatted(
                  String.join(", ", Iterables.limit(shut, MOST_NAMED))
                      + (shut.size() > MOST_NAMED
                          ? " and %,d more".formatted(shut.size() - MOST_NAMED)
                          : "")),
          Shell.command("waves cordon --undo", shut.getFirst()));
    }
    for (Host host : drained) {
      if (job.halls.contains(host.hall())
          && !host.name().equals(misfit.host())
          && couldHold(host, misfit)) {
        return new Obstacle(
            "%s; or have %s given back by the drain that keeps it".formatted(reason, host.name()),
            "waves drains");
      }
    }
    for (Vm mate : stoppedByGroup.get(misfit.spreadGroup())) {
      if (book.hall(hall).stream().anyMatch(free -> free.host.name().equals(mate.host()))) {
        return new Obstacle(
            "%s; or say that %s is gone, which has stopped and keeps its spread group off %s"
                .formatted(reason, mate.name(), mate.host()),
            Shell.option("waves resolve --gone", mate.name()));
      }
    }
    return new Obstacle(
        reason, target.isNarrow() ? Shell.command("waves cancel", misfit.name()) : null);
  }

  /** Why a VM that may go only to one host or rack cannot. */
  private String reason(Vm misfit, Target target) {
    List<HostCapacity> open =
        book.hall(target.hall()).stream().filter(one -> target.contains(one.host)).toList();
    String why =
        open.isEmpty()
            ? (backlog.controls().off().contains(target.host())
                ? "was declared off"
                : "takes no VMs now")
            : open.stream()
                .filter(one -> one.hasRoom(misfit))
                .map(one -> one.broken(misfit))
                .filter(Objects::nonNull)
                .findFirst()
                .map(rule -> "is ruled out by " + rule.words(misfit))
                .orElse(
                    "has no room for its %s and %.0f vCPUs"
                        .formatted(Units.size(misfit.roomBytes()), Math.ceil(misfit.vcpus())));
    return "its target, %s, %s; send the VM elsewhere with `waves move --to`, or cancel its move"
        .formatted(target.words(), why);
  }

  private String reason(PlanningJob job, Vm misfit, String hall) {
    List<HostCapacity> capacities = book.hall(hall);
    String who = misfit.name() + (job.declared ? " of group " + job.name : "");
    String size =
        "%s and %.0f vCPUs".formatted(Units.size(misfit.roomBytes()), Math.ceil(misfit.vcpus()));
    if (misfit.disks().localBytes() > 0) {
      size +=
          ", with %s of local disks beside any that are set aside"
              .formatted(Units.size(misfit.disks().localBytes()));
    }
    if (!misfit.rules().dedicated().isEmpty()) {
      size += ", with dedicated " + misfit.rules().dedicated();
    }
    if (capacities.isEmpty()) {
      return "%s has no host that takes new VMs; add one".formatted(hall);
    }
    Hosts hosts =
        byShape.computeIfAbsent(
            Map.entry(hall, Shape.of(misfit, book)), _ -> count(capacities, misfit));
    String needs = Impediments.words(misfit.rules().needs());
    String among = needs.isEmpty() ? "" : ", among the hosts with " + needs;
    if (capacities.stream()
        .allMatch(free -> misfit.rules().emptiedHosts().contains(free.host.name()))) {
      return "every host of %s that takes VMs is being evacuated, or has been since this move was asked for; send it elsewhere, repeat its move back, or end its drain and ask for it again"
          .formatted(hall);
    } else if (hosts.tooNarrow) {
      return "%s has %.0f vCPUs, and no host with room for it in %s%s has %.0f cores; add or free such a host, or give the VM fewer vCPUs"
          .formatted(
              who, Math.ceil(misfit.vcpus()), hall, among, Math.ceil(book.leastCores(misfit)));
    } else if (hosts.suitable == 0
        && misfit.rules().needs().stream().anyMatch(Impediments::isRefusal)) {
      return "%s needs a host with %s, and %s has none that takes VMs; mend one, or add one"
          .formatted(who, needs, hall);
    } else if (hosts.suitable == 0) {
      return "%s needs %s, and no host that takes VMs in %s has them all; add or label one, or change its needs"
          .formatted(who, needs, hall);
    }
    if (hosts.largeEnough == 0) {
      return "%s needs %s, more than any host in %s has%s; add a larger host, or shrink the VM"
          .formatted(who, size, hall, among);
    }
    if (hosts.inTheWay.contains(new Constraint.Claims())) {
      return "%s is kept off every host with room in %s by %s; give one of them another, or add hosts"
          .formatted(who, hall, hosts.rules(misfit));
    }
    if (!misfit.spreadGroup().isEmpty() && spreadMembers(job, misfit) > hosts.apart) {
      return "%s has no %s left in %s apart from spread group %s%s; add a %2$s, or split that group"
          .formatted(
              who,
              misfit.rules().spreadByRack() ? "rack" : "host",
              hall,
              misfit.spreadGroup(),
              among);
    }
    if (!hosts.inTheWay.isEmpty()) {
      return "%s is kept off every host with room in %s by %s; add hosts, or loosen that rule"
          .formatted(who, hall, hosts.rules(misfit));
    }
    return job.declared
        ? "%s has no room left for all of group %s%s; add hosts there, or free some"
            .formatted(hall, job.name, among)
        : "%s has no room left for its %s%s; add hosts there, or free some"
            .formatted(hall, size, among);
  }

  private boolean couldHold(Host host, Vm vm) {
    return host.memoryBytes() >= vm.roomBytes()
        && host.disks().spaceBytes() >= (double) vm.disks().localBytes()
        && host.mostVcpus() >= book.leastCores(vm)
        && host.dedicated().lack(vm.rules().dedicated()) == 0
        && Constraint.broken(vm, host, List.of()) == null
        && host.cores() * backlog.site().limits().vcpusPerCore() >= vm.vcpus();
  }

  private Hosts count(List<HostCapacity> capacities, Vm vm) {
    List<HostCapacity> roomy = capacities.stream().filter(host -> host.hasRoom(vm)).toList();
    boolean allBarred = roomy.stream().noneMatch(capacity -> capacity.fits(vm));
    return new Hosts(
        capacities.stream().filter(capacity -> capacity.suits(vm)).count(),
        capacities.stream().filter(capacity -> couldHold(capacity.host, vm)).count(),
        capacities.stream()
            .filter(capacity -> capacity.broken(vm) == null)
            .map(free -> vm.rules().spreadByRack() ? free.host.rack() : free.host.name())
            .distinct()
            .count(),
        capacities.stream().noneMatch(host -> host.isWideEnough(vm))
            || (allBarred
                && roomy.stream()
                    .anyMatch(host -> host.broken(vm) == null && !host.isWideEnough(vm))),
        Constraint.HARD.stream()
            .filter(
                rule -> allBarred && roomy.stream().anyMatch(host -> rule.equals(host.broken(vm))))
            .toList());
  }

  private static long spreadMembers(PlanningJob job, Vm vm) {
    return job.moves.stream()
        .filter(move -> move.vm.spreadGroup().equals(vm.spreadGroup()))
        .count();
  }
}
