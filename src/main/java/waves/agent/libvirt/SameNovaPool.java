package waves.agent.libvirt;

import java.io.IOException;
import java.util.Optional;
import org.w3c.dom.Element;
import waves.agent.ceph.RbdImage;
import waves.agent.hypervisor.Compatibility.Way;

/**
 * The destination's Nova must keep instances' disks in the same RBD pool as the source's. Nova
 * takes any two hosts with {@code images_type = rbd} for sharing that storage, and builds the
 * definition from its host's own settings at each start. In another cluster it would find no disk,
 * and make a fresh one from the instance's image.
 *
 * @param fsid the cluster's, or empty if the driver has not said
 * @param pool empty if that Nova does not keep disks in Ceph
 */
record SameNovaPool(String fsid, String pool) implements Need {
  private static final SameNovaPool UNTOLD = new SameNovaPool("", "?");

  /** Cinder's volumes give no need, since their addresses come from Cinder on every host. */
  static Optional<Need> of(Element domain, HostOffers offers) throws IOException {
    String ofInstance = "/" + Xml.text(domain, "uuid") + "_disk";
    return Offer.isNeededFor(domain)
            && DomainDisks.of(domain).stream()
                .anyMatch(disk ->
                    disk.protocol().equals(RbdImage.PROTOCOL) && disk.name().contains(ofInstance))
        ? Optional.of(read(offers))
        : Optional.empty();
  }

  private static SameNovaPool read(HostOffers offers) throws IOException {
    return NovaStorage.read(offers)
        .map(told -> new SameNovaPool(told.fsid(), told.pool()))
        .orElse(UNTOLD);
  }

  @Override
  public String words() {
    return "a Nova that keeps its disks in " + (fsid.isEmpty() ? "the source's RBD pool" : place());
  }

  @Override
  public int format() {
    return 2;
  }

  @Override
  public Way way() {
    return Way.OUT;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return objection(host.offers());
  }

  Optional<String> objection(HostOffers offers) throws IOException {
    SameNovaPool here = read(offers);
    if (fsid.isEmpty()) {
      return Optional.of(
          "the source's Nova has not said which Ceph cluster has the guest's disks: check its"
              + " images_type, or "
              + NovaStorage.UPGRADE);
    } else if (here.equals(UNTOLD)) {
      return Optional.of("its Nova has not said where it keeps disks: " + NovaStorage.UPGRADE);
    } else if (here.fsid.isEmpty() && !here.pool.isEmpty()) {
      return Optional.of("its Nova has not reached Ceph since nova-compute started");
    }
    return equals(here)
        ? Optional.empty()
        : Optional.of(
            "the guest's disks are in %s, but at its next start Nova would look for them in %s. Choose a host whose Nova has the same images_rbd_pool and cluster"
                .formatted(place(), here.place()));
  }

  private String place() {
    return pool.isEmpty() ? "its folder of instances" : NovaStorage.poolWords(pool, fsid);
  }
}
