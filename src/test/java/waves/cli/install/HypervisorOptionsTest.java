package waves.cli.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HypervisorOptionsTest {
  private static final URI EARLIER =
      URI.create("libvirt:/sock?folder=/run/w&disks=/old&store=a:/mnt/a&only=web&disks=x");

  @TempDir Path folder;

  private static HypervisorOptions.Choice choose(String... words) {
    return CommandLine.populateCommand(new HypervisorOptions(), words).choose(Optional.of(EARLIER));
  }

  @Test
  void withNoOptionTheEarlierSettingStays() {
    assertThat(choose()).isEqualTo(new HypervisorOptions.Choice(EARLIER, null));
  }

  @Test
  void eachOptionReplacesOnlyItsOwnFolder() throws IOException {
    Path disks = Files.createDirectory(folder.resolve("my disks"));

    var choice = choose("--disks=" + disks, "--store=b:/mnt/b");

    assertThat(choice.newDiskFolder()).isEqualTo(disks);
    assertThat(choice.uri().getQuery())
        .isEqualTo(
            "folder=/run/w&store=a:/mnt/a&disks=" + disks + "&store=b:/mnt/b&only=web&disks=x");
    assertThat(choose("--store=a:/mnt/new").uri().getQuery())
        .contains("&store=a:/mnt/new")
        .doesNotContain("/mnt/a");
  }

  @Test
  void aNewHypervisorKeepsTheFoldersThatItDoesNotName() {
    String hypervisor = "--hypervisor=libvirt:/sock?folder=/run/w";
    assertThat(choose(hypervisor + "&same=/dev/drbd").uri().getQuery())
        .isEqualTo("folder=/run/w&same=/dev/drbd&disks=/old&store=a:/mnt/a");
    assertThat(choose(hypervisor + "&disks=/new").uri().getQuery())
        .isEqualTo("folder=/run/w&disks=/new&store=a:/mnt/a");
    assertThat(choose(hypervisor + "&store=b:/old").uri().getQuery())
        .isEqualTo("folder=/run/w&store=b:/old&store=a:/mnt/a");
  }

  @Test
  void aFolderThatCannotServeIsRefused() {
    assertThatThrownBy(() -> choose("--disks=" + folder.resolve("none")))
        .hasMessageContaining("not a folder");
    assertThatThrownBy(() -> choose("--store=/mnt/b")).hasMessageContaining("NAME:DIR");
    assertThatThrownBy(() -> choose("--store=b:relative")).hasMessageContaining("absolute path");
  }
}
