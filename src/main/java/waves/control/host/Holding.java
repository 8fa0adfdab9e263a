package waves.control.host;

import waves.control.proto.GuestState;

/**
 * What a host holds under the name of an attempt's VM.
 *
 * @param own the hypervisor has proof that it is the attempt's own copy, and no namesake
 */
public record Holding(GuestState state, boolean own) {
  public static final Holding UNKNOWN = new Holding(GuestState.UNKNOWN, false);
  public static final Holding NOTHING = new Holding(GuestState.ABSENT, false);

  public static Holding own(GuestState state) {
    return new Holding(state, true);
  }

  /** The state of the attempt's own copy. */
  GuestState copy() {
    return own || state == GuestState.UNKNOWN ? state : GuestState.ABSENT;
  }
}
