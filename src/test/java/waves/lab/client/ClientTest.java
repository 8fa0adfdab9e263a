package waves.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event.Standing;
import waves.scheduler.api.VmStatus.State;

class ClientTest {
  @Test
  void aVmThatWasMovedBackIsNotSaidToHaveLeftTheHall() {
    assertThat(Client.standing(State.MOVED, "a", "a", "a")).isEqualTo(Standing.UNREQUESTED);
    assertThat(Client.standing(State.MOVED, "b", "b", "a")).isEqualTo(Standing.MOVED);
  }

  @Test
  void norIsOneThatADrainMovedWithinTheHall() {
    assertThat(Client.standing(State.MOVED, "a", null, "a")).isEqualTo(Standing.UNREQUESTED);
    assertThat(Client.standing(State.MOVED, "b", null, "a")).isEqualTo(Standing.MOVED);
  }

  @Test
  void aClaimToHaveLeftIsKeptForTheAuditToRefute() {
    assertThat(Client.standing(State.MOVED, "a", "b", "a")).isEqualTo(Standing.MOVED);
  }
}
