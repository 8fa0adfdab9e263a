package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.control.ledger.EventEntries;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.EventRecord;
import waves.control.proto.Exclude;
import waves.control.proto.Reply;
import waves.control.proto.SteerDrain;
import waves.report.Browser;
import waves.report.Report;
import waves.report.ReportFiles;
import waves.scheduler.view.EvacuationReport;
import waves.scheduler.view.PastEvacuations;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Site;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/**
 * What the page and the saved reports say of drains, seeds and nights that were cut short, in a
 * real browser.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class PageOfDrainsIT {
  private static final String DRAIN = "repair";
  private static final String DRAIN_CELLS = "#drains td";
  private static final String NAMES = "#vms td:first-child";
  private static final String STATS = "#summary .stat";
  private static final String NOTICES = "#notices .notice";

  @AutoClose private final Browser browser = new Browser();

  @TempDir Path folder;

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

  private void open(Report report) throws IOException {
    browser.open(ReportFiles.write(report, folder).toUri().toString());
    assertThat(browser.complaints()).isEmpty();
  }

  /** The live page and a saved report are made in two ways, and must agree. */
  private void open(Drill drill) throws IOException {
    StatusSnapshot read = drill.lookAtRacks();
    assertThat(EvacuationReport.of(read.night()).vms()).isEqualTo(read.report().vms());
    open(read.report());
  }

  @Test
  void aDrainThatWasGivenUpIsNotReportedAsFinished() throws IOException {
    open(endedHalfWay().lookAtRacks().reportOfDrain(DRAIN));

    assertThat(browser.texts("h1.WARNING")).containsExactly("ended.");
    assertThat(browser.texts(STATS))
        .contains("VMs moved1 of 2")
        .noneMatch(one -> one.startsWith("Ended"));
    assertThat(browser.texts(NOTICES)).singleElement().asString().contains("did not empty");
    assertThat(browser.texts("#vms .chip")).containsExactly("cancelled", "moved");
  }

  @Test
  void thePageLeadsWithTheWorstTroubleAndThenADrainButNeverWithAnOldEvacuation()
      throws IOException {
    Drill drill = HeadlineTest.drainHostOf(HeadlineTest.emptied(), "vm1");
    open(drill);
    assertThat(browser.texts("h1")).containsExactly("Draining");
    assertThat(browser.texts("#summary .detail"))
        .singleElement()
        .asString()
        .contains("drain \"patch\" has made", "The last evacuation is over");

    drill.ask(Command.newBuilder().setSetPaused(true));
    open(HeadlineTest.bootAgain(drill, "vm0"));
    assertThat(browser.texts("h1.ALARM")).containsExactly("1 VM running on two hosts; Paused");
    assertThat(browser.texts("#summary .detail").getFirst()).startsWith("Drain paused");
    assertThat(browser.texts(NOTICES).get(0)).contains("runs twice", "\"vm0\"");
    assertThat(browser.texts(NOTICES).get(1)).contains("paused", "waves resume");
  }

  @Test
  void thePageSaysHowADrainEnded() throws IOException {
    open(endedHalfWay());

    assertThat(browser.texts("h1.WARNING")).containsExactly("Idle; drain repair: ended");
    assertThat(browser.texts(DRAIN_CELLS))
        .startsWith(DRAIN, "ended", "1", "1")
        .last()
        .asString()
        .contains("did not empty");
  }

  @Test
  void aRollingDrainHasAllItsVmsFromItsStartToItsEnd() throws IOException {
    Drill drill = rolling().pass(10);
    open(drill);
    assertThat(browser.texts(STATS)).contains("VMs moved0 of 2");
    assertThat(browser.texts("#vms .chip")).containsExactly("moving", "waiting");
    assertThat(browser.texts("#copies td:first-child")).containsExactly("vm0");

    steer(drill.pass(90), SteerDrain.newBuilder().setDone("a0"));
    open(steer(drill.pass(90), SteerDrain.newBuilder().setDone("a1")));

    assertThat(browser.texts(STATS)).contains("VMs moved2 of 2");
    assertThat(browser.texts(DRAIN_CELLS))
        .startsWith(DRAIN, "ended", "2", "0")
        .endsWith("back: a0, a1");
  }

  @Test
  void aVmThatARollingDrainMovesTwiceCountsOnce() throws IOException {
    World world = Drill.hall(2);
    List<Host> hosts = world.site().hosts().subList(0, 2);
    Site site = world.site().withHosts(hosts).withLinks(List.of()).withEvacuation(Evacuation.NONE);
    Drill drill =
        drain(
            surveyed(world.withSite(site)),
            AskDrain.newBuilder().addHosts("a0").addHosts("a1").setAtOnce(1));
    open(steer(drill.pass(60), SteerDrain.newBuilder().setDone("a0")).pass(60));

    assertThat(drill.runs("vm0")).containsExactly("a0", "a1", "a0");
    assertThat(browser.texts(STATS)).contains("VMs moved2 of 2");
    assertThat(drill.lookAtRacks().reportOfDrain(DRAIN).heading().dueVms()).isEqualTo(2);
  }

  private static Drill rolling() {
    return drain(
        surveyed(Drill.ofLargeGuests(2)),
        AskDrain.newBuilder().addHosts("a0").addHosts("a1").setAtOnce(1));
  }

  @Test
  void aDrainThatWaitsForASilentHostSaysSoAndHasNotEnded() throws IOException {
    open(
        drain(surveyed(Drill.hall(1)), "a0").pass(60).fault(Fault.Action.KILL, "a0", 600).pass(30));

    assertThat(browser.texts(NOTICES)).anyMatch(one -> one.startsWith("not emptya0"));
    assertThat(browser.texts(DRAIN_CELLS)).startsWith(DRAIN, "running", "1", "0", "");
  }

  @Test
  void aBlockedDrainNeedsAttention() throws IOException {
    World world = Drill.hall(1, vm -> vm.withColdMoveReason("it has a GPU"));
    open(drain(surveyed(world), "a0").pass(20));

    assertThat(browser.texts(NOTICES)).anyMatch(one -> one.contains("It is blocked: vm0"));
  }

  @Test
  void aPausedDrainNeedsAttention() throws IOException {
    open(
        steer(
            drain(surveyed(Drill.ofLargeGuests(1)), "a0"),
            SteerDrain.newBuilder().setPause("lunch")));

    assertThat(browser.texts(NOTICES)).anyMatch(one -> one.endsWith("It is paused: lunch."));
  }

  @Test
  void besideANightTheListsHaveWhatOnlyADrainMoves() throws IOException {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm0")
                    ? vm
                    : vm.on("b2").withDisks(new VmDisks("", 100L << 30, 0.0)));

    open(drain(new Drill(world).evacuate().pass(60), "b2").pass(20));

    assertThat(browser.texts(STATS)).contains("VMs moved1 of 1");
    assertThat(browser.texts("#seeds td:first-child")).containsExactly("vm1");
    browser.find("#search").sendKeys("vm1");
    assertThat(browser.texts(NAMES)).containsExactly("vm1");
  }

  @Test
  void aVmIsFoundByTheHostToWhichADrainHasSinceMovedIt() throws IOException {
    Drill drill = new Drill(Drill.hall(1)).evacuate().pass(60);
    open(drain(drill, drill.runs("vm0").getLast()).pass(60));

    browser.find("#search").sendKeys(drill.runs("vm0").get(2));

    assertThat(browser.texts("#vms td")).containsSequence(drill.runs("vm0"));
  }

  @Test
  void aBlockedSeedNeedsAttention() throws IOException {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.withDisks(new VmDisks("", (vm.name().equals("vm0") ? 900L : 400L) << 30, 0.0)));
    List<Host> hosts =
        world.site().hosts().stream()
            .map(host ->
                host.hall().equals("b") ? host.withDisks(new HostDisks(600L << 30, null)) : host)
            .toList();
    var drill = new Drill(world.withSite(world.site().withHosts(hosts)));
    drill.simulation.prepare(30, _ -> {});

    open(drill);

    assertThat(browser.texts("h1.WARNING"))
        .containsExactly("Preparing; 1 VM that cannot be prepared");
    assertThat(drill.lookAtRacks().status().verdict().headline()).isEqualTo("Preparing");
    assertThat(browser.texts("#notices code")).contains("waves disks");
    assertThat(browser.texts(STATS))
        .contains("VMs seeded0 of 2", "Blocked1")
        .anyMatch(one -> one.startsWith("The rest seeded in"));
    assertThat(browser.texts(".meter .blocked")).hasSize(1);
    browser.find("#search").sendKeys("blocked");
    assertThat(browser.texts(NAMES)).containsExactly("vm0");
    assertThat(browser.texts("#vms td").getLast()).contains("900 GiB of local disks");
  }

  @Test
  void aSeedThatNoHostTakesIsExplainedInPlainWords() throws IOException {
    Drill drill = surveyed(Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0))));
    drill.fault(Fault.Action.KILL, "b0", 600).fault(Fault.Action.KILL, "b1", 600).pass(30);
    drill.ask(Command.newBuilder().setSetPreparing(true));

    open(drill.pass(90));

    assertThat(browser.texts("#seeds td").getLast())
        .contains("needs a host with an agent that answers");
  }

  @Test
  void aFailedIndexIsExplained() throws IOException {
    open(ReferencesTest.withAFailedIndex());

    assertThat(browser.texts(NOTICES)).anyMatch(one -> one.startsWith("no indexvm0not made: "));
  }

  @Test
  void theStreamTellsOfAPreparation() {
    Drill drill = surveyed(Drill.hall(1));
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(EventEntries.sum(drill.ledger(), 0).events())
        .extracting(EventRecord::getKind)
        .contains(EventRecord.Kind.PREPARATION);
    drill.ask(Command.newBuilder().setSetPreparing(false));

    assertThat(drill.ledger().events().after(0, 100))
        .filteredOn(event -> event.getKind() == EventRecord.Kind.PREPARATION)
        .extracting(EventRecord::getReason)
        .containsExactly("asked for", "ended");
  }

  @Test
  void aRackKeepsTheTimeAtWhichItsLastVmLeft() throws IOException {
    Drill drill = surveyed(Drill.hall(2));
    for (String rack : List.of("r0", "r1")) {
      drill.ask(
          Command.newBuilder()
              .setEvacuate(
                  Evacuate.newBuilder()
                      .addRacks(rack)
                      .setStartEpochMs(drill.lookAtRacks().status().epochMs() + 2000)));
      drill.pass(60);
    }
    drill.pass(10).ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));

    open(
        EvacuationReport.of(
            PastEvacuations.snapshot("", drill.ledger().archive().records().getFirst()).night()));

    String empty = browser.texts(".tile").getFirst();
    assertThat(browser.texts("#vms tbody tr:first-child td"))
        .contains("vm0", empty.replace("r0\nempty ", ""));
  }

  @Test
  void theChartOfACancelledNightKeepsWhatIsLeft() throws IOException {
    Drill drill = new Drill(Drill.ofLargeGuests(1)).evacuate().pass(20);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));

    open(drill.pass(120));

    String line = String.valueOf(browser.find("#burn-down .left-line").getDomAttribute("d"));
    assertThat(
            Pattern.compile(",[\\d.]+").matcher(line).results().map(MatchResult::group).distinct())
        .as("the heights of %s", line)
        .hasSize(1);
    assertThat(browser.texts("#trunk h2").getFirst()).contains("late reports");
  }

  @Test
  void nothingThatFollowsChangesTheRecordOfADrain() {
    Drill drill = endedHalfWay();
    Report first = drill.lookAtRacks().reportOfDrain(DRAIN);

    for (Command.Builder later :
        List.of(
            Command.newBuilder()
                .setDrain(
                    AskDrain.newBuilder().addHosts("a0").addHosts(drill.runs("vm0").getLast())),
            Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()),
            Command.newBuilder()
                .setExclude(Exclude.newBuilder().addVms("vm0").setExcluded(true)))) {
      assertThat(drill.ask(later).getResult()).isEqualTo(Reply.Result.ACCEPTED);
      for (int spanS : List.of(2, 90)) {
        assertThat(drill.pass(spanS).lookAtRacks().reportOfDrain(DRAIN))
            .usingRecursiveComparison()
            .ignoringFields("heading.madeEpochMs")
            .isEqualTo(first);
      }
    }
  }

  @Test
  @KnownBug("small-faults-of-drains-and-disks")
  void aRollingDrainHasAForecastBeforeItsFirstHostIsBack() {
    assertThat(rolling().pass(10).lookAtRacks().report().drains().getFirst().finishS()).isNotNull();
  }
}
