package waves.planner.room;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.planner.dispatch.StillClusterView.HALLS;
import static waves.planner.dispatch.StillClusterView.LINK;
import static waves.site.Units.MB;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.dispatch.StillClusterView;
import waves.planner.links.LinkReading;
import waves.planner.links.SampledTraffic;
import waves.planner.order.HallTraffic;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.Flow;
import waves.site.SwitchWindow;
import waves.site.Vm;

class ChatterGuardTest {
  private record Sparse(List<Flow> measured, List<Flow> likely, double unseenBytesPerSAVm)
      implements SampledTraffic {}

  @ParameterizedTest
  @CsvSource({"20, 40, true", "20, 60, false", "0, 600, true"})
  void movesStartOnlyWhileWhatTheSamplesMayHaveMissedWouldFit(
      double unseenMb, int underWay, boolean admitted) {
    var cluster = new StillClusterView();
    var rooms = new Rooms(cluster);
    rooms.counted(new LinkReading(LINK, 5000 * MB, 4000 * MB, 0.0, 0.4, 0), 0);
    List<Vm> vms = cluster.inventory().vms();
    var guard =
        new ChatterGuard(
            HALLS,
            0,
            cluster,
            rooms,
            () ->
                IntStream.range(0, underWay)
                    .boxed()
                    .collect(Collectors.toMap(i -> "vm" + i, _ -> "b")));
    guard.adopt(List.of(), HallTraffic.of(cluster.inventory()));
    guard.follow(new Sparse(List.of(), List.of(), unseenMb * MB));
    guard.review(underWay, 0);

    var unit =
        new Unit(
            "vm",
            false,
            vms,
            Goal.EVACUATION,
            HALLS,
            false,
            false,
            false,
            0,
            1,
            0,
            1,
            SwitchWindow.ALWAYS,
            0,
            Double.POSITIVE_INFINITY,
            Double.POSITIVE_INFINITY,
            1,
            List.of());
    assertThat(guard.admits(unit, 0)).isEqualTo(admitted);
  }
}
