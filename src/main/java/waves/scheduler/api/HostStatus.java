package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One host.
 *
 * @param connected its agent has joined and is connected to the leader
 * @param awaited its listing is not yet overdue: the leader is new, or a move has just ended
 * @param off an operator has said that it is off, whatever its state
 * @param vms how many it owns, by the log
 * @param guests how many its hypervisor holds, stopped copies included; null if it has not said
 * @param unreachableLinks the links for which its agent gave no address
 * @param reason what keeps its rack from being safe to power off, if anything of its own does
 * @param serves whose disks it or a store in its rack serves, in the hall that is being emptied
 * @param shutOff the VMs that are defined on it and do not run. They are not moved
 * @param offBeside the hosts that the inventory lacks, that may stand in its rack, and that an
 *     operator has said are off. It is given only once this host has no VM
 */
public record HostStatus(
    String host,
    String hall,
    String rack,
    State state,
    boolean connected,
    boolean awaited,
    boolean off,
    boolean cordoned,
    int vms,
    @Nullable Integer guests,
    List<String> unreachableLinks,
    @Nullable String reason,
    @Nullable String serves,
    List<String> shutOff,
    List<String> offBeside) {
  /** An earlier scheduler names no VM that is shut off, and no host that the inventory lacks. */
  public HostStatus {
    shutOff = Objects.requireNonNullElse(shutOff, List.of());
    offBeside = Objects.requireNonNullElse(offBeside, List.of());
  }

  /** Whether its agent or its hypervisor has let the time for an answer pass. */
  public boolean overdue() {
    return !off && !awaited && guests == null;
  }

  /** What a host or a rack holds. */
  public enum State {
    /** Its hypervisor says that it holds no guest, and no move involves it. */
    EMPTY,
    /** It holds a guest or a shut-off VM that was not left there, or serves the disk of one. */
    OCCUPIED,
    /** Its agent or its hypervisor does not answer, or a VM that it should hold was never seen. */
    @JsonEnumDefaultValue
    UNKNOWN,
    /** An operator has said that it is off. */
    OFF,
    /** Empty and in the hall that is being emptied, but a move back may yet put a guest there. */
    RESERVED
  }
}
