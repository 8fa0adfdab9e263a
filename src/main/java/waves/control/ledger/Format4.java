package waves.control.ledger;

/**
 * The rules of log format 4 that format 5 has replaced. Only the replay of old entries uses them,
 * and they must never change.
 */
public final class Format4 {
  public static final int VERSION = 4;

  private Format4() {}
}
