package waves.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.Command;
import waves.lab.cluster.Nodes;
import waves.net.Address;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Transport;
import waves.site.SiteReader;

/** The case of {@code PlainRatisIT.aLeaderThatWasFrozenServesStaleReads}, on a real scheduler. */
class FrozenLeaderIT {
  private static final StillDispatcher STILL = new StillDispatcher(60, Map.of());
  private static final String READ =
      "GET /v1/actions HTTP/1.1\r\nHost: s0\r\nConnection: close\r\n%s: true\r\n\r\n"
          .formatted(Transport.DIRECT_HEADER);

  @TempDir Path folder;

  @Test
  void aReadThatWaitsForItToWakeIsNotAnsweredFromTheOldState() throws Exception {
    var cluster = new LocalCluster(folder, 3);
    Process s0 = startProcess(cluster);
    try (cluster;
        ApiClient client = cluster.client(OPERATOR)) {
      cluster.start("s1", _ -> STILL);
      cluster.start("s2", _ -> STILL);
      client.survey(SiteReader.read(Path.of("examples/demo")));
      await().atMost(Duration.ofSeconds(90)).ignoreExceptions().until(() -> leads(cluster, client));
      try (Socket before = connect(cluster)) {
        before.getOutputStream().write(READ.getBytes(UTF_8));
        assertThat(answer(before)).startsWith("HTTP/1.1 200");
      }

      try (Socket reader = connect(cluster)) {
        signal("STOP", s0);
        assertThat(client.command(Command.newBuilder().setSetPaused(true)).accepted()).isTrue();
        reader.getOutputStream().write(READ.getBytes(UTF_8));
        signal("CONT", s0);

        assertThat(answer(reader)).containsPattern("^HTTP/1.1 (307|503)");
      }
    } finally {
      s0.destroyForcibly().waitFor();
    }
  }

  /** Restarts any other leader. */
  private static boolean leads(LocalCluster cluster, ApiClient client) throws IOException {
    String leader = client.status().leader();
    if (!leader.equals("s0") && client.replica("s0").leader() != null) {
      cluster.stop(leader);
      cluster.start(leader, _ -> STILL);
    }
    return leader.equals("s0");
  }

  private Process startProcess(LocalCluster cluster) throws IOException {
    List<String> command =
        Nodes.java("-Dwaves.test", List.of("-XX:TieredStopAtLevel=1"), Nodes.MAIN);
    command.addAll(List.of("scheduler", "--id=s0", "--cluster=" + cluster.path));
    command.add("--data=" + folder.resolve("s0"));
    command.add("--runtime=" + folder.resolve("s0-run"));
    return new ProcessBuilder(command).redirectError(folder.resolve("s0.log").toFile()).start();
  }

  private static Socket connect(LocalCluster cluster) throws IOException {
    Address api = cluster.file.scheduler("s0").api();
    var sockets = cluster.credentials(OPERATOR).context(_ -> true).getSocketFactory();
    var socket = (SSLSocket) sockets.createSocket(api.host(), api.port());
    socket.setSoTimeout(60_000);
    socket.startHandshake();
    return socket;
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private static void signal(String name, Process process) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }
}
