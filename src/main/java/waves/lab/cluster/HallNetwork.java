package waves.lab.cluster;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.lab.relay.Cut;
import waves.lab.relay.Relay;
import waves.lab.relay.RelayMeter;
import waves.lab.relay.Wiring;

/**
 * Relays the moves within a hall to this machine's hosts, so that cuts hit them and they leave a
 * record.
 */
final class HallNetwork implements RelayMeter, AutoCloseable {
  private final LabPlan plan;
  private final Map<String, String> hostByNode = new HashMap<>();
  private final EvidenceWriter evidence;
  private final Relay relay;

  HallNetwork(LabPlan plan) throws IOException {
    this.plan = plan;
    LabLayout layout = plan.layout();
    layout.agents().forEach(agent -> hostByNode.put(agent.node(), agent.host().name()));
    evidence = new EvidenceWriter(plan.folder().path(), layout.hallNetworkOn(layout.here()));
    List<Wiring.Route> routes =
        layout.agentsHere().stream()
            .map(agent ->
                new Wiring.Route(agent.inHall(), agent.listen(), null, agent.node(), false))
            .toList();
    relay =
        new Relay(
            new Wiring(routes, ControlPaths.agentsByAddress(layout), Wiring.Distance.NONE), this);
  }

  void cut(List<Cut> cuts) {
    relay.cut(cuts);
  }

  @Override
  public int pass(boolean back, int bytes, long sinceNanos) {
    return bytes;
  }

  @Override
  public void closed(String caller, String callee, long openedNanos, long bytes) {
    if (bytes > 0) {
      double nowS = EvidenceWriter.nowS();
      evidence.accept(
          new Event.Relayed(
              nowS,
              nowS - (System.nanoTime() - openedNanos) / 1e9,
              hostByNode.getOrDefault(caller, ""),
              hostByNode.getOrDefault(callee, ""),
              plan.scale() * (double) bytes));
    }
  }

  @Override
  public void close() throws IOException {
    relay.close();
    evidence.close();
  }
}
