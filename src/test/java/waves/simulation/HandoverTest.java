package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.world.World;

/** How a rate passes from one migration to the next. Three streams fill the drill's link. */
class HandoverTest {
  private static final int STREAMS = 3;

  private static List<Double> times(Drill drill, Class<? extends Event> kind) {
    return drill.events(kind).stream().map(Event::atS).sorted().toList();
  }

  @Test
  void theNextHypervisorBeginsShortlyBeforeItsRateComesFree() {
    var drill = new Drill(Drill.hall(20)).evacuate();
    assertThat(drill.finish().moved()).isEqualTo(20);
    List<Double> begun = times(drill, Event.Sending.class);
    List<Double> stopped = times(drill, Event.Stopped.class);
    for (int i = 0; i < 10; i++) {
      assertThat(stopped.get(i) - begun.get(i + STREAMS)).isBetween(0.0, 0.3);
    }
  }

  @Test
  void aCopyThatBeganAheadOfItsRateEndsAtACancel() {
    var drill = new Drill(Drill.hall(20)).evacuate();
    drill.until(() -> drill.events(Event.Sending.class).size() > STREAMS);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    drill.pass(5);
    assertThat(drill.events(Event.Sent.class)).hasSameSizeAs(drill.events(Event.Sending.class));
    assertThat(drill.ledger().attempts().all()).isEmpty();
  }

  @Test
  void theLastMigrationsEndTogether() {
    World world = Drill.hall(16);
    var drill = new Drill(world).evacuate();
    Summary summary = drill.finish();
    List<Double> stopped = times(drill, Event.Stopped.class);
    assertThat(summary.moved()).isEqualTo(16);
    assertThat(stopped.getLast() - stopped.get(16 - STREAMS)).isLessThan(0.35);
  }
}
