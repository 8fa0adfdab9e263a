package waves.control.ledger;

import org.jspecify.annotations.Nullable;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;
import waves.control.proto.UseMark;

/**
 * Whether a shut-off definition has been used since the log last heard of it. Its {@link UseMark}
 * says so even if no agent or leader was watching.
 */
public enum UseSinceLogged {
  IDLE,
  STARTED,
  /** Its disks have changed, or the host has lost the record of its last start. */
  PERHAPS_USED,
  /** The log or the listing has no mark. */
  UNTOLD;

  /** The guest is null if the listing only names the definition. */
  public static UseSinceLogged of(AgentState agent, @Nullable Guest guest) {
    return guest != null && guest.hasUseMark()
        ? of(agent, guest.getVm(), guest.getUseMark())
        : UNTOLD;
  }

  static UseSinceLogged of(AgentState agent, String vm, @Nullable UseMark listed) {
    if (listed == null || !(agent.getUseMarksMap().get(vm) instanceof UseMark logged)) {
      return UNTOLD;
    } else if (listed.getLastStart() != 0 && listed.getLastStart() != logged.getLastStart()) {
      return STARTED;
    }
    return listed.equals(logged) ? IDLE : PERHAPS_USED;
  }

  /** Whether a decision to leave the VM still holds. With no marks it needs an unbroken watch. */
  public boolean upholdsLeaving(AgentState agent) {
    return this == IDLE || (this == UNTOLD && !agent.getUnwatched());
  }
}
