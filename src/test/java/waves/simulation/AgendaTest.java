package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  /** Times are drawn from few values, on both sides of the line between its two queues. */
  @Test
  void alarmsRingInOrderOfTimeAndThenOfSettingHoweverOftenTheyMove() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var agenda = new Agenda();
      List<Integer> rung = new ArrayList<>();
      List<Alarm> alarms =
          IntStream.range(0, 100).mapToObj(i -> new Alarm(agenda, () -> rung.add(i))).toList();
      Map<Integer, Double> set = new LinkedHashMap<>();
      for (int nowMs = 0; nowMs < 100; nowMs += 5) {
        for (int i = 0; i < 60; i++) {
          int alarm = random.nextInt(alarms.size());
          Double atS = i % 7 == 0 ? Double.POSITIVE_INFINITY : (nowMs + random.nextInt(30)) / 1e3;
          alarms.get(alarm).set(atS);
          if (!atS.equals(set.get(alarm))) {
            set.remove(alarm);
            set.put(alarm, atS);
          }
        }
        double untilS = (nowMs + 5) / 1e3;
        List<Integer> due =
            set.entrySet().stream()
                .filter(entry -> entry.getValue() <= untilS)
                .sorted(Comparator.comparingDouble(Map.Entry::getValue))
                .map(Map.Entry::getKey)
                .toList();
        rung.clear();
        agenda.runUntil(untilS);
        assertThat(rung).as("seed %d", seed).isEqualTo(due);
        due.forEach(set::remove);
      }
    }
  }

  @Test
  void aHostThatHasDozedStillTellsOfAGuestThatGoes() {
    var drill = new Drill(Drill.hall(2)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(100);
    drill.simulation.halls.host(drill.runs("vm0").getLast()).hypervisor.destroy("vm0");

    assertThat(drill.pass(21).ledger().fleet().get("vm0").present()).isFalse();
  }
}
