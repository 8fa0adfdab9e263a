package waves.agent.libvirt;

import java.util.List;

/**
 * What a host keeps of a domain, besides its QEMU.
 *
 * @param xml the stored definition, without the driver's marks; empty for a transient domain
 */
record Definition(String xml, Autostart autostart, List<String> checkpoints) {
  /** With the text of an {@link Offer} in place of its own, unless that is empty. */
  Definition as(String offered) {
    return offered.isEmpty() ? this : new Definition(offered, autostart, checkpoints);
  }
}
