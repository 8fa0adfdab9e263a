package waves.world;

import static java.util.Objects.requireNonNullElse;

import waves.site.Vm;

/**
 * How a guest writes its disks, which it does as it writes its memory.
 *
 * @param packed the share of their data that compression leaves
 */
public record DiskLoad(GuestLoad writes, double packed) {
  /** That of a guest with no row in {@code lab/disks.csv}. */
  public static DiskLoad guessed(Vm vm) {
    double bytesPerS = requireNonNullElse(vm.disks().writeBytesPerS(), 0.0);
    return new DiskLoad(new GuestLoad(bytesPerS, vm.disks().bytes(), 0), 1);
  }
}
