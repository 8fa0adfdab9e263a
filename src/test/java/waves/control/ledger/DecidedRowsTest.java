package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.control.ledger.LedgerFixture.SITE;

import com.google.protobuf.TextFormat;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowTable;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.control.proto.TableName;
import waves.control.proto.TableRows;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** The log holds the rows that the leader's rules decided, and replay only stores them. */
class DecidedRowsTest {
  private static final int STEPS = 600;

  /** {@code -Dreplay.seeds=N} runs more. */
  @Test
  void draftsAndStoredRowsAgreeWithTheRulesThroughFailoversRestartsAndFailedEntries() {
    Set<TableName> unchanged = EnumSet.allOf(TableName.class);
    LongStream.range(0, Long.getLong("replay.seeds", 30))
        .forEach(seed -> {
          for (Entry entry :
              randomLog(
                  seed,
                  entries ->
                      seed % 3 == 0
                          ? entries
                          : seed % 3 == 1 ? entries.withLandings() : entries.withDrains())) {
            entry.getDecision().getTablesList().forEach(rows -> unchanged.remove(rows.getTable()));
          }
        });
    assertThat(unchanged)
        .as("Have RandomEntries change a new table, so that it is seen to be in snapshots too.")
        .isSubsetOf(TableName.NO_TABLE, TableName.UNRECOGNIZED, TableName.RETIRED_IDS);
  }

  @Test
  void theyAgreeOnShutOffVmsToo() {
    LongStream.range(0, Long.getLong("replay.seeds", 10))
        .forEach(seed -> assertThat(randomLog(seed, RandomEntries::withShutOffVms)).isNotEmpty());
  }

  @Test
  void theSameWithTargetsAndDrainsThatPutTheirVmsBack() {
    LongStream.range(0, Long.getLong("replay.seeds", 10))
        .forEach(seed -> assertThat(randomLog(seed, RandomEntries::withTargets)).isNotEmpty());
  }

  private static List<Entry> randomLog(long seed, UnaryOperator<RandomEntries> kinds) {
    var cluster = new Cluster();
    var random = new Random(seed);
    RandomEntries entries = kinds.apply(new RandomEntries(seed, cluster.shadow));
    try {
      for (int step = 0; step < STEPS; step++) {
        int draw = random.nextInt(100);
        if (draw < 2) {
          cluster.failOver(random.nextInt(cluster.inLine.size() + 1));
        } else if (draw < 6) {
          cluster.restartFollower();
        } else if (draw < 8) {
          cluster.propose(failingMidway(entries.next()));
        } else if (draw < 30 && !cluster.aside.isEmpty()) {
          cluster.commitHeld();
        } else if (draw < 75 && !cluster.inLine.isEmpty()) {
          cluster.commit();
        } else {
          Entry next = entries.next();
          cluster.propose(next, next.hasCommand() && random.nextInt(3) == 0);
        }
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed, e);
    }
    return cluster.log;
  }

  /** Files with a VM on no host, on which the rules throw after they have changed other VMs. */
  private static Entry failingMidway(Entry like) {
    Entry.Builder entry = like.toBuilder();
    entry.getCommandBuilder().clear().setId("unsound").setSurvey(Inventories.encode(SITE));
    entry.getCommandBuilder().getSurveyBuilder().addVmsBuilder().setName("x").setHost("nowhere");
    return entry.build();
  }

  @Test
  void everyFieldOfTheLedgerIsATableOrSaysWhyItNeedNotBe() {
    for (Field field : LedgerContents.FIELDS) {
      boolean isTable = field.getType() == RowTable.class || field.getType() == Cell.class;
      boolean isFixed =
          Modifier.isFinal(field.getModifiers())
              && (isTable || LedgerContents.isPartOfLedger(field.getType()));
      assertThat(
              isFixed
                  || field.isAnnotationPresent(NotLogged.class)
                  || field.getDeclaringClass() == FleetIndex.class)
          .as(
              "No entry would carry %s to the followers. Make it a final RowTable or Cell, or mark"
                  + " it @NotLogged if it is an index or a cache.",
              LedgerContents.nameOf(field))
          .isTrue();
    }
  }

  /**
   * The rules of some other release: a cordon pauses all, and the first move of an entry is
   * refused.
   */
  private static LedgerRules.Decided otherRules(Ledger draft, Entry entry) {
    Entry.Builder meant = entry.toBuilder();
    if (entry.getCommand().hasCordon()) {
      meant.getCommandBuilder().setSetPaused(true);
    } else if (entry.getAdmit().getMovesCount() > 0) {
      meant.getAdmitBuilder().removeMoves(0);
    }
    return LedgerRules.decide(draft, meant.build(), null);
  }

  @Test
  void aLogThatOtherRulesWroteReplaysToTheStateThatItsLeaderHad() {
    int changedByTheRules = 0;
    for (int seed = 0; seed < 20; seed++) {
      var earlier = new LedgerReplica(new Ledger(), (draft, entry, _) -> otherRules(draft, entry));
      var today = new LedgerReplica();
      var rerun = new Ledger();
      var entries = new RandomEntries(seed, earlier.committed()).withDrains();
      for (int seq = 1; seq <= 200; seq++) {
        Entry body = entries.next().toBuilder().setSeq(seq).build();
        Entry logged = earlier.propose(body);
        if (LedgerReplica.isToHold(logged)) {
          earlier.hold(logged, null);
          today.hold(logged, null);
          logged = earlier.decideHeld(logged);
        }
        earlier.store(logged);
        today.store(logged);
        rerun.apply(body);
        LedgerContents.of(today.committed())
            .requireSameAs(LedgerContents.of(earlier.committed()), body::toString);
      }
      changedByTheRules +=
          LedgerSnapshots.take(rerun).equals(LedgerSnapshots.take(today.committed())) ? 0 : 1;
    }
    assertThat(changedByTheRules)
        .as("logs that today's rules would read otherwise")
        .isGreaterThan(15);
  }

  private static Entry entry(String text) {
    try {
      return TextFormat.parse(
          "version: %d epoch_ms: 1 %s".formatted(Ledger.FORMAT_VERSION, text), Entry.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static Entry evacuate(Site site) {
    Entry.Builder entry = entry("command { id: 'out' }").toBuilder();
    entry.getCommandBuilder().getEvacuateBuilder().setInventory(Inventories.encode(site));
    return entry.build();
  }

  private static Cluster evacuating(Site site) {
    var cluster = new Cluster();
    List.of("a1", "b1").forEach(host -> cluster.take(entry("joined { host: '" + host + "' }")));
    cluster.take(evacuate(site));
    return cluster;
  }

  @Test
  void aCommitOvertakesAnInventoryThatIsDecidedAfterItEvenAcrossASnapshot() {
    Cluster cluster = evacuating(SITE);
    cluster.take(entry("admit { moves { vm: 'lone' destination: 'b1' } }"));
    Entry.Builder survey = entry("command { id: 'files' }").toBuilder();
    List<Vm> vms = new ArrayList<>(SITE.vms());
    IntStream.range(0, 2_000).forEach(i -> vms.add(LedgerFixture.vm("new" + i, "a2", "", "")));
    survey.getCommandBuilder().setSurvey(Inventories.encode(SITE.withVms(vms)));

    cluster.propose(survey.build());
    cluster.propose(entry("commit { attempts { attempt: 1 } }"));
    cluster.commit();
    assertThat(cluster.follower.committed().fleet().get("lone").host().name()).isEqualTo("b1");
    cluster.commitHeld();
    cluster.restartFollower();
    assertThat(cluster.follower.committed().fleet().find("new0")).isNull();
    cluster.commit();

    assertThat(cluster.follower.committed().fleet().get("new0").due()).isTrue();
    assertThat(cluster.follower.snapshot().get().getHeldList()).isEmpty();
  }

  @Test
  void aHeldCommandDiesWithItsLeadership() {
    var cluster = new Cluster();
    cluster.propose(evacuate(SITE), true);
    cluster.commitHeld();
    cluster.failOver(0);
    cluster.take(entry("proof {}"));
    assertThat(cluster.follower.snapshot().get().getHeldList()).isEmpty();
    assertThat(cluster.follower.committed().hasInventory()).isFalse();
  }

  @Test
  void aDecisionWhosePredecessorTheLogHasLostIsIgnoredByAllAndTheLeaderGoesOn() {
    Cluster cluster = evacuating(SITE);
    cluster.propose(entry("admit { moves { vm: 'lone' destination: 'b1' } }"));
    cluster.propose(entry("commit { attempts { attempt: 1 } }"));
    cluster.inLine.remove();
    Entry orphan = cluster.inLine.remove();

    assertThat(cluster.leader.store(orphan).applied().faults()).hasSize(1);
    assertThat(cluster.follower.store(orphan).applied().faults()).hasSize(1);

    assertThat(cluster.take(entry("admit { moves { vm: 'lone' destination: 'b1' } }")).attempts())
        .hasSize(1);
  }

  @Test
  void rowsOfAnUnknownTableStopTheReplica() {
    Entry.Builder entry = entry("proof {}").toBuilder();
    entry.getDecisionBuilder().setNumber(1).addTables(TableRows.newBuilder().setTableValue(9999));
    assertThatThrownBy(() -> new LedgerReplica().store(entry.build()))
        .hasMessageContaining("upgrade this scheduler");
  }

  @Test
  void anUndoPutsTheOldestCommandsBackInTheirPlace() {
    var full = new Ledger();
    full.apply(evacuate(SITE));
    IntStream.range(0, 10_100)
        .forEach(i -> full.apply(entry("command { id: '" + i + "' set_paused: true }")));
    var cluster = new Cluster(LedgerSnapshots.take(full));
    cluster.propose(entry("command { id: 'kept' set_paused: false }"));
    cluster.propose(entry("command { id: 'lost' set_paused: true }"));

    cluster.failOver(1);

    assertThat(cluster.take(entry("command { id: '100' set_paused: true }")).reply())
        .extracting(Reply::getResult)
        .isEqualTo(Reply.Result.REFUSED);
  }

  @Test
  void aMoveLogsAsManyBytesHoweverManyHostsItsDrainNames() {
    assertThat(bytesOfAMoveWithSpareHosts(1_000)).isEqualTo(bytesOfAMoveWithSpareHosts(10));
  }

  private static int bytesOfAMoveWithSpareHosts(int spare) {
    String from = SITE.evacuation().from();
    List<Host> hosts = new ArrayList<>(SITE.hosts());
    IntStream.range(0, spare).forEach(i -> hosts.add(LedgerFixture.host("spare" + i, from)));
    Cluster cluster = evacuating(SITE.withHosts(hosts));
    cluster.take(
        entry(
            "command { drain { hall: '%s' to_halls: '%s' } }"
                .formatted(from, SITE.evacuation().to())));
    int before = cluster.log.size();
    cluster.take(entry("admit { moves { vm: 'lone' destination: 'b1' } }"));
    cluster.take(entry("commit { attempts { attempt: 1 } }"));
    assertThat(cluster.shadow.fleet().hostDrains().open().getFirst().getMoved()).isOne();
    return cluster.log.stream().skip(before).mapToInt(Entry::getSerializedSize).sum();
  }
}
