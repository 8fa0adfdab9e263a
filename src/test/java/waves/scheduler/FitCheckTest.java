package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.control.leader.impediments.Misfit;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.ToAgent;
import waves.scheduler.api.Cpus;

class FitCheckTest {
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final FitCheck check = new FitCheck(this::play, loop, () -> 0);

  @Test
  void namesTheGuestsThatSomeDestinationsCannotRunThoughTheyNeedManyQuestions() {
    try (loop) {
      Cpus found =
          CompletableFuture.supplyAsync(
                  () ->
                      check.checkBothWays(
                          List.of("a", "b"),
                          List.of("new", "old", "garbled"),
                          Set.of("a-98"),
                          Map.of(),
                          List.of()),
                  loop)
              .thenCompose(started -> started)
              .join()
              .out()
              .toCpus();
      var misfit = new Cpus.Misfit(List.of("a-99", "b-99"), List.of("old"), "no AVX", 1);
      assertThat(found).isEqualTo(new Cpus(199, List.of(misfit), List.of("garbled")));
    }
  }

  @Test
  void theHallThatIsBeingEmptiedIsAskedAboutGuestsThatAreAskedBack() {
    try (loop) {
      FitCheck.Ways found =
          CompletableFuture.supplyAsync(
                  () ->
                      check.checkBothWays(
                          List.of("old"),
                          List.of("a", "b"),
                          Set.of(),
                          Map.of("a-99", "a"),
                          List.of("old")),
                  loop)
              .thenCompose(started -> started)
              .join();
      assertThat(found.misfits()).extracting(Misfit::sources).containsExactly(Map.of("a-99", "a"));
      assertThat(found.destinationsOf("a-99")).containsExactly("old");
      assertThat(found.destinationsOf("old-99")).containsExactly("a", "b");
    }
  }

  /** Each source has a guest for each of 100 processors, and one host lacks the last. */
  private void play(String host, ToAgent message) {
    CpuQuestion question = message.getCpuQuestion();
    CpuAnswer.Builder answer = CpuAnswer.newBuilder().setId(question.getId());
    if (question.getCpusCount() == 0) {
      IntStream.range(0, 100)
          .forEach(i -> answer.addNeedsBuilder().setCpu("cpu-" + i).addVms(host + "-" + i));
    } else if (!host.equals("garbled")) {
      for (String cpu : question.getCpusList()) {
        answer.addObjections(host.equals("old") && cpu.equals("cpu-99") ? "no AVX" : "");
      }
    }
    loop.execute(() -> check.answered(host, answer.build()));
  }
}
