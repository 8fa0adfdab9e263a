package waves.released.format3;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import waves.released.format3.proto.VmState;
import waves.released.format5.proto.Action;
import waves.released.format5.proto.AgentState;
import waves.released.format5.proto.Allowance;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.DeclaredVm;
import waves.released.format5.proto.EventState;
import waves.released.format5.proto.Inventory;
import waves.released.format5.proto.Journey;
import waves.released.format5.proto.ObservedVm;
import waves.released.format5.proto.PastEvacuation;
import waves.released.format5.proto.Settings;
import waves.released.format5.proto.Snapshot;
import waves.released.format5.proto.SplitState;
import waves.released.format5.proto.Usage;
import waves.released.format5.proto.VmSpec;

/**
 * Turns a released snapshot into one of format 4. It goes by that snapshot alone, so a replica that
 * replayed the entries agrees with one that restored them.
 */
final class Conversion {
  private static final int VERSION = 4;

  private Conversion() {}

  static Snapshot of(waves.released.format3.proto.Snapshot stored, boolean beginsEvents) {
    Ledger old = Snapshots.restore(stored);
    if (old.isBeforeFormat3()) {
      Upgrade.toFormat3(old);
    }
    if (beginsEvents) {
      new EventRecords(old, lastEpochMs(old)).beginIfDue();
    }
    Snapshot.Builder out =
        ofAttempts(old)
            .addAllAllowances(Recast.all(old.attempts().allAllowances(), Allowance.parser()))
            .addAllActions(Recast.all(old.history().actions(), Action.parser()))
            .addAllUsage(Recast.all(old.history().usage(), Usage.parser()))
            .setEvents(
                Recast.as(
                    old.events().save().toBuilder().clearBegun().build(), EventState.parser()));
    old.archive().records().forEach(record -> out.addPast(past(record)));
    out.getObservedBuilder()
        .addAllAgents(Recast.all(old.agents(), AgentState.parser()))
        .putAllExcessBytes(old.excessBytes());
    out.getRequestedBuilder()
        .setSettings(
            Recast.as(Emptying.forget(old.settings().toBuilder()).build(), Settings.parser()));
    if (old.hasInventory()) {
      declare(old, out);
      observe(old.fleet(), out);
      new RequestConversion(old, out.getRequestedBuilder()).convert();
    }
    return out.build();
  }

  static Snapshot.Builder ofAttempts(Ledger old) {
    return Snapshot.newBuilder()
        .setVersion(VERSION)
        .addAllAttempts(Recast.all(old.attempts().all(), Attempt.parser()))
        .setLastAttempt(old.attempts().lastId());
  }

  /** Each VM's id is its place in the old fleet, from 1. */
  private static void declare(Ledger old, Snapshot.Builder out) {
    var table = out.getDeclaredBuilder();
    table
        .setInventory(Recast.as(old.fleet().inventory(), Inventory.parser()))
        .addAllWithdrawn(Recast.all(old.withdrawn().all(), VmSpec.parser()));
    for (Tracked vm : old.fleet().all()) {
      table.setLastVmId(table.getLastVmId() + 1);
      var row = DeclaredVm.newBuilder().setId(table.getLastVmId()).setName(vm.name());
      if (vm.state().hasFound()) {
        row.setRow(Recast.as(vm.state().getFound(), VmSpec.parser()))
            .setSource(
                vm.state().getNeverListed()
                    ? DeclaredVm.Source.AGENT
                    : DeclaredVm.Source.EARLIER_FILES);
      }
      table.addVms(row);
    }
  }

  private static void observe(Fleet fleet, Snapshot.Builder out) {
    var table = out.getObservedBuilder();
    Map<String, Long> awaitedUntil = new HashMap<>();
    for (var split : fleet.openSplits()) {
      table.addSplits(Recast.as(split.toBuilder().clearAwaited().build(), SplitState.parser()));
      split.getAwaitedList().forEach(vm -> awaitedUntil.put(vm, fleet.endsEpochMs(split)));
    }
    long id = 0;
    for (Tracked vm : fleet.all()) {
      VmState state = vm.state();
      table.addVms(
          ObservedVm.newBuilder()
              .setId(++id)
              .setHost(state.getHost())
              .setPresence(presence(vm))
              .setAwaitedUntilEpochMs(vm.present() ? 0 : awaitedUntil.getOrDefault(vm.name(), 0L))
              .setSeen(vm.seen())
              .setTried(state.getAttempts() > 0 || state.getTriedEarlier())
              .setUnlanded(state.getUnlanded())
              .setProgramOwed(state.getProgramOwed())
              .setProgramFailure(state.getProgramFailure())
              .setJourney(journey(state)));
    }
  }

  private static ObservedVm.Presence presence(Tracked vm) {
    if (vm.present()) {
      return ObservedVm.Presence.PRESENT;
    }
    return vm.missing() ? ObservedVm.Presence.UNKNOWN : ObservedVm.Presence.LOST;
  }

  private static Journey.Builder journey(VmState state) {
    Journey.Builder journey =
        Journey.newBuilder()
            .setHome(state.getHome())
            .setFirstHost(state.getFirstHost())
            .setLeftHost(state.getLeftHost())
            .setOwedHome(state.getOwedHome())
            .setTurnedUp(state.getTurnedUp())
            .setAttempts(state.getAttempts())
            .setStartedEpochMs(state.getStartedEpochMs())
            .setSwitchedEpochMs(state.getSwitchedEpochMs())
            .setSwitchedTo(state.getSwitchedEpochMs() == 0 ? "" : state.getHost())
            .setEarlierSwitchedEpochMs(state.getEarlierSwitchedEpochMs())
            .setLastFailure(state.getLastFailure())
            .setSentBytes(state.getSentBytes())
            .setWireBytes(state.getWireBytes())
            .setThrottleS(state.getThrottleS())
            .setPauseS(state.getPauseS())
            .setPauseUnknown(state.getPauseUnknown())
            .setCopyUndercounted(state.getCopyUndercounted());
    return state.hasFinalCopyS() ? journey.setFinalCopyS(state.getFinalCopyS()) : journey;
  }

  private static PastEvacuation.Builder past(waves.released.format3.proto.PastEvacuation record) {
    try {
      var stored = waves.released.format3.proto.Snapshot.parseFrom(record.getLedger());
      return PastEvacuation.newBuilder()
          .setNumber(record.getNumber())
          .setClosedEpochMs(record.getClosedEpochMs())
          .setLedger(of(stored, false).toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("evacuation " + record.getNumber() + " cannot be read", e);
    }
  }

  /** The latest time that the history of commands and of the links' use holds. */
  private static long lastEpochMs(Ledger old) {
    return LongStream.concat(
            old.history().actions().stream().mapToLong(action -> action.getReply().getEpochMs()),
            old.history().usage().stream().mapToLong(point -> point.getEpochMs()))
        .max()
        .orElse(0);
  }
}
