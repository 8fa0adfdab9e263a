package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.Autostarts;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.Belongs;

final class WithheldAutostartsTest {
  private static final String WITHHELD = "db";

  private final List<Object> words = new ArrayList<>();
  private final Autostarts driver =
      Reflection.newProxy(
          Autostarts.class,
          (_, method, arguments) ->
              method.getName().equals("withholdsAutostart")
                  ? arguments[0].equals(WITHHELD)
                  : words.add(arguments[1]));
  private final Hypervisor hypervisor =
      Reflection.newProxy(
          Hypervisor.class,
          (_, method, _) ->
              Optional.of(
                  method.getName().equals("guest")
                      ? new Guest(WITHHELD, Guest.State.RUNNING, 1, 1)
                      : driver));
  private final List<Set<String>> reports = new ArrayList<>();
  private UnaryOperator<Belongs.Builder> leader = UnaryOperator.identity();
  private final WithheldAutostarts autostarts =
      new WithheldAutostarts(hypervisor, this::answer, reports::add);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theDriverIsGivenTheLeadersWordOnAWithheldGuestAlone(boolean here) throws IOException {
    leader = answer -> answer.setHere(here);
    autostarts.review("other");
    autostarts.review(WITHHELD);
    assertThat(words).containsExactly(here);
    assertThat(reports).containsExactly(Set.of(WITHHELD));
  }

  @Test
  void theAnswerToAnotherQuestionIsNoWord() {
    leader = answer -> answer.setHere(true).setNumber(answer.getNumber() + 1);
    assertThatIOException().isThrownBy(() -> autostarts.review(WITHHELD));
    assertThat(words).isEmpty();
  }

  private void answer(Belongs question) {
    autostarts.answered(leader.apply(question.toBuilder()).build());
  }
}
