package waves.simulation;

import waves.control.Tuning;

/**
 * How a cluster is simulated.
 *
 * @param shrink by how much the world has already been shrunk, for the record
 * @param scale the lab's scale, to charge for its magnified frames and handshakes; 1 as deployed
 * @param roundTripS what is added between the halls
 * @param sharedCores whether the schedulers act as in a lab on a few cores
 */
public record Setup(
    long seed,
    int schedulers,
    int shrink,
    int scale,
    Parts parts,
    double roundTripS,
    boolean sharedCores) {
  /** For halls that stand side by side. */
  public Setup(long seed, int schedulers, int shrink, int scale, Parts parts) {
    this(seed, schedulers, shrink, scale, parts, 0, false);
  }

  public Setup apart(double otherRoundTripS) {
    return new Setup(seed, schedulers, shrink, scale, parts, otherRoundTripS, sharedCores);
  }

  Tuning tuning() {
    return Tuning.forScale(scale).onSharedCores(sharedCores);
  }
}
