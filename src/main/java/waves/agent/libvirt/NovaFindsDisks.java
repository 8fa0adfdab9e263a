package waves.agent.libvirt;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.storage.RealPath;

/**
 * At the guest's next start, the destination's Nova must look for its disks where they are, and
 * read them in their own format. {@link SameNovaPool} says the same of disks in Ceph.
 *
 * <p>A Nova with {@code images_type = qcow2} takes every file for qcow2. It cannot start a guest on
 * a raw one, and would obey a qcow2 header that the guest had written into it. A Nova with {@code
 * flat} reads each file's format from its own records, so it takes both.
 *
 * @param kind qcow2 or raw for files, or else lvm
 * @param place the folder of instances, or the volume group
 */
record NovaFindsDisks(String kind, String place) implements Need {
  private static final String LVM = "lvm";

  /** Cinder's volumes and a config drive give no need, since no setting changes their format. */
  static Set<NovaFindsDisks> of(Element domain) {
    Set<NovaFindsDisks> needs = new LinkedHashSet<>();
    if (!Offer.isNeededFor(domain)) {
      return needs;
    }
    String uuid = Pattern.quote(Xml.text(domain, "uuid"));
    String name = "disk(?!\\.config)[^/]*";
    for (Element disk : DomainDisks.elements(domain)) {
      Matcher file =
          Pattern.compile("(.+)/" + uuid + "/" + name)
              .matcher(Xml.attribute(disk, "source", "file"));
      Matcher volume =
          Pattern.compile("/dev/([^/]+)/" + uuid + "_" + name)
              .matcher(Xml.attribute(disk, "source", "dev"));
      if (file.matches()) {
        String format = Xml.attribute(disk, "driver", "type");
        needs.add(new NovaFindsDisks(format.isEmpty() ? "raw" : format, file.group(1)));
      } else if (volume.matches()) {
        needs.add(new NovaFindsDisks(LVM, volume.group(1)));
      }
    }
    return needs;
  }

  @Override
  public String words() {
    return kind.equals(LVM)
        ? "a Nova that keeps its disks in the volume group " + place
        : "a Nova that reads %s disks from %s".formatted(kind, place);
  }

  @Override
  public int format() {
    return 3;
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
    NovaStorage here = NovaStorage.read(offers).orElse(new NovaStorage("", "", "", "", ""));
    if (here.imagesType().isEmpty() && here.keepsFiles()) {
      // Every Nova that keeps files reads qcow2, so an earlier driver may still receive that.
      return kind.equals("qcow2")
          ? Optional.empty()
          : Optional.of("its Nova has not said how it keeps disks: " + NovaStorage.UPGRADE);
    } else if (!looksInPlace(here)) {
      return Optional.of(
          "the guest's disks are in %s, but at its next start Nova would look for them in %s. Choose a host whose Nova has the source's images_type and instances_path"
              .formatted(kind.equals(LVM) ? "the volume group " + place : place, here.place()));
    }
    return here.imagesType().equals(kind) || here.imagesType().equals("flat")
        ? Optional.empty()
        : Optional.of(
            "the guest's disks are %s, but at its next start Nova would read them as %s. Choose a host whose Nova has the source's images_type, or run `openstack server migrate`, which converts them"
                .formatted(kind, here.imagesType()));
  }

  private boolean looksInPlace(NovaStorage here) {
    return kind.equals(LVM)
        ? here.volumeGroup().equals(place)
        : here.keepsFiles()
            && RealPath.followed(here.instancesPath()).equals(RealPath.followed(place));
  }
}
