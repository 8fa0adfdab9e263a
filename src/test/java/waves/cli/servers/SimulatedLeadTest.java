package waves.cli.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SimulatedLeadTest {
  @Test
  void itEndsByItselfAndRestsOnTheWay() {
    var rests = new AtomicInteger();
    new SimulatedLead().run(rests::incrementAndGet);
    assertThat(rests).hasValueBetween(10, 1_000);
  }

  @Test
  void aRestCanEndIt() {
    Runnable leads =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> new SimulatedLead().run(leads))
        .isInstanceOf(CancellationException.class);
  }
}
