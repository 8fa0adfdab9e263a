package waves.control.ledger;

/**
 * The rules by which an entry is replayed. Each entry names its own, and keeps the meaning that it
 * had when it was logged. So any change in what replay does needs a new format, which an older
 * replica refuses, since it would otherwise differ from its peers in silence.
 */
public enum Format {
  V1(1),
  V2(2),
  V3(3);

  /** What this release writes. */
  public static final Format CURRENT = V3;

  private final int version;

  Format(int version) {
    this.version = version;
  }

  /** Its number in entries and snapshots. */
  public int version() {
    return version;
  }

  /** Whether it has the rules that came with the other. */
  boolean atLeast(Format other) {
    return version >= other.version;
  }

  static Format of(int version, String what) {
    for (Format format : values()) {
      if (format.version == version) {
        return format;
      }
    }
    throw new IllegalStateException(
        "a %s has format version %d, and this release reads up to version %d; upgrade this scheduler"
            .formatted(what, version, CURRENT.version));
  }
}
