package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.compression.Gzip;
import io.javalin.config.JavalinConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.DescriptorBudget;
import waves.net.Role;
import waves.scheduler.api.Ack;
import waves.scheduler.api.EventLine;
import waves.scheduler.api.Problem;
import waves.scheduler.api.Transport;
import waves.scheduler.logging.EventLog;
import waves.site.BadInput;
import waves.site.Json;

/**
 * Serves {@link Routes} over TLS. A follower fetches reads from the leader, and redirects the rest.
 */
public final class ApiServer implements AutoCloseable {
  private static final int SPARE_THREADS = 8;
  private static final String RETRY_AFTER = "Retry-After";
  private static final Duration FORWARD_PATIENCE = Duration.ofSeconds(10);

  private final RequestPacer turns = new RequestPacer();
  private final Bodies bodies;
  private final AnswerRoom answers;
  private final Credentials credentials;
  private final Backend backend;
  private final PrometheusMeterRegistry meters;
  private final ApiGate gate;
  private final WebPage page;
  private final Transport forwarder;
  private final Javalin javalin;

  /** Starts serving. */
  public ApiServer(
      ClusterFile cluster,
      Credentials credentials,
      Address listen,
      Backend backend,
      PrometheusMeterRegistry meters)
      throws IOException {
    this.credentials = credentials;
    this.backend = backend;
    this.meters = meters;
    long heapBytes = Runtime.getRuntime().maxMemory();
    var memory = new WorkingMemory(heapBytes, this::planningBytes, WorkingMemory.PATIENCE);
    bodies = new Bodies(heapBytes, memory);
    answers = new AnswerRoom(heapBytes, memory, () -> backend.siteSize().rows(), turns);
    gate = new ApiGate(credentials, backend);
    page = new WebPage(cluster, () -> backend.log().members());
    forwarder = Transport.forwarding(cluster, credentials, FORWARD_PATIENCE);
    try {
      javalin = JavalinInternals.start(config -> configure(config, listen));
    } catch (JavalinException e) {
      forwarder.close();
      throw new IOException("cannot listen on " + listen + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    javalin.stop();
    forwarder.close();
  }

  private long planningBytes() {
    return backend.isPlanning() ? Footprint.LEDGER_OR_PLAN.bytes(backend.siteSize().dueVms()) : 0;
  }

  private void configure(JavalinConfig config, Address listen) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    // Virtual threads are not preempted. A few long answers on them would take every carrier, and
    // keep the agents' connections from passing on a stopped guest's report.
    var threads = new QueuedThreadPool(ApiConnector.MAX_CONNECTIONS + SPARE_THREADS, SPARE_THREADS);
    threads.setName("api");
    threads.setDaemon(true);
    config.jetty.threadPool = threads;
    config.http.prefer405over404 = true;
    config.http.compressionStrategy = new CompressionStrategy(null, new Gzip(1));
    config.jetty.addConnector((server, http) -> connector(server, http, listen));
    var joining = new Joining(backend, credentials);
    var routes = new Routes(backend, forwarder, gate, joining, bodies, answers, meters::scrape);
    for (ApiRoute route : routes.all()) {
      Timer timer =
          Timer.builder("waves.api.requests")
              .description("Requests served")
              .tag("path", route.path())
              .register(meters);
      config.routes.addHttpHandler(
          route.method(), route.path(), context -> serve(route, timer, context));
      if (route.method().equals(HandlerType.GET)) {
        // Javalin would answer 200 unasked.
        config.routes.head(route.path(), context -> serveHead(route, timer, context));
      }
    }
    page.addTo(config);
    config.routes.before("/", context -> awaitTurn(context, ApiRoute.Access.ANYONE));
    config.routes.exception(
        HttpRefusal.class, (e, context) -> refuse(context, e.status(), e.getMessage(), null));
    config.routes.exception(
        Backend.NotInForce.class,
        (e, context) -> {
          context.header(Transport.NOT_IN_FORCE_HEADER, "true");
          refuse(context, HttpStatus.SERVICE_UNAVAILABLE, e.getMessage(), null);
        });
    config.routes.exception(
        BadInput.class,
        (e, context) -> refuse(context, HttpStatus.BAD_REQUEST, e.getMessage(), null));
    config.routes.exception(
        HttpResponseException.class,
        (e, context) -> refuse(context, HttpStatus.forStatus(e.getStatus()), e.getMessage(), null));
    config.routes.exception(
        RuntimeException.class,
        (e, context) -> {
          EventLog.error("request_failed", e);
          refuse(context, HttpStatus.INTERNAL_SERVER_ERROR, "The scheduler failed: " + e, null);
        });
  }

  private Connector connector(Server server, HttpConfiguration http, Address listen) {
    var tls = new SslContextFactory.Server();
    tls.setSslContext(credentials.context(peer -> peer.role() != Role.AGENT));
    tls.setIncludeProtocols("TLSv1.3");
    tls.setWantClientAuth(true);
    http.setSendServerVersion(false);
    // Clients know a scheduler by its certificate's identity, whatever name they dial.
    http.addCustomizer(new SecureRequestCustomizer(false));
    var connector =
        new ApiConnector(
            server, new SslConnectionFactory(tls, "http/1.1"), new HttpConnectionFactory(http));
    connector.setHost(listen.host());
    connector.setPort(listen.port());
    return connector;
  }

  private void serveHead(ApiRoute route, Timer timer, Context context) throws IOException {
    if (route.response() == EventLine.class) {
      throw new HttpRefusal(HttpStatus.METHOD_NOT_ALLOWED, "Read events with GET.");
    }
    serve(route, timer, context);
  }

  private void serve(ApiRoute route, Timer timer, Context context) throws IOException {
    context.header(Header.CACHE_CONTROL, "no-store").header("X-Content-Type-Options", "nosniff");
    try {
      admit(context, route.access());
      answer(route, timer, context);
    } finally {
      turns.ended(context);
    }
  }

  private void admit(Context context, ApiRoute.Access access) {
    try {
      gate.admit(context, access);
    } catch (HttpRefusal refusal) {
      awaitTurn(context, ApiRoute.Access.ANYONE);
      throw refusal;
    }
    awaitTurn(context, access);
  }

  private void awaitTurn(Context context, ApiRoute.Access access) {
    ApiConnector.requireShare(context);
    turns.await(context, access);
  }

  private void answer(ApiRoute route, Timer timer, Context context) throws IOException {
    Timer.Sample began = Timer.start();
    try (Share _ = route.cost().places().take(ApiGate.client(context), 1)) {
      try {
        if (build(route, context) instanceof EncodedAnswer answer) {
          send(route, context, answer);
        }
      } catch (HttpRefusal.NotLeader e) {
        passOn(route, context);
      }
    } catch (HttpRefusal refusal) {
      if (refusal.status() == HttpStatus.SERVICE_UNAVAILABLE) {
        turns.refund(context, route.access());
      }
      throw refusal;
    } finally {
      began.stop(timer);
    }
  }

  /** Null if the handler has sent its answer itself. */
  private @Nullable EncodedAnswer build(ApiRoute route, Context context) throws IOException {
    try (Share _ = answers.reserve(context, route.cost().footprint())) {
      Object result = route.handler().handle(context);
      if (result instanceof ApiRoute.Streamed) {
        return null;
      } else if (!(result instanceof Ack ack && ack.accepted())) {
        // An operator who revokes their own certificate is still told that it is done.
        gate.refuseIfRevoked(context);
      }
      context.contentType(
          switch (result) {
            case String _ -> "text/plain; version=0.0.4; charset=utf-8";
            case byte[] _ -> ContentType.APPLICATION_ZIP.getMimeType();
            default -> ContentType.JSON;
          });
      return switch (result) {
        case String text -> EncodedAnswer.plain(text.getBytes(UTF_8));
        case byte[] backup -> EncodedAnswer.plain(backup);
        // The command has taken effect, so its answer waits for nothing.
        case Ack ack -> EncodedAnswer.plain(Json.MAPPER.writeValueAsBytes(ack));
        case ApiRoute.Deferred later ->
            answers.encode(context, out -> Json.MAPPER.writeValue(out, later.answer().get()));
        default -> answers.encode(context, out -> Json.MAPPER.writeValue(out, result));
      };
    }
  }

  /**
   * Returns once the reader has taken the answer, so that it counts against the limits for as long
   * as it is held.
   */
  private void send(ApiRoute route, Context context, EncodedAnswer answer) {
    String revoked =
        route.access() == ApiRoute.Access.ANYONE ? "" : backend.revocations().schedulersAsText();
    if (!revoked.isEmpty()) {
      context.header(Transport.REVOKED_HEADER, revoked);
    }
    try (Share _ = route.response() == Ack.class ? Share.none() : answers.hold(context, answer)) {
      if (answer.gzipped()
          && context.header(Header.ACCEPT_ENCODING) instanceof String accepted
          && accepted.contains(EncodedAnswer.GZIP)) {
        context.header(Header.CONTENT_ENCODING, EncodedAnswer.GZIP);
        try (OutputStream out = context.res().getOutputStream()) {
          answer.bytes().writeTo(out);
        }
      } else {
        try (OutputStream out = context.outputStream()) {
          answer.writePlainTo(out);
        }
      }
    } catch (IOException gone) {
      // A reader that hangs up or falls silent is no fault of this process.
      JavalinInternals.connection(context).getConnection().getEndPoint().close(gone);
    }
  }

  private void passOn(ApiRoute route, Context context) {
    String query = context.queryString();
    String target = route.path() + (query == null ? "" : "?" + query);
    if (route.method().equals(HandlerType.GET) && context.header(Transport.DIRECT_HEADER) == null) {
      forward(route, context, target);
      return;
    }
    turns.refund(context, route.access());
    String own = credentials.identity().name();
    Optional<String> hint = backend.log().leaderHint().filter(id -> !id.equals(own));
    Optional<ClusterFile.Scheduler> leader =
        backend.log().members().stream()
            .filter(other -> hint.equals(Optional.of(other.id())))
            .findAny();
    if (leader.isPresent()) {
      context.header(Header.LOCATION, "https://" + leader.get().api() + target);
      refuse(context, HttpStatus.TEMPORARY_REDIRECT, "It follows " + hint.get() + ".", hint.get());
    } else {
      refuse(context, HttpStatus.SERVICE_UNAVAILABLE, backend.log().health().detail(), null);
    }
  }

  private void forward(ApiRoute route, Context context, String target) {
    var read = ApiGate.readOnBehalf(context);
    if (!DescriptorBudget.PROCESS.tryTake(DescriptorBudget.Use.CLIENT)) {
      throw new HttpRefusal(
          HttpStatus.TOO_MANY_REQUESTS,
          "This scheduler has no connection to spare for the leader. Try again in a moment.");
    }
    HttpResponse<byte[]> answer;
    try {
      answer =
          forwarder.toLeader(
              target,
              request -> read.apply(request).header(Header.ACCEPT_ENCODING, EncodedAnswer.GZIP));
    } catch (IOException e) {
      throw new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      throw new BadInput("The query is not URL-encoded.", e);
    } finally {
      DescriptorBudget.PROCESS.give(DescriptorBudget.Use.CLIENT);
    }
    answer.headers().firstValue(RETRY_AFTER).ifPresent(wait -> context.header(RETRY_AFTER, wait));
    context.status(answer.statusCode()).contentType(ContentType.JSON);
    send(route, context, EncodedAnswer.of(answer));
  }

  private static void refuse(
      Context context, HttpStatus status, @Nullable String reason, @Nullable String leader) {
    if (status == HttpStatus.TOO_MANY_REQUESTS || status == HttpStatus.SERVICE_UNAVAILABLE) {
      context.header(RETRY_AFTER, "1");
    } else if (status == HttpStatus.UNAUTHORIZED) {
      context.header(Header.WWW_AUTHENTICATE, "Bearer");
    }
    var problem = new Problem(reason == null ? status.getMessage() : reason, leader);
    context.status(status).contentType(ContentType.JSON).result(Json.pretty(problem));
  }
}
