package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.AgentJvm;

/** One crossing of {@code checks/disks}: Linux guests and their disks, through a real cluster. */
@EnabledIf(
    value = "waves.lab.qemu.QemuLabIT#hasLibvirtAndLinux",
    disabledReason = "needs QEMU, gcc and a kernel")
class DiskSoakIT {
  @Test
  @Timeout(600)
  void aLoneGuestAndAGroupKeepEveryWriteThoughAnAgentDies(@TempDir Path folder) throws IOException {
    String launcher =
        """
        #!/bin/sh
        exec '%s' -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED -jar '%s' "$@"
        """
            .formatted(AgentJvm.java(), Path.of("target/waves.jar").toAbsolutePath());
    Path waves = Files.writeString(folder.resolve("waves"), launcher);
    Files.setPosixFilePermissions(waves, PosixFilePermissions.fromString("rwx------"));
    String said =
        Programs.run(
            List.of(
                "checks/disks",
                "--driver=qemu",
                "--crossings=1",
                "--only=seeding: kill destination agent",
                "--waves=" + waves,
                "--out=" + folder.resolve("out")));
    assertThat(said).contains("3 moves are right");
  }
}
