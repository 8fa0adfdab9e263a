package waves.net;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import waves.net.DescriptorBudget.Use;

class DescriptorBudgetTest {
  private static int takeUpTo(DescriptorBudget budget, Use use, int most) {
    int taken = 0;
    while (taken < most && budget.tryTake(use)) {
      taken++;
    }
    return taken;
  }

  @Property(tries = 50, seed = "1")
  void agentsAndClientsTogetherLeaveTheLogItsShare(
      @ForAll @IntRange(max = 20_000) int firstAgents,
      @ForAll @IntRange(max = 20_000) int firstClients) {
    var budget = new DescriptorBudget(20_000);
    int agents = takeUpTo(budget, Use.AGENT, firstAgents);
    int clients = takeUpTo(budget, Use.CLIENT, firstClients);
    agents += takeUpTo(budget, Use.AGENT, 20_000);
    clients += takeUpTo(budget, Use.CLIENT, 20_000);

    assertThat(agents + clients).isEqualTo(20_000 - 384);
    assertThat(clients).isGreaterThanOrEqualTo(640);
    assertThat(agents).isGreaterThanOrEqualTo((20_000 - 1_024) / 2);
  }

  @Test
  void agentsGetBackWhatClientsHaveBorrowed() {
    var budget = new DescriptorBudget(20_000);
    takeUpTo(budget, Use.CLIENT, 641);
    assertThat(takeUpTo(budget, Use.AGENT, 20_000)).isEqualTo(20_000 - 1_024 - 1);

    budget.give(Use.CLIENT);

    assertThat(budget.tryTake(Use.CLIENT)).isFalse();
    assertThat(budget.tryTake(Use.AGENT)).isTrue();
  }
}
