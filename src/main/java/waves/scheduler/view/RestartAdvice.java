package waves.scheduler.view;

import waves.control.ledger.rows.VmState;
import waves.site.Shell;

/**
 * Says whether a VM that has ended with its host may be started on another. A definition names its
 * disks by path, and on another host the path of a local disk may be that of another VM's.
 */
final class RestartAdvice {
  private RestartAdvice() {}

  static boolean hasLocalDisks(VmState vm) {
    return vm.observed().getDisksList().stream().anyMatch(disk -> disk.getStore().isEmpty());
  }

  /** The log does not have every file that a guest names, so no advice comes without a check. */
  static String of(VmState vm) {
    if (hasLocalDisks(vm)) {
      return ("It has local disks on %s, so only that host can start it. On any other, its"
              + " definition could boot another VM's disk of the same path. `waves disks` lists"
              + " any older image of it that a move has set aside.")
          .formatted(vm.host().name());
    }
    String advice =
        ("Start it elsewhere only if every disk and file that `%s` names is on shared storage,"
                + " since a local path may be another VM's there.")
            .formatted(Shell.command("waves definition", vm.name()));
    return vm.observed().getShutOff().getSaved()
        ? "%s Its saved memory stays on %s, so it would boot as after a crash."
            .formatted(advice, vm.host().name())
        : advice;
  }
}
