package waves.released.format3;

import java.util.List;
import java.util.stream.Stream;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Outcome;
import waves.released.site.Host;
import waves.released.site.Shell;
import waves.released.site.Vm;

/** What a new inventory means for the hosts that were declared off, and for their attempts. */
record OffHosts(Ledger ledger, MoveRecords moves, HostRecords hosts) {
  /**
   * The attempts that an inventory must leave room for. One that has ended, and waits only for
   * hosts that are off, may wait for ever.
   */
  static List<Attempt> underWay(Ledger ledger) {
    return ledger.attempts().all().stream()
        .filter(attempt -> !ledger.format().atLeast(Format.V3) || !isDormant(ledger, attempt))
        .toList();
  }

  private static boolean isDormant(Ledger ledger, Attempt attempt) {
    return !MoveRecords.undecided(attempt)
        && attempt.getOutcome() != Outcome.COMMITTED
        && Stream.of(attempt.getSource(), attempt.getDestination())
            .allMatch(host -> !Attempts.awaits(attempt, host) || ledger.agent(host).getOff());
  }

  /**
   * Follows a change of inventory. Returns what the operator should be told, or nothing.
   *
   * @param fromFiles it is the operator's word, and not made from the log's own
   */
  String follow(Fleet before, boolean fromFiles) {
    for (Attempt attempt : List.copyOf(ledger.attempts().all())) {
      if (isDormant(ledger, attempt)
          && !(isKept(attempt.getSource(), before) && isKept(attempt.getDestination(), before))) {
        moves.forget(attempt);
      }
    }
    if (!fromFiles || ledger.controls().off().isEmpty()) {
      return "";
    }
    List<Vm> rows =
        ledger.fleet().site().vms().stream().filter(vm -> isPutOnOffHost(vm, before)).toList();
    rows.forEach(vm -> hosts.listedOnOffHost(vm.name(), vm.host()));
    return rows.isEmpty()
        ? ""
        : "%s no longer counts as off, since these files list %s on it; if it is off, repeat `%s`"
            .formatted(
                rows.getFirst().host(),
                rows.getFirst().name(),
                Shell.command("waves resolve --host-off", rows.getFirst().host()));
  }

  private boolean isKept(String name, Fleet before) {
    return ledger.fleet().findHost(name) instanceof Host host
        && before.findHost(name) instanceof Host earlier
        && host.hall().equals(earlier.hall());
  }

  /** Files that go on listing a VM on a host that it has left say nothing of that host. */
  private boolean isPutOnOffHost(Vm row, Fleet before) {
    return ledger.agent(row.host()).getOff()
        && (ledger.fleet().get(row.name()).host().name().equals(row.host())
            || !(before.find(row.name()) instanceof Tracked known
                && known.listed().host().equals(row.host())));
  }
}
