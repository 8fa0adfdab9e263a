package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.evidence.Event;
import waves.control.proto.AttemptReport;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.control.proto.ToScheduler;
import waves.site.Units;
import waves.world.Fault;

/** While hosts stall, what one lane leaves unused goes to the others, and no limit is passed. */
class OverbookingTest {
  private static final double BUDGET_GBPS = 28;
  private static final double STALLED_SHARE = 0.15;

  private int readings;

  /** Six large guests on one link, whose agents know boosts unless they are older. */
  private Drill evacuating(Predicate<String> isOlder) {
    Parts parts =
        Spoilt.agents(host ->
            (method, args, passOn) -> {
              readings += method.equals("readLanes") ? 1 : 0;
              if (method.equals("send")
                  && args.get(1) instanceof ToScheduler sent
                  && sent.hasReport()
                  && isOlder.test(host)) {
                ToScheduler.Builder older = sent.toBuilder();
                older
                    .getReportBuilder()
                    .getAttemptsBuilderList()
                    .forEach(AttemptReport.Builder::clearCanBoost);
                args.set(1, older.build());
              }
              return passOn.get();
            });
    return new Drill(Drill.ofLargeGuests(6), parts).evacuate();
  }

  /** Its hosts go on stalling for so long after the links have been overbooked. */
  private Drill overbooked(double forS) {
    Drill drill = evacuating(_ -> false);
    drill.simulation.injector.stall(STALLED_SHARE, false, 10 + forS);
    assertThat(isOverbooked(drill.pass(9))).isTrue();
    return drill;
  }

  private boolean isOverbooked(Drill drill) {
    int before = readings;
    drill.pass(1);
    return readings > before;
  }

  private static double carriedGbps(Drill drill, boolean back, double spanS) {
    SimulatedWire wire = drill.simulation.halls.links.wire("link", back);
    double beforeBytes = wire.carriedBytes();
    drill.pass(spanS);
    return (wire.carriedBytes() - beforeBytes) / spanS / Units.GBPS;
  }

  @Test
  void stallsCostTheLinkLittle() {
    Drill drill = overbooked(30);
    assertThat(carriedGbps(drill, false, 25)).isGreaterThan(0.89 * BUDGET_GBPS);
    drill.finish();
  }

  @Test
  void calmHostsAreNeverRead() {
    evacuating(_ -> false).finish();
    assertThat(readings).isZero();
  }

  @Test
  void plainLeasesReturnOnceTheStallsEnd() {
    Drill drill = overbooked(1);
    assertThat(isOverbooked(drill.pass(10))).isFalse();
    assertThat(carriedGbps(drill.pass(20), false, 5)).isGreaterThan(0.98 * BUDGET_GBPS);
    drill.finish();
  }

  @Test
  void plainLeasesReturnOnceNoLinkIsFull() {
    Drill drill = overbooked(30);
    var allButOne = Cancel.newBuilder().addAllVms(List.of("vm1", "vm2", "vm3", "vm4", "vm5"));
    drill.ask(Command.newBuilder().setCancel(allButOne));
    assertThat(isOverbooked(drill.pass(15))).isFalse();
    assertThat(drill.ledger().fleet().vmsLeft()).isOne();
  }

  @Test
  void olderAgentsKeepPlainLeases() {
    Drill drill = evacuating(_ -> true);
    drill.simulation.injector.stall(STALLED_SHARE, false, 30);
    assertThat(carriedGbps(drill.pass(10), false, 15)).isGreaterThan(0.7 * BUDGET_GBPS);
    assertThat(readings).isZero();
    drill.finish();
  }

  /** The stalls end as the fault begins, so that the lanes use all that they are given. */
  @ParameterizedTest
  @CsvSource({
    "KILL, LEADER, 0",
    "PAUSE, LEADER, 0",
    "CUT, LEADER, 0",
    "CLOCK_JUMP, LEADER, 0.03",
    "CLOCK_JUMP, LEADER, 0.14",
    "CLOCK_JUMP, LEADER, 5",
    "CLOCK_DRIFT, LEADER, 0.02",
    "CLOCK_DRIFT, LEADER, 0.1",
    "CLOCK_DRIFT, LEADER, -0.1",
    "CLOCK_JUMP, BUSY_SOURCE, 0.1",
    "CLOCK_DRIFT, BUSY_SOURCE, 0.25",
    "CLOCK_DRIFT, BUSY_SOURCE, -0.1",
    "PAUSE, BUSY_SOURCE, 0",
    "CUT_OUT, BUSY_SOURCE, 0",
    "CUT, BUSY_DESTINATION, 0"
  })
  void noFaultTakesAnOverbookedLinkPastItsLimits(
      Fault.Action action, Fault.Kind target, double amount) {
    Drill drill = overbooked(0);
    drill.simulation.injector.inject(
        new Fault(0, action, Fault.Target.of(target), 6, null, amount));
    drill.finish();
  }

  @ParameterizedTest
  @CsvSource({"0.2, 6", "0.2, 4", "0.04, 6"})
  void sourcesWhoseClocksAreAsFastAsTheLeadersDoNotVouchForIt(double amount, int sources) {
    Drill drill = overbooked(0);
    List<Fault.Target> fast = Lists.newArrayList(Fault.Target.of(Fault.Kind.LEADER));
    IntStream.range(0, sources).forEach(i -> fast.add(new Fault.Target(Fault.Kind.AGENT, "a" + i)));
    for (Fault.Target target : fast) {
      drill.simulation.injector.inject(
          new Fault(0, Fault.Action.CLOCK_DRIFT, target, 6, null, amount));
    }
    drill.finish();
  }

  @Test
  void aLoweredBudgetBindsBoostsToo() {
    Drill drill = overbooked(20);
    drill.ask(
        Command.newBuilder()
            .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(20 * Units.GBPS)));
    assertThat(carriedGbps(drill.pass(3), false, 10)).isBetween(15.0, 20.0);
    drill.finish();
  }

  @Test
  void aMoveTheOtherWayEndsItAndGetsItsRate() {
    Drill drill = overbooked(120);
    drill.until(() -> drill.ledger().fleet().vmsLeft() < 6).pass(1);
    assertThat(isOverbooked(drill)).isTrue();
    String moved = drill.events(Event.Running.class).getLast().vm();
    drill.ask(
        Command.newBuilder()
            .setMove(MoveVms.newBuilder().addVms(moved).setBack(true).setFirst(true)));
    assertThat(carriedGbps(drill.pass(5), true, 3)).isGreaterThan(3);
    assertThat(isOverbooked(drill)).isFalse();
    drill.finish();
  }
}
