package waves.control.ledger.rows;

import java.util.List;
import java.util.Set;

/**
 * One of the requests that stand for a VM. {@link waves.control.ledger.RankedRequests} lists them.
 *
 * @param drain the id of the host drain that makes it, or 0
 * @param halls where it wants the VM
 * @param met the VM is there. The request stands for its mates, or in case it is found elsewhere
 * @param holds the commands that keep a host drain from moving the VM
 */
public record RankedRequest(
    Kind kind, long drain, List<String> halls, boolean met, State state, Set<Hold> holds) {
  /** One that no host drain makes. */
  public RankedRequest(Kind kind, List<String> halls, boolean met, State state) {
    this(kind, 0, halls, met, state, Set.of());
  }

  /** Who asks. */
  public enum Kind {
    /** Its group, which a host drain has split, is going on or back. */
    REJOIN,
    /** A {@code move --back} that undoes a host drain's move. */
    MOVE_BACK,
    /** A host drain that takes it and its group to another hall. */
    DRAIN_ACROSS,
    /** An {@code evacuate}, a {@code return} or any other {@code move}. */
    EVACUATION,
    /** A host drain that lets it stay in its hall. */
    DRAIN_WITHIN
  }

  /** Whether it can move the VM now. */
  public enum State {
    ACTIVE,
    /** A pause, an exclusion, an absence or another request holds it, or it has nothing to do. */
    WAITING,
    /** It counts again only if the evacuation's moves split the VM's group. */
    CANCELLED
  }

  /** What holds a host drain's request. */
  public enum Hold {
    /** The drain is paused. */
    PAUSE,
    /** The VM or a mate was cancelled while the drain was open. */
    CANCEL
  }

  /** Whether it is still to move the VM, now or later. */
  public boolean isOpen() {
    return !met && state != State.CANCELLED;
  }
}
