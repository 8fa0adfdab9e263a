package waves.simulation;

/** The virtual clock. Tasks run in time order, and in the order of their making at one time. */
final class Agenda {
  /** Most tasks are messages. Apart from the timers, their queue stays tiny. */
  private static final double SOON_S = 0.01;

  private final TaskQueue soon = new TaskQueue();
  private final TaskQueue later = new TaskQueue();
  private double nowS;
  private long made;

  double nowS() {
    return nowS;
  }

  /** Gives a task its time, in place of any that it had. Infinity calls it off. */
  void plan(double atS, Task task) {
    if (task.queue != null) {
      task.queue.remove(task);
    }
    if (atS < Double.POSITIVE_INFINITY) {
      task.atS = Math.max(atS, nowS);
      task.order = made++;
      (atS < nowS + SOON_S ? soon : later).add(task);
    }
  }

  void at(double atS, Runnable work) {
    new Alarm(this, work).set(atS);
  }

  void after(double delayS, Runnable work) {
    at(nowS + delayS, work);
  }

  void every(double periodS, Runnable work) {
    after(
        periodS,
        () -> {
          work.run();
          every(periodS, work);
        });
  }

  void runUntil(double untilS) {
    for (TaskQueue next = earlier(); next.firstS() <= untilS; next = earlier()) {
      Task task = next.first();
      next.remove(task);
      nowS = task.atS;
      task.run();
    }
    nowS = Math.max(nowS, untilS);
  }

  private TaskQueue earlier() {
    if (soon.firstS() == later.firstS() && soon.firstS() < Double.POSITIVE_INFINITY) {
      return soon.first().order < later.first().order ? soon : later;
    }
    return soon.firstS() < later.firstS() ? soon : later;
  }
}
