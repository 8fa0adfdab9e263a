package waves.simulation;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Scope;
import waves.control.proto.Attempt;
import waves.site.Host;
import waves.world.Fault;
import waves.world.Fault.Kind;

/** Applies faults, heals them, and records both. */
final class SimulatedFaultInjector {
  static final String POWER_CUT = "power-cut";

  private final Scene scene;
  private final Halls halls;
  private final Log log;
  private final List<Fault> aimed = new ArrayList<>();
  private int begun;
  private int active;
  private double lastHealedS;

  SimulatedFaultInjector(Halls halls, Log log) {
    this.halls = halls;
    this.log = log;
    scene = halls.scene;
    halls.watchSteps(this::reached);
  }

  /** For how long nothing has been wrong. */
  double calmS() {
    return active > 0 ? 0 : scene.nowS() - lastHealedS;
  }

  /** Applies the fault now, or at the next switchover's step if it names one. */
  void inject(Fault fault) {
    if (fault.step() == null) {
      apply(fault, null);
    } else {
      aimed.add(fault);
    }
  }

  void storm(Network.Weather weather, double forS) {
    halls.network.storm(weather);
    last(
        "storm",
        Scope.NETWORK,
        List.copyOf(halls.hosts.keySet()),
        forS,
        () -> halls.network.storm(null));
  }

  /** As {@link Stalls}, but on record as a fault of every agent. */
  void stall(double share, boolean together, double forS) {
    new Stalls(halls, share, together).run(scene.nowS() + forS);
    last("stall", Scope.AGENTS, List.copyOf(halls.hosts.keySet()), forS + Stalls.SLICE_S, () -> {});
  }

  void partition(Network.Partition cut, double forS) {
    List<String> names =
        Sets.union(cut.one(), cut.other()).stream().map(node -> node.name).sorted().toList();
    List<String> hosts = names.stream().filter(halls.hosts::containsKey).toList();
    boolean partsLog = hasScheduler(cut.one()) && hasScheduler(cut.other());
    if (partsLog || !hosts.isEmpty()) {
      halls.network.partitions.add(cut);
      boolean partsAll = log.replicas.stream().allMatch(one -> cut.one().contains(one.node));
      last(
          partsLog || partsAll ? "partition" : "leader-cut",
          Scope.NETWORK,
          partsLog ? List.of() : hosts,
          forS,
          () -> halls.network.partitions.remove(cut));
    }
  }

  private boolean hasScheduler(Set<SimulatedProcess> nodes) {
    return log.replicas.stream().anyMatch(replica -> nodes.contains(replica.node));
  }

  /** The host loses its agent and its guests, and stays off until the result is run. */
  Runnable cutPower(String name) {
    SimulatedHost host = halls.host(name);
    Runnable restart = killed(host.node);
    Runnable end = begin(POWER_CUT, Scope.HYPERVISORS, List.of(name), restart);
    host.hypervisor.losePower();
    return end;
  }

  /** Ends every copy of a VM that is in a move, at whatever step. */
  void killCopies(Attempt attempt) {
    last("kill-hypervisor", Scope.HYPERVISORS, ends(attempt), 0, () -> {});
    ends(attempt).forEach(host -> halls.host(host).crash(attempt));
  }

  /** The host can resume no guest for a time. */
  void cutStorage(String name, double forS) {
    SimulatedHypervisor hypervisor = halls.host(name).hypervisor;
    Runnable cure = undoable(sign -> hypervisor.storageCuts += sign);
    last("storage-cut", Scope.HYPERVISORS, List.of(name), forS, cure);
  }

  private void reached(Fault.Step step, Attempt attempt) {
    List<Fault> due = aimed.stream().filter(fault -> fault.step() == step).toList();
    aimed.removeAll(due);
    due.forEach(fault -> apply(fault, attempt));
  }

  private void apply(Fault fault, @Nullable Attempt switching) {
    String word = Fault.word(fault.action());
    if (fault.action() == Fault.Action.CUT_HALLS) {
      halls.network.hallCuts++;
      last(word, Scope.NETWORK, List.of(), fault.forS(), () -> halls.network.hallCuts--);
    } else if (fault.target().kind().isScheduler()) {
      List<SimulatedScheduler> replicas = replicas(fault.target());
      boolean follower =
          replicas.size() == 1
              && log.leader() instanceof SimulatedScheduler leader
              && !replicas.contains(leader);
      hit(
          fault,
          follower ? Scope.FOLLOWERS : Scope.SCHEDULERS,
          replicas.stream().map(replica -> replica.node).toList());
      if (fault.action() == Fault.Action.WIPE) {
        replicas.forEach(replica -> replica.rewind(0));
      } else if (fault.action() == Fault.Action.REWIND) {
        replicas.forEach(replica -> replica.rewind(scene.random.nextInt(replica.applied + 1)));
      }
    } else {
      Attempt move = switching != null ? switching : anyMove(fault.target());
      List<String> hosts = hosts(fault.target(), move);
      if (fault.action() == Fault.Action.SLOW) {
        slow(fault, hosts);
      } else if (fault.action() != Fault.Action.KILL_HYPERVISOR) {
        hit(fault, Scope.AGENTS, hosts.stream().map(host -> halls.host(host).node).toList());
      } else if (move != null) {
        List<String> ends = hosts.stream().filter(ends(move)::contains).toList();
        last(word, Scope.HYPERVISORS, ends, fault.forS(), () -> {});
        ends.forEach(host -> halls.host(host).crash(move));
      }
    }
  }

  private void slow(Fault fault, List<String> hosts) {
    if (!hosts.isEmpty()) {
      hosts.forEach(host -> halls.host(host).brake.apply(fault.amount()));
      last(
          Fault.word(fault.action()),
          Scope.AGENTS,
          hosts,
          fault.forS(),
          () -> hosts.forEach(host -> halls.host(host).brake.release(fault.amount())));
    }
  }

  private void hit(Fault fault, Scope scope, List<SimulatedProcess> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    boolean agents = scope == Scope.AGENTS;
    List<Runnable> cures = nodes.stream().map(node -> harm(node, fault, agents)).toList();
    boolean restarts = nodes.stream().anyMatch(node -> !node.alive());
    last(
        Fault.word(fault.action()),
        scope,
        nodes.stream().map(node -> node.name).toList(),
        fault.forS() + (restarts ? Delays.PROCESS_START_S : 0),
        () -> cures.forEach(Runnable::run));
  }

  /** Returns the cure. An agent keeps nothing on its disk. */
  private static Runnable harm(SimulatedProcess node, Fault fault, boolean agent) {
    double amount = fault.amount();
    return switch (fault.action()) {
      // An agent that loses its libvirt starts over.
      case KILL, KILL_LIBVIRT, WIPE, REWIND -> killed(node);
      case FULL_DISK -> agent ? () -> {} : killed(node);
      case PAUSE -> {
        node.freeze();
        yield node::thaw;
      }
      case CUT -> undoable(sign -> cut(node, sign, sign));
      case CUT_IN -> undoable(sign -> cut(node, sign, 0));
      case CUT_OUT -> undoable(sign -> cut(node, 0, sign));
      case CLOCK_DRIFT -> undoable(sign -> node.changeClock(0, sign * amount));
      case CLOCK_JUMP -> {
        node.changeClock(Math.max(0, amount), 0);
        yield undoable(sign -> node.wallOffsetS += sign * amount);
      }
      case CUT_HALLS, KILL_HYPERVISOR, SLOW -> throw new IllegalArgumentException(fault.toString());
    };
  }

  private static Runnable killed(SimulatedProcess node) {
    node.kill();
    return node::restart;
  }

  private static void cut(SimulatedProcess node, int in, int out) {
    node.cutsIn += in;
    node.cutsOut += out;
  }

  private static Runnable undoable(Consumer<Integer> change) {
    change.accept(1);
    return () -> change.accept(-1);
  }

  /** Records a fault that has just been applied, and cures it when its time is up. */
  private void last(String action, Scope scope, List<String> names, double forS, Runnable cure) {
    scene.agenda.after(forS, begin(action, scope, names, cure));
  }

  /** Returns what ends the fault. */
  private Runnable begin(String action, Scope scope, List<String> names, Runnable cure) {
    int id = begun++;
    active++;
    scene.record(new Event.FaultBegan(scene.nowS(), id, action, scope, names, List.of()));
    review();
    return () -> {
      cure.run();
      review();
      active--;
      lastHealedS = scene.nowS();
      scene.record(new Event.FaultEnded(scene.nowS(), id));
    };
  }

  private void review() {
    halls.hosts.values().forEach(host -> host.lines.forEach(SimulatedConnection::review));
    halls.refreshStreams();
    log.review();
  }

  private List<SimulatedScheduler> replicas(Fault.Target target) {
    SimulatedScheduler leader = log.leader();
    return switch (target.kind()) {
      case LEADER -> leader == null ? List.of() : List.of(leader);
      case FOLLOWER ->
          List.of(scene.any(log.replicas.stream().filter(r -> !r.equals(leader)).toList()));
      case SCHEDULER -> List.of(log.replicas.get(Integer.parseInt(target.name())));
      default -> log.replicas;
    };
  }

  private List<String> hosts(Fault.Target target, @Nullable Attempt move) {
    return switch (target.kind()) {
      case BUSY_SOURCE -> move == null ? List.of() : List.of(move.getSource());
      case BUSY_DESTINATION -> move == null ? List.of() : List.of(move.getDestination());
      case RACK ->
          scene.world.site().hosts().stream()
              .filter(host -> host.rack().equals(target.name()))
              .map(Host::name)
              .toList();
      default -> List.of(target.name());
    };
  }

  /** A move in flight, on the target's hosts if it names any. */
  private @Nullable Attempt anyMove(Fault.Target target) {
    boolean busy = target.kind() == Kind.BUSY_SOURCE || target.kind() == Kind.BUSY_DESTINATION;
    List<String> named = hosts(target, null);
    List<Attempt> moves =
        halls.streams.stream()
            .filter(Stream::copying)
            .map(stream -> stream.attempt)
            .filter(move -> busy || ends(move).stream().anyMatch(named::contains))
            .toList();
    return moves.isEmpty() ? null : scene.any(moves);
  }

  private static List<String> ends(Attempt move) {
    return List.of(move.getSource(), move.getDestination());
  }
}
