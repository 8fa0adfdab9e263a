package waves.control.replica;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.control.proto.Reply;

/**
 * Gives the leader's heavy commands their turns. No guest is stopped and no other entry is decided
 * during one, so they run one at a time, and a light command waits for one at most. The user who
 * has taken the least time goes next. Once they have taken a second, there is a break in which
 * guests can land. A user who has taken no time since the last break need not wait for its end.
 *
 * <p>Nothing here is logged. See journal/client-shares.md.
 */
final class HeavyCommandQueue {
  /** So much time may be taken with no break. */
  private static final double UNBROKEN_S = 1;

  /** A break is so many times as long as the commands before it took, within these bounds. */
  private static final double BREAK_PER_TAKEN = 3;

  /** The log must be quick for a second or two before a guest is stopped. */
  private static final double LEAST_BREAK_S = 4;

  /** Unless one command took longer. A user who sends one at a time is so never refused. */
  private static final double MOST_BREAK_S = 8;

  /** A command that began after its sender had given up could undo a later one. */
  private static final double PATIENCE_S = 10;

  /** Begins a command, which must end in a reply. */
  interface Start {
    void run(Consumer<Reply> replyTo, double nowS);
  }

  /** Commands that stop moves have an account of their own, so they pass their user's others. */
  private record Account(String user, boolean stopsMoves) {
    static Account of(Command command) {
      return new Account(
          command.getUser(),
          command.hasCancel()
              || command.getSteerDrain().hasPause()
              || command.getSteerDrain().getEnd());
    }
  }

  private record Waiting(Account account, Start start, Consumer<Reply> replyTo, double sinceS) {}

  private static final class Running {
    final Account account;
    final double sinceS;
    boolean answered;

    Running(Account account, double sinceS) {
      this.account = account;
      this.sinceS = sinceS;
    }
  }

  private final BooleanSupplier movesAreOpen;
  private final List<Waiting> waiting = new ArrayList<>();

  /** The time that each account has taken since the last break. */
  private final Map<Account, Double> takenS = new HashMap<>();

  private @Nullable Running running;
  private double allTakenS;
  private double breakEndsAtS;

  HeavyCommandQueue(BooleanSupplier movesAreOpen) {
    this.movesAreOpen = movesAreOpen;
  }

  void add(Command command, Start start, Consumer<Reply> replyTo, double nowS) {
    waiting.add(new Waiting(Account.of(command), start, replyTo, nowS));
    review(nowS);
  }

  /** Call it after anything that may have answered a command, and at every tick. */
  void review(double nowS) {
    if (running != null && running.answered) {
      double tookS = nowS - running.sinceS;
      takenS.merge(running.account, tookS, Double::sum);
      allTakenS += tookS;
      breakEndsAtS =
          nowS
              + Math.max(
                  tookS, Math.clamp(BREAK_PER_TAKEN * allTakenS, LEAST_BREAK_S, MOST_BREAK_S));
      running = null;
    } else if (running == null && nowS >= breakEndsAtS) {
      takenS.clear();
      allTakenS = 0;
    }
    while (!waiting.isEmpty() && nowS - waiting.getFirst().sinceS > PATIENCE_S) {
      waiting.removeFirst().replyTo.accept(busy());
    }
    if (running == null && !waiting.isEmpty()) {
      beginNext(nowS);
    }
  }

  /** The leadership has ended, so the senders must ask the next leader. */
  void close() {
    waiting.forEach(command -> command.replyTo.accept(Reply.getDefaultInstance()));
    waiting.clear();
    running = null;
    breakEndsAtS = Double.NEGATIVE_INFINITY;
  }

  private void beginNext(double nowS) {
    Waiting next =
        waiting.stream()
            .min(comparingDouble(one -> takenS.getOrDefault(one.account, -1.0)))
            .orElseThrow();
    if (allTakenS >= UNBROKEN_S
        && takenS.containsKey(next.account)
        && movesAreOpen.getAsBoolean()) {
      return;
    }
    waiting.remove(next);
    var begun = new Running(next.account, nowS);
    running = begun;
    next.start.run(
        reply -> {
          begun.answered = true;
          next.replyTo.accept(reply);
        },
        nowS);
  }

  private static Reply busy() {
    return Reply.newBuilder()
        .setResult(Reply.Result.BUSY)
        .setMessage(
            "Large commands take turns with each other and with the moves, and this one's turn has"
                + " not come. Repeat it unchanged.")
        .build();
  }
}
