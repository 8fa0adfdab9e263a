package waves.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Holds a slow host's streams to a share of what it could send and take, alone and together. */
final class SimulatedBrake {
  private final double hostBytesPerS;
  private final List<Double> shares = new ArrayList<>();
  private final List<Stream> streams = new ArrayList<>();

  SimulatedBrake(double hostBytesPerS) {
    this.hostBytesPerS = hostBytesPerS;
  }

  void apply(double share) {
    shares.add(share);
  }

  void release(double share) {
    shares.remove(share);
  }

  void add(Stream stream) {
    streams.add(stream);
  }

  void remove(Stream stream) {
    streams.remove(stream);
  }

  /** The streams whose pace depends on each other's. */
  List<Stream> held() {
    return shares.isEmpty() ? List.of() : streams;
  }

  /** The most that a stream gets through. */
  double mostBytesPerS(Stream stream) {
    if (shares.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    double share = Collections.min(shares);
    double all = 0;
    for (Stream each : streams) {
      all += aloneBytesPerS(each, share);
    }
    return aloneBytesPerS(stream, share) * Math.min(1, share * hostBytesPerS / all);
  }

  private static double aloneBytesPerS(Stream stream, double share) {
    return Math.min(share * stream.topBytesPerS(), stream.offeredBytesPerS());
  }
}
