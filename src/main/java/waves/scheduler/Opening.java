package waves.scheduler;

import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * The first moments of a scheduler, in which a stopped guest has first call on its cores: until it
 * serves under a leader, and then for as long as a decision takes. It never comes again.
 */
final class Opening {
  static final double DECISION_S = 0.7;

  private final BooleanSupplier serves;
  private final DoubleSupplier clockS;
  private double endsAtS = Double.POSITIVE_INFINITY;

  Opening(BooleanSupplier serves, DoubleSupplier clockS) {
    this.serves = serves;
    this.clockS = clockS;
  }

  synchronized boolean lasts() {
    double nowS = clockS.getAsDouble();
    if (endsAtS == Double.POSITIVE_INFINITY && serves.getAsBoolean()) {
      endsAtS = nowS + DECISION_S;
    }
    return nowS < endsAtS;
  }
}
