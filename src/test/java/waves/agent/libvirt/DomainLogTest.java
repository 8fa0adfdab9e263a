package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
