package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.RunEvidence;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.site.Site;
import waves.world.Fault;
import waves.world.World;

/** Each night and each drain keeps the figures of its own moves. */
class LoggedCostsTest {
  private final World world = Drill.hall(2);
  private final Drill drill = new Drill(world);
  private final LoggedCosts costs = new LoggedCosts(drill.simulation);

  @ParameterizedTest
  @ValueSource(strings = {"evacuation 1", "first"})
  void aPauseThatWasLongerThanItsReportSaysIsFound(String report) {
    if (report.equals("first")) {
      drainAfterASurvey();
    } else {
      drill.evacuate();
    }
    drill.pass(30);

    assertThat(figures(0)).isNotEmpty().noneMatch(LoggedCosts.Figure::off);
    assertThat(figures(0.1)).allMatch(figure -> figure.off() && figure.report().equals(report));
  }

  @Test
  void aLaterDrainDoesNotTakeOverThePauseOfAnEarlierOnesAttempt() {
    failOnceAndPause();
    drain("second");
    drill.ask(Command.newBuilder().setSetPaused(false));
    drill.pass(30);

    assertThat(figures(0)).hasSize(2).noneMatch(LoggedCosts.Figure::off);
  }

  @Test
  void aDrainKeepsThePauseOfAGuestThatWasDeletedAfterwards() {
    failOnceAndPause();
    drill.simulation.halls.host("a0").shutDown("vm0");
    Site site = world.site();
    drill.pass(150).ask(survey(site.withVms(List.of(site.vms().getLast()))));

    assertThat(figures(0)).hasSize(1).noneMatch(LoggedCosts.Figure::off);
  }

  /** The guest stands for most of its limit, and runs on at its source. */
  private void failOnceAndPause() {
    drill.at(Fault.Step.STOPPED, move -> drill.fault(Fault.Action.PAUSE, move.getDestination(), 1));
    drainAfterASurvey();
    drill.until(() -> drill.runs("vm0").size() == 2).ask(Command.newBuilder().setSetPaused(true));
    assertThat(drill.pass(5).runs("vm0")).containsExactly("a0", "a0");
  }

  private void drainAfterASurvey() {
    drill.simulation.begin(survey(world.site()));
    drain("first");
  }

  private static Command.Builder survey(Site site) {
    return Command.newBuilder().setSurvey(Inventories.encode(site));
  }

  private void drain(String name) {
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().setName(name).addHosts("a0")));
  }

  private List<LoggedCosts.Figure> figures(double stoppedSoonerS) {
    List<Event> seen =
        Lists.transform(
            drill.simulation.evidence(),
            event ->
                event instanceof Event.Stopped stop
                    ? new Event.Stopped(
                        stop.atS() - stoppedSoonerS,
                        stop.vm(),
                        stop.host(),
                        stop.run(),
                        stop.state())
                    : event);
    return costs.of(drill.ledger(), new RunEvidence(world, List.of(seen)));
  }
}
