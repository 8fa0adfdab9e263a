package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.control.proto.ToAgent;
import waves.report.Report.Tone;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusReader;
import waves.site.Limits;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** Guests are left running while a switchover would overstay its pause. */
class StopGateNightTest {
  @Test
  void aSlowSpellOfTheLogStopsNoGuestAndLosesNoCopy() {
    var drill = new Drill(Drill.hall(2)).evacuate().pass(2);
    drill.simulation.log.commitS = 0.35;
    drill.pass(20);
    assertThat(drill.events(Event.Stopped.class)).isEmpty();
    drill.simulation.log.commitS = Delays.COMMIT_S;
    Summary summary = drill.finish();
    assertThat(summary.longestPauseMs()).isLessThan(100);
    assertThat(summary.throttleS()).isZero();
    assertThat(drill.events(Event.Sending.class)).hasSize(2);
  }

  @Test
  void aLogThatIsQuickOnlyInBurstsStopsNoGuestUntilItIsMended() {
    var drill = new Drill(Drill.hall(30)).evacuate();
    stallEveryFewSeconds(drill, 3);
    int before = drill.events(Event.Stopped.class).size();
    stallEveryFewSeconds(drill, 4);
    assertThat(drill.events(Event.Stopped.class)).hasSize(before);
    assertThat(drill.judge().moved()).isEqualTo(30);
  }

  @Test
  void anEvacuationThatASlowLogHasStalledIsNotGreenAndHasNoForecast() {
    var drill = new Drill(Drill.hall(30)).evacuate();
    stallEveryFewSeconds(drill, 7);
    Status stalled = drill.pass(1).look(StatusReader::snapshot).status();
    assertThat(stalled.finishEpochMs()).isNull();
    assertThat(stalled.verdict().tone()).isIn(Tone.WARNING, Tone.ALARM);
    assertThat(stalled.warnings()).singleElement().asString().contains("the leader's commits take");

    int left = drill.ledger().fleet().vmsLeft();
    drill.until(() -> drill.ledger().fleet().vmsLeft() < left);
    Status mended = drill.pass(1).look(StatusReader::snapshot).status();
    assertThat(mended.warnings()).isEmpty();
    assertThat(mended.verdict().caveats()).isEmpty();
  }

  private static void stallEveryFewSeconds(Drill drill, int times) {
    for (int i = 0; i < times; i++) {
      drill.pass(4.5).simulation.log.commitS = 0.6;
      drill.pass(0.5).simulation.log.commitS = Delays.COMMIT_S;
    }
  }

  @Test
  @KnownBug(value = "stall-after-the-stop-lengthens-a-pause", failsWith = "the longest pause")
  void aGuestKeepsItsLimitThoughTheLogFirstStallsOnceItHasStopped() {
    var drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.simulation.log.commitS = 0.6);
    assertThat(drill.evacuate().judge().longestPauseMs()).as("the longest pause").isLessThan(300);
  }

  @Test
  void movesThatWaitForTheLogLeaveTheirRateToOthers() {
    double quickS = new Drill(Drill.hall(30)).evacuate().finish().timeS();
    var drill = new Drill(Drill.hall(30)).evacuate().pass(5);
    drill.simulation.log.commitS = 0.15;
    drill.pass(7);
    drill.simulation.log.commitS = Delays.COMMIT_S;
    assertThat(drill.finish().timeS() - quickS).isLessThan(2);
  }

  @Test
  void aLogThatTurnsRatherSlowDoesNotStopTheNight() {
    var drill = new Drill(Drill.hall(30)).evacuate().pass(5);
    drill.simulation.log.commitS = 0.1;
    drill.pass(2);
    for (int half = 0; half < 2; half++) {
      int before = drill.ledger().fleet().vmsLeft();
      assertThat(before - drill.pass(6).ledger().fleet().vmsLeft())
          .as("guests that landed")
          .isPositive();
    }
  }

  @Test
  void guestsGoOnLandingWithinTheirLimitsWhenEverySyncTurnsSlow() {
    var drill = new Drill(Drill.hall(60)).evacuate().pass(5);
    drill.simulation.log.syncS = 0.14;
    int before = drill.pass(4).ledger().fleet().vmsLeft();
    assertThat(drill.pass(8).ledger().fleet().vmsLeft()).isLessThan(before - 1);
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(60);
    assertThat(summary.longestPauseMs()).isLessThan(300);
  }

  @Test
  void aCommandInThePauseWaitsForTheCommitWhenEverySyncIsSlow() {
    var drill = new Drill(Drill.hall(30)).evacuate().pass(5);
    drill.simulation.log.syncS = 0.14;
    drill.pass(4);
    List<Reply.Result> results = new ArrayList<>();
    int before = drill.events(Event.Stopped.class).size();
    drill.simulation.halls.watchSteps((step, _) -> {
      if (step == Fault.Step.STOPPED) {
        drill.simulation.operator.ask(
            Command.newBuilder().setSetPaused(false),
            reply -> results.add(requireNonNull(reply).getResult()));
      }
    });
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(2);

    assertThat(drill.finish().longestPauseMs()).isLessThan(220);
    assertThat(results)
        .hasSize(drill.events(Event.Stopped.class).size() - before)
        .containsOnly(Reply.Result.ACCEPTED);
  }

  @Test
  void aLogThatIsAlwaysRatherSlowIsNotWaitedFor() {
    var drill = new Drill(Drill.hall(30));
    drill.simulation.log.commitS = 0.08;
    Summary summary = drill.evacuate().finish();
    assertThat(summary.moved()).isEqualTo(30);
    assertThat(summary.ratio()).isLessThan(1.3);
  }

  @Test
  void aLogThatStaysTooSlowIsNamedAsTheReason() {
    var drill = new Drill(Drill.hall(1));
    drill.simulation.log.commitS = 0.35;
    drill.evacuate().pass(60);
    assertThat(drill.events(Event.Stopped.class)).isEmpty();
    assertThat(drill.ledger().fleet().get("vm0").journey().getLastFailure())
        .contains("to commit, which is too long for its pause limit");
  }

  @Test
  void movesThatEndTogetherSwitchOverAloneAtFirstAndThenAFewAtATime() {
    List<Integer> stopped = stoppedTogether();
    assertThat(stopped).startsWith(1, 0);
    assertThat(Collections.max(stopped)).isBetween(2, 8);
  }

  @Test
  void aLargeGroupHasItsHostsToItselfWhileItIsStopped() {
    World world = Drill.hall(20, Drill::inGroup);
    Site site = world.site();
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.add(largeGuest("neighbour", "a0"));
    var slow = new Limits(0.7, 100 * Units.GBPS, Units.GBPS, 0.3, 0.99, 600, 4, false);
    var drill =
        new Drill(
            World.asGuessed(
                new Site(site.links(), slow, site.evacuation(), site.hosts(), vms, List.of())));
    drill.evacuate().untilSeen(Event.Stopped.class).pass(0.002);
    assertThat(rateOf(drill, "neighbour")).isZero();

    drill.until(() -> drill.runs("vm0").size() == 2).pass(0.15);
    assertThat(rateOf(drill, "neighbour")).isGreaterThan(0.9 * Units.GBPS);
    assertThat(drill.finish().aborts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, 0.005", "true, 0.06", "false, 0.06"})
  void aLoneGuestHasTheHallToItselfOnlyOnSharedCores(boolean sharedCores, double commitS) {
    World world = Drill.hall(2, vm -> vm.name().equals("vm1") ? largeGuest("vm1", "a1") : vm);
    var drill =
        new Drill(world, new Setup(1, 3, 1, 1, Policies.waves(Order.GRAPH), 0, sharedCores));
    drill.simulation.log.commitS = commitS;
    drill.evacuate().untilSeen(Event.Stopped.class).pass(0.002);
    assertThat(rateOf(drill, "vm1") == 0).isEqualTo(sharedCores);

    drill.until(() -> drill.runs("vm0").size() == 2).pass(0.15);
    assertThat(rateOf(drill, "vm1")).isGreaterThan(9 * Units.GBPS);
    assertThat(drill.finish().aborts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwitchoverIsGivenLongerOnceAnAttemptHasFailed(boolean drained) {
    Map<Long, Double> allowedS = new TreeMap<>();
    World world = Drill.hall(1);
    var drill =
        new Drill(
            world,
            Spoilt.schedulers(_ ->
                (method, args, passOn) -> {
                  if (method.equals("send") && args.get(1) instanceof ToAgent sent) {
                    sent.getGrant()
                        .getOrdersList()
                        .forEach(order ->
                            allowedS.merge(order.getAttempt(), order.getStopForS(), Math::max));
                  }
                  return passOn.get();
                }));
    drill.survey(world.site());
    drill.at(
        Fault.Step.STOPPED, attempt -> drill.fault(Fault.Action.CUT, attempt.getDestination(), 1));

    drill.simulation.begin(
        drained
            ? Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0"))
            : drill.simulation.evacuation());

    assertThat(drill.pass(60).ledger().fleet().residents("a0")).isEmpty();
    List<Double> orders = List.copyOf(allowedS.values());
    assertThat(orders.getLast()).isGreaterThan(orders.getFirst() + 0.02);
  }

  @Test
  void aPairWhoseHypervisorsAreSlowToStopItMovesAtItsFirstAttempt() {
    List<Drill> made = new ArrayList<>();
    Parts slow =
        Spoilt.agents(host ->
            (method, _, passOn) -> {
              if (!method.equals("stop")) {
                return passOn.get();
              }
              made.getFirst()
                  .simulation
                  .halls
                  .host(host)
                  .node
                  .after(
                      0.08,
                      () -> {
                        var _ = passOn.get();
                      });
              return null;
            });
    var drill = new Drill(Drill.hall(2, Drill::inGroup), slow);
    made.add(drill);
    drill.at(
        Fault.Step.STOPPED,
        attempt -> drill.fault(Fault.Action.PAUSE, attempt.getDestination(), 0.11));
    assertThat(drill.evacuate().finish().aborts()).isZero();
  }

  @Test
  @KnownBug(value = "quiet-pair-needs-a-second-attempt", failsWith = "attempts given up")
  void aSwitchoverThatNeedsOverHalfOfItsLimitIsNotGivenUp() {
    var drill = new Drill(Drill.hall(2, Drill::inGroup));
    drill.at(
        Fault.Step.STOPPED,
        attempt -> drill.fault(Fault.Action.PAUSE, attempt.getDestination(), 0.19));
    assertThat(drill.evacuate().finish().aborts()).as("attempts given up").isZero();
  }

  private static Vm largeGuest(String name, String host) {
    return new Vm(name, host, 16L << 30, 2, "", "", "", 0.3, 0.99, Units.MB, null, List.of());
  }

  private static double rateOf(Drill drill, String vm) {
    return drill.simulation.halls.streams.stream()
        .filter(stream -> stream.attempt.getVm().equals(vm))
        .findAny()
        .orElseThrow()
        .offeredBytesPerS();
  }

  /** The count of stopped guests after each change, in a hall whose moves all end together. */
  private static List<Integer> stoppedTogether() {
    World world = Drill.hall(60);
    Site site = world.site();
    var slow = new Limits(0.7, 100 * Units.GBPS, 0.4 * Units.GBPS, 0.3, 0.99, 600, 4, false);
    var drill =
        new Drill(
            world.withSite(
                new Site(
                    site.links(), slow, site.evacuation(), site.hosts(), site.vms(), List.of())));
    assertThat(drill.evacuate().finish().moved()).isEqualTo(60);
    int stopped = 0;
    List<Integer> counts = new ArrayList<>();
    for (Event event :
        drill.events(Event.class).stream()
            .sorted(Comparator.comparingDouble(Event::atS))
            .toList()) {
      if (event instanceof Event.Stopped) {
        counts.add(++stopped);
      } else if (event instanceof Event.Running running && running.run() > 0) {
        counts.add(--stopped);
      }
    }
    return counts;
  }
}
