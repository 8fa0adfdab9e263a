package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.hypervisor.NetworkCard;
import waves.control.proto.Attempt;
import waves.control.proto.CheckTarget;
import waves.lab.cluster.Nodes;

/** Real bridges and a real QEMU's announcement, in a network namespace with no way out. */
@Timeout(60)
class NetworkCheckIT {
  private static final String MAC = "52:54:00:00:00:01";

  @ParameterizedTest
  @CsvSource({
    "a silent guest is heard,                      silent,                passed",
    "a guest that reboots is heard,                pings,                 passed",
    "a network that filters broadcasts is no fault, pings no-trunk stays-up, passed",
    "both signs are gone,                          pings no-trunk,        failed",
    "one missing sign proves nothing,              no-trunk,              unchecked",
    "unless the operator demands it,               no-trunk demanded,     failed",
    "a bridge that ends at its host loses nothing, pings no-uplink,       unchecked",
    "a source that loses its uplink blames nobody, pings source-cut,      unchecked",
    "a guest with no card has nothing to check,    no-card,               nothing"
  })
  void verdict(String why, String traits, String expected) throws Exception {
    var probe = new ProcessBuilder("unshare", "--net", "qemu-system-x86_64", "--version");
    assumeTrue(probe.start().waitFor() == 0, "needs QEMU, and root");
    List<String> command = new ArrayList<>(List.of("unshare", "--net"));
    command.addAll(Nodes.java("-Dwaves.test", List.of(), Move.class.getName()));
    command.addAll(List.of(traits.split(" ", -1)));

    Process move = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(move.getInputStream().readAllBytes(), UTF_8))
        .as(why)
        .contains("verdict: " + expected);
  }

  /**
   * Plays one guest's move from bridge {@code src} to bridge {@code dst}, and prints the verdict.
   */
  static final class Move {
    private Move() {}

    static void main(String[] args) throws Exception {
      Set<String> traits = Set.of(args);
      ip("link set lo up", "link add name to-src type veth peer name to-dst");
      for (String host : List.of("src", "dst")) {
        ip(
            "link add name %s up type bridge".formatted(host),
            "tuntap add tap-%s mode tap".formatted(host),
            "link set dev tap-%1$s up master %1$s".formatted(host),
            "link set dev to-%1$s up master %1$s".formatted(host));
      }
      if (traits.contains("no-trunk")) {
        ip("link set dev to-dst nomaster");
      } else if (traits.contains("no-uplink")) {
        ip("link set dev to-src nomaster");
      }
      if (traits.contains("pings")) {
        ip("address add 192.0.2.7 dev lo", "neighbour add 192.0.2.7 dev src lladdr " + MAC);
      }
      Attempt.Builder move = Attempt.newBuilder().setVm("web").setSource("a");
      List<HealthProbe> probes = new ArrayList<>();
      if (traits.contains("demanded")) {
        move.setCheck(CheckTarget.getDefaultInstance());
        probes.add(new HealthProbe.Announcement());
      }
      var checks = new HealthChecks(probes, Duration.ofMillis(300));
      var _ =
          checks.watch(
              move.build(),
              traits.contains("no-card") ? List.of() : List.of(new NetworkCard(MAC, "tap-src")));

      if (traits.contains("pings") && !traits.contains("stays-up")) {
        ip("address delete 192.0.2.7/32 dev lo");
      }
      if (traits.contains("source-cut")) {
        ip("link set dev to-src down");
      }
      announceAtTheDestination();

      System.out.println(
          "verdict: "
              + checks
                  .after(move.build())
                  .map(result ->
                      result.passed()
                          ? "passed"
                          : result.failure().isEmpty() ? "unchecked" : "failed")
                  .orElse("nothing"));
    }

    /** The guest has no firmware for its card, so the announcement is all that it sends. */
    private static void announceAtTheDestination() throws IOException, InterruptedException {
      run(
          """
          (echo announce_self; until [ $(grep tap-dst /proc/net/dev | awk '{print $3}') -ge 3 ]; do sleep 0.05; done; echo quit) |
          qemu-system-x86_64 -nodefaults -display none -monitor stdio -device e1000,netdev=n,romfile=,mac=%s \
            -netdev tap,id=n,ifname=tap-dst,script=no,downscript=no
          """
              .formatted(MAC));
    }

    private static void ip(String... commands) throws IOException, InterruptedException {
      for (String command : commands) {
        run("ip " + command);
      }
    }

    private static void run(String script) throws IOException, InterruptedException {
      Process shell = new ProcessBuilder("timeout", "20", "sh", "-c", script).inheritIO().start();
      assertThat(shell.waitFor()).as(script).isZero();
    }
  }
}
