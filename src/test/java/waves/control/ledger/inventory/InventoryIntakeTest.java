package waves.control.ledger.inventory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerReplica;
import waves.control.ledger.LedgerSnapshots;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;

class InventoryIntakeTest {
  private static final Site SITE = Generator.generate(new Recipe(1_200, 1, Set.of())).site();

  private static Command survey(String id, Site site) {
    return Command.newBuilder().setId(id).setSurvey(Inventories.encode(site)).build();
  }

  private static Reply apply(Ledger ledger, Entry entry) {
    return requireNonNull(
        ledger.apply(entry.toBuilder().setVersion(Ledger.FORMAT_VERSION).build()).reply());
  }

  private static Entry abridged(Command command, Ledger ledger) {
    return requireNonNull(InventoryIntake.of(command)).abridge(command, ledger.fleet().files());
  }

  @Test
  void anEditIsSmallAndDoesWhatTheWholeFilesWould() {
    var random = new Random(1);
    var whole = new Ledger();
    var edited = new Ledger();
    List<Vm> vms = new ArrayList<>(SITE.vms());
    List<Flow> flows = new ArrayList<>(SITE.traffic());
    for (int round = 0; round < 8; round++) {
      vms.remove(random.nextInt(vms.size()));
      vms.add(vms.remove(random.nextInt(vms.size())).withLimits(0.5, 0.5));
      flows.set(
          random.nextInt(flows.size()), new Flow(vms.getFirst().name(), vms.getLast().name(), 1));
      Command command =
          survey("s" + round, SITE.withVms(List.copyOf(vms)).withTraffic(List.copyOf(flows)));
      Entry edit = abridged(command, edited);
      edited = LedgerSnapshots.restore(LedgerSnapshots.take(edited));
      apply(whole, Entry.newBuilder().setCommand(command).build());

      assertThat(apply(edited, edit).getResult()).isEqualTo(Reply.Result.ACCEPTED);
      assertThat(LedgerSnapshots.take(edited)).isEqualTo(LedgerSnapshots.take(whole));
      assertThat(edit.getSerializedSize() < 1_000).isEqualTo(round > 0);
    }
  }

  @Test
  void aFirstSurveyCostsTheDecidingThreadLittleMoreForALargerSite() {
    Site small = SITE.withVms(SITE.vms().subList(0, 12)).withTraffic(List.of());
    allocatedByFirstSurvey(SITE);
    allocatedByFirstSurvey(small);

    assertThat(allocatedByFirstSurvey(SITE))
        .as("the deciding thread's work, in bytes allocated")
        .isLessThan(2 * allocatedByFirstSurvey(small));
  }

  private static long allocatedByFirstSurvey(Site site) {
    var leader = new LedgerReplica();
    Command command = survey("first", site);
    Entry entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setCommand(command).build();
    InventoryIntake intake = requireNonNull(InventoryIntake.of(command));
    intake.compareWith(leader.committed().fleet().files());
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    leader.hold(entry, intake);
    Thread aside = Thread.ofPlatform().start(leader.lendDraft(entry, true));
    Uninterruptibles.joinUninterruptibly(aside);
    leader.store(leader.takeDraftBack());
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(leader.committed().fleet().all()).hasSameSizeAs(site.vms());
    return bytes;
  }

  @Test
  void anEditThatOtherFilesHaveOvertakenIsAskedForAgain() {
    var ledger = new Ledger();
    apply(ledger, abridged(survey("first", SITE), ledger));
    Command late = survey("late", SITE.withTraffic(List.of()));
    Entry overtaken = abridged(late, ledger);
    apply(ledger, abridged(survey("other", SITE.withVms(SITE.vms().reversed())), ledger));

    assertThat(apply(ledger, overtaken).getResult()).isEqualTo(Reply.Result.NOT_LEADER);
    assertThat(ledger.fleet().site().traffic()).isNotEmpty();
    assertThat(apply(ledger, abridged(late, ledger)).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }
}
