package waves.agent.kinds;

/** One fact about a disk or a guest's memory, which the {@link ProvedKinds} are asked about. */
public record Trait(Aspect aspect, String value) {
  public static final Trait ENCRYPTED = Aspect.CONTENT.is("encryption");
  public static final Trait SNAPSHOTS = Aspect.CONTENT.is("snapshots");
  public static final Trait BITMAPS = Aspect.CONTENT.is("stored bitmaps");
  public static final Trait DATA_FILE = Aspect.CONTENT.is("a data file");
  public static final Trait DAMAGED = Aspect.CONTENT.is("damaged tables");
  public static final Trait BACKING = Aspect.CHAIN.is("a backing image");
  public static final Trait BACKING_OPTIONS = Aspect.CHAIN.is("options for its backing image");
  public static final Trait NESTED = Aspect.CHAIN.is("an image within another");
  public static final Trait SHARED = Aspect.USE.is("other writers");
  public static final Trait BACKUP = Aspect.USE.is("a backup");
  public static final Trait FRAGILE_THREADS = Aspect.USE.is("I/O threads before QEMU 8.2.3");

  /** Its control plane provides the backing image at the destination, and expects an overlay. */
  public static final Trait MANAGED_OVERLAY = Aspect.USE.is("a managed overlay");

  /** What a trait is about. */
  public enum Aspect {
    /** The type of a disk's device in QEMU. */
    DEVICE("its device is a %s, which is not known to report every write for a copy"),
    /** The {@code device} of a libvirt {@code <disk>}. */
    ROLE("it is defined with device='%s', which is not known to survive a copy"),
    /** QEMU's driver for the storage of the top image. */
    PROTOCOL("it is reached by %s, which is not known to survive a copy"),
    FORMAT("its format is %s, and only raw and qcow2 move. Convert it with `qemu-img convert`"),
    /** What an image holds beside the blocks that its guest reads. */
    CONTENT("its image has %s, which its copy would lack"),
    CHAIN("it has %s, which is not known to survive a copy"),
    USE("it has %s, which is not known to survive a copy"),
    /** An element below a libvirt {@code <disk>}, or an {@code @attribute}, by its path. */
    ELEMENT("its definition has %s, which is not known to survive a copy. Take that out of it"),
    /** The type of a memory backend in QEMU. */
    MEMORY("is a %s, which is not known to survive a live move");

    /** Why a value that the table has no row for is refused. */
    final String unknown;

    Aspect(String unknown) {
      this.unknown = unknown;
    }

    public Trait is(String value) {
      return new Trait(this, value);
    }
  }
}
