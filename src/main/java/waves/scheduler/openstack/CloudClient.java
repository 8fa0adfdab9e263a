package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.net.UrlEscapers;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Problems;

/** Calls OpenStack's APIs, from any thread. No message of this class holds a credential. */
public final class CloudClient {
  /** The longest wait for an answer. */
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** A page of servers takes Nova a while. */
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  /** Keystone may lock an account that fails often. */
  private static final Duration REFUSAL_KEPT = Duration.ofMinutes(1);

  /**
   * The id of a request for a migration begins so, and ends with its booking's number. The driver
   * inside Nova thus offers a migration only under the booking for which it was asked.
   */
  private static final String REQUEST_MARK = "req-77617665-7300-";

  private static final int MOST_AT_ONCE = 16;
  private static final int MOST_QUOTED_CHARS = 300;

  /**
   * Of the compute API 2.x, the first that shows a server's group, and the first that shows its
   * pinned zone.
   */
  private static final int LEAST_MICROVERSION = 71;

  private static final int REASONS_MICROVERSION = 84;

  private static final int BEST_MICROVERSION = 96;

  enum Service {
    NOVA("Nova", "compute"),
    PLACEMENT("Placement", "placement"),
    NEUTRON("Neutron", "network");

    private final String title;
    private final String type;

    Service(String title, String type) {
      this.title = title;
      this.type = type;
    }
  }

  /** A service has answered with an error. */
  static final class Rejection extends IOException {
    final int status;

    Rejection(int status, String message) {
      super(message);
      this.status = status;
    }
  }

  private record Session(String token, Map<Service, String> urls, String user, boolean admin) {}

  private final CloudsFile file;
  private final Supplier<HttpClient> http;
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE, true);
  private final Cache<JsonNode, Rejection> refusedLogins =
      CacheBuilder.newBuilder().expireAfterWrite(REFUSAL_KEPT).build();
  private final Cache<String, Session> session = CacheBuilder.newBuilder().build();
  private volatile int microversion;

  /** Checks the files, and calls nothing yet. */
  public CloudClient(CloudsFile file) throws IOException {
    this.file = file;
    CloudSettings settings = file.read();
    var _ = settings.tokensUrl();
    var _ = settings.login();
    SSLContext tls = settings.tls();
    http =
        Suppliers.memoize(() ->
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build());
  }

  /** Nova lets an administrator move a locked server. */
  boolean isAdmin() throws IOException {
    return session().admin();
  }

  /** The id of the user as whom it calls. */
  String user() throws IOException {
    return session().user();
  }

  static String requestId(long booking) {
    return REQUEST_MARK + ("req-" + new UUID(0, booking)).substring(REQUEST_MARK.length());
  }

  JsonNode get(Service service, String path) throws IOException {
    return call(service, "GET", path, null);
  }

  /** Null if there is no such thing. */
  @Nullable JsonNode find(Service service, String path) throws IOException {
    return unlessMissing(service, "GET", path, anyRequestId());
  }

  /** It is no error if the thing is gone already. */
  void delete(Service service, String path) throws IOException {
    delete(service, path, anyRequestId());
  }

  void delete(Service service, String path, String requestId) throws IOException {
    unlessMissing(service, "DELETE", path, requestId);
  }

  private static String anyRequestId() {
    return "req-" + UUID.randomUUID();
  }

  private @Nullable JsonNode unlessMissing(
      Service service, String method, String path, String requestId) throws IOException {
    try {
      return call(service, method, path, null, TIMEOUT, requestId);
    } catch (Rejection e) {
      if (e.status == 404) {
        return null;
      }
      throw e;
    }
  }

  /** Passes on each item of one of Nova's lists, page by page. */
  void list(String path, String key, Consumer<JsonNode> each) throws IOException {
    for (String next = path; next != null; ) {
      JsonNode page = call(Service.NOVA, "GET", next, null, PAGE_TIMEOUT);
      if (!page.path(key).isArray()) {
        throw new IOException("Nova's answer has no list of " + key);
      }
      page.get(key).forEach(each);
      String last = next;
      // Behind a proxy a link may name another host, which must not be given the token.
      next =
          page.path(key + "_links")
              .valueStream()
              .filter(link -> link.path("rel").asText().equals("next"))
              .map(link ->
                  path.replaceFirst("\\?.*", "")
                      + link.path("href").asText().replaceFirst("[^?]*", ""))
              .filter(link -> !link.equals(last))
              .findFirst()
              .orElse(null);
    }
  }

  List<JsonNode> list(String path, String key) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    list(path, key, items::add);
    return items;
  }

  JsonNode call(Service service, String method, String path, @Nullable Object body)
      throws IOException {
    return call(service, method, path, body, TIMEOUT);
  }

  JsonNode call(Service service, String method, String path, @Nullable Object body, Duration within)
      throws IOException {
    return call(service, method, path, body, within, anyRequestId());
  }

  /** Nothing is sent once the time is up. A token that has expired or been revoked is replaced. */
  JsonNode call(
      Service service,
      String method,
      String path,
      @Nullable Object body,
      Duration within,
      String requestId)
      throws IOException {
    long endNanos = System.nanoTime() + within.toNanos();
    for (boolean again = false; ; again = true) {
      Session now = session();
      var request =
          request(URI.create(now.urls().get(service) + path), method, body)
              .header("X-Auth-Token", now.token())
              .header("X-OpenStack-Request-ID", requestId);
      if (service != Service.NEUTRON) {
        request.header("OpenStack-API-Version", service.type + " " + version(service, path, now));
      }
      try {
        return json(service.title, send(service.title, request, endNanos));
      } catch (Rejection e) {
        if (e.status != 401 || again) {
          throw e;
        }
        session.asMap().remove("", now);
      }
    }
  }

  /**
   * Whether the events of a server's actions say why they failed. Call it after any call to Nova.
   */
  boolean givesReasons() {
    return microversion >= REASONS_MICROVERSION;
  }

  private String version(Service service, String path, Session now) throws IOException {
    if (service == Service.PLACEMENT) {
      return "1.28";
    }
    if (microversion == 0) {
      String root =
          String.valueOf(now.urls().get(service)).replaceFirst("/v2(\\.1)?(/.*)?$", "") + "/v2.1/";
      var request = request(URI.create(root), "GET", null).header("X-Auth-Token", now.token());
      String latest =
          json("Nova", send("Nova", request, System.nanoTime() + TIMEOUT.toNanos()))
              .at("/version/version")
              .asText();
      Integer minor = Ints.tryParse(latest.replaceFirst("^2\\.", ""));
      if (minor == null || minor < LEAST_MICROVERSION) {
        throw new IOException(
            "Nova offers compute API %s, and 2.%d is needed"
                .formatted(Problems.quote(latest), LEAST_MICROVERSION));
      }
      microversion = Math.min(minor, BEST_MICROVERSION);
    }
    // From 2.88 on, that list has no sizes, and asks every host for its uptime.
    return "2." + (path.startsWith("/os-hypervisors") ? Math.min(87, microversion) : microversion);
  }

  private Session session() throws IOException {
    return shared(session, this::logIn);
  }

  /** The cache's one value. Callers that find none share one call, and its failure. */
  static <T> T shared(Cache<String, T> cache, Callable<T> call) throws IOException {
    try {
      return cache.get("", call);
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private Session logIn() throws IOException {
    try {
      CloudSettings settings = file.read();
      HttpResponse<byte[]> answer = askForToken(settings);
      JsonNode token = json("Keystone", answer).path("token");
      Map<Service, String> urls =
          Maps.toMap(
              EnumSet.allOf(Service.class),
              service -> settings.endpoint(service.type, token.path("catalog")));
      return new Session(
          answer
              .headers()
              .firstValue("X-Subject-Token")
              .orElseThrow(() -> new IOException("Keystone gave no token")),
          urls,
          token.at("/user/id").asText(),
          token.path("roles").findValuesAsText("name").contains("admin"));
    } catch (BadInput e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Keystone's errors may repeat the request, so they are not quoted. */
  private HttpResponse<byte[]> askForToken(CloudSettings settings) throws IOException {
    JsonNode login = settings.login();
    if (refusedLogins.getIfPresent(login) instanceof Rejection lately) {
      throw lately;
    }
    var answer =
        send(
            "Keystone",
            request(settings.tokensUrl(), "POST", login),
            System.nanoTime() + TIMEOUT.toNanos());
    if (answer.statusCode() == 401) {
      var refusal = new Rejection(401, "Keystone refuses the credentials of " + settings);
      refusedLogins.put(login, refusal);
      throw refusal;
    } else if (answer.statusCode() >= 300) {
      throw new IOException(
          "Keystone answers %d at %s".formatted(answer.statusCode(), answer.uri()));
    }
    return answer;
  }

  private static HttpRequest.Builder request(URI uri, String method, @Nullable Object body)
      throws IOException {
    var request = HttpRequest.newBuilder(uri).header("Accept", "application/json");
    return body == null
        ? request.method(method, HttpRequest.BodyPublishers.noBody())
        : request
            .header("Content-Type", "application/json")
            .method(
                method,
                HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
  }

  private HttpResponse<byte[]> send(String who, HttpRequest.Builder builder, long endNanos)
      throws IOException {
    HttpRequest request = builder.build();
    String silent = "%s does not answer at %s".formatted(who, request.uri().getAuthority());
    try {
      if (endNanos - System.nanoTime() <= 0
          || !turns.tryAcquire(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw new TimeoutException();
      }
      var call = http.get().sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
      try {
        return call.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } finally {
        call.cancel(true);
        turns.release();
      }
    } catch (ExecutionException e) {
      throw new IOException(
          silent
              + (e.getCause() instanceof SSLException tls
                  ? " (see cacert): " + tls.getMessage()
                  : ""),
          e);
    } catch (TimeoutException e) {
      throw new IOException(silent + " in time", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(silent, e);
    }
  }

  /** An error that is not JSON comes from a proxy, and says nothing of what was asked for. */
  private static JsonNode json(String who, HttpResponse<byte[]> answer) throws IOException {
    int status = answer.statusCode();
    String what =
        "%s answers %d to %s %s"
            .formatted(who, status, answer.request().method(), answer.uri().getPath());
    if (status == 401) {
      throw new Rejection(status, what);
    }
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(answer.body());
    } catch (JsonProcessingException _) {
      throw new IOException(what + ", and not in JSON");
    }
    if (status < 300) {
      return body;
    } else if (!body.isObject()) {
      throw new IOException(what);
    }
    String why = body.findPath("message").asText(body.findPath("detail").asText());
    for (String token : answer.request().headers().allValues("X-Auth-Token")) {
      why = why.replace(token, "...");
    }
    throw new Rejection(status, what + ": " + brief(why));
  }

  /** A service's words, as part of one line. */
  static String brief(String words) {
    return Ascii.truncate(
        words.replaceAll("[\\s\\p{Cc}]+", " ").strip().replaceFirst("\\.$", ""),
        MOST_QUOTED_CHARS,
        "...");
  }

  static String escape(String part) {
    return UrlEscapers.urlPathSegmentEscaper().escape(part);
  }
}
