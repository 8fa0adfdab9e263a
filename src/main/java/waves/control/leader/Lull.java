package waves.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.control.proto.Entry;

/**
 * Keeps heavy commands and stopped guests apart. An inventory or a list of VMs can be megabytes
 * long, and a commit behind it in the log would wait while its guest stood still. So would one
 * behind an election that the leader calls itself.
 */
final class Lull {
  /** A switchover that a fault has hit is not waited for. */
  private static final double LONGEST_WAIT_S = 1;

  private static final int MOST_LIGHT_BYTES = 4_096;

  private record Waiting(Entry.Builder entry, Outbox.Then then, double sinceS) {}

  private final Outbox outbox;
  private final List<Waiting> waiting = new ArrayList<>();
  private int unapplied;
  private @Nullable Runnable handOver;

  Lull(Outbox outbox) {
    this.outbox = outbox;
  }

  /** Whether the command is long, or touches a whole hall. */
  static boolean isNeededFor(Command command) {
    return command.hasSurvey()
        || command.hasEvacuate()
        || command.getCancel().getEverything()
        || command.getSerializedSize() > MOST_LIGHT_BYTES;
  }

  /** Whether no guest may be told to stop now. */
  boolean holds() {
    return unapplied > 0 || handOver != null;
  }

  /** The entry goes to the log at the first {@link #review} that finds no guest stopped. */
  void submit(Entry.Builder entry, Outbox.Then then, double nowS) {
    unapplied++;
    waiting.add(new Waiting(entry, then, nowS));
  }

  /** Holds until {@link #handedOver}. Runs at each {@link #review} that finds no guest stopped. */
  void untilHandOver(Runnable ready) {
    handOver = ready;
  }

  void handedOver() {
    handOver = null;
  }

  void review(Collection<Flight> undecided, double nowS) {
    if (handOver != null && undecided.stream().noneMatch(Flight::isSwitching)) {
      handOver.run();
    }
    if (waiting.isEmpty()
        || (nowS - waiting.getFirst().sinceS < LONGEST_WAIT_S
            && undecided.stream().anyMatch(Flight::isSwitching))) {
      return;
    }
    for (Waiting next : waiting) {
      outbox.submit(
          next.entry,
          (applied, appliedAtS) -> {
            unapplied--;
            next.then.run(applied, appliedAtS);
          });
    }
    waiting.clear();
  }
}
