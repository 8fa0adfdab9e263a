package waves.control.ledger;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudVm;
import waves.control.proto.Guest;
import waves.control.proto.Listing;

/**
 * The servers that a control plane has on a host where they do not run. Each has its disks there,
 * though no agent may list it: Nova undefines a server's domain whenever it starts that server, and
 * leaves it undefined if the start fails.
 */
record IdleServers(Ledger ledger) {
  List<String> on(String host) {
    return ledger.fleet().cloud().idleOn(host).stream()
        .filter(server -> counts(host, server))
        .map(CloudVm::getName)
        .toList();
  }

  boolean has(String host, String vm) {
    return ledger.fleet().cloud().vm(vm) instanceof CloudVm server
        && CloudRows.isIdle(server)
        && server.getHost().equals(host)
        && counts(host, server);
  }

  /** Those of whose storage the log has no word, by a row or by a definition. */
  Stream<String> neverDefined(String host) {
    AgentState agent = ledger.agent(host);
    if (agent.getIncarnation() == 0) {
      return Stream.of();
    }
    Set<String> known = new HashSet<>(agent.getShutOffList());
    agent.getStayingList().forEach(guest -> known.add(guest.getVm()));
    return on(host).stream()
        .filter(name -> !known.contains(name))
        .filter(name ->
            !(ledger.fleet().find(name) instanceof VmState vm
                && vm.present()
                && vm.observed().hasStorage()));
  }

  /** Whoever declares a host off gives up the guests that ran there. */
  private boolean counts(String host, CloudVm server) {
    return server.getStopped() || !ledger.agent(host).getOff();
  }

  /**
   * The servers that have gone from the listing while the control plane still has them on this
   * host. Each keeps the storage that it was last seen with.
   */
  List<Guest> undefined(String host, Listing listing) {
    Fleet fleet = ledger.fleet();
    if (fleet.cloud().isEmpty()) {
      return List.of();
    }
    Set<String> listed = new HashSet<>(listing.getShutOffList());
    listing.getGuestsList().forEach(guest -> listed.add(guest.getVm()));
    Map<String, Guest> gone = new TreeMap<>();
    ledger.agent(host).getStayingList().forEach(guest -> gone.put(guest.getVm(), guest));
    fleet.residents(host).stream()
        .filter(vm -> !listed.contains(vm) && ListingCheck.isAtRest(ledger, vm, host))
        .map(vm -> StorageCensus.ofRow(fleet.get(vm)))
        .filter(Guest::hasStorage)
        .forEach(guest -> gone.put(guest.getVm(), guest));
    return gone.values().stream()
        .filter(guest ->
            !listed.contains(guest.getVm())
                && fleet.cloud().vm(guest.getVm()) instanceof CloudVm server
                && server.getHost().equals(host))
        .toList();
  }

  /** Call it before the changes are applied, while the log still has each server's earlier host. */
  void follow(CloudChanges changes) {
    changes.getDeletedVmsList().forEach(vm -> follow(vm, CloudVm.getDefaultInstance()));
    changes.getVmsList().forEach(next -> follow(next.getName(), next));
  }

  /**
   * A decision to leave an undefined server ends when that is started, moved or deleted. Its
   * storage counts until it is moved or deleted. {@link DefinitionCensus} follows the defined ones.
   */
  private void follow(String vm, CloudVm next) {
    if (!(ledger.fleet().cloud().vm(vm) instanceof CloudVm before)) {
      return;
    }
    AgentState agent = ledger.agent(before.getHost());
    boolean stays = next.getHost().equals(before.getHost());
    if ((stays && CloudRows.isIdle(next)) || agent.getShutOffList().contains(vm)) {
      return;
    }
    AgentState changed =
        agent.toBuilder()
            .clearLeft()
            .addAllLeft(
                agent.getLeftList().stream().filter(one -> !one.getVm().equals(vm)).toList())
            .clearStaying()
            .addAllStaying(
                agent.getStayingList().stream()
                    .filter(one -> stays || !one.getVm().equals(vm))
                    .toList())
            .build();
    if (!changed.equals(agent)) {
      ledger.putAgent(changed);
      ledger.revise();
    }
  }
}
