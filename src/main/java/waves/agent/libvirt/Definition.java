package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a host keeps of a domain, besides its QEMU.
 *
 * @param xml the stored definition, without the driver's marks; empty for a transient domain
 * @param snapshots null if it has none. An agent that is too old to keep them refuses this field,
 *     and so the guest
 */
record Definition(
    String xml,
    Autostart autostart,
    List<String> checkpoints,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DomainSnapshots snapshots) {
  DomainSnapshots snapshotsOrNone() {
    return snapshots == null ? DomainSnapshots.NONE : snapshots;
  }

  /** With the text of an {@link Offer} in place of its own, unless that is empty. */
  Definition as(String offered) {
    return offered.isEmpty() ? this : new Definition(offered, autostart, checkpoints, snapshots);
  }
}
