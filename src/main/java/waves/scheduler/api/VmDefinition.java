package waves.scheduler.api;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A VM's definition, as one host's agent last reported it.
 *
 * @param seenEpochMs when that agent first saw this text, by its host's clock
 * @param stillThere the host had the VM at its last report
 * @param consoleLocked its console has a password, which was replaced by one that has expired
 * @param xml libvirt's domain XML, for {@code virsh define}
 */
public record VmDefinition(
    String vm,
    String host,
    long seenEpochMs,
    boolean stillThere,
    boolean consoleLocked,
    String xml) {

  /**
   * The owner's latest, or else the latest of any host. Another host's may be a leftover, or lack
   * the paths that a migration gave the disks.
   */
  public static Optional<VmDefinition> best(
      Collection<VmDefinition> found, @Nullable String owner) {
    return found.stream()
        .max(
            Comparator.comparing((VmDefinition one) -> one.host().equals(owner))
                .thenComparingLong(VmDefinition::seenEpochMs));
  }
}
