package waves.agent.disk;

import com.google.common.base.Stopwatch;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The latest answers to a question that takes a program to answer, for callers that must not wait.
 * Only the first answer for a key may be outstanding. After that, callers get the last answer or
 * the last failure, while a new one is fetched in the background.
 */
final class Remembered<K, V> {
  private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(15);

  /** It may wait for as long as its storage hangs. */
  interface Question<K, V> {
    V ask(K key) throws IOException;
  }

  /** {@code next} replaces {@code last} once it is done, and {@code age} is since it was begun. */
  private record Answers<V>(CompletableFuture<V> last, CompletableFuture<V> next, Stopwatch age) {
    CompletableFuture<V> latest() {
      return next.isDone() ? next : last;
    }
  }

  private final Question<K, V> question;
  private final Map<K, Answers<V>> answers =
      CacheBuilder.newBuilder().expireAfterAccess(FORGOTTEN_AFTER).<K, Answers<V>>build().asMap();

  Remembered(Question<K, V> question) {
    this.question = question;
  }

  /** It asks again if the answer is older than {@code oldAfter}. */
  synchronized CompletableFuture<V> get(K key, Duration oldAfter) {
    Answers<V> known = answers.get(key);
    return (known == null || (known.next.isDone() && known.age.elapsed().compareTo(oldAfter) > 0)
            ? ask(key)
            : known)
        .latest();
  }

  /** As {@link #get}, with a default for a failure, and for a first answer that takes too long. */
  V getOr(K key, Duration oldAfter, Duration patience, V otherwise) {
    CompletableFuture<V> answer = get(key, oldAfter);
    return answer
        .exceptionally(_ -> otherwise)
        .completeOnTimeout(otherwise, patience.minus(ageOf(key)).toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  /** How long ago it last began to ask. */
  synchronized Duration ageOf(K key) {
    return answers.get(key) instanceof Answers<V> known ? known.age.elapsed() : Duration.ZERO;
  }

  /** Like {@link #get}, but it never asks or waits. It is empty for a failure too. */
  synchronized Optional<V> peek(K key) {
    return Optional.ofNullable(answers.get(key))
        .map(Answers::latest)
        .filter(answer -> answer.state() == Future.State.SUCCESS)
        .map(CompletableFuture::resultNow);
  }

  /** Asks now, as after a change, and waits for that answer. */
  V renew(K key) throws IOException {
    return Workers.await(ask(key).next);
  }

  synchronized void forget(K key) {
    answers.remove(key);
  }

  private synchronized Answers<V> ask(K key) {
    CompletableFuture<V> next = Workers.begin(() -> question.ask(key));
    var renewed =
        new Answers<>(
            answers.get(key) instanceof Answers<V> known ? known.latest() : next,
            next,
            Stopwatch.createStarted());
    answers.put(key, renewed);
    return renewed;
  }
}
