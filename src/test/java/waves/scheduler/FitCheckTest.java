package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
                      check.check(
                          List.of("a", "b"), List.of("new", "old", "garbled"), Set.of("a-98")),
                  loop)
              .thenCompose(started -> started)
              .join()
              .toCpus();
      var misfit = new Cpus.Misfit(List.of("a-99", "b-99"), List.of("old"), "no AVX", 1);
      assertThat(found).isEqualTo(new Cpus(199, List.of(misfit), List.of("garbled")));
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
