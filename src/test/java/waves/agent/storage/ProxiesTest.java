package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.site.Store;

class ProxiesTest {
  private static final String TABLE =
      """
      u_str ESTAB  0 0 /run/own 11 * 12 users:(("qemu-nbd",pid=1,fd=5))
      u_str ESTAB  0 0 /run/relay 13 * 14 users:(("nbdkit",pid=2,fd=5))
      tcp   ESTAB  0 0 127.0.0.1:40000 127.0.0.1:10809 users:(("nbdkit",pid=2,fd=6))
      u_str ESTAB  0 0 /run/front 15 * 16 users:(("qemu-nbd",pid=4,fd=5))
      u_str ESTAB  0 0 * 14 * 13 users:(("qemu-nbd",pid=4,fd=6))
      u_str ESTAB  0 0 * 17 * 18 users:(("qemu-nbd",pid=1,fd=1))
      u_str ESTAB  0 0 /run/systemd/journal/stdout 18 * 17
      tcp   LISTEN 0 5 0.0.0.0:10809 0.0.0.0:* users:(("haproxy",pid=3,fd=4))
      tcp   ESTAB  0 0 127.0.0.1:10809 127.0.0.1:40000 users:(("haproxy",pid=3,fd=5))
      tcp   ESTAB  0 0 10.0.0.1:10809 10.0.0.2:40001 users:(("haproxy",pid=3,fd=6))
      tcp   ESTAB  0 0 10.0.0.1:40002 10.0.0.9:10809 users:(("haproxy",pid=3,fd=7))
      tcp   ESTAB  0 0 127.0.0.1:3260 127.0.0.1:40003
      """;

  private static Proxies proxies() {
    return new Proxies(TABLE, Set.of("10.0.0.1"));
  }

  @Test
  void aSocketIsKnownByItsFileWhateverPathItsServerBound(@TempDir Path folder) throws IOException {
    Path file = Files.createFile(folder.resolve("db"));
    String table =
        "u_str ESTAB 0 0 /mnt/db 11 * 12 users:((\"qemu-nbd\",pid=1,fd=5)) <-> ino:%s dev:0/1"
            .formatted(Files.getAttribute(file, "unix:ino"));

    assertThat(new Proxies(table, Set.of()).behind(file.toString())).isEmpty();
    assertThat(new Proxies("", Set.of()).behind(file.toString()))
        .containsExactly(Store.BEHIND_LOCAL);
  }

  @Test
  void aHopMayBeAUnixSocketOrTheHostsOwnAddress() throws IOException {
    assertThat(proxies().behind("/run/front")).containsExactly("10.0.0.9:10809");
    assertThat(proxies().behind("10.0.0.1:10809"))
        .containsExactly("10.0.0.1:10809", "10.0.0.9:10809");
    assertThat(proxies().behind("10.0.0.1:2049")).containsExactly("10.0.0.1:2049");
  }

  @Test
  void aChainOfProxiesIsFollowedToItsServerAndNotToItsOtherClients() throws IOException {
    assertThat(proxies().behind("/run/relay")).containsExactly("10.0.0.9:10809");
  }

  @Test
  void aServerThatDialsNobodyIsTheHostsOwn() throws IOException {
    assertThat(proxies().behind("/run/own")).isEmpty();
  }

  @Test
  void whatCannotBeSeenMayLeadAnywhere() throws IOException {
    assertThat(proxies().behind("127.0.0.1:3260")).containsExactly(Store.BEHIND_LOCAL);
    assertThat(proxies().behind("127.0.0.1")).containsExactly(Store.BEHIND_LOCAL);
    assertThatIOException().isThrownBy(() -> proxies().behind("127.0.0.1:9"));
  }
}
