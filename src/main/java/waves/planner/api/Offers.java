package waves.planner.api;

import java.util.List;
import java.util.Map;

/** How far a control plane has come with the moves that it must offer before they are admitted. */
public interface Offers {
  /** For a site with no control plane. */
  Offers NONE = new Offers() {};

  /** Where one VM stands. */
  enum State {
    /** It has its offer, or needs none. */
    CLEARED,
    UNBOOKED,
    AWAITED,
    /** It cannot be booked now. */
    HELD
  }

  /** False if every VM is cleared. */
  default boolean areNeeded() {
    return false;
  }

  /** About the longest that an offer has lately taken, from its booking. */
  default double delayS() {
    return 0;
  }

  /** By VM, the destinations of the bookings that stand. */
  default Map<String, String> booked() {
    return Map.of();
  }

  /** The VMs whose bookings have ended, and are not settled yet. */
  default List<String> settling() {
    return List.of();
  }

  default State state(String vm) {
    return State.CLEARED;
  }

  /** What a VM that is awaited or held waits for, as a clause. */
  default String waitingFor(String vm) {
    return "";
  }
}
