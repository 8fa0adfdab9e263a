package waves.site;

import org.jspecify.annotations.Nullable;

/**
 * What is known of a VM's disks.
 *
 * @param store the shared storage that holds them. Empty for local disks, or where nothing is known
 * @param bytes the data on them, or 0 where nothing says
 * @param localBytes the part of that which takes room on whichever host has the VM
 * @param writeBytesPerS the operator's guess, or in a plan what was measured
 */
public record VmDisks(String store, long bytes, long localBytes, @Nullable Double writeBytesPerS) {
  /** Disks that are reached from every hall, and of which nothing else is known. */
  public static final VmDisks UNSTATED = new VmDisks("", 0, null);

  /** Disks that are all in one place, as a site's files have them. */
  public VmDisks(String store, long bytes, @Nullable Double writeBytesPerS) {
    this(store, bytes, store.isEmpty() ? bytes : 0, writeBytesPerS);
  }

  /** Whether some move might have to take them along. */
  public boolean mayMove() {
    return bytes > 0 || !store.isEmpty();
  }

  public VmDisks withBytes(long otherBytes) {
    return new VmDisks(store, otherBytes, writeBytesPerS);
  }

  public VmDisks withWrites(double bytesPerS) {
    return new VmDisks(store, bytes, localBytes, bytesPerS);
  }

  public VmDisks on(String otherStore) {
    return new VmDisks(otherStore, bytes, writeBytesPerS);
  }
}
