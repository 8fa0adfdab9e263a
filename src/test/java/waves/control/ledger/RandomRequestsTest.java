package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Booking;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.DrainPause;
import waves.control.proto.Entry;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.SplitState;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Host;

/**
 * What holds of requests in any log, with every command and changing files. {@code
 * -Dreplay.seeds=N} runs more.
 */
class RandomRequestsTest {
  private static final int ENTRIES = 400;

  /** The time of the entry at hand. */
  private long epochMs;

  /** Looks at the ledger before an entry, and returns the check of what it then is. */
  private interface Watch {
    /** The check is given the entry's command if that was accepted, and else an empty one. */
    Consumer<Command> before(Ledger ledger);
  }

  private void replay(Supplier<Watch> watches) {
    long seeds = Long.getLong("replay.seeds", 300);
    // The logs with targets have negative seeds.
    for (long seed = -seeds / 3; seed < seeds; seed++) {

      var ledger = new Ledger();
      var entries = new RandomEntries(seed, ledger);
      entries =
          seed < 0
              ? entries.withTargets()
              : seed % 3 == 0 ? entries.withEverything() : entries.withLandings();
      Watch watch = watches.get();
      for (int i = 0; i < ENTRIES; i++) {
        Entry entry = seed % 2 == 0 ? withAnEmptyRack(entries.next()) : entries.next();
        epochMs = entry.getEpochMs();
        Consumer<Command> check = watch.before(ledger);

        Ledger.Applied applied = ledger.apply(entry);
        boolean accepted =
            applied.reply() instanceof Reply reply && reply.getResult() == Reply.Result.ACCEPTED;

        try {
          assertThat(applied.faults()).isEmpty();
          assertThat(Invariants.ofAll(ledger)).isEmpty();
          check.accept(accepted ? entry.getCommand() : Command.getDefaultInstance());
        } catch (AssertionError e) {

          throw new AssertionError("seed %d, entry %d: %s".formatted(seed, i, entry), e);
        }
      }
    }
  }

  @Test
  void theLogsHaveEveryCommandAccepted() {
    Set<Enum<?>> kinds = new HashSet<>();
    replay(() ->
        _ ->
            command ->
                kinds.addAll(
                    List.of(command.getBodyCase(), command.getSteerDrain().getChangeCase())));

    assertThat(kinds).contains(Command.BodyCase.values()).contains(SteerDrain.ChangeCase.values());
  }

  /** Few random nights get as far as a safe rack, unless the files leave one empty. */
  private static Entry withAnEmptyRack(Entry drawn) {
    if (InventoryIntake.inventoryOf(drawn.getCommand()).getVmsCount() == 0) {
      return drawn;
    }
    Entry.Builder entry = drawn.toBuilder();
    Command.Builder command = entry.getCommandBuilder();
    (command.hasSurvey()
            ? command.getSurveyBuilder()
            : command.getEvacuateBuilder().getInventoryBuilder())
        .getVmsBuilderList().stream()
            .filter(vm -> vm.getHost().equals("a2"))
            .forEach(vm -> vm.setHost("a1"));
    return entry.build();
  }

  @Test
  void onlyACommandThatAsksForItSendsAGuestToASafeRackOrAnEmptiedHost() {
    replay(SafePlaces::new);
  }

  /**
   * The hosts and racks that a read could have called safe, and that nothing has asked to fill
   * since.
   */
  private static final class SafePlaces implements Watch {
    private final Map<String, Host> hosts = new HashMap<>();
    private final Set<String> racks = new HashSet<>();
    private final Set<String> emptied = new HashSet<>();

    @Override
    public Consumer<Command> before(Ledger ledger) {
      Fleet fleet = ledger.fleet();
      var rule = new SafeRacks(ledger);
      for (Host host : fleet.racksToEmpty().values()) {
        if (rule.objectionInLog(HallRack.of(host)) == null) {
          hosts.put(host.name(), host);
          racks.add(host.rackKey());
        }
      }
      Set<String> out = Set.copyOf(fleet.hostDrains().out());
      emptied.addAll(Sets.intersection(RandomLogsTest.emptyHosts(ledger), out));
      long lastDrain = fleet.hostDrains().lastId();
      return command -> {
        for (Host host : List.copyOf(hosts.values())) {
          boolean givenBack =
              out.contains(host.name()) && !fleet.hostDrains().out().contains(host.name());
          if (givenBack
              || asksFor(host, command, fleet, lastDrain)
              || !fleet.files().hasHostIn(host.hall(), host.name())
              || hasGuest(fleet, host.name())) {
            hosts.remove(host.name());
            racks.remove(host.rackKey());
          }
        }
        racks.retainAll(fleet.racksToEmpty().values().stream().map(Host::rackKey).toList());
        fleet.racksToEmpty().values().stream()
            .filter(host -> hasGuest(fleet, host.name()))
            .forEach(host -> racks.remove(host.rackKey()));
        emptied.removeIf(host ->
            !fleet.hostDrains().out().contains(host)
                || hasGuest(fleet, host)
                || command.getCordon().getHost().equals(host));
        for (Host host : fleet.site().hosts()) {
          if (hosts.containsKey(host.name())
              || emptied.contains(host.name())
              || racks.contains(host.rackKey())) {
            assertThat(fleet.all())
                .filteredOn(vm -> mayBeSent(ledger, vm, host))
                .map(VmState::name)
                .as("the guests that may be sent to %s", host.name())
                .isEmpty();
          }
        }
      };
    }

    /**
     * Whether a move there is open, or could be admitted once there is room and its agents are
     * ready.
     */
    private static boolean mayBeSent(Ledger ledger, VmState vm, Host host) {
      return (Admissions.isWanted(ledger, vm, host, false) && Inbound.mayEnter(ledger, vm, host))
          || ledger.attempts().ofVm(vm.name()).stream()
              .anyMatch(
                  one -> AttemptEntries.undecided(one) && one.getDestination().equals(host.name()));
    }

    /** A tenant may boot one anywhere, and files may list one. */
    private static boolean hasGuest(Fleet fleet, String host) {
      return !fleet.residents(host).isEmpty();
    }

    private static boolean asksFor(Host host, Command command, Fleet fleet, long lastDrain) {
      long drain = fleet.hostDrains().lastId();
      return command.getMove().getBack()
          || (command.hasRebalance()
              && drain != lastDrain
              && command.getRebalance().getMovesList().stream()
                  .anyMatch(move -> fleet.files().hasHostIn(host.hall(), move.getToHost())))
          || (command.getSteerDrain().getSendBack()
              && fleet.hostDrains().find(NamedRequests.returnOf(command.getSteerDrain().getName()))
                  instanceof Request back
              && back.getToHallsList().contains(host.hall()))
          || command.getEvacuate().getBack()
          || (command.hasEvacuate() && fleet.files().toHalls().contains(host.hall()))
          || (command.hasExclude() && !command.getExclude().getExcluded())
          || (!command.getCordon().getCordoned()
              && fleet.findHost(command.getCordon().getHost()) instanceof Host opened
              && (opened.name().equals(host.name()) || opened.rackKey().equals(host.rackKey())))
          || (drain != lastDrain
              && NamedRequests.mayFill(fleet.hostDrains().get(drain), host.hall(), fleet.files()));
    }
  }

  @Test
  void noRequestEndsUnlessItIsMetOrACommandEndsIt() {
    replay(() ->
        ledger -> {
          Fleet fleet = ledger.fleet();
          VmTable vms = fleet.copyOfAll();
          List<Request> drains = fleet.hostDrains().open();
          List<Request> named = List.copyOf(fleet.hostDrains().all());
          String paused = fleet.evacuationPaused();
          return command -> {
            // A command may give a new request the name of one that has no host left, and no VM
            // that runs but those that it names.
            Set<Long> replaced =
                drains.stream()
                    .filter(old ->
                        !NamedRequests.hasHostsLeft(old) && !fleet.hostDrains().has(old.getId()))
                    .filter(old ->
                        fleet.hostDrains().find(old.getName()) != null
                            && (command.hasDrain() || command.hasMove() || command.hasRebalance()))
                    .map(Request::getId)
                    .collect(toSet());
            vms.stream()
                .filter(vm -> !mayEnd(command, vm, vms, named))
                .filter(
                    vm -> vm.present() || !replaced.contains(vm.request().getMove().getRequest()))
                .forEach(vm -> checkKept(vm, ledger, command));
            drains.stream()
                .filter(drain -> !replaced.contains(drain.getId()))
                .forEach(drain ->
                    checkKept(
                        drain, fleet.hostDrains().get(drain.getId()), command.getSteerDrain()));
            if (!paused.isEmpty() && !command.getSteerDrain().getResume()) {
              assertThat(fleet.evacuationPaused()).isNotEmpty();
            }
          };
        });
  }

  /** Whether the command speaks of the VM or its group. */
  private static boolean mayEnd(Command command, VmState vm, VmTable all, List<Request> named) {
    Cancel cancel = command.getCancel();
    return command.hasEvacuate()
        || cancel.getEverything()
        || cancel.getGroupsList().contains(vm.group())
        || all.stream()
            .filter(one ->
                one.id() == vm.id() || (!vm.group().isEmpty() && one.group().equals(vm.group())))
            .anyMatch(one ->
                cancel.getVmsList().contains(one.name())
                    || command.getMove().getVmsList().contains(one.name())
                    || named.stream()
                        .anyMatch(drain -> covers(command.getSteerDrain(), drain, one)));
  }

  /** Whether the command ends a return that has the VM, or returns a drain that has moved it. */
  private static boolean covers(SteerDrain steer, Request drain, VmState vm) {
    return steer.getEnd()
        && steer.getName().equals(drain.getName())
        && (vm.request().getMove().getRequest() == drain.getId()
            || (steer.getSendBack() && Journeys.of(vm, drain.getId()) != null));
  }

  private static void checkKept(VmState was, Ledger ledger, Command command) {
    Fleet fleet = ledger.fleet();
    VmState vm = fleet.find(was.name());

    if (was.request().hasMove()) {
      assertThat(was.move().hall())
          .as("the move back of %s", was.name())
          .isIn(requireNonNull(vm).host().hall(), vm.move().hall());
    }
    if (vm == null || !vm.present() || vm.excluded() || fleet.isSplit(vm.group())) {
      return;
    }
    if (was.due()
        && !was.evacuation().getCancelled()
        && was.askedHall().equals(fleet.files().fromHall())
        && !fleet.isReturning()) {
      assertThat(was.askedHall())
          .as("the hall of %s", vm.name())
          .isIn(vm.host().hall(), vm.goalHall(), vm.move().hall());
    }
    if (was.due()
        && !was.evacuation().getCancelled()
        && was.group().equals(vm.group())
        && fleet.files().isBeingEmptied(was.host().name())
        && fleet.files().isBeingEmptied(vm.host().name())
        && !command.getSteerDrain().getEnd()) {
      assertThat(vm.hasOpenRequest()).as("a request for %s", vm.name()).isTrue();
    }
    if (vm.hasMove()
        && !ledger.attempts().mayRevert(vm.name())
        && vm.heldBy() == null
        && vm.drains().isEmpty()) {
      assertThat(vm.goal()).as("the goal of %s", vm.name()).isNotNull();
    }
  }

  private void checkKept(Request was, Request drain, SteerDrain steer) {
    if (!steer.getResume()) {
      assertThat(drain.getPausesList())
          .map(DrainPause::getOwner)
          .containsAll(
              was.getPausesList().stream()
                  .filter(pause -> !drain.getBackList().contains(pause.getHost()))
                  .map(DrainPause::getOwner)
                  .filter(owner ->
                      owner != DrainPause.Owner.START || epochMs < was.getClock().getStartEpochMs())
                  .toList());
    }
    if (NamedRequests.hasHostsLeft(drain) || drain.getGivenUp() == 0) {
      assertThat(hostCount(drain))
          .as("the hosts of %s", drain)
          .isGreaterThanOrEqualTo(hostCount(was));
    }
  }

  private static int hostCount(Request drain) {
    return drain.getWaitingCount()
        + drain.getOutCount()
        + drain.getBackCount()
        + drain.getDroppedCount();
  }

  @Test
  void noUnusedBookingOutlastsItsGoal() {
    replay(() ->
        ledger ->
            _ -> {
              for (Booking booking : ledger.bookings().all()) {
                if (Bookings.isOpen(booking) && !BookingEntries.isInUse(ledger, booking)) {
                  assertThat(ledger.fleet().get(booking.getVm()).goal())
                      .as("the goal of %s", booking.getVm())
                      .isNotNull();
                }
              }
            });
  }

  @Test
  void everyGroupThatMovesHaveSplitCanRejoin() {
    replay(() ->
        ledger ->
            _ -> {
              Fleet fleet = ledger.fleet();
              for (SplitState split : fleet.splits()) {
                List<VmState> members =
                    fleet.get(fleet.members(split.getGroup())).stream()
                        .filter(VmState::inPlay)
                        .toList();
                // After a restore, a member may turn out to have crossed before its group was
                // excluded.
                if (fleet.groups().of(split.getGroup()).mustGoOn()
                    && !members.stream().allMatch(VmState::excluded)) {
                  assertThat(fleet.site().halls())
                      .as("a hall in which %s can be whole", split.getGroup())
                      .anyMatch(hall ->
                          members.stream()
                              .allMatch(vm ->
                                  vm.host().hall().equals(hall) || mayCross(ledger, vm, hall)));
                }
              }
            });
  }

  private static boolean mayCross(Ledger ledger, VmState vm, String hall) {
    return vm.goal() instanceof Goal goal
        && goal.halls().contains(hall)
        && !ledger.holds(vm, 0)
        && Admissions.window(ledger, vm.vm(), true).allowsCommit(0);
  }

  @Test
  void theMembersThatACommitNeedsAreThoseThatHaveItsGoal() {
    replay(() ->
        ledger ->
            _ -> {
              Fleet fleet = ledger.fleet();
              for (VmState vm : fleet.all()) {
                if (vm.goal() instanceof Goal goal
                    && !vm.staysInHall()
                    && !fleet.isSplit(vm.group())
                    && (vm.drainsOnly() || !fleet.hostDrains().beforeStart.get())) {
                  assertThat(fleet.get(fleet.members(vm.group())))
                      .filteredOn(mate ->
                          mate.goal() instanceof Goal own
                              && !mate.staysInHall()
                              && own.halls().contains(goal.hall()))
                      .map(VmState::name)
                      .as("those that go with %s", vm.name())
                      .isEqualTo(fleet.toCross(vm.group(), goal.hall()));
                }
              }
            });
  }
}
