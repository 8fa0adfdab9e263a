package waves.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.GuestDefinition;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.FleetHost;
import waves.site.Host;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

/** An operator lists the fleet, loses a host and the leader, and fetches a dead guest's XML. */
class FleetIT {
  private record Ran(int status, String out, String err) {}

  @TempDir Path folder;

  @Test
  void aDeadHostsGuestsAreListedAndTheirDefinitionsOutliveTheLeader() throws IOException {
    Site site = SiteReader.read(Path.of("examples/demo"));
    Vm vm = site.vms().getFirst();
    List<Vm> residents = site.vms().stream().filter(one -> one.host().equals(vm.host())).toList();
    try (var cluster =
            new LocalCluster(folder, 3).startAll(_ -> new StillDispatcher(60, Map.of()));
        ApiClient client = cluster.client(OPERATOR)) {
      client.survey(site);
      try (var agent = new IdleAgent(cluster, vm.host(), residents)) {
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> {
              agent.define(
                  GuestDefinition.newBuilder()
                      .setVm(vm.name())
                      .setXml("<domain>\t</domain>\n")
                      .build());
              return client.definitions(vm.name(), _ -> {}).size() == 3
                  && client.status().hosts().connected() == 1;
            });
        Ran up = waves(cluster, "hosts", "--state", "up", "--json");
        FleetHost[] hosts = Json.MAPPER.readValue(up.out().getBytes(UTF_8), FleetHost[].class);
        Host listed =
            site.hosts().stream().filter(h -> h.name().equals(vm.host())).findAny().orElseThrow();
        assertThat(hosts).extracting(FleetHost::host).containsExactly(vm.host());
        assertThat(hosts[0].freeMemoryBytes())
            .isEqualTo(listed.memoryBytes() - residents.stream().mapToLong(Vm::memoryBytes).sum());
        assertThat(waves(cluster, "vms", "--host", vm.host()).out().lines().skip(1))
            .hasSameSizeAs(residents)
            .allMatch(line -> line.contains(" running "));
        assertThat(waves(cluster, "definition", vm.name()).err()).contains("may still run");
      }
      cluster.stop(client.status().leader());

      assertThat(waves(cluster, "hosts", "--host", vm.host()).out()).contains(" silent ");
      assertThat(waves(cluster, "vms", "--host", vm.host()).out()).doesNotContain("running");
      Ran definition = waves(cluster, "definition", vm.name());
      assertThat(definition.out()).isEqualTo("<domain>\t</domain>\n");
      assertThat(definition.err()).contains("waves resolve --host-off " + vm.host());
      assertThat(waves(cluster, "vms", "--rack", "mistyped").status()).isEqualTo(2);
      assertThat(waves(cluster, "definition", "mistyped").status()).isEqualTo(2);
    }
  }

  private static Ran waves(LocalCluster cluster, String... words) {
    String[] args =
        Stream.concat(Stream.of(words), Stream.of("--cluster=" + cluster.path, "--as=" + OPERATOR))
            .toArray(String[]::new);
    var out = new StringWriter();
    var err = new StringWriter();
    int status =
        Main.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Ran(status, out.toString(), err.toString());
  }
}
