package waves.scheduler;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.ToAgent;
import waves.scheduler.api.Cpus;
import waves.site.Evacuation;

/**
 * Asks the sources what processors their guests need, and then every destination about each. One
 * check runs at a time. Its methods are for the loop.
 */
final class CpuCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** Each takes a few KiB, and a message holds 1 MiB. */
  private static final int MOST_A_QUESTION = 64;

  private final Questions<CpuAnswer> questions;
  private final Executor loop;
  private @Nullable CompletableFuture<Cpus> running;

  CpuCheck(BiConsumer<String, ToAgent> send, Executor loop) {
    questions = new Questions<>(send, PATIENCE);
    this.loop = loop;
  }

  CompletableFuture<Cpus> start(LeaderView view) {
    if (!view.ledger().hasInventory()) {
      return CompletableFuture.completedFuture(new Cpus(0, List.of(), List.of()));
    }
    if (running == null || running.isDone()) {
      Evacuation halls = view.ledger().fleet().site().evacuation();
      running =
          check(Questions.connected(view, halls.from()), Questions.connected(view, halls.to()));
    }
    return running;
  }

  void answered(String host, CpuAnswer answer) {
    questions.answered(host, answer.getId(), answer);
  }

  CompletableFuture<Cpus> check(List<String> sources, List<String> destinations) {
    var findings = new Findings(destinations);
    return ask(sources, List.of())
        .thenCompose(needs -> {
          findings.takeNeeds(sources, needs);
          CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
          for (List<String> cpus :
              Lists.partition(List.copyOf(findings.vmsByCpu.keySet()), MOST_A_QUESTION)) {
            asked =
                asked
                    .thenComposeAsync(_ -> ask(destinations, cpus), loop)
                    .thenAccept(verdicts -> findings.takeVerdicts(cpus, verdicts));
          }
          return asked.thenApply(_ -> findings.toCpus());
        });
  }

  private CompletableFuture<Map<String, CpuAnswer>> ask(List<String> hosts, List<String> cpus) {
    return questions.ask(
        hosts,
        (_, id) ->
            ToAgent.newBuilder()
                .setCpuQuestion(CpuQuestion.newBuilder().setId(id).addAllCpus(cpus)));
  }

  /** What one check has heard so far. */
  private static final class Findings {
    private final List<String> destinations;
    private final Map<String, Set<String>> vmsByCpu = new TreeMap<>();
    private final Set<String> unanswered = new TreeSet<>();
    private final List<Cpus.Misfit> misfits = new ArrayList<>();

    Findings(List<String> destinations) {
      this.destinations = destinations;
    }

    void takeNeeds(List<String> sources, Map<String, CpuAnswer> answers) {
      sources.stream().filter(host -> !answers.containsKey(host)).forEach(unanswered::add);
      for (CpuAnswer answer : answers.values()) {
        for (CpuAnswer.Need need : answer.getNeedsList()) {
          vmsByCpu.computeIfAbsent(need.getCpu(), _ -> new TreeSet<>()).addAll(need.getVmsList());
        }
      }
    }

    void takeVerdicts(List<String> cpus, Map<String, CpuAnswer> answers) {
      for (int i = 0; i < cpus.size(); i++) {
        TreeMap<String, String> objections = new TreeMap<>();
        int able = 0;
        for (String host : destinations) {
          CpuAnswer answer = answers.get(host);
          if (answer == null || answer.getObjectionsCount() != cpus.size()) {
            unanswered.add(host);
          } else if (answer.getObjections(i).isEmpty()) {
            able++;
          } else {
            objections.put(host, answer.getObjections(i));
          }
        }
        if (!objections.isEmpty()) {
          misfits.add(
              new Cpus.Misfit(
                  List.copyOf(vmsByCpu.getOrDefault(cpus.get(i), Set.of())),
                  List.copyOf(objections.keySet()),
                  objections.firstEntry().getValue(),
                  able));
        }
      }
    }

    Cpus toCpus() {
      int checked = vmsByCpu.values().stream().mapToInt(Set::size).sum();
      return new Cpus(checked, misfits, List.copyOf(unanswered));
    }
  }
}
