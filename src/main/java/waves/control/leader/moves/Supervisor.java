package waves.control.leader.moves;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.leader.leases.Session;
import waves.planner.api.Dispatcher;

/**
 * Holds the term's dispatcher, and keeps its faults from the rest of the leader. A dispatcher only
 * proposes, so one that throws is dropped with all that it knew, as in a failover. Its successor
 * steers after a back-off.
 */
public final class Supervisor {
  private static final double FIRST_BACK_OFF_S = 0.1;
  private static final double LONGEST_BACK_OFF_S = 10;

  /** A fault that comes this long after the last starts the back-off again. */
  private static final double FORGOTTEN_S = 60;

  private final Supplier<Dispatcher> dispatchers;
  private final SchedulerEffects effects;
  private @Nullable Dispatcher dispatcher;
  private double backOffS;
  private double resumesAtS = Session.LONG_AGO;
  private long faults;
  private long faultsHandled;

  public Supervisor(Supplier<Dispatcher> dispatchers, SchedulerEffects effects) {
    this.dispatchers = dispatchers;
    this.effects = effects;
  }

  /** For reads, whose failures are their own. */
  public @Nullable Dispatcher dispatcher() {
    return dispatcher;
  }

  /** Makes a dispatcher if there is none. The ledger must have an inventory. */
  public void start() {
    if (dispatcher == null) {
      dispatcher = guarded(dispatchers);
    }
  }

  /** Whether there is a dispatcher to steer now. */
  public boolean isUp(double nowS) {
    if (faultsHandled < faults) {
      faultsHandled = faults;
      backOffS = nowS - resumesAtS > FORGOTTEN_S ? FIRST_BACK_OFF_S : 2 * backOffS;
      backOffS = Math.min(backOffS, LONGEST_BACK_OFF_S);
      resumesAtS = nowS + backOffS;
      start();
    }
    return dispatcher != null && nowS >= resumesAtS;
  }

  /** Returns null if there is no dispatcher, or if it fails. */
  public <T> @Nullable T ask(Function<Dispatcher, T> question) {
    Dispatcher asked = dispatcher;
    return asked == null ? null : guarded(() -> question.apply(asked));
  }

  public void tell(Consumer<Dispatcher> news) {
    var _ =
        ask(told -> {
          news.accept(told);
          return true;
        });
  }

  /** Runs the present dispatcher's work off this thread. A later one hears nothing of it. */
  public <T> void background(Supplier<T> work, Consumer<T> then, Runnable afterwards) {
    long faultsBefore = faults;
    effects.background(
        () -> outcomeOf(work, then),
        outcome -> {
          if (faults == faultsBefore) {
            tell(_ -> outcome.run());
            afterwards.run();
          }
        });
  }

  private static <T> Runnable outcomeOf(Supplier<T> work, Consumer<T> then) {
    try {
      T result = work.get();
      return () -> then.accept(result);
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e;
      };
    }
  }

  private <T> @Nullable T guarded(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException | Error e) {
      dispatcher = null;
      faults++;
      effects.faulted(e);
      return null;
    }
  }
}
