package waves.released.format5;

import java.util.List;
import java.util.stream.Stream;
import waves.released.format5.proto.ObservedVm;
import waves.released.format5.proto.ObservedVm.Check;
import waves.released.site.Subnets;

/**
 * Bounds the guests that are cut off unseen if a hall lacks one VLAN. A guest whose definition does
 * not tell its VLANs may be on any. {@link Networks} bounds each subnet as well, since a guest can
 * set tags that its definition does not show.
 */
public record Vlans(Fleet fleet, String hall) {

  /** Follows a check in this hall that did not fail. */
  void checked(VmState vm) {
    if (is(vm, Check.UNCHECKED) && !isProved(vm)) {
      fleet.observe(vm.name(), row -> row.setUnproved(true));
    } else if (is(vm, Check.PASSED)) {
      for (VmState mate :
          unproved().filter(one -> is(one, Check.UNCHECKED) && isProved(one)).toList()) {
        fleet.observe(mate.name(), ObservedVm.Builder::clearUnproved);
      }
    }
  }

  /** The operator's word on one guest of an unknown VLAN stands for all of them. */
  private boolean isProved(VmState vm) {
    if (!isKnown(vm) && unproved().anyMatch(mate -> !isKnown(mate) && is(mate, Check.ACCEPTED))) {
      return true;
    }
    List<String> own = names(vm);
    return (isKnown(vm) || !own.isEmpty()) && own.stream().allMatch(name -> isProved(name, own));
  }

  /** A guest can pass on any one of its VLANs, so it speaks only for those that have them all. */
  private boolean isProved(String name, List<String> all) {
    return here(fleet.index().checkedOn.get(name).stream().map(fleet::get))
        .anyMatch(mate ->
            is(mate, Check.ACCEPTED) || (is(mate, Check.PASSED) && all.containsAll(names(mate))));
  }

  private Stream<VmState> unproved() {
    return here(fleet.get(fleet.index().unproved).stream());
  }

  private Stream<VmState> here(Stream<VmState> vms) {
    return vms.filter(vm -> vm.host().hall().equals(hall));
  }

  /** Guests of one subnet are taken to be on one VLAN, though that may have other subnets too. */
  private static List<String> names(VmState vm) {
    return isKnown(vm) ? vm.observed().getVlans().getNamesList() : Subnets.of(vm.listed());
  }

  private static boolean isKnown(VmState vm) {
    return vm.observed().hasVlans();
  }

  private static boolean is(VmState vm, Check check) {
    return vm.observed().getCheck() == check;
  }
}
