package waves.cli.drain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code examples/reboot-host} with a stand-in for ssh. */
class RebootExampleTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "true, echo two >boot, 0, true",
    "true, true, 1, true",
    "false, echo two >boot, 1, false"
  })
  void itSucceedsOnlyOnceThePatchedHostHasBootedAgain(
      String patch, String reboot, int status, boolean rebooted)
      throws IOException, InterruptedException {
    Files.writeString(folder.resolve("boot"), "one\n");
    Path ssh =
        Files.writeString(
            folder.resolve("ssh"),
            """
            #!/bin/sh
            case "$*" in
            *"-- b-17 cat "*) cat boot ;;
            *"-- b-17 sudo sh -e") sh -e ;;
            *"-- b-17 sudo systemctl reboot") touch rebooted; %s; exit 255 ;;
            *) exit 99 ;;
            esac
            """
                .formatted(reboot));
    Files.setPosixFilePermissions(ssh, PosixFilePermissions.fromString("rwx------"));
    var program =
        new ProcessBuilder(Path.of("examples/reboot-host").toAbsolutePath().toString(), "b-17")
            .directory(folder.toFile())
            .redirectErrorStream(true);
    program
        .environment()
        .putAll(
            Map.of(
                "PATH",
                folder + ":" + System.getenv("PATH"),
                "PATCH_COMMAND",
                patch,
                "REBOOT_WAIT_S",
                "0"));
    Process run = program.start();
    String said = new String(run.getInputStream().readAllBytes(), UTF_8);

    assertThat(run.waitFor()).as(said).isEqualTo(status);
    assertThat(Files.exists(folder.resolve("rebooted"))).isEqualTo(rebooted);
  }
}
