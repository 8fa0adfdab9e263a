package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Guest;
import waves.control.proto.Leave;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile.Trace;
import waves.planner.assessment.Assessment;
import waves.planner.work.Blocked;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Verdict;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.site.Store;
import waves.world.Fault;
import waves.world.World;

/** A rack is not safe while it serves a guest's disk. Rack {@code rN} has the one host N. */
class ServedDisksTest {
  private static final String A1 = "10.0.0.1";
  private static final String B1 = "10.0.1.1";

  private String servingHost = "a1";
  private boolean serving = true;
  private boolean traced = true;
  private boolean looksFail;
  private String server = A1;
  private String acceptingHost = "";

  /** With none, agents do not say which servers they have traced. */
  private List<String> tracedServers = List.of();

  @Test
  void aRowsStoreThatStatesItsAddressesAccountsForNoOther() {
    World world = Drill.hall(1, vm -> vm.withStore("far"));
    var far = new Store("far", "b", List.of(), 0, "", List.of(), List.of("10.0.0.9"));
    var drill =
        new Drill(
            world.withSite(world.site().withStores(List.of(far))),
            Spoilt.listings((_, listing) ->
                listing.getGuestsBuilderList().forEach(guest -> guest.addDiskServers(A1))));

    assertSafe(drill.evacuate().pass(30));
  }

  @Test
  void aLocalServerThatCannotBeFollowedHoldsUpNoDrainOfAHostThatIsNoDiskServer() {
    server = Store.BEHIND_LOCAL;

    assertThat(drained(servedByA1(), AskDrain.newBuilder().addHosts("a2")).hostsAt(Stage.EMPTY))
        .containsExactly("a2");
    assertSafe(servedByA1().evacuate().pass(30));
  }

  @Test
  void aLoggedInventoryWithAnUnmatchedRackStillPlansAndMovesAndNewFilesMakeItsRacksSafe() {
    World world = Drill.hall(2, vm -> vm.name().equals("vm0") ? vm : vm.on("b1").withStore("nfs"));
    Site site = world.site().withStores(List.of(new Store("nfs", "a", List.of("r9"), 0, "")));
    var drill = new Drill(world.withSite(site));
    assertThat(drill.survey(site).fits()).isTrue();
    assertSafe(drill.evacuate().pass(30));

    drill.survey(
        site.withStores(
            List.of(new Store("nfs", "a", List.of("r9"), 0, "", List.of("r9"), List.of()))));

    assertSafe(drill, "r0", "r1", "r2");
  }

  @Test
  void aHostThatServesADiskKeepsItsRackUnsafeUntilItStops() {
    Drill drill = servedByA1().evacuate().pass(30);
    assertThat(drill.ledger().fleet().vmsLeft()).isZero();
    assertSafe(drill, "r0", "r2");
    RackStatus rack = drill.lookAtRacks().racks().get(1);
    assertThat(rack.state()).isEqualTo(HostStatus.State.OCCUPIED);
    assertThat(rack.reasons()).containsExactly("a1 serves the disks of vm0");

    servingHost = "b2";
    drill.fault(Fault.Action.KILL, "b2", 1).pass(20).lookAtRacks();
    assertSafe(drill.pass(5), "r0", "r1", "r2");
    servingHost = "a1";
    drill.lookAtRacks();
    assertSafe(drill.pass(5), "r0", "r2");
  }

  @Test
  void theGuestOfASilentHostStillCountsUnderANewLeader() {
    Drill drill = servedByA1().evacuate().pass(30);
    drill.fault(Fault.Action.KILL, hostOfVm0(drill), 600);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(200);
    assertSafe(drill, "r0", "r2");
  }

  @Test
  void soDoesOneThatIsBootedWhileItsHostIsSilent() {
    Drill drill = servedByA1().evacuate().pass(30);
    drill.simulation.halls.host(hostOfVm0(drill)).shutDown("vm0");
    assertSafe(drill.pass(150), "r0", "r1", "r2");

    drill.fault(Fault.Action.KILL, "b2", 60).pass(10);
    drill.simulation.halls.host("b2").hypervisor.boot(Drill.hall(2).site().vms().getFirst());

    assertThat(drill.pass(10).lookAtRacks().status().racks().safe()).containsExactly("r0", "r2");
  }

  @Test
  void noRackIsSafeWhileAGuestsDisksCannotBeTraced() {
    traced = false;
    Drill drill = servedByA1().evacuate().pass(30);
    assertSafe(drill);
    assertThat(drill.lookAtRacks().racks().getFirst().reasons())
        .singleElement()
        .asString()
        .contains("cannot tell where the disks of vm0 are served from");
  }

  @Test
  void aGuestWhoseOtherDisksWereTracedIsDoubtedToo() {
    Drill drill = servedByA1().evacuate().pass(30);
    traced = false;
    assertSafe(drill.fault(Fault.Action.KILL, hostOfVm0(drill), 5).pass(30));
  }

  @Test
  void aDiskThatMayBeAnywhereKeepsEveryRackUnknownThoughItsHostIsSilentUnderANewLeader() {
    server = Store.ANYWHERE;
    Drill drill = servedByA1().evacuate().pass(30);
    assertSafe(drill);
    drill.fault(Fault.Action.KILL, hostOfVm0(drill), 600);
    assertSafe(drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(200));
    assertThat(drill.lookAtRacks().racks().getFirst().reasons())
        .singleElement()
        .asString()
        .contains("which machines serve the disks of vm0");
  }

  @Test
  void noRackIsSafeWhileADisksServerCouldStandInAny() {
    serving = false;
    Drill drill = servedByA1().evacuate().pass(30);
    assertThat(drill.lookAtRacks().status().racks().safe()).as("racks that are safe").isEmpty();
    assertThat(drill.look(StatusReader::measurements).get().servedAfterwards())
        .singleElement()
        .asString()
        .startsWith(A1 + " serves the disks of vm0, and may stand in any rack");

    place(drill, "a", "r1");
    assertSafe(drill, "r0", "r2");
    place(drill, Store.ELSEWHERE);
    assertSafe(drill, "r0", "r1", "r2");
    assertThat(drill.lookAtRacks().status().verdict().outcome()).isEqualTo(Verdict.Outcome.DONE);
  }

  private static void place(Drill drill, String hall, String... racks) {
    var filer = new Store("filer", hall, List.of(racks), 0, "", List.of(), List.of(A1));
    drill.ask(
        Command.newBuilder()
            .setSurvey(Inventories.encode(Drill.hall(2).site().withStores(List.of(filer)))));
    drill.pass(15);
  }

  @Test
  void anAddressMayHaveFloatedAwayFromASilentHost() {
    servingHost = "b2";
    Drill drill = servedByA1().evacuate().pass(30);
    assertSafe(drill, "r0", "r1", "r2");

    assertSafe(drill.fault(Fault.Action.KILL, "b2", 60).pass(20));
    assertSafe(drill.pass(60), "r0", "r1", "r2");
  }

  @Test
  void aServerThatCouldStandInAnyRackBlocksTheDrainOfARackButNotOfAHost() {
    serving = false;

    assertThat(drained(servedByA1(), AskDrain.newBuilder().addHosts("a2")).hostsAt(Stage.EMPTY))
        .containsExactly("a2");
    assertThat(drained(servedByA1(), AskDrain.newBuilder().setHall("a").addRacks("r2")).reason())
        .contains("may stand in any rack");
  }

  @Test
  void aStoreWhoseRackMatchesNothingMayStandInAnyRackOfItsHall() {
    World world = Drill.hall(2, vm -> vm.withStore("nfs"));
    for (List<String> own : List.of(List.<String>of(), List.of("r9"))) {
      Site site =
          world
              .site()
              .withStores(List.of(new Store("nfs", "a", List.of("r9"), 0, "", own, List.of())));

      DrainStatus drain =
          drained(
              new Drill(world.withSite(site)),
              site,
              AskDrain.newBuilder().setHall("a").addRacks("r2"));

      assertThat(drain.hostsAt(Stage.EMPTY)).hasSameSizeAs(own);
    }
  }

  @Test
  void aHostThatIsDeclaredOffStillHasItsShutOffVmsNamedUnderANewLeader() {
    Drill drill =
        listing((host, listing) ->
            listing.addAllShutOff(host.equals("a2") ? List.of("old") : List.of()));
    drill.survey(Drill.hall(2).site());
    drill
        .fault(Fault.Action.KILL, "a2", 600)
        .fault(Fault.Action.KILL, Fault.Kind.LEADER, 5)
        .pass(30);
    drill.ask(Command.newBuilder().setResolveHostOff("a2").setAnyway(true));

    assertThat(after(drill, AskDrain.newBuilder().addHosts("a2")).hostWords())
        .isEqualTo("emptying: a2; shut off, and so left behind: old on a2");
    drill.ask(Command.newBuilder().setLeave(Leave.newBuilder().addVms("old")));
    assertThat(drill.lookAtRacks().status().drains().getFirst().hostWords())
        .isEqualTo("empty: a2; shut off, and so left behind: old on a2");
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAnyway(true)));
    assertThat(drill.pass(30).lookAtRacks().status().racks().shutOff())
        .containsExactly("old on a2");
    assertThat(drill.ledger().events().after(0, 1000))
        .anyMatch(event -> event.getRack().equals("r2") && event.getReason().contains("old on a2"));
  }

  @Test
  void aDiskThatWasJustPluggedInCountsForARead() {
    assertThat(justPlugged().lookAtRacksAndDisks().status().racks().safe())
        .containsExactly("r0", "r2");
  }

  @Test
  void andForStatus() {
    acceptingHost = "a1";
    assertThat(justPlugged().lookAtRacks().status().racks().safe()).containsExactly("r0", "r2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostIsNeverEmptyWhileAnotherDrainMaySendDisksToAStoreThatItServes(boolean emptiedFirst) {
    Site site =
        Drill.hall(2)
            .site()
            .withStores(
                List.of(
                    new Store("old", "b", List.of("r0"), 0, "new"),
                    new Store("new", "a", List.of("r2"), 0, "", List.of(), List.of(A1))));
    Drill drill = listing((host, listing) -> listing.addServesAt(host.equals("a2") ? A1 : host));
    drill.survey(site);
    var ofServer = AskDrain.newBuilder().addHosts("a2");
    var ofOldStore =
        Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("b").addRacks("r0"));
    if (emptiedFirst) {
      assertThat(after(drill, ofServer).hostsAt(Stage.EMPTY)).containsExactly("a2");
      drill.fault(Fault.Action.KILL, "a2", 600).fault(Fault.Action.KILL, Fault.Kind.LEADER, 3);
      drill.pass(20).ask(ofOldStore);

      assertThat(drill.ledger().diskRules().down()).containsEntry("new", "a2");
      assertThat(drill.ledger().diskRules().filled()).isEmpty();
    } else {
      drill.ask(ofOldStore);
      drill.ask(Command.newBuilder().setDrain(ofServer));

      assertThat(drill.pass(30).lookAtRacks().status().drains())
          .filteredOn(drain -> drain.name().equals("a2"))
          .singleElement()
          .satisfies(drain -> assertThat(drain.reason()).contains("may send disks to store new"));
    }
  }

  @Test
  void aDrainedDiskServerMayBeBehindAServerThatCannotBeFollowed() {
    acceptingHost = "a2";
    Drill drill = pluggable();
    server = Store.BEHIND_LOCAL;

    assertThat(drained(drill, AskDrain.newBuilder().addHosts("a2")).reason())
        .contains("cannot see what is behind the disk servers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b1", "a workstation"})
  void aHostThatASilentHostIsConnectedToMayServeItsFirstDisk(String client) {
    Drill drill =
        listing((host, listing) -> {
          listing.addServesAt(host);
          if (host.equals("a2")) {
            listing.getOwnServersBuilder().addClients(client);
          }
        });
    drill.survey(Drill.hall(2).site());
    drill.fault(Fault.Action.KILL, "b1", 600).fault(Fault.Action.KILL, Fault.Kind.LEADER, 3);

    assertThat(after(drill.pass(20), AskDrain.newBuilder().addHosts("a2")).hostsAt(Stage.EMPTY))
        .hasSize(client.equals("b1") ? 0 : 1);
  }

  @Test
  void aSilentHostHoldsUpOnlyTheDrainOfAHostThatAcceptsDisks() {
    for (String accepting : List.of("a2", "a1")) {
      acceptingHost = accepting;
      Drill drill = pluggable();
      drill.survey(Drill.hall(2).site());
      drill.pass(10).fault(Fault.Action.KILL, "b1", 600);

      assertThat(after(drill, AskDrain.newBuilder().addHosts("a2")).hostsAt(Stage.EMPTY))
          .hasSize(accepting.equals("a2") ? 0 : 1);
    }
  }

  @Test
  void noRackIsSafeWhileGuestsDialAPortAtWhichItsHostHasFoundNoServer() {
    for (String untraced : List.of("b2#7000", B1 + "#7000")) {
      tracedServers = List.of("b2#7000", B1 + "#7000", "a1#7000");
      assertSafe(forwardedTo("a1").evacuate().pass(30), "r0", "r2");

      tracedServers = tracedServers.stream().filter(one -> !one.equals(untraced)).toList();
      Drill drill = forwardedTo("a1").evacuate().pass(30);
      assertSafe(drill);
      assertThat(drill.lookAtRacks().racks().getFirst().reasons().getFirst())
          .contains("are reached through " + untraced.replace("#", " port "));
    }
  }

  @Test
  void noHostIsFirstCalledEmptyWhileItServesADiskThatWasJustPluggedIn() {
    Drill drill = drainingA2();
    server = "a2";

    assertThat(drill.lookAtRacks().status().drains().getFirst().hostsAt(Stage.EMPTY)).isEmpty();
  }

  @Test
  void norDoesAProgramStartOnIt() {
    Drill drill = drainingA2();
    DrainStatus drain = drill.lookAtRacks().status().drains().getFirst();
    assertThat(drain.hostsAt(Stage.EMPTY)).as("%s", drain).hasSize(1);
    server = "a2";
    var start = Command.newBuilder();
    start.getSteerDrainBuilder().setName("a2").getProgramStartsBuilder().setHost("a2").setId("run");

    assertThat(drill.ask(start).toString()).contains("a2 serves the disks of");
  }

  @Test
  void aDiskCountsOnTheMachineBehindTheHostsThatForwardIt() {
    Drill drill = forwardedTo("a1").evacuate().pass(30);
    assertSafe(drill, "r0", "r2");
    assertThat(drill.lookAtRacks().racks().get(1).reasons())
        .containsExactly("a1 serves the disks of vm0, vm1");

    assertSafe(forwardedTo("10.0.0.9").evacuate().pass(30));
  }

  @Test
  void aNewLeaderCallsNoHostEmptyThatASilentOneMayBeForwardingTo() {
    Drill drill = forwardedTo("a1");
    assertThat(drained(drill, AskDrain.newBuilder().addHosts("a1")).hostsAt(Stage.EMPTY)).isEmpty();

    drill
        .fault(Fault.Action.KILL, "b1", 600)
        .fault(Fault.Action.KILL, Fault.Kind.LEADER, 5)
        .pass(30);

    assertThat(drill.lookAtRacks().status().drains().getFirst().reason())
        .startsWith("a1 serves the disks of vm0, vm1");
  }

  @Test
  void norIsItsRackSafeThoughAStoreHasTheSilentOnesAddress() {
    Drill drill = forwardedTo("a1").evacuate().pass(30);
    var front = new Store("front", "b", List.of(), 0, "", List.of(), List.of(B1));
    drill.survey(Drill.hall(2).site().withStores(List.of(front)));
    assertSafe(drill.fault(Fault.Action.KILL, "b1", 600).pass(20), "r0", "r2");

    assertSafe(drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(30), "r0", "r2");

    drill.ask(Command.newBuilder().setResolveHostOff("b1").setAnyway(true));
    assertSafe(drill.pass(30), "r0", "r1", "r2");
  }

  @Test
  void noRackIsSafeWhileAHostThatGuestsDialCannotTellWhatItForwards() {
    looksFail = true;
    Drill drill = forwardedTo("a1").evacuate().pass(30);
    assertSafe(drill);
    assertThat(drill.lookAtRacks().racks().getFirst().reasons())
        .singleElement()
        .asString()
        .startsWith("the agent of b1 cannot tell whether it forwards the disks of vm0, vm1");

    looksFail = false;
    assertSafe(drill.fault(Fault.Action.KILL, "b1", 1).pass(20), "r0", "r2");
  }

  @Test
  void norWhileItsHypervisorHangs() {
    Drill drill =
        listing((host, listing) -> {
          listing.addServesAt(host);
          listing.getGuestsBuilderList().forEach(guest -> guest.addDiskServers("b2"));
          if (host.equals("b2") && looksFail) {
            listing.clearAnswered().clearGuests();
          }
        });
    assertSafe(drill.evacuate().pass(30), "r0", "r1", "r2");
    looksFail = true;
    drill.lookAtRacksAndDisks();

    assertSafe(drill.pass(30));
  }

  @Test
  void norIsASilentHostKnownToForwardNothingNew() {
    Drill drill = forwardedTo("a1");
    drill.survey(Drill.hall(2).site());
    drill.pass(10).fault(Fault.Action.KILL, "b1", 600).pass(10);
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a2")));

    assertThat(drill.pass(30).lookAtRacks().status().drains().getFirst().reason())
        .contains("b1 has yet to tell whether it forwards");
  }

  @Test
  void aCephDiskCountsOnEveryMachineOfItsCluster() {
    assertSafe(onCeph("b2", "a1").evacuate().pass(30), "r0", "r2");
  }

  @Test
  void noRackIsSafeWhileAMachineOfACephClusterIsNobodysOrNoAgentListsAny() {
    Drill drill = onCeph("b2", "10.0.0.9").evacuate().pass(30);
    assertSafe(drill);
    assertThat(drill.lookAtRacks().racks().getFirst().reasons().getFirst())
        .startsWith("10.0.0.9 serves the disks of vm0, vm1, and may stand in any rack");

    drill = onCeph().evacuate().pass(30);
    assertSafe(drill);
    assertThat(drill.lookAtRacks().racks().getFirst().reasons().getFirst())
        .startsWith("no agent lists the machines of the Ceph cluster f1");
  }

  /** The guests' disks name the monitor b2, and their cluster's maps name these machines. */
  private static Drill onCeph(String... machines) {
    return listing((host, listing) -> {
      listing.addServesAt(host);
      for (String machine : machines) {
        listing.addForwardsBuilder().setAt("ceph-f1").setTo(machine);
      }
      for (Guest.Builder guest : listing.getGuestsBuilderList()) {
        guest.addDiskServers("b2").addDiskServers("ceph-f1");
        guest.getStorageBuilder().addFilesBuilder().setKey(1).setTrace(Trace.TRACED);
      }
    });
  }

  /** Guests dial b2, which passes them on to b1. Another server of b2 dials a2. */
  private Drill forwardedTo(String last) {
    return listing((host, listing) -> {
      listing.addServesAt(host);
      tracedServers.forEach(one -> listing.getOwnServersBuilder().addTraced(one));
      if (host.equals("b2")) {
        listing.addForwardsBuilder().setAt("b2#7000").setTo(B1 + "#7000");
        listing.addForwardsBuilder().setAt("b2#22").setTo("a2#22");
      } else if (host.equals("b1") && looksFail) {
        listing.addServesAt(B1).setForwardsUnknown(true);
      } else if (host.equals("b1")) {
        listing.addServesAt(B1).addForwardsBuilder().setAt(B1 + "#7000").setTo(last + "#7000");
      }
      for (Guest.Builder guest : listing.getGuestsBuilderList()) {
        guest
            .addDiskServers("b2")
            .getStorageBuilder()
            .addFilesBuilder()
            .setKey(1)
            .setTrace(Trace.TRACED)
            .addEndpoints("b2#7000");
      }
    });
  }

  private Drill drainingA2() {
    Drill drill = pluggable();
    drill.survey(Drill.hall(2).site());
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a2")));
    return drill;
  }

  private Drill pluggable() {
    server = "b2";
    return listing((host, listing) -> {
      listing.addServesAt(host).getOwnServersBuilder().setAcceptsDisks(host.equals(acceptingHost));
      listing.getGuestsBuilderList().forEach(guest -> guest.addDiskServers(server));
    });
  }

  private Drill justPlugged() {
    Drill drill = pluggable();
    assertSafe(drill.evacuate().pass(30), "r0", "r1", "r2");
    server = "a1";
    return drill;
  }

  private static String hostOfVm0(Drill drill) {
    return drill.ledger().fleet().get("vm0").host().name();
  }

  @Test
  void aStoreBlocksItsVmsAndItsRackOnlyWhileItStandsInWhatIsEmptied() {
    World world = Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.withStore("nfs") : vm);
    Site site = world.site().withStores(List.of(new Store("nfs", "a", List.of("r2"), 0, "")));
    Drill drill = new Drill(world.withSite(site));
    Assessment plan = drill.survey(site);
    assertThat(plan.fits()).isFalse();
    assertThat(plan.blocked()).extracting(Blocked::vm).containsExactly("vm0");
    assertThat(plan.blocked().getFirst().reason()).contains("store nfs");

    var oneRack = Evacuate.newBuilder().setInventory(Inventories.encode(site)).addRacks("r0");
    drill.simulation.begin(Command.newBuilder().setEvacuate(oneRack));
    assertSafe(drill.pass(30), "r0");
    assertThat(drill.lookAtRacks().racks().get(2).reasons())
        .containsExactly("store nfs serves the disks of vm0");
  }

  @Test
  void aSurveyWarnsOnlyOfDisksThatStayInTheHall() {
    World world = Drill.hall(2, vm -> vm.withStore(vm.name().equals("vm0") ? "moving" : "fixed"));
    Site site =
        world
            .site()
            .withStores(
                List.of(
                    new Store("moving", "a", List.of("r1"), 0, "far"),
                    new Store("fixed", "a", List.of("r2"), 0, ""),
                    new Store("far", "b", List.of(), 0, "")));
    Drill drill = new Drill(world.withSite(site));
    drill.survey(site);
    assertThat(drill.look(StatusReader::measurements).get().servedAfterwards())
        .containsExactly("store fixed serves the disks of vm1");
  }

  @Test
  void aDrainCallsNoHostEmptyThatServesADiskUnlessTheStorageIsRedundant() {
    for (String host : List.of("a1", "b1")) {
      servingHost = host;
      Drill drill = servedByA1();
      DrainStatus drain = drained(drill, AskDrain.newBuilder().addHosts(host));
      assertThat(drain.hostsAt(Stage.EMPTY)).isEmpty();
      assertThat(drain.state()).as("%s", drain).isEqualTo(DrainStatus.State.BLOCKED);
      assertThat(drain.reason()).startsWith(host + " serves the disks of vm0");

      drain = after(drill, AskDrain.newBuilder().addHosts(host).setRedundantStorage(true));
      assertThat(drain.hostsAt(Stage.EMPTY)).containsExactly(host);
    }
  }

  @Test
  void norOneThatMayServeADiskWhichCannotBeTraced() {
    server = Store.ANYWHERE;
    DrainStatus drain = drained(servedByA1(), AskDrain.newBuilder().addHosts("b1"));
    assertThat(drain.hostsAt(Stage.EMPTY)).isEmpty();
    assertThat(drain.reason()).contains("which machines serve the disks of vm0");
  }

  @Test
  void aStoreCountsOnlyForADrainOfItsWholeRack() {
    World world = Drill.hall(2, vm -> vm.withStore("nfs"));
    Site site = world.site().withStores(List.of(new Store("nfs", "a", List.of("r2"), 0, "")));
    DrainStatus drain =
        drained(new Drill(world.withSite(site)), site, AskDrain.newBuilder().addHosts("a2"));
    assertThat(drain.hostsAt(Stage.EMPTY)).containsExactly("a2");
    drain =
        drained(
            new Drill(world.withSite(site)),
            site,
            AskDrain.newBuilder().setHall("a").addRacks("r2"));
    assertThat(drain.hostsAt(Stage.EMPTY)).isEmpty();
    assertThat(drain.reason()).startsWith("store nfs serves the disks of vm0");
  }

  @Test
  void aDrainNamesTheVmsThatAreShutOffOnItsHosts() {
    Drill drill = listing((_, listing) -> listing.addShutOff("old"));
    assertThat(
            drained(drill, AskDrain.newBuilder().addHosts("b1").setLeaveShutOff(true)).hostWords())
        .isEqualTo("empty: b1; shut off, and so left behind: old on b1");

    Site site = Drill.hall(2).site();
    drill.survey(
        site.withHosts(site.hosts().stream().filter(host -> !host.name().equals("b1")).toList()));
    assertThat(drill.lookAtRacks().status().drains().getFirst().hostWords()).endsWith("old on b1");
  }

  private static DrainStatus drained(Drill drill, AskDrain.Builder asked) {
    return drained(drill, Drill.hall(2).site(), asked);
  }

  private static DrainStatus drained(Drill drill, Site site, AskDrain.Builder asked) {
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    return after(drill, asked);
  }

  private static DrainStatus after(Drill drill, AskDrain.Builder asked) {
    drill.pass(10).ask(Command.newBuilder().setDrain(asked));
    return drill.pass(30).lookAtRacks().status().drains().getFirst();
  }

  /** Reads and events agree. */
  private static void assertSafe(Drill drill, String... racks) {
    var read = drill.lookAtRacks();
    assertThat(read.status().racks().safe()).as("%s", read.racks()).containsExactly(racks);
    assertThat(drill.look(StatusReader::snapshot).status().racks().safe()).containsExactly(racks);
    assertThat(drill.ledger().events().safeRacks()).containsExactlyInAnyOrder(racks);
  }

  private Drill servedByA1() {
    return listing((host, listing) -> {
      if (host.equals(servingHost) && serving) {
        listing.addServesAt(A1);
      }
      for (Guest.Builder guest : listing.getGuestsBuilderList()) {
        if (guest.getVm().equals("vm0")) {
          guest
              .setDiskServersUnknown(!traced)
              .addAllDiskServers(traced ? List.of(server) : List.of());
        }
      }
    });
  }

  /** Two guests, whose hosts' listings are changed on their way. */
  private static Drill listing(BiConsumer<String, Listing.Builder> change) {
    return new Drill(Drill.hall(2), Spoilt.listings(change));
  }

  @Test
  void aRackIsReservedWhileOnlyAnotherRacksRequestKeepsDisksOffItsStore() {
    Drill drill =
        surveyed(
            new Store("old", "b", List.of("r0"), 0, "new"),
            new Store("new", "a", List.of(), 0, ""));
    drill.simulation.begin(
        Command.newBuilder()
            .setEvacuate(
                Evacuate.newBuilder()
                    .setInventory(Inventories.encode(drill.simulation.scene.world.site()))
                    .addRacks("r0")));
    drill
        .pass(60)
        .ask(Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("b").addRacks("r0")));

    assertSafe(drill.pass(10), "r0");
  }

  @Test
  void andWhileTheEvacuationOfAnotherRackWouldSendItDisks() {
    Drill drill =
        surveyed(
            new Store("old", "a", List.of("r0"), 0, "new"),
            new Store("new", "a", List.of("r1"), 0, ""));

    assertThat(drill.lookAtRacks().racks().get(1).state()).isEqualTo(HostStatus.State.RESERVED);
  }

  @Test
  @KnownBug(
      value = "mistyped-rack-of-a-store-makes-its-rack-safe",
      failsWith = "racks that are safe")
  void aStoreOfR2ThatTheFilesPutInR1IsNoticed() {
    World world = Drill.hall(2, vm -> vm.on("b1").withStore("nfs"));
    var drill =
        new Drill(
            world.withSite(
                world.site().withStores(List.of(new Store("nfs", "a", List.of("r2"), 0, "")))));
    drill.survey(world.site().withStores(List.of(new Store("nfs", "a", List.of("r1"), 0, ""))));

    assertThat(drill.lookAtRacks().status().racks().safe())
        .as("racks that are safe")
        .doesNotContain("r2");
  }

  @Test
  @KnownBug(value = "guest-that-no-agent-lists-leaves-rack-safe", failsWith = "racks that are safe")
  void aGuestCountsThoughItHasNoRowAndNoAgentListsIt() {
    Drill drill =
        listing((host, listing) -> {
          if (host.equals("a1")) {
            listing.clearGuests();
          }
        });
    Site site = Drill.hall(2).site();
    var files = Inventories.encode(site.withVms(site.vms().subList(0, 1)));
    drill.simulation.begin(
        Command.newBuilder().setEvacuate(Evacuate.newBuilder().setInventory(files)));

    assertThat(drill.pass(60).runs("vm1")).containsExactly("a1");
    assertThat(drill.lookAtRacks().status().racks().safe())
        .as("racks that are safe")
        .doesNotContain("r1");
  }

  @Test
  @KnownBug(value = "shut-off-vms", failsWith = "what is left")
  void anEvacuationLeavesNoShutOffVm() {
    Drill drill =
        listing((host, listing) ->
            listing.addAllShutOff(host.equals("a0") ? List.of("old") : List.of()));

    assertThat(drill.evacuate().pass(30).lookAtRacks().status().racks().shutOff())
        .as("what is left")
        .isEmpty();
  }

  private static Drill surveyed(Store... stores) {
    World world = Drill.hall(1);
    Site site = world.site().withStores(List.of(stores));
    var drill = new Drill(world.withSite(site));
    drill.survey(site);
    return drill;
  }

  @Test
  void aRackIsReservedWhileADrainMaySendDisksToItsStore() {
    Drill drill =
        surveyed(
            new Store("old", "b", List.of("r0"), 0, "new"),
            new Store("new", "a", List.of("r1"), 0, ""));
    assertThat(drill.lookAtRacks().racks().get(1).state()).isEqualTo(HostStatus.State.EMPTY);

    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("b").addRacks("r0")));
    assertThat(drill.lookAtRacks().racks().get(1).state()).isEqualTo(HostStatus.State.RESERVED);
  }
}
