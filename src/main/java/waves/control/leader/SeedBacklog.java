package waves.control.leader;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.ledger.Admissions;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Inbound;
import waves.control.ledger.Ledger;
import waves.control.ledger.SeedRoom;
import waves.control.ledger.VmState;
import waves.control.proto.DiskCopy;
import waves.control.proto.DiskFolder;
import waves.control.proto.Listing;
import waves.control.proto.Transfer;
import waves.planner.Backlog;
import waves.planner.DiskMove;
import waves.planner.Goal;
import waves.planner.Impediments;
import waves.site.Host;

/** The work from which seeds are placed: the ledger's, with what the hosts say of their folders. */
final class SeedBacklog {
  private SeedBacklog() {}

  /**
   * Copies what it needs now. The {@code unplaced} VMs are free of the seeds that they have, and
   * keep off the hosts that they {@code failedOn}.
   */
  static Supplier<Backlog> of(
      Ledger ledger,
      AgentRegistry registry,
      Set<String> unplaced,
      Map<String, Set<String>> failedOn,
      long epochMs) {
    SetMultimap<String, String> folders = HashMultimap.create();
    Map<String, Double> spaceBytes = new HashMap<>();
    for (Host host : ledger.fleet().site().hosts()) {
      if (registry.reachable(host.name())
          && registry.session(host.name()).listing instanceof Listing listing) {
        for (DiskFolder folder : listing.getDiskFoldersList()) {
          folders.put(host.name(), folder.getStore());
          if (folder.getStore().isEmpty()) {
            spaceBytes.put(
                host.name(),
                (double) folder.getFreeBytes()
                    + (double) SeedRoom.filledBytes(ledger, host.name()));
          }
        }
      }
    }
    Impediments known = registry.impediments.current();
    Map<String, Impediments.Refusal> refusals = new HashMap<>(known.refusals());
    Map<String, Impediments.Refusal> byStore = new HashMap<>();
    for (String vm : unplaced) {
      if (ledger.transfers().seedOf(vm) instanceof Transfer seed
          && !registry.mayTake(vm, seed.getDestination())) {
        Set<String> barred =
            ledger.fleet().site().hosts().stream()
                .map(Host::name)
                .filter(host -> !registry.mayTake(vm, host))
                .collect(ImmutableSet.toImmutableSet());
        refusals.merge(
            vm,
            new Impediments.Refusal("no failed try of this VM", barred),
            Impediments.Refusal::and);
      }
      if (ledger.fleet().find(vm) instanceof VmState member
          && ledger.fleet().isSplit(member.group())) {
        Set<String> closed =
            ledger.fleet().site().hosts().stream()
                .filter(host ->
                    !Inbound.mayEnter(ledger, member, host)
                        || Admissions.broken(ledger, member, host) != null)
                .map(Host::name)
                .collect(ImmutableSet.toImmutableSet());
        if (member.goal() instanceof Goal goal
            && goal.halls().contains(ledger.fleet().site().evacuation().from())
            && !closed.isEmpty()) {
          refusals.merge(
              vm,
              new Impediments.Refusal(
                  "its own rules, and a guest that has been there all along", closed),
              Impediments.Refusal::and);
        }
      }
      if (failedOn.get(vm) instanceof Set<String> hosts) {
        refusals.merge(
            vm,
            new Impediments.Refusal("no failed copy of its disks", ImmutableSet.copyOf(hosts)),
            Impediments.Refusal::and);
      }
      for (DiskCopy copy :
          ledger.fleet().find(vm) instanceof VmState state
              ? ledger.diskRules().copies(state)
              : List.<DiskCopy>of()) {
        Impediments.Refusal lacking =
            byStore.computeIfAbsent(
                copy.getStore(),
                store ->
                    new Impediments.Refusal(
                        "an agent that answers, and was started with "
                            + DiskRules.folderOption(store),
                        ledger.fleet().site().hosts().stream()
                            .map(Host::name)
                            .filter(host -> !folders.containsEntry(host, store))
                            .collect(ImmutableSet.toImmutableSet())));
        if (!lacking.hosts().isEmpty()) {
          refusals.merge(vm, lacking, Impediments.Refusal::and);
        }
      }
    }
    Supplier<Backlog> work = ledger.preparedBacklog(epochMs);
    return () -> {
      Backlog all = work.get();
      Map<String, DiskMove> disks = new LinkedHashMap<>(all.disks());
      disks.replaceAll((vm, move) ->
          unplaced.contains(vm) ? move.seedingOn("", false, (double) move.bytes(), 1) : move);
      List<Host> hosts =
          all.site().hosts().stream()
              .map(host ->
                  host.withDiskSpace(
                      spaceBytes.getOrDefault(host.name(), Double.POSITIVE_INFINITY)))
              .toList();
      return all.withDisks(disks)
          .withHosts(hosts)
          .with(new Impediments(known.guests(), known.hosts(), refusals));
    };
  }
}
