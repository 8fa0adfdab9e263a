package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.ledger.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.control.proto.SteerDrain;
import waves.report.Notice;
import waves.report.Report;
import waves.report.VmRow;
import waves.site.HostDisks;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** What the page and the saved reports say of drains, seeds and nights that were cut short. */
final class PageOfDrainsTest {
  private static final String DRAIN = "repair";

  private static Drill surveyed(World world) {
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(5);
  }

  private static Drill drain(Drill drill, String host) {
    return drain(drill, AskDrain.newBuilder().addHosts(host));
  }

  private static Drill drain(Drill drill, AskDrain.Builder asked) {
    Reply reply = drill.ask(Command.newBuilder().setDrain(asked.setName(DRAIN)));
    Preconditions.checkState(reply.getResult() == Reply.Result.ACCEPTED, reply.getMessage());
    return drill;
  }

  private static Drill steer(Drill drill, SteerDrain.Builder change) {
    drill.ask(Command.newBuilder().setSteerDrain(change.setName(DRAIN)));
    return drill.pass(5);
  }

  /** The small one of its two VMs has moved. */
  private static Drill endedHalfWay() {
    Drill drill =
        drain(
            surveyed(
                Drill.hall(
                    2, vm -> vm.host().equals("a0") ? vm : vm.on("a0").withMemory(48L << 30))),
            "a0");
    drill.until(() -> drill.runs("vm0").size() == 2);
    return steer(drill, SteerDrain.newBuilder().setEnd(true));
  }

  private static Report page(Drill drill) {
    return drill.lookAtRacks().report();
  }

  @Test
  void aDrainThatWasGivenUpIsNotReportedAsFinished() {
    Report report = endedHalfWay().lookAtRacks().reportOfDrain(DRAIN);
    assertThat(report.heading().tone()).isEqualTo(Report.Tone.WARNING);
    assertThat(report.heading().finishS()).isNull();
    assertThat(report.notices()).extracting(Notice::subject).containsExactly(DRAIN);
  }

  @Test
  void aDrainThatWaitsForASilentHostSaysSoAndHasNotEnded() {
    Report page =
        page(
            drain(surveyed(Drill.hall(1)), "a0")
                .pass(60)
                .fault(Fault.Action.KILL, "a0", 600)
                .pass(30));
    assertThat(page.notices())
        .filteredOn(notice -> notice.label().equals("not empty"))
        .extracting(Notice::subject)
        .containsExactly("a0");
    assertThat(page.drains().getFirst().finishS()).isNull();
  }

  @Test
  void aPausedDrainNeedsAttention() {
    Drill drill =
        steer(
            drain(surveyed(Drill.ofLargeGuests(1)), "a0"),
            SteerDrain.newBuilder().setPause("lunch"));
    assertThat(page(drill).notices()).extracting(Notice::text).contains("It is paused: lunch.");
  }

  @Test
  void aBlockedSeedNeedsAttention() {
    World world = Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0)));
    var drill =
        new Drill(
            world.withSite(
                world
                    .site()
                    .withHosts(
                        world.site().hosts().stream()
                            .map(host ->
                                host.hall().equals("b")
                                    ? host.withDisks(new HostDisks(0L, null))
                                    : host)
                            .toList())));
    drill.simulation.prepare(30, _ -> {});
    assertThat(page(drill).notices()).extracting(Notice::fix).contains("waves disks");
  }

  @Test
  @KnownBug("page-misreports-drains")
  void theReportOfADrainCountsTheVmsThatItGaveUp() {
    assertThat(endedHalfWay().lookAtRacks().reportOfDrain(DRAIN).heading().dueVms()).isEqualTo(2);
  }

  @Test
  @KnownBug("page-misreports-drains")
  void thePageSaysHowADrainEnded() {
    assertThat(page(endedHalfWay()).drains()).isNotEmpty();
  }

  @Test
  @KnownBug("page-misreports-drains")
  void thePageCountsTheVmsOfADrain() {
    assertThat(page(drain(surveyed(Drill.ofLargeGuests(1)), "a0").pass(10)).heading().dueVms())
        .isOne();
  }

  @Test
  @KnownBug("page-misreports-drains")
  void aVmIsFoundByTheHostToWhichADrainHasSinceMovedIt() {
    Drill drill = new Drill(Drill.hall(1)).evacuate().pass(60);
    VmRow row = page(drain(drill, drill.runs("vm0").getLast()).pass(60)).vms().getFirst();
    assertThat(row.toString()).contains(drill.runs("vm0").get(2));
  }

  @Test
  @KnownBug("small-faults-of-drains-and-disks")
  void aRollingDrainHasAForecastBeforeItsFirstHostIsBack() {
    Drill drill = surveyed(Drill.ofLargeGuests(2));
    drain(drill, AskDrain.newBuilder().addHosts("a0").addHosts("a1").setAtOnce(1));
    assertThat(page(drill.pass(10)).drains().getFirst().finishS()).isNotNull();
  }

  @Test
  @KnownBug("page-misreports-drains")
  void theChartOfACancelledNightKeepsWhatIsLeft() {
    Drill drill = new Drill(Drill.ofLargeGuests(1)).evacuate().pass(20);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(page(drill.pass(120)).burnDown().getLast().bytes()).isPositive();
  }
}
