package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Addresses;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;

/**
 * Which disks go with their VMs: the local ones, and those on a store that stands in what is being
 * emptied. It never changes, so any thread may read it.
 *
 * @param evacuated the stores that stand in what the evacuation empties
 * @param drained the same for each drain of hosts, by its id
 * @param down by store, the name of a request that takes it down. No disk goes to such a store
 * @param keptIdle by store, a host beside it that is kept empty. Nor does any go to these
 * @param filled by any other store, the name of a request that may send it disks, now or later
 * @param exposedRacks by rack of the hall that is being emptied, a store of it that gets no disks
 *     only until a command about some other rack
 */
public record DiskRules(
    Evacuation evacuation,
    boolean preparing,
    Map<String, Store> stores,
    Set<String> evacuated,
    SetMultimap<Long, String> drained,
    Map<String, String> down,
    Map<String, String> keptIdle,
    Map<String, String> filled,
    Map<String, String> exposedRacks) {

  static DiskRules of(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    Set<String> evacuated = new HashSet<>();
    SetMultimap<Long, String> drained = HashMultimap.create();
    for (Store store : fleet.site().stores()) {
      Scope scope = ledger.emptying();
      if ((scope.getWholeHall() && store.hall().equals(scope.getHall()))
          || scope.getHostsList().stream()
              .anyMatch(name ->
                  fleet.findHost(name) instanceof Host host
                      && store.standsIn(host.hall(), host.rack()))) {
        evacuated.add(store.name());
      }
      fleet.hostDrains().open().stream()
          .filter(drain -> takesDown(drain, store, fleet.files()))
          .forEach(drain -> drained.put(drain.getId(), store.name()));
    }
    Map<String, String> down = new HashMap<>();
    evacuated.forEach(store -> down.put(store, Goal.EVACUATION));
    for (Request drain : fleet.hostDrains().open()) {
      drained.get(drain.getId()).forEach(store -> down.put(store, drain.getName()));
    }
    for (Request drain : fleet.hostDrains().all()) {
      fleet.site().stores().stream()
          .filter(store -> mayStopAServer(drain, store, ledger))
          .forEach(store -> down.putIfAbsent(store.name(), drain.getName()));
    }
    Map<String, String> keptIdle = new HashMap<>();
    for (Store store : fleet.site().stores()) {
      fleet.scopes().keptEmpty().stream()
          .filter(name ->
              fleet.findHost(name) instanceof Host host && store.standsIn(host.hall(), host.rack()))
          .findFirst()
          .ifPresent(host -> keptIdle.put(store.name(), host));
    }
    Map<String, String> filled = new HashMap<>();
    for (Store store : fleet.site().stores()) {
      if (evacuated.contains(store.name())) {
        filled.put(store.movesTo(), Goal.EVACUATION);
      }
      fleet.hostDrains().open().stream()
          .filter(drain -> willTakeDown(drain, store, fleet.files()))
          .forEach(drain -> filled.put(store.movesTo(), drain.getName()));
    }
    Set<String> wanted = new HashSet<>(filled.keySet());
    fleet.site().stores().stream()
        .filter(store -> store.hall().equals(fleet.files().fromHall()))
        .forEach(store -> wanted.add(store.movesTo()));
    filled
        .keySet()
        .removeIf(
            store -> store.isEmpty() || down.containsKey(store) || keptIdle.containsKey(store));
    for (Request drain : fleet.hostDrains().all()) {
      fleet.site().stores().stream()
          .filter(store -> isHeldByProgram(drain, store, fleet))
          .forEach(store -> down.putIfAbsent(store.name(), drain.getName()));
    }
    Map<String, String> exposedRacks = new HashMap<>();
    for (Store store : fleet.site().stores()) {
      if (wanted.contains(store.name()) && !filled.containsKey(store.name())) {
        fleet.racksToEmpty().keySet().stream()
            .filter(rack -> store.standsIn(fleet.files().fromHall(), rack))
            .filter(rack -> !keepsDisksOut(rack, store, ledger))
            .forEach(rack -> exposedRacks.put(rack, store.name()));
      }
    }
    return new DiskRules(
        fleet.site().evacuation(),
        ledger.transfers().isPreparing(),
        Maps.uniqueIndex(fleet.site().stores(), Store::name),
        evacuated,
        drained,
        down,
        keptIdle,
        filled,
        exposedRacks);
  }

  /** The rules once this drain, which has yet to be asked for, has taken its stores down. */
  DiskRules with(Request drain, SiteIndex files) {
    SetMultimap<Long, String> moreDrained = HashMultimap.create(drained);
    Map<String, String> moreDown = new HashMap<>(down);
    for (Store store : stores.values()) {
      if (willTakeDown(drain, store, files)) {
        moreDrained.put(drain.getId(), store.name());
        moreDown.put(store.name(), drain.getName());
      }
    }
    return new DiskRules(
        evacuation,
        preparing,
        stores,
        evacuated,
        moreDrained,
        moreDown,
        keptIdle,
        filled,
        exposedRacks);
  }

  /** Whether the store stays barred until a command opens a host of this very rack. */
  private static boolean keepsDisksOut(String rack, Store store, Ledger ledger) {
    Fleet fleet = ledger.fleet();
    Scope scope = ledger.emptying();
    List<String> hosts = fleet.racksToEmpty().get(rack).stream().map(Host::name).toList();
    boolean isEvacuated =
        (scope.getWholeHall() && store.hall().equals(scope.getHall()))
            || !Collections.disjoint(scope.getHostsList(), hosts);
    return (isEvacuated && !fleet.scopes().isOpenUntilStart())
        || !Collections.disjoint(fleet.scopes().keptEmpty(), hosts)
        || fleet.hostDrains().open().stream()
            .anyMatch(drain ->
                takesDown(drain, store, fleet.files())
                    && !Collections.disjoint(drain.getOutList(), hosts));
  }

  /** Whether the drain has called a host empty that has one of the store's addresses. */
  private static boolean mayStopAServer(Request drain, Store store, Ledger ledger) {
    if (store.addresses().isEmpty()
        || drain.getRedundantStorage()
        || drain.getOutCount() + drain.getRunsCount() == 0) {
      return false;
    }
    Set<String> addresses =
        store.addresses().stream()
            .flatMap(typed -> Addresses.ofServer(typed).stream())
            .collect(toSet());
    return Stream.concat(
            drain.getOutList().stream().filter(Set.copyOf(drain.getEmptiedList())::contains),
            drain.getRunsList().stream().map(run -> run.getHost()))
        .anyMatch(host -> !Collections.disjoint(ledger.agent(host).getServesAtList(), addresses));
  }

  /** A program that outlasts its host's turn may still cut the power of that host's rack. */
  private static boolean isHeldByProgram(Request drain, Store store, Fleet fleet) {
    return drain.getRunsList().stream()
        .anyMatch(run ->
            fleet.findHost(run.getHost()) instanceof Host host
                && store.standsIn(host.hall(), host.rack())
                && takesDown(drain.toBuilder().addOut(host.name()).build(), store, fleet.files()));
  }

  /** Whether the drain takes the store down now, or once the turn of its rack has come. */
  static boolean willTakeDown(Request drain, Store store, SiteIndex files) {
    return takesDown(drain.toBuilder().addAllOut(drain.getWaitingList()).build(), store, files);
  }

  /** The racks of the hall that is being emptied in which a store may get disks. */
  Set<String> filledRacks(SiteIndex files) {
    return Stream.concat(
            exposedRacks.keySet().stream(),
            filled.keySet().stream()
                .map(stores::get)
                .filter(Objects::nonNull)
                .flatMap(store ->
                    files.racksToEmpty().keySet().stream()
                        .filter(rack -> store.standsIn(files.fromHall(), rack))))
        .collect(toSet());
  }

  /**
   * A drain of single hosts, or one that rolls through a rack or hall, leaves the racks their
   * power.
   */
  static boolean takesDown(Request drain, Store store, SiteIndex files) {
    Scope subject = drain.getSubject();
    return NamedRequests.emptiesAll(drain, store.hall())
        || (NamedRequests.atOnce(drain) == 0
            && subject.getHall().equals(store.hall())
            && !Collections.disjoint(subject.getRacksList(), store.racks()))
        || drain.getWithRackList().stream()
            .anyMatch(name ->
                files.findHost(name) instanceof Host host
                    && host.hall().equals(store.hall())
                    && store.racks().contains(host.rack())
                    && drain.getOutList().contains(name));
  }

  /** Where the VM is due, or else where a preparation expects it to be. */
  public @Nullable Goal goal(VmState vm) {
    return vm.goal() == null && vm.present() && !vm.excluded() && isPreparedFor(vm)
        ? new Goal(evacuation.targets(), vm.home(), 0, null, Goal.EVACUATION)
        : vm.goal();
  }

  /** Whether a seed in that hall is a paused drain's, which outranks a preparation. */
  public boolean awaitsItsDrain(VmState vm, String hall) {
    return vm.goal() == null
        && !evacuation.targets().contains(hall)
        && !vm.drains().stream().allMatch(drain -> CancelledDrains.has(vm.request(), drain));
  }

  /** Whether a request or a preparation stands for the VM, though it may rest for now. */
  public boolean isExpectedToMove(VmState vm) {
    return vm.goal() != null
        || (vm.hasOpenRequest() && !vm.excluded())
        || !vm.drains().isEmpty()
        || isPreparedFor(vm);
  }

  private boolean isPreparedFor(VmState vm) {
    return preparing
        && vm.host().hall().equals(evacuation.from())
        && !(vm.askedHall().equals(evacuation.from()) && vm.pending());
  }

  /** The copies that a move to the VM's {@link #goal} needs. */
  public List<DiskCopy> copies(VmState vm) {
    if (vm.observed().getDisksCount() == 0) {
      return List.of();
    }
    Set<String> leaving = leaving(vm);
    return vm.observed().getDisksList().stream()
        .filter(disk -> disk.getStore().isEmpty() || leaving.contains(disk.getStore()))
        .map(disk ->
            DiskCopy.newBuilder()
                .setName(disk.getName())
                .setSizeBytes(disk.getSizeBytes())
                .setFromStore(disk.getStore())
                .setStore(stores.get(disk.getStore()) instanceof Store store ? store.movesTo() : "")
                .build())
        .toList();
  }

  /** The disks that go with the VM to its {@link #goal}, or null if none does. */
  public @Nullable DiskMove move(VmState vm) {
    VmDisks disks = vm.vm().disks();
    if (!disks.mayMove() || goal(vm) == null) {
      return null;
    }
    Set<String> leaving = leaving(vm);
    boolean listed = vm.observed().getDisksCount() > 0;
    DiskMove sum = null;
    for (GuestDisk disk : listed ? vm.observed().getDisksList() : List.of(asFilesHaveIt(vm))) {
      Store store = leaving.contains(disk.getStore()) ? stores.get(disk.getStore()) : null;
      if (store == null && !disk.getStore().isEmpty()) {
        continue;
      }
      sum = sum == null ? new DiskMove(0, "", "", null) : sum;
      Obstacle obstacle =
          sum.obstacle() == null && store != null ? stranded(store, leaving) : sum.obstacle();
      if (obstacle == null && !disk.getObstacle().isEmpty()) {
        obstacle =
            new Obstacle(
                "its disk %s cannot be copied: %s".formatted(disk.getName(), disk.getObstacle()),
                null);
      }
      sum =
          new DiskMove(
              sum.bytes() + disk.getDataBytes(),
              store == null ? sum.fromStore() : store.name(),
              store == null ? sum.toStore() : store.movesTo(),
              obstacle);
    }
    return sum;
  }

  /** Why the evacuation cannot take a VM's disks off a store that it is to empty, if it cannot. */
  public @Nullable Obstacle leftBehind(VmState vm) {
    if (evacuated.isEmpty()
        || !vm.present()
        || vm.excluded()
        || vm.host().hall().equals(evacuation.from())) {
      return null;
    }
    return Stream.concat(
            Stream.of(vm.vm().store()),
            vm.observed().getDisksList().stream().map(GuestDisk::getStore))
        .filter(name ->
            evacuated.contains(name)
                && stores.get(name) instanceof Store store
                && !store.movesTo().isEmpty())
        .findFirst()
        .map(store ->
            new Obstacle(
                "its disks are on store %s, and only the guests of %s take theirs along; move it back there first, or copy them elsewhere"
                    .formatted(store, evacuation.from()),
                Shell.option("waves move --back", vm.name())))
        .orElse(null);
  }

  private @Nullable Obstacle stranded(Store store, Set<String> leaving) {
    if (!leaving.contains(store.movesTo()) && down.get(store.movesTo()) instanceof String drain) {
      return new Obstacle(
          "its disks must go to store %s, which drain %s takes down. End that and its program once the store is to keep its power, or change the moves_to of %s in site.yaml"
              .formatted(store.movesTo(), drain, store.name()),
          Shell.option("waves drain --end", drain));
    } else if (keptIdle.get(store.movesTo()) instanceof String host) {
      return new Obstacle(
          "its disks must go to store %s, whose rack was evacuated and may have lost its power. Open each host of that rack once it is to keep it"
              .formatted(store.movesTo()),
          Shell.command("waves cordon --undo", host));
    }
    return DiskMove.stranded(store, leaving);
  }

  /** Files stand for a listing that has yet to come. One that lacks the disks blocks their VM. */
  private static GuestDisk asFilesHaveIt(VmState vm) {
    VmDisks disks = vm.vm().disks();
    String unlisted =
        "the agent of %s lists none; start that agent with %s, or correct vms.csv"
            .formatted(vm.host().name(), folderOption(disks.store()));
    return GuestDisk.newBuilder()
        .setName("of vms.csv")
        .setStore(disks.store())
        .setDataBytes(disks.bytes())
        .setObstacle(vm.seen() ? unlisted : "")
        .build();
  }

  /** How an agent is told of its folder for the store, or for local disks. */
  public static String folderOption(String store) {
    return store.isEmpty() ? "disks=DIR" : "store=%s:DIR".formatted(store);
  }

  /** The stores that lose power behind the VM. */
  private Set<String> leaving(VmState vm) {
    Set<String> leaving = new HashSet<>();
    boolean turnsBack = vm.goal() != null && !vm.due() && !vm.drainsOnly();
    vm.drains().forEach(drain -> leaving.addAll(drained.get(drain)));
    // A store that names no other does not keep a split group from turning back.
    leaving.removeIf(
        name -> turnsBack && stores.get(name) instanceof Store store && store.movesTo().isEmpty());
    String hall = evacuation.from();
    if (goal(vm) instanceof Goal goal
        && vm.host().hall().equals(hall)
        && !goal.halls().contains(hall)) {
      leaving.addAll(evacuated);
      // A preparation alone blocks no move that was asked for.
      stores.values().stream()
          .filter(store -> preparing && store.hall().equals(hall))
          .filter(store -> vm.goal() == null || !store.movesTo().isEmpty())
          .forEach(store -> leaving.add(store.name()));
    }
    return leaving;
  }

  /** What a hypervisor has listed outranks the files. */
  static Vm inForce(Vm vm, List<GuestDisk> listed) {
    if (listed.isEmpty()) {
      return vm;
    }
    long bytes = 0;
    long localBytes = 0;
    String store = vm.store();
    for (GuestDisk disk : listed) {
      bytes += disk.getDataBytes();
      localBytes += disk.getStore().isEmpty() ? disk.getDataBytes() : 0;
      store = disk.getStore().isEmpty() ? store : disk.getStore();
    }
    return vm.withDisks(
        new VmDisks(store, Math.max(1, bytes), localBytes, vm.disks().writeBytesPerS()));
  }
}
