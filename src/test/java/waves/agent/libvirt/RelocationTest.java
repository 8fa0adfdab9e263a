package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.disk.MovedDisk;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.storage.Disk;
import waves.agent.storage.Mounts;

class RelocationTest {
  private static final String OF_NOVA =
      "<metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>";

  @TempDir Path root;

  @Test
  void aDiskMayGoToAnotherFolder() throws IOException {
    assertThat(admit("", "other/disk")).contains(root + "/other/disk");
  }

  @Test
  void butNotOneOfNovasWhichWouldNotLookThere() {
    assertThatThrownBy(() -> admit(OF_NOVA, "other/disk"))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining("Nova would look for it at " + root + "/instances/disk");
  }

  @Test
  void unlessALinkLeadsThere() throws IOException {
    Files.createSymbolicLink(
        root.resolve("instances"), Files.createDirectory(root.resolve("other")));

    assertThat(admit(OF_NOVA, "other/disk")).contains(root + "/other/disk");
  }

  private String admit(String metadata, String to) throws IOException {
    String from = root + "/instances/disk";
    var relocation =
        new Relocation(
            Map.of(Disk.file(from, false), new MovedDisk(from, root.resolve(to), "raw", 1)),
            Map.of());
    var check =
        new DefinitionCheck(
            "web",
            new AllowedPaths(root.resolve("run/waves"), Mounts.OWN),
            pool -> {
              throw new IOException("no pool " + pool);
            });
    String definition =
        """
        <domain type='kvm'><name>web</name><uuid>0f8fad5b-d9cb-469f-a165-70867728950e</uuid>
        %s<devices><disk type='file'>
          <driver type='raw'/><source file='%s'/><target dev='vda'/>
        </disk></devices></domain>\
        """
            .formatted(metadata, from);
    return Xml.print(relocation.admit(definition, check));
  }
}
