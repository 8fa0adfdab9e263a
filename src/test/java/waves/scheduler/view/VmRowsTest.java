package waves.scheduler.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.control.leader.LeaderView.Hindrance;
import waves.control.leader.seeds.SeedFacts;
import waves.control.ledger.AskedVms;
import waves.control.ledger.Inbound;
import waves.control.ledger.Ledger;
import waves.control.ledger.PowerOff;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.planner.api.Waits;
import waves.planner.cost.Impediments;
import waves.planner.work.Controls;
import waves.planner.work.Obstacle;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.api.VmStatus.State;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Vm;

class VmRowsTest {
  private static final Host SOURCE = new Host("a-1", "a", "r", 0, 0, 0);
  private static final Host DESTINATION = new Host("b-1", "b", "r", 0, 0, 0);

  private final Map<String, OpenAttempt> flights = new HashMap<>();
  private final Map<String, Obstacle> blocked = new HashMap<>();
  private final Set<String> silent = new HashSet<>();
  private final List<HostFacts> listed = new ArrayList<>();
  private final VmRows rows =
      rows(Controls.NONE, new SilentHosts(silent, Map.of(), List::of, List.of()), Waits.NONE);

  @Test
  void aGuestThatNoBootWillStartIsToldWhereItsDefinitionIs() {
    Listing listing = Listing.newBuilder().addWithheld("db").build();
    listed.add(new HostFacts(SOURCE, AgentState.getDefaultInstance(), true, listing));
    VmState moved = vm("db", DESTINATION);
    assertThat(rows.row(moved).reason()).doesNotContain("autostart");
    assertThat(rows.row(vm("db", SOURCE)).reason()).contains("autostart stays off");
    ObservedVm state = moved.observed().toBuilder().setPresence(Presence.GONE).build();
    VmStatus gone = rows.row(AskedVms.of(moved.listed(), DESTINATION, state));
    assertThat(gone.reason()).contains("its definition on a-1 with autostart off");
    assertThat(gone.fix()).isEqualTo("virsh start --domain db");
  }

  @Test
  void whenTheLastOfSixIsStuckStatusSaysFiveOfSixAndWhy() {
    List<VmState> vms = new ArrayList<>(List.of(vm("stuck", SOURCE)));
    for (int i = 0; i < 5; i++) {
      vms.add(vm("vm-" + i, DESTINATION));
    }
    blocked.put("stuck", new Obstacle("it writes too fast", "waves limits stuck"));
    var tally = new VmIndex().tally(VmTable.of(vms), rows);
    assertThat(tally.counts())
        .isEqualTo(new Status.Counts(6, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    assertThat(tally.blocked).extracting(VmStatus::reason).containsExactly("It writes too fast.");
    assertThat(tally.blocked).extracting(VmStatus::fix).containsExactly("waves limits stuck");
  }

  @Test
  void aSilentAgentHoldsUpItsVmsTheirGroupsAndThoseBoundForItAndNoCommandIsOffered() {
    var other = new Host("a-2", "a", "r", 0, 0, 0);
    List<VmState> vms =
        List.of(
            vm("own", SOURCE, "g"), vm("mate", other, "g"), vm("bound", other), vm("free", other));
    var silence =
        new SilentHosts(Set.of("a-1", "b-1"), Map.of("bound", "b-1"), () -> vms, List.of());
    var tally = new VmIndex().tally(VmTable.of(vms), rows(Controls.NONE, silence, Waits.NONE));
    assertThat(tally.counts().unheard()).isEqualTo(3);
    assertThat(tally.waiting())
        .allMatch(some -> some.fix() == null)
        .extracting(Status.Waiting::reason)
        .containsExactly(
            "The agent of a-1 does not answer. Start it.",
            "The agent of a-1, which holds part of the same group, does not answer. Start it.",
            "The agent of b-1, the only destination with room, does not answer. Start it.",
            VmRows.QUEUED.text());
  }

  @Test
  void aCopyThatStandsStillNamesThePauseOrTheSilentMateThatHoldsIt() {
    fly("vm", Outcome.UNDECIDED, Step.COPYING, Step.COPYING, 0);
    VmState vm = vm("vm", SOURCE, "g");
    assertThat(rows.row(vm).reason()).contains("its share of the links");

    var paused = new Controls(true, 0, 0, Map.of(), Set.of(), Set.of());
    VmStatus row = rows(paused, rows.silent(), Waits.NONE).row(vm);
    assertThat(row.state()).isEqualTo(State.MOVING);
    assertThat(row.fix()).isEqualTo("waves resume");

    VmState mate = vm("mate", new Host("a-2", "a", "r", 0, 0, 0), "g");
    var silence = new SilentHosts(Set.of("a-2"), Map.of(), () -> List.of(vm, mate), List.of());
    row =
        rows(
                Controls.NONE,
                silence,
                new Waits(Map.of("vm", "it waits for its group"), null, _ -> 1))
            .row(vm);
    assertThat(row.reason()).startsWith("The agent of a-2, which holds part of the same group");
  }

  @Test
  void aParkedCopyThatTheDispatcherBlocksIsBlockedAndKeepsItsCopy() {
    fly("vm", Outcome.UNDECIDED, Step.COPYING, Step.COPYING, 0);
    blocked.put("vm", new Obstacle("it writes too fast", "waves limits vm"));
    VmStatus row = rows.row(vm("vm", SOURCE));
    assertThat(row.state()).isEqualTo(State.BLOCKED);
    assertThat(row.fix()).isEqualTo("waves limits vm");
    assertThat(row.copy()).isNotNull();
  }

  @Test
  void aSourceThatNeverCleansUpLeavesTheVmMovedAtItsDestination() {
    fly("vm", Outcome.LANDED, Step.READY, Step.DONE, 0);
    silent.add("a-1");
    VmStatus row = rows.row(vm("vm", DESTINATION));
    assertThat(row.state()).isEqualTo(State.MOVED);
    assertThat(row.host()).isEqualTo("b-1");
  }

  @Test
  void onlyGuestsPastTheirPauseLimitAreRaisedTheLongestFirst() {
    fly("brief", Outcome.UNDECIDED, Step.STOPPED, Step.COPYING, 0.05);
    fly("unheard", Outcome.COMMITTED, Step.READY, Step.COPYING, 4);
    fly("lost", Outcome.COMMITTED, Step.READY, Step.IN_DOUBT, 9);
    silent.add("b-1");
    var tally =
        new VmIndex()
            .tally(
                VmTable.of(
                    List.of(
                        vm("brief", SOURCE), vm("unheard", DESTINATION), vm("lost", DESTINATION))),
                rows);
    assertThat(tally.counts().moved()).isZero();
    assertThat(tally.stopped())
        .extracting(VmStatus::fix)
        .containsExactly("waves resolve lost", "waves resolve --host-off b-1");
  }

  @Test
  void anAbortedGuestIsStoppedUntilItsSourceSaysOtherwise() {
    fly("vm", Outcome.ABORTED, Step.READY, Step.DONE, 2);
    assertThat(rows.state(vm("vm", SOURCE))).isEqualTo(State.STOPPED);
    fly("vm", Outcome.ABORTED, Step.DONE, Step.DONE, 0);
    assertThat(rows.state(vm("vm", SOURCE))).isEqualTo(State.WAITING);
  }

  @Test
  void aSuggestedCommandKeepsANameAsText() {
    assertThat(Shell.command("waves move", "it's $(x)")).isEqualTo("waves move 'it'\\''s $(x)'");
    assertThat(Shell.command("waves move", "--back")).isEqualTo("waves move -- '--back'");
  }

  @Test
  void anIndexKeptAcrossChangesAgreesWithAFreshCount() {
    var random = new Random(1);
    var index = new VmIndex();
    var evacuation = new Evacuation(SOURCE.hall(), DESTINATION.hall(), 1.0, null);
    var site =
        new Site(
            List.of(),
            Limits.usual(1),
            evacuation,
            List.of(SOURCE, DESTINATION),
            List.of(),
            List.of());
    var hosts = new ArrayList<>(List.of(facts(SOURCE, random), facts(DESTINATION, random)));
    List<VmState> vms = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      String name = "vm-" + random.nextInt(30);
      switch (random.nextInt(7)) {
        case 0 -> fly(name, Outcome.forNumber(random.nextInt(5)), Step.COPYING, Step.COPYING, 0);
        case 1 -> flights.remove(name);
        case 2 ->
            blocked.compute(name, (_, was) -> was == null ? new Obstacle("no room", null) : null);
        case 3 -> vms.removeIf(vm -> vm.name().equals(name));
        case 4 -> Collections.shuffle(vms, random);
        default -> {
          vms.removeIf(vm -> vm.name().equals(name));
          vms.add(
              random.nextInt(vms.size() + 1),
              vm(name, random.nextBoolean() ? SOURCE : DESTINATION));
        }
      }
      var fresh = new VmCounts(rows);
      VmTable.of(vms).forEach(fresh::count);
      VmCounts kept = index.tally(VmTable.of(vms), rows);
      assertThat(kept.counts()).isEqualTo(fresh.counts());
      assertThat(kept.waiting()).isEqualTo(fresh.waiting());
      assertThat(kept.bytesLeft).isEqualTo(fresh.bytesLeft);
      assertThat(kept.blocked).isEqualTo(fresh.blocked);
      int changed = random.nextInt(2);
      if (random.nextInt(4) == 0) {
        var listed = new ArrayList<>(site.hosts());
        Host was = listed.get(changed);
        String hall = random.nextBoolean() ? "a" : "b";
        listed.set(changed, new Host(was.name(), hall, "r" + random.nextInt(2), 0, step, 0));
        site = site.withHosts(listed);
      }
      hosts.set(changed, facts(site.hosts().get(changed), random));
      Set<String> inMove = random.nextBoolean() ? Set.of() : Set.of(SOURCE.name());
      Set<String> cordoned = random.nextBoolean() ? Set.of() : Set.of(DESTINATION.name());
      var inbound =
          new Inbound(
              random.nextBoolean() ? null : vm("back", DESTINATION),
              random.nextBoolean() ? Map.of() : Map.of(SOURCE.name(), "g"),
              "",
              Set.of(),
              Map.of());
      var rule = new PowerOff("a", inMove, inbound, cordoned, Set.of(), Set.of(), false);
      HostRows.Sheet sheet = index.hosts(site, VmTable.of(vms), hosts, Map.of(), rule);
      assertThat(sheet)
          .isEqualTo(new VmIndex().hosts(site, VmTable.of(vms), hosts, Map.of(), rule));
      assertThat(sheet.hosts().getFirst().vms())
          .isEqualTo(vms.stream().filter(vm -> vm.host().equals(SOURCE)).count());
    }
  }

  private VmRows rows(Controls controls, SilentHosts silence, Waits waits) {
    return new VmRows(
        0,
        "a",
        controls,
        flights,
        blocked,
        Map.of(),
        Map.of(),
        List.of(),
        Map.of(),
        silence,
        new Withheld(listed),
        Impediments.NONE,
        waits,
        Map.of(),
        Map.of(),
        new SeedRows(SeedFacts.of(new Ledger()), List.of()),
        "");
  }

  private static HostFacts facts(Host host, Random random) {
    Listing listing = random.nextInt(4) == 0 ? null : Listing.getDefaultInstance();
    return new HostFacts(host, AgentState.getDefaultInstance(), random.nextBoolean(), listing);
  }

  private void fly(String vm, Outcome outcome, Step source, Step destination, double stoppedForS) {
    var attempt =
        Attempt.newBuilder()
            .setVm(vm)
            .setSource("a-1")
            .setDestination("b-1")
            .setOutcome(outcome)
            .build();
    var copy = new VmStatus.Copy(1, "a-1", "b-1", 2, 0, 0, 0, 0, 0, 0, 0, stoppedForS);
    flights.put(
        vm,
        new OpenAttempt(attempt, source, destination, false, false, false, copy, Hindrance.NONE));
  }

  private static VmState vm(String name, Host host) {
    return vm(name, host, "");
  }

  private static VmState vm(String name, Host host, String group) {
    var vm = new Vm(name, host.name(), 1, 1, "", group, "", 0.3, 0, null, null, List.of());
    var state = ObservedVm.newBuilder();
    state.getJourneyBuilder().setSwitchedEpochMs(host.equals(SOURCE) ? 0 : 1);
    return AskedVms.of(vm, host, state.build());
  }
}
