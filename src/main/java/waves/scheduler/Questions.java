package waves.scheduler;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import waves.control.leader.LeaderView;
import waves.control.proto.ToAgent;
import waves.site.Host;

/** Puts a question to each of some agents, one round at a time. Its methods are for the loop. */
final class Questions<A> {
  private final BiConsumer<String, ToAgent> send;
  private final Duration patience;
  private Map<String, CompletableFuture<A>> awaited = Map.of();
  private long round;

  Questions(BiConsumer<String, ToAgent> send, Duration patience) {
    this.send = send;
    this.patience = patience;
  }

  static List<String> connected(LeaderView view, String hall) {
    return view.ledger().fleet().site().hosts().stream()
        .filter(host -> host.hall().equals(hall))
        .map(Host::name)
        .filter(view::reachable)
        .toList();
  }

  /**
   * Completes off the loop, with the answers that came in time.
   *
   * @param question for a host, with the number that its answer must echo
   */
  CompletableFuture<Map<String, A>> ask(
      Iterable<String> hosts, BiFunction<String, Long, ToAgent.Builder> question) {
    round++;
    Map<String, CompletableFuture<A>> asked = new HashMap<>();
    awaited = asked;
    for (String host : hosts) {
      asked.put(host, new CompletableFuture<>());
      send.accept(host, question.apply(host, round).build());
    }
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync(
            (_, _) -> {
              Map<String, A> answers = new HashMap<>();
              asked.forEach((host, answer) -> {
                if (answer.isDone()) {
                  answers.put(host, answer.join());
                }
              });
              return answers;
            },
            Thread::startVirtualThread);
  }

  void answered(String host, long id, A answer) {
    if (id == round && awaited.get(host) instanceof CompletableFuture<A> waiting) {
      waiting.complete(answer);
    }
  }
}
