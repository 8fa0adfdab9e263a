package waves.control.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.SchedulerEffects;
import waves.control.Tuning;
import waves.control.Veto;
import waves.control.ledger.LedgerFixture;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.control.proto.SteerDrain;
import waves.control.proto.ToAgent;
import waves.planner.dispatch.WaveDispatcher;
import waves.site.Host;

/** A heavy command is decided on another thread, while the leader goes on with what it can. */
class DecisionQueueTest implements SchedulerEffects {
  private final SchedulerCore leader =
      new SchedulerCore(Tuning.forScale(1), WaveDispatcher::new, this);
  private final SchedulerCore follower =
      new SchedulerCore(Tuning.forScale(1), WaveDispatcher::new, this);
  private final Queue<Entry> uncommitted = new ArrayDeque<>();
  private final List<String> answered = new ArrayList<>();
  private Runnable work = () -> fail("nothing is decided aside");
  private Runnable then = work;
  private long term = 1;

  @BeforeEach
  void beginASurvey() {
    leader.becameLeader(term, 0);
    give(Command.newBuilder().setId("survey").setSurvey(Inventories.encode(LedgerFixture.SITE)));
    commitAll();
  }

  @Test
  void readsAreAnsweredMeanwhileFromWhatHasCommitted() {
    work.run();
    leader.read(view -> answered.add("read " + view.orElseThrow().ledger().hasInventory()), 0);
    leader.readRacks(_ -> answered.add("racks"), 0);
    commitAll();
    assertThat(answered).containsExactly("read false", "racks");

    then.run();
    commitAll();
    assertThat(answered).containsExactly("read false", "racks", "survey ACCEPTED");
    assertThat(follower.snapshot()).isEqualTo(leader.snapshot());
  }

  @Test
  void laterCommandsFollowIt() {
    Command.Builder cordon = Command.newBuilder().setId("cordon");
    cordon.getCordonBuilder().setHost("b1").setCordoned(true);
    give(cordon);
    leader.wake(0);
    commitAll();
    assertThat(answered).isEmpty();

    work.run();
    then.run();
    leader.wake(1);
    commitAll();
    assertThat(answered).containsExactly("survey ACCEPTED", "cordon ACCEPTED");
    assertThat(follower.snapshot()).isEqualTo(leader.snapshot());
  }

  @Test
  void pausingADrainOfManyHostsIsDecidedAsideToo() {
    decide();
    var halls = LedgerFixture.SITE.evacuation();
    List<Host> hosts = new ArrayList<>(LedgerFixture.SITE.hosts());
    IntStream.range(0, 40)
        .forEach(i -> hosts.add(new Host("spare" + i, halls.from(), "many", 1L << 36, 8, 1e9)));
    give(
        Command.newBuilder()
            .setId("more")
            .setSurvey(Inventories.encode(LedgerFixture.SITE.withHosts(hosts))));
    decide();
    give(
        Command.newBuilder()
            .setId("drain")
            .setDrain(
                AskDrain.newBuilder().setName("d").setHall(halls.from()).addToHalls(halls.to())));
    decide();
    assertThat(answered).hasSize(3).allMatch(answer -> answer.endsWith("ACCEPTED"));
    answered.clear();

    give(
        Command.newBuilder()
            .setId("pause")
            .setSteerDrain(SteerDrain.newBuilder().setName("d").setPause("why")));
    commitAll();
    assertThat(answered).isEmpty();
    decide();
    assertThat(answered).containsExactly("pause ACCEPTED");
  }

  private void decide() {
    work.run();
    then.run();
    commitAll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatIsDeposedMeanwhileUndoesItAndLogsNothing(boolean hasBegun) {
    if (hasBegun) {
      work.run();
    }
    leader.lostLeadership();
    leader.becameLeader(++term, 0);
    work.run();
    then.run();
    commitAll();

    assertThat(answered).containsExactly("survey " + Reply.Result.NOT_LEADER);
    assertThat(leader.ledger().hasInventory()).isFalse();

    beginASurvey();
    decide();
    assertThat(follower.ledger().fleet().all()).hasSameSizeAs(LedgerFixture.SITE.vms());
  }

  private void give(Command.Builder command) {
    leader.command(
        command.build(),
        Veto.NONE,
        reply -> answered.add(command.getId() + " " + reply.getResult()),
        0);
  }

  private void commitAll() {
    while (uncommitted.poll() instanceof Entry entry) {
      follower.applied(term, entry, 0);
      leader.applied(term, entry, 0);
    }
  }

  @Override
  public void decideAside(Runnable work, Runnable then) {
    this.work = work;
    this.then = then;
  }

  @Override
  public void submit(long term, Entry entry) {
    uncommitted.add(entry);
  }

  @Override
  public void send(String host, ToAgent message) {}

  @Override
  public void wakeAt(double atS) {}

  @Override
  public long epochMs() {
    return 1;
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {}

  @Override
  public void faulted(Throwable cause) {
    fail(cause);
  }
}
