package waves.site;

import static waves.site.Problems.quote;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells of the names in a sound site that match no host's, which may be meant or may be slips. */
final class UnmatchedNames {
  private UnmatchedNames() {}

  static void note(
      SiteSettings settings, List<Host> hosts, List<Vm> vms, Consumer<String> warnings) {
    noteIdleLinks(settings, hosts, warnings);
    noteOwnRacks(settings.stores(), hosts, warnings);
    noteUnlimited(hosts, vms, warnings);
  }

  /** A mistyped hall would take a link out of the night without a word. */
  private static void noteIdleLinks(
      SiteSettings settings, List<Host> hosts, Consumer<String> warnings) {
    Set<String> halls = hosts.stream().map(Host::hall).collect(Collectors.toSet());
    List<LinkPath> paths = new ArrayList<>();
    settings.paths().forEach(path -> path.over(settings.links()).ifPresent(paths::add));
    Set<Link> onPaths =
        paths.stream().flatMap(path -> path.links().stream()).collect(Collectors.toSet());
    settings.links().stream()
        .filter(link -> !onPaths.contains(link))
        .map(LinkPath::of)
        .forEach(paths::add);
    for (LinkPath path : paths) {
      Stream.of(path.from(), path.to())
          .filter(hall -> !halls.contains(hall))
          .forEach(hall ->
              warnings.accept(
                  "warning: %s %s carries nothing, since hosts.csv has no host in %s."
                      .formatted(
                          path.links().size() == 1 ? "link" : "path",
                          quote(path.name()),
                          quote(hall))));
    }
  }

  private static void noteOwnRacks(
      List<Store> stores, List<Host> hosts, Consumer<String> warnings) {
    var racks = new RackNames();
    hosts.forEach(racks::add);
    for (Store store : stores) {
      store
          .unmatchedRacks(rack -> racks.has(store.hall(), rack))
          .forEach(rack ->
              warnings.accept(
                  "warning: %s. Until then no rack of that hall can be emptied while store %s is in use."
                      .formatted(rackWords(store, rack), quote(store.name()))));
    }
  }

  static String rackWords(Store store, String rack) {
    return "no host of %s is in rack %s; correct it, or if it holds only storage, name it in own_racks"
        .formatted(quote(store.hall()), quote(rack));
  }

  private static void noteUnlimited(List<Host> hosts, List<Vm> vms, Consumer<String> warnings) {
    Set<String> seen = new HashSet<>();
    hosts.forEach(host -> seen.addAll(host.dedicated().amounts().keySet()));
    for (Vm vm : vms) {
      for (String name : vm.rules().dedicated().amounts().keySet()) {
        if (seen.add(name)) {
          warnings.accept(
              "warning: dedicated %s of VM %s limits nothing, since no host states it."
                  .formatted(quote(name), quote(vm.name())));
        }
      }
    }
  }
}
