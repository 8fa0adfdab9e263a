package waves.agent.compression;

import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final double MOST_SHARE = 0.9;

  /** Memory that is left larger than this gains nothing from another effort. */
  private static final double MOST_PACKED = 0.8;

  private final CompressionCores cores;
  private final Demands demands;
  private final MovingRatio packed = new MovingRatio();
  private final Map<Effort, MovingRatio> seconds =
      Maps.toMap(List.of(Effort.values()), _ -> new MovingRatio());
  private Demand host = Demand.NONE;
  private final Map<Effort, Double> due = new EnumMap<>(Effort.class);
  private long inBytes;
  private long outBytes;
  private double coreS;

  EffortChooser(CompressionCores cores, Demands demands) {
    this.cores = cores;
    this.demands = demands;
  }

  /** Says how many bytes a second the stream's leases carry now. */
  public void carrying(double bytesPerS, double nowS) {
    double memoryBytesPerS = bytesPerS / packed();
    var own =
        new Demand(
            memoryBytesPerS * secondsAByte(Effort.QUICK),
            memoryBytesPerS * secondsAByte(Effort.USUAL),
            memoryBytesPerS * secondsAByte(Effort.THOROUGH),
            memoryBytesPerS * secondsAByte(Effort.UTMOST));
    host = demands.state(this, own, nowS);
  }

  /** Whether the host's cores cannot fill its streams' leases, however quickly they work. */
  public boolean isShortOfCores() {
    return MOST_SHARE * host.quick() + (1 - MOST_SHARE) * host.usual() > cores.allowed();
  }

  /**
   * Chooses for the next batch.
   *
   * @param mayTakeLong no guest will soon wait for it
   */
  public Effort next(boolean mayTakeLong) {
    double lacking = host.usual() - cores.allowed();
    if (packed() > MOST_PACKED) {
      return Effort.USUAL;
    } else if (lacking > 0) {
      return isDue(Effort.QUICK, lacking, host.usual() - host.quick())
          ? Effort.QUICK
          : Effort.USUAL;
    }
    double usable = mayTakeLong ? MOST_LOAD * cores.allowed() : 0;
    if (!isDue(Effort.THOROUGH, usable - host.usual(), host.thorough() - host.usual())) {
      return Effort.USUAL;
    }
    return isDue(Effort.UTMOST, usable - host.thorough(), host.utmost() - host.thorough())
        ? Effort.UTMOST
        : Effort.THOROUGH;
  }

  /** Chooses the effort often enough to make the wanted part of the difference that it makes. */
  private boolean isDue(Effort effort, double wantedCores, double differenceCores) {
    if (wantedCores <= 0) {
      return false;
    }
    double share = Math.min(wantedCores / Math.max(wantedCores, differenceCores), MOST_SHARE);
    double owed = due.merge(effort, share, Double::sum);
    due.put(effort, owed % 1);
    return owed >= 1;
  }

  /** Takes a batch's result. */
  public void measured(Effort effort, int memoryBytes, int leftBytes, double tookS) {
    packed.add(leftBytes, memoryBytes);
    timing(effort).add(tookS, memoryBytes);
    inBytes += memoryBytes;
    outBytes += leftBytes;
    coreS += effort == Effort.USUAL ? tookS : memoryBytes * secondsAByte(Effort.USUAL);
  }

  private double secondsAByte(Effort effort) {
    double usualS = timing(Effort.USUAL).or(0);
    return packed() > MOST_PACKED ? usualS : timing(effort).or(effort.guessedTime * usualS);
  }

  private MovingRatio timing(Effort effort) {
    return Objects.requireNonNull(seconds.get(effort));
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
  public record Totals(double inBytes, double outBytes, double coreS) {
    public Totals plus(Totals other) {
      return new Totals(inBytes + other.inBytes, outBytes + other.outBytes, coreS + other.coreS);
    }
  }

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
