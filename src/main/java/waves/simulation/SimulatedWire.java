package waves.simulation;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import waves.audit.evidence.Event;

/**
 * One direction of a link, and the lanes on it. It carries migration up to its full capacity,
 * whatever the budget and the tenants, so that it cannot hide a breach.
 */
final class SimulatedWire {
  private final Scene scene;
  private final String link;
  private final boolean back;
  private final Set<SimulatedLane> lanes = new LinkedHashSet<>();
  private double capacityBytesPerS;
  private long offeredBytesPerS;
  private long flowBytesPerS;
  private double share = 1;
  private double carriedBytes;
  private double carriedAtS;

  SimulatedWire(Scene scene, String link, boolean back) {
    this.scene = scene;
    this.link = link;
    this.back = back;
  }

  boolean up() {
    return capacityBytesPerS > 0;
  }

  /** The part of what each lane offers that gets through. */
  double share() {
    return share;
  }

  double carriedBytes() {
    return carriedBytes + flowBytesPerS * (scene.nowS() - carriedAtS);
  }

  void add(SimulatedLane lane) {
    lanes.add(lane);
  }

  void remove(SimulatedLane lane) {
    lanes.remove(lane);
  }

  void capacity(double bytesPerS) {
    if (bytesPerS != capacityBytesPerS) {
      capacityBytesPerS = bytesPerS;
      refreshLanes();
      reshare();
    }
  }

  void offer(long changeBytesPerS) {
    offeredBytesPerS += changeBytesPerS;
  }

  /** Slows or frees every lane, if what they offer has changed what each can get. */
  void reshare() {
    double next = offeredBytesPerS > capacityBytesPerS ? capacityBytesPerS / offeredBytesPerS : 1;
    if (next != share) {
      share = next;
      refreshLanes();
    }
  }

  void carry(long changeBytesPerS, double burstBytes) {
    if (changeBytesPerS != 0 || burstBytes > 0) {
      carriedBytes = carriedBytes() + burstBytes;
      carriedAtS = scene.nowS();
      flowBytesPerS += changeBytesPerS;
      scene.record(new Event.Flowing(carriedAtS, link, back, burstBytes, (double) flowBytesPerS));
    }
  }

  private void refreshLanes() {
    List.copyOf(lanes).forEach(lane -> lane.stream.refresh());
  }
}
