package waves.agent.libvirt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import waves.agent.ceph.RbdImage;
import waves.agent.hypervisor.Compatibility.Way;
import waves.site.Json;

/**
 * The destination's Nova must keep instances' disks in the same RBD pool as the source's. Nova
 * takes any two hosts with {@code images_type = rbd} for sharing that storage, and builds the
 * definition from its host's own settings at each start. In another cluster it would find no disk,
 * and make a fresh one from the instance's image.
 *
 * <p>Each host's driver writes its own cluster and pool to a file for the agent.
 *
 * @param fsid the cluster's, or empty if the driver has not said
 * @param pool empty if that Nova does not keep disks in Ceph
 */
record SameNovaPool(String fsid, String pool) implements Need {
  private static final SameNovaPool UNTOLD = new SameNovaPool("", "?");
  private static final String UPGRADE = "upgrade waves-nova there, and restart nova-compute";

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

  /**
   * Why this host cannot take a guest whose instance disks are files. The destination judges that
   * by itself, so that the sources of earlier releases are covered too.
   */
  static Optional<String> objectionToFiles(Element domain, HostOffers offers) throws IOException {
    String ofInstance = ".*/" + Pattern.quote(Xml.text(domain, "uuid")) + "/disk[^/]*";
    if (!Offer.isNeededFor(domain)
        || DomainDisks.of(domain).stream()
            .noneMatch(
                disk -> disk.hasPath() && !disk.readOnly() && disk.name().matches(ofInstance))) {
      return Optional.empty();
    }
    SameNovaPool here = read(offers);
    return here.fsid.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the guest's disks are files, but at its next start Nova would look for them in %s. Choose a host whose Nova has the source's images_type"
                .formatted(here.place()));
  }

  private static SameNovaPool read(HostOffers offers) throws IOException {
    try {
      JsonNode told = Json.MAPPER.readTree(Files.readAllBytes(offers.folder().resolve(".pool")));
      return new SameNovaPool(told.path("fsid").asText(), told.path("pool").asText());
    } catch (NoSuchFileException earlierDriver) {
      return UNTOLD;
    }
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
              + UPGRADE);
    } else if (here.equals(UNTOLD)) {
      return Optional.of("its Nova has not said where it keeps disks: " + UPGRADE);
    }
    return equals(here)
        ? Optional.empty()
        : Optional.of(
            "the guest's disks are in %s, but at its next start Nova would look for them in %s. Choose a host whose Nova has the same images_rbd_pool and cluster"
                .formatted(place(), here.place()));
  }

  private String place() {
    return pool.isEmpty()
        ? "its folder of instances"
        : "the pool %s of the Ceph cluster %s".formatted(pool, fsid);
  }
}
