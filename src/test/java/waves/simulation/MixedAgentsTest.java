package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Standing;
import waves.control.proto.ToScheduler;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusReader;
import waves.world.Fault;

/** A hall in mid-upgrade, where some agents have an older stream format. */
class MixedAgentsTest {
  private Predicate<String> isOld = _ -> false;

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aMixedPairWaitsWithTheReasonAndMovesOnceItIsUpgraded(String oldHall) {
    Drill drill = hall(host -> host.startsWith(oldHall));
    Event.StatusRead read = drill.evacuate().pass(120).status().getFirst();
    assertThat(read.standing()).isEqualTo(Standing.WAITING);
    assertThat(read.reason()).containsPattern("The agent of " + oldHall + "\\d is too old");
    assertThat(drill.events(Event.Receiving.class)).isEmpty();
    Status status = drill.look(StatusReader::snapshot).status();
    assertThat(status.finishEpochMs()).isNull();
    assertThat(status.late()).isTrue();

    isOld = _ -> false;
    drill.fault(Fault.Action.KILL, oldHall + 0, 1).fault(Fault.Action.KILL, oldHall + 1, 1);
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b0", "b1"})
  void aGuestGoesToAHostWhoseAgentIsLikeItsOwn(String like) {
    Drill drill = hall(host -> host.equals("a0") || host.equals(like));
    drill.evacuate().finish();
    assertThat(drill.runs("vm0")).containsExactly("a0", like);
    assertThat(drill.events(Event.Receiving.class)).hasSize(1);
  }

  private Drill hall(Predicate<String> old) {
    isOld = old;
    return new Drill(
        Drill.hall(1),
        Spoilt.agents(host ->
            (_, args, passOn) -> {
              args.replaceAll(arg -> arg instanceof ToScheduler sent ? sentBy(host, sent) : arg);
              return passOn.get();
            }));
  }

  private ToScheduler sentBy(String host, ToScheduler message) {
    return message.hasListing() && isOld.test(host)
        ? message.toBuilder()
            .setListing(message.getListing().toBuilder().clearStreamFormat())
            .build()
        : message;
  }
}
