package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.host.HostEffects;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Guest;
import waves.control.proto.MoveVms;
import waves.control.proto.Outcome;
import waves.control.proto.SteerDrain;
import waves.control.proto.VlanNames;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.planner.work.Goal;
import waves.report.VmRow;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;

/** Every agent checks the guests that leave. A pass takes 0.1 s, and a failure 10 s. */
class CanariesTest implements Parts {
  private static final int VMS = 24;

  private record Check(double endsAtS, Runnable end) {}

  private final List<Check> running = new ArrayList<>();
  private final List<String> landed = new ArrayList<>();
  private final Map<String, Guest> definitions = new HashMap<>();

  /** If not, agents make only the check that needs no set-up. */
  private boolean verifies = true;

  private Drill drill = new Drill(Drill.hall(VMS), this);
  private IntPredicate cutOff = _ -> false;
  private Predicate<String> silent = _ -> false;
  private double nowS;

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    return Policies.waves(Order.GRAPH).dispatcher(cluster);
  }

  @Override
  public HostEffects agent(String name, HostEffects effects) {
    return Tap.on(
        HostEffects.class,
        effects,
        (method, args, passOn) -> {
          if (method.equals("settle")
              && args.getFirst() instanceof Attempt attempt
              && attempt.getSource().equals(name)
              && args.getLast() == Outcome.LANDED) {
            check(drill.simulation.halls.host(name), attempt, passOn);
            return true;
          }
          if (method.equals("list")
              && !definitions.isEmpty()
              && effects instanceof SimulatedHost host) {
            host.node.after(
                0.001,
                () ->
                    host.tell(agent ->
                        agent.listed(
                            host.hypervisor.list().stream()
                                .map(guest ->
                                    guest.toBuilder()
                                        .mergeFrom(
                                            definitions.getOrDefault(
                                                guest.getVm(), Guest.getDefaultInstance()))
                                        .build())
                                .toList(),
                            host.node.nowS())));
            return true;
          }
          if (method.equals("startSending")
              && args.getFirst() instanceof Attempt attempt
              && verifies == silent.test(attempt.getVm())) {
            running.add(
                new Check(
                    nowS,
                    () ->
                        drill
                            .simulation
                            .halls
                            .host(name)
                            .tell(agent -> {
                              if (verifies) {
                                agent.unprobed(attempt.getId());
                              } else {
                                agent.checkCanFail(attempt.getId());
                              }
                            })));
          }
          return method.equals("checksGuests") ? verifies : passOn.get();
        });
  }

  private void check(SimulatedHost source, Attempt attempt, Supplier<?> settle) {
    boolean answered = !silent.test(attempt.getVm());
    landed.add(attempt.getVm());
    boolean fails = answered && cutOff.test(landed.size() - 1);
    running.add(
        new Check(
            nowS + (fails ? 10 : 0.1),
            () -> {
              source.tell(agent ->
                  agent.checked(attempt.getId(), answered && !fails, fails ? "no answer" : ""));
              var _ = settle.get();
            }));
  }

  private void pass(double spanS) {
    for (double endS = nowS + spanS; nowS < endS; nowS += 0.1) {
      drill.pass(0.1);
      List<Check> due = running.stream().filter(check -> check.endsAtS <= nowS).toList();
      running.removeAll(due);
      due.forEach(check -> check.end.run());
    }
  }

  private Status status() {
    return drill.look(reader -> reader.snapshot().status());
  }

  @Test
  void guestsThatAreWellAllMove() {
    drill.evacuate();
    pass(200);

    assertThat(drill.finish().moved()).isEqualTo(VMS);
    assertThat(status().warnings()).isEmpty();
  }

  @Test
  void withNoSetUpAMissingNetworkCutsOffThreeOfTheGuestsThatCanBeChecked() {
    verifies = false;
    drill = new Drill(Drill.hall(VMS), this);
    cutOff = _ -> true;
    drill.evacuate();
    pass(200);

    assertThat(landed).hasSize(3);
    assertThat(drill.ledger().fleet().evacuationPaused()).contains("waves move --back");
  }

  @Test
  void withNoSetUpGuestsThatCannotBeCheckedAllMoveAndAreNamed() {
    verifies = false;
    silent = CanariesTest::isOdd;
    evacuateTwoNetworks();

    assertThat(landed).hasSize(VMS);
    assertThat(status().verdict().outcome()).isEqualTo(Verdict.Outcome.DONE);
    assertThat(status().verdict().caveatWords()).contains("12 VMs unchecked after moving");
    assertThat(drill.look(reader -> reader.snapshot().report()).vms())
        .hasSize(VMS)
        .allMatch(row -> row.reason().contains("unchecked") == isOdd(row.vm()));
  }

  /** Half of the guests are on each of two networks. */
  private void evacuateTwoNetworks() {
    evacuate(vm -> List.of("10.0.%d.%s".formatted(isOdd(vm) ? 1 : 0, vm.substring(2))));
  }

  private void evacuate(Function<String, List<String>> ips) {
    drill =
        new Drill(
            Drill.hall(
                VMS,
                vm ->
                    new Vm(
                        vm.name(),
                        vm.host(),
                        vm.memoryBytes(),
                        vm.vcpus(),
                        "",
                        "",
                        "",
                        0.3,
                        0.99,
                        20e6,
                        null,
                        ips.apply(vm.name()))),
            this);
    drill.evacuate();
    pass(200);
  }

  private static boolean isOdd(String vm) {
    return vm.matches(".*[13579]");
  }

  @Test
  void onlyTwoOfASilentNetworkGoUntilTheOperatorAcceptsThem() {
    silent = CanariesTest::isOdd;
    evacuateTwoNetworks();
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    pass(100);

    assertThat(landed).hasSize(VMS / 2 + 2);
    assertThat(status().vms().blocked()).isEqualTo(VMS / 2 - 2);
    assertThat(status().blocked())
        .allMatch(vm ->
            vm.coldMove() == null
                && vm.reason().contains("10.0.1.0/24")
                && "waves resume".equals(vm.fix()));
    assertThat(status().verdict().caveatWords()).contains("2 VMs unchecked after moving");

    drill.ask(Command.newBuilder().setSetPaused(false));
    pass(200);
    assertThat(landed).hasSize(VMS);
    assertThat(status().verdict().caveatWords()).contains("10 VMs unchecked after moving");
    List<VmRow> report = drill.look(reader -> reader.snapshot().report()).vms();
    assertThat(report)
        .hasSize(VMS)
        .allMatch(row -> row.reason().contains("unchecked") == isOdd(row.vm()));
  }

  @Test
  void silentGuestsWithNoAddressAreBoundedAndTheReasonSaysWhatIsUnknown() {
    silent = _ -> true;
    evacuate(_ -> List.of());
    assertThat(landed).hasSize(2);
    assertThat(status().blocked())
        .isNotEmpty()
        .allMatch(vm -> vm.reason().contains("its host cannot tell"));

    drill.ask(Command.newBuilder().setSetPaused(false));
    pass(200);
    assertThat(landed).hasSize(VMS);
  }

  /** Only the host of the one guest that answers has the trunk. */
  @Test
  @KnownBug(value = "missing-trunk-is-not-noticed", failsWith = "guests that are cut off")
  void aTrunkThatOnlySomeHostsHaveCutsOffThree() {
    silent = vm -> !vm.equals("vm0");
    evacuate(vm -> List.of("10.0.0." + vm.substring(2)));
    String trunked = drill.runs("vm0").getLast();
    assertThat(landed.stream().filter(vm -> !drill.runs(vm).getLast().equals(trunked)))
        .as("guests that are cut off")
        .hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void aMissingVlanOfManySubnetsCutsOffThree() {
    silent = CanariesTest::isOdd;
    cutOff = _ -> true;
    evacuate(vm -> List.of("10.0.%s.1".formatted(vm.substring(2))));
    assertThat(landed).hasSize(3);
  }

  @Test
  void definitionsTellWhichSilentGuestsOnePassSpeaksFor() {
    for (int i = 0; i < VMS; i++) {
      definitions.put(
          "vm" + i,
          Guest.newBuilder().setVlans(VlanNames.newBuilder().addNames("br" + i % 2)).build());
    }
    silent = vm -> !vm.equals("vm8");
    evacuate(vm -> silent.test(vm) ? List.of() : List.of("10.0.0.8"));
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    pass(100);

    assertThat(landed).hasSize(VMS / 2 + 2).filteredOn(CanariesTest::isOdd).hasSize(2);
    assertThat(status().blocked()).isNotEmpty().allMatch(vm -> vm.reason().contains("of br1 that"));
  }

  @Test
  void aSilentGuestCountsOnEachOfItsNetworks() {
    silent = _ -> true;
    evacuate(vm -> List.of("10.0.0." + vm.substring(2), "fd00:%s::1".formatted(vm.substring(2))));
    assertThat(landed).hasSize(2);
    assertThat(status().blocked()).allMatch(vm -> vm.reason().contains("of 10.0.0.0/24 that"));

    drill.ask(Command.newBuilder().setSetPaused(false));
    pass(200);
    assertThat(landed).hasSize(VMS);
  }

  @Test
  void oneGuestThatPassesFreesTheSilentOnesOfItsNetwork() {
    silent = vm -> isOdd(vm) && !vm.equals("vm9");
    evacuateTwoNetworks();

    assertThat(landed).hasSize(VMS);
  }

  @Test
  void silentGuestsCountAmongTheThreeThatAMissingNetworkCutsOff() {
    silent = vm -> isOdd(vm) && !vm.matches("vm[379]");
    cutOff = turn -> isOdd(landed.get(turn));
    evacuateTwoNetworks();

    assertThat(landed).filteredOn(CanariesTest::isOdd).hasSize(3);
  }

  @Test
  void aSurveyTellsOfGuestsWithNoAddressToProbe() {
    Site site = drill.evacuate().ledger().fleet().site();
    pass(1);

    assertThat(drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site))).getMessage())
        .contains("cannot check VMs with no `ips` in vms.csv: " + VMS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aFaultCutsOffThreeGuestsWheneverItBeginsAndThroughAFailover(int well) {
    cutOff = turn -> turn >= well;
    drill.evacuate();
    while (landed.size() <= well && nowS < 200) {
      pass(0.1);
    }
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    pass(200);

    assertThat(landed).hasSize(well + 3);
    assertThat(drill.ledger().fleet().evacuationPaused()).contains("waves move --back");
    assertThat(status().warnings()).filteredOn(words -> words.contains("no answer")).hasSize(3);

    cutOff = _ -> false;
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName(Goal.EVACUATION).setResume(true)));
    pass(200);
    assertThat(landed).hasSize(VMS);
    assertThat(status().warnings()).isEmpty();
  }

  @Test
  void aDrainIsPausedWithTheWayBack() {
    cutOff = _ -> true;
    Site site = drill.evacuate().ledger().fleet().site();
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName(Goal.EVACUATION).setEnd(true)));
    drill.ask(
        Command.newBuilder()
            .setDrain(
                AskDrain.newBuilder()
                    .setHall(site.evacuation().from())
                    .addAllToHalls(site.evacuation().targets())));
    pass(200);

    assertThat(landed).hasSize(3);
    assertThat(drill.ledger().attempts().all()).isEmpty();
    assertThat(drill.ledger().fleet().hostDrains().all().getFirst().getPaused())
        .contains("`waves drain --end %s && waves move --back ".formatted(site.evacuation().from()))
        .contains(landed);

    cutOff = _ -> false;
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName(site.evacuation().from()).setEnd(true)));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addAllVms(landed).setBack(true)));
    pass(200);
    assertThat(landed).hasSize(6);
    assertThat(site.vms())
        .allMatch(vm -> drill.ledger().fleet().residents(vm.host()).contains(vm.name()));
    assertThat(status().warnings()).isEmpty();
  }

  @Test
  void aFailureOrTwoHoldNothingUpButTheNightIsNotCalledDone() {
    cutOff = turn -> turn == 1 || turn == 5;
    drill.evacuate();
    pass(200);

    assertThat(landed).hasSize(VMS);
    assertThat(status().verdict().caveats())
        .anyMatch(caveat -> caveat.kind() == Verdict.Kind.FAILED_CHECKS && caveat.doubt());
  }
}
