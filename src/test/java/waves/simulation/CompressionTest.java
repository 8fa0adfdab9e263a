package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.MB;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.PromiseVerdict;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.host.HostEffects;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Journey;
import waves.control.proto.ToScheduler;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusReader;
import waves.site.CompressionPolicy;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;

/** The protocol and the world under the baseline policy, which compresses all that it may. */
class CompressionTest {
  private static final double MEMORY_BYTES = 4L << 30;
  private static final GuestMemory TEXT = new GuestMemory(0.25, 500 * MB);
  private static final Parts BASELINE = Policies.fixed(4, Order.GRAPH);

  @Test
  void theLinksCarryWhatCompressionLeavesAndTheStreamLimitCountsMemory() {
    var drill = new Drill(hall(1, TEXT), BASELINE).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.linkGb()).isCloseTo(0.25 * summary.sentGb(), withinPercentage(3));
    assertThat(copyBytesPerS(drill)).isCloseTo(1250 * MB, withinPercentage(3));
    assertThat(drill.schedule.toString()).contains("vm0,compress");
    Journey logged = drill.ledger().fleet().get("vm0").journey();
    assertThat(logged.getWireBytes()).isCloseTo(summary.linkGb() * 1e9, withinPercentage(3));
  }

  @Test
  void aSourcesStreamsShareItsCoresAndThatDoesNotMakeItSlow() {
    World world = withCores(hall(2, TEXT, vm -> vm.on("a0")), "a", 1);
    var drill = new Drill(world, BASELINE).evacuate().pass(15);
    Status status = drill.look(StatusReader::snapshot).status();
    assertThat(status.hosts().slow()).isEmpty();
    assertThat(status.memoryBytesPerS()).isCloseTo(500 * MB, withinPercentage(5));
    assertThat(status.links().getFirst().carriedBytesPerS())
        .isCloseTo(125 * MB, withinPercentage(5));
    drill.finish();
    assertThat(copyBytesPerS(drill)).isCloseTo(250 * MB, withinPercentage(5));
  }

  @Test
  void aDestinationsCoreDecompressesFourTimesAsMuch() {
    var drill = new Drill(withCores(hall(1, TEXT), "b", 0.25), BASELINE).evacuate();
    drill.finish();
    assertThat(copyBytesPerS(drill)).isCloseTo(500 * MB, withinPercentage(5));
  }

  @Test
  void nothingIsCompressedWhereTheVmTheSiteOrAHostRulesItOut() {
    World world = hall(1, TEXT);
    for (World each :
        List.of(
            hall(1, TEXT, CompressionTest::forbidding),
            world.withSite(withoutCompression(world.site())),
            withCores(world, "a", 0),
            withCores(world, "b", 0))) {
      assertRaw(new Drill(each, BASELINE));
    }
  }

  @Test
  void filesThatForbidItEndItInMidCopy() {
    World world = hall(1, TEXT);
    var drill = new Drill(world, BASELINE).evacuate().untilSeen(Event.Sending.class).pass(1);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(withoutCompression(world.site()))));
    drill.finish();
    assertThat(drill.schedule.toString())
        .containsSubsequence("vm0,compress", "vm0,raw", "vm0,pause");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void anAgentThatDoesNotKnowCompressionGetsRawStreams(String hall) {
    Tap older =
        (_, args, passOn) -> {
          args.replaceAll(arg -> arg instanceof ToScheduler sent ? asOlderAgent(sent) : arg);
          return passOn.get();
        };
    assertRaw(
        new Drill(
            hall(1, TEXT),
            baseline(host ->
                effects ->
                    host.startsWith(hall) ? Tap.on(HostEffects.class, effects, older) : effects)));
  }

  @Test
  void theAuditCatchesAnAgentThatCompressesAgainstTheFiles() {
    Parts disobedient =
        baseline(_ ->
            effects ->
                Tap.on(
                    HostEffects.class,
                    effects,
                    (method, args, passOn) -> {
                      if (method.equals("startSending")) {
                        effects.compress((Attempt) args.getFirst(), true);
                      }
                      return passOn.get();
                    }));
    World world = hall(3, TEXT);
    for (World each :
        List.of(
            hall(3, TEXT, vm -> vm.name().equals("vm1") ? forbidding(vm) : vm),
            world.withSite(withoutCompression(world.site())))) {
      assertThat(new Drill(each, disobedient).evacuate().judge().promises())
          .containsEntry("tenants", PromiseVerdict.BROKEN);
    }
  }

  @Test
  void aPauseStaysWithinItsLimitWheneverTheMemoryStopsCompressing() {
    World busy = Drill.writing(Drill.hall(1), 150, "vm0");
    var calm = new Drill(compressing(busy, Steps.constant(TEXT)), BASELINE).evacuate();
    double stopS = calm.untilSeen(Event.Stopped.class).simulation.scene.nightS();
    for (double beforeS : List.of(2.0, 0.5, 0.2, 0.05, 0.0, -0.02)) {
      var change = new Steps.Change<>(stopS - beforeS, GuestMemory.INCOMPRESSIBLE);
      Summary summary =
          new Drill(compressing(busy, new Steps<>(TEXT, List.of(change))), BASELINE)
              .evacuate()
              .finish();
      assertThat(summary.moved()).isEqualTo(1);
      assertThat(summary.longPauses()).isZero();
    }
  }

  private static void assertRaw(Drill drill) {
    Summary summary = drill.evacuate().finish();
    assertThat(summary.linkGb()).isGreaterThanOrEqualTo(summary.sentGb());
    assertThat(summary.sentGb()).isGreaterThan(MEMORY_BYTES / 1e9);
    assertThat(drill.schedule.toString()).doesNotContain("compress");
  }

  /** Of the first guest to finish. */
  private static double copyBytesPerS(Drill drill) {
    Event.Sent sent = drill.events(Event.Sent.class).getFirst();
    return sent.bytes() / (sent.atS() - drill.events(Event.Sending.class).getFirst().atS());
  }

  private static ToScheduler asOlderAgent(ToScheduler message) {
    ToScheduler.Builder changed = message.toBuilder();
    for (int i = 0; i < message.getReport().getAttemptsCount(); i++) {
      changed.getReportBuilder().getAttemptsBuilder(i).clearCanCompress();
    }
    return changed.build();
  }

  private static Parts baseline(Function<String, UnaryOperator<HostEffects>> agents) {
    return new Parts() {
      @Override
      public Dispatcher dispatcher(ClusterView cluster) {
        return BASELINE.dispatcher(cluster);
      }

      @Override
      public HostEffects agent(String host, HostEffects effects) {
        return agents.apply(host).apply(effects);
      }
    };
  }

  private static World hall(int vms, GuestMemory memory) {
    return hall(vms, memory, UnaryOperator.identity());
  }

  private static World hall(int vms, GuestMemory memory, UnaryOperator<Vm> change) {
    return compressing(Drill.hall(vms, change), Steps.constant(memory));
  }

  private static World compressing(World world, Steps<GuestMemory> memory) {
    return world
        .withSite(world.site().withStaging())
        .withMemories(Maps.toMap(world.guests().keySet(), _ -> memory));
  }

  private static World withCores(World world, String hall, double cores) {
    Site site = world.site();
    return world.withSite(
        site.withHosts(
            site.hosts().stream()
                .map(host -> host.hall().equals(hall) ? host.withMigrationCores(cores) : host)
                .toList()));
  }

  private static Vm forbidding(Vm vm) {
    return vm.withCompression(new CompressionPolicy(false, null));
  }

  private static Site withoutCompression(Site site) {
    return site.withLimits(site.limits().withCompression(false));
  }
}
