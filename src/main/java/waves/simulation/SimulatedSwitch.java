package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import waves.control.flows.FlowSamples;
import waves.control.host.HostAgent;
import waves.world.Defects;
import waves.world.VirtualSwitches;

/**
 * One host's virtual switch. A large hall has tens of thousands of samples a second, so they are
 * drawn as counts, and only when the guests change or the agent is about to use them.
 */
final class SimulatedSwitch {
  private final Halls halls;
  private final SimulatedProcess node;
  private Set<String> guests = Set.of();
  private final List<FlowSamples> drawn = new ArrayList<>();
  private double drawnToS;
  private double spanS;
  private boolean sampling;

  SimulatedSwitch(Halls halls, SimulatedProcess node) {
    this.halls = halls;
    this.node = node;
  }

  /** These are the guests that run here from now on. */
  void follow(Set<String> running) {
    if (!running.equals(guests)) {
      draw();
      guests = running;
    }
  }

  /** Loses what no agent has taken. */
  void reset() {
    drawnToS = halls.scene.nowS();
    sampling = isSampling();
    drawn.clear();
    spanS = 0;
  }

  /** Gives the agent all that it would have been sent by now. */
  void deliver(HostAgent agent) {
    draw();
    deliverDrawn(agent);
  }

  /** Gives it what was sampled before the guests last changed. */
  void deliverDrawn(HostAgent agent) {
    if (isSampling()) {
      agent.flowsSampled(drawn, spanS, 0, node.nowS());
      drawn.clear();
      spanS = 0;
    }
  }

  private void draw() {
    double sinceS = halls.scene.nowS() - drawnToS;
    drawnToS = halls.scene.nowS();
    boolean throughout = sampling;
    sampling = isSampling();
    if (sinceS > 0 && throughout) {
      spanS += sinceS;
      halls.switches.draw(
          guests,
          sinceS,
          halls.scene.samplingRandom,
          (key, count) -> drawn.add(VirtualSwitches.samples(key, count)));
    }
  }

  private boolean isSampling() {
    return !halls.scene.world.traffic().isEmpty()
        && !halls.scene.has(Defects.Kind.NO_FLOW_SAMPLES, node.name);
  }
}
