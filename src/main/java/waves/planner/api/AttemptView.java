package waves.planner.api;

import org.jspecify.annotations.Nullable;
import waves.planner.model.Compression;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/** A live view of one undecided attempt. */
public interface AttemptView {
  /** How far an attempt has come. */
  enum Stage {
    /** One of its hosts has not answered this leader yet. It gets no lease. */
    PREPARING,
    /** Round one begins as soon as it is given a rate. */
    STANDBY,
    COPYING,
    /** Ordered to stop, or stopped. It keeps its rate whatever its pace says. */
    SWITCHING,
    /** All of it has arrived, and it needs no more rate. */
    READY
  }

  long attempt();

  Vm vm();

  Host source();

  Host destination();

  default HallPair halls() {
    return HallPair.of(source(), destination());
  }

  boolean staged();

  Stage stage();

  /** When the figures below were read, on the leader's clock. */
  double measuredAtS();

  double sentBytes();

  /** What would have to be sent if the guest stopped. */
  double remainingBytes();

  /** Memory that round one has found empty so far. It is in none of the other figures. */
  double emptyBytes();

  /** From 1; 0 before the copy begins. */
  int round();

  /** The hypervisor's latest figure, under {@link #throttle}. */
  double dirtyBytesPerS();

  /** The throttle that the source last reported. */
  double throttle();

  /** The rate that it is leased now, over all paths. */
  double leasedBytesPerS();

  /** The memory that its lease is enough for, as far as its compression has been measured. */
  double memoryBytesPerS();

  /** What it has put on the links so far. */
  double wireBytes();

  /** Whether the site, the VM, both hosts and both agents allow compression. */
  boolean mayCompress();

  /** What its stream measured in the last second or so in which it compressed, if it ever has. */
  @Nullable Compression compression();

  /** The memory that has gone through its compressor so far. */
  double compressorBytes();

  /** The memory that has crossed as references so far. */
  double referredBytes();

  /** Whether it carries less than its lease because its source's cores are busy. */
  boolean shortOfCores();

  /** Whether its destination has lately answered its stream, whatever that host's agent says. */
  default boolean isStreamAnswered(double nowS) {
    return false;
  }

  /** Whether a host or the path has gone quiet, so that a rate would be wasted on it. */
  boolean stalled();

  /**
   * While it delivers nothing of its lease, the rate that is enough to try again. Else infinite.
   */
  default double probeBytesPerS() {
    return Double.POSITIVE_INFINITY;
  }

  default boolean unanswered() {
    return Double.isFinite(probeBytesPerS());
  }

  /** Whether it is fit to stop, and waits for other switchovers or for a slow log. */
  boolean deferred();

  /** Whether its VM is shut off, and cannot stop until its disks have been compared by hashes. */
  default boolean comparing() {
    return false;
  }

  /** What the dispatcher last asked for. */
  Pace pace();
}
