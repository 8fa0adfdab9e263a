package waves.scheduler.api;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.ClusterFile.Scheduler;
import waves.net.Credentials;
import waves.net.Revocations;
import waves.net.Role;

/**
 * Carries a request to the leader, whichever that is. A scheduler that is slow to answer may be
 * frozen or merely busy, so its request stays open while the others are tried.
 */
public final class Transport implements AutoCloseable {
  /** Asks a follower to name the leader, and not to fetch the answer from it. */
  public static final String DIRECT_HEADER = "Waves-Direct";

  /** Marks a 503 whose command is committed, but sets a budget that is not yet in force. */
  public static final String NOT_IN_FORCE_HEADER = "Waves-Not-In-Force";

  /** On an answer, the schedulers that are revoked. */
  public static final String REVOKED_HEADER = "Waves-Revoked";

  private static final long HEDGE_MS = 300;
  private static final long BETWEEN_ROUNDS_MS = 100;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration WORK_A_MIB = Duration.ofMillis(800);

  /** Those of the cluster file, and then any leader that a redirect has named. */
  private final CopyOnWriteArrayList<Target> schedulers = new CopyOnWriteArrayList<>();

  private final Duration patience;
  private final Consumer<Revocations> onRevoked;
  private final HttpClient http;
  private volatile int lastLeader;
  private boolean repeatsPastLimit = true;

  private record Target(String id, Address api) {}

  private record Answer(
      int from, @Nullable HttpResponse<byte[]> response, @Nullable Throwable error) {}

  /** A transport that gives up on a request after {@code patience}. */
  public Transport(ClusterFile cluster, Credentials credentials, Duration patience) {
    this(cluster, towardsSchedulers(credentials), patience, _ -> {});
  }

  Transport(
      ClusterFile cluster, SSLContext tls, Duration patience, Consumer<Revocations> onRevoked) {
    this.onRevoked = onRevoked;
    cluster.schedulers().forEach(each -> schedulers.add(new Target(each.id(), each.api())));
    this.patience = patience;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(tls)
            .build();
  }

  /** A transport for a follower, which hands a 429 on so that its own client slows down. */
  public static Transport forwarding(
      ClusterFile cluster, Credentials credentials, Duration patience) {
    var transport = new Transport(cluster, credentials, patience);
    transport.repeatsPastLimit = false;
    return transport;
  }

  static SSLContext towardsSchedulers(Credentials credentials) {
    return credentials.context(peer -> peer.role() == Role.SCHEDULER);
  }

  /** The first final answer from any scheduler. The request must be safe to repeat. */
  public HttpResponse<byte[]> toLeader(String path, UnaryOperator<HttpRequest.Builder> request)
      throws IOException {
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    Map<Integer, CompletableFuture<?>> open = new HashMap<>();
    Map<String, String> troubles = new TreeMap<>();
    Set<Integer> failed = new HashSet<>();
    // A region's inventory takes its leader many seconds, and is not sent to the others meanwhile.
    long mib =
        request
            .apply(HttpRequest.newBuilder(URI.create("https://any")))
            .build()
            .bodyPublisher()
            .map(body -> body.contentLength() >> 20)
            .orElse(0L);
    Duration longer = WORK_A_MIB.multipliedBy(mib);
    long giveUpAt = System.nanoTime() + patience.plus(longer).toNanos();
    int next = lastLeader;
    String notInForce = null;
    try {
      for (int refusals = 0; System.nanoTime() - giveUpAt < 0; ) {
        int to = next;
        next = (next + 1) % schedulers.size();
        if (!open.containsKey(to)) {
          var call = send(schedulers.get(to), path, request, REQUEST_TIMEOUT.plus(longer));
          call.whenComplete((response, error) -> answers.add(new Answer(to, response, error)));
          open.put(to, call);
          troubles.putIfAbsent(schedulers.get(to).id(), "no answer");
        }
        Answer answer = answers.poll(HEDGE_MS + longer.toMillis() / 4, TimeUnit.MILLISECONDS);
        if (answer == null) {
          continue;
        }
        open.remove(answer.from());
        String id = schedulers.get(answer.from()).id();
        if (answer.response() == null) {
          troubles.put(id, describe(answer.error()));
          failed.add(answer.from());
        } else if (isFinal(answer.response())) {
          lastLeader = answer.from();
          return noted(answer.response());
        } else {
          Problem problem = problem(answer.response());
          troubles.put(id, problem.error());
          if (answer.response().headers().firstValue(NOT_IN_FORCE_HEADER).isPresent()) {
            notInForce = problem.error();
          }
          int hinted =
              indexOf(
                  problem.leader(),
                  answer.response(),
                  i -> failed.contains(i) || open.containsKey(i));
          // A hint that names a dead leader must not keep the others from being asked.
          if (hinted >= 0 && !open.containsKey(hinted) && refusals < 2) {
            next = hinted;
          }
        }
        if (++refusals % schedulers.size() == 0 && answers.isEmpty()) {
          Thread.sleep(BETWEEN_ROUNDS_MS);
        }
      }
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      open.values().forEach(call -> call.cancel(true));
    }
    if (notInForce != null) {
      throw new IOException(notInForce);
    }
    var message = new StringBuilder("No leader answered within " + patience.toSeconds() + " s.");
    troubles.forEach((id, trouble) -> message.append("\n  ").append(id + ": " + trouble));
    throw new IOException(message.toString());
  }

  /** One scheduler's answer, with no retry. */
  HttpResponse<byte[]> to(
      String id,
      Address api,
      String path,
      UnaryOperator<HttpRequest.Builder> request,
      Duration timeout)
      throws IOException {
    try {
      return noted(http.send(build(api, path, request, timeout), BodyHandlers.ofByteArray()));
    } catch (IOException e) {
      throw new IOException(id + " at " + api + ": " + describe(e), e);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** One scheduler's answer as it comes. The time limit is for its headers. */
  HttpResponse<InputStream> open(Scheduler scheduler, String path, Duration timeout)
      throws IOException, InterruptedException {
    try {
      return http.send(
          build(scheduler.api(), path, HttpRequest.Builder::GET, timeout),
          BodyHandlers.ofInputStream());
    } catch (IOException e) {
      throw new IOException(describe(e), e);
    }
  }

  static InputStream body(HttpResponse<byte[]> response) throws IOException {
    var sent = new ByteArrayInputStream(response.body());
    return response.headers().allValues("Content-Encoding").contains("gzip")
        ? new GZIPInputStream(sent)
        : sent;
  }

  static Problem problem(HttpResponse<byte[]> response) {
    try {
      return Answers.READER.readValue(body(response), Problem.class);
    } catch (IOException e) {
      return new Problem("HTTP status " + response.statusCode(), null);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private CompletableFuture<HttpResponse<byte[]>> send(
      Target to, String path, UnaryOperator<HttpRequest.Builder> request, Duration timeout) {
    return http.sendAsync(build(to.api(), path, request, timeout), BodyHandlers.ofByteArray());
  }

  private HttpResponse<byte[]> noted(HttpResponse<byte[]> response) {
    response.headers().firstValue(REVOKED_HEADER).map(Revocations::parse).ifPresent(onRevoked);
    return response;
  }

  private static HttpRequest build(
      Address to, String path, UnaryOperator<HttpRequest.Builder> request, Duration timeout) {
    return request
        .apply(HttpRequest.newBuilder(URI.create("https://" + to + path)))
        .header(DIRECT_HEADER, "true")
        .timeout(timeout)
        .build();
  }

  private boolean isFinal(HttpResponse<?> response) {
    int status = response.statusCode();
    return status != 307 && status != 503 && !(status == 429 && repeatsPastLimit);
  }

  /** The redirect's address is taken for a leader that is unknown, or silent where it was known. */
  private int indexOf(@Nullable String id, HttpResponse<?> redirect, IntPredicate isSilent) {
    Optional<String> location = redirect.headers().firstValue("Location");
    int known = id == null ? -1 : ids().indexOf(id);
    if (id == null || location.isEmpty() || (known >= 0 && !isSilent.test(known))) {
      return known;
    }
    var named = new Target(id, Address.parse(location.get().split("/", 4)[2]));
    schedulers.addIfAbsent(named);
    return schedulers.indexOf(named);
  }

  private List<String> ids() {
    return schedulers.stream().map(Target::id).toList();
  }

  private static String describe(@Nullable Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof HttpTimeoutException) {
        return "no answer";
      } else if (cause instanceof SSLException) {
        return "TLS failed: " + cause.getMessage();
      }
    }
    return "cannot be reached";
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the schedulers");
  }
}
