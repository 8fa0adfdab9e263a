package waves.scheduler.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Revocations;
import waves.planner.preview.Preview;
import waves.report.Report;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Site;

/**
 * A cluster's API, from any thread. A request that the cluster finds malformed, or that names
 * something unknown, is {@link BadInput}. After any other {@link IOException} than {@link Refused},
 * a command may or may not have taken effect.
 */
public final class ApiClient implements AutoCloseable {
  public static final String PROTOBUF = "application/x-protobuf";

  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(5);

  /** A large hall's lists shrink twentyfold, and a JVM that has just started decrypts slowly. */
  private static final UnaryOperator<HttpRequest.Builder> GET =
      request -> request.GET().header("Accept-Encoding", "gzip");

  private final ClusterFile cluster;
  private final Transport transport;
  private final Duration patience;

  /** The cluster answered no, and nothing changed. */
  public static final class Refused extends IOException {
    Refused(String reason) {
      super(reason);
    }
  }

  /** A client that looks for a leader for as long as {@code patience} on each call. */
  public ApiClient(ClusterFile cluster, Credentials credentials, Duration patience) {
    this(
        cluster,
        Transport.towardsSchedulers(credentials),
        patience,
        heard -> {
          if (credentials.addRevoked(heard)) {
            credentials.keepRevoked();
          }
        });
  }

  /** A client that may have no certificate. */
  public ApiClient(ClusterFile cluster, SSLContext tls, Duration patience) {
    this(cluster, tls, patience, _ -> {});
  }

  private ApiClient(
      ClusterFile cluster, SSLContext tls, Duration patience, Consumer<Revocations> onRevoked) {
    this.cluster = cluster;
    this.patience = patience;
    transport = new Transport(cluster, tls, patience, onRevoked);
  }

  /** Returns once the command is committed. One without an id is given a random one. */
  public Ack command(Command.Builder command) throws IOException {
    String id = command.getId().isEmpty() ? UUID.randomUUID().toString() : command.getId();
    byte[] body = command.clone().setId(id).build().toByteArray();
    HttpResponse<byte[]> response = transport.toLeader("/v1/commands", post(PROTOBUF, body));
    return response.statusCode() == 409 ? parse(response, Ack.class) : read(response, Ack.class);
  }

  /** What a drain or a rebalance would do. One that would be refused is {@link BadInput}. */
  public Preview preview(Command command) throws IOException {
    return read(
        transport.toLeader("/v1/previews", post(PROTOBUF, command.toByteArray())), Preview.class);
  }

  public Ack survey(Site site) throws IOException {
    return command(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }

  /** Whether or not the hall fits. */
  public Ack evacuate(Site site) throws IOException {
    return command(
        Command.newBuilder()
            .setEvacuate(
                Evacuate.newBuilder().setInventory(Inventories.encode(site)).setAnyway(true)));
  }

  public Ack move(List<String> vms) throws IOException {
    return command(Command.newBuilder().setMove(MoveVms.newBuilder().addAllVms(vms)));
  }

  public Ack cancel(List<String> vms) throws IOException {
    return command(Command.newBuilder().setCancel(Cancel.newBuilder().addAllVms(vms)));
  }

  public Status status() throws IOException {
    return get("/v1/status", Status.class);
  }

  public VmStatus vm(String name) throws IOException {
    return get("/v1/vm?name=" + URLEncoder.encode(name, UTF_8), VmStatus.class);
  }

  /** Every VM, as of one moment. */
  public List<VmStatus> vms() throws IOException {
    return List.of(get("/v1/vms", VmStatus[].class));
  }

  public List<VmStatus> vms(VmStatus.State state) throws IOException {
    return List.of(get("/v1/vms?state=" + state, VmStatus[].class));
  }

  /** Those that cannot move live. An earlier release sends every VM. */
  public List<VmStatus> coldMoves() throws IOException {
    return Stream.of(get("/v1/vms?cold=true", VmStatus[].class))
        .filter(vm -> vm.coldMove() != null)
        .toList();
  }

  public List<HostStatus> hosts() throws IOException {
    return List.of(get("/v1/hosts", HostStatus[].class));
  }

  public List<FleetHost> fleetHosts(FleetFilter filter) throws IOException {
    return List.of(get("/v1/fleet/hosts" + query(filter), FleetHost[].class));
  }

  public List<FleetVm> fleetVms(FleetFilter filter) throws IOException {
    return List.of(get("/v1/fleet/vms" + query(filter), FleetVm[].class));
  }

  private static String query(FleetFilter filter) {
    return Json.MAPPER.valueToTree(filter).properties().stream()
        .map(part -> part.getKey() + "=" + URLEncoder.encode(part.getValue().asText(), UTF_8))
        .collect(Collectors.joining("&", "?", ""));
  }

  /**
   * Every definition of the VM that any scheduler of the cluster file has. This needs no leader.
   *
   * @param unanswered is told of each scheduler that gave no answer, if another did
   */
  public List<VmDefinition> definitions(String vm, Consumer<String> unanswered) throws IOException {
    String path = "/v1/definitions?name=" + URLEncoder.encode(vm, UTF_8);
    List<VmDefinition> found = new ArrayList<>();
    List<String> troubles = new ArrayList<>();
    for (ClusterFile.Scheduler one : cluster.schedulers()) {
      try {
        var answer = transport.to(one.id(), one.api(), path, GET, REPLICA_TIMEOUT);
        found.addAll(List.of(read(answer, VmDefinition[].class)));
      } catch (Refused e) {
        throw e;
      } catch (IOException | BadInput e) {
        troubles.add(
            "Scheduler %s, which may have a later definition, did not give it: %s"
                .formatted(one.id(), e.getMessage()));
      }
    }
    if (troubles.size() == cluster.schedulers().size()) {
      throw new IOException(String.join("\n", troubles) + "\nSee: waves replicas");
    }
    troubles.forEach(unanswered);
    return found;
  }

  /** Those of the hall that is being emptied. There are none before the first inventory. */
  public List<RackStatus> racks() throws IOException {
    return List.of(get("/v1/racks?storage=true", RackStatus[].class));
  }

  /**
   * Those of a hall that the evacuation or a drain empties. An earlier release ignores the name.
   */
  public List<RackStatus> racks(String hall) throws IOException {
    String path = "/v1/racks?storage=true&hall=" + URLEncoder.encode(hall, UTF_8);
    return Stream.of(get(path, RackStatus[].class))
        .filter(rack -> rack.hosts().stream().allMatch(host -> host.hall().equals(hall)))
        .toList();
  }

  public List<DrainStatus> drains() throws IOException {
    return List.of(get("/v1/drains", DrainStatus[].class));
  }

  public DrainStatus drain(String name) throws IOException {
    return drains().stream()
        .filter(drain -> drain.name().equals(name))
        .findAny()
        .orElseThrow(() -> new BadInput("There is no drain named " + name + "."));
  }

  public Report reportOfDrain(String name) throws IOException {
    return get("/v1/report?vms=true&drain=" + URLEncoder.encode(name, UTF_8), Report.class);
  }

  public List<Action> actions() throws IOException {
    return List.of(get("/v1/actions", Action[].class));
  }

  /**
   * A reader of the events that follow this index, or with null of all that it takes to know the
   * present.
   */
  public EventReader events(@Nullable Cursor after) {
    return new EventReader(cluster, transport, patience, after);
  }

  public DiskStatus disks() throws IOException {
    return get("/v1/disks", DiskStatus.class);
  }

  public Measurements measurements() throws IOException {
    return get("/v1/measurements", Measurements.class);
  }

  public LedgerCopy ledger() throws IOException {
    return get("/v1/ledger", LedgerCopy.class);
  }

  public SampledFlows traffic() throws IOException {
    return get("/v1/traffic", SampledFlows.class);
  }

  public Paths paths() throws IOException {
    return read(
        transport.toLeader("/v1/paths", post("application/json", new byte[0])), Paths.class);
  }

  public Cpus cpus() throws IOException {
    return read(transport.toLeader("/v1/cpus", post("application/json", new byte[0])), Cpus.class);
  }

  /** Gets a host its certificate, from whichever scheduler answers. */
  public JoinToken.Joined join(JoinToken.JoinRequest request) throws IOException {
    byte[] body = Json.MAPPER.writeValueAsBytes(request);
    return read(
        transport.toLeader("/v1/join", post("application/json", body)), JoinToken.Joined.class);
  }

  public FoundHosts found() throws IOException {
    return get("/v1/found", FoundHosts.class);
  }

  public Night night() throws IOException {
    return get("/v1/night", Night.class);
  }

  /** The record of an evacuation by its number, from 1. */
  public Night night(int evacuation) throws IOException {
    return get("/v1/night?evacuation=" + evacuation, Night.class);
  }

  /** One scheduler's own view. It is asked once, and has five seconds to answer. */
  public Replica replica(String id) throws IOException {
    return replica(id, cluster.scheduler(id).api());
  }

  /** The same, at an address that another scheduler has given. */
  public Replica replica(String id, Address api) throws IOException {
    return read(transport.to(id, api, "/v1/replica", GET, REPLICA_TIMEOUT), Replica.class);
  }

  /** Gives the operator's word that this scheduler's disk is intact. */
  public Replica vouch(String id) throws IOException {
    return vouch(id, cluster.scheduler(id).api());
  }

  /** The same, at an address that another scheduler has given. */
  public Replica vouch(String id, Address api) throws IOException {
    var request = post("application/json", new byte[0]);
    return read(
        transport.to(id, api, "/v1/replica/vouch", request, REPLICA_TIMEOUT), Replica.class);
  }

  /** The content of a backup file, made by the leader. */
  public byte[] backup() throws IOException {
    var response = transport.toLeader("/v1/backup", post("application/json", new byte[0]));
    requireServed(response);
    return Transport.body(response).readAllBytes();
  }

  /** Swaps a dead member for a new one, and returns the members. */
  public List<String> replace(String deadId, String newId, Address raft) throws IOException {
    byte[] body =
        Json.MAPPER.writeValueAsBytes(new Replica.Replacement(deadId, newId, raft.toString()));
    var response = transport.toLeader("/v1/replica/replace", post("application/json", body));
    return read(response, Replica.Members.class).members();
  }

  @Override
  public void close() {
    transport.close();
  }

  private <T> T get(String path, Class<T> type) throws IOException {
    return read(transport.toLeader(path, GET), type);
  }

  private static UnaryOperator<HttpRequest.Builder> post(String contentType, byte[] body) {
    return request ->
        request.header("Content-Type", contentType).POST(BodyPublishers.ofByteArray(body));
  }

  private static <T> T read(HttpResponse<byte[]> response, Class<T> type) throws IOException {
    requireServed(response);
    return parse(response, type);
  }

  private static void requireServed(HttpResponse<byte[]> response) throws IOException {
    switch (response.statusCode()) {
      case 200 -> {}
      case 400, 404, 413 -> throw new BadInput(Transport.problem(response).error());
      case 401, 403, 409 -> throw new Refused(Transport.problem(response).error());
      default -> throw new IOException(Transport.problem(response).error());
    }
  }

  private static <T> T parse(HttpResponse<byte[]> response, Class<T> type) throws IOException {
    return Answers.READER.readValue(Transport.body(response), type);
  }
}
