package waves.planner.work;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;

/** A VM that cannot move as things stand. */
public record Blocked(String vm, Cause cause, @JsonIgnore Obstacle obstacle) {
  /** Why, and what would free it. */
  @JsonProperty
  public String reason() {
    return obstacle.words();
  }

  /** What is in the way. */
  public enum Cause {
    /** No destination can take it, or another VM of its declared group. */
    NO_ROOM,
    /** It writes faster than it can be copied, alone or with its declared group. */
    WRITES_TOO_FAST,
    /** No switchover keeps its pause limit, or that of another VM of its declared group. */
    PAUSE_TOO_SHORT,
    /** Its hypervisor will not move it live, or another VM of its declared group. */
    CANNOT_MOVE_LIVE,
    /** It cannot switch over within its window, or within that of its declared group. */
    WINDOW
  }
}
