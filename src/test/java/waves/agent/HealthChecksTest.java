package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Attempt;
import waves.control.proto.CheckTarget;

class HealthChecksTest {
  private static final Duration LIMIT = Duration.ofMillis(200);
  private static final Attempt MOVE =
      Attempt.newBuilder()
          .setId(1)
          .setVm("web")
          .setSource("a")
          .setDestination("b")
          .setCheck(CheckTarget.newBuilder().addAddresses("127.0.0.1").addAddresses("127.0.0.2"))
          .build();

  @Test
  void aGuestMustStillAnswerWhereItDidBeforeItsMove() throws IOException {
    HealthChecks checks;
    try (var guest = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      checks = checks("tcp:" + guest.getLocalPort());
      assertThat(checks.before(MOVE, List::of)).isTrue();
      assertThat(checks.probe(MOVE).passed()).isTrue();
    }
    assertThat(checks.probe(MOVE).failure())
        .matches("127.0.0.1 no longer answers TCP port \\d+ from a");

    assertThat(checks.before(MOVE, List::of)).isFalse();
    assertThat(checks.probe(MOVE)).isEqualTo(new HealthChecks.Result(false, ""));
  }

  @Test
  void aGuestWithNoStatedAddressIsProbedWhereItsHostKnowsIt(@TempDir Path folder)
      throws IOException {
    Path table =
        Files.writeString(
            folder.resolve("arp"),
            """
            IP address  HW type  Flags  HW address         Mask  Device
            127.0.0.1   0x1      0x2    52:54:00:00:00:01  *     br0
            127.0.0.2   0x1      0x2    52:54:00:00:00:02  *     br0
            127.0.0.3   0x1      0x2    52:54:00:00:00:01  *     virbr0
            """);
    List<String> learnt = new Neighbours(table).addressesOf(List.of("52:54:00:00:00:01"));
    assertThat(learnt).containsExactly("127.0.0.1");
    Attempt bare = MOVE.toBuilder().setCheck(CheckTarget.getDefaultInstance()).build();
    HealthChecks checks;
    try (var guest = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      checks = checks("tcp:" + guest.getLocalPort());
      assertThat(checks.before(bare, List.of(learnt, List.<String>of()).iterator()::next))
          .isFalse();
      assertThat(checks.before(bare, () -> learnt)).isTrue();
    }
    assertThat(checks.probe(bare).failure()).contains("127.0.0.1 no longer answers");
  }

  @Test
  void aProgramIsToldOfTheGuestAndItsNewHost(@TempDir Path folder) throws IOException {
    Path program =
        Files.writeString(folder.resolve("well"), "#!/bin/sh\necho \"$1 on $2\" >&2\nexit 4\n");
    assertThat(program.toFile().setExecutable(true)).isTrue();

    assertThat(checks(program.toString()).probe(MOVE).failure())
        .endsWith("ended with status 4: web on b");
  }

  @Test
  void aRestartedAgentPassesNoGuestThatAProbeMisses() throws IOException {
    HealthChecks restarted;
    try (var guest = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      restarted =
          new HealthChecks(
              List.of(
                  new HealthProbe.Tcp(guest.getLocalPort()),
                  HealthProbe.parse("/bin/true", Duration.ofMinutes(1))),
              LIMIT);
      Attempt one =
          MOVE.toBuilder().setCheck(CheckTarget.newBuilder().addAddresses("127.0.0.1")).build();
      assertThat(restarted.probe(one).passed()).isTrue();
    }
    assertThat(restarted.probe(MOVE)).isEqualTo(new HealthChecks.Result(false, ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pong", "tcp", "tcp:70000", "/no/such/program"})
  void aProbeThatCouldNeverRunIsRefused(String text) {
    assertThatThrownBy(() -> checks(text)).isInstanceOf(IllegalArgumentException.class);
  }

  private static HealthChecks checks(String probe) {
    return new HealthChecks(List.of(HealthProbe.parse(probe, Duration.ofMinutes(1))), LIMIT);
  }
}
