package waves.control.leader.seeds;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.Timing;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.grants.IndexFacts;
import waves.control.leader.grants.IndexFacts.Index;
import waves.control.leader.grants.Prover;
import waves.control.leader.grants.ReadLeases;
import waves.control.leader.leases.Accounts;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.LinkAccount;
import waves.control.leader.leases.Session;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DiskFolder;
import waves.control.proto.DiskMatch;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;
import waves.control.proto.Listing;
import waves.control.proto.SampleCompression;
import waves.control.proto.ToAgent;
import waves.control.proto.Transfer;
import waves.planner.Indexing;
import waves.planner.work.Storage;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.OnDisk;
import waves.site.Store;

/**
 * Has disks indexed during a preparation, at the rate that their storage has to spare. Nothing of
 * it is logged: a VM counts as indexed while its host's samples say what they found in an index.
 */
public final class IndexScheduler {
  private static final double ROUND_S = 1;

  /** The queue is made again this often, and in a large hall less often. */
  private static final double SORT_S_PER_VM = 0.005;

  private static final int MOST_AT_ONCE = 256;

  /** No index is begun on less than this share of the rate that it could have alone. */
  private static final double LEAST_SHARE = 0.1;

  /** A host that does not answer for this long has failed. */
  private static final double SILENT_S = 10;

  /** After a failure a VM rests for this long, and twice as long after each further one. */
  private static final double FIRST_REST_S = 10;

  private static final double LONGEST_REST_S = 600;

  /** Each indexed guest is sampled once in this many rounds, which shows a damaged index. */
  private static final int ROUNDS_PER_CHECK = 900;

  private static final Index DAMAGED =
      new Index(0, null, "it was lost or damaged, and a preparation makes it again");

  /** Finished indexes cross the links on this share of the room that nothing is leased. */
  private static final double FETCH_SHARE = 0.1;

  /**
   * What limits a reading.
   *
   * @param way set, in place of any storage, where a finished index is fetched from another hall
   */
  private record Supply(List<Storage> storage, @Nullable HallPair way) {}

  /** One VM's index. */
  private static final class Entry {
    Index index = Index.UNSTARTED;
    int failures;

    /** Of the guest whose sample found the index. */
    String uuid = "";

    /**
     * Its host has been asked for a sample, which shows any index that an earlier leader ordered.
     */
    boolean asked;

    /** The hall on whose store the finished index waits to be fetched, or empty. */
    String storedIn = "";

    double restsUntilS = Session.LONG_AGO;
  }

  /** One host's turn at an index. */
  private static final class Reading {
    final Host reader;
    final String owner;
    final double diskBytes;
    final Supply supply;
    final List<GuestDisk> disks;

    /** All that a fetch might cross. */
    List<LinkAccount> links = List.of();

    /** The reader's latest answer, which shows its clock. */
    Session.Ask answer = Session.Ask.NONE;

    /** The preparation that its index will be stamped with. */
    long preparation;

    double heardAtS;
    double orderedAtS;
    double bytesPerS;

    /** The higher of its last two rates, since the earlier order may still be in force. */
    double heldBytesPerS;

    /** The reader is through, and the owner's sample is awaited. */
    boolean complete;

    boolean over;

    Reading(Host reader, VmState vm, Supply supply, List<GuestDisk> disks, double nowS) {
      this.reader = reader;
      owner = vm.host().name();
      diskBytes =
          vm.observed().getDisksList().stream()
              .mapToDouble(disk -> (double) disk.getSizeBytes())
              .sum();
      this.supply = supply;
      this.disks = disks;
      heardAtS = nowS;
    }

    /** The least that the reader's clock can have shown at this time of ours. */
    double readersTimeS(double atS) {
      double spanS = atS - answer.arrivedAtS();
      return answer.sentAtS() + Math.min(Timing.LEAST_PACE * spanS, Timing.MOST_PACE * spanS);
    }
  }

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final ReadLeases reads;
  private final Accounts accounts;
  private final Prover prover;
  private final SchedulerEffects effects;
  private final Map<String, Entry> entries = new HashMap<>();
  private final Map<String, Reading> readings = new LinkedHashMap<>();
  private final Set<String> busyHosts = new HashSet<>();

  /** By what they need, the VMs that wait. The most memory for each byte goes first. */
  private final Map<Supply, Deque<String>> queues = new LinkedHashMap<>();

  private double roundAtS;
  private int round;
  private double sortAtS = Session.LONG_AGO;

  IndexScheduler(
      Ledger ledger,
      AgentRegistry registry,
      ReadLeases reads,
      SchedulerEffects effects,
      Leases leases,
      Prover prover) {
    this.prover = prover;
    this.ledger = ledger;
    this.registry = registry;
    this.reads = reads;
    this.effects = effects;
    accounts = leases.accounts();
    // An earlier leader's orders may be in force until then.
    roundAtS = leases.opensAtS();
  }

  IndexFacts facts() {
    return new IndexFacts(
        ledger.fleet().site(),
        ledger.diskRules(),
        new HashMap<>(Maps.transformValues(entries, entry -> entry.index)));
  }

  private Entry entry(String vm) {
    return entries.computeIfAbsent(vm, _ -> new Entry());
  }

  /** Seeding makes an index on the way, so a VM is sampled again once its seed is whole. */
  public void follow(Collection<Transfer> changed) {
    for (Transfer seed : changed) {
      if (seed.getSeededEpochMs() != 0
          && !seed.getEnded()
          && ledger.fleet().find(seed.getVm()) instanceof VmState vm
          && lacksIndex(vm)) {
        sample(vm.name(), seed.getSource());
      }
    }
  }

  private void sample(String vm, String host) {
    effects.send(
        host,
        ToAgent.newBuilder()
            .setSampleCompression(SampleCompression.newBuilder().setVm(vm))
            .build());
  }

  /** The VM's host has sampled its memory, and found this much in an index, if it has one. */
  public void sampled(String vm, @Nullable DiskMatch found) {
    if (found != null && !isOutdated(found)) {
      entries.remove(vm);
      entry(vm).index = new Index(0, found.getOnDisk() * (1 - found.getEmpty()), "");
      entry(vm).uuid = uuidOf(vm);
    } else if (entries.get(vm) instanceof Entry entry && entry.index.onDisk() != null) {
      entries.remove(vm);
      entry(vm).index = found == null ? DAMAGED : Index.UNSTARTED;
    }
  }

  /** A seed keeps its index fresh. Any other is made again by each preparation. */
  private boolean isOutdated(DiskMatch index) {
    return ledger.transfers().isPreparing()
        && index.getPreparation() != 0
        && index.getPreparation() != ledger.transfers().preparingSinceEpochMs();
  }

  /**
   * An operator has asked anew, so no index is taken on trust, and no failure waits its rest out.
   */
  public void lookAgain() {
    entries
        .values()
        .removeIf(entry -> entry.index.onDisk() != null || !entry.index.failure().isEmpty());
    sortAtS = Session.LONG_AGO;
  }

  public void hear(String host, IndexState state, double nowS) {
    String vm = state.getVm();
    if (!(readings.get(vm) instanceof Reading reading)
        || !reading.reader.name().equals(host)
        || reading.complete
        || reading.over
        || entry(vm).index.onDisk() != null) {
      return;
    }
    boolean first = reading.answer.equals(Session.Ask.NONE);
    reading.answer = new Session.Ask(state.getSentAfterS(), nowS);
    if (state.getLapsed()) {
      if (first) {
        send(vm, reading, nowS);
      }
      return;
    }
    reading.heardAtS = nowS;
    entry(vm).index = new Index(state.getIndexedBytes(), null, "");
    if (!state.getFailure().isEmpty()) {
      fail(vm, "on %s, %s".formatted(host, state.getFailure()), nowS);
    } else if (state.getComplete()) {
      reading.complete = true;
      order(vm, reading, 0, nowS);
      hold(reading, 0);
      if (host.equals(reading.owner)) {
        sample(vm, host);
      } else {
        entry(vm).storedIn = reading.reader.hall();
        readings.remove(vm);
        busyHosts.remove(host);
        Optional.ofNullable(due(vm, nowS)).ifPresent(this::enqueue);
      }
    }
  }

  private void fail(String vm, String why, double nowS) {
    Entry entry = entry(vm);
    entry.index = new Index(entry.index.readBytes(), null, why);
    entry.storedIn = "";
    entry.restsUntilS = nowS + Math.min(LONGEST_REST_S, Math.scalb(FIRST_REST_S, entry.failures++));
  }

  public void tick(double nowS) {
    if (nowS < roundAtS || !ledger.hasInventory()) {
      return;
    }
    roundAtS = nowS + ROUND_S;
    boolean wanted = ledger.transfers().isPreparing() && !ledger.controls().paused();
    readings.entrySet().removeIf(each -> renew(each.getKey(), each.getValue(), wanted, nowS));
    if (!wanted) {
      sortAtS = Session.LONG_AGO;
    } else if (!registry.isCallingRoll()) {
      if (nowS >= sortAtS) {
        sort(nowS);
      }
      queues.forEach((supply, queue) -> begin(supply, queue, nowS));
      queues.values().removeIf(Deque::isEmpty);
      checkSome();
    }
  }

  private void checkSome() {
    round = (round + 1) % ROUNDS_PER_CHECK;
    entries.forEach((name, entry) -> {
      if (Math.floorMod(HashCommon.murmurHash3(name.hashCode()), ROUNDS_PER_CHECK) == round
          && entry.index.onDisk() != null
          && ledger.attempts().ofVm(name).isEmpty()
          && ledger.fleet().find(name) instanceof VmState vm
          && IndexFacts.wantsIndex(vm, ledger.fleet().site(), ledger.diskRules())) {
        sample(name, vm.host().name());
      }
    });
  }

  private boolean lacksIndex(VmState vm) {
    return !(entries.get(vm.name()) instanceof Entry entry && entry.index.onDisk() != null)
        && IndexFacts.wantsIndex(vm, ledger.fleet().site(), ledger.diskRules());
  }

  /** The VM, if its disks should be read now. Those that move are left to their seed at first. */
  private @Nullable VmState due(String name, double nowS) {
    Transfer seed = ledger.transfers().seedOf(name);
    return (seed == null || seed.getSeededEpochMs() != 0)
            && ledger.fleet().find(name) instanceof VmState vm
            && lacksIndex(vm)
            && nowS >= entry(name).restsUntilS
            && ledger.attempts().ofVm(name).isEmpty()
            && (seed != null || ledger.diskRules().move(vm) == null)
        ? vm
        : null;
  }

  private void sort(double nowS) {
    sortAtS = nowS + SORT_S_PER_VM * ledger.fleet().withDisks().size();
    queues.clear();
    entries
        .entrySet()
        .removeIf(each ->
            each.getValue().index.onDisk() != null
                && !List.of("", each.getValue().uuid).contains(uuidOf(each.getKey())));
    ledger.fleet().withDisks().stream()
        .flatMap(name -> Stream.ofNullable(due(name, nowS)))
        .sorted(Comparator.comparingDouble(vm -> Indexing.turn(vm.vm())))
        .forEach(this::enqueue);
  }

  private void enqueue(VmState vm) {
    queues.computeIfAbsent(supplyOf(vm), _ -> new ArrayDeque<>()).add(vm.name());
  }

  private Supply supplyOf(VmState vm) {
    String hall = entry(vm.name()).storedIn;
    return hall.isEmpty()
        ? new Supply(storageOf(vm), null)
        : new Supply(List.of(), new HallPair(hall, vm.host().hall()));
  }

  private List<Storage> storageOf(VmState vm) {
    return vm.observed().getDisksList().stream()
        .map(disk ->
            ledger.diskRules().stores().get(disk.getStore()) instanceof Store store
                ? Storage.of(store)
                : Storage.of(vm.host()))
        .distinct()
        .toList();
  }

  /** Returns whether the reading has ended, and holds nothing any more. */
  private boolean renew(String name, Reading reading, boolean wanted, double nowS) {
    reading.over |= reading.preparation != ledger.transfers().preparingSinceEpochMs();
    reading.over |=
        !(wanted && due(name, nowS) instanceof VmState vm && supplyOf(vm).equals(reading.supply));
    if (!reading.over && nowS - reading.heardAtS > SILENT_S) {
      fail(
          name,
          reading.complete
              ? "the agent of %s does not find it, or cannot sample the guest"
                  .formatted(reading.owner)
              : "the agent of %s does not answer, or cannot index disks"
                  .formatted(reading.reader.name()),
          nowS);
      reading.over = true;
    }
    double before = reading.bytesPerS;
    hold(reading, 0);
    if (!reading.complete) {
      order(name, reading, reading.over ? 0 : rate(reading), nowS);
    } else if (!reading.over) {
      sample(name, reading.owner);
    }
    hold(reading, Math.max(before, reading.bytesPerS));
    return reading.over && before == 0 && busyHosts.remove(reading.reader.name());
  }

  /** No reading is given more than ends it within half a round. */
  private double rate(Reading reading) {
    double bytes = reading.diskBytes * (reading.supply.way == null ? 1 : Indexing.INDEX_SHARE);
    return Math.min(spareBytesPerS(reading.supply), Math.ceil(2 * bytes / ROUND_S));
  }

  /** One core hashes each index. */
  private double spareBytesPerS(Supply supply) {
    if (supply.way instanceof HallPair way) {
      return (double) Math.max(0, fetchRoomBytesPerS(way));
    }
    return Math.floor(
        Math.max(
            0,
            supply.storage.stream()
                .mapToDouble(reads::spareBytesPerS)
                .reduce(OnDisk.USUAL_HASH_BYTES_PER_S, Math::min)));
  }

  /** The store's traffic may take any path, so it keeps within the narrowest that has room. */
  private long fetchRoomBytesPerS(HallPair way) {
    return accounts.between(way).stream()
        .filter(path -> path.usableBytesPerS() > 0)
        .mapToLong(path -> path.least(IndexScheduler::fetchRoomBytesPerS))
        .min()
        .orElse(0);
  }

  private static long fetchRoomBytesPerS(LinkAccount link) {
    long unleased = link.usableBytesPerS - Math.max(link.routedBytesPerS, link.heldBytesPerS);
    return (long) (FETCH_SHARE * (double) unleased) - link.fetchingBytesPerS;
  }

  private List<LinkAccount> linksOf(Supply supply) {
    return Stream.ofNullable(supply.way)
        .flatMap(way -> accounts.between(way).stream())
        .flatMap(path -> path.links.stream())
        .distinct()
        .toList();
  }

  private void hold(Reading reading, double bytesPerS) {
    long more = (long) bytesPerS - (long) reading.heldBytesPerS;
    reading.links.forEach(link -> link.fetchingBytesPerS += more);
    reading.supply.storage.forEach(
        each -> reads.addIndexing(each, bytesPerS - reading.heldBytesPerS));
    reading.heldBytesPerS = bytesPerS;
  }

  private void order(String vm, Reading reading, double bytesPerS, double nowS) {
    reading.bytesPerS = bytesPerS;
    reading.orderedAtS = nowS;
    send(vm, reading, nowS);
  }

  /** An order is a lease, so it counts from before a proof that this leader still leads. */
  private void send(String vm, Reading reading, double nowS) {
    IndexDisks.Builder order =
        IndexDisks.newBuilder()
            .setVm(vm)
            .setUuid(uuidOf(vm))
            .setBytesPerS(reading.bytesPerS)
            .setFromS(reading.readersTimeS(reading.orderedAtS))
            .setForS(Timing.LEASE_S)
            .addAllDisks(reading.disks)
            .setPreparation(ledger.transfers().preparingSinceEpochMs())
            .setFetch(reading.supply.way != null);
    ToAgent message = ToAgent.newBuilder().setIndexDisks(order).build();
    prover.read(_ -> effects.send(reading.reader.name(), message), nowS);
  }

  private void begin(Supply supply, Deque<String> queue, double nowS) {
    double least =
        supply.way != null
            ? 1
            : LEAST_SHARE
                * supply.storage.stream()
                    .mapToDouble(Storage::bytesPerS)
                    .reduce(OnDisk.USUAL_HASH_BYTES_PER_S, Math::min);
    Iterator<String> waiting = Iterators.limit(queue.iterator(), MOST_AT_ONCE - readings.size());
    while (waiting.hasNext() && spareBytesPerS(supply) >= least) {
      String name = waiting.next();
      if (readings.containsKey(name)
          || !(due(name, nowS) instanceof VmState vm)
          || begin(vm, supply, nowS)) {
        waiting.remove();
      }
    }
  }

  /**
   * Returns false if the VM must wait for a sample, or for a host that is busy with another index.
   */
  private boolean begin(VmState vm, Supply supply, double nowS) {
    List<Storage> storage = storageOf(vm);
    String owner = vm.host().name();
    if (!entry(vm.name()).asked) {
      entry(vm.name()).asked = true;
      sample(vm.name(), owner);
      return false;
    }
    List<String> halls =
        storage.stream()
            .map(each ->
                each.shared() && ledger.diskRules().stores().get(each.name()) instanceof Store store
                    ? store.hall()
                    : vm.host().hall())
            .distinct()
            .toList();
    if (halls.size() > 1 || !registry.reachable(owner)) {
      fail(
          vm.name(),
          halls.size() > 1
              ? "its disks are in two halls, so no host can read them all without a link"
              : "the agent of %s does not answer".formatted(owner),
          nowS);
      return true;
    }
    boolean atHome = halls.contains(vm.host().hall());
    Iterable<Host> able =
        atHome || supply.way != null
            ? List.of(vm.host())
            : Iterables.filter(
                ledger.fleet().site().hosts(),
                host -> halls.contains(host.hall()) && mounts(host, storage));
    List<Host> idle =
        Streams.stream(able).filter(host -> !busyHosts.contains(host.name())).toList();
    if (Iterables.isEmpty(able)) {
      fail(
          vm.name(),
          "no agent in %s answers that was started with %s"
              .formatted(halls.getFirst(), DiskRules.folderOption(storage.getFirst().name())),
          nowS);
      return true;
    } else if (idle.isEmpty()) {
      return false;
    }
    // A new leader mostly picks the same host, which goes on from where it was.
    int failures = entry(vm.name()).failures;
    Host reader =
        Collections.max(
            idle,
            Comparator.comparingInt(
                host -> HashCommon.murmurHash3(Objects.hash(vm.name(), host.name(), failures))));
    var reading = new Reading(reader, vm, supply, atHome ? List.of() : listedDisks(vm), nowS);
    reading.links = linksOf(supply);
    reading.preparation = ledger.transfers().preparingSinceEpochMs();
    readings.put(vm.name(), reading);
    busyHosts.add(reader.name());
    order(vm.name(), reading, rate(reading), nowS);
    hold(reading, reading.bytesPerS);
    return true;
  }

  private boolean mounts(Host host, List<Storage> storage) {
    return host.migrationCores() > 0
        && registry.reachable(host.name())
        && registry.session(host.name()).listing instanceof Listing listing
        && Lists.transform(listing.getDiskFoldersList(), DiskFolder::getStore)
            .containsAll(Lists.transform(storage, Storage::name));
  }

  private Stream<Guest> listed(VmState vm) {
    return Stream.ofNullable(registry.session(vm.host().name()).listing)
        .flatMap(listing -> listing.getGuestsList().stream())
        .filter(guest -> guest.getVm().equals(vm.name()));
  }

  private String uuidOf(String vm) {
    return Stream.ofNullable(ledger.fleet().find(vm))
        .flatMap(this::listed)
        .map(Guest::getUuid)
        .findAny()
        .orElse("");
  }

  /** The log keeps no paths, so these come from the owner's listing. */
  private List<GuestDisk> listedDisks(VmState vm) {
    return listed(vm)
        .flatMap(guest -> guest.getDisksList().stream())
        .filter(disk -> !disk.getAsFile())
        .toList();
  }
}
