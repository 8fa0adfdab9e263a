package waves.agent.sflow;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.lab.cluster.Nodes;
import waves.site.Json;

/** A real switch in network namespaces, set up by the manual's own command. */
@Timeout(300)
class OpenVswitchIT {
  @TempDir Path folder;

  @Test
  void twoTenantsWithTheSameAddressesHaveTheirRatesMeasured() throws Exception {
    var probe = new ProcessBuilder("sh", "-c", "command -v ovs-vswitchd && unshare --net true");
    assumeTrue(probe.start().waitFor() == 0, "needs Open vSwitch, and root");
    List<String> command =
        new ArrayList<>(List.of("unshare", "--net", "src/test/ovs/trial", folder.toString()));
    command.addAll(Nodes.java("-Dwaves.test", List.of(), Nodes.MAIN));
    Path log = folder.resolve("trial.log");

    var trial = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    int status = trial.start().waitFor();

    assertThat(status).as(Files.readString(log)).isZero();
    Map<String, Double> sent = rates("sent.csv");
    Map<String, Double> measured = rates("measured.csv");
    assertThat(sent).hasSize(2);
    sent.forEach(
        (pair, mbps) -> assertThat(measured.remove(pair)).isCloseTo(mbps, withinPercentage(20)));
    assertThat(measured.values()).as("replies and ARP").allMatch(mbps -> mbps < 1);
    var traffic = Json.MAPPER.readTree(folder.resolve("survey.json").toFile()).get("traffic");
    assertThat(traffic.get("found_groups")).hasSize(2);
    assertThat(traffic.at("/coverage/bad_datagrams")).isEmpty();
    assertThat(traffic.at("/coverage/watched_vms").asInt()).isEqualTo(4);
  }

  private Map<String, Double> rates(String file) throws IOException {
    return Files.readAllLines(folder.resolve(file)).stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .collect(toMap(cells -> cells[0] + " to " + cells[1], cells -> Double.valueOf(cells[2])));
  }
}
