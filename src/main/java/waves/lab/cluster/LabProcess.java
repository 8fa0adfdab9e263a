package waves.lab.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a lab.
 *
 * @param name an agent's is its host's
 */
public record LabProcess(
    Role role, String name, List<Integer> ports, @Nullable Path data, List<String> command) {

  /** What a process is. */
  public enum Role {
    SCHEDULER,
    AGENT,
    HYPERVISOR,
    LINK;

    /** Whether it keeps evidence, which it must have time to close. */
    boolean witness() {
      return this == HYPERVISOR || this == LINK;
    }
  }

  /** Unique in the lab, whatever the site calls its hosts. */
  public String id() {
    return role == Role.AGENT ? "agent:" + name : name;
  }
}
