package waves.world;

import waves.site.OnDisk;
import waves.site.Units;

/**
 * How a guest's memory compresses.
 *
 * @param packed the share of its bytes that is left
 * @param coreBytesPerS the memory that one core compresses in a second
 */
public record GuestMemory(double packed, double coreBytesPerS, OnDisk onDisk) {
  /** That of a guest with no row in {@code lab/memory.csv}. */
  public static final GuestMemory INCOMPRESSIBLE = new GuestMemory(1, 1500 * Units.MB);

  /** A core decompresses this many times faster than it compresses. */
  public static final double DECOMPRESSION_SPEEDUP = 4;

  /** Memory of which nothing is on a disk. */
  public GuestMemory(double packed, double coreBytesPerS) {
    this(packed, coreBytesPerS, new OnDisk(0, packed));
  }
}
