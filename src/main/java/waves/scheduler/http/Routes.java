package waves.scheduler.http;

import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Reply;
import waves.net.Address;
import waves.planner.Assessment;
import waves.report.Report;
import waves.scheduler.EventLog;
import waves.scheduler.api.Ack;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Night;
import waves.scheduler.api.Paths;
import waves.scheduler.api.Preview;
import waves.scheduler.api.Replica;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.http.Route.Access;
import waves.scheduler.http.Route.Parameter;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.view.Picture;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Site;

/** The API's operations. */
final class Routes {
  static final int MAX_BODY_BYTES = 48 << 20;

  private static final String JSON = "application/json";
  private static final Duration COMMIT_WAIT = Duration.ofSeconds(20);
  private static final Duration PROBE_WAIT = Duration.ofSeconds(2);
  private static final Duration REPLACE_WAIT = Duration.ofMinutes(5);

  private final Quota commands = new Quota(256, "commands");
  private final Quota bodyMib = new Quota(128, "MiB of requests");
  private final Quota reads = new Quota(512, "reads");
  private final Quota listings = new Quota(4, "reads of every VM");
  private final Quota pages = new Quota(8, "reports");
  private final Quota plans = new Quota(1, "check that a hall fits");
  private final Quota probes = new Quota(64, "health checks");
  private final Backend backend;
  private final Supplier<String> processMetrics;

  Routes(Backend backend, Supplier<String> processMetrics) {
    this.backend = backend;
    this.processMetrics = processMetrics;
  }

  List<Route> all() {
    var name = new Parameter("name", String.class, true);
    var state = new Parameter("state", VmStatus.State.class, false);
    return List.of(
        steer(
            "/v1/commands",
            "Logs a command, and answers once it is committed.",
            Command.class,
            Ack.class,
            this::command),
        read(
            "/v1/status",
            "Progress, links, and all that needs attention.",
            reads,
            Status.class,
            _ -> picture().status()),
        read("/v1/vm", "One VM, and what it waits for.", reads, VmStatus.class, this::vm, name),
        read(
            "/v1/vms",
            "Every VM, or those in one state.",
            listings,
            VmStatus[].class,
            this::vms,
            state),
        read(
            "/v1/hosts",
            "Every host, and whether it is empty.",
            reads,
            HostStatus[].class,
            _ -> picture().hosts()),
        read(
            "/v1/actions",
            "The commands given, oldest first.",
            reads,
            Action[].class,
            _ -> picture().actions()),
        read(
            "/v1/measurements",
            "What the leader has measured.",
            listings,
            Measurements.class,
            _ -> led(backend.measurements())),
        read(
            "/v1/night",
            "The whole record of the evacuation.",
            listings,
            Night.class,
            _ -> picture().night()),
        read(
            WebPage.REPORT_PATH,
            "What the web page shows. It lists the VMs only if asked to.",
            pages,
            Report.class,
            this::report,
            new Parameter("vms", boolean.class, false)),
        steer(
            "/v1/paths",
            "Has the agents try the paths between the halls.",
            null,
            Paths.class,
            this::paths),
        read(
            "/v1/replica",
            "This scheduler's own view of itself.",
            reads,
            Replica.class,
            _ -> backend.replica()),
        steer(
            "/v1/replica/vouch",
            "Vouches for this scheduler's disk.",
            null,
            Replica.class,
            this::vouch),
        steer(
            "/v1/replica/replace",
            "Swaps a dead scheduler for a new one.",
            Replica.Replacement.class,
            Replica.Members.class,
            this::replace),
        read(
            "/v1/openapi.json",
            "This description.",
            reads,
            JsonNode.class,
            _ -> OpenApi.describe(all())),
        read(
            "/metrics",
            "Prometheus metrics. Only the leader's cover the evacuation.",
            reads,
            String.class,
            _ -> metrics()),
        probe("/healthz", "Whether this process is working.", _ -> healthy()),
        probe(
            "/readyz",
            "Whether it is a full member of a cluster that has a leader.",
            _ -> ready()));
  }

  private static Route read(
      String path,
      String summary,
      Quota quota,
      Class<?> response,
      Route.Handler handler,
      Parameter... parameters) {
    return new Route(
        GET, path, summary, Access.READ, quota, List.of(parameters), null, response, handler);
  }

  private Route steer(
      String path,
      String summary,
      @Nullable Class<?> request,
      Class<?> response,
      Route.Handler handler) {
    return new Route(
        POST, path, summary, Access.STEER, commands, List.of(), request, response, handler);
  }

  private Route probe(String path, String summary, Route.Handler handler) {
    return new Route(
        GET, path, summary, Access.ANYONE, probes, List.of(), null, String.class, handler);
  }

  private Ack command(Context context) throws IOException {
    boolean json = !ApiClient.PROTOBUF.equals(context.contentType());
    if (json) {
      requireJson(context);
    }
    try (Quota.Share _ = bodyMib.take(length(context) >> 20)) {
      byte[] body = context.bodyInputStream().readAllBytes();
      requireLeader();
      Command command = CommandReader.read(body, json, Gate.caller(context).name());
      if (command.hasEvacuate()) {
        String misfit = command.getEvacuate().getAnyway() ? null : misfit(command);
        if (misfit != null) {
          context.status(HttpStatus.CONFLICT);
          return new Ack(command.getId(), false, misfit, 0, System.currentTimeMillis(), List.of());
        }
        Command.Builder logged = command.toBuilder();
        logged.getEvacuateBuilder().clearAnyway();
        command = logged.build();
      }
      Reply reply = await(backend.command(command), COMMIT_WAIT);
      if (reply.getResult() == Reply.Result.NOT_LEADER) {
        throw new Refusal.NotLeader();
      }
      Ack ack = Ack.of(command.getId(), reply);
      context.status(ack.accepted() ? HttpStatus.OK : HttpStatus.CONFLICT);
      return ack;
    }
  }

  /** Why the evacuation would not fit, or null if it would or the log has the answer. */
  private @Nullable String misfit(Command command) {
    try (Quota.Share _ = plans.take(1)) {
      Picture picture = picture();
      Evacuate asked = command.getEvacuate();
      Site site = asked.hasInventory() ? Inventories.decode(asked.getInventory()) : picture.site();
      if (site == null
          || picture.actions().stream().anyMatch(one -> one.id().equals(command.getId()))) {
        return null;
      }
      Assessment plan =
          new Preview(site, picture.status(), picture.vms(), led(backend.measurements()))
              .ofNewWork(asked);
      return plan == null || plan.fits()
          ? null
          : "the hall does not fit. It is bound by %s. To make it fit: %s. To move all that can move, set \"anyway\""
              .formatted(String.join("; ", plan.binds()), String.join("; ", plan.remedies()));
    }
  }

  private VmStatus vm(Context context) {
    String name = context.queryParam("name");
    if (name == null) {
      throw new BadInput("Name the VM: /v1/vm?name=...");
    }
    return led(backend.vm(name));
  }

  private List<VmStatus> vms(Context context) {
    String wanted = context.queryParam("state");
    if (wanted == null) {
      return picture().vms();
    }
    for (VmStatus.State state : VmStatus.State.values()) {
      if (state.name().equalsIgnoreCase(wanted)) {
        return picture().vms(state);
      }
    }
    throw new BadInput("The states are " + Arrays.toString(VmStatus.State.values()) + ".");
  }

  private Report report(Context context) {
    Report report = picture().report();
    return Boolean.parseBoolean(context.queryParam("vms")) ? report : report.withoutVms();
  }

  private Paths paths(Context context) {
    requireJson(context);
    return led(backend.paths());
  }

  private Replica vouch(Context context) {
    requireJson(context);
    EventLog.warn("vouched", "user", Gate.caller(context).name());
    backend.log().vouch();
    return backend.replica();
  }

  private Replica.Members replace(Context context) throws IOException {
    requireJson(context);
    requireLeader();
    JsonNode body;
    Address raft;
    try (Quota.Share _ = bodyMib.take(length(context) >> 20)) {
      body = Json.MAPPER.readTree(context.bodyInputStream());
      raft = Address.parse(body.path("raft").asText());
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new BadInput("This is not a replacement: " + e.getMessage(), e);
    }
    String dead = body.path("dead").asText();
    String id = body.path("id").asText();
    EventLog.warn("replacing", "dead", dead, "new", id, "user", Gate.caller(context).name());
    var members =
        backend
            .log()
            .replace(dead, id, raft)
            .exceptionally(error -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              throw new Refusal(
                  HttpStatus.CONFLICT,
                  "Not replaced: " + (cause == null ? error : cause).getMessage());
            });
    return new Replica.Members(await(members, REPLACE_WAIT));
  }

  private String metrics() {
    Optional<Picture> picture =
        backend
            .picture()
            .copy()
            .completeOnTimeout(Optional.empty(), PROBE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    return processMetrics.get() + picture.map(p -> StatusMetrics.scrape(p.status())).orElse("");
  }

  private String healthy() {
    await(backend.ping(), PROBE_WAIT);
    return "ok\n";
  }

  private String ready() {
    if (!backend.log().health().ready()) {
      throw new Refusal(HttpStatus.SERVICE_UNAVAILABLE, "Not ready: see `waves replicas`.");
    }
    return healthy();
  }

  private Picture picture() {
    return led(backend.picture());
  }

  private void requireLeader() {
    if (backend.log().health().state() != ReplicaHealth.State.LEADER) {
      throw new Refusal.NotLeader();
    }
  }

  /** A page on another site cannot make a browser send this type. */
  private static void requireJson(Context context) {
    String type = context.contentType();
    if (type == null || !type.startsWith(JSON)) {
      throw new Refusal(HttpStatus.UNSUPPORTED_MEDIA_TYPE, "Send Content-Type: " + JSON + ".");
    }
  }

  private static int length(Context context) {
    long length = context.req().getContentLengthLong();
    if (length < 0) {
      throw new Refusal(HttpStatus.LENGTH_REQUIRED, "Send a Content-Length.");
    }
    if (length > MAX_BODY_BYTES) {
      throw new Refusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "A request may have " + MAX_BODY_BYTES + " bytes, and this has " + length + ".");
    }
    return (int) length;
  }

  private static <T> T led(CompletableFuture<Optional<T>> read) {
    return await(read, COMMIT_WAIT).orElseThrow(Refusal.NotLeader::new);
  }

  private static <T> T await(CompletableFuture<T> result, Duration limit) {
    try {
      return result.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case Refusal refusal -> refusal;
        case NoSuchElementException unknown ->
            new Refusal(HttpStatus.NOT_FOUND, String.valueOf(unknown.getMessage()));
        case null, default -> new IllegalStateException(e);
      };
    } catch (TimeoutException e) {
      throw new Refusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "No answer within "
              + limit.toSeconds()
              + " s. It may yet take effect: repeat it unchanged.");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(HttpStatus.SERVICE_UNAVAILABLE, "This scheduler is stopping.");
    }
  }
}
