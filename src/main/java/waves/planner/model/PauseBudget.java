package waves.planner.model;

import waves.site.Vm;

/** How a guest's pause limit is shared between the final copy and the decision. */
public final class PauseBudget {
  private static final double MOST_GUARD_S = 0.05;
  private static final double GUARD_SHARE = 0.25;
  private static final double COPY_SHARE = 0.75;

  /** The least time from a stop until the source is ready, beside the final copy. */
  private static final double HANDOVER_S = 0.01;

  /** No shorter pause limit leaves time for a final copy, the handover and a slow commit. */
  public static final double LEAST_LIMIT_S = 0.016;

  /** A limit of 20 ms leaves just over this. At 17 ms one switchover in five is given up. */
  private static final double LEAST_SURE_COPY_S = 0.0049;

  /**
   * The share of a copy that is lost at the least limit, to switchovers that are given up and to
   * waits for a quick log. journal/bugs/plan-is-short-on-small-halls.md has the measurements.
   */
  private static final double LOST_AT_LEAST_LIMIT = 0.469;

  /**
   * No greater share of switchovers is given up, since guests then wait for a quick log instead.
   */
  private static final double MOST_GIVEN_UP = 0.4;

  private static final double LOST_POWER = 1.35;

  /** A unit that has failed five times is left alone. */
  private static final double MOST_TRIES = 5;

  /** The final copy to aim for: short enough that the rest of the pause is mostly the commit. */
  public static final double SHORT_COPY_S = 0.02;

  /**
   * About this much of what is left has arrived unacknowledged, or is sent while the order to stop
   * travels. So less being left saves nothing.
   */
  public static final double EARLY_COPY_S = 0.007;

  /** How long a lone guest's stop is put off for a sweep to bring what is left down to that. */
  public static final double MOST_SWEEP_WAIT_S = 0.25;

  /** A source times its polls to land this far inside the mark that the leader is waiting for. */
  public static final double NEAR_AIM = 0.8;

  /** A group's final copy is aimed at no more than this many short ones. */
  private static final double MOST_GROUP_STRETCH = 2.5;

  /** Above this load, rounds shrink so slowly that a short final copy is no longer cheap. */
  private static final double CHEAP_LOAD = 0.7;

  /** Of the longest final copy that the leader accepts, the share that is aimed for at most. */
  private static final double WINDOW_SHARE = 0.9;

  /** No hypervisor gets what is left much below a few pages, and large guests have large pages. */
  private static final double LEAST_FINAL_SHARE = 1.0 / 4096;

  private static final double SMALL_FINAL_BYTES = 128 << 10;
  private static final double LARGE_FINAL_BYTES = 512 << 10;

  /** The last bytes and their confirmation, a commit across the halls, and its way to the guest. */
  private static final double MOST_ROUND_TRIPS = 2.5;

  private PauseBudget() {}

  /** Whether any switchover can be counted on to keep such a limit. */
  public static boolean canKeep(double limitS) {
    return limitS >= LEAST_LIMIT_S;
  }

  /** The same, with the halls this far apart. */
  public static boolean canKeep(double limitS, double roundTripS) {
    return canKeep(limitS) && copyS(limitS, roundTripS) > 0;
  }

  /** Whether it can be kept, but leaves so little for the final copy that many tries fail. */
  public static boolean isChancy(double limitS, double roundTripS) {
    return canKeep(limitS, roundTripS) && copyS(limitS, roundTripS) < LEAST_SURE_COPY_S;
  }

  /** How many copies VMs with this limit need on average, if so many must switch over at once. */
  public static double expectedTries(double limitS, double roundTripS, int members) {
    if (!isChancy(limitS, roundTripS)) {
      return 1;
    }
    double shortfall =
        (LEAST_SURE_COPY_S - copyS(limitS, roundTripS))
            / (LEAST_SURE_COPY_S - copyS(LEAST_LIMIT_S));
    double keptShare = 1 - LOST_AT_LEAST_LIMIT * Math.pow(shortfall, LOST_POWER);
    return Math.min(MOST_TRIES, Math.pow(keptShare, -members));
  }

  /** The part of so many {@link #expectedTries} that sends bytes. The rest is waiting. */
  public static double expectedCopies(double tries, int members) {
    return Math.min(tries, Math.pow(1 - MOST_GIVEN_UP, -members));
  }

  /** How long after its stop a guest is given up on, leaving time to decide and to resume it. */
  public static double giveUpS(double limitS) {
    return limitS - Math.min(MOST_GUARD_S, GUARD_SHARE * limitS);
  }

  /** The longest predicted final copy, at the leased rate, for which a guest is stopped. */
  public static double copyS(double limitS) {
    return copyS(limitS, 0);
  }

  /** The same, with the halls this far apart. */
  public static double copyS(double limitS, double roundTripS) {
    double besideS = HANDOVER_S + MOST_ROUND_TRIPS * roundTripS;
    return Math.max(0, Math.min(COPY_SHARE * giveUpS(limitS), giveUpS(limitS) - besideS));
  }

  /** A limit that leaves a short final copy its time, with the halls this far apart. */
  public static double easyLimitS(double roundTripS) {
    return MOST_GUARD_S + HANDOVER_S + 2 * SHORT_COPY_S + MOST_ROUND_TRIPS * roundTripS;
  }

  /** The longest final copy that is aimed for, given {@link #copyS}. */
  public static double longestAimS(double windowS) {
    return WINDOW_SHARE * windowS;
  }

  /**
   * The shortest final copy that is cheap to reach.
   *
   * @param load the share of its rate that the guest needs to stay ready
   * @param members how many VMs commit together
   */
  public static double aimS(Vm vm, double load, double bytesPerS, int members, double windowS) {
    double aimS = SHORT_COPY_S;
    if (members > 1) {
      aimS *= Math.min(load > CHEAP_LOAD ? MOST_GROUP_STRETCH : 2, stretch(members));
    } else if (load > CHEAP_LOAD) {
      aimS *= (1 - CHEAP_LOAD) / (1 - Math.min(load, PreCopy.MOST_LOAD));
    }
    return Math.min(longestAimS(windowS), Math.max(aimS, leastFinalBytes(vm) / bytesPerS));
  }

  /**
   * What a ready member of a group is given, to send its least final copy in good time. Half of a
   * path that they all share stays for those that are not ready.
   */
  public static WireRate leastMemberRate(Vm vm, WireRate top, int members, Encoding encoding) {
    var enough = new MemoryRate(leastFinalBytes(vm) / (stretch(members) * SHORT_COPY_S));
    return new WireRate(
        Math.min(top.bytesPerS() / (2 * members), encoding.wire(enough).bytesPerS()));
  }

  /** The final copy of a guest that is told to stop with so much left, as a time at its rate. */
  public static double finalCopyS(double leftS) {
    return Math.max(0, leftS - EARLY_COPY_S);
  }

  /**
   * What is usually left when a guest is told to stop, as a time. Polls are timed for {@link
   * #NEAR_AIM} of the mark, and the guest's own writes make them fall short of that.
   */
  public static double likelyLeftS(double aimS, double load) {
    return aimS * (NEAR_AIM + (1 - NEAR_AIM) * Math.min(1, load));
  }

  private static double stretch(int members) {
    return Math.min(MOST_GROUP_STRETCH, 1 + members / 4.0);
  }

  private static double leastFinalBytes(Vm vm) {
    return Math.clamp(LEAST_FINAL_SHARE * vm.memoryBytes(), SMALL_FINAL_BYTES, LARGE_FINAL_BYTES);
  }
}
