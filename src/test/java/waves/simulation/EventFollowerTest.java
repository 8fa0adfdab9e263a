package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.SetVmLimits;
import waves.control.replica.Replicas;

/** A block ends 4 s before the events are compared with status. */
class EventFollowerTest {
  @Test
  void itsEventHasTheUsualTimeToCome() {
    assertThat(errors(false)).isEmpty();
  }

  @Test
  void anEventThatNeverComesIsFound() {
    assertThat(errors(true))
        .containsExactly("the events give the blocks as [vm0], and they are []");
  }

  private static List<String> errors(boolean lost) {
    Function<SimulatedScheduler, Tap> losing =
        replica ->
            (_, args, passOn) -> {
              if (lost
                  && args.size() == 2
                  && args.getLast() instanceof Entry entry
                  && Transcript.brief(entry.getFindings()).contains("UNBLOCKED")) {
                var _ = Replicas.dropped(requireNonNull(replica.core()), replica.leadsIn, entry);
                return null;
              }
              return passOn.get();
            };
    var drill =
        new Drill(
            Drill.writing(
                Drill.hall(1, vm -> vm.withMemory(60L << 30).withLimits(0.3, 0)), 5000, "vm0"),
            Spoilt.schedulers(losing));
    var follower = new EventFollower(drill.evacuate().pass(30).simulation);
    Command.Builder loosen =
        Command.newBuilder()
            .setSetVmLimits(SetVmLimits.newBuilder().setVm("vm0").setMaxThrottle(0.99));
    drill.simulation.scene.agenda.after(8, () -> drill.simulation.operator.ask(loosen, _ -> {}));
    return follower.errors();
  }
}
