package waves.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Storage;
import waves.agent.storage.Disk;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;

/**
 * Adds to a listing the machines that serve each guest's disks. Storage that hangs must not hold up
 * a listing, so each disk is looked up aside, and what was last known of it stands meanwhile.
 */
final class DiskServers {
  private static final Logger LOG = LoggerFactory.getLogger(DiskServers.class);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration KEPT = Duration.ofMinutes(1);

  /** Finds the addresses of a disk's servers. It may wait for ever. */
  interface Finder {
    Set<String> servers(Disk disk) throws IOException;
  }

  private final Storage storage;
  private final Finder finder;
  private final Stopwatch age = Stopwatch.createStarted();
  private final Map<String, List<Disk>> disks = new HashMap<>();
  private final Map<Disk, CompletableFuture<?>> lookUps = new HashMap<>();
  private final Map<Disk, Set<String>> found = new ConcurrentHashMap<>();

  /** The disks of the guests that were last listed as running. */
  private volatile Map<String, List<Disk>> running = Map.of();

  DiskServers(Storage storage, Finder finder) {
    this.storage = storage;
    this.finder = finder;
  }

  /** Whether a guest that was last listed as running has other disks now. */
  boolean isOutdated(Set<String> leftAlone) {
    for (var last : Maps.filterKeys(running, vm -> !leftAlone.contains(vm)).entrySet()) {
      if (ask(last.getKey()).filter(now -> !now.equals(last.getValue())).isPresent()) {
        return true;
      }
    }
    return false;
  }

  synchronized List<Guest> addTo(List<Guest> guests) {
    disks.keySet().retainAll(guests.stream().map(Guest::getVm).toList());
    guests.forEach(this::readDisks);
    Set<String> runs =
        guests.stream()
            .filter(guest -> guest.getState() == GuestState.RUNNING)
            .map(Guest::getVm)
            .collect(toSet());
    running = Map.copyOf(Maps.filterKeys(disks, runs::contains));
    Set<Disk> used = Set.copyOf(disks.values().stream().flatMap(List::stream).toList());
    found.keySet().retainAll(used);
    boolean stale = age.elapsed().compareTo(KEPT) > 0;
    if (stale) {
      age.reset().start();
    }
    lookUps
        .entrySet()
        .removeIf(each -> each.getValue().isDone() && (stale || !found.containsKey(each.getKey())));
    List<CompletableFuture<?>> firsts = new ArrayList<>();
    for (Disk disk : used) {
      if (!lookUps.containsKey(disk)) {
        boolean first = !found.containsKey(disk);
        CompletableFuture<?> begun = lookUp(disk);
        lookUps.put(disk, begun);
        if (first) {
          firsts.add(begun);
        }
      }
    }
    CompletableFuture.allOf(firsts.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, PATIENCE.toNanos(), NANOSECONDS)
        .join();
    return guests.stream().map(this::withServers).toList();
  }

  /** A stopped guest may be in a switchover, so it is asked only if it has never been. */
  private void readDisks(Guest guest) {
    if (guest.getState() == GuestState.RUNNING
        || (guest.getState() == GuestState.PAUSED && !disks.containsKey(guest.getVm()))) {
      ask(guest.getVm()).ifPresent(own -> disks.put(guest.getVm(), own));
    }
  }

  private Optional<List<Disk>> ask(String vm) {
    try {
      return Optional.of(storage.disks(vm));
    } catch (IOException e) {
      LOG.debug("cannot list the disks vm={}", vm, e);
      return Optional.empty();
    }
  }

  /** A virtual thread that waits for a dead mount would hold up all others. */
  private CompletableFuture<?> lookUp(Disk disk) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            found.put(disk, finder.servers(disk));
          } catch (IOException e) {
            LOG.debug("cannot find the servers of disk={}", disk.words(), e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private Guest withServers(Guest guest) {
    List<Disk> own = disks.get(guest.getVm());
    boolean unknown = own == null && guest.getState() == GuestState.RUNNING;
    Set<String> servers = new TreeSet<>();
    for (Disk disk : own == null ? List.<Disk>of() : own) {
      unknown |= !found.containsKey(disk);
      servers.addAll(found.getOrDefault(disk, Set.of()));
    }
    return guest.toBuilder().addAllDiskServers(servers).setDiskServersUnknown(unknown).build();
  }
}
