package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.concurrent.Future.State;
import org.junit.jupiter.api.Test;

class TallyTest {
  private final Tally tally =
      new Tally(
          2, Set.of("a", "b", "c", "d", "e"), peers -> Sets.union(peers, Set.of("a")).size() >= 3);

  @Test
  void aSplitVoteBesideADeadLeaderIsLostAtOnce() {
    tally.count("b", true);
    tally.count("c", false);
    tally.count("d", false);
    assertThat(tally.won().state()).isEqualTo(State.RUNNING);

    tally.count("e", false);
    assertThat(tally.won().state()).isEqualTo(State.FAILED);
  }

  @Test
  void theLastVoteCanStillWinIt() {
    tally.count("b", true);
    tally.count("c", false);
    tally.count("d", false);
    tally.won().cancel(true);
    tally.count("e", true);
    assertThat(tally.won().state()).isEqualTo(State.SUCCESS);
  }
}
