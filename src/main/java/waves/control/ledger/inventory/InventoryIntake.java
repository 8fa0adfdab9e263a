package waves.control.ledger.inventory;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.FilesRow;
import waves.control.proto.Inventory;
import waves.control.proto.InventoryEdit;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * Turns an inventory into the few changes that it makes. That costs as much as the site is large
 * and needs no ledger, so any thread may do it beforehand.
 */
public final class InventoryIntake {
  /**
   * How an inventory differs from the one before it.
   *
   * @param next is {@code old} if the two are the same
   * @param rows the VMs whose rows were added, changed or dropped
   * @param hosts the same for hosts
   * @param changes the same value by value, which is worked out when it is first asked for
   */
  public record Difference(
      SiteIndex old,
      SiteIndex next,
      List<String> rows,
      List<String> hosts,
      Supplier<FilesChanges> changes) {
    Difference(SiteIndex old, SiteIndex next, List<String> rows, List<String> hosts) {
      this(
          old,
          next,
          rows,
          hosts,
          Suppliers.memoize(() -> FilesChanges.between(old, next, rows, hosts)));
    }

    public boolean isNone() {
      return old.equals(next);
    }

    /** Whether it goes on with the same evacuation. */
    public boolean keepsHalls() {
      return old.hasHallsOf(next);
    }
  }

  /** A smaller inventory is logged whole. */
  private static final int LEAST_EDITED_VMS = 1_000;

  private Site site;
  private @Nullable Difference difference;

  public InventoryIntake(Inventory inventory) {
    this(Inventories.decode(inventory));
  }

  /** The site must be one that its inventory decodes to, such as the ledger's own. */
  public InventoryIntake(Site site) {
    this.site = site;
  }

  public Site site() {
    return site;
  }

  /** The command's inventory, which is empty if it has none. */
  public static Inventory inventoryOf(Command command) {
    return command.hasSurvey() ? command.getSurvey() : command.getEvacuate().getInventory();
  }

  /** Whether the entry is an edit of other files than these, and so cannot be read. */
  public static boolean isOvertaken(Entry entry, SiteIndex files) {
    return entry.hasEdit() && entry.getEdit().getFilesNumber() != files.number();
  }

  /** Null for an entry that brings no inventory to a ledger with these files. */
  public static @Nullable InventoryIntake of(Entry entry, SiteIndex files) {
    if (!entry.hasEdit()) {
      return of(entry.getCommand());
    } else if (isOvertaken(entry, files)) {
      return null;
    }
    return edited(files, inventoryOf(entry.getCommand()), entry.getEdit());
  }

  /** The inventory that an edit makes of these files, with the fresh rows of {@code inventory}. */
  static InventoryIntake edited(SiteIndex files, Inventory inventory, InventoryEdit edit) {
    Site old = files.site();
    Site part =
        Inventories.decode(
            inventory, fresh -> new Splice<>(fresh, edit.getVmsList()).appliedTo(old.vms()));
    return new InventoryIntake(
        part.withHosts(new Splice<>(part.hosts(), edit.getHostsList()).appliedTo(old.hosts()))
            .withTraffic(
                new Splice<>(part.traffic(), edit.getFlowsList()).appliedTo(old.traffic())));
  }

  /**
   * The entry for this intake's command. Of a large inventory it has only what these files lack.
   */
  public Entry abridge(Command command, SiteIndex files) {
    Entry.Builder entry = Entry.newBuilder().setCommand(command);
    if (files.equals(SiteIndex.NONE) || site.vms().size() < LEAST_EDITED_VMS) {
      return entry.build();
    }
    FilesRow edited = edit(files, site, inventoryOf(command), () -> inventoryOf(command));
    if (command.hasSurvey()) {
      entry.getCommandBuilder().setSurvey(edited.getInventory());
    } else {
      entry.getCommandBuilder().getEvacuateBuilder().setInventory(edited.getInventory());
    }
    return entry.setEdit(edited.getEdit()).build();
  }

  /** The next files as an edit of these. It encodes all of them only if some row is new. */
  static FilesRow edit(SiteIndex files, SiteIndex next) {
    Site frame = next.site().withHosts(List.of()).withVms(List.of()).withTraffic(List.of());
    return edit(files, next.site(), Inventories.encode(frame), Suppliers.memoize(next::inventory));
  }

  /** {@code whole} encodes the site, and {@code frame} at least all of it but those three lists. */
  private static FilesRow edit(
      SiteIndex files, Site site, Inventory frame, Supplier<Inventory> whole) {
    Splice<Host> hosts = Splice.between(files.site().hosts(), site.hosts());
    Splice<Vm> vms = Splice.between(files.site().vms(), site.vms());
    Splice<Flow> flows = Splice.between(files.site().traffic(), site.traffic());
    Inventory.Builder part =
        frame.toBuilder()
            .clearHosts()
            .clearVms()
            .clearFlowFrom()
            .clearFlowTo()
            .clearFlowBytesPerS();
    hosts.forEachFresh(place -> part.addHosts(whole.get().getHosts(place)));
    vms.forEachFresh(place -> part.addVms(whole.get().getVms(place)));
    flows.forEachFresh(place ->
        part.addFlowFrom(whole.get().getFlowFrom(place))
            .addFlowTo(whole.get().getFlowTo(place))
            .addFlowBytesPerS(whole.get().getFlowBytesPerS(place)));
    FilesRow.Builder row = FilesRow.newBuilder().setInventory(part);
    row.getEditBuilder()
        .setFilesNumber(files.number())
        .addAllHosts(hosts.runs())
        .addAllVms(vms.runs())
        .addAllFlows(flows.runs());
    return row.build();
  }

  /** Null for a command that brings no inventory. */
  public static @Nullable InventoryIntake of(Command command) {
    if (command.hasSurvey()) {
      return new InventoryIntake(command.getSurvey());
    }
    Evacuate evacuate = command.getEvacuate();
    return evacuate.hasInventory() ? new InventoryIntake(evacuate.getInventory()) : null;
  }

  /** Compares ahead of the ledger. If that has other files by then, it compares again. */
  public void compareWith(SiteIndex old) {
    var _ = from(old).changes().get();
  }

  /** Whether these are the files that it has made of those. */
  boolean hasMade(SiteIndex next, SiteIndex old) {
    return difference != null && difference.old().equals(old) && difference.next().equals(next);
  }

  public Difference from(SiteIndex old) {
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
