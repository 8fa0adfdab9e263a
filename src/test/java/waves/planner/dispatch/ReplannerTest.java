package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.planner.links.SampledTraffic;
import waves.planner.links.Topology;
import waves.site.Flow;

class ReplannerTest implements SampledTraffic {
  private final StillClusterView cluster = new StillClusterView();
  private final Map<String, Boolean> firstAskedInBackground = new HashMap<>();

  @Test
  void flowSamplesAreNeverWorkedOutOnTheLeadersThread() {
    cluster.sampled = this;
    new WaveDispatcher(cluster)
        .steer(List.of(), new Topology(cluster.inventory()).rates(_ -> 0), false, 0);
    assertThat(firstAskedInBackground).isEqualTo(Map.of("unseen", true, "covers", true));
  }

  @Override
  public List<Flow> measured() {
    return List.of();
  }

  @Override
  public List<Flow> likely() {
    return List.of();
  }

  @Override
  public double unseenBytesPerSAVm() {
    firstAskedInBackground.putIfAbsent("unseen", cluster.inBackground);
    return 0;
  }

  @Override
  public boolean coversTheHall() {
    firstAskedInBackground.putIfAbsent("covers", cluster.inBackground);
    return false;
  }
}
