package waves.lab.relay;

/** Decides how many waiting bytes get through a relay. Only the relay's thread calls it. */
public interface RelayMeter {
  /** Lets everything through. */
  RelayMeter OPEN = (_, bytes, _) -> bytes;

  /**
   * Takes up to so many bytes, and says how many it took.
   *
   * @param sinceNanos the bytes came no earlier than this
   */
  int pass(boolean back, int bytes, long sinceNanos);

  /** A connection has closed, after so many of its caller's bytes got through. */
  default void closed(String caller, String callee, long openedNanos, long bytes) {}
}
