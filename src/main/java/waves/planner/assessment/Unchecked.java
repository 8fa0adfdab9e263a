package waves.planner.assessment;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import waves.planner.cost.Backlog;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/** What the night may meet, though a plan could not check it, in sentences. */
final class Unchecked {
  private Unchecked() {}

  /** {@code asked} says whether a host's hypervisor is asked what guests need, and what it has. */
  static List<String> of(Backlog backlog, List<Vm> moving, Predicate<String> asked) {
    if (moving.isEmpty()) {
      return List.of();
    }
    Set<String> sources = moving.stream().map(Vm::host).collect(Collectors.toSet());
    Set<String> targets =
        backlog.goals().values().stream()
            .flatMap(goal -> goal.halls().stream())
            .collect(Collectors.toSet());
    List<Host> hosts =
        backlog.site().hosts().stream()
            .filter(host ->
                sources.contains(host.name())
                    || (targets.contains(host.hall()) && backlog.takesVms(host.name())))
            .toList();
    List<String> unasked = hosts.stream().map(Host::name).filter(asked.negate()).toList();
    List<String> all = new ArrayList<>();
    if (!unasked.isEmpty()) {
      all.add(
          "processors, devices, networks, storage, ports, domain names, saved images and NVRAM files, on %,d of %,d hosts such as %s: only a cluster's libvirt hosts are asked"
              .formatted(unasked.size(), hosts.size(), unasked.getFirst()));
    }
    if (!unasked.isEmpty()
        && moving.stream().allMatch(vm -> vm.rules().dedicated().isEmpty())
        && hosts.stream().allMatch(host -> host.dedicated().isEmpty())) {
      all.add("room for pinned CPUs and huge pages, since the files state no `dedicated`");
    }
    hosts.stream()
        .filter(host -> sources.contains(host.name()))
        .map(Host::hall)
        .distinct()
        .flatMap(from -> targets.stream().sorted().map(to -> new HallPair(from, to)))
        .filter(halls -> !halls.isLocal() && backlog.roundTripS(halls) == 0)
        .filter(halls -> !backlog.site().paths(halls.from(), halls.to()).isEmpty())
        .findFirst()
        .ifPresent(halls ->
            all.add(
                "the round trip from %s to %s, which counts as 0 until a survey has timed it"
                    .formatted(halls.from(), halls.to())));
    all.add(
        "a network card's offloads, and a fixed console port that an earlier arrival may be given"
            + " automatically");
    return List.copyOf(all);
  }
}
