package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.planner.dispatch.WaveDispatcher;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.site.Flow;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

/** The leader's own check that a hall fits. */
class CommandRoutesIT {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  @TempDir Path folder;

  @Test
  void itCountsChatterThatOnlyFlowSamplesShow() throws IOException {
    List<Vm> vms = List.of(vm("web", "a-1"), vm("db", "a-1"));
    Site site = site(vms);
    try (var cluster = new LocalCluster(folder, 1).startAll(WaveDispatcher::new);
        ApiClient client = cluster.client(LocalCluster.OPERATOR);
        var agent = new IdleAgent(cluster, "a-1", vms)) {
      client.survey(site);
      await()
          .atMost(PATIENCE)
          .until(() -> {
            agent.sampled("web", "db", 1e11f);
            return !client.traffic().flows().isEmpty()
                && client.status().chatter().measuredBytesPerS() != null;
          });

      Ack ack = client.command(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
      assertThat(ack.doesNotFit()).as(ack.message()).isTrue();
    }
  }

  @Test
  void aPreviewWeighsTheTrafficOfItsOwnFilesAgainstTheSamples() throws IOException {
    List<Vm> vms = List.of(vm("web", "a-1"), vm("db", "a-1"), vm("x", "b-1"), vm("y", "b-1"));
    var stale = new Flow("x", "y", 1e6);
    var corrected = new Flow("y", "x", 5e9);
    try (var cluster = new LocalCluster(folder, 1).startAll(WaveDispatcher::new);
        ApiClient client = cluster.client(LocalCluster.OPERATOR);
        var agent = new IdleAgent(cluster, "a-1", vms.subList(0, 2))) {
      client.survey(site(vms).withTraffic(List.of(stale)));
      await()
          .atMost(PATIENCE)
          .until(() -> {
            agent.sampled("web", "db", 1e11f);
            return client.traffic().coverage().seenShare() > 0;
          });

      Site previewed = client.traffic().appliedTo(site(vms).withTraffic(List.of(corrected)));
      assertThat(previewed.traffic())
          .contains(corrected)
          .doesNotContain(stale)
          .anyMatch(flow -> flow.from().equals("web"));
    }
  }

  @Test
  void aReturnWaitsForAnOriginalHostWhoseHypervisorHangs() throws IOException {
    List<Vm> vms = List.of(vm("web", "a-1"));
    try (var cluster = new LocalCluster(folder, 1).startAll(WaveDispatcher::new);
        ApiClient client = cluster.client(LocalCluster.OPERATOR)) {
      client.survey(site(vms));
      try (var _ = new IdleAgent(cluster, "a-1", vms)) {
        await().atMost(PATIENCE).until(() -> !client.measurements().guests().isEmpty());
      }
      // It is moved cold.
      try (var home = new IdleAgent(cluster, "a-1", List.of());
          var _ = new IdleAgent(cluster, "b-1", vms)) {
        await().atMost(PATIENCE).until(() -> client.vm("web").host().equals("b-1"));
        home.hang();
        await()
            .atMost(PATIENCE)
            .until(() -> client.racks().getFirst().reasons().contains("a-1 does not answer"));

        Ack ack =
            client.command(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
        assertThat(ack.message()).contains("original hosts do not answer: a-1");
      }
    }
  }

  private static Site site(List<Vm> vms) throws IOException {
    return SiteReader.read(Path.of("examples/demo")).withVms(vms).withTraffic(List.of());
  }

  private static Vm vm(String name, String host) {
    return new Vm(name, host, 4L << 30, 1, "", "", "", 0.3, 0.9, null, null, List.of());
  }
}
