package waves.simulation;

/** A time at which to ring, which may be moved. */
final class Alarm extends Task {
  private final Agenda agenda;
  private final Runnable ring;

  Alarm(Agenda agenda, Runnable ring) {
    this.agenda = agenda;
    this.ring = ring;
  }

  /** Replaces the earlier time. Infinity turns the alarm off. */
  void set(double dueS) {
    if (queue == null || dueS != atS) {
      agenda.plan(dueS, this);
    }
  }

  @Override
  void run() {
    ring.run();
  }
}
