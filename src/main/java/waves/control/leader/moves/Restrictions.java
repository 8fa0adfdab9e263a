package waves.control.leader.moves;

import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Fleet;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Command;
import waves.control.proto.SetBudget;
import waves.control.proto.SetVmLimits;
import waves.planner.work.Restriction;
import waves.site.Link;
import waves.site.Vm;

/** Reads the commands that can slow a move, for the dispatcher to judge before they are logged. */
public final class Restrictions {
  private Restrictions() {}

  /** Null for any other command, and for one that names nothing known. */
  public static @Nullable Restriction of(Command command, Fleet fleet) {
    if (command.hasSetBudget()) {
      SetBudget change = command.getSetBudget();
      for (Link link : fleet.site().links()) {
        if (link.name().equals(change.getLink())) {
          double bytesPerS =
              change.hasBytesPerS() ? change.getBytesPerS() : fleet.site().budgetBytesPerS(link);
          return new Restriction(Map.of(link.name(), bytesPerS), UnaryOperator.identity());
        }
      }
    } else if (command.hasSetVmLimits()
        && fleet.find(command.getSetVmLimits().getVm()) instanceof VmState named) {
      return new Restriction(Map.of(), vm -> limited(vm, named.vm(), command.getSetVmLimits()));
    }
    return null;
  }

  private static Vm limited(Vm vm, Vm named, SetVmLimits change) {
    boolean mate = change.getWithGroup() && vm.affinityGroup().equals(named.affinityGroup());
    return mate || vm.name().equals(named.name())
        ? vm.withLimits(
            change.hasMaxDowntimeS() ? change.getMaxDowntimeS() : vm.maxDowntimeS(),
            change.hasMaxThrottle() ? change.getMaxThrottle() : vm.maxThrottle())
        : vm;
  }
}
