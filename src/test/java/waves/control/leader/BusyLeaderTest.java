package waves.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.LoopClock;
import waves.control.SchedulerEffects;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.proto.Entry;
import waves.control.proto.Report;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.replica.SchedulerCore;
import waves.planner.dispatch.WaveDispatcher;

class BusyLeaderTest implements SchedulerEffects {
  private static final double EVENT_S = 0.05;
  private static final int EVENTS_A_ROUND = 5;
  private static final int TICKS_A_LONG_TURN = 6;

  private final Queue<Entry> log = new ArrayDeque<>();
  private final List<Double> readingsS = new ArrayList<>();
  private boolean leased;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 5})
  void itWaitsOutOldLeasesThoughItsRoundsAreFarApartAndCountsNoLeap(double leapS) {
    var core = new SchedulerCore(Tuning.forScale(1), WaveDispatcher::new, this);
    core.connected("host", 0);
    core.becameLeader(1, 0);
    int events = 0;
    while (!leased && ++events < 200) {
      double nowS = events * EVENT_S + (events > 7 ? leapS : 0);
      var report = Report.newBuilder().setSeq(events).setSentAtS(events * EVENT_S);
      core.received("host", ToScheduler.newBuilder().setReport(report).build(), nowS);
      while (!log.isEmpty()) {
        core.applied(1, log.remove(), nowS);
      }
      if (events % EVENTS_A_ROUND == 0) {
        core.wake(nowS);
      }
    }
    assertThat(events * EVENT_S).isBetween(Timing.LEASE_WAIT_S, 2.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 5})
  void aLongTurnCountsAsFarAsAnotherThreadSawTheClockRun(double leapS) {
    var core = new SchedulerCore(Tuning.forScale(1), WaveDispatcher::new, this);
    core.connected("host", 0);
    core.becameLeader(1, 0);
    int ticks = 0;
    while (!leased && ++ticks < 200) {
      double nowS = ticks * EVENT_S + (ticks > 7 ? leapS : 0);
      if (ticks % TICKS_A_LONG_TURN != 0) {
        readingsS.add(nowS);
        continue;
      }
      var report = Report.newBuilder().setSeq(ticks).setSentAtS(ticks * EVENT_S);
      core.received("host", ToScheduler.newBuilder().setReport(report).build(), nowS);
      while (!log.isEmpty()) {
        core.applied(1, log.remove(), nowS);
      }
      core.wake(nowS);
    }
    assertThat(ticks * EVENT_S).isBetween(Timing.LEASE_WAIT_S, 2.5);
  }

  @Override
  public LoopClock loopClock() {
    return new LoopClock() {
      @Override
      public List<Double> readingsBetween(double fromS, double untilS) {
        return readingsS.stream().filter(atS -> atS > fromS && atS < untilS).toList();
      }
    };
  }

  @Override
  public void submit(long term, Entry entry) {
    log.add(entry);
  }

  @Override
  public void send(String host, ToAgent message) {
    leased |= message.getGrant().getLeaseS() > 0;
  }

  @Override
  public void wakeAt(double atS) {}

  @Override
  public long epochMs() {
    return 0;
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {}

  @Override
  public void faulted(Throwable cause) {
    throw new AssertionError(cause);
  }
}
