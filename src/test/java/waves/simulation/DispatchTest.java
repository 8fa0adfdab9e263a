package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.site.Flow;
import waves.site.Site;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.Steps.Change;
import waves.world.World;
import waves.world.WorldReader;

/** What the dispatcher does with busy guests, on scripted nights. */
class DispatchTest {
  private static World with(World world, String vm, Steps<GuestLoad> load) {
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(world.guests());
    guests.put(vm, load);
    return new World(world.site(), guests, world.links(), world.traffic(), world.faults());
  }

  private static GuestLoad load(double megabytesPerS, double hotGib) {
    return new GuestLoad(megabytesPerS * MB, Math.round(hotGib * GIB));
  }

  @Test
  void theLinkStaysFullToTheEndAndPausesAreShort() {
    Summary summary = new Drill(Drill.hall(100)).evacuate().finish();
    assertThat(summary.ratio()).isLessThan(requireNonNull(summary.bytesRatio()) + 0.02);
    assertThat(summary.peakMoves()).isLessThanOrEqualTo(6);
    assertThat(summary.longestPauseMs()).isLessThan(50);
  }

  /** The longest pause is the group's. Its ready members once had only what held them. */
  @Test
  void aGroupOnANarrowLinkHasAShortPause() throws IOException {
    World world = World.asGuessed(WorldReader.read(Path.of("examples/qemu")).site());
    assertThat(new Drill(world).evacuate().finish().longestPauseMs()).isLessThan(50);
  }

  @Test
  void onlyAGuestThatWouldNotConvergeIsThrottled() {
    World world = Drill.writing(Drill.writing(Drill.hall(4), 1000, "vm0"), 1600, "vm1");
    Drill drill = new Drill(world).evacuate();
    assertThat(drill.finish().aborts()).isZero();
    assertThat(drill.events(Event.Throttled.class))
        .extracting(Event.Throttled::vm)
        .containsOnly("vm1");
  }

  /** The first once hovered just above a short final copy for ever, with its mates parked. */
  @ParameterizedTest
  @CsvSource({"1415, 0.81", "1300, 0.07", "1150, 4", "0, 1"})
  void aGroupEndsPromptlyWhateverOneMemberWrites(double megabytesPerS, double hotGib) {
    World world =
        with(Drill.hall(8, Drill::inGroup), "vm3", Steps.constant(load(megabytesPerS, hotGib)));
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(8);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.timeS()).isLessThan(60);
  }

  /** It takes 1.75 if members are parked in round two, or lose their rate as they catch up. */
  @Test
  void aGroupThatWritesNearlyAllThatTheLinkCarriesResendsNoMoreThanItMust() {
    World world = Drill.hall(30, Drill::inGroup);
    for (int i = 0; i < 30; i++) {
      world = with(world, "vm" + i, Steps.constant(load(100, 1)));
    }
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.aborts()).isZero();
    assertThat(summary.bytesRatio()).isLessThan(1.725);
    assertThat(summary.throttleS()).isZero();
  }

  @Test
  void aLargeGroupOfUnlikeWritersCommitsAtItsFirstAttempt() {
    World world = Drill.hall(48, Drill::inGroup);
    for (int i = 0; i < 48; i++) {
      world = with(world, "vm" + i, Steps.constant(load(5 * Math.pow(1.13, i), 0.3 + i % 4)));
    }
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(48);
    assertThat(summary.aborts()).isZero();
  }

  @Test
  void aGuestThatSpeedsUpInItsMoveIsCorrectedWithoutStartingOver() {
    var load = new Steps<>(load(20, 4), List.of(new Change<>(2, load(1500, 4))));
    Summary summary = new Drill(with(Drill.hall(1), "vm0", load)).evacuate().finish();
    assertThat(summary.aborts()).isZero();
    assertThat(summary.bytesRatio()).isLessThan(6);
  }

  /** It sends 1.37 if the spell is noticed only after round two. */
  @Test
  void aBusySpellThatBeginsInRoundOneIsThrottledFromRoundTwo() {
    var load = new Steps<>(load(20, 16), List.of(new Change<>(12, load(1500, 16))));
    World world = with(Drill.hall(1, vm -> vm.withMemory(48L << 30)), "vm0", load);
    assertThat(new Drill(world).evacuate().finish().bytesRatio()).isLessThan(1.35);
  }

  @Test
  void aGuestThatMayNotBeThrottledIsBlockedUntilItCalms() {
    var load = new Steps<>(load(1600, 4), List.of(new Change<>(200, load(20, 4))));
    Drill drill = new Drill(with(Drill.hall(3, vm -> vm.withLimits(0.3, 0)), "vm0", load));
    Event.StatusRead read = drill.evacuate().pass(100).status().getFirst();
    assertThat(read.standing()).isEqualTo(Event.Standing.BLOCKED);
    assertThat(read.reason()).contains("waves limits --max-throttle-pct");
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(3);
    assertThat(summary.timeS()).isLessThan(230);
  }

  @Test
  void aGuestThatABusySpellWouldBlockDoesNotLeaveItsMoveToTheEnd() {
    World world = Drill.hall(300, vm -> vm.withLimits(0.3, 0));
    Drill plain = new Drill(world).evacuate();
    double plainS = plain.finish().timeS();
    String last = plain.events(Event.Sending.class).getLast().vm();
    var spells =
        List.of(
            new Change<>(100, load(1600, 4)),
            new Change<>(160, load(20, 4)),
            new Change<>(plainS - 15, load(1600, 4)),
            new Change<>(plainS + 100, load(20, 4)));
    Drill drill = new Drill(with(world, last, new Steps<>(load(20, 4), spells))).evacuate();
    assertThat(drill.finish().timeS()).isLessThan(1.005 * plainS);
  }

  @Test
  void aGroupThatTakesLongerThanASpellToCrossWaitsForNone() {
    World world = Drill.hall(300, vm -> vm.name().matches("vm1[0-3].") ? Drill.inGroup(vm) : vm);
    Site site = world.site();
    List<Flow> chain =
        IntStream.range(1, 300).mapToObj(i -> new Flow("vm" + (i - 1), "vm" + i, 1000)).toList();
    world =
        World.asGuessed(
            new Site(
                site.links(), site.limits(), site.evacuation(), site.hosts(), site.vms(), chain));
    var spell = List.of(new Change<>(40, load(900, 4)), new Change<>(300, load(20, 4)));
    Drill drill = new Drill(with(world, "vm120", new Steps<>(load(20, 4), spell))).evacuate();
    drill.finish();
    assertThat(drill.events(Event.Running.class))
        .filteredOn(event -> event.vm().equals("vm120") && event.host().startsWith("b"))
        .singleElement()
        .matches(event -> event.atS() < 300);
  }

  @Test
  void aGuestInABusySpellWaitsForItsEndWhileOthersMove() {
    World world = Drill.hall(300);
    Drill plain = new Drill(world).evacuate();
    double plainS = plain.finish().timeS();
    String middle = plain.events(Event.Sending.class).get(150).vm();
    var spell = List.of(new Change<>(100, load(1500, 4)), new Change<>(280, load(20, 4)));
    Drill drill = new Drill(with(world, middle, new Steps<>(load(20, 4), spell))).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.throttleS()).isZero();
    assertThat(summary.timeS()).isLessThan(1.005 * plainS);
  }

  @Test
  void filesMayDropTheHostOfAGuestThatWaitsForAQuietSpellWhileThePlanIsOld() {
    World world = Drill.hall(300);
    Drill plain = new Drill(world).evacuate();
    plain.finish();
    Event.Sending middle = plain.events(Event.Sending.class).get(150);
    var spell = List.of(new Change<>(100, load(1500, 4)));
    var plansHang = new AtomicBoolean();
    Parts parts =
        Spoilt.schedulers(_ ->
            (method, _, passOn) ->
                method.equals("background") && plansHang.get() ? null : passOn.get());
    Drill drill =
        new Drill(with(world, middle.vm(), new Steps<>(load(20, 4), spell)), parts)
            .evacuate()
            .pass(250);

    plansHang.set(true);
    drill.simulation.halls.host(middle.host()).shutDown(middle.vm());
    Site site = world.site();
    Site without =
        site.withHosts(
                site.hosts().stream().filter(host -> !host.name().equals(middle.host())).toList())
            .withVms(site.vms().stream().filter(vm -> !vm.name().equals(middle.vm())).toList());
    drill.pass(1).ask(Command.newBuilder().setSurvey(Inventories.encode(without)));

    assertThat(drill.pass(300).ledger().fleet().vmsLeft()).isZero();
  }
}
