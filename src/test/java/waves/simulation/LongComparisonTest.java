package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.proto.ToScheduler;
import waves.site.Power;

/** The shut-off VM on {@code a0} has a device that takes minutes to compare with its copy. */
class LongComparisonTest {
  private static final double COMPARED_AT_S = 400;
  private static final long REPAIRED_BYTES = 30 << 20;

  private final List<Double> stopsAtS = new ArrayList<>();
  private final List<String> senders = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nobodyInItsGroupIsStoppedOrGivenUpMeanwhile(int members) {
    var _ = evacuate(members).pass(COMPARED_AT_S + 30);
    assertThat(stopsAtS).hasSize(members).allMatch(atS -> atS >= COMPARED_AT_S);
    assertThat(senders).doesNotHaveDuplicates();
  }

  @Test
  @KnownBug(value = "comparison-of-a-device-is-not-planned", failsWith = "that copy meanwhile")
  void aRunningMateIsNotCopiedUntilTheComparisonNearsItsEnd() {
    var _ = evacuate(2).pass(60);
    assertThat(senders).as("the hosts that copy meanwhile").containsOnly("a0");
  }

  private Drill evacuate(int members) {
    var drill = new AtomicReference<Drill>();
    Parts parts =
        Spoilt.agents(host ->
            (method, args, passOn) -> {
              double nowS = drill.get() instanceof Drill begun ? begun.simulation.scene.nowS() : 0;
              if (method.equals("stop")) {
                stopsAtS.add(nowS);
              } else if (method.equals("startSending")) {
                senders.add(host);
              } else if (method.equals("send")
                  && host.equals("a0")
                  && args.get(1) instanceof ToScheduler sent
                  && sent.hasReport()
                  && nowS < COMPARED_AT_S) {
                args.set(1, comparing(sent));
              }
              return passOn.get();
            });
    var hall =
        new Drill(
            Drill.hall(
                members,
                vm ->
                    Drill.inGroup(vm)
                        .withMemory(400 << 20)
                        .withPower(vm.name().equals("vm0") ? Power.SHUT_OFF : vm.power())),
            parts);
    drill.set(hall);
    return hall.evacuate();
  }

  private static ToScheduler comparing(ToScheduler sent) {
    ToScheduler.Builder changed = sent.toBuilder();
    changed.getReportBuilder().getAttemptsBuilderList().stream()
        .filter(attempt -> attempt.hasProgress())
        .forEach(attempt ->
            attempt.getProgressBuilder().setComparing(true).setSentBytes(REPAIRED_BYTES));
    return changed.build();
  }
}
