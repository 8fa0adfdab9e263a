package waves.agent.libvirt;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DomainLogTest {
  @Test
  void theCauseIsTheFirstErrorOfTheLatestQemu(@TempDir Path folder) throws IOException {
    var log = new DomainLog(folder.resolve("web.log"));
    assertThat(log.cause()).isEqualTo("see libvirt's log of the domain on that host");
    Files.writeString(
        log.file(),
        """
        2027-01-09T01:00:00.000000Z qemu-system-x86_64: an earlier failure
        2027-01-10 02:00:00.000+0000: starting up libvirt version: 11.3.0, qemu version: 10.0.2
        /usr/bin/qemu-system-x86_64 -name guest=web
        2027-01-10T02:00:01.000000Z qemu-system-x86_64: warning: TCG lacks a feature
        2027-01-10T02:00:02.000000Z qemu-system-x86_64: Size mismatch: 0000:00:02.0/e1000.rom
        2027-01-10T02:00:03.000000Z qemu-system-x86_64: terminating on signal 15 from pid 7
        2027-01-10 02:00:03.000+0000: shutting down, reason=failed
        """);
    assertThat(log.cause()).isEqualTo("its log says: Size mismatch: 0000:00:02.0/e1000.rom");
  }

  @Test
  void onlyAStartChangesTheLastStartHoweverMuchFollowsIt(@TempDir Path folder) throws IOException {
    var log = DomainLog.in(folder, "web");
    assertThat(log.lastStart()).isEmpty();
    Files.writeString(log.file(), "01:00: starting up libvirt version: 11.3.0\n");
    for (int i = 0; i < 3; i++) {
      assertThat(log.lastStart()).contains("01:00");
      Files.writeString(log.file(), "qemu: warning\n".repeat(1000), APPEND);
    }
    Files.writeString(log.file(), "02:00: starting up libvirt version: 11.3.0\n", APPEND);
    assertThat(log.lastStart()).contains("02:00");
  }

  @Test
  void withNoFolderOfLogsOnlyLocalDisksCanShowARun(@TempDir Path folder) throws IOException {
    var log = DomainLog.in(folder.resolve("hidden"), "web");
    Path disk = Files.writeString(folder.resolve("web.img"), "one");
    var before = UseMarks.read(log, List.of(disk.toString()), false).orElseThrow();
    Files.setLastModifiedTime(disk, FileTime.fromMillis(1));

    assertThat(UseMarks.read(log, List.of(disk.toString()), false)).get().isNotEqualTo(before);
    assertThat(UseMarks.read(log, List.of(disk.toString()), true)).isEmpty();
  }
}
