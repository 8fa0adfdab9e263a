package waves.simulation;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane;
import waves.control.SchedulerEffects;
import waves.control.Tuning;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.replica.SchedulerCore;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkReading;
import waves.site.Site;

/** A scheduler: the production core, with its effects and its disk. */
final class SimulatedScheduler implements SchedulerEffects, SimulatedProcess.Program {
  /** The state after this many entries of the log. */
  private record Saved(int index, Snapshot snapshot) {}

  private static final int SNAPSHOTS_KEPT = 2;
  private static final int LEAST_ENTRIES_A_SNAPSHOT = 200;
  private static final int ENTRIES_A_VM = 5;

  final SimulatedProcess node;

  /** By host. */
  final Map<String, SimulatedConnection> lines = new HashMap<>();

  /** The term in which it believes that it leads, or 0. */
  long leadsIn;

  /** How many entries of the log it has applied. */
  int applied;

  /** It has lost some of its disk, and may not vote or acknowledge until it has caught up. */
  boolean recovering;

  private final Halls halls;
  private final Log log;
  private final Tuning tuning;
  private final int vms;
  private final long plannedVms;
  private final List<Saved> snapshots = new ArrayList<>();
  private @Nullable SchedulerCore core;

  SimulatedScheduler(Halls halls, Log log, Tuning tuning, String name, String hall) {
    this.halls = halls;
    this.log = log;
    this.tuning = tuning;
    vms = halls.scene.world.site().vms().size();
    plannedVms = plannedVms(halls.scene.world.site());
    node = new SimulatedProcess(name, hall, halls.scene, this);
  }

  /** A plan leaves out the halls that its moves do not concern. */
  private static long plannedVms(Site site) {
    return site.hasEvacuation()
        ? Backlog.of(site, Scene.EPOCH_MS).narrowed().site().vms().size()
        : site.vms().size();
  }

  /** The core, while its process lives. */
  @Nullable SchedulerCore core() {
    return core;
  }

  @Override
  public void start() {
    int onDisk = applied;
    applied = 0;
    core =
        new SchedulerCore(tuning, halls.parts::dispatcher, halls.parts.scheduler(node.name, this));
    if (!snapshots.isEmpty()) {
      restore(snapshots.getLast());
    }
    applyUpTo(onDisk);
  }

  @Override
  public void wake() {
    if (core != null) {
      core.wake(node.nowS());
    }
  }

  @Override
  public void killed() {
    core = null;
    leadsIn = 0;
  }

  /** Puts its disk back to how it was after this many entries. The process must be dead. */
  void rewind(int index) {
    applied = index;
    snapshots.removeIf(saved -> saved.index() > index);
    recovering = true;
  }

  /** Catches up with a leader, from its snapshot if that is ahead. */
  void follow(SimulatedScheduler leader, int index) {
    if (!leader.snapshots.isEmpty()
        && leader.snapshots.getLast().index() > applied + LEAST_ENTRIES_A_SNAPSHOT / 2) {
      restore(leader.snapshots.getLast());
      keep(leader.snapshots.getLast());
    }
    applyUpTo(index);
    recovering = false;
  }

  void applyUpTo(int index) {
    while (core != null && applied < index) {
      Log.Logged next = log.entry(applied++);
      core.applied(next.term(), next.entry(), node.nowS());
      if (core != null) {
        halls.entryWatcher.accept(next.entry(), core.ledger());
      }
      int last = snapshots.isEmpty() ? 0 : snapshots.getLast().index();
      if (applied - last >= LEAST_ENTRIES_A_SNAPSHOT + ENTRIES_A_VM * vms) {
        takeSnapshot();
      }
    }
  }

  void takeSnapshot() {
    if (core != null) {
      keep(new Saved(applied, core.snapshot()));
    }
  }

  void lead(long term) {
    if (core != null) {
      leadsIn = term;
      core.becameLeader(term, node.nowS());
    }
  }

  void stepDown() {
    if (core != null && leadsIn != 0) {
      leadsIn = 0;
      core.lostLeadership();
    }
  }

  void connected(String host) {
    if (core != null) {
      core.connected(host, node.nowS());
    }
  }

  void disconnected(String host) {
    if (core != null) {
      core.disconnected(host, node.nowS());
    }
  }

  void received(String host, ToScheduler message) {
    if (core != null) {
      core.received(host, message, node.nowS());
    }
  }

  void counted(LinkReading reading) {
    if (core != null && leadsIn != 0 && node.running() && node.cutsIn + node.cutsOut == 0) {
      core.counted(reading.scaled(1 / node.clockRate()), node.nowS());
    }
  }

  @Override
  public void submit(long term, Entry entry) {
    log.submit(this, term, entry);
  }

  @Override
  public void send(String host, ToAgent message) {
    SimulatedConnection line = lines.get(host);
    if (line != null) {
      line.toAgent(message);
    }
  }

  @Override
  public boolean hasControlPlane() {
    return halls.controlPlane.isPresent();
  }

  @Override
  public void callControlPlane(ControlPlane.Call call, Consumer<ControlPlane.Standing> then) {
    halls.controlPlane.call(node, call, then);
  }

  @Override
  public void wakeAt(double atS) {
    node.wakeAt(atS);
  }

  @Override
  public Map<String, Long> diskGenerations() {
    return log.disks;
  }

  @Override
  public long epochMs() {
    return node.epochMs();
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {
    node.after(
        Delays.BACKGROUND_S + Delays.BACKGROUND_S_PER_VM * plannedVms,
        () -> then.accept(work.get()));
  }

  /** Only an agent's open port answers, as where a firewall drops the kernel's resets. */
  @Override
  public void probe(
      Map<String, Map<String, String>> addresses, double withinS, Consumer<Set<String>> then) {
    Set<String> answered = new HashSet<>();
    Network network = halls.network;
    for (String name : addresses.keySet()) {
      if (halls.hosts.get(name) instanceof SimulatedHost host
          && host.node.alive()
          && network.passes(node, host.node)
          && network.passes(host.node, node)
          && 2 * network.travelS(node, host.node) < withinS) {
        answered.add(name);
      }
    }
    node.after(withinS, () -> then.accept(answered));
  }

  /** A server would go on, but a simulation is there to find such faults. */
  @Override
  public void faulted(Throwable cause) {
    Throwables.throwIfUnchecked(cause);
    throw new IllegalStateException(cause);
  }

  private void keep(Saved saved) {
    snapshots.add(saved);
    if (snapshots.size() > SNAPSHOTS_KEPT) {
      snapshots.removeFirst();
    }
  }

  private void restore(Saved saved) {
    try {
      if (core != null) {
        core.restore(Snapshot.parseFrom(saved.snapshot().toByteString()));
        applied = saved.index();
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a snapshot cannot be read back", e);
    }
  }
}
