package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Which nodes can reach which, and what becomes of a message on the way. */
final class Network {
  /**
   * The shares of messages that go astray. A late one is passed by those that follow it.
   *
   * @param latestS the most that a late message or a repeat is held
   */
  record Weather(double lost, double repeated, double late, double latestS) {}

  /** A cut between two sets of nodes. Each still reaches all the nodes of neither set. */
  record Partition(Set<SimulatedProcess> one, Set<SimulatedProcess> other) {
    boolean parts(SimulatedProcess a, SimulatedProcess b) {
      return (one.contains(a) && other.contains(b)) || (one.contains(b) && other.contains(a));
    }
  }

  final List<Partition> partitions = new ArrayList<>();
  int hallCuts;

  /** What is added between the halls. */
  final double roundTripS;

  private final Scene scene;
  private @Nullable Weather storm;

  Network(Scene scene, double roundTripS) {
    this.roundTripS = roundTripS;
    this.scene = scene;
  }

  void storm(@Nullable Weather weather) {
    storm = weather;
  }

  boolean passes(SimulatedProcess from, SimulatedProcess to) {
    for (int i = 0; i < partitions.size(); i++) {
      if (partitions.get(i).parts(from, to)) {
        return false;
      }
    }
    return from.cutsOut == 0 && to.cutsIn == 0 && (hallCuts == 0 || from.hall.equals(to.hall));
  }

  /** Whether both run, and each can reach the other. */
  boolean joins(SimulatedProcess one, SimulatedProcess other) {
    return one.running() && other.running() && passes(one, other) && passes(other, one);
  }

  /** What the distance between two nodes adds to a message. */
  double travelS(SimulatedProcess from, SimulatedProcess to) {
    return from.hall.equals(to.hall) ? 0 : roundTripS / 2;
  }

  double delayS() {
    return Delays.MESSAGE_S * (1 + scene.random.nextDouble());
  }

  boolean stormy() {
    return storm != null;
  }

  /** Gives the delay of each copy of a message that the storm lets through. */
  void toss(DoubleConsumer deliverAfter) {
    if (storm == null) {
      deliverAfter.accept(delayS());
      return;
    }
    if (scene.random.nextDouble() >= storm.lost()) {
      deliverAfter.accept(scene.random.nextDouble() < storm.late() ? lateS(storm) : delayS());
    }
    if (scene.random.nextDouble() < storm.repeated()) {
      deliverAfter.accept(lateS(storm));
    }
  }

  /** Every order of magnitude is as likely as any other. */
  private double lateS(Weather weather) {
    double range = weather.latestS() / Delays.MESSAGE_S;
    return Delays.MESSAGE_S * StrictMath.pow(range, scene.random.nextDouble());
  }
}
