package waves.agent;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.ClusterMap;
import waves.control.proto.Forward;
import waves.site.Store;

/**
 * Tells listings which machines make up the Ceph clusters that this host's guests use. A disk lists
 * its cluster's fsid among its servers. The cluster's machines are listed once for the whole host,
 * as forwards from that name, so a large cluster does not multiply with the number of guests.
 */
final class CephClusters {
  private static final Logger LOG = LoggerFactory.getLogger(CephClusters.class);

  /** The disks of one cluster are looked up together, and share one read of its maps. */
  private static final Duration READ_KEPT = Duration.ofSeconds(10);

  /** A cluster stays listed after its last guest has left, until the destination has listed it. */
  private static final Duration MAP_KEPT = Duration.ofMinutes(5);

  /** A read of the racks is often repeated at once, and each host would ask the monitors again. */
  private static final Duration JUST_READ = Duration.ofSeconds(3);

  /** The leader waits 4 s for the whole listing. */
  private static final Duration RENEWAL_PATIENCE = Duration.ofSeconds(2);

  /** It may wait for as long as the cluster does not answer. */
  interface Reader {
    ClusterMap read(CephLogin login) throws IOException;
  }

  private final Reader reader;
  private final LoadingCache<CephLogin, Set<String>> servers =
      CacheBuilder.newBuilder().expireAfterWrite(READ_KEPT).build(CacheLoader.from(this::read));
  private final Map<CephLogin, ClusterMap> maps =
      CacheBuilder.newBuilder().expireAfterAccess(MAP_KEPT).<CephLogin, ClusterMap>build().asMap();

  /** By cluster, the ticker's time when its maps last arrived, and the latest renewal. */
  private final Map<String, Long> readAtNs = new ConcurrentHashMap<>();

  private final Map<String, CompletableFuture<?>> renewals = new ConcurrentHashMap<>();
  private final Ticker ticker;

  CephClusters(Reader reader) {
    this(reader, Ticker.systemTicker());
  }

  CephClusters(Reader reader, Ticker ticker) {
    this.reader = reader;
    this.ticker = ticker;
  }

  /**
   * Reads the maps of the clusters among these servers again. The result comes within {@link
   * #RENEWAL_PATIENCE}, and names the clusters whose maps are still old.
   */
  CompletableFuture<Set<String>> renew(Set<String> inUse) {
    long freshFromNs = ticker.read() - JUST_READ.toNanos();
    Predicate<String> isOld = name -> readAtNs.getOrDefault(name, freshFromNs) - freshFromNs <= 0;
    Map<String, CompletableFuture<?>> awaited = new HashMap<>();
    maps.forEach((login, map) -> {
      String name = Store.CEPH + map.fsid();
      if (inUse.contains(name) && isOld.test(name)) {
        awaited.computeIfAbsent(name, _ -> renewal(name, login));
      }
    });
    return CompletableFuture.allOf(awaited.values().toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, RENEWAL_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, _) -> awaited.keySet().stream().filter(isOld).collect(toSet()));
  }

  /** A cluster that does not answer is asked only once at a time. */
  private CompletableFuture<?> renewal(String name, CephLogin login) {
    return renewals.compute(
        name,
        (_, last) ->
            last != null && !last.isDone()
                ? last
                : CompletableFuture.supplyAsync(
                    () -> read(login), Thread.ofPlatform().daemon()::start));
  }

  /**
   * The servers that a disk with this login has beside the monitors that it names. While the maps
   * cannot be read, the machines that they last named still count, and there may be others.
   */
  Set<String> serversOf(CephLogin login) {
    return servers.getUnchecked(login);
  }

  private Set<String> read(CephLogin login) {
    Set<String> found = new HashSet<>();
    try {
      ClusterMap map = reader.read(login);
      maps.put(login, map);
      readAtNs.put(Store.CEPH + map.fsid(), ticker.read());
    } catch (IOException e) {
      LOG.warn(
          "cannot read the maps of a Ceph cluster login=\"{}\" cause=\"{}\"", login, e.toString());
      found.add(Store.ANYWHERE);
    }
    if (maps.get(login) instanceof ClusterMap map) {
      found.add(Store.CEPH + map.fsid());
    }
    return Set.copyOf(found);
  }

  /** From each cluster's name to each of its machines, in order. */
  List<Forward> machines() {
    return maps.values().stream()
        .flatMap(map ->
            map.addresses().stream()
                .map(address ->
                    Forward.newBuilder().setAt(Store.CEPH + map.fsid()).setTo(address).build()))
        .distinct()
        .sorted(Comparator.comparing(Forward::getAt).thenComparing(Forward::getTo))
        .toList();
  }
}
