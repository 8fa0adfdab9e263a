package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;
import waves.site.Json;

final class SameNovaPoolTest {
  private static final String UUID = "0f8fad5b-d9cb-469f-a165-70867728950e";
  private static final String ROOT_DISK = "vms/" + UUID + "_disk";

  @TempDir Path root;

  @Test
  void aRootDiskMayGoOnlyToANovaWithTheSameClusterAndPool() throws IOException {
    SameNovaPool need = needOf(ROOT_DISK, nova("a", "vms")).orElseThrow();

    assertThat(need.objection(nova("a", "vms"))).isEmpty();
    assertThat(need.objection(nova("b", "vms")).orElseThrow())
        .contains("would look for them in the pool vms of the Ceph cluster b");
    assertThat(need.objection(nova("a", "fast")).orElseThrow()).contains("the pool fast");
    assertThat(need.objection(nova("", "")).orElseThrow()).contains("its folder of instances");
  }

  @Test
  void aDriverThatDoesNotTellIsNotTrustedAtEitherEnd() throws IOException {
    var silent = new HostOffers(root);

    assertThat(needOf(ROOT_DISK, nova("a", "vms")).orElseThrow().objection(silent).orElseThrow())
        .contains("upgrade waves-nova");
    assertThat(needOf(ROOT_DISK, silent).orElseThrow().objection(silent).orElseThrow())
        .startsWith("the source's Nova has not said");
  }

  @Test
  void aCinderVolumeMayGoToAnyNova() throws IOException {
    assertThat(needOf("volumes/volume-" + UUID, nova("a", "vms"))).isEmpty();
  }

  private static Element definition(String disk) throws IOException {
    return Xml.parse(
        """
        <domain><uuid>%s</uuid>
          <metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>
          <devices>%s</devices>
        </domain>
        """
            .formatted(UUID, disk));
  }

  private static Element onRbd(String image) throws IOException {
    return definition(
        "<disk type='network'><source protocol='rbd' name='%s'/></disk>".formatted(image));
  }

  /** The need is passed through JSON, as it is between agents. */
  private static Optional<SameNovaPool> needOf(String image, HostOffers source) throws IOException {
    return SameNovaPool.of(onRbd(image), source).orElse(null) instanceof Need need
        ? Optional.of(
            (SameNovaPool) Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(need), Need.class))
        : Optional.empty();
  }

  /** A host whose driver has written its file. */
  private HostOffers nova(String fsid, String pool) throws IOException {
    Path folder = Files.createTempDirectory(root, "offers");
    Files.writeString(
        folder.resolve(".pool"), "{\"fsid\": \"%s\", \"pool\": \"%s\"}".formatted(fsid, pool));
    return new HostOffers(folder);
  }
}
