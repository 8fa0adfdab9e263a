package waves.planner.dispatch;

import org.jspecify.annotations.Nullable;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.dispatch.WriteFit.Sample;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.site.Host;
import waves.site.Units;
import waves.site.Vm;

/** What has been learned of one guest's writes, from its samples and its rounds. */
final class DirtyRateEstimator {
  static final double SHORT_S = 0.5;
  static final double LONG_S = 10;

  /** The short window of a guest that fills its hot set in the usual one. QEMU's least is 0.05. */
  static final double BRIEF_S = 0.06;

  /** Long enough for a tail to show beside a hot set that the long sample nearly filled. */
  static final double TAIL_S = 30;

  /** A tail is looked for once the hot set cuts that sample to this share of the writes. */
  private static final double FILLED_SHARE = 0.6;

  /** A sample shows a tail only if it is this many times what a hot set would explain. */
  private static final double LEAST_TAIL_GROWTH = 1.1;

  /** QEMU samples for a minute at most. */
  private static final double LONGEST_S = 50;

  /** A long sample takes this share of the time that the guest may wait for its group. */
  private static final double WAIT_SHARE = 0.15;

  /** Hypervisors count in pages or by sampling, so a count is good to its root in these. */
  private static final double GRAIN_BYTES = 128 << 10;

  /** Rates that differ by less than this, or than a factor of two, are the same spell. */
  private static final double SAME_BYTES_PER_S = 10 * Units.MB;

  /** Short samples that differ only by the grain are averaged, over about this many. */
  private static final int MOST_AVERAGED = 6;

  /** How far one sample may lie from the truth, and the mean of many. */
  private static final double SAMPLE_ERROR = 0.08;

  private static final double MEAN_ERROR = 0.02;

  final String vm;
  final EmptyPages emptyPages;
  private final double memoryBytes;
  private double shortS = SHORT_S;
  private double shortBytes;
  private int averaged;

  /** The long sample of the spell that the short ones are of. */
  private @Nullable Sample second;

  /** Of a short sample, the part that falls outside the hot set; and that before the last fit. */
  private double tailShare;

  private double formerTailShare;
  private boolean tailSampled;

  /** The window of the latest long sample. */
  private double longS = LONG_S;

  /** That window was long enough to hide the end of a spell, and no short sample has followed. */
  private boolean unconfirmed;

  /** The operator's guess, for as long as the samples bear it out. */
  private @Nullable Writes guess;

  /** By how much the samples have exceeded it, as shares added up, and their number. */
  private double guessErrors;

  private int guessChecks;

  /** How long it may have to wait for the rest of its group. */
  double waitS;

  /** Unthrottled. Until the first sample, as the operator guessed, or idle. */
  Writes writes;

  /** The lowest rate of any spell so far. */
  double quietBytesPerS = Double.POSITIVE_INFINITY;

  /** And the highest. */
  double busyBytesPerS;

  /** Whether its rate has ever risen or fallen markedly. */
  private boolean hasChanged;

  double sampledAtS = Double.NEGATIVE_INFINITY;
  private boolean hotKnown;

  /** It has had all the samples that it needed at first. */
  boolean measured;

  /** Whether the night is long enough to spare a sample for its tail. */
  boolean hasTime = true;

  /** Whether the sampler goes round it. */
  boolean watched;

  boolean needsLong = true;

  /** How its memory compresses, by its latest sample or stream. */
  @Nullable Compression compression;

  /** Its memory has been worth compressing since its last sample, in this attempt or an earlier. */
  boolean hasShrunk;

  // Kept by the sampler.
  double compressionAskedAtS = Double.NEGATIVE_INFINITY;

  double awaitedUntilS = Double.NEGATIVE_INFINITY;
  double throttledAtS = Double.NEGATIVE_INFINITY;

  DirtyRateEstimator(Vm vm, EmptyPages emptyPages) {
    this.emptyPages = emptyPages;
    this.vm = vm.name();
    memoryBytes = (double) vm.memoryBytes();
    guess = Writes.guess(vm).orElse(null);
    writes = guess != null ? guess : new Writes(0, memoryBytes);
  }

  /** That of a VM with no process, which writes nothing and is never sampled. */
  static DirtyRateEstimator ofShutOff(Vm vm, EmptyPages emptyPages) {
    var estimator = new DirtyRateEstimator(vm, emptyPages);
    estimator.measured = true;
    estimator.sampledAtS = Double.POSITIVE_INFINITY;
    return estimator;
  }

  Member member(Vm now, Host from, @Nullable Host to) {
    return new Member(now, writes, Compression.of(now, compression), from, to);
  }

  boolean isSampled() {
    return sampledAtS > Double.NEGATIVE_INFINITY;
  }

  /** Whether it has been seen to write markedly less than it does now. */
  boolean isNoisy() {
    return quietBytesPerS < writes.bytesPerS() && differ(quietBytesPerS, writes.bytesPerS());
  }

  /** As it would write in its quietest spell. */
  Writes quiet() {
    return quietBytesPerS < writes.bytesPerS()
        ? writes.scaled(quietBytesPerS / writes.bytesPerS())
        : writes;
  }

  /** Whether such a wait calls for more than the usual long sample. */
  static boolean isLongWait(double waitS) {
    return WAIT_SHARE * waitS >= 2 * LONG_S;
  }

  /**
   * The window for its next long sample. A hot set that takes minutes to fill hardly shows in
   * seconds, and matters only to a guest that will wait for minutes. No short sample can be taken
   * meanwhile, so a guest in a busy spell, whose end must be seen, gets the usual window.
   */
  double longWindowS() {
    double fillS = memoryBytes / (1 + writes.bytesPerS());
    double windowS = Math.min(LONGEST_S, Math.min(WAIT_SHARE * waitS, fillS));
    windowS = Math.max(windowS, needsTail() ? TAIL_S : 0);
    return hotKnown && !isNoisy() && windowS >= 2 * LONG_S ? windowS : LONG_S;
  }

  private boolean needsTail() {
    return hasTime && !tailSampled && !isNoisy() && fillsSoon();
  }

  /** Whether its hot set fills soon enough for a tail to be told from a larger hot set. */
  private boolean fillsSoon() {
    return writes.dirtyAfter(TAIL_S) < FILLED_SHARE * TAIL_S * writes.bytesPerS();
  }

  /**
   * The window for its next short sample. One that nearly fills the hot set hides the rate, on
   * which it depends whether the guest can stop within a short pause.
   */
  double shortWindowS() {
    return hotKnown
            && writes.hotBytesPerS() * SHORT_S > (shortS == SHORT_S ? 2 : 1) * writes.hotBytes()
        ? BRIEF_S
        : SHORT_S;
  }

  /** Whether its latest short sample had another window than the next would have. */
  boolean needsShort() {
    return shortWindowS() != shortS;
  }

  /** Whether a long sample would now be much longer than the latest. */
  boolean needsLonger() {
    return longWindowS() >= 2 * longS;
  }

  void sampledShort(double windowS, double dirtyBytes, double nowS) {
    double before = writes.bytesPerS();
    double hot = isSampled() ? writes.hotBytes() : memoryBytes;
    boolean sameWindow = windowS == shortS;
    if (!sameWindow) {
      tailShare = Math.min(1, writes.tailBytesPerS() * windowS / (1 + dirtyBytes));
      shortS = windowS;
      shortBytes = dirtyBytes;
      averaged = 0;
    }
    if ((1 - tailShare) * dirtyBytes > hot) {
      hot = memoryBytes;
      needsLong = true;
    }
    boolean agrees = Math.abs(dirtyBytes - shortBytes) <= 3 * Math.sqrt(shortBytes * GRAIN_BYTES);
    averaged = agrees ? Math.min(averaged + 1, MOST_AVERAGED) : 1;
    shortBytes += (dirtyBytes - shortBytes) / averaged;
    // Once the first short sample fades from the mean, a slow drift would pass for a new hot set.
    second = agrees && !needsLong && averaged < MOST_AVERAGED ? second : null;
    if (unconfirmed && !agrees) {
      tailShare = formerTailShare;
    }
    writes =
        second != null && second.bytes() >= shortBytes ? fit(second) : fit(tailShare).onHotSet(hot);
    keepGuess(windowS, dirtyBytes);
    double rate = writes.bytesPerS();
    if (!isSampled() || (sameWindow && differ(rate, before))) {
      hasChanged |= isSampled();
      needsLong |= rate > before || unconfirmed;
      tailSampled &= !unconfirmed;
    }
    // What another window showed of the same spell was no quieter.
    quietBytesPerS = sameWindow || hasChanged ? Math.min(quietBytesPerS, rate) : rate;
    busyBytesPerS = Math.max(busyBytesPerS, rate);
    sampledAtS = nowS;
    unconfirmed = false;
    measured |= hotKnown && !needsTail() && !needsShort();
  }

  void sampledLong(double windowS, double dirtyBytes) {
    longS = windowS;
    unconfirmed = windowS > LONG_S;
    needsLong = false;
    hotKnown = true;
    var sample = new Sample(windowS, dirtyBytes);
    if (dirtyBytes < shortBytes) {
      second = null;
      needsLong = surelyShortBytes() > 2 * dirtyBytes; // It went quiet in between.
      writes = fit(tailShare).onHotSet(needsLong ? writes.hotBytes() : shortBytes);
    } else {
      second = windowS > LONG_S ? findTail(sample) : sample;
      writes = fit(second);
    }
    keepGuess(windowS, dirtyBytes);
    tailSampled |= windowS > LONG_S;
    measured |= !needsTail() && !needsShort();
  }

  /**
   * Samples overrule a guess only by more than their own error. Otherwise a guest at the edge of
   * converging would be judged by their noise, and the night would not block what the plan did.
   */
  private void keepGuess(double windowS, double dirtyBytes) {
    if (guess == null) {
      return;
    }
    double error = (1 + dirtyBytes) / (1 + guess.dirtyAfter(windowS)) - 1;
    guessErrors += error;
    guessChecks++;
    double allowed = MEAN_ERROR + SAMPLE_ERROR / Math.sqrt(guessChecks);
    if (Math.abs(error) > MEAN_ERROR + SAMPLE_ERROR
        || Math.abs(guessErrors) > allowed * guessChecks) {
      guess = null;
    } else {
      writes = guess;
    }
  }

  /**
   * Takes a sample for a tail if no hot set alone explains it, even with the short sample's error.
   * Returns the sample that then gives the hot set.
   */
  private Sample findTail(Sample third) {
    var earlier = new Sample(LONG_S, writes.dirtyAfter(LONG_S));
    var lowest = new WriteFit(memoryBytes, new Sample(shortS, surelyShortBytes()), 0);
    boolean tailed =
        fillsSoon()
            && surelyShortBytes() / shortS > earlier.bytesPerS()
            && third.bytes()
                > LEAST_TAIL_GROWTH * fit(0).through(earlier).dirtyAfter(third.windowS())
            && third.bytes() > lowest.through(earlier).dirtyAfter(third.windowS());
    formerTailShare = tailShare;
    tailShare = tailed ? fit(tailShare).tailShareThrough(earlier, third) : 0;
    return tailed ? earlier : third;
  }

  private Writes fit(Sample longer) {
    return longer.bytesPerS() >= surelyShortBytes() / shortS
        ? new Writes(longer.rateOn(memoryBytes), memoryBytes)
        : fit(tailShare).through(longer);
  }

  private WriteFit fit(double share) {
    return new WriteFit(memoryBytes, new Sample(shortS, shortBytes), share);
  }

  private double surelyShortBytes() {
    return shortBytes - Math.sqrt(shortBytes * GRAIN_BYTES / averaged);
  }

  /**
   * Takes in a round of a move.
   *
   * @param dirtyBytes distinct, over the round's length
   * @param throttle in force throughout the round
   */
  void copied(double dirtyBytes, double lengthS, double throttle) {

    double expected = writes.throttled(throttle).dirtyAfter(lengthS);
    if (Math.abs(dirtyBytes - expected) <= 0.1 * expected + 3 * Math.sqrt(expected * GRAIN_BYTES)
        || Math.max(dirtyBytes, expected) < 16 * GRAIN_BYTES) {
      return;
    }
    second = null;
    guess = null;
    double runS = lengthS * (1 - throttle);
    // A round cannot tell the two apart, so the tail is taken to keep its share of it.
    double tailBytesPerS = expected > 0 ? writes.tailBytesPerS() * dirtyBytes / expected : 0;
    var round = new Sample(runS, Math.max(0, dirtyBytes - tailBytesPerS * runS));
    double hot =
        Math.clamp(
            round.bytes() / WriteFit.SATURATED,
            Math.min(memoryBytes, writes.hotBytes()),
            memoryBytes);
    double hotBytesPerS =
        round.bytes() < 0.5 * hot
            ? round.rateOn(hot)
            : Math.max(writes.hotBytesPerS(), round.bytesPerS());
    writes = new Writes(hotBytesPerS, hot, tailBytesPerS, memoryBytes - hot);
  }

  private static boolean differ(double one, double other) {
    return Math.abs(one - other) > Math.max(SAME_BYTES_PER_S, Math.min(one, other));
  }
}
