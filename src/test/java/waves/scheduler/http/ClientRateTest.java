package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientRateTest {
  private long nanos = Long.MAX_VALUE - 1_000;
  private final ClientRate pace = new ClientRate(10, Duration.ofSeconds(5), "reads", () -> nanos);

  private int servedAtOnce(String client) {
    int served = 0;
    while (pace.book(client, Duration.ZERO).isPresent()) {
      served++;
    }
    return served;
  }

  @Test
  void aClientGetsItsBurstAndThenItsRateWhateverOthersDo() {
    assertThat(servedAtOnce("flood")).isEqualTo(51);
    assertThat(servedAtOnce("other")).isEqualTo(51);

    nanos += Duration.ofSeconds(2).toNanos();
    assertThat(servedAtOnce("flood")).isEqualTo(20);
    nanos += Duration.ofSeconds(50).toNanos();
    assertThat(servedAtOnce("flood")).isEqualTo(51);
  }

  @Test
  void requestsBeyondTheBurstGetLaterTurnsAndARefusalCostsNothing() {
    servedAtOnce("flood");

    assertThat(pace.book("flood", Duration.ofMillis(200))).contains(Duration.ofMillis(100));
    assertThat(pace.book("flood", Duration.ofMillis(200))).contains(Duration.ofMillis(200));
    assertThat(pace.book("flood", Duration.ofMillis(200))).isEmpty();
    assertThat(pace.book("flood", Duration.ofSeconds(1))).contains(Duration.ofMillis(300));
  }

  @Test
  void turnsThatNoLeaderServedCostAFifth() {
    for (int turn = servedAtOnce("waiter"); turn > 1; turn--) {
      pace.refund("waiter");
    }

    assertThat(servedAtOnce("waiter")).isEqualTo(40);
  }

  @Test
  void aLargeAnswerDelaysItsClientsNextTurn() {
    pace.answered("lister", 192 << 20);

    assertThat(pace.book("lister", Duration.ofSeconds(3))).contains(Duration.ofSeconds(1));
  }
}
