package waves.planner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.planner.Job.Leg;

/** One move in a {@link Rehearsal}. */
final class Transfer {
  final Job job;
  final Leg leg;

  final boolean grouped;
  final List<Port> ports = new ArrayList<>(4);

  double bytesPerS;
  double endS;
  private @Nullable Port tightest;

  Transfer(Job job, Leg leg) {
    this.job = job;
    this.leg = leg;
    grouped = job.legs.size() > 1;
  }

  /** The port that has least free. A long queue mostly waits for the same ones as before. */
  Port tightest() {
    Port least = tightest;
    if (least == null || least.freeBytesPerS() > Rehearsal.CRUMB_SHARE * leg.topBytesPerS) {
      least = ports.getFirst();
      for (int i = 1; i < ports.size(); i++) {
        least = ports.get(i).freeBytesPerS() < least.freeBytesPerS() ? ports.get(i) : least;
      }
      tightest = least;
    }
    return least;
  }
}
