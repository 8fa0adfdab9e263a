package waves.control.ledger;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;
import waves.site.Host;
import waves.site.Vm;

/**
 * Turns an inventory into the few changes that it makes. That costs as much as the site is large
 * and needs no ledger, so any thread may do it beforehand.
 */
public final class Intake {
  /**
   * How an inventory differs from the one before it.
   *
   * @param next is {@code old} if the two are the same
   * @param rows the VMs whose rows were added, changed or dropped
   * @param hosts the same for hosts
   */
  record Difference(SiteIndex old, SiteIndex next, List<String> rows, List<String> hosts) {
    boolean isNone() {
      return old.equals(next);
    }

    /** Whether it goes on with the same evacuation. */
    boolean keepsHalls() {
      return old.hasHallsOf(next);
    }
  }

  private SiteIndex files;
  private @Nullable Difference difference;

  Intake(Inventory inventory) {
    files = new SiteIndex(inventory);
  }

  /** Null for a command that brings no inventory. */
  public static @Nullable Intake of(Command command) {
    if (command.hasSurvey()) {
      return new Intake(command.getSurvey());
    }
    Evacuate evacuate = command.getEvacuate();
    return evacuate.hasInventory() ? new Intake(evacuate.getInventory()) : null;
  }

  /** Compares ahead of the ledger. If that has other files by then, it compares again. */
  public void compareWith(SiteIndex old) {
    from(old);
  }

  Difference from(SiteIndex old) {
    if (difference == null || !difference.old().equals(old)) {
      files = files.inventory().equals(old.inventory()) ? old : files.sharing(old);
      difference =
          new Difference(
              old,
              files,
              changed(old.site().vms(), files.site().vms(), Vm::name, old::row, files::row),
              changed(
                  old.site().hosts(),
                  files.site().hosts(),
                  Host::name,
                  old::findHost,
                  files::findHost));
    }
    return difference;
  }

  private static <T> List<String> changed(
      List<T> before,
      List<T> after,
      Function<T, String> name,
      Function<String, @Nullable T> findBefore,
      Function<String, @Nullable T> findAfter) {
    return Stream.concat(
            after.stream().filter(one -> !one.equals(findBefore.apply(name.apply(one)))),
            before.stream().filter(one -> findAfter.apply(name.apply(one)) == null))
        .map(name)
        .toList();
  }
}
