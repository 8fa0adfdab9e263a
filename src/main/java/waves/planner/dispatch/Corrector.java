package waves.planner.dispatch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.planner.EarlyThrottle;
import waves.planner.Estate;
import waves.planner.GroupCopy;
import waves.planner.GroupCopy.Member;
import waves.planner.Passage;

/**
 * Watches convoys. The model says who needs a throttle; a convoy that stops converging all the same
 * gets first call on the links and a longer final copy, then a throttle, and is then given up.
 */
final class Corrector {
  private static final double JUDGE_EVERY_S = 1;

  private static final double FRESH_S = 3;
  private static final double PARKED_FRESH_S = 12;

  /** How long a convoy waits for a member that cannot go on, or for its writes to calm. */
  private static final double PATIENCE_S = 45;

  private static final double HOPELESS_PATIENCE_S = 20;

  /** No attempt sends more than this many times its memory, and that of its group once. */
  private static final double MOST_COPIES = 10;

  /** What is left must fall to this share of its lowest, before it has been sent so often. */
  private static final double PROGRESS = 0.9;

  private static final double SENDS_A_STRIKE = 4;
  private static final double LEAST_STRIKE_S = 2;
  private static final int MOST_STRIKES = 9;

  /**
   * Why a convoy is given up.
   *
   * @param futile it would go the same way again
   */
  record Failure(String reason, boolean futile) {}

  private final Estate estate;
  private final Sampler sampler;

  Corrector(Estate estate, Sampler sampler) {
    this.estate = estate;
    this.sampler = sampler;
  }

  /** Returns why the convoy should be given up, if it should. */
  @Nullable Failure review(Convoy convoy, double roomBytesPerS, double nowS) {
    if (convoy.isStopping() || convoy.abandoned != null) {
      return null;
    }
    if (convoy.held || roomBytesPerS <= 0) {
      convoy.stuckSinceS = Double.NaN;
      convoy.lowBytes = Double.POSITIVE_INFINITY;
      return null;
    }
    if (nowS - convoy.judgedAtS < JUDGE_EVERY_S) {
      return null;
    }
    convoy.judgedAtS = nowS;
    sample(convoy, nowS);
    Failure failure = stuck(convoy, nowS);
    if (failure == null) {
      failure = diverging(convoy);
    }
    return failure != null ? failure : judge(convoy, roomBytesPerS, nowS);
  }

  /** Round one and a wait show nothing of a busy spell that begins in them, until they are over. */
  private void sample(Convoy convoy, double nowS) {
    for (Mover mover : convoy.movers) {
      if (mover.begun && mover.isAble() && !mover.isCatchingUp()) {
        sampler.refresh(mover.writer, mover.bytesPerS > 0 ? FRESH_S : PARKED_FRESH_S, nowS);
      }
    }
  }

  private @Nullable Failure stuck(Convoy convoy, double nowS) {
    for (Mover mover : convoy.movers) {
      if (!mover.isAble() && (mover.move != null || mover.due)) {
        if (Double.isNaN(convoy.stuckSinceS)) {
          convoy.stuckSinceS = nowS;
        }
        return nowS - convoy.stuckSinceS < PATIENCE_S
            ? null
            : new Failure(
                "%s could not go on: one of its hosts, or the path between them, does not answer"
                    .formatted(mover.vm.name()),
                false);
      }
    }
    convoy.stuckSinceS = Double.NaN;
    return null;
  }

  private @Nullable Failure diverging(Convoy convoy) {
    double left = 0;
    double sent = 0;
    double rate = 0;
    double memory = 0;
    boolean deferred = false;
    for (Mover mover : convoy.movers) {
      deferred |= mover.move != null && mover.move.deferred();
      left += mover.leftBytes();
      sent += mover.sentBytes();
      rate += mover.bytesPerS;
      memory += (double) mover.vm.memoryBytes();
    }
    if (!convoy.loaded || deferred || left < PROGRESS * convoy.lowBytes) {
      convoy.lowBytes = convoy.loaded ? left : Double.POSITIVE_INFINITY;
      convoy.sentAtLowBytes = sent;
      convoy.lowAtS = convoy.judgedAtS;
    } else if (sent - convoy.sentAtLowBytes > SENDS_A_STRIKE * left
        && convoy.judgedAtS - convoy.lowAtS >= LEAST_STRIKE_S
        && rate > 0) {
      convoy.lowBytes = Double.POSITIVE_INFINITY;
      // One that was short of rate has only shown that it needs more.
      convoy.strikes += convoy.favoured || convoy.strikes == 0 ? 1 : 0;
      convoy.movers.forEach(mover -> sampler.refresh(mover.writer, 1, convoy.judgedAtS));
    }
    if (convoy.strikes > MOST_STRIKES || isOverdrawn(convoy, memory)) {
      return new Failure("it did not converge within its limits", true);
    }
    return null;
  }

  private static boolean isOverdrawn(Convoy convoy, double memoryBytes) {
    return convoy.movers.stream()
        .anyMatch(mover ->
            mover.sentBytes() > MOST_COPIES * (double) mover.vm.memoryBytes() + memoryBytes);
  }

  private @Nullable Failure judge(Convoy convoy, double room, double nowS) {
    List<Member> members = convoy.members();
    GroupCopy.Verdict verdict = GroupCopy.judge(members, estate.inventory().limits(), room);
    convoy.windowS = verdict.windowS();
    if (!verdict.converges()) {
      convoy.movers.forEach(mover -> sampler.refresh(mover.writer, 2, nowS));
      if (!convoy.isHopeless()) {
        convoy.hopelessSinceS = nowS;
      }
      return nowS - convoy.hopelessSinceS < (convoy.isBegun() ? HOPELESS_PATIENCE_S : 0)
          ? null
          : new Failure("it writes faster than it can be copied now", false);
    }
    convoy.hopelessSinceS = Double.NaN;
    // A throttle does nothing for a group that is ready, and has not been stopped for another
    // reason.
    boolean ready = convoy.movers.stream().allMatch(Mover::isReady);
    double busiest = members.stream().mapToDouble(m -> m.writes().bytesPerS()).max().orElse(0);
    for (int i = 0; i < members.size(); i++) {
      Mover mover = convoy.movers.get(i);
      double throttle = Passage.deepened(verdict.throttles().get(i), members.get(i));
      if (convoy.strikes > 1 && !ready && isCulprit(mover, busiest)) {
        throttle = 1 - (1 - throttle) * Math.pow(0.5, convoy.strikes - 1);
      }
      mover.neededThrottle = Math.min(throttle, mover.vm.maxThrottle());
    }
    convoy.throttlesEarly =
        verdict.needsThrottle() && (convoy.throttlesEarly || savesMuch(convoy, room));
    return null;
  }

  /** A member that is not ready, or that takes much of the rate that would make it so. */
  private static boolean isCulprit(Mover mover, double busiestBytesPerS) {
    return mover.writer.writes.bytesPerS() >= busiestBytesPerS / 2 || !mover.isReady();
  }

  private boolean savesMuch(Convoy convoy, double roomBytesPerS) {
    double saving = 0;
    for (Mover mover : convoy.movers) {
      double dirty = mover.behindBytes(0);
      saving += EarlyThrottle.saving(mover.writer.writes, mover.slowed(), dirty, convoy.toGoS);
    }
    return convoy.movers.size() > 1
        && EarlyThrottle.pays(saving, convoy.toGoS, sampler.nightS * roomBytesPerS);
  }
}
