package waves.scheduler.http;

import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.planner.preview.Preview;
import waves.report.Report;
import waves.scheduler.api.Ack;
import waves.scheduler.api.Action;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.EventLine;
import waves.scheduler.api.FleetHost;
import waves.scheduler.api.FleetVm;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.JoinToken;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Night;
import waves.scheduler.api.Paths;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Replica;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.Status;
import waves.scheduler.api.Transport;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.api.VmStatus;
import waves.scheduler.http.ApiRoute.Access;
import waves.scheduler.http.ApiRoute.Cost;
import waves.scheduler.http.ApiRoute.Parameter;

/** The table of the API's operations, with who may call each and what it costs. */
final class Routes {
  private final Quota everyVm = new Quota(4, "reads of every VM");
  private final Quota anyRead = new Quota(512, "reads");
  private final Cost commands = new Cost(new Quota(256, "commands"), Footprint.NONE);
  private final Cost reads = new Cost(anyRead, Footprint.NONE);
  private final Cost history = new Cost(anyRead, Footprint.HISTORY);
  private final Cost files = new Cost(everyVm, Footprint.NONE);
  private final Cost listings = new Cost(everyVm, Footprint.LISTING);
  private final Cost copies = new Cost(everyVm, Footprint.SNAPSHOT);
  private final Cost records = new Cost(everyVm, Footprint.LEDGER_OR_PLAN);
  private final Cost pages = new Cost(new Quota(8, "reports"), Footprint.REPORT);
  private final Cost streams = new Cost(new Quota(32, "readers of events"), Footprint.NONE);
  private final Cost probes = new Cost(new Quota(64, "health checks"), Footprint.NONE);
  private final Cost joins = new Cost(new Quota(256, "hosts that join"), Footprint.NONE);
  private final Cost backups = new Cost(new Quota(1, "backups"), Footprint.SNAPSHOT);
  private final Backend backend;
  private final Joining joining;
  private final Leading leader;
  private final CommandRoutes steering;
  private final Lookups lookups;
  private final EventStreams events;
  private final Membership membership;
  private final MonitoringRoutes monitoring;

  Routes(
      Backend backend,
      Transport forwarder,
      ApiGate gate,
      Joining joining,
      Bodies bodies,
      AnswerRoom answers,
      Supplier<String> processMetrics) {
    this.backend = backend;
    this.joining = joining;
    leader = new Leading(backend);
    steering = new CommandRoutes(backend, leader, bodies);
    lookups = new Lookups(leader);
    events = new EventStreams(backend, leader, forwarder, gate, answers);
    membership = new Membership(backend, leader, bodies, gate);
    monitoring = new MonitoringRoutes(backend, processMetrics);
  }

  List<ApiRoute> all() {
    var name = new Parameter("name", String.class, true);
    var state = new Parameter("state", VmStatus.State.class, false);
    return List.of(
        steer(
            "/v1/commands",
            "Logs a command, and answers once it is committed.",
            Command.class,
            Ack.class,
            steering::command),
        read(
            "/v1/status",
            "Progress, links, and all that needs attention.",
            reads,
            Status.class,
            _ -> leader.snapshotOfRacks().status()),
        read("/v1/vm", "One VM, and what it waits for.", reads, VmStatus.class, lookups::vm, name),
        read(
            "/v1/vms",
            "Every VM, those in one state, or those that cannot move live.",
            listings,
            VmStatus[].class,
            lookups::vms,
            state,
            new Parameter("cold", boolean.class, false)),
        read(
            "/v1/hosts",
            "Every host, and whether it is empty.",
            reads,
            HostStatus[].class,
            _ -> leader.snapshotOfRacks().hosts()),
        read(
            "/v1/fleet/hosts",
            "The hosts that match every filter given, with their state, load and free room.",
            listings,
            FleetHost[].class,
            context -> lookups.fleet(context).hosts(),
            filters(FleetHost.Service.class)),
        read(
            "/v1/fleet/vms",
            "The VMs that match every filter given, in brief. `label` is one of their host's.",
            listings,
            FleetVm[].class,
            context -> lookups.fleet(context).vms(),
            filters(VmStatus.State.class, "app", "group")),
        new ApiRoute(
            GET,
            "/v1/definitions",
            "A VM's last definition on each host that has reported one to this scheduler. Ask every"
                + " scheduler, and take the latest from the VM's own host. Only for operators.",
            Access.CONFIDENTIAL,
            files,
            List.of(name),
            null,
            VmDefinition[].class,
            context -> backend.definitions(Lookups.name(context))),
        read(
            "/v1/found",
            "The hosts and guests as the agents report them, whatever the files say.",
            listings,
            FoundHosts.class,
            _ -> leader.found()),
        read(
            "/v1/racks",
            "The racks of the evacuation's hall, or of one that a drain empties, and which are safe"
                + " to power off. With storage, also the evacuation's racks that hold storage and"
                + " no host.",
            reads,
            RackStatus[].class,
            lookups::racks,
            new Parameter("hall", String.class, false),
            new Parameter("storage", boolean.class, false)),
        read(
            "/v1/drains",
            "The evacuation, the open drains of hosts and the latest that have ended.",
            reads,
            DrainStatus[].class,
            _ -> new ApiRoute.Deferred(leader.snapshotOfRacks()::drains)),
        read(
            "/v1/disks",
            "Each seed, and each image that a move has set aside.",
            listings,
            DiskStatus.class,
            _ -> leader.snapshot().disks()),
        read(
            "/v1/actions",
            "The commands given, oldest first.",
            history,
            Action[].class,
            _ -> leader.snapshot().actions()),
        read(
            "/v1/events",
            "What the log has decided, in order, one JSON line each. 410 if the next is no longer"
                + " kept, or `after` is of another history.",
            streams,
            EventLine.class,
            events::serve,
            new Parameter("after", String.class, false),
            new Parameter("follow", boolean.class, false)),
        read(
            EventStreams.LAST_PATH,
            "The index and cursor of the last event.",
            reads,
            EventLine.LastEvent.class,
            _ -> new EventLine.LastEvent(leader.lastEvent())),
        read(
            "/v1/measurements",
            "What the leader has measured.",
            listings,
            Measurements.class,
            _ -> leader.measurements()),
        read(
            "/v1/ledger",
            "A copy of the ledger, from which `waves` of the same release plans.",
            copies,
            LedgerCopy.class,
            _ -> leader.ledger()),
        read(
            "/v1/traffic",
            "Who talks to whom, as flow samples show it.",
            listings,
            SampledFlows.class,
            _ -> leader.traffic()),
        read(
            "/v1/night",
            "The whole record of the present evacuation, or of an earlier one.",
            records,
            Night.class,
            lookups::night,
            new Parameter("evacuation", int.class, false)),
        read(
            WebPage.REPORT_PATH,
            "What the web page shows, or the report of one drain. It lists the VMs only if asked"
                + " to.",
            pages,
            Report.class,
            lookups::report,
            new Parameter("vms", boolean.class, false),
            new Parameter("drain", String.class, false)),
        steer(
            "/v1/previews",
            "The moves and the time of a drain or a rebalance, which is not carried out. It needs"
                + " no id. 400 if it would be refused.",
            Command.class,
            Preview.class,
            steering::preview),
        steer(
            "/v1/paths",
            "Has the agents try the paths between the halls.",
            null,
            Paths.class,
            steering::paths),
        steer(
            "/v1/cpus",
            "Asks the destinations about all that the guests need. The plan follows their answers.",
            null,
            Cpus.class,
            steering::cpus),
        new ApiRoute(
            GET,
            "/v1/replica",
            "This scheduler's own view of itself.",
            Access.DIAGNOSE,
            reads,
            List.of(),
            null,
            Replica.class,
            _ -> backend.replica()),
        steer(
            "/v1/replica/vouch",
            "Vouches for this scheduler's disk.",
            null,
            Replica.class,
            membership::vouch),
        steer(
            "/v1/replica/replace",
            "Swaps a dead scheduler for a new one.",
            Replica.Replacement.class,
            Replica.Members.class,
            membership::replace),
        new ApiRoute(
            POST,
            "/v1/backup",
            "A backup of the cluster, with every command that has been acknowledged.",
            Access.STEER,
            backups,
            List.of(),
            null,
            byte[].class,
            membership::backUp),
        new ApiRoute(
            POST,
            "/v1/join",
            "Certifies a host's key, by a token from `waves invite`.",
            Access.ANYONE,
            joins,
            List.of(),
            JoinToken.JoinRequest.class,
            JoinToken.Joined.class,
            joining::join),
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
            _ -> monitoring.metrics()),
        probe("/healthz", "Whether this process is working.", _ -> monitoring.healthy()),
        probe(
            "/readyz",
            "Whether it is a full member of a cluster that has a leader.",
            _ -> monitoring.ready()));
  }

  private static Parameter[] filters(Class<?> states, String... more) {
    return Stream.concat(
            Stream.concat(Stream.of("hall", "rack", "host", "label"), Stream.of(more))
                .map(name -> new Parameter(name, String.class, false)),
            Stream.of(new Parameter("state", states, false)))
        .toArray(Parameter[]::new);
  }

  private static ApiRoute read(
      String path,
      String summary,
      Cost cost,
      Class<?> response,
      ApiRoute.Handler handler,
      Parameter... parameters) {
    return new ApiRoute(
        GET, path, summary, Access.READ, cost, List.of(parameters), null, response, handler);
  }

  private ApiRoute steer(
      String path,
      String summary,
      @Nullable Class<?> request,
      Class<?> response,
      ApiRoute.Handler handler) {
    return new ApiRoute(
        POST, path, summary, Access.STEER, commands, List.of(), request, response, handler);
  }

  private ApiRoute probe(String path, String summary, ApiRoute.Handler handler) {
    return new ApiRoute(
        GET, path, summary, Access.ANYONE, probes, List.of(), null, String.class, handler);
  }
}
