package waves.released.format3;

import waves.released.format3.proto.VmState;
import waves.released.site.Host;
import waves.released.site.Vm;

/**
 * One VM as the ledger has it at one moment.
 *
 * @param listed as the inventory gave it
 * @param vm on its owner, with the operator's changes to its limits, and the hosts that it began on
 */
record Tracked(Vm listed, Vm vm, Host host, VmState state) {
  static Tracked of(Vm listed, Host host, VmState state) {
    boolean asListed =
        host.name().equals(listed.host()) && !state.hasMaxDowntimeS() && !state.hasMaxThrottle();
    Vm vm =
        asListed
            ? listed
            : listed
                .on(host.name())
                .withLimits(
                    state.hasMaxDowntimeS() ? state.getMaxDowntimeS() : listed.maxDowntimeS(),
                    state.hasMaxThrottle() ? state.getMaxThrottle() : listed.maxThrottle());
    if (state.getWindowsFromEpochMs() != 0) {
      vm = vm.withRules(vm.rules().onTheClock(state.getWindowsFromEpochMs()));
    }
    if (state.hasFound()) {
      vm = vm.withCompression(vm.compression().withoutRow());
    }
    if (state.getEmptiedHostsCount() > 0) {
      vm = vm.withRules(vm.rules().withEmptiedHosts(state.getEmptiedHostsList()));
    }
    return new Tracked(
        listed, vm.withOwnHosts(state.getHome(), state.getOriginalHost()), host, state);
  }

  public String name() {
    return vm.name();
  }

  public String group() {
    return vm.affinityGroup();
  }

  public boolean present() {
    return !state.getGone();
  }

  /**
   * The host that it last left, or else the one that it began on. One that was never moved came
   * from its own.
   */
  public String cameFrom() {
    if (!state.getLeftHost().isEmpty()) {
      return state.getLeftHost();
    }
    return state.getSwitchedEpochMs() == 0 ? host.name() : state.getHome();
  }

  boolean hasLeftAHost() {
    return !state.getLeftHost().isEmpty() && !state.getLeftHost().equals(host.name());
  }

  /** Whether it is not where it was asked to be, though it may be gone or excluded. */
  boolean pending() {
    return !state.getGoalHall().isEmpty()
        && (state.getUnlanded() || !state.getGoalHall().equals(host.hall()));
  }

  /** Whether a hypervisor has listed it, or taken it in. */
  boolean seen() {
    return state.getSeen() || state.getSwitchedEpochMs() != 0;
  }

  /** Whether its host does not list it and none ever did, so that it may yet run there. */
  public boolean missing() {
    return state.getGone() && state.getMissing();
  }

  /** Whether a request for it stands, met or not. */
  public boolean requested() {
    return present()
        && !state.getExcluded()
        && !state.getGoalHall().isEmpty()
        && !state.getThirdHall().equals(host.hall());
  }

  /** Whether a request for it is still to be met. */
  public boolean due() {
    return requested() && !state.getGoalHall().equals(host.hall());
  }
}
