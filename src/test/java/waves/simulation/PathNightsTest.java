package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.control.proto.SteerDrain;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.api.Outlook;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.GivenPath;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * Nights and drains over three halls whose paths share a link, and one hall that no path reaches.
 */
class PathNightsTest {
  private static final int HOSTS = 30;
  private static final int VMS_A_HOST = 6;
  private static final long VM_BYTES = 8L << 30;

  private static Link link(String from, String to, double gbps) {
    return new Link(from + "-" + to, from, to, gbps * GBPS, 0);
  }

  /** Migration may have 70 Gbps from a to b, as much from a to c, and 112 for both together. */
  private static Site site(String... occupied) {
    List<Host> hosts = new ArrayList<>();
    List<Vm> vms = new ArrayList<>();
    for (String hall : List.of("a", "b", "c", "d")) {
      for (int i = 0; i < HOSTS; i++) {
        hosts.add(new Host(hall + i, hall, "r" + i / 5, 128L << 30, 32, 25 * GBPS));
      }
    }
    for (String hall : occupied) {
      for (int i = 0; i < HOSTS * VMS_A_HOST; i++) {
        String group = i % 20 < 3 ? hall + "-group" + i / 20 : "";
        vms.add(
            new Vm(
                hall + "-vm" + i,
                hall + i % HOSTS,
                VM_BYTES,
                2,
                "",
                group,
                "",
                0.3,
                0.99,
                5 * Units.MB,
                null,
                List.of()));
      }
    }
    return new Site(
            List.of(
                link("a", "b", 40),
                link("a", "c", 40),
                link("a", "core", 80),
                link("core", "b", 60),
                link("core", "c", 60),
                link("core", "d", 60)),
            new Limits(0.7, 100 * GBPS, 10 * GBPS, 0.3, 0.99, 600, 4, false),
            new Evacuation("a", List.of("b", "c"), 3600.0, null),
            hosts,
            vms,
            List.of())
        .withPaths(
            List.of(
                new GivenPath("to-b", List.of("a-core", "core-b")),
                new GivenPath("to-c", List.of("a-core", "core-c")),
                new GivenPath("b-c", List.of("core-b", "core-c"))));
  }

  private static World failing(Site site, double atS, String... links) {
    World world = World.asGuessed(site);
    Map<String, Steps<LinkLoad>> loads = new HashMap<>(world.links());
    site.links().stream()
        .filter(link -> List.of(links).contains(link.name()))
        .forEach(link ->
            loads.put(
                link.name(),
                new Steps<>(
                    new LinkLoad(link.bytesPerS(), 0),
                    List.of(new Steps.Change<>(atS, new LinkLoad(0, 0))))));
    return new World(site, world.guests(), loads, world.traffic(), List.of());
  }

  private static Drill surveyed(Site site) {
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    return drill.pass(60);
  }

  /** Returns the time of the acknowledgement. */
  private static double drain(Drill drill, AskDrain.Builder drain) {
    assertThat(drill.ask(Command.newBuilder().setDrain(drain)).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
    return nowS(drill);
  }

  private static Outlook outlook(Drill drill) {
    List<Outlook> read = new ArrayList<>();
    SimulatedScheduler leader = Objects.requireNonNull(drill.simulation.log.leader());
    Objects.requireNonNull(leader.core())
        .read(
            view ->
                read.add(
                    Objects.requireNonNull(view.orElseThrow().dispatcher())
                        .outlook(leader.node.nowS())),
            leader.node.nowS());
    drill.until(() -> !read.isEmpty());
    return read.getFirst();
  }

  private static double nowS(Drill drill) {
    return drill.simulation.scene.nowS();
  }

  private static double emptiedS(Drill drill, Predicate<VmState> there) {
    return nowS(drill.until(() -> drill.ledger().fleet().all().stream().noneMatch(there)));
  }

  private static String hallOf(Drill drill, Vm vm) {
    return drill.ledger().fleet().get(vm.name()).host().hall();
  }

  private static double timeS(int vms, double gbps) {
    return vms * (double) VM_BYTES / (gbps * GBPS);
  }

  @Test
  void aHallIsEmptiedIntoTwoNearItsFloorAndTalkersLandTogether() {
    List<Flow> talk =
        IntStream.range(0, HOSTS * VMS_A_HOST)
            .filter(i -> i % 5 > 0)
            .mapToObj(i -> new Flow("a-vm" + (i - 1), "a-vm" + i, Units.MB))
            .toList();
    Site site = site("a").withTraffic(talk);
    Drill drill = new Drill(World.asGuessed(site)).evacuate();
    Summary summary = drill.finish();
    Assessment plan = Assessment.of(Backlog.of(site, 0), Map.of(), Map.of());

    assertThat(summary.moved()).isEqualTo(180);
    assertThat(plan.floorS()).isCloseTo(timeS(180, 112), withinPercentage(0.1));
    assertThat(summary.timeS())
        .isLessThan(1.08 * timeS(180, 112))
        .isCloseTo(plan.timeS(), withinPercentage(5));
    for (List<Vm> app : Lists.partition(site.vms(), 5)) {
      assertThat(app.stream().map(vm -> hallOf(drill, vm)).distinct()).hasSize(1);
    }
  }

  @Test
  void theFloorCountsWhatASmallHallLeavesToTheOther() {
    Site whole = site("a");
    Site site =
        whole.withHosts(
            whole.hosts().stream()
                .filter(host -> !host.hall().equals("c") || host.name().matches("c[01]"))
                .toList());
    double floorS = timeS(180 - (int) (256 * GIB / VM_BYTES), 70);
    assertThat(Assessment.of(Backlog.of(site, 0), Map.of(), Map.of()).floorS())
        .isCloseTo(floorS, withinPercentage(0.1));
    Summary summary = new Drill(World.asGuessed(site)).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(180);
    assertThat(summary.timeS()).isLessThan(1.08 * floorS);
  }

  @Test
  void bothHallsGoOnOverTheirOwnLinksWhenTheSharedOneFails() {
    Summary summary = new Drill(failing(site("a"), 20, "a-core")).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(180);
    assertThat(summary.timeS()).isLessThan(timeS(180, 56));
  }

  @Test
  void aHallThatIsCutOffLeavesItsShareToTheOther() {
    Summary summary = new Drill(failing(site("a"), 20, "a-c", "core-c")).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(180);
    assertThat(summary.timeS()).isLessThan(1.1 * timeS(180, 70));
  }

  @Test
  void twoHallsThatSwapTheirGuestsHaveAWholeBudgetEachWay() {
    Site site = site("a", "b").withEvacuation(Evacuation.NONE);
    Drill drill = surveyed(site);
    List<String> racks = List.of("r0", "r1", "r2");
    double askedS =
        drain(
            drill,
            AskDrain.newBuilder().setName("out").setHall("a").addAllRacks(racks).addToHalls("b"));
    drain(
        drill, AskDrain.newBuilder().setName("in").setHall("b").addAllRacks(racks).addToHalls("a"));

    long each = drill.ledger().fleet().all().stream().filter(vm -> vm.goal() != null).count() / 2;
    // Each direction keeps 2.5% more for the other's replies, in case the path reorders packets.
    assertThat(emptiedS(drill, vm -> vm.goal() != null) - askedS)
        .isLessThan(1.1 * timeS((int) each, 0.975 * 70));
    drill.finish();
  }

  @Test
  void aHigherPriorityTakesASharedLinkFromAnotherSourceAtOnce() {
    Drill drill =
        new Drill(
                World.asGuessed(
                    site("a", "c").withEvacuation(new Evacuation("a", "b", 3600.0, null))))
            .evacuate()
            .pass(20);
    double askedS =
        drain(
            drill,
            AskDrain.newBuilder()
                .addAllHosts(List.of("c3", "c4", "c5", "c6", "c7"))
                .addToHalls("b")
                .setPriority(1));
    assertThat(emptiedS(drill, vm -> vm.goal() != null && vm.drainsOnly()) - askedS)
        .isLessThan(2 + 1.08 * timeS(30, 42));
    drill.finish();
  }

  @Test
  void anUrgentDrainOfADestinationTakesItsPortFromTheNightAndUsesNoLink() {
    Site site = site("a", "b");
    Drill drill = new Drill(World.asGuessed(site)).evacuate().pass(20);
    double askedS = drain(drill, AskDrain.newBuilder().addHosts("b0").setPriority(1));
    assertThat(
            emptiedS(drill, vm -> vm.name().startsWith("b") && vm.host().name().equals("b0"))
                - askedS)
        .isLessThan(2 + timeS(8, 20));
    assertThat(drill.finish().timeS()).isLessThan(1.1 * timeS(180, 112));
    assertThat(drill.ledger().fleet().all()).noneMatch(vm -> vm.host().name().equals("b0"));
  }

  @Test
  void aRollingDrainRefillsTheHostsThatItHasGivenBack() {
    Site whole = site("a").withEvacuation(Evacuation.NONE);
    Site site =
        whole.withLinks(List.of()).withPaths(List.of()).withHosts(whole.hosts().subList(0, HOSTS));
    Drill drill = surveyed(site);
    drain(drill, AskDrain.newBuilder().setName("patch").setHall("a").setAtOnce(1));
    for (int i = 0; i < HOSTS; i++) {
      String host = Iterables.getOnlyElement(drill.ledger().controls().emptied());
      emptiedS(drill, vm -> vm.host().name().equals(host));
      drill.pass(3).ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone(host)));
    }
    // Only the first host's guests have no patched host to go to.
    assertThat(drill.ledger().attempts().lastId()).isEqualTo(180 + VMS_A_HOST);
    drill.finish();
  }

  @Test
  void aDrainRunsBeforeAScheduledNightAndEachHasItsOwnForecast() {
    var drill = new Drill(World.asGuessed(site("a")));
    Command.Builder night = drill.simulation.evacuation();
    night.getEvacuateBuilder().setStartEpochMs(Scene.EPOCH_MS + 200_000);
    drill.simulation.begin(night);
    drain(
        drill.pass(60),
        AskDrain.newBuilder().setName("first").setHall("a").addRacks("r1").addToHalls("b"));
    Outlook outlook = outlook(drill.pass(5));
    double lookedS = nowS(drill);

    double tookS =
        emptiedS(drill, vm -> vm.host().hall().equals("a") && vm.host().rack().equals("r1"))
            - lookedS;
    assertThat(outlook.remainingS("first")).isCloseTo(tookS, withinPercentage(25));
    assertThat(outlook.remainingS(Goal.EVACUATION)).isGreaterThan(timeS(150, 112));
    assertThat(drill.ledger().attempts().lastId()).isEqualTo(30);
    assertThat(drill.finish().moved()).isEqualTo(180);
  }

  @Test
  void aGuestGoesToTheHallThatIsNearEnoughForItsPauseLimit() {
    Site site = site("a");
    Site strict =
        site.withVms(
            site.vms().stream()
                .map(vm -> vm.name().endsWith("7") ? vm.withLimits(0.1, 0.99) : vm)
                .toList());
    Plan plan =
        Planner.plan(
            Backlog.of(strict, 0).apart(Map.of(new HallPair("a", "b"), 0.05)), Map.of(), Map.of());
    assertThat(plan.blocked()).isEmpty();
    assertThat(Maps.filterValues(plan.destinations(), host -> host.startsWith("b")).keySet())
        .isNotEmpty()
        .noneMatch(vm -> vm.endsWith("7"));
  }

  @Test
  void aHallWithNoPathGetsNothingAndBlocksWhatHasNoOther() {
    Backlog backlog =
        Backlog.of(site("a"), 0)
            .withGoals(
                Map.of(
                    "a-vm5", new Goal("d", "", 0),
                    "a-vm6", new Goal(List.of("d", "c"), "", 0, null, Goal.EVACUATION)));
    Plan plan = Planner.plan(backlog, Map.of(), Map.of());
    assertThat(plan.blocked())
        .singleElement()
        .extracting(Blocked::reason)
        .asString()
        .contains("no path leads from a to d");
    assertThat(plan.destinations().get("a-vm6")).startsWith("c");
  }
}
