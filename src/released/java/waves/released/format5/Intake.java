package waves.released.format5;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Command;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.Evacuate;
import waves.released.format5.proto.Inventory;
import waves.released.format5.proto.InventoryEdit;
import waves.released.site.Host;
import waves.released.site.Site;
import waves.released.site.Vm;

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

  private Site site;
  private @Nullable Difference difference;

  Intake(Inventory inventory) {
    this(Inventories.decode(inventory));
  }

  private Intake(Site site) {
    this.site = site;
  }

  /** The command's inventory, which is empty if it has none. */
  public static Inventory inventoryOf(Command command) {
    return command.hasSurvey() ? command.getSurvey() : command.getEvacuate().getInventory();
  }

  /** Whether the entry is an edit of other files than these, and so cannot be read. */
  static boolean isOvertaken(Entry entry, SiteIndex files) {
    return entry.hasEdit() && entry.getEdit().getFilesNumber() != files.number();
  }

  /** Null for an entry that brings no inventory to a ledger with these files. */
  public static @Nullable Intake of(Entry entry, SiteIndex files) {
    if (!entry.hasEdit()) {
      return of(entry.getCommand());
    } else if (isOvertaken(entry, files)) {
      return null;
    }
    InventoryEdit edit = entry.getEdit();
    Site old = files.site();
    Site part =
        Inventories.decode(
            inventoryOf(entry.getCommand()),
            fresh -> new Splice<>(fresh, edit.getVmsList()).appliedTo(old.vms()));
    return new Intake(
        part.withHosts(new Splice<>(part.hosts(), edit.getHostsList()).appliedTo(old.hosts()))
            .withTraffic(
                new Splice<>(part.traffic(), edit.getFlowsList()).appliedTo(old.traffic())));
  }

  /** Null for a command that brings no inventory. */
  public static @Nullable Intake of(Command command) {
    if (command.hasSurvey()) {
      return new Intake(command.getSurvey());
    }
    Evacuate evacuate = command.getEvacuate();
    return evacuate.hasInventory() ? new Intake(evacuate.getInventory()) : null;
  }

  Difference from(SiteIndex old) {
    if (difference == null || !difference.old().equals(old)) {
      SiteIndex files = old.followedBy(site);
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
