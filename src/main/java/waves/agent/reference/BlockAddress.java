package waves.agent.reference;

/** Packs the number of a disk and a sector of it into {@link #BITS} bits. */
final class BlockAddress {
  static final int SECTOR_BYTES = 512;
  static final int BITS = 40;

  private static final int SECTOR_BITS = 35;

  static final int MOST_DISKS = 1 << (BITS - SECTOR_BITS);
  static final long MOST_DISK_BYTES = (long) SECTOR_BYTES << SECTOR_BITS;

  private BlockAddress() {}

  static long of(int disk, long offset) {
    return (long) disk << SECTOR_BITS | (offset / SECTOR_BYTES);
  }

  static int disk(long address) {
    return (int) (address >>> SECTOR_BITS);
  }

  static long offset(long address) {
    return (address * SECTOR_BYTES) & (MOST_DISK_BYTES - 1);
  }
}
