package waves.simulation;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Draws the network faults that a faults file cannot name: storms, and cuts that part some
 * schedulers from some agents while the agents' streams flow on.
 */
final class NetworkTrouble {
  private static final double LONGEST_S = 12;
  private static final double LATEST_MESSAGE_S = 4;

  private final Halls halls;
  private final Log log;
  private final SimulatedFaultInjector injector;
  private final SplittableRandom random;

  NetworkTrouble(Halls halls, Log log, SimulatedFaultInjector injector) {
    this.halls = halls;
    this.log = log;
    this.injector = injector;
    random = halls.scene.random.split();
  }

  void schedule(double spanS, double meanGapS) {
    for (double atS = random.nextExponential() * meanGapS;
        atS < spanS;
        atS += random.nextExponential() * meanGapS) {
      halls.scene.atNight(atS, this::strike);
    }
  }

  private void strike() {
    double forS = random.nextDouble(0.5, LONGEST_S);
    if (halls.network.stormy() || random.nextBoolean()) {
      injector.partition(partition(), forS);
    } else {
      injector.storm(
          new Network.Weather(
              random.nextDouble(0.4),
              random.nextDouble(0.3),
              random.nextDouble(0.6),
              LATEST_MESSAGE_S),
          forS);
    }
  }

  /** Half of the agents, and sometimes the other schedulers, lose the leader or every scheduler. */
  private Network.Partition partition() {
    Set<SimulatedProcess> schedulers = new HashSet<>();
    Set<SimulatedProcess> others = new HashSet<>();
    int kind = random.nextInt(3);
    for (SimulatedScheduler replica : log.replicas) {
      if (kind == 0 || replica.equals(log.leader())) {
        schedulers.add(replica.node);
      } else if (kind == 1) {
        others.add(replica.node);
      }
    }
    for (SimulatedHost host : halls.hosts.values()) {
      if (random.nextBoolean()) {
        others.add(host.node);
      }
    }
    return new Network.Partition(schedulers, others);
  }
}
