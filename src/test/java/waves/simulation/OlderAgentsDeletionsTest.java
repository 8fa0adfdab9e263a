package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Command;
import waves.control.proto.DeleteSetAside;
import waves.control.proto.Listing;
import waves.control.proto.SetAside;
import waves.control.proto.ToScheduler;
import waves.site.VmDisks;
import waves.world.Fault;

/** An older agent may have set aside an image on which another guest rests. */
final class OlderAgentsDeletionsTest {
  private final AtomicBoolean isOlder = new AtomicBoolean(true);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderAgentDeletesOnlyIfNoGuestOfItsHostHasSnapshots(boolean hasSnapshots) {
    var drill =
        new Drill(
            Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 1e6))),
            Spoilt.agents(_ ->
                (_, args, passOn) -> {
                  args.replaceAll(arg ->
                      arg instanceof ToScheduler message ? changed(message, hasSnapshots) : arg);
                  return passOn.get();
                }));
    assertThat(setAside(drill.evacuate().pass(60))).hasSize(1);
    drill.ask(
        Command.newBuilder().setDeleteSetAside(DeleteSetAside.newBuilder().setEverything(true)));
    assertThat(setAside(drill.pass(60))).hasSize(hasSnapshots ? 1 : 0);
    isOlder.set(false);
    drill.fault(Fault.Action.KILL, "a0", 2);
    assertThat(setAside(drill.pass(60))).isEmpty();
  }

  private ToScheduler changed(ToScheduler message, boolean hasSnapshots) {
    if (!isOlder.get() || message.getListing().getSetAsideCount() == 0) {
      return message;
    }
    Listing.Builder listing = message.getListing().toBuilder().clearAgentRevision();
    // The leader would move a definition of any other name, which the simulated hall lacks.
    listing
        .addShutOffGuestsBuilder()
        .setVm("vm0")
        .setShutOff(true)
        .addDisksBuilder()
        .setAsFile(hasSnapshots);
    return message.toBuilder().setListing(listing).build();
  }

  private static List<SetAside> setAside(Drill drill) {
    return drill.ledger().transfers().setAsideOn("a0").getImagesList();
  }
}
