package waves.control.ledger.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Fleet;
import waves.control.ledger.LedgerFixture;
import waves.control.proto.DeclaredVm;
import waves.site.Vm;

class VmTableTest {
  @Test
  void aCopyNeverChangesAndTheChangesLeadFromOneCopyToAnother() {
    var random = new Random(1);
    Fleet fleet = LedgerFixture.surveyed(LedgerFixture.SITE).ledger.fleet();
    List<String> names = new ArrayList<>();
    VmTable before = fleet.copyOfAll();
    for (int round = 0; round < 60; round++) {
      List<VmState> frozen = List.copyOf(before);
      for (int step = random.nextInt(400); step > 0; step--) {
        if (names.isEmpty() || random.nextInt(60) > round) {
          names.add(round + "-" + step);
          fleet.declare(
              new Vm(names.getLast(), "a1", 1, 1, "", "", "", 1, 0, null, null, List.of()),
              DeclaredVm.Source.AGENT);
        } else if (random.nextInt(4) == 0) {
          fleet.observe(
              names.get(random.nextInt(names.size())), row -> row.setSeen(!row.getSeen()));
        } else {
          fleet.remove(List.of(fleet.get(names.remove(random.nextInt(names.size())))));
        }
      }
      VmTable now = fleet.copyOfAll();
      Map<Long, VmState> followed = new TreeMap<>(Maps.uniqueIndex(frozen, VmState::id));
      now.changesFrom(
          before,
          (old, next) ->
              followed.compute(requireNonNull(old != null ? old : next).id(), (_, _) -> next));

      assertThat(List.copyOf(before)).isEqualTo(frozen);
      assertThat(List.copyOf(followed.values())).isEqualTo(List.copyOf(now)).hasSize(now.size());
      assertThat(now.stream().skip(LedgerFixture.SITE.vms().size()).toList())
          .isEqualTo(fleet.get(names));
      before = now;
    }
  }
}
