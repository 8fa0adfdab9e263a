package waves.control.leader.grants;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.DiskRules;
import waves.control.ledger.rows.VmState;
import waves.control.proto.GuestDisk;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.site.Site;
import waves.site.Store;

/**
 * What the leader knows of the disks' indexes at one moment. Any thread may read it.
 *
 * @param byVm those of which it has heard
 */
public record IndexFacts(Site site, DiskRules rules, Map<String, Index> byVm) {
  /**
   * The index of one VM's disks.
   *
   * @param readBytes what has been read for it so far
   * @param onDisk the share of the guest's memory that its host found in it; null until it has one
   * @param failure why it could not be made, or empty
   */
  public record Index(double readBytes, @Nullable Double onDisk, String failure) {
    public static final Index UNSTARTED = new Index(0, null, "");
  }

  /** Null if the VM's move could not use one. */
  public @Nullable Index of(VmState vm) {
    return wantsIndex(vm, site, rules) ? byVm.getOrDefault(vm.name(), Index.UNSTARTED) : null;
  }

  /**
   * Whether the VM may be compressed, and is to go to another hall that will have all its disks.
   */
  public static boolean wantsIndex(VmState vm, Site site, DiskRules rules) {
    return vm.observed().getDisksCount() > 0
        && !vm.shutOff()
        && site.mayCompress(vm.vm())
        && vm.host().migrationCores() > 0
        && rules.goal(vm) instanceof Goal goal
        && goal.halls().stream().anyMatch(hall -> willHaveDisksIn(hall, vm, rules));
  }

  static boolean willHaveDisksIn(String hall, VmState vm, DiskRules rules) {
    String leaving = rules.move(vm) instanceof DiskMove move ? move.fromStore() : "";
    for (GuestDisk disk : vm.observed().getDisksList()) {
      Store store = rules.stores().get(disk.getStore());
      store =
          store != null && store.name().equals(leaving)
              ? rules.stores().get(store.movesTo())
              : store;
      if (!disk.getStore().isEmpty() && (store == null || !store.hall().equals(hall))) {
        return false;
      }
    }
    return !hall.equals(vm.host().hall());
  }
}
