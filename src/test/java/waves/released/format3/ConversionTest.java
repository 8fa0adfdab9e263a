package waves.released.format3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import waves.released.format5.Archive;
import waves.released.format5.Invariants;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.Snapshot;
import waves.released.site.Vm;

/** Converts the ledgers of the releases' own recordings, in every state that those pass through. */
class ConversionTest {
  private static final int EVERY = 3;

  @ParameterizedTest
  @EnumSource
  void theTablesSayWhatTheFormat3LedgerDid(Format format) throws IOException {
    eachState(
        format,
        (released, where) -> {
          Ledger old =
              Snapshots.restore(
                  Recast.as(released.snapshot(), waves.released.format3.proto.Snapshot.parser()));
          if (old.isBeforeFormat3()) {
            Upgrade.toFormat3(old);
          }
          var now = restore(released.converted(true));
          assertThat(Invariants.ofAll(now)).as(where).isEmpty();
          now.archive().records().forEach(Archive::open);
          assertThat(now.hasInventory()).isEqualTo(old.hasInventory());
          if (old.hasInventory()) {
            assertThat(now.fleet().all())
                .map(vm -> vm.name())
                .isEqualTo(old.fleet().all().stream().map(Tracked::name).toList());
            old.fleet()
                .all()
                .forEach(vm -> assertSame(old.fleet(), vm, now.fleet(), where + ", " + vm.name()));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaThatRestoredASnapshotGetsTheSameTables(Format format) throws IOException {
    eachState(
        format,
        (released, where) ->
            assertThat(new Format3Ledger(released.snapshot()).converted(true))
                .as(where)
                .isEqualTo(released.converted(true)));
  }

  @ParameterizedTest
  @CsvSource({"everything: true, false", "vms: 'db', false", "vms: 'web', true"})
  void anExcludedVmReturnsUnlessFormat2CancelledIt(String cancel, boolean returns)
      throws IOException {
    var released = new Format3Ledger();
    String inventory =
        """
        inventory {
          links { name: 'l' hall_a: 'a' hall_b: 'b' bytes_per_s: 1e9 }
          limits { migration_share: 1 max_downtime_s: 1 max_split_s: 600 vcpus_per_core: 4 }
          from_hall: 'a' to_hall: 'b' within_s: 600
          hosts { name: 'a1' hall: 'a' rack: 'r' memory_bytes: 8 cores: 8 }
          hosts { name: 'b1' hall: 'b' rack: 'r' memory_bytes: 8 cores: 8 }
          vms { name: 'web' host: 'a1' memory_bytes: 1 vcpus: 1 }
          vms { name: 'db' host: 'a1' memory_bytes: 1 vcpus: 1 }
        }\
        """;
    for (String text :
        List.of(
            "command { id: '1' evacuate { %s } }".formatted(inventory),
            "joined { host: 'a1' }",
            "joined { host: 'b1' }",
            "admit { moves { vm: 'web' destination: 'b1' } moves { vm: 'db' destination: 'b1' } }",
            "commit { attempts { attempt: 1 } }",
            "commit { attempts { attempt: 2 } }",
            "settle { host: 'b1' incarnation: 1 attempts { attempt: 1 } attempts { attempt: 2 } }",
            "settle { host: 'a1' incarnation: 1 attempts { attempt: 1 } attempts { attempt: 2 } }",
            "command { id: '2' exclude { vms: 'db' excluded: true } }",
            "command { id: '3' evacuate { back: true } }",
            "command { id: '4' cancel { %s } }".formatted(cancel))) {
      released.apply(TextFormat.parse("version: 2 epoch_ms: 1 " + text, Entry.class));
    }

    var now = waves.released.format5.Upgrade.of(restore(released.converted(true)));
    now.apply(
        TextFormat.parse(
            "version: 5 epoch_ms: 2 command { id: '5' exclude { vms: 'db' } }", Entry.class));

    assertThat(now.fleet().get("db").host().name()).isEqualTo("b1");
    assertThat(now.fleet().get("db").due()).isEqualTo(returns);
  }

  @Test
  void aVmThatALongCancelNamedLastStaysCancelled() throws IOException {
    anExcludedVmReturnsUnlessFormat2CancelledIt("vms: 'web' ".repeat(100) + "vms: 'db'", false);
  }

  private static waves.released.format5.Ledger restore(Snapshot converted) {
    return waves.released.format5.Snapshots.restore(converted);
  }

  private static void eachState(Format format, BiConsumer<Format3Ledger, String> check)
      throws IOException {
    List<List<Recording.Step>> logs = Recording.of(format).logs();
    for (int log = 0; log < logs.size(); log++) {
      var released = new Format3Ledger();
      int applied = 0;
      for (Recording.Step step : logs.get(log)) {
        released.apply(Recast.as(step.entry(), Entry.parser()));
        if (++applied % EVERY == 0 || applied % 100 == 0) {
          check.accept(released, "log %d after %d".formatted(log, applied));
        }
      }
    }
  }

  private static void assertSame(
      Fleet old, Tracked then, waves.released.format5.Fleet fleet, String where) {
    var now = fleet.get(then.name());
    // No link leads from a third hall, so a request now rests there.
    boolean due = then.due() && old.inPlay(then);
    assertThat(
            List.of(
                now.present(), now.missing(), now.excluded(), now.due(), now.home(), now.host()))
        .as(where)
        .isEqualTo(
            List.of(
                then.present(),
                then.missing(),
                then.state().getExcluded(),
                due,
                then.state().getHome(),
                then.host()));
    assertThat(fleet.isSplit(now.group())).as(where).isEqualTo(old.isSplit(then.group()));
    assertThat(withoutEmptiedHosts(now.vm())).as(where).isEqualTo(withoutEmptiedHosts(then.vm()));
    if (due) {
      assertThat(now.vm().rules().emptiedHosts())
          .as(where)
          .hasSameElementsAs(
              then.vm().rules().emptiedHosts().stream().filter(old::isBeingEmptied).toList());
    }
    if (old.isRetreating(then.group())
        && !old.isCrossing(then.group())
        && !fleet.mayRetreat(then.group())) {
      // A group that was found split no longer turns back towards a member that nobody has seen.
      assertThat(now.goal() == null ? null : now.goal().halls().getFirst())
          .as(where)
          .isEqualTo(due ? then.state().getGoalHall() : null);
    } else if (now.heldBy() == null) {
      // A group now waits for a member that is absent, and the released ledger let it go.
      Goal goal = old.inPlay(then) ? old.goal(then) : null;
      assertThat(
              now.goal() == null
                  ? null
                  : new Goal(
                      now.goal().halls().getFirst(), now.goal().home(), now.goal().priority()))
          .as(where)
          .isEqualTo(goal);
    }
  }

  private static Vm withoutEmptiedHosts(Vm vm) {
    return vm.withRules(vm.rules().withEmptiedHosts(List.of()));
  }
}
