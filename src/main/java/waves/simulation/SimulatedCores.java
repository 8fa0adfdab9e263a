package waves.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The cores that one host spends on compressing and decompressing. Streams whose guests are stopped
 * are served first. The others share the rest evenly, each taking no more than it can use.
 */
final class SimulatedCores {
  private record Claim(Stream stream, double cores) {}

  private static final Comparator<Claim> TURN =
      Comparator.comparing((Claim claim) -> !claim.stream().guestStopped())
          .thenComparingDouble(Claim::cores);

  private final SimulatedHost host;
  private final double count;
  private final List<Stream> streams = new ArrayList<>();

  SimulatedCores(SimulatedHost host, double count) {
    this.host = host;
    this.count = count;
  }

  /** The stream is compressed from now on. */
  void add(Stream stream) {
    streams.add(stream);
  }

  void remove(Stream stream) {
    streams.remove(stream);
  }

  List<Stream> streams() {
    return streams;
  }

  /** The part of what a stream needs that it gets. */
  double share(Stream stream) {
    double needed = 0;
    for (int i = 0; i < streams.size(); i++) {
      needed += streams.get(i).coresNeededAt(host);
    }
    return needed <= count ? 1 : contendedShare(stream);
  }

  private double contendedShare(Stream stream) {
    List<Claim> claims =
        streams.stream()
            .map(each -> new Claim(each, each.coresNeededAt(host)))
            .sorted(TURN)
            .toList();
    int stopped = (int) streams.stream().filter(Stream::guestStopped).count();
    double left = count;
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      double given = Math.min(claim.cores(), left / ((i < stopped ? stopped : claims.size()) - i));
      if (claim.stream().equals(stream)) {
        return claim.cores() > 0 ? given / claim.cores() : 1;
      }
      left = Math.max(0, left - given);
    }
    return 1;
  }
}
