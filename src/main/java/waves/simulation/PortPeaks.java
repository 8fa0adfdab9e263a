package waves.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.audit.evidence.Event;
import waves.site.Host;

/**
 * Notes the highest rate of migration on each host's port and each rack's uplink, in each
 * direction.
 */
final class PortPeaks {
  private record Key(String host, String rack, boolean in) {}

  /** One direction of one of them. */
  static final class Port {
    private long bytesPerS;
    private double sinceS;
    private long peakBytesPerS;
    private double peakAtS;

    /** Changes of one instant count together. */
    void change(long byBytesPerS, double nowS) {
      if (nowS > sinceS && bytesPerS > peakBytesPerS) {
        peakBytesPerS = bytesPerS;
        peakAtS = sinceS;
      }
      bytesPerS += byBytesPerS;
      sinceS = nowS;
    }
  }

  private final Map<Key, Port> ports = new LinkedHashMap<>();

  /** Those that a move between these hosts passes. */
  List<Port> between(Host from, Host to) {
    List<Key> keys =
        new ArrayList<>(List.of(new Key(from.name(), "", false), new Key(to.name(), "", true)));
    if (!from.rackKey().equals(to.rackKey())) {
      keys.addAll(List.of(new Key("", from.rackKey(), false), new Key("", to.rackKey(), true)));
    }
    return keys.stream().map(key -> ports.computeIfAbsent(key, _ -> new Port())).toList();
  }

  void record(Scene scene) {
    ports.forEach((key, port) -> {
      port.change(0, scene.nowS());
      scene.record(
          new Event.PortPeak(
              port.peakAtS, key.host, key.rack, key.in, (double) port.peakBytesPerS));
    });
  }
}
