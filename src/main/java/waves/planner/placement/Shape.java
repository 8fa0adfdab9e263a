package waves.planner.placement;

import java.util.List;
import waves.site.Dedicated;
import waves.site.Target;
import waves.site.Vm;

/** All that decides whether a VM fits a host. */
record Shape(
    long memoryBytes,
    double vcpus,
    double leastCores,
    long diskBytes,
    Dedicated dedicated,
    String spreadGroup,
    List<String> claims,
    List<String> needs,
    List<String> ownHosts,
    List<String> emptiedHosts,
    Target target) {
  static Shape of(Vm vm, Destinations book) {
    return new Shape(
        vm.roomBytes(),
        vm.vcpus(),
        book.leastCores(vm),
        vm.disks().localBytes(),
        vm.rules().dedicated(),
        vm.spreadGroup(),
        vm.rules().claims(),
        vm.rules().needs(),
        vm.rules().ownHosts(),
        vm.rules().emptiedHosts(),
        vm.rules().target());
  }
}
