package waves.control.ledger;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import waves.control.ledger.rows.VmState;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Check;
import waves.site.Subnets;

/**
 * Bounds the guests that are cut off unseen if a hall lacks one VLAN. A guest whose definition does
 * not tell its VLANs may be on any. {@link Networks} bounds each subnet as well, since a guest can
 * set tags that its definition does not show.
 */
public record Vlans(Fleet fleet, String hall) {
  /**
   * How many more guests that may share a VLAN with this one can land before any is checked.
   *
   * @param unprobed it cannot be checked, and so leaves the last place to one that can
   */
  public long places(VmState vm, boolean unprobed) {
    // A guest that may be cut off already must be able to move back.
    if (vm.observed().hasFailedCheck() || is(vm, Check.UNCHECKED)) {
      return Long.MAX_VALUE;
    }
    List<VmState> failed =
        here(fleet.unwell().stream()).filter(mate -> mayShare(vm, mate)).toList();
    if (unprobed && isKnown(vm) && failed.stream().anyMatch(Vlans::isKnown)) {
      return 0;
    }
    long unchecked =
        unproved().filter(mate -> is(mate, Check.UNCHECKED) && mayShare(vm, mate)).count();
    long most = Math.max(1, fleet.site().limits().maxFailedChecks());
    return (unchecked == 0 && !unprobed) || isProved(vm)
        ? Long.MAX_VALUE
        : most + (unprobed ? 0 : 1) - failed.size() - unchecked;
  }

  public static boolean mayShare(VmState one, VmState other) {
    return !isKnown(one) || !isKnown(other) || !Collections.disjoint(names(one), names(other));
  }

  /** Names the guest's VLANs for an operator. */
  public static List<String> words(VmState vm) {
    return isKnown(vm) ? names(vm) : List.of("what may be its VLAN (its host cannot tell)");
  }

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
