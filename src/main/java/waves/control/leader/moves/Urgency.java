package waves.control.leader.moves;

/** How much of a round of decisions an event calls for at once. Each includes those before it. */
public enum Urgency {
  /** The next regular round will do. */
  NONE,
  /** Leases and switchovers can go a step further with the paces that they have. */
  FOLLOW_UP,
  /** The dispatcher should look again. */
  STEER;

  public Urgency or(Urgency other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
