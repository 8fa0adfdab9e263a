package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;

/**
 * An agent's connection to one scheduler. In fair weather it keeps messages in order, and what a
 * short cut held up arrives when it heals. A long silence closes it.
 */
final class SimulatedConnection {
  private final Scene scene;
  private final Network network;
  private final SimulatedHost host;
  private final SimulatedScheduler replica;
  private final Way up;
  private final Way down;
  private boolean open;
  private boolean healthy;
  private int changes;
  private int hostLife;
  private int replicaLife;

  /** Whether the scheduler has been told that the agent is connected. */
  private boolean announced;

  SimulatedConnection(
      Scene scene, Network network, SimulatedHost host, SimulatedScheduler replica) {
    this.scene = scene;
    this.network = network;
    this.host = host;
    this.replica = replica;
    up = new Way(host.node, replica.node);
    down = new Way(replica.node, host.node);
    healthy = true;
    connect();
  }

  String scheduler() {
    return replica.node.name;
  }

  void toScheduler(ToScheduler message) {
    up.send(() -> replica.received(host.node.name, message));
  }

  void toAgent(ToAgent message) {
    down.send(() -> host.received(replica.node.name, message));
  }

  /** Follows a change at either end or on the way. */
  void review() {
    if (open && (hostLife != host.node.life() || replicaLife != replica.node.life())) {
      close(network.passes(host.node, replica.node));
      healthy = !network.joins(host.node, replica.node);
    }
    up.flush();
    down.flush();
    if (healthy == network.joins(host.node, replica.node)) {
      return;
    }
    healthy = !healthy;
    int change = ++changes;
    scene.agenda.after(
        healthy ? scene.random.nextDouble(Delays.REDIAL_S) : Delays.SILENCE_S,
        () -> {
          if (change == changes && !healthy) {
            close(true);
          } else if (change == changes && !open) {
            connect();
          }
        });
  }

  private void connect() {
    close(true);
    open = true;
    announced = true;
    hostLife = host.node.life();
    replicaLife = replica.node.life();
    replica.node.after(0, () -> replica.connected(host.node.name));
  }

  private void close(boolean noticed) {
    open = false;
    up.held.clear();
    down.held.clear();
    if (noticed && announced) {
      announced = false;
      if (replicaLife == replica.node.life()) {
        replica.node.after(0, () -> replica.disconnected(host.node.name));
      }
    }
  }

  private final class Way {
    final List<Runnable> held = new ArrayList<>();
    final SimulatedProcess from;
    final SimulatedProcess to;
    double lastArrivalS;

    Way(SimulatedProcess from, SimulatedProcess to) {
      this.from = from;
      this.to = to;
    }

    void send(Runnable delivery) {
      if (!open) {
        return;
      }
      if (!network.passes(from, to)) {
        held.add(delivery);
      } else if (network.stormy()) {
        network.toss(delayS -> to.after(delayS + network.travelS(from, to), delivery));
      } else {
        lastArrivalS =
            Math.max(
                lastArrivalS + 1e-6, scene.nowS() + network.delayS() + network.travelS(from, to));
        to.after(lastArrivalS - scene.nowS(), delivery);
      }
    }

    void flush() {
      if (!held.isEmpty() && network.passes(from, to)) {
        List<Runnable> waiting = List.copyOf(held);
        held.clear();
        waiting.forEach(this::send);
      }
    }
  }
}
