package waves.agent.libvirt;

import static com.google.common.collect.Iterables.getOnlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.site.Json;

final class NovaFindsDisksTest {
  private static final String UUID = "0f8fad5b-d9cb-469f-a165-70867728950e";
  private static final String INSTANCES = "/var/lib/nova/instances";

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"qcow2,qcow2", "qcow2,flat", "raw,flat"})
  void aFileMayGoToANovaThatReadsItsFormat(String format, String imagesType) throws IOException {
    assertThat(objection(file("disk", format), nova(imagesType, INSTANCES))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"disk", "disk.eph0", "disk.swap"})
  void aRawFileMayNotGoToANovaThatTakesItForQcow2(String name) throws IOException {
    assertThat(objection(file(name, "raw"), nova("qcow2", INSTANCES)).orElseThrow())
        .contains("are raw", "read them as qcow2");
  }

  @Test
  void aFileMayNotGoToANovaThatLooksElsewhere() throws IOException {
    String disk = file("disk", "qcow2");

    assertThat(objection(disk, nova("qcow2", "/srv/nova")).orElseThrow()).contains("in /srv/nova");
    assertThat(objection(disk, Map.of("images_type", "lvm", "volume_group", "vg")).orElseThrow())
        .contains("look for them in the volume group vg");
    assertThat(objection(disk, Map.of("images_type", "rbd", "pool", "vms")).orElseThrow())
        .contains("look for them in the Ceph pool vms");
    assertThat(objection(disk, Map.of("fsid", "a", "pool", "vms")).orElseThrow())
        .contains("look for them in the pool vms of the Ceph cluster a");
  }

  @Test
  void aLogicalVolumeNeedsItsVolumeGroup() throws IOException {
    String disk = "<disk type='block'><source dev='/dev/vg/%s_disk'/></disk>".formatted(UUID);

    assertThat(objection(disk, Map.of("images_type", "lvm", "volume_group", "vg"))).isEmpty();
    assertThat(objection(disk, Map.of("images_type", "lvm", "volume_group", "b"))).isPresent();
    assertThat(objection(disk, nova("flat", INSTANCES))).isPresent();
  }

  @Test
  void anEarlierDriverIsTrustedOnlyWithQcow2() throws IOException {
    Map<String, String> earlier = Map.of("fsid", "", "pool", "");

    assertThat(objection(file("disk", "qcow2"), earlier)).isEmpty();
    assertThat(objection(file("disk", "raw"), earlier).orElseThrow())
        .contains("upgrade waves-nova");
  }

  @Test
  void aConfigDriveAndAVolumeMayGoToAnyNova() throws IOException {
    assertThat(needsOf(file("disk.config", "raw"))).isEmpty();
    assertThat(needsOf("<disk type='file'><source file='/mnt/volume-1'/></disk>")).isEmpty();
  }

  private static String file(String name, String format) {
    return "<disk type='file'><driver type='%s'/><source file='%s/%s/%s'/></disk>"
        .formatted(format, INSTANCES, UUID, name);
  }

  private static Map<String, String> nova(String imagesType, String instancesPath) {
    return Map.of("images_type", imagesType, "instances_path", instancesPath);
  }

  private static Set<NovaFindsDisks> needsOf(String disk) throws IOException {
    return NovaFindsDisks.of(
        Xml.parse(
            """
            <domain><uuid>%s</uuid>
              <metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>
              <devices>%s</devices>
            </domain>
            """
                .formatted(UUID, disk)));
  }

  /** The need is passed through JSON, as it is between agents. */
  private Optional<String> objection(String disk, Map<String, String> told) throws IOException {
    Files.write(root.resolve(".pool"), Json.MAPPER.writeValueAsBytes(told));
    byte[] sent = Json.MAPPER.writeValueAsBytes(getOnlyElement(needsOf(disk)));
    return ((NovaFindsDisks) Json.MAPPER.readValue(sent, Need.class))
        .objection(new HostOffers(root));
  }
}
