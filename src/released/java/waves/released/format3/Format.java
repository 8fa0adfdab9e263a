package waves.released.format3;

/** The rules by which an entry is replayed. Each entry names its own. */
enum Format {
  V1(1),
  V2(2),
  V3(3);

  /** The last of them. */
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
        "a %s has the unknown format version %d".formatted(what, version));
  }
}
