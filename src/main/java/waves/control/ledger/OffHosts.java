package waves.control.ledger;

import java.util.List;
import java.util.stream.Stream;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.proto.Attempt;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Vm;

/** What a new inventory means for the hosts that were declared off, and for their attempts. */
record OffHosts(Ledger ledger, AttemptEntries moves, HostEntries hosts) {
  /**
   * The attempts that an inventory must leave room for. One that has ended, and waits only for
   * hosts that are off, may wait for ever.
   */
  static List<Attempt> underWay(Ledger ledger) {
    return ledger.attempts().all().stream().filter(attempt -> !isDormant(ledger, attempt)).toList();
  }

  /**
   * Whether only a ruling can say what becomes of something that outlasts the hosts' power: which
   * bar of a shut-off VM to lift, or which copy of a moved disk is the newest.
   */
  static boolean needsRuling(Attempt attempt) {
    return attempt.getDoubted() && (attempt.getShutOff() || attempt.hasDisks());
  }

  private static boolean isDormant(Ledger ledger, Attempt attempt) {
    return !Attempts.isLive(attempt)
        && !needsRuling(attempt)
        && Stream.of(attempt.getSource(), attempt.getDestination())
            .allMatch(host -> !Attempts.awaits(attempt, host) || ledger.agent(host).getOff());
  }

  /**
   * Follows a change of inventory. Returns what the operator should be told, or nothing.
   *
   * @param fromFiles it is the operator's word, and not made from the log's own
   */
  String follow(SiteIndex before, boolean fromFiles) {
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

  private boolean isKept(String name, SiteIndex before) {
    return before.findHost(name) instanceof Host was
        && ledger.fleet().files().hasHostIn(was.hall(), name);
  }

  /** Files that go on listing a VM on a host that it has left say nothing of that host. */
  private boolean isPutOnOffHost(Vm row, SiteIndex before) {
    return ledger.agent(row.host()).getOff()
        && (ledger.fleet().get(row.name()).host().name().equals(row.host())
            || !(before.row(row.name()) instanceof Vm known && known.host().equals(row.host())));
  }
}
