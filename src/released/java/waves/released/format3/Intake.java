package waves.released.format3;

import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Command;
import waves.released.format3.proto.Evacuate;
import waves.released.format3.proto.Inventory;
import waves.released.site.Host;

/** The part of taking an inventory that needs no ledger. */
final class Intake {
  /** How this inventory compares with another, which is known again by its identity. */
  private record Comparison(Inventory other, boolean same, boolean keepsHosts) {}

  final Fleet fleet;
  private @Nullable Comparison comparison;

  Intake(Inventory inventory) {
    fleet = Fleet.asListed(inventory);
  }

  boolean repeats(Inventory other) {
    return compare(other).same;
  }

  /** Whether every host of the other is here, in the same hall. */
  boolean keepsHostsOf(Inventory other) {
    return compare(other).keepsHosts;
  }

  boolean keeps(String host, String hall) {
    Host here = fleet.findHost(host);
    return here != null && here.hall().equals(hall);
  }

  @SuppressWarnings("ReferenceEquality")
  private Comparison compare(Inventory other) {
    if (comparison == null || comparison.other != other) {
      comparison =
          new Comparison(
              other,
              other.equals(fleet.inventory()),
              other.getHostsList().stream()
                  .allMatch(host -> keeps(host.getName(), host.getHall())));
    }
    return comparison;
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
