package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.Timing;
import waves.control.proto.Command;
import waves.control.proto.IndexDisks;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.planner.SeedForecast;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.scheduler.api.DiskStatus;
import waves.site.CompressionPolicy;
import waves.site.OnDisk;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;

/** Nights in which half of each guest's memory is on its disk. A disk takes 15 s to index. */
final class ReferencesTest {
  private static final long DISK_BYTES = 20L << 30;
  private static final GuestMemory TEXT = new GuestMemory(0.4, 400 * MB, new OnDisk(0.5, 0.4));
  private static final GuestMemory MEDIA = new GuestMemory(1, 1500 * MB, new OnDisk(0.5, 1));

  /** The even guests hold text, and the odd ones media. */
  private static World hall(int vms, double storeMbS, UnaryOperator<Vm> change) {
    World world = Drill.ofLargeGuests(vms);
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    for (int i = 0; i < vms; i++) {
      memories.put("vm" + i, Steps.constant(i % 2 == 0 ? TEXT : MEDIA));
    }
    var disks = new VmDisks("store", DISK_BYTES, null);
    return world
        .withSite(
            world
                .site()
                .withVms(
                    world.site().vms().stream()
                        .map(vm -> change.apply(vm.withDisks(disks)))
                        .toList())
                .withStores(List.of(new Store("store", "b", List.of(), storeMbS * MB, ""))))
        .withMemories(memories);
  }

  private static World hall(int vms, double storeMbS) {
    return hall(vms, storeMbS, vm -> vm);
  }

  private static Drill prepared(World world, double spanS) {
    var drill = new Drill(world);
    drill.simulation.prepare(spanS, _ -> {});
    return drill;
  }

  private static DiskStatus.Indexes indexes(Drill drill) {
    return requireNonNull(drill.look(reader -> reader.snapshot().disks()).indexes());
  }

  private static double referredBytes(Drill drill, int parity) {
    return drill.events(Event.DiskRead.class).stream()
        .filter(read -> read.referred() && Integer.parseInt(read.vm().substring(2)) % 2 == parity)
        .mapToDouble(Event.DiskRead::bytes)
        .sum();
  }

  @Test
  void aPreparationHalvesRoundOne() {
    Summary plain = new Drill(hall(8, 20_000)).evacuate().finish();
    Drill drill = prepared(hall(8, 20_000), 40);
    assertThat(indexes(drill).indexed()).isEqualTo(8);
    Summary summary = drill.evacuate().finish();
    assertThat(plain.referredShare()).isZero();
    assertThat(summary.referredShare()).isBetween(0.48, 0.5);
    assertThat(summary.linkGb() / plain.linkGb()).isBetween(0.45, 0.55);
    assertThat(summary.prepareS()).isBetween(14.0, 25.0);
    assertThat(drill.schedule.toString()).contains("vm0,refer");
  }

  @Test
  void aLostIndexIsNoticedAndMadeAgainWithNoCommand() {
    Drill drill = prepared(hall(2, 20_000), 40);
    assertThat(drill.simulation.halls.indexed.remove("vm0")).isTrue();
    drill.pass(1000);
    assertThat(drill.simulation.halls.indexed).contains("vm0");
    assertThat(indexes(drill).indexed()).isEqualTo(2);
  }

  @Test
  void indexesAreMadeAgainOnlyIfThatIsAskedFor() {
    Drill drill = prepared(hall(2, 20_000), 40);
    int once = drill.events(Event.Indexed.class).size();
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(drill.pass(40).events(Event.Indexed.class)).hasSize(once);
    drill.ask(Command.newBuilder().setSetPreparing(true).setReindex(true));
    assertThat(drill.pass(40).events(Event.Indexed.class)).hasSize(2 * once);
    assertThat(indexes(drill).indexed()).isEqualTo(2);
  }

  @Test
  void seedingIndexesOnTheWay() {
    Drill drill = new Drill(hall(4, 0, vm -> vm.withStore(""))).evacuate();
    assertThat(drill.finish().referredShare()).isGreaterThan(0.45);
    assertThat(drill.events(Event.DiskRead.class)).allMatch(Event.DiskRead::referred);
  }

  @Test
  void aSlowStoreServesTheGuestsThatGainMostAndDelaysNone() {
    World world = hall(24, 1500);
    Drill drill = prepared(world, 500).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.prepareS()).isGreaterThan(24 * DISK_BYTES / (1500 * MB));
    assertThat(referredBytes(drill, 1)).isGreaterThan(3 * referredBytes(drill, 0));
    assertThat(summary.timeS()).isLessThan(0.8 * new Drill(world).evacuate().finish().timeS());
  }

  @Test
  void aStretchWithLittleOnDiskKeepsTheReadsForTheNext() {
    var scarce = new GuestMemory(0.4, 400 * MB, new OnDisk(0.02, 0.4));
    var steps = new Steps<>(TEXT, List.of(new Steps.Change<>(1, scarce)));
    List<Double> allowed = new ArrayList<>();
    Parts parts =
        Spoilt.agents(_ ->
            (method, args, passOn) -> {
              if (method.equals("refer") && args.getLast() instanceof Double rate && rate > 0) {
                allowed.add(rate);
              }
              return passOn.get();
            });
    var drill = new Drill(hall(1, 0).withMemories(Map.of("vm0", steps)), parts);
    drill.simulation.prepare(40, _ -> {});
    assertThat(drill.evacuate().finish().referredShare()).isBetween(0.01, 0.2);
    assertThat(allowed.getLast()).isGreaterThanOrEqualTo(allowed.getFirst());
  }

  @Test
  void aMoveBackWaitsForWhatTheFetchOfAnIndexHolds() {
    var fetchBytesPerS = new double[1];
    Parts parts =
        Spoilt.agents(_ ->
            (method, args, passOn) -> {
              if (method.equals("index")
                  && args.getFirst() instanceof IndexDisks order
                  && order.getFetch()) {
                fetchBytesPerS[0] = order.getBytesPerS();
              }
              return passOn.get();
            });
    var drill = new Drill(hall(2, 0, vm -> vm.name().equals("vm1") ? vm.on("b1") : vm), parts);
    drill.simulation.prepare(5, _ -> {});
    var budget = SetBudget.newBuilder().setLink("link").setBytesPerS(50 * MB);
    drill.ask(Command.newBuilder().setSetBudget(budget));
    var back = MoveVms.newBuilder().addVms("vm1").setBack(true);
    drill.until(() -> fetchBytesPerS[0] > 0).ask(Command.newBuilder().setMove(back));
    double most = 0;
    for (int i = 0; i < 200; i++) {
      var link = drill.pass(0.05).look(reader -> reader.snapshot().status()).links().getFirst();
      most = Math.max(most, link.migrationBytesPerS() + fetchBytesPerS[0]);
    }
    assertThat(most).isBetween(40.0 * MB, 50.0 * MB);
  }

  @Test
  void aGuestThatOptsOutIsNeverRead() {
    var never = new CompressionPolicy(false, null);
    Drill drill = prepared(hall(2, 0, vm -> vm.withCompression(never)), 40);
    assertThat(drill.evacuate().finish().moved()).isEqualTo(2);
    assertThat(drill.events(Event.DiskRead.class)).isEmpty();
  }

  @Test
  void aLeaderWithNoMajorityHasNoDiskRead() {
    Drill drill = prepared(hall(4, 200), 10);
    double cutAtS = drill.simulation.scene.nowS();
    List<Event.DiskRead> reads =
        drill
            .fault(Fault.Action.CUT_IN, Fault.Kind.LEADER, 20)
            .pass(Timing.LEASE_WAIT_S)
            .events(Event.DiskRead.class);
    assertThat(reads).as("the readings that have ended").anyMatch(read -> read.atS() > cutAtS);
  }

  @Test
  void indexesOutliveALeader() {
    Drill drill = prepared(hall(4, 2000), 20);
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 2).pass(80);
    assertThat(indexes(drill).indexed()).isEqualTo(4);
    int reads = drill.events(Event.DiskRead.class).size();
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 2).pass(30);
    assertThat(indexes(drill).indexed()).isEqualTo(4);
    assertThat(drill.events(Event.DiskRead.class)).hasSize(reads);
    drill.evacuate().pass(10).fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 2);
    assertThat(drill.finish().referredShare()).isGreaterThan(0.3);
  }

  @Test
  void aMoveWhoseIndexIsLostGetsTheRateForItsPages() {
    double plainS = new Drill(hall(2, 0)).evacuate().finish().timeS();
    Drill drill = prepared(hall(2, 0), 40);
    drill.simulation.halls.indexed.clear();
    assertThat(drill.evacuate().finish().timeS()).isLessThan(1.03 * plainS);
  }

  @Test
  void aSilentHostsIndexIsSaidToFail() {
    Drill drill = prepared(hall(2, 0), 3).fault(Fault.Action.KILL, "a0", 60).pass(40);
    assertThat(indexes(drill).failures())
        .singleElement()
        .satisfies(index -> assertThat(index.failure()).contains("a0 does not answer"));
    assertThat(indexes(drill.pass(200)).indexed()).isEqualTo(2);
  }

  @Test
  void aLostIndexIsNotCountedOnByASurveyAndIsMadeAgain() {
    World world = hall(2, 0);
    Drill drill = prepared(world, 40);
    drill.simulation.halls.indexed.clear();
    drill.simulation.prepare(40, _ -> {});
    assertThat(drill.simulation.halls.indexed).hasSize(2);
    drill.simulation.operator.ask(Command.newBuilder().setSetPreparing(false), _ -> {});
    drill.pass(2).simulation.halls.indexed.clear();
    assertThat(drill.survey(world.site()).referredShare()).isZero();
  }

  static Drill withAFailedIndex() {
    return prepared(hall(2, 0), 3).fault(Fault.Action.KILL, "a0", 400).pass(420);
  }

  @Test
  void askingAgainEndsTheRestAfterAFailure() {
    Drill drill = withAFailedIndex();
    assertThat(indexes(drill).failed()).isEqualTo(1);
    drill.simulation.prepare(40, _ -> {});
    assertThat(indexes(drill).indexed()).isEqualTo(2);
  }

  private static Assessment plan(World world, double preparedS) {
    return Assessment.of(
        SeedForecast.after(preparedS, Backlog.of(world.site(), 0), Map.of()), Map.of(), Map.of());
  }

  @Test
  void aPlanCountsOnlyOnAStatedShareThatWillHaveAnIndex() {
    var stated = new CompressionPolicy(true, null, 0.5, null);
    World world = hall(8, 20_000, vm -> vm.withCompression(stated));
    assertThat(plan(hall(8, 20_000), 3600).referredShare()).isZero();
    assertThat(plan(world, 0).referredShare()).isZero();
    assertThat(plan(world, 5).referredShare()).isZero();
    assertThat(plan(world, 3600).referredShare()).isEqualTo(0.5);
    assertThat(plan(world, 0).indexS()).isBetween(15.0, 35.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1500, 20_000})
  void aPlanFromMeasuredSharesIsKept(double storeMbS) {
    World world = hall(24, storeMbS);
    Drill drill = prepared(world, 500);
    Assessment plan = drill.survey(world.site());
    assertThat(drill.evacuate().finish().timeS())
        .isLessThan(requireNonNull(plan.timeS()) + plan.doubtS())
        .isCloseTo(plan.timeS(), withinPercentage(20));
  }

  @Test
  void theAuditFindsReadsPastALimitOrOverALink() {
    Drill drill = new Drill(hall(1, 100)).evacuate().pass(10);
    double nowS = drill.simulation.scene.nowS();
    drill.simulation.scene.record(
        new Event.DiskRead(nowS, nowS - 10, "vm0", "a0", "store", 2000 * MB, false));
    assertThat(String.join("; ", requireNonNull(drill.judge().findings().get("budget"))))
        .contains("from another hall", "200 MB/s were read from store store");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 5000192, 5001494})
  void everyPromiseHoldsUnderDrawnFaults(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.CACHED, seed, Policies.waves(Order.GRAPH)).run().failures())
        .isEmpty();
  }
}
