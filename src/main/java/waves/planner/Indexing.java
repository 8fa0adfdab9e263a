package waves.planner;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import waves.planner.cost.Backlog;
import waves.planner.cost.Resources;
import waves.planner.model.Compression;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Storage;
import waves.site.Host;
import waves.site.OnDisk;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;

/** What a plan may count on of references: how long indexing takes, and what stores can serve. */
public final class Indexing {
  /** An index's size, as a share of its disks. */
  public static final double INDEX_SHARE = 1.0 / 512;

  /**
   * Indexing gets through this share of a store's rate, after what it keeps free and hand-overs.
   */
  private static final double INDEXING_SHARE = 0.8;

  /** Moves do not ask evenly, so a night uses no more than this share of a store's rate. */
  private static final double SERVED_SHARE = 0.85;

  private Indexing() {}

  /** How much more preparation it takes to index the disks that stay where they are. */
  public static double timeS(Backlog backlog) {
    return doneAfterS(backlog).values().stream().reduce(0.0, Math::max);
  }

  /** For each VM whose disks stay and lack an index, the preparation after which they have one. */
  private static Map<Vm, Double> doneAfterS(Backlog backlog) {
    Site site = backlog.site();
    Map<Vm, Double> doneS = new LinkedHashMap<>();
    for (Store store : site.stores()) {
      long readers = site.hosts().stream().filter(host -> host.hall().equals(store.hall())).count();
      double bytesPerS =
          INDEXING_SHARE
              * Math.min(
                  Storage.of(store).bytesPerS(), (double) readers * OnDisk.USUAL_HASH_BYTES_PER_S);
      // Seeds that go to the store come first.
      double bytes =
          backlog.disks().values().stream()
              .filter(move -> move.toStore().equals(store.name()))
              .mapToDouble(DiskMove::leftBytes)
              .sum();
      for (Vm vm :
          site.vms().stream()
              .filter(vm -> awaitsIndex(vm, store, backlog))
              .sorted(Comparator.comparingDouble(Indexing::turn))
              .toList()) {
        double own = (double) vm.disks().bytes();
        doneS.put(
            vm,
            bytes / bytesPerS
                + own / Math.min(bytesPerS, INDEXING_SHARE * OnDisk.USUAL_HASH_BYTES_PER_S));
        bytes += own;
      }
    }
    return doneS;
  }

  /** The memory that the plan's destinations could read for references. */
  public static double referredBytes(Plan plan) {
    Backlog backlog = plan.backlog();
    Map<String, Host> hosts = Maps.uniqueIndex(backlog.site().hosts(), Host::name);
    double bytes = 0;
    for (Vm vm : backlog.site().vms()) {
      if (backlog.compression(vm).onDisk() instanceof OnDisk onDisk
          && hosts.get(plan.destinations().get(vm.name())) instanceof Host to
          && new Resources()
              .planned(vm, Objects.requireNonNull(hosts.get(vm.host())), to, backlog)
              .refers()) {
        bytes += onDisk.share() * (double) vm.memoryBytes();
      }
    }
    return bytes;
  }

  /** Disks are indexed in this order, so that a short preparation covers the most memory. */
  public static double turn(Vm vm) {
    return (double) vm.disks().bytes() / (double) vm.memoryBytes();
  }

  private static boolean awaitsIndex(Vm vm, Store store, Backlog backlog) {
    return vm.store().equals(store.name())
        && vm.disks().bytes() > 0
        && backlog.goals().get(vm.name()) instanceof Goal goal
        && goal.halls().contains(store.hall())
        && backlog.site().mayCompress(vm)
        && !backlog.disks().containsKey(vm.name())
        && !hasIndex(vm, backlog);
  }

  private static boolean hasIndex(Vm vm, Backlog backlog) {
    return backlog.compressions().get(vm.name()) instanceof Compression known
        && known.onDisk() != null;
  }

  /**
   * The work after so much preparation. A share that the files state counts only here, and only for
   * disks that will be indexed by then.
   */
  static Backlog after(double preparedS, Backlog backlog) {
    Map<Vm, Double> doneS = doneAfterS(backlog);
    Map<String, Compression> all = new HashMap<>(backlog.compressions());
    for (Vm vm : backlog.site().vms()) {
      if (vm.compression().onDisk() instanceof Double stated
          && !hasIndex(vm, backlog)
          && (backlog.disks().get(vm.name()) instanceof DiskMove move
              ? move.seeded()
              : doneS.getOrDefault(vm, Double.POSITIVE_INFINITY) <= preparedS)) {
        Compression pages = Compression.known(vm, all.get(vm.name()));
        double rest = Objects.requireNonNullElse(vm.compression().packedRest(), pages.packed());
        all.put(vm.name(), pages.with(new OnDisk(stated, rest)));
      }
    }
    return backlog.withCompressions(all);
  }

  /**
   * The work with each guest's share cut to what its destination's storage can serve while the
   * links run at their budgets. All guests of a storage are cut alike, where the night favours
   * those that gain most, so the forecast errs late.
   */
  public static Backlog withinStorage(Backlog backlog) {
    if (backlog.compressions().values().stream().allMatch(each -> each.onDisk() == null)) {
      return backlog;
    }
    Site site = backlog.site();
    ListMultimap<String, Vm> byStore = ArrayListMultimap.create();
    double wireBytes = 0;
    for (Vm vm : site.vms()) {
      Compression known = backlog.compression(vm);
      if (backlog.goals().containsKey(vm.name())) {
        wireBytes += known.packed() * (double) vm.memoryBytes();
        if (known.gainPerRead() > 0) {
          byStore.put(
              backlog.disks().get(vm.name()) instanceof DiskMove move ? move.toStore() : vm.store(),
              vm);
        }
      }
    }
    List<Demand> demands =
        Multimaps.asMap(byStore).entrySet().stream()
            .map(each -> Demand.of(each.getKey(), each.getValue(), backlog))
            .toList();
    double linksBytesPerS =
        site.crossings().stream()
            .mapToDouble(link -> backlog.controls().budgetBytesPerS(site, link))
            .sum();
    // The longer the night, the more the storage serves, and the less the links have to carry.
    double lowS = 0;
    double highS = wireBytes / Math.max(1, linksBytesPerS);
    while (highS - lowS > 0.001 * highS) {
      double nightS = (lowS + highS) / 2;
      double sparedBytes =
          demands.stream().mapToDouble(each -> each.partServedIn(nightS) * each.sparedBytes).sum();
      if (wireBytes - sparedBytes > nightS * linksBytesPerS) {
        lowS = nightS;
      } else {
        highS = nightS;
      }
    }
    Map<String, Compression> all = new HashMap<>(backlog.compressions());
    for (Demand demand : demands) {
      double part = demand.partServedIn(highS);
      for (Vm vm : demand.vms) {
        Compression known = backlog.compression(vm);
        all.put(
            vm.name(),
            known.with(Objects.requireNonNull(known.onDisk()).inPart(part, known.packed())));
      }
    }
    return backlog.withCompressions(all);
  }

  /** What the guests of one store, or of all local disks, would read and spare the links. */
  private record Demand(List<Vm> vms, double bytesPerS, double readBytes, double sparedBytes) {
    static Demand of(String name, List<Vm> vms, Backlog backlog) {
      Site site = backlog.site();
      double readBytes = 0;
      double sparedBytes = 0;
      for (Vm vm : vms) {
        Compression known = backlog.compression(vm);
        double own = Objects.requireNonNull(known.onDisk()).share() * (double) vm.memoryBytes();
        readBytes += own;
        sparedBytes += own * known.gainPerRead();
      }
      Stream<Storage> storage =
          name.isEmpty()
              ? site.hosts().stream()
                  .filter(host -> site.evacuation().targets().contains(host.hall()))
                  .map(Storage::of)
              : site.stores().stream().filter(store -> store.name().equals(name)).map(Storage::of);
      return new Demand(vms, storage.mapToDouble(Storage::bytesPerS).sum(), readBytes, sparedBytes);
    }

    double partServedIn(double nightS) {
      return Math.min(1, SERVED_SHARE * bytesPerS * nightS / readBytes);
    }
  }
}
