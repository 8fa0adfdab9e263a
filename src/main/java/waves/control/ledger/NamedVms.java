package waves.control.ledger;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.Set;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Command;

/**
 * Tells which VMs a {@code move} or a {@code cancel} concerns. Such a command changes only their
 * goals, so the leader need not look at the others again.
 */
public final class NamedVms {
  private NamedVms() {}

  /** Whether the command concerns only the VMs that it names, and their declared groups. */
  public static boolean areAllOf(Command command) {
    return command.hasMove() || (command.hasCancel() && !command.getCancel().getEverything());
  }

  /** Those VMs, as far as the fleet has them. */
  public static Set<String> of(Command command, Fleet fleet) {
    Set<String> vms = new LinkedHashSet<>();
    Set<String> groups = new LinkedHashSet<>(command.getCancel().getGroupsList());
    for (String name :
        Iterables.concat(command.getMove().getVmsList(), command.getCancel().getVmsList())) {
      if (fleet.find(name) instanceof VmState vm) {
        vms.add(name);
        groups.add(vm.group());
      }
    }
    groups.remove("");
    groups.forEach(group -> vms.addAll(fleet.members(group)));
    return vms;
  }
}
