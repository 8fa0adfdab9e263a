package waves.agent.bare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.agent.hypervisor.Capable.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;
import waves.site.BadInput;
import waves.site.Json;

/** What the driver refuses. These need no QEMU. */
@Timeout(60)
class QemuDriverTest {
  @TempDir Path folder;
  private volatile String runState = "running";
  private volatile long memoryBytes = 4096;
  private final List<JsonNode> ids = new CopyOnWriteArrayList<>();
  private int windows;
  private volatile boolean kvm;
  private volatile String machine = "pc-q35-11.1";

  @ParameterizedTest
  @CsvSource({
    "7,2,'QEMU 7.2.3, which is too old'",
    "8,2,'QEMU 8.2.3, whose emulation loses writes'",
    "11,1,'QEMU 11.1.3, which would stop it unasked'"
  })
  void listsButDoesNotMoveTheGuestOfAnUnfitQemu(int major, int minor, String why)
      throws IOException {
    String vm = "web/1, é";
    try (var _ = pretend(vm, QemuFolder.MONITOR, major, minor);
        var _ = pretend(vm, QemuFolder.FENCE, major, minor);
        Hypervisor host = attach("true")) {
      String obstacle = host.guests().getFirst().obstacle();
      assertThat(obstacle).startsWith("it is under " + why);
      assertThat(host.guests())
          .containsExactly(new Guest(vm, Guest.State.RUNNING, 4096, 0, 2, obstacle));
      assertThatIOException()
          .isThrownBy(() -> host.startSending(vm, 1))
          .withMessageStartingWith(vm + " is under " + why);
    }
  }

  @ParameterizedTest
  @CsvSource({"8,2,true,pc-q35-8.2", "9,0,false,microvm", "11,2,false,pc-q35-11.0"})
  void findsNoObstacleInAQemuThatCanHoldACopy(int major, int minor, boolean underKvm, String type)
      throws IOException {
    kvm = underKvm;
    machine = type;
    try (var _ = pretend("web", QemuFolder.MONITOR, major, minor);
        var _ = pretend("web", QemuFolder.FENCE, major, minor);
        Hypervisor host = attach("true")) {
      assertThat(host.guests())
          .containsExactly(new Guest("web", Guest.State.RUNNING, 4096, 0, 2, ""));
    }
  }

  @Test
  void doesNotSendAGuestThatHasFallenAsleepSinceItWasDescribed() throws IOException {
    runState = "suspended";
    try (var _ = pretend("web", QemuFolder.MONITOR, 10, 0);
        var _ = pretend("web", QemuFolder.FENCE, 10, 0);
        Hypervisor host = attach("true")) {
      assertThatIOException()
          .isThrownBy(() -> host.startSending("web", 1))
          .withMessage("web was paused or resumed while its destination started");
    }
  }

  @Test
  void aShortSampleIsTheMeanOfSeveralWindows() throws IOException {
    memoryBytes = 1 << 30;
    try (var _ = pretend("web", QemuFolder.MONITOR, 10, 0);
        var _ = pretend("web", QemuFolder.FENCE, 10, 0);
        Hypervisor host = attach("true")) {
      assertThat(monitoring(host).sampleDirtyBytes("web", 0.5))
          .isEqualTo(Math.round(20.5 * 0.5 * (1 << 20)));
    }
  }

  @Test
  void waitsForADestinationWhoseSecondMonitorDoesNotListenYet() throws IOException {
    bind("deaf", QemuFolder.FENCE).close();
    String script =
        "cd '%s'; mv early.qmp web.qmp; mv deaf.fence web.fence; sleep 0.2; echo late; exit 3";
    try (Hypervisor host = attach(script.formatted(folder));
        var _ = pretend("early", QemuFolder.MONITOR, 10, 0)) {
      assertThatIOException()
          .isThrownBy(() -> host.startReceiving("web", 1, 4096))
          .withMessageEndingWith("status 3: late");
    }
  }

  @Test
  void saysWhyADestinationDidNotStart() throws IOException {
    try (Hypervisor host = attach("echo \"no disk for $1 of $2\"; exit 3")) {
      assertThatIOException()
          .isThrownBy(() -> host.startReceiving("web", 1, 4096))
          .withMessageEndingWith("status 3: no disk for web of 4096");
    }
  }

  /** QEMU gives the answer to a command that timed out to whoever is connected by then. */
  @Test
  void twoConnectionsGiveTheirCommandsDifferentIds() throws IOException {
    for (String vm : List.of("one", "two")) {
      try (ServerSocketChannel server = pretend(vm, QemuFolder.MONITOR, 10, 0)) {
        Qmp.over(SocketChannel.open(server.getLocalAddress()), vm, Duration.ofMinutes(1), _ -> {})
            .close();
      }
    }
    assertThat(ids).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void theSocketOfADeadQemuIsNoGuest() throws IOException {
    bind("web", QemuFolder.MONITOR).close();
    try (Hypervisor host = attach("true")) {
      assertThat(host.guests()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"qemu:/run", "qemu:run?start=/bin/true", "qemu:/run?start=/no/such/program"})
  void refusesABadUri(URI uri) {
    assertThatThrownBy(() -> new QemuDriver().attach(uri, "host", () -> {}))
        .isInstanceOf(BadInput.class);
  }

  private Hypervisor attach(String script) throws IOException {
    Path start = Files.writeString(folder.resolve("start"), "#!/bin/sh\n" + script + "\n");
    assertThat(start.toFile().setExecutable(true)).isTrue();
    return new QemuDriver()
        .attach(QemuDriver.uri(folder, start, folder.toString()), "host", () -> {});
  }

  /** A monitor that serves one client. */
  private ServerSocketChannel pretend(String vm, String kind, int major, int minor)
      throws IOException {
    ServerSocketChannel server = bind(vm, kind);
    Thread.startVirtualThread(() -> serve(server, major, minor));
    return server;
  }

  private ServerSocketChannel bind(String vm, String kind) throws IOException {
    return ServerSocketChannel.open(StandardProtocolFamily.UNIX)
        .bind(UnixDomainSocketAddress.of(new QemuFolder(folder).file(vm, kind)));
  }

  private void serve(ServerSocketChannel server, int major, int minor) {
    try (SocketChannel client = server.accept()) {
      var out = new PrintWriter(Channels.newWriter(client, UTF_8), true);
      var in = new BufferedReader(Channels.newReader(client, UTF_8));
      out.printf(
          "{\"QMP\":{\"version\":{\"qemu\":{\"major\":%d,\"minor\":%d,\"micro\":3}}}}%n",
          major, minor);
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        JsonNode command = Json.MAPPER.readTree(line);
        ids.add(command.path("id"));
        String answer =
            switch (command.path("execute").asText()) {
              case "query-status" -> "{\"status\":\"" + runState + "\"}";
              case "query-memory-size-summary" -> "{\"base-memory\":%d}".formatted(memoryBytes);
              case "query-cpus-fast" -> "[{},{}]";
              case "query-version" ->
                  "{\"qemu\":{\"major\":%d,\"minor\":%d,\"micro\":3}}".formatted(major, minor);
              case "query-kvm" -> "{\"enabled\":%b}".formatted(kvm);
              case "query-migrate-parameters" ->
                  major < 8 ? "{}" : "{\"avail-switchover-bandwidth\":0}";
              case "qom-get" -> "\"%s-machine\"".formatted(machine);
              case "qom-list-properties" ->
                  major < 11 ? "[]" : "[{\"name\":\"switchover-ack-legacy\"}]";
              case "query-machines" ->
                  "[{'name':'pc-q35-11.0','compat-props':[{'qom-type':'migration','property':'switchover-ack-legacy','value':'on'}]}]"
                      .replace('\'', '"');
              case "calc-dirty-rate" -> String.valueOf(++windows);
              case "query-dirty-rate" -> "{\"dirty-rate\":%d}".formatted(10 * windows);
              default -> "{}";
            };
        String kind =
            command.at("/arguments/path").asText().startsWith("/objects/") ? "error" : "return";
        out.printf("{\"%s\":%s,\"id\":%s}%n", kind, answer, command.path("id"));
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
