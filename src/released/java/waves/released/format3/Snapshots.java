package waves.released.format3;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import waves.released.format3.proto.Snapshot;
import waves.released.format3.proto.VmState;
import waves.released.site.Vm;

/** A whole ledger as one message, and back. */
final class Snapshots {
  private Snapshots() {}

  /** Cheap, since it shares the ledger's immutable parts. */
  public static Snapshot take(Ledger ledger) {
    Snapshot.Builder out =
        Snapshot.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .addAllAgents(ledger.agents())
            .addAllAttempts(ledger.attempts().all())
            .setLastAttempt(ledger.attempts().lastId())
            .addAllAllowances(ledger.attempts().allAllowances())
            .setSettings(ledger.settings())
            .addAllActions(ledger.history().actions())
            .addAllUsage(ledger.history().usage())
            .addAllPast(ledger.archive().records())
            .setBeforeFormat3(ledger.isBeforeFormat3())
            .putAllExcessBytes(ledger.excessBytes())
            .addAllWithdrawn(ledger.withdrawn().all())
            .setEvents(ledger.events().save());
    if (ledger.hasInventory()) {
      Fleet fleet = ledger.fleet();
      out.setInventory(fleet.inventory())
          .addAllSplits(fleet.splits())
          .addAllSuspendedSplits(fleet.suspendedSplits());
      fleet.all().forEach(tracked -> out.addVms(tracked.state()));
    }
    return out.build();
  }

  public static Ledger restore(Snapshot in) {
    Format format = Format.of(in.getVersion(), "snapshot");
    Ledger ledger = new Ledger();
    in.getAgentsList().forEach(ledger::putAgent);
    in.getAttemptsList().forEach(ledger.attempts()::put);
    ledger.attempts().setLastId(in.getLastAttempt());
    in.getAllowancesList().forEach(ledger.attempts()::allow);
    ledger.changeSettings(settings -> settings.mergeFrom(in.getSettings()));
    in.getActionsList().forEach(ledger.history()::add);
    in.getUsageList().forEach(ledger.history()::add);
    ledger.events().restore(in.getEvents());
    in.getPastList().forEach(ledger.archive()::add);
    in.getExcessBytesMap().forEach(ledger::setExcessBytes);
    in.getWithdrawnList().forEach(ledger.withdrawn()::add);
    if (in.hasInventory()) {
      Fleet fleet = new Fleet(in.getInventory());
      Map<String, Vm> listed = new HashMap<>();
      fleet.site().vms().forEach(vm -> listed.put(vm.name(), vm));
      for (VmState state : in.getVmsList()) {
        Vm vm = state.hasFound() ? Inventories.decode(state.getFound()) : listed.get(state.getVm());
        fleet.add(Objects.requireNonNull(vm, state.getVm()), state);
      }
      in.getSplitsList().forEach(fleet::putSplit);
      in.getSuspendedSplitsList().forEach(fleet::suspend);
      ledger.setFleet(fleet);
    }
    ledger.setBeforeFormat3(in.getBeforeFormat3() || !format.atLeast(Format.V3));
    if (!format.atLeast(Format.V2)) {
      ledger.completeFormat1();
      Repairs.keepVmsOfAttempts(ledger);
    }
    return ledger;
  }
}
