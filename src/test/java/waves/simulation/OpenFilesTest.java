package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.control.proto.SteerDrain;
import waves.planner.assessment.Assessment;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.Verdict;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** A guest depends on every store from which it has anything open. Store old stands in rack r2. */
class OpenFilesTest {
  private static final List<Store> STORES =
      List.of(
          new Store("old", "a", List.of("r2"), 0, "new"),
          new Store("new", "b", List.of("r2"), 0, ""),
          new Store("apart", "a", List.of("r9"), 0, "", List.of("r9"), List.of()));

  private List<OpenFile> files = List.of();
  private List<String> servers = List.of();
  private boolean oldAgents;

  @Test
  void noRackIsSafeWhileAGuestsAgentFollowsNoProxy() {
    oldAgents = true;
    Drill drill = drill(vm -> vm).evacuate().pass(30);

    assertThat(drill.lookAtRacks().status().racks().safe()).as("racks that are safe").isEmpty();
    oldAgents = false;
    List.of("b0", "b1", "b2").forEach(host -> drill.fault(Fault.Action.KILL, host, 1));
    assertThat(drill.pass(30).lookAtRacks().status().racks().safe()).hasSize(3);
  }

  @Test
  void aHallDoesNotFitWhileAFileWouldStayOnItsStore() {
    files = List.of(file(1, "old", Trace.LOCAL), file(2, "old", Trace.LOCAL));
    Drill drill = withDiskOnOld();

    Site site = drill.simulation.scene.world.site();

    Assessment plan = drill.survey(site);
    assertThat(plan.fits()).as("it fits").isFalse();
    assertThat(plan.blocked()).isEmpty();
    assertThat(plan.binds()).anyMatch(bind -> bind.startsWith("store old: it keeps files of vm0"));
    assertThat(drill.whatIf().evacuate(site, Evacuate.getDefaultInstance()).fit().fits()).isFalse();
    var otherRack = Evacuate.newBuilder().addRacks("r0").build();
    assertThat(drill.whatIf().evacuate(site, otherRack).fit().fits()).isTrue();

    files = files.subList(0, 1);
    assertThat(drill.survey(site).fits()).as("it fits once the file is gone").isTrue();
  }

  @Test
  void aSurveyWarnsOfAFileThatWillStayBesideAMovingDisk() {
    for (boolean hasNvram : List.of(false, true)) {
      files = List.of(file(1, "old", Trace.LOCAL), file(2, hasNvram ? "old" : "", Trace.LOCAL));

      assertThat(
              surveyed(withDiskOnOld()).look(StatusReader::measurements).get().servedAfterwards())
          .hasSize(hasNvram ? 1 : 0);
    }
  }

  @Test
  void aSurveyDoesNotWarnOfAMovingDiskWhoseStoreHasSeveralServers() {
    servers = List.of("10.1.0.1", "10.1.0.2");
    for (boolean usesAnother : List.of(false, true)) {
      files =
          List.of(
              file(1, "old", Trace.TRACED), file(2, "", usesAnother ? Trace.TRACED : Trace.LOCAL));

      List<String> warnings =
          surveyed(withDiskOnOld()).look(StatusReader::measurements).get().servedAfterwards();
      assertThat(warnings.contains("store old serves the disks of vm0")).isEqualTo(usesAnother);
    }
  }

  @Test
  void aMovedDiskCountsOnItsNewStoreAndNotOnItsOldUnderTheSameLeader() {
    Drill drill = withDiskOnOld().evacuate().pass(120);
    assertThat(drill.lookAtRacks().status().racks().safe()).containsExactly("r0", "r1", "r2");
    assertThat(drill.lookAtRacks().status().verdict().outcome()).isEqualTo(Verdict.Outcome.DONE);
    assertThat(drained(drill, AskDrain.newBuilder().setHall("b").addRacks("r2")).hosts())
        .singleElement()
        .extracting(DrainStatus.DrainedHost::stage)
        .isEqualTo(Stage.EMPTYING);
  }

  @Test
  void aFileCountsThoughNoRowNamesItsStoreAndAnotherIsElsewhere() {
    files = List.of(file(1, "old", Trace.LOCAL), file(2, "new", Trace.LOCAL));
    Drill drill = drill(vm -> vm).evacuate().pass(30);
    assertThat(reasons(drill)).containsExactly("store old serves the disks of vm0");
    drill.fault(Fault.Action.KILL, drill.runs("vm0").getLast(), 600);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(30);
    assertThat(reasons(drill)).containsExactly("store old serves the disks of vm0");
  }

  @Test
  void aFileKeepsItsStoreOnAHostThatLacksThatFolder() {
    files = List.of(file(1, "old", Trace.LOCAL));
    Drill drill = drill(vm -> vm).evacuate().pass(30);
    files = List.of(file(1, "", Trace.LOCAL));
    assertThat(reasons(relisted(drill))).containsExactly("store old serves the disks of vm0");
    files = List.of(file(2, "", Trace.LOCAL));
    assertThat(reasons(relisted(drill))).isEmpty();
  }

  @Test
  void theRowsStoreStillCountsForADiskThatIsInNoFolder() {
    Drill drill = withDiskOnOld().evacuate().pass(120);
    files = List.of(file(1, "new", Trace.TRACED), file(2, "", Trace.TRACED));
    assertThat(reasons(relisted(drill))).singleElement().asString().contains("vm0", "vms.csv");
  }

  @Test
  void aStoreExcusesNoUntracedDiskButItsOwn() {
    Drill drill = withDiskOnOld().evacuate().pass(120);
    files = List.of(file(1, "new", Trace.HIDDEN));
    assertThat(relisted(drill).lookAtRacks().status().racks().safe()).hasSize(3);
    files = List.of(file(1, "old", Trace.TRACED), file(2, "", Trace.HIDDEN));
    assertThat(relisted(drill).lookAtRacks().status().racks().safe()).isEmpty();
  }

  @Test
  void aStoreThatTheFilesLackMayBeAnyOfTheirs() {
    files = List.of(file(1, "Old", Trace.TRACED));
    Drill drill = drill(vm -> vm).evacuate().pass(30);
    assertThat(reasons(drill)).singleElement().asString().contains("Old that site.yaml lacks");
  }

  @Test
  void aHallsDrainIsBlockedByAStoreInARackWithNoHost() {
    Drill drill = surveyed(drill(vm -> vm.on("b0").withStore("apart")));
    DrainStatus drain = drained(drill, AskDrain.newBuilder().setHall("a").addToHalls("b"));
    assertThat(drain.state()).isEqualTo(DrainStatus.State.BLOCKED);
    assertThat(drain.reason()).startsWith("store apart serves the disks of vm0");
  }

  @Test
  void noDiskGoesToAStoreThatAnotherRequestTakesDown() {
    Drill drill = surveyed(withDiskOnOld());
    drained(drill, AskDrain.newBuilder().setHall("b").addRacks("r2"));
    drill.ask(drill.simulation.evacuation());
    assertThat(drill.pass(120).runs("vm0")).containsExactly("a0");
    assertThat(drill.look(reader -> reader.vm("vm0")).fix()).isEqualTo("waves drain --end r2");
    drill.ask(
        Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName("r2").setEnd(true)));
    assertThat(drill.pass(120).runs("vm0")).hasSize(2);
  }

  @Test
  void aHallDoesNotFitUntilAGuestThatLeftWithoutItsDiskIsBack() {
    Drill drill = surveyed(withDiskOnOld());
    Site site = drill.simulation.scene.world.site();
    drained(drill, AskDrain.newBuilder().addHosts("a0").addToHalls("b"));
    drill.ask(
        Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName("a0").setEnd(true)));
    Assessment plan = drill.whatIf().ofHall(site);
    assertThat(plan.fits()).isFalse();
    assertThat(plan.blocked()).singleElement().asString().contains("store old", "move --back vm0");

    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(60).whatIf().ofHall(site).fits()).isTrue();
    drill.ask(drill.simulation.evacuation());
    assertThat(drill.pass(120).lookAtRacks().status().racks().safe()).hasSize(3);
  }

  private static Drill surveyed(Drill drill) {
    Site site = drill.simulation.scene.world.site();
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    return drill.pass(10);
  }

  private static DrainStatus drained(Drill drill, AskDrain.Builder asked) {
    drill.ask(Command.newBuilder().setDrain(asked));
    return drill.pass(30).lookAtRacks().status().drains().getFirst();
  }

  private static Drill relisted(Drill drill) {
    return drill.fault(Fault.Action.KILL, drill.runs("vm0").getLast(), 1).pass(20);
  }

  private static List<String> reasons(Drill drill) {
    return drill.lookAtRacks().racks().get(2).reasons();
  }

  private static OpenFile file(long key, String store, Trace trace) {
    return OpenFile.newBuilder().setKey(key).setStore(store).setTrace(trace).build();
  }

  private Drill withDiskOnOld() {
    return drill(vm -> vm.withDisks(new VmDisks("old", 1L << 30, null)));
  }

  private Drill drill(UnaryOperator<Vm> vm0) {
    World world = Drill.hall(2, vm -> vm.name().equals("vm0") ? vm0.apply(vm) : vm);
    return new Drill(
        world.withSite(world.site().withStores(STORES)),
        Spoilt.listings((_, listing) -> {
          if (oldAgents) {
            listing.clearTellsStorage().addDiskFoldersBuilder().setStore("old");
          }
          listing.getGuestsBuilderList().stream()
              .filter(guest -> guest.getVm().equals("vm0") && !files.isEmpty())
              .forEach(
                  guest -> guest.addAllDiskServers(servers).getStorageBuilder().addAllFiles(files));
        }));
  }
}
