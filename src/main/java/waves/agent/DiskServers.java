package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.RbdImage;
import waves.agent.hypervisor.HostStorage;
import waves.agent.storage.Disk;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.site.Endpoints;
import waves.site.Store;

/**
 * Adds to a listing the machines and stores that serve what each guest has open. Storage that hangs
 * must not hold up a listing, so each disk is looked up aside, and what was last known of it stands
 * meanwhile.
 */
final class DiskServers {
  private static final Logger LOG = LoggerFactory.getLogger(DiskServers.class);
  static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration KEPT = Duration.ofMinutes(1);

  /** Finds the {@link Endpoints} of a disk's servers. It may wait for ever. */
  interface Finder {
    Set<String> servers(Disk disk) throws IOException;
  }

  /**
   * Something that a guest has open.
   *
   * @param written it is a disk that the guest writes
   */
  private record Item(Disk disk, boolean written) {}

  private record Found(Set<String> servers, Optional<String> store) {
    Found doubting(Set<String> clusters) {
      return Collections.disjoint(servers, clusters)
          ? this
          : new Found(Sets.union(servers, Set.of(Store.ANYWHERE)), store);
    }
  }

  private final HostStorage storage;
  private final StoreFolders stores;
  private final Finder finder;
  private final CephClusters ceph;
  private final Predicate<String> isOwnAddress;
  private final Stopwatch age = Stopwatch.createStarted();
  private final Map<String, List<Item>> disks = new HashMap<>();
  private final Map<Disk, CompletableFuture<?>> lookUps = new HashMap<>();
  private final Map<Disk, Found> found = new ConcurrentHashMap<>();

  /** The disks of the guests that were last listed as running or stopped. */
  private volatile Map<String, List<Item>> watched = Map.of();

  /** A look-up has found something that the last listing lacks. */
  private volatile boolean hasNews;

  /** For the next listing: the Ceph clusters whose maps it should have renewed, and could not. */
  private final AtomicReference<CompletableFuture<Set<String>>> unrenewed =
      new AtomicReference<>(CompletableFuture.completedFuture(Set.of()));

  DiskServers(
      HostStorage storage, Finder finder, CephClusters ceph, Predicate<String> isOwnAddress) {
    this.ceph = ceph;
    this.isOwnAddress = isOwnAddress;
    this.storage = storage;
    this.finder = finder;
    stores = new StoreFolders(storage.storeFolders());
  }

  /** Whether a guest that was last listed as running or stopped has other disks or servers now. */
  boolean isOutdated(Set<String> leftAlone) {
    for (var last : Maps.filterKeys(watched, vm -> !leftAlone.contains(vm)).entrySet()) {
      if (ask(last.getKey()).filter(now -> !now.equals(last.getValue())).isPresent()) {
        return true;
      }
    }
    return hasNews;
  }

  /**
   * For a listing that may have a rack called safe, since a cluster may have gained an OSD there.
   * It does not wait, but that listing does.
   */
  void renewCephMaps() {
    unrenewed.set(
        ceph.renew(
            found.values().stream().flatMap(each -> each.servers.stream()).collect(toSet())));
  }

  /**
   * @param remembered by name, what the shut-off guests whose hypervisor watches them for changes
   *     have open
   */
  synchronized List<Guest> addTo(
      List<Guest> guests, Set<String> moving, Map<String, HostStorage.Opened> remembered) {
    disks.keySet().retainAll(guests.stream().map(Guest::getVm).collect(toSet()));
    remembered.forEach((vm, opened) -> disks.put(vm, itemsOf(opened)));
    List<Guest> asked =
        guests.stream().filter(one -> !remembered.containsKey(one.getVm())).toList();
    asked.forEach(guest -> readDisks(guest, moving.contains(guest.getVm())));
    Set<String> whole =
        asked.stream()
            .filter(guest ->
                guest.getState() == GuestState.RUNNING || guest.getState() == GuestState.PAUSED)
            .map(Guest::getVm)
            .collect(toSet());
    watched = Map.copyOf(Maps.filterKeys(disks, whole::contains));
    Map<Disk, String> users = new HashMap<>();
    disks.forEach((vm, items) -> items.forEach(item -> users.put(item.disk, vm)));
    found.keySet().retainAll(users.keySet());
    boolean stale = age.elapsed().compareTo(KEPT) > 0;
    if (stale) {
      age.reset().start();
    }
    lookUps
        .entrySet()
        .removeIf(each ->
            each.getValue().isDone()
                && (stale || mayBeProxied(each.getKey()) || !isSettled(each.getKey())));
    List<CompletableFuture<?>> firsts = new ArrayList<>();
    users.forEach((disk, vm) -> {
      if (!lookUps.containsKey(disk)) {
        boolean first = !found.containsKey(disk) || mayBeProxied(disk);
        CompletableFuture<?> begun = lookUp(vm, disk);
        lookUps.put(disk, begun);
        if (first) {
          firsts.add(begun);
        }
      }
    });
    CompletableFuture.allOf(firsts.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, PATIENCE.toNanos(), NANOSECONDS)
        .join();
    hasNews = false;
    Set<String> doubted = unrenewed.getAndSet(CompletableFuture.completedFuture(Set.of())).join();
    return guests.stream().map(guest -> withServers(guest, doubted)).toList();
  }

  /**
   * False if its look-up failed or could not read Ceph's maps, so that each listing tries again.
   */
  private boolean isSettled(Disk disk) {
    return found.get(disk) instanceof Found last
        && !(disk.protocol().equals(RbdImage.PROTOCOL) && last.servers.contains(Store.ANYWHERE));
  }

  /**
   * A stopped guest that moves may be in its switchover, so it is asked only if it has never been.
   */
  private void readDisks(Guest guest, boolean moves) {
    if (guest.getState() == GuestState.RUNNING
        || (guest.getState() == GuestState.PAUSED
            && !(moves && disks.containsKey(guest.getVm())))) {
      ask(guest.getVm()).ifPresent(own -> disks.put(guest.getVm(), own));
    }
  }

  /** A local proxy can turn to another server at any time, so each listing looks again. */
  private boolean mayBeProxied(Disk disk) {
    return (found.get(disk) instanceof Found last
            && last.servers.stream().map(Endpoints::address).anyMatch(isOwnAddress))
        || disk.servers().stream()
            .anyMatch(server -> server.matches("(/|127\\.|localhost|\\[::1]).*"));
  }

  private Optional<List<Item>> ask(String vm) {
    try {
      return Optional.of(itemsOf(storage.opened(vm)));
    } catch (IOException e) {
      LOG.debug("cannot list the disks vm={}", vm, e);
      return Optional.empty();
    }
  }

  private static List<Item> itemsOf(HostStorage.Opened all) {
    return Stream.concat(
            all.disks().stream().map(disk -> new Item(disk, !disk.readOnly())),
            all.files().stream().map(path -> new Item(Disk.file(path, false), false)))
        .toList();
  }

  /** A virtual thread that waits for a dead mount would hold up all others. */
  private CompletableFuture<?> lookUp(String vm, Disk disk) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            var now =
                new Found(
                    serversOf(vm, disk),
                    storage.storeOf(disk).or(() -> stores.holding(disk.words())));
            if (!now.equals(found.put(disk, now))) {
              hasNews = true;
            }
          } catch (IOException e) {
            LOG.debug("cannot find the servers of disk={}", disk.words(), e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  /** An RBD disk names only some of its cluster's monitors, and none of its OSDs. */
  private Set<String> serversOf(String vm, Disk disk) throws IOException {
    Set<String> servers = new TreeSet<>(finder.servers(disk));
    if (disk.protocol().equals(RbdImage.PROTOCOL)) {
      servers.addAll(
          storage.cephLogin(vm, disk).map(ceph::serversOf).orElse(Set.of(Store.ANYWHERE)));
    }
    return servers;
  }

  private Guest withServers(Guest guest, Set<String> doubtedClusters) {
    List<Item> own = disks.get(guest.getVm());
    if (own == null) {
      return guest.toBuilder().setDiskServersUnknown(true).build();
    }
    Guest.Builder listed = guest.toBuilder();
    Set<String> servers = new TreeSet<>();
    for (Item item : own) {
      String name = item.disk.words();
      OpenFile.Builder file =
          listed
              .getStorageBuilder()
              .addFilesBuilder()
              .setKey(Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong());
      if (found.get(item.disk) instanceof Found last) {
        Found where = last.doubting(doubtedClusters);
        where.servers.forEach(endpoint -> servers.add(Endpoints.address(endpoint)));
        where.servers.stream().filter(Endpoints::hasPort).forEach(file::addEndpoints);
        file.setStore(where.store.orElse("")).setTrace(trace(item, where));
      } else {
        listed.setDiskServersUnknown(true);
        file.setStore(storage.storeOf(item.disk).or(() -> stores.byName(name)).orElse(""))
            .setTrace(Trace.FAILED);
      }
    }
    return listed.addAllDiskServers(servers).build();
  }

  private static Trace trace(Item item, Found where) {
    if (where.servers.contains(Store.ANYWHERE)) {
      return Trace.HIDDEN;
    }
    // A disk on a SAN, or behind a proxy, shows no server either.
    boolean local = where.servers.isEmpty() && (!item.written || where.store.isPresent());
    return local ? Trace.LOCAL : Trace.TRACED;
  }
}
