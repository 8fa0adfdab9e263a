package waves.control.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Reply;

/** Heavy commands on a virtual clock. */
class HeavyCommandQueueTest {
  private static final double TICK_S = 0.125;

  private boolean moving = true;
  private final HeavyCommandQueue queue = new HeavyCommandQueue(() -> moving);
  private final List<String> answers = new ArrayList<>();
  private Runnable answer = () -> {};
  private double nowS;
  private double busyUntilS = -1;
  private double busyS;
  private int unanswered;

  @ParameterizedTest
  @ValueSource(doubles = {0.125, 0.5, 2, 9})
  void aFloodLeavesAtLeastHalfOfTheTimeToTheMoves(double eachS) {
    flood(eachS, 360);

    assertThat(busyS).isBetween(60.0, 180.0);
  }

  @Test
  void thereIsNoBreakWhileNothingMoves() {
    moving = false;
    flood(0.5, 60);

    assertThat(busyS).isEqualTo(60);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1, 3, 7.5})
  void anotherUserAndTheFloodsOwnCancelWaitOnlyForTheCommandAtHand(double afterS) {
    flood(1, afterS);
    give(Command.newBuilder().setUser("other"), TICK_S);
    give(Command.newBuilder().setUser("flood").setCancel(Cancel.getDefaultInstance()), TICK_S);
    flood(1, 1 + 2 * TICK_S);

    assertThat(answers).contains("other BODY_NOT_SET ACCEPTED", "flood CANCEL ACCEPTED");
  }

  @Test
  void aCommandWhoseTurnDoesNotComeIsRefusedAndNeverBegins() {
    give(Command.newBuilder().setUser("slow"), 15);
    give(Command.newBuilder().setUser("late"), 1);
    pass(60);

    assertThat(answers).containsExactly("late BODY_NOT_SET BUSY", "slow BODY_NOT_SET ACCEPTED");
    assertThat(busyS).isEqualTo(15);
  }

  private void flood(double eachS, double forS) {
    for (double endS = nowS + forS; nowS < endS; pass(TICK_S)) {
      while (unanswered < 4) {
        give(Command.newBuilder().setUser("flood"), eachS);
      }
    }
  }

  private void give(Command.Builder command, double takesS) {
    unanswered++;
    queue.add(
        command.build(),
        (replyTo, atS) -> {
          assertThat(atS).as("one at a time").isGreaterThanOrEqualTo(busyUntilS);
          busyUntilS = atS + takesS;
          answer =
              () -> replyTo.accept(Reply.newBuilder().setResult(Reply.Result.ACCEPTED).build());
        },
        reply -> {
          unanswered--;
          answers.add(command.getUser() + " " + command.getBodyCase() + " " + reply.getResult());
        },
        nowS);
  }

  private void pass(double forS) {
    for (double endS = nowS + forS; nowS < endS; ) {
      busyS += nowS < busyUntilS ? TICK_S : 0;
      nowS += TICK_S;
      if (nowS == busyUntilS) {
        answer.run();
      }
      queue.review(nowS);
    }
  }
}
