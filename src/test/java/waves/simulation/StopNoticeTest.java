package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import waves.control.proto.ToScheduler;

/** A pair, of which the guest on {@code a0} has work to end before it can be stopped quickly. */
class StopNoticeTest {
  /** By host, when it was first given notice, and first told to stop its guest. */
  private final Map<String, Double> noticedAtS = new HashMap<>();

  private final Map<String, Double> stoppedAtS = new HashMap<>();

  private void movePair(double workS) {
    var drill = new AtomicReference<Drill>();
    Parts parts =
        Spoilt.agents(host ->
            (method, args, passOn) -> {
              double nowS = drill.get() instanceof Drill begun ? begun.simulation.scene.nowS() : 0;
              if (method.equals("prepareStop")) {
                noticedAtS.putIfAbsent(host, nowS);
              } else if (method.equals("stop")) {
                stoppedAtS.putIfAbsent(host, nowS);
              } else if (method.equals("send")
                  && host.equals("a0")
                  && args.get(1) instanceof ToScheduler sent
                  && sent.hasReport()
                  && nowS < noticedAtS.getOrDefault(host, nowS) + workS) {
                args.set(1, unprepared(sent));
              }
              return passOn.get();
            });
    var pair = new Drill(Drill.hall(2, Drill::inGroup), parts);
    drill.set(pair);
    var _ = pair.evacuate().finish();
  }

  private static ToScheduler unprepared(ToScheduler sent) {
    ToScheduler.Builder changed = sent.toBuilder();
    changed.getReportBuilder().getAttemptsBuilderList().stream()
        .filter(attempt -> attempt.hasProgress())
        .forEach(attempt -> attempt.getProgressBuilder().setUnprepared(true));
    return changed.build();
  }

  private double waitedS(String host) {
    assertThat(noticedAtS).containsOnlyKeys("a0");
    return stoppedAtS.getOrDefault(host, 0.0) - noticedAtS.getOrDefault("a0", 0.0);
  }

  @Test
  void noMemberIsStoppedUntilEachSourceIsPrepared() {
    movePair(2);
    assertThat(waitedS("a0")).isBetween(2.0, 3.0);
    assertThat(waitedS("a1")).isBetween(2.0, 3.0);
  }

  @Test
  void aSourceThatIsNeverPreparedOnlyDelaysTheMove() {
    movePair(Double.POSITIVE_INFINITY);
    assertThat(waitedS("a1")).isBetween(14.0, 17.0);
  }
}
