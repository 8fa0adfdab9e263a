package waves.site;

import org.jspecify.annotations.Nullable;

/**
 * What a site says of a VM's disks.
 *
 * @param store the shared storage that holds them. Empty for local disks, or where nothing is known
 * @param bytes the data on them, or 0 where the site does not say
 * @param writeBytesPerS the operator's guess
 */
public record VmDisks(String store, long bytes, @Nullable Double writeBytesPerS) {
  /** Disks that are reached from every hall, and of which nothing else is known. */
  public static final VmDisks UNSTATED = new VmDisks("", 0, null);

  /** The room that they take on whichever host has the VM. */
  public long localBytes() {
    return store.isEmpty() ? bytes : 0;
  }

  public VmDisks withBytes(long otherBytes) {
    return new VmDisks(store, otherBytes, writeBytesPerS);
  }

  public VmDisks on(String otherStore) {
    return new VmDisks(otherStore, bytes, writeBytesPerS);
  }
}
