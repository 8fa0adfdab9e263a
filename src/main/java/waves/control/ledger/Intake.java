package waves.control.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;

/**
 * The part of taking an inventory that needs no ledger. It costs as much as the hall is large, so
 * any thread may do it beforehand. It serves one ledger, once.
 */
public final class Intake {
  final Fleet fleet;

  private Intake(Inventory inventory) {
    fleet = Fleet.asListed(inventory);
  }

  /**
   * Takes over the records of the VMs that this inventory leaves as they are, so that the ledger
   * need not. They may be from any earlier moment: the result is the same, only later.
   */
  public void reuse(List<Tracked> known) {
    known.forEach(fleet::reuse);
  }

  /** Null for a command that brings no inventory. */
  public static @Nullable Intake of(Command command) {
    if (command.hasSurvey()) {
      return new Intake(command.getSurvey());
    }
    Evacuate evacuate = command.getEvacuate();
    return evacuate.hasInventory() ? new Intake(evacuate.getInventory()) : null;
  }
}
