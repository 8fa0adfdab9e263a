package waves.agent.compression;

import waves.agent.compression.Demands.Demand;

/**
 * Measures how one stream compresses, and chooses each batch's {@link Effort}. Cores go first to
 * filling the leases of all the host's streams, and only the rest to fewer bytes. One thread at a
 * time may call it.
 */
public final class EffortChooser {
  /** Thorough batches leave some of the cores free, or the lanes would wait for them. */
  private static final double MOST_LOAD = 0.85;

  /** Some batches are always usual, so that their speed is known. */
  private static final double MOST_THOROUGH_SHARE = 0.9;

  /** Memory that is left larger than this gains nothing from effort. */
  private static final double MOST_PACKED = 0.8;

  /** How many times as long a thorough batch takes, until one has been timed. */
  private static final double GUESSED_SLOWDOWN = 4;

  private final Cores cores;
  private final Demands demands;
  private final MovingRatio packed = new MovingRatio();
  private final MovingRatio usualS = new MovingRatio();
  private final MovingRatio thoroughS = new MovingRatio();
  private Demand host = new Demand(0, 0);
  private double thoroughDue;
  private long inBytes;
  private long outBytes;
  private double coreS;

  EffortChooser(Cores cores, Demands demands) {
    this.cores = cores;
    this.demands = demands;
  }

  /** Says how many bytes a second the stream's leases carry now. */
  public void carrying(double bytesPerS, double nowS) {
    double memoryBytesPerS = bytesPerS / packed();
    double usual = usualS.or(0);
    double thorough = packed() > MOST_PACKED ? usual : thoroughS.or(GUESSED_SLOWDOWN * usual);
    host =
        demands.state(this, new Demand(memoryBytesPerS * usual, memoryBytesPerS * thorough), nowS);
  }

  /** Whether the host's cores cannot fill its streams' leases. */
  public boolean isShortOfCores() {
    return !Trial.UNMIXED && host.usual() > cores.allowed();
  }

  /** For a batch that may take long. */
  public Effort next() {
    double spare = MOST_LOAD * cores.allowed() - host.usual();
    double extra = host.thorough() - host.usual();
    if (Trial.LEVEL == 0 && spare > 0 && extra > 0 && packed() <= MOST_PACKED) {
      thoroughDue += Math.min(spare / extra, MOST_THOROUGH_SHARE);
    }
    if (thoroughDue < 1) {
      return Effort.USUAL;
    }
    thoroughDue--;
    return Effort.THOROUGH;
  }

  /** Takes a batch's result. */
  public void measured(Effort effort, int memoryBytes, int leftBytes, double tookS) {
    packed.add(leftBytes, memoryBytes);
    (effort == Effort.USUAL ? usualS : thoroughS).add(tookS, memoryBytes);
    inBytes += memoryBytes;
    outBytes += leftBytes;
    coreS += effort == Effort.USUAL ? tookS : memoryBytes * usualS.or(0);
  }

  /** The share of memory that has lately been left. */
  public double packed() {
    return packed.or(1);
  }

  /** All that it has measured, with each real byte as {@code scale}. */
  public Totals totals(int scale) {
    return new Totals((double) inBytes * scale, (double) outBytes * scale, coreS);
  }

  /**
   * The memory that a stream has tried to compress, and what that left.
   *
   * @param coreS how long a core takes over it at the usual effort, which is what limits a lease
   */
  public record Totals(double inBytes, double outBytes, double coreS) {}

  /** An amount for each byte, over the latest few batches. */
  private static final class MovingRatio {
    private static final double KEPT = 0.8;

    private double amount;
    private double bytes;

    void add(double moreAmount, double moreBytes) {
      amount = KEPT * amount + moreAmount;
      bytes = KEPT * bytes + moreBytes;
    }

    double or(double unknown) {
      return bytes > 0 ? amount / bytes : unknown;
    }
  }
}
