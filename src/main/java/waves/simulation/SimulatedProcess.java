package waves.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** One process: whether it runs, whom it can reach, and its own clocks. Faults may overlap. */
final class SimulatedProcess {
  /** The code that runs in the process. */
  interface Program {
    default void start() {}

    default void wake() {}

    default void killed() {}

    default void frozen() {}
  }

  /** No timer rings sooner than this, so that a program that is always due cannot stop time. */
  private static final double LEAST_SLEEP_S = 1e-5;

  final String name;
  final String hall;
  int cutsIn;
  int cutsOut;
  double wallOffsetS;

  private final Agenda agenda;
  private final Program program;
  private final Alarm alarm;
  private final Queue<Runnable> missed = new ArrayDeque<>();
  private int life;
  private int kills;
  private int freezes;
  private double frozenSinceS;
  private double clockOffsetS;
  private double clockRate = 1;
  private double wakeAtS = Double.POSITIVE_INFINITY;

  SimulatedProcess(String name, String hall, Scene scene, Program program) {
    this.name = name;
    this.hall = hall;
    this.program = program;
    agenda = scene.agenda;
    clockOffsetS = scene.random.nextDouble(1000);
    alarm = new Alarm(agenda, this::ring);
  }

  boolean alive() {
    return kills == 0;
  }

  boolean running() {
    return kills == 0 && freezes == 0;
  }

  boolean isFrozenSince(double atS) {
    return freezes > 0 && frozenSinceS <= atS;
  }

  int life() {
    return life;
  }

  /** Its monotonic clock, which shares its origin with no other. */
  double nowS() {
    return clockOffsetS + clockRate * agenda.nowS();
  }

  double clockRate() {
    return clockRate;
  }

  /** The true time by which its clock has reached a reading, if its rate stays. */
  double trueS(double clockS) {
    return (clockS - clockOffsetS) / clockRate + 1e-9;
  }

  long epochMs() {
    return Scene.EPOCH_MS + Math.round((agenda.nowS() + wallOffsetS) * 1000);
  }

  void changeClock(double jumpS, double rateChange) {
    double readingS = nowS() + jumpS;
    clockRate += rateChange;
    clockOffsetS = readingS - clockRate * agenda.nowS();
    wakeAt(wakeAtS);
  }

  void wakeAt(double clockS) {
    wakeAtS = clockS;
    alarm.set(Math.max(trueS(clockS), agenda.nowS() + LEAST_SLEEP_S));
  }

  private void ring() {
    if (running()) {
      program.wake();
    } else {
      run(program::wake);
    }
  }

  /** Runs the work now, or once the process is woken, or never if it is dead. */
  void run(Runnable work) {
    if (running()) {
      work.run();
    } else if (alive()) {
      missed.add(work);
    }
  }

  /** The same after a delay, unless the process has been killed meanwhile. */
  void after(double delayS, Runnable work) {
    int asked = life;
    agenda.plan(
        agenda.nowS() + delayS,
        new Task() {
          @Override
          void run() {
            if (life == asked) {
              SimulatedProcess.this.run(work);
            }
          }
        });
  }

  void kill() {
    life++;
    if (kills++ == 0) {
      missed.clear();
      wakeAt(Double.POSITIVE_INFINITY);
      program.killed();
    }
  }

  void restart() {
    if (--kills == 0) {
      life++;
      program.start();
    }
  }

  void freeze() {
    if (freezes++ == 0) {
      frozenSinceS = agenda.nowS();
      program.frozen();
    }
  }

  void thaw() {
    freezes--;
    while (running() && !missed.isEmpty()) {
      missed.remove().run();
    }
  }
}
