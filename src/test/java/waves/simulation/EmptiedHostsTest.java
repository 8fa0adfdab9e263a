package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Reply;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.DrainStatus;
import waves.site.Host;
import waves.site.Site;
import waves.world.Fault;
import waves.world.World;

/** A drain succeeds, and is on time, only if each of its hosts was found empty in time. */
class EmptiedHostsTest {
  private final World world = Drill.hall(2);
  private BiConsumer<String, Listing.Builder> change = (_, _) -> {};
  private final Drill drill =
      new Drill(world, Spoilt.listings((host, listing) -> change.accept(host, listing)));

  @Test
  void aSilentHostIsNotDoneAndToSkipItIsNoSuccess() {
    survey().fault(Fault.Action.KILL, "a2", 600).pass(10);
    drain(0);
    assertThat(steer(SteerDrain.newBuilder().setDone("a2")).getMessage())
        .contains("a2 does not answer", "--skip");
    steer(SteerDrain.newBuilder().setSkip("a2"));
    assertThat(row().reason()).isEqualTo("it did not empty 1 of its hosts");
  }

  @Test
  void aDrainThatIsEndedWhileItsHostServesADiskIsNoSuccess() {
    change = EmptiedHostsTest::servedByA2;
    survey();
    drain(0);
    steer(SteerDrain.newBuilder().setName("a2").setEnd(true));
    assertThat(row().reason()).isEqualTo("it did not empty 1 of its hosts");
  }

  @Test
  void aHostThatWasEmptyInTimeMayBeOffWhenItIsGivenBackLater() {
    survey();
    drain(15);
    drill.pass(10).fault(Fault.Action.KILL, "a2", 600);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(30);
    assertThat(steer(SteerDrain.newBuilder().setDone("a2")).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
    assertThat(row().stateWords()).isEqualTo("ended");
    assertThat(row().reason()).isNull();
  }

  @Test
  void aHostThatIsFirstFoundEmptyAfterTheDeadlineLeavesItsDrainLate() {
    survey().fault(Fault.Action.KILL, "a2", 40).pass(10);
    drain(15);
    drill.pass(60);
    assertThat(row().stateWords()).isEqualTo("done, late");
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(30);
    assertThat(row().stateWords()).isEqualTo("done, late");
  }

  @Test
  void anAgentThatCannotTellOfServersLeavesThemUnknown() {
    change =
        (host, listing) -> {
          if (host.equals("a2")) {
            servedByA2(host, listing);
          } else {
            listing.clearTellsStorage().clearStreamFormat();
          }
        };
    survey();
    drain(0);
    assertThat(row().reason()).contains("too old");
  }

  @Test
  void aSilentHostsStrayStillCountsOnItsServerUnderANewLeader() {
    change =
        (host, listing) -> {
          listing.addServesAt(host);
          if (host.equals("b0")) {
            listing
                .addGuestsBuilder()
                .setVm("stray")
                .setState(GuestState.PAUSED)
                .addDiskServers("a2");
          }
        };
    survey().fault(Fault.Action.KILL, "b0", 600);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(30);
    drain(0);
    assertThat(row().reason()).startsWith("a2 serves the disks of a stray on b0");
  }

  @Test
  void aHostThatFilesDropIsStillJudgedAndBlocksItsDrainWhileItIsSilent() {
    survey();
    drain(0);
    Site site = world.site();
    List<Host> rest = site.hosts().stream().filter(host -> !host.name().equals("a2")).toList();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(rest))));
    assertThat(row().hostWords()).isEqualTo("empty: a2");
    drill.fault(Fault.Action.KILL, "a2", 600).pass(10);
    assertThat(row().stateWords()).isEqualTo("blocked");
    assertThat(row().reason()).contains("waves resolve --host-off a2");
    drill.ask(Command.newBuilder().setResolveHostOff("a2"));
    assertThat(row().hostWords()).isEqualTo("empty: a2");
  }

  @Test
  void aDrainCanBeRepeatedThoughFilesDropAHostAndIsNoSuccessWithoutIt() {
    var rolling =
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().addHosts("a2").addHosts("b2").setAtOnce(1));
    survey().ask(rolling.clone());
    Site site = world.site();
    List<Host> rest = site.hosts().stream().filter(host -> !host.name().equals("b2")).toList();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(rest))));

    assertSoftly(each -> {
      each.assertThat(drill.ask(rolling).getMessage()).contains("was asked for already");
      each.assertThat(row().reason()).isEqualTo("it did not empty 1 of its hosts");
    });
  }

  @Test
  void aGuestThatIsBootedAfterTheDeadlineMakesNoDrainLate() {
    survey();
    drain(15);
    drill.pass(30);
    drill.simulation.halls.host("a1").shutDown("vm1");
    drill.simulation.halls.host("a2").hypervisor.boot(world.site().vms().getLast());
    drill.pass(60);
    assertThat(row().moved()).isEqualTo(1);
    assertThat(row().stateWords()).isEqualTo("done");
  }

  @Test
  void theLastReleasesReportOfAFailedProgramIsNotTheOperatorsPause() {
    survey();
    drain(0);
    steer(
        SteerDrain.newBuilder()
            .setName("a2")
            .setPause("the program failed on a2, with status 1; repeat the command to try again"));
    assertThat(row().hosts().getFirst().programFailed()).isTrue();
  }

  private static void servedByA2(String host, Listing.Builder listing) {
    listing.addServesAt(host).getGuestsBuilderList().forEach(guest -> guest.addDiskServers("a2"));
  }

  private Drill survey() {
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(10);
  }

  private void drain(double withinS) {
    drill.ask(
        Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a2").setWithinS(withinS)));
  }

  private Reply steer(SteerDrain.Builder steer) {
    return drill.ask(Command.newBuilder().setSteerDrain(steer));
  }

  private DrainStatus row() {
    return drill.lookAtRacks().drains().getLast();
  }
}
