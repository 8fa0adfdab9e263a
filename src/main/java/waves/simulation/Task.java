package waves.simulation;

import org.jspecify.annotations.Nullable;

/** Something that the {@link Agenda} runs at its time. It is in one queue at most. */
abstract class Task {
  double atS;

  /** Decides between tasks of one time. */
  long order;

  @Nullable TaskQueue queue;
  int place;

  abstract void run();
}
