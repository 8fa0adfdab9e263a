package waves.agent;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import waves.control.host.HostAgent;
import waves.net.ProcessClock;

/** Feeds events from any thread, and one timer, to the host's decisions on one thread. */
final class AgentLoop {
  /** Something that happened. It is given the time at which it is handled. */
  @FunctionalInterface
  interface Event {
    void happen(HostAgent core, double nowS);
  }

  private final ProcessClock clock;
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private double wakeAtS = Double.POSITIVE_INFINITY;

  AgentLoop(ProcessClock clock) {
    this.clock = clock;
  }

  ProcessClock clock() {
    return clock;
  }

  /** Never blocks. Each caller bounds what it has outstanding. */
  void post(Event event) {
    events.add(event);
  }

  /** Replaces the timer. Called on the loop. */
  void wakeAt(double atS) {
    wakeAtS = atS;
  }

  /**
   * Handles the next event or the timer, waiting for one until a time at most. An event that is
   * waiting goes first, so that a confirmation that came in time is not overtaken by its deadline.
   */
  void step(HostAgent core, double untilS) throws InterruptedException {
    double waitS = Math.min(wakeAtS, untilS) - clock.nowS();
    Event event = events.poll((long) Math.ceil(waitS * 1e9), TimeUnit.NANOSECONDS);
    if (event != null) {
      event.happen(core, clock.nowS());
    }
    if (clock.nowS() >= wakeAtS) {
      wakeAtS = Double.POSITIVE_INFINITY;
      core.wake(clock.nowS());
    }
  }
}
