package waves.scheduler.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.net.ClusterFile;
import waves.site.BadInput;

/**
 * Reads events in order and each once, from whichever scheduler answers, and goes on from another
 * when that fails.
 */
public final class EventReader {
  /**
   * A scheduler sends an empty line every two seconds, so one that is silent for this long is
   * frozen or cut off.
   */
  private static final Duration SILENCE = Duration.ofSeconds(6);

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);
  private static final int MOST_LINES_IN_HAND = 1_000;

  /** The events that the reader needs next are no longer kept, or it has read another history. */
  public static final class TooFarBehind extends IOException {
    TooFarBehind(String reason) {
      super(reason);
    }
  }

  private final ClusterFile cluster;
  private final Transport transport;
  private final Duration patience;
  private @Nullable Cursor position;
  private long heardAtNs;
  private boolean answered;

  EventReader(ClusterFile cluster, Transport transport, Duration patience, @Nullable Cursor after) {
    this.cluster = cluster;
    this.transport = transport;
    this.patience = patience;
    position = after;
  }

  /** Hands on all that had committed before the call, or until {@code more} is false. */
  public void read(Predicate<EventLine> more) throws IOException, InterruptedException {
    run(false, (line, _) -> more.test(line), _ -> {});
  }

  /**
   * Goes on until {@code more} is false. Once a scheduler has answered, an outage is only reported.
   */
  public void follow(Predicate<EventLine> more, Consumer<String> outage)
      throws IOException, InterruptedException {
    run(true, (line, _) -> more.test(line), outage);
  }

  /** Reads or follows the lines as they were sent, with any kinds and fields of a later release. */
  public void copy(boolean follow, Predicate<JsonNode> more, Consumer<String> outage)
      throws IOException, InterruptedException {
    run(follow, (_, json) -> more.test(json), outage);
  }

  private void run(boolean follow, BiPredicate<EventLine, JsonNode> more, Consumer<String> outage)
      throws IOException, InterruptedException {
    Map<String, String> troubles = new TreeMap<>();
    heardAtNs = System.nanoTime();
    while (true) {
      for (ClusterFile.Scheduler scheduler : cluster.schedulers()) {
        try {
          if (readFrom(scheduler, follow, more)) {
            return;
          }
          troubles.put(scheduler.id(), "its stream ended");
        } catch (ApiClient.Refused | TooFarBehind e) {
          throw e;
        } catch (IOException e) {
          troubles.put(scheduler.id(), String.valueOf(e.getMessage()));
        }
      }
      if (System.nanoTime() - heardAtNs > patience.toNanos()) {
        var message =
            new StringBuilder("No scheduler gave events for " + patience.toSeconds() + " s.");
        troubles.forEach((id, trouble) -> message.append("\n  ").append(id + ": " + trouble));
        if (!follow || !answered) {
          throw new IOException(message.toString());
        }
        outage.accept(message.toString());
        heardAtNs = System.nanoTime();
      }
      Thread.sleep(BETWEEN_ROUNDS);
    }
  }

  /** Returns whether the reading is over. */
  private boolean readFrom(
      ClusterFile.Scheduler scheduler, boolean follow, BiPredicate<EventLine, JsonNode> more)
      throws IOException, InterruptedException {
    String path = "/v1/events?follow=" + follow + (position == null ? "" : "&after=" + position);
    HttpResponse<InputStream> response = transport.open(scheduler, path, SILENCE);
    BlockingQueue<Optional<String>> lines = new ArrayBlockingQueue<>(MOST_LINES_IN_HAND);
    Thread pump = Thread.startVirtualThread(() -> pump(response.body(), lines));
    try (InputStream _ = response.body()) {
      if (response.statusCode() != 200) {
        throw refusal(response.statusCode(), lines);
      }
      answered = true;
      long last = response.headers().firstValueAsLong(EventLine.LAST_HEADER).orElseThrow();
      for (String line = next(lines); line != null; line = next(lines)) {
        if (!line.isEmpty()) {
          JsonNode json = Answers.READER.readTree(line);
          if (!more.test(take(json), json)) {
            return true;
          }
        }
        heardAtNs = System.nanoTime();
      }
      return !follow && (position == null ? last == 0 : position.index() >= last);
    } finally {
      pump.interrupt();
    }
  }

  private EventLine take(JsonNode json) throws IOException {
    EventLine line = Answers.READER.treeToValue(json, EventLine.class);
    if (line.event() == EventLine.Kind.TOO_FAR_BEHIND) {
      throw new TooFarBehind(String.valueOf(line.reason()));
    }
    // A scheduler of an earlier release gives only an index.
    Object place = line.cursor() == null ? line.index() : line.cursor();
    position = place == null ? null : Cursor.parse(place.toString());
    return line;
  }

  private static IOException refusal(int status, BlockingQueue<Optional<String>> lines)
      throws IOException, InterruptedException {
    var body = new StringBuilder();
    for (String line = next(lines); line != null; line = next(lines)) {
      body.append(line);
    }
    String why = Answers.READER.readValue(body.toString(), Problem.class).error();
    return switch (status) {
      case 400 -> throw new BadInput(why);
      case 401, 403 -> new ApiClient.Refused(why);
      case 410 -> new TooFarBehind(why);
      default -> new IOException(why);
    };
  }

  /** Null once the stream has ended, broken or fallen silent. */
  private static @Nullable String next(BlockingQueue<Optional<String>> lines)
      throws InterruptedException {
    Optional<String> line = lines.poll(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
    return line == null ? null : line.orElse(null);
  }

  /** A read from the HTTP client has no time limit, so it has a thread of its own. */
  private static void pump(InputStream body, BlockingQueue<Optional<String>> lines) {
    var reader = new BufferedReader(new InputStreamReader(body, UTF_8));
    try {
      for (boolean open = true; open; ) {
        Optional<String> line = readLine(reader);
        lines.put(line);
        open = line.isPresent();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Optional<String> readLine(BufferedReader reader) {
    try {
      return Optional.ofNullable(reader.readLine());
    } catch (IOException broken) {
      return Optional.empty();
    }
  }
}
