package waves.agent.libvirt;

import static com.google.common.collect.ImmutableSetMultimap.toImmutableSetMultimap;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.Workers;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.agent.storage.Disk;

/**
 * Lists a daemon's shut-off domains. It examines those whose files have changed since the last
 * listing, and a few of the rest in turn, for what no file shows. So a listing of a thousand
 * unchanged domains asks libvirt no more than one of ten.
 */
final class ShutOffListing {
  private static final Logger LOG = LoggerFactory.getLogger(ShutOffListing.class);

  /** So many unchanged domains are examined again in each listing, and so many that are blocked. */
  static final int IN_TURN = 8;

  private static final int MOST_THREADS = 4;

  /** Stands for every place that is in no disk folder. No store can have this name. */
  private static final String ELSEWHERE = "/";

  /**
   * What is remembered of one domain.
   *
   * @param guest without the obstacle that another program's open file makes
   * @param parts as {@link waves.agent.hypervisor.HostParts#usedBy} gives them
   * @param records the stamps of libvirt's own files on the domain, by their paths
   * @param stores by path, the store of each file that the domain uses
   * @param images by path, the stamps of those files. One on a store gets its first from the next
   *     look
   */
  private record Known(
      Domain domain,
      Guest guest,
      waves.control.proto.Guest parts,
      List<String> localFiles,
      Examination examination,
      Map<Path, String> records,
      Map<String, String> stores,
      Map<String, String> images) {}

  private final Attachment attachment;
  private final ImageStamps stamps = new ImageStamps();
  private final Map<String, Known> known = new ConcurrentHashMap<>();
  private final AtomicLong examinations = new AtomicLong();

  ShutOffListing(Attachment attachment) {
    this.attachment = attachment;
  }

  List<Guest> guests() throws IOException {
    return Workers.await(Workers.begin(this::list));
  }

  private synchronized List<Guest> list() throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      List<Domain> stored = libvirt.stored();
      Set<Domain> present = Set.copyOf(stored);
      known.values().removeIf(one -> !present.contains(one.domain));
      renewStamps();
      known.values().removeIf(this::hasChanged);
      Set<String> inTurn = inTurn();
      List<Domain> due = new ArrayList<>();
      for (Domain domain : stored) {
        if ((!known.containsKey(domain.name()) || inTurn.contains(domain.name()))
            && !new ShutOffCustody(libvirt, attachment.statePlaces, domain).isStarted()) {
          due.add(domain);
        }
      }
      List<Guest> found = examineAll(due);
      if (known.values().stream().anyMatch(one -> one.images.size() < one.stores.size())) {
        renewStamps();
      }
      var programs = new ForeignWriters(libvirt);
      for (Known one : known.values()) {
        found.add(withWriters(one, programs));
      }
      found.sort(Comparator.comparing(Guest::vm));
      return found;
    }
  }

  /** It does not wait for a listing that is under way, which will have the news. */
  boolean haveChanged() throws IOException {
    return !known.isEmpty() && Workers.await(Workers.begin(this::anyHasChanged));
  }

  private boolean anyHasChanged() {
    renewStamps();
    return known.values().stream().anyMatch(this::hasChanged);
  }

  /**
   * The examination that stands for a domain until its turn comes again, if there are too many to
   * examine them all in each listing.
   */
  Optional<Examination> standingFor(Domain domain) {
    return Optional.ofNullable(known.get(domain.name()))
        .filter(one -> known.size() > IN_TURN && one.domain.equals(domain) && !hasChanged(one))
        .map(Known::examination);
  }

  Optional<Examination> examinationOf(String vm) {
    return Optional.ofNullable(known.get(vm)).map(Known::examination);
  }

  Optional<waves.control.proto.Guest> partsOf(String vm) {
    return Optional.ofNullable(known.get(vm)).map(Known::parts);
  }

  private void renewStamps() {
    synchronized (stamps) {
      stamps.renew(
          known.values().stream()
              .flatMap(one -> one.stores.entrySet().stream())
              .collect(toImmutableSetMultimap(Map.Entry::getValue, Map.Entry::getKey)));
    }
    for (Known one : known.values()) {
      one.stores.keySet().forEach(path -> one.images.computeIfAbsent(path, stamps::latest));
    }
  }

  private boolean hasChanged(Known one) {
    try {
      return !stampsOf(one.records.keySet()).equals(one.records)
          || one.images.entrySet().stream()
              .anyMatch(image ->
                  stamps.latest(image.getKey()) instanceof String now
                      && !now.equals(image.getValue()));
    } catch (IOException hidden) {
      return true;
    }
  }

  private static Map<Path, String> stampsOf(Iterable<Path> files) throws IOException {
    Map<Path, String> found = new HashMap<>();
    for (Path file : files) {
      try {
        found.put(file, StatePlaces.stamp(file));
      } catch (NoSuchFileException none) {
        found.put(file, "");
      }
    }
    return found;
  }

  private Set<String> inTurn() {
    List<Known> oldestFirst =
        known.values().stream()
            .sorted(Comparator.comparingLong(one -> one.examination.number()))
            .toList();
    Set<String> names = new HashSet<>();
    Stream.concat(
            oldestFirst.stream().limit(IN_TURN),
            oldestFirst.stream().filter(one -> !one.guest.obstacle().isEmpty()).limit(IN_TURN))
        .forEach(one -> names.add(one.domain.name()));
    return names;
  }

  /** Returns the guests that could not be remembered. The others are then {@link #known}. */
  private List<Guest> examineAll(List<Domain> due) throws IOException {
    int share = Math.max(IN_TURN / 2, IntMath.divide(due.size(), MOST_THREADS, RoundingMode.UP));
    List<CompletableFuture<List<Guest>>> shares = new ArrayList<>();
    for (List<Domain> some : Lists.partition(due, share)) {
      shares.add(Workers.begin(() -> examine(some)));
    }
    // No share may still be at work when the next listing begins.
    CompletableFuture.allOf(shares.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    List<Guest> others = new ArrayList<>();
    for (CompletableFuture<List<Guest>> each : shares) {
      others.addAll(Workers.await(each));
    }
    return others;
  }

  private List<Guest> examine(List<Domain> domains) throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      Need.Host host = attachment.host(libvirt);
      var programs = new ForeignWriters(libvirt);
      List<Guest> others = new ArrayList<>();
      for (Domain domain : domains) {
        var custody = new ShutOffCustody(libvirt, attachment.statePlaces, domain);
        if (tryToLearn(custody, host) instanceof Known learnt) {
          known.put(domain.name(), learnt);
        } else {
          known.remove(domain.name());
          examineOnce(custody, host, programs).ifPresent(others::add);
        }
      }
      return others;
    }
  }

  private @Nullable Known tryToLearn(ShutOffCustody custody, Need.Host host) {
    try {
      return learn(custody, host);
    } catch (IOException e) {
      LOG.debug("cannot examine all of vm={}", custody.domain().name(), e);
      return null;
    }
  }

  /**
   * Each stamp is taken before what it stands for is read. Null for a domain that an attempt has
   * barred, or whose changes would not show, since the agent does not see libvirt's file of it.
   */
  private @Nullable Known learn(ShutOffCustody custody, Need.Host host) throws IOException {
    Domain domain = custody.domain();
    StatePlaces places = attachment.statePlaces;
    Map<Path, String> records = stampsOf(places.recordsOf(domain.name()));
    if (domain.isActive() || "".equals(records.get(places.definition(domain.name())))) {
      return null;
    }
    Guest guest = ShutOffGuest.inspect(custody);
    if (!guest.state().isShutOff()) {
      return null;
    }
    ShutOffDomain read = ShutOffDomain.read(host, custody);
    records.putAll(stampsOf(read.pools().map(places::pool).toList()));
    HostStorage.Opened opened =
        DomainImages.withBasesOfSnapshots(
            DomainUses.opened(host.libvirt(), domain, _ -> List.of()),
            domain.name(),
            host.libvirt());
    Map<String, String> stores = new HashMap<>();
    Map<String, String> images = new ConcurrentHashMap<>();
    for (String path : pathsOf(opened)) {
      stores.put(path, host.diskFolders().storeOf(path).orElse(ELSEWHERE));
      if (ImageStamps.LOCAL.equals(stores.get(path))) {
        images.put(path, stamps.ofLocal(path));
      } else {
        images.compute(path, (_, _) -> stamps.latest(path));
      }
    }
    Optional<String> obstacle = read.obstacle();
    var parts = DomainUses.parts(host, domain).toBuilder().mergeFrom(read.asListed()).build();
    long number = examinations.incrementAndGet();
    long version =
        known.get(domain.name()) instanceof Known before
                && before.examination.opened().equals(opened)
            ? before.examination.version()
            : number;
    return new Known(
        domain,
        guest.withObstacle(obstacle.orElse("")),
        parts,
        obstacle.isPresent() ? List.of() : read.localFiles(),
        new Examination(number, version, opened),
        records,
        stores,
        images);
  }

  private static List<String> pathsOf(HostStorage.Opened opened) {
    return Stream.concat(
            opened.disks().stream().filter(Disk::hasPath).map(Disk::name), opened.files().stream())
        .filter(SharedFiles::isFile)
        .distinct()
        .toList();
  }

  /** One guest's trouble keeps only that guest from moving. */
  private Optional<Guest> examineOnce(
      ShutOffCustody custody, Need.Host host, ForeignWriters programs) throws IOException {
    Guest guest;
    try {
      guest = ShutOffGuest.inspect(custody);
    } catch (IOException e) {
      attachment.require();
      return Optional.empty(); // If it is still defined, the listing names it.
    }
    try {
      return Optional.of(
          guest.withObstacle(ShutOffDomain.obstacle(host, custody, programs).orElse("")));
    } catch (IOException e) {
      return Optional.of(unexamined(guest, e));
    }
  }

  private Guest withWriters(Known one, ForeignWriters programs) throws IOException {
    try {
      return programs.obstacle(one.localFiles).map(one.guest::withObstacle).orElse(one.guest);
    } catch (IOException e) {
      return unexamined(one.guest, e);
    }
  }

  private Guest unexamined(Guest guest, IOException cause) throws IOException {
    attachment.require();
    return guest.withObstacle("it cannot be examined: " + cause.getMessage());
  }
}
