package waves.released.format5;

import java.util.Objects;
import java.util.stream.Stream;
import waves.released.format5.proto.SetAside;
import waves.released.format5.proto.Transfer;
import waves.released.planner.DiskMove;
import waves.released.site.Host;

/**
 * The room that seeds reserve. Where a host has become overbooked, as when a tenant starts a guest
 * there, the oldest seeds keep their places: a VM counts only those that are older than its own.
 */
public final class SeedRoom {
  private SeedRoom() {}

  /** The other VMs that have a claim on the host ahead of this one. */
  static Stream<VmState> ahead(Ledger ledger, VmState vm, String host) {
    return seedsAhead(ledger, vm, host)
        .filter(seed -> !seed.getEnded())
        .map(seed -> ledger.fleet().find(seed.getVm()))
        .filter(Objects::nonNull);
  }

  private static Stream<Transfer> seedsAhead(Ledger ledger, VmState vm, String host) {
    long own =
        ledger.transfers().seedOf(vm.name()) instanceof Transfer seed
                && seed.getDestination().equals(host)
            ? seed.getId()
            : Long.MAX_VALUE;
    return copiesOn(ledger, host).filter(seed -> seed.getId() < own);
  }

  /** The transfers whose copies are on the host, and are not the disks of a VM that it owns. */
  private static Stream<Transfer> copiesOn(Ledger ledger, String host) {
    return ledger.transfers().awaiting(host).stream()
        .filter(seed ->
            seed.getDestination().equals(host)
                && !ledger.fleet().residents(host).contains(seed.getVm()));
  }

  /** Whether the host has space for the VM's local disks. */
  static boolean hasSpace(Ledger ledger, VmState vm, Host host) {
    long bytes = vm.vm().disks().localBytes();
    if (bytes == 0 || host.disks().bytes() == null) {
      return true;
    }
    Fleet fleet = ledger.fleet();
    bytes +=
        seedsAhead(ledger, vm, host.name())
            .filter(Transfer::getEnded)
            .mapToLong(Transfer::getLocalBytes)
            .sum();
    bytes +=
        localBytes(
            Stream.concat(
                ahead(ledger, vm, host.name()), fleet.get(fleet.residents(host.name())).stream()));
    return bytes + unusedBytes(ledger, host.name()) <= host.disks().bytes();
  }

  /** The local space of the images that are set aside on the host. */
  static long unusedBytes(Ledger ledger, String host) {
    return ledger.transfers().setAsideOn(host).getImagesList().stream()
        .filter(image -> image.getStore().isEmpty())
        .mapToLong(SetAside::getBytes)
        .sum();
  }

  private static long localBytes(Stream<VmState> vms) {
    return vms.mapToLong(vm -> vm.vm().disks().localBytes()).sum();
  }

  /** Whether the VM needs no copies, or its seed has the right ones on this host. */
  public static boolean hasDisksOn(Ledger ledger, VmState vm, String host) {
    Transfer seed = ledger.transfers().seedOf(vm.name());
    if (!(ledger.diskRules().move(vm) instanceof DiskMove move)) {
      return seed == null;
    }
    return move.obstacle() == null
        && seed != null
        && seed.getDestination().equals(host)
        && matches(ledger, seed, vm);
  }

  /** Whether the seed is of the disks that must now go with the VM. */
  public static boolean matches(Ledger ledger, Transfer seed, VmState vm) {
    return seed.getSource().equals(vm.host().name())
        && seed.getDisksList().equals(ledger.diskRules().copies(vm));
  }
}
