package waves.lab.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.agent.AgentJvm;
import waves.lab.cluster.LabProcess.Role;
import waves.lab.hypervisor.HypervisorMain;
import waves.lab.hypervisor.StandInDriver;
import waves.lab.link.LinkProcess;
import waves.lab.link.LinkSetup;
import waves.lab.qemu.Emulation;
import waves.lab.qemu.QemuMain;
import waves.lab.relay.Wiring;
import waves.lab.relay.Wiring.Route;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.ClusterFile.Scheduler;
import waves.site.Hop;
import waves.site.Json;
import waves.site.LinkPath;
import waves.startup.StartCache;

/** The command line of each process of a lab, and the files that it is started with. */
public final class Nodes {
  /** The command's entry point, which lies above the lab. */
  public static final String MAIN = "waves.cli.Main";

  private static final List<String> SMALL_JVM =
      Stream.concat(Jvms.SERIAL_COLLECTOR.stream(), Stream.of("-Xmn16m", "-Xmx2g")).toList();

  private static final int AGENTS_WORTH_A_CACHE = 32;
  private static final double SPARE_PCT = 0.5;

  private final LabPlan plan;
  private List<String> serverClasses = List.of("-cp", classPath());
  private List<String> agentClasses = serverClasses;
  private final List<String> agentCompilers;
  private final RunFolder folder;
  private final ControlPaths paths;
  private final Path sockets;
  private final Path insideClusterFile;

  Nodes(LabPlan plan, ControlPaths paths, Path sockets) throws IOException {
    this.plan = plan;
    this.folder = plan.folder();
    this.paths = paths;
    this.sockets = sockets;
    agentCompilers = Jvms.forAgents(plan.world().site(), folder.setup());
    insideClusterFile = folder.setup().resolve("cluster.json");
    Json.write(insideClusterFile, new ClusterFile(paths.schedulers(), plan.credentials()).toJson());
  }

  /** For links with no cores of their own, which cannot say when a margin's worth of bytes came. */
  static double sparePct(LabPlan plan) {
    boolean waitsLonger =
        Jvms.fewCores() || plan.layout().agentsHere().size() < plan.layout().agents().size();
    return waitsLonger ? 2 * SPARE_PCT : SPARE_PCT;
  }

  /** Runs a main class as this JVM was run, with the lab's tag. */
  public static List<String> java(String tag, List<String> options, String main) {
    return java(tag, Jvms.forServer(options), List.of("-cp", classPath()), main);
  }

  private static List<String> java(
      String tag, List<String> options, List<String> classes, String main) {
    List<String> command = new ArrayList<>(List.of(AgentJvm.java()));
    command.add(tag);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:-UsePerfData");
    // Without it each process would unpack a copy of BoringSSL, and share none of its pages.
    Path ownJar = Path.of(classPath().split(":", -1)[0]);
    command.add("-Djava.library.path=" + ownJar.resolveSibling("lib/native"));
    command.addAll(Jvms.priorities());
    command.addAll(options);
    command.addAll(classes);
    command.add(main);
    return command;
  }

  LabProcess scheduler(Scheduler scheduler, double sparePct) throws IOException {
    String id = scheduler.id();
    List<String> options = new ArrayList<>(paths.resolver(scheduler, folder.setup()));
    options.addAll(Jvms.forScheduler(plan.world().site().vms().size()));
    options.add("-Xmx" + plan.schedulerHeapMib() + "m");
    List<String> command = new ArrayList<>(List.of("env", "MALLOC_ARENA_MAX=2"));
    command.addAll(java(folder.tag(), options, serverClasses, MAIN));
    command.add("lab-scheduler");
    option(command, "--id", id);
    option(command, "--cluster", insideClusterFile);
    option(command, "--data", folder.data(id));
    option(command, "--runtime", folder.runtime(id));
    option(command, "--listen-raft", scheduler.raft());
    option(command, "--listen-agents", paths.agentsListener(scheduler));
    option(command, "--listen-api", scheduler.api());
    for (LabLayout.LinkEnd link : plan.layout().links()) {
      Address counters = paths.counters(scheduler, link);
      option(command, "--counters", "http://" + counters + LinkProcess.COUNTERS_PATH);
    }

    if (sparePct > 0) {
      option(command, "--spare-pct", sparePct);
    }
    if (Jvms.fewestCores() && plan.layout().agentsHere().size() == plan.layout().agents().size()) {
      command.add("--shared-cores");
    }
    shared(command, id);
    List<Integer> ports =
        List.of(scheduler.raft().port(), scheduler.agent().port(), scheduler.api().port());
    return new LabProcess(Role.SCHEDULER, id, ports, folder.data(id), command);
  }

  LabProcess agent(LabLayout.Agent agent) throws IOException {
    List<String> command = new ArrayList<>(List.of("env"));
    AgentJvm.ENVIRONMENT.forEach((name, value) -> option(command, name, value));
    command.add(AgentJvm.java());
    command.addAll(AgentJvm.options());
    command.add(folder.tag());
    command.addAll(Jvms.priorities());
    command.addAll(agentCompilers);
    command.addAll(agentArguments(agent));
    return new LabProcess(
        Role.AGENT, agent.host().name(), List.of(agent.listen().port()), null, command);
  }

  /**
   * Has the processes start from the launcher's caches, and makes those that this build lacks. With
   * no launcher, only a lab with many agents repays caches of its own.
   */
  void useCaches(Watcher watcher) {
    String given = System.getenv(StartCache.FOLDER_VARIABLE);
    if (!StartCache.possible()
        || (given == null && plan.layout().agentsHere().size() < AGENTS_WORTH_A_CACHE)) {
      return;
    }
    Path caches = given == null ? folder.setup().resolve("cache") : Path.of(given);
    watcher.update(0, "preparing this build's start-up caches");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> servers = threads.submit(() -> StartCache.SCHEDULER.make(caches));
      Future<List<String>> agents = threads.submit(() -> StartCache.AGENT.make(caches));
      serverClasses = requireNonNull(Futures.getChecked(servers, IOException.class));
      agentClasses = requireNonNull(Futures.getChecked(agents, IOException.class));
    } catch (IOException e) {
      watcher.note("processes will start slowly: " + Throwables.getRootCause(e).getMessage());
    }
  }

  private List<String> agentArguments(LabLayout.Agent agent) {
    List<String> command = new ArrayList<>(agentClasses);
    command.addAll(List.of(MAIN, "lab-agent"));
    option(command, "--host", agent.host().name());
    option(command, "--cluster", insideClusterFile);
    Path hypervisor = sockets.resolve(agent.hypervisor());
    Emulation qemu = plan.qemu();
    option(
        command,
        "--hypervisor",
        qemu == null ? StandInDriver.uri(hypervisor) : qemu.uri(hypervisor, agent.host().name()));
    option(command, "--listen", agent.listen());
    option(command, "--sflow", agent.listen());
    option(command, "--local-address", agent.dialsFrom());
    agent
        .byPath()
        .forEach(
            (path, legs) -> option(command, "--advertise", path + "=" + legs.getFirst().listen()));
    option(command, "--advertise", LinkPath.IN_HALL + "=" + agent.inHall());
    shared(command, agent.node());
    return command;
  }

  LabProcess hypervisor(LabLayout.Hypervisor hypervisor) throws IOException {
    Emulation qemu = plan.qemu();
    Class<?> main = qemu == null ? HypervisorMain.class : QemuMain.class;
    List<String> command =
        java(folder.tag(), Jvms.forServer(SMALL_JVM), serverClasses, main.getName());
    option(command, "--run", folder.path());
    option(command, "--socket", sockets.resolve(hypervisor.name()));
    if (qemu == null) {
      option(command, "--scale", plan.scale());
      plan.layout().agents().stream()
          .filter(agent -> agent.hypervisor().equals(hypervisor.name()))
          .forEach(agent -> option(command, "--sflow", agent.host().name() + "=" + agent.listen()));
    } else {
      option(command, "--empty-share", qemu.emptyShare());
      option(command, "--libvirt", qemu.libvirt());
      qemu.linuxVms().forEach(vm -> option(command, "--linux", vm));
    }
    option(command, "--witness", hypervisor.name());
    hypervisor.hosts().forEach(host -> option(command, "--host", host));
    return new LabProcess(Role.HYPERVISOR, hypervisor.name(), List.of(), null, command);
  }

  LabProcess link(LabLayout.LinkEnd link) throws IOException {
    List<Route> routes =
        plan.layout().agents().stream().flatMap(agent -> routes(link, agent).stream()).toList();
    List<Integer> ports = new ArrayList<>(List.of(link.http().port()));
    routes.forEach(route -> ports.add(route.listen().port()));
    var wiring = new Wiring(routes, ControlPaths.agentsByAddress(plan.layout()), plan.distance());
    Path setup = folder.setup().resolve(link.witness() + ".json");
    Json.write(
        setup,
        new LinkSetup(
            link.link(),
            link.witness(),
            plan.scale(),
            link.http(),
            wiring,
            plan.credentials().toAbsolutePath().toString()));
    List<String> command =
        java(folder.tag(), Jvms.forServer(SMALL_JVM), serverClasses, LinkProcess.class.getName());
    command.addAll(List.of(folder.path().toString(), setup.toString()));
    return new LabProcess(Role.LINK, link.witness(), ports, null, command);
  }

  /** Each link of a path relays to the next, and the last to the agent. */
  private List<Route> routes(LabLayout.LinkEnd link, LabLayout.Agent agent) {
    List<Route> routes = new ArrayList<>();
    for (List<LabLayout.Leg> legs : agent.byPath().values()) {
      for (int i = 0; i < legs.size(); i++) {
        Hop hop = legs.get(i).hop();
        if (hop.link().name().equals(link.link())) {
          Address next = i + 1 < legs.size() ? legs.get(i + 1).listen() : agent.listen();
          boolean back = !hop.equals(plan.world().site().outward(hop.link()));
          routes.add(
              i == 0
                  ? new Route(legs.get(i).listen(), next, null, agent.node(), back)
                  : Route.onward(legs.get(i).listen(), next, back));
        }
      }
    }
    return routes;
  }

  private void shared(List<String> command, String node) {
    option(command, "--scale", plan.scale());
    if (plan.skewsClocks()) {
      option(command, "--clock", folder.clock(node));
    }
  }

  private static void option(List<String> command, String name, Object value) {
    command.add(name + "=" + value);
  }

  private static String classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
