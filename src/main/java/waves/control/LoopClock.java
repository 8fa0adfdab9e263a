package waves.control;

import java.util.List;

/**
 * Tells the time that the core's own thread takes from the time that the log takes. An event comes
 * with the time at which that thread turned to it, which shows neither how long the event had
 * waited, nor how long the thread has worked on it since.
 */
public interface LoopClock {
  /** For a thread whose work takes no time, as in the simulator. */
  LoopClock INSTANT = new LoopClock() {};

  /** The time now, in the midst of the event that came with this time. */
  default double presentS(double eventS) {
    return eventS;
  }

  /** What other threads have read from the same clock between these times, in order. */
  default List<Double> readingsBetween(double fromS, double untilS) {
    return List.of();
  }

  /** When the log committed the entry that came with this time, and is being applied. */
  default double committedAtS(double eventS) {
    return eventS;
  }
}
