package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.SetVmLimits;
import waves.site.Site;
import waves.world.Fault;
import waves.world.World;

/** A guest is replaced by another of its name, and the files give no UUID. */
class NamesakesTest {
  private static final String SECOND = "22222222-2222-2222-2222-222222222222";

  private String uuid = SECOND.replace('2', '1');

  /** It changes when the guest is replaced. A move gives the guest another process too. */
  private long process = 1;

  private Drill surveyed(World world) {
    var drill =
        new Drill(
            world,
            Spoilt.listings((host, listing) ->
                listing
                    .getGuestsBuilderList()
                    .forEach(
                        guest -> guest.setUuid(uuid).setProcessHash(process + host.hashCode()))));
    drill.survey(world.site());
    return drill;
  }

  private Drill replace(Drill drill) {
    return replace(drill, SECOND);
  }

  private Drill replace(Drill drill, String otherUuid) {
    uuid = otherUuid;
    process++;
    return drill
        .fault(Fault.Action.KILL, "a0", 5)
        .fault(Fault.Action.KILL, Fault.Kind.LEADER, 5)
        .pass(20);
  }

  @Test
  void itWaitsUntilTheFilesSayWhoseItsRowIs() {
    World world = Drill.hall(1, vm -> vm.withLimits(9, 0.99));
    Drill drill = replace(surveyed(world)).evacuate().pass(30);
    assertThat(drill.runs("vm0")).containsExactly("a0");
    assertThat(drill.look(reader -> reader.vm("vm0")).reason())
        .contains("give it the uuid " + SECOND);

    Site site = world.site();
    drill.survey(site.withVms(List.of(site.vms().getFirst().withUuid(SECOND))));

    assertThat(drill.runs("vm0")).hasSize(2);
  }

  @Test
  void withAPlainRowItMovesAndKeepsOnlyTheTighterOfTheOldLimits() {
    Drill drill = surveyed(Drill.hall(1));
    drill.ask(
        Command.newBuilder()
            .setSetVmLimits(
                SetVmLimits.newBuilder().setVm("vm0").setMaxDowntimeS(9).setMaxThrottle(0)));

    replace(drill).evacuate().pass(30);

    assertThat(drill.runs("vm0")).hasSize(2);
    assertThat(drill.ledger().fleet().get("vm0").vm().maxDowntimeS()).isEqualTo(0.3);
    assertThat(drill.ledger().fleet().get("vm0").vm().maxThrottle()).isZero();
  }

  @Test
  void aGuestWithNoUuidDoesNotTakeItsNamesakesLimits() {
    uuid = "";
    Drill drill = surveyed(Drill.hall(1));
    drill.ask(
        Command.newBuilder()
            .setSetVmLimits(SetVmLimits.newBuilder().setVm("vm0").setMaxDowntimeS(9)));

    assertThat(replace(drill, "").ledger().fleet().get("vm0").vm().maxDowntimeS())
        .as("its pause limit")
        .isEqualTo(0.3);
  }

  @Test
  void aGuestWithNoUuidKeepsItsLimitsThroughItsAgentsRestartAndAMove() {
    uuid = "";
    Drill drill = surveyed(Drill.hall(1));
    drill.ask(
        Command.newBuilder()
            .setSetVmLimits(SetVmLimits.newBuilder().setVm("vm0").setMaxDowntimeS(9)));

    drill.fault(Fault.Action.KILL, "a0", 5).pass(20).evacuate().pass(60);

    assertThat(drill.runs("vm0")).hasSize(2);
    assertThat(drill.ledger().fleet().get("vm0").vm().maxDowntimeS()).isEqualTo(9);
  }
}
