package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Range;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.site.Store;

class ProxiesTest implements OpenFiles {
  private static final Range<Integer> USUAL = Range.closed(32768, 60999);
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

  private boolean hasRemoteMount;

  /** The process that writes a pipe which process 1 reads, if any. */
  private String pipesWriter = "";

  @Override
  public Stream<String> serversOf(String pid) {
    return pid.equals("7") ? Stream.of("10.0.0.7") : Stream.of();
  }

  @Override
  public boolean hasData(String pid) {
    return pid.matches("1|7");
  }

  @Override
  public Set<String> pipes(String pid, boolean written) {
    return pid.equals(written ? pipesWriter : "1") ? Set.of("pipe:[5]") : Set.of();
  }

  @Override
  public boolean anyMayBeRemote() {
    return hasRemoteMount;
  }

  /**
   * Process 6 is a child of process 5. Process 1 has a local file open, and process 7 one of
   * 10.0.0.7.
   */
  private List<String> behind(String table, String server) throws IOException {
    return new Proxies(
            table,
            Set.of("10.0.0.1"),
            pid -> pid.equals("5") ? Stream.of("5", "6") : Stream.of(pid))
        .behind(server, this);
  }

  @Test
  void aProxyMayDialFromAChild() throws IOException {
    String table =
        """
        u_str ESTAB 0 0 /run/tunnel 11 * 12 users:(("ssh",pid=5,fd=5))
        tcp   ESTAB 0 0 10.0.0.1:40002 10.0.0.8:22 users:(("nc",pid=6,fd=3))
        """;

    assertThat(behind(table, "/run/tunnel")).containsExactly("10.0.0.8:22");
  }

  @Test
  void aServerWithALocalFileMayAlsoReadFromAnotherMachineThroughAPipe() throws IOException {
    String table =
        """
        u_str ESTAB 0 0 /run/own 11 * 12 users:(("nbdkit",pid=1,fd=4))
        tcp   ESTAB 0 0 10.0.0.1:40002 10.0.0.8:22 users:(("ssh",pid=9,fd=3))
        """;
    assertThat(behind(table, "/run/own")).isEmpty();

    pipesWriter = "9";
    assertThat(behind(table, "/run/own")).containsExactly(Store.BEHIND_LOCAL);
  }

  @Test
  void aProxyMayBeTwoEndsOfAPipe() throws IOException {
    String table =
        """
        u_str ESTAB 0 0 /run/tunnel 11 * 12 users:(("nc",pid=8,fd=4))
        tcp   ESTAB 0 0 10.0.0.1:40002 10.0.0.8:10809 users:(("nc",pid=9,fd=3))
        """;

    assertThat(behind(table, "/run/tunnel")).containsExactly(Store.BEHIND_LOCAL);
  }

  @Test
  void aServerMayExportAnotherMachinesFile() throws IOException {
    assertThat(
            behind("u_str ESTAB 0 0 /run/db 11 * 12 users:((\"qemu-nbd\",pid=7,fd=5))", "/run/db"))
        .containsExactly("10.0.0.7");
  }

  @Test
  void anotherUsersProxyIsFollowedByItsService() throws IOException {
    String table =
        """
        tcp LISTEN 0 5 127.0.0.1:7000 0.0.0.0:* uid:99 cgroup:/system.slice/haproxy.service <->
        tcp ESTAB 0 0 127.0.0.1:7000 127.0.0.1:40000 uid:99 cgroup:/system.slice/haproxy.service <->
        tcp ESTAB 0 0 10.0.0.1:40001 10.0.0.8:7000 uid:99 cgroup:/system.slice/haproxy.service <->
        tcp ESTAB 0 0 10.0.0.1:40002 10.0.0.6:389 cgroup:/system.slice/sssd.service <->
        """;

    assertThat(behind(table, "127.0.0.1:7000"))
        .containsExactly(Store.BEHIND_LOCAL, "10.0.0.8:7000");
  }

  @Test
  void orByItsLogin() throws IOException {
    String table =
        """
        tcp ESTAB 0 0 127.0.0.1:7000 127.0.0.1:40000 uid:99 cgroup:/user.slice/session-4.scope <->
        tcp ESTAB 0 0 10.0.0.1:40001 10.0.0.8:22 uid:99 cgroup:/user.slice/session-4.scope <->
        """;

    assertThat(behind(table, "127.0.0.1:7000")).containsExactly(Store.BEHIND_LOCAL, "10.0.0.8:22");
  }

  @Test
  void anotherUsersServiceMayExportAnotherMachinesFile() throws IOException {
    String hidesProcess7 = "tcp ESTAB 0 0 10.0.0.1:7000 10.0.0.2:40000 cgroup:/nbd.service <->";

    assertThat(behind(hidesProcess7, "10.0.0.1:7000")).containsExactly("10.0.0.1:7000");
    hasRemoteMount = true;
    assertThat(behind(hidesProcess7, "10.0.0.1:7000")).contains(Store.BEHIND_LOCAL);
  }

  @Test
  void aHiddenServerWithNoServiceMayOwnAnyConnectionOfItsUser() throws IOException {
    String table =
        """
        tcp LISTEN 0 5 0.0.0.0:7000 0.0.0.0:* uid:99 cgroup:/ <->
        tcp ESTAB 0 0 10.0.0.1:7000 10.0.0.2:40000 uid:99 cgroup:/ <->
        tcp ESTAB 0 0 10.0.0.1:40001 10.0.0.8:7000 uid:%d cgroup:/ <->
        """;

    assertThat(behind(table.formatted(99), "10.0.0.1:7000")).contains(Store.BEHIND_LOCAL);
    assertThat(behind(table.formatted(98), "10.0.0.1:7000")).containsExactly("10.0.0.1:7000");
  }

  @Test
  void onlyAListenerThatOtherMachinesCanDialAcceptsDisks() {
    for (String address : List.of("0.0.0.0", "127.0.0.1")) {
      var proxies =
          new Proxies("tcp LISTEN 0 5 %s:2049 0.0.0.0:*".formatted(address), Set.of(), Stream::of);
      assertThat(proxies.listensAtAny(Set.of(2049))).isEqualTo(address.equals("0.0.0.0"));
      assertThat(proxies.listensAtAny(Set.of(3260))).isFalse();
    }
  }

  @Test
  void aHostServesWhereOthersThanItsAgentHaveClientsFromOutside() {
    var proxies = new Proxies(TABLE, Set.of("10.0.0.1"), Stream::of);

    assertThat(proxies.served(9, USUAL)).containsExactly("10.0.0.1:10809");
    assertThat(proxies.served(3, USUAL)).isEmpty();
    assertThat(proxies.clientsOf(proxies.served(9, USUAL))).containsExactly("10.0.0.2");
  }

  /** A proxy with no listener, which has one client. */
  private static String oneShot(int port, int clientsPort) {
    return """
    tcp ESTAB 0 0 10.0.0.1:%d 10.0.0.2:%d users:(("socat",pid=3,fd=6))
    tcp ESTAB 0 0 10.0.0.1:40002 10.0.0.9:10809 users:(("socat",pid=3,fd=7))
    """
        .formatted(port, clientsPort);
  }

  private static List<String> served(String table) {
    return new Proxies(table, Set.of("10.0.0.1"), Stream::of).served(9, USUAL);
  }

  @ParameterizedTest
  @CsvSource({"10809, 40001", "2049, 800", "50000, 40001"})
  void soDoesOneThatHasClosedItsListener(int port, int clientsPort) throws IOException {
    String table = oneShot(port, clientsPort);
    String front = "10.0.0.1:" + port;

    assertThat(served(table)).containsExactly(front);
    assertThat(behind(table, front)).containsExactly(front, "10.0.0.9:10809");
  }

  /** The leader then finds that guests dial an untraced port, and calls no rack safe. */
  @Test
  void oneWhosePortsLookLikeAClientsIsNotListedAsTraced() {
    assertThat(served(oneShot(50000, 800))).doesNotContain("10.0.0.1:50000");
  }

  @Test
  void aClientOfManyServersIsNotTakenForOne() {
    String bricks =
        IntStream.range(0, 200)
            .mapToObj(i ->
                "tcp ESTAB 0 0 10.0.0.1:%d 10.0.1.%d:49152 users:((\"socat\",pid=3,fd=9))\n"
                    .formatted(41000 + i, i))
            .collect(Collectors.joining());

    assertThat(served(bricks + oneShot(10809, 40001))).containsExactly("10.0.0.1:10809");
  }

  @Test
  void aGuestsConnectionsAreNotTakenForAServers() {
    assertThat(served(oneShot(50000, 49152).replace("socat", "qemu-system-x86"))).isEmpty();
  }

  @Test
  void theKernelSaysWhichPortsItGivesToClients() throws IOException {
    try (var any = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(Proxies.clientPorts().contains(any.getLocalPort())).isTrue();
    }
  }

  @Test
  void aSocketIsKnownByItsFileWhateverPathItsServerBound(@TempDir Path folder) throws IOException {
    Path file = Files.createFile(folder.resolve("db"));
    String table =
        "u_str ESTAB 0 0 /mnt/db 11 * 12 users:((\"qemu-nbd\",pid=1,fd=5)) <-> ino:%s dev:0/1"
            .formatted(Files.getAttribute(file, "unix:ino"));

    assertThat(behind(table, file.toString())).isEmpty();
    assertThat(behind("", file.toString())).containsExactly(Store.BEHIND_LOCAL);
  }

  @Test
  void aHopMayBeAUnixSocketOrTheHostsOwnAddress() throws IOException {
    assertThat(behind(TABLE, "/run/front")).containsExactly("10.0.0.9:10809");
    assertThat(behind(TABLE, "10.0.0.1:10809")).containsExactly("10.0.0.1:10809", "10.0.0.9:10809");
    assertThat(behind(TABLE, "10.0.0.1:2049")).containsExactly("10.0.0.1:2049");
  }

  @Test
  void aChainOfProxiesIsFollowedToItsServerAndNotToItsOtherClients() throws IOException {
    assertThat(behind(TABLE, "/run/relay")).containsExactly("10.0.0.9:10809");
  }

  @Test
  void aServerThatDialsNobodyIsTheHostsOwn() throws IOException {
    assertThat(behind(TABLE, "/run/own")).isEmpty();
  }

  @Test
  void whatCannotBeSeenMayLeadAnywhere() throws IOException {
    assertThat(behind(TABLE, "127.0.0.1:3260")).containsExactly(Store.BEHIND_LOCAL);
    assertThat(behind(TABLE, "127.0.0.1")).containsExactly(Store.BEHIND_LOCAL);
    assertThatIOException().isThrownBy(() -> behind(TABLE, "127.0.0.1:9"));
  }
}
