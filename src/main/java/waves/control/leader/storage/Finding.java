package waves.control.leader.storage;

/**
 * What one witness says of a host or a store that is to lose power.
 *
 * @param reason names the host or the store, and a way on if there is one; empty if it is clear
 */
public record Finding(Kind kind, String reason) {
  public static final Finding CLEAR = new Finding(Kind.CLEAR, "");

  /** A later kind outranks an earlier one. */
  public enum Kind {
    CLEAR,
    RESERVED,
    UNKNOWN,
    OCCUPIED
  }

  public static Finding unknown(String reason) {
    return new Finding(Kind.UNKNOWN, reason);
  }

  public static Finding occupied(String reason) {
    return new Finding(Kind.OCCUPIED, reason);
  }

  public boolean isClear() {
    return kind == Kind.CLEAR;
  }

  /** The graver of the two, or else this one. */
  public Finding and(Finding other) {
    return other.kind.compareTo(kind) > 0 ? other : this;
  }
}
