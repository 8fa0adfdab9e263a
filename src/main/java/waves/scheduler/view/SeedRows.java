package waves.scheduler.view;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.grants.IndexFacts;
import waves.control.leader.seeds.SeedFacts;
import waves.control.ledger.Journeys;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DiskCopy;
import waves.control.proto.Journey;
import waves.control.proto.Transfer;
import waves.planner.work.DiskMove;
import waves.planner.work.Obstacle;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DiskStatus.SeedState;
import waves.scheduler.api.DiskStatus.SeedStatus;

/** Says how far each VM's disks have come. */
final class SeedRows {
  private final SeedFacts facts;
  private final Supplier<Map<String, Transfer>> seeds;

  private final Supplier<Set<String>> silent;

  SeedRows(SeedFacts facts, List<HostFacts> hosts) {
    silent =
        Suppliers.memoize(() ->
            hosts.stream()
                .filter(host -> !host.connected() && !host.awaited())
                .map(host -> host.host().name())
                .collect(toSet()));
    this.facts = facts;
    seeds =
        Suppliers.memoize(() ->
            Maps.uniqueIndex(
                Iterables.filter(facts.transfers(), one -> !one.getEnded()), Transfer::getVm));
  }

  /** Null if no disk moves with the VM, or has on this journey. */
  @Nullable SeedStatus row(VmState vm, Journey journey) {
    DiskMove move = facts.rules().move(vm);
    Obstacle obstacle =
        move == null
            ? null
            : move.obstacle() != null ? move.obstacle() : facts.homeless().get(vm.name());
    if (seeds.get().get(vm.name()) instanceof Transfer seed) {
      return row(seed, obstacle);
    } else if (move != null) {
      return new SeedStatus(
          vm.name(),
          obstacle == null ? SeedState.WAITING : SeedState.BLOCKED,
          vm.host().name(),
          null,
          Strings.emptyToNull(move.toStore()),
          move.bytes(),
          move.leftBytes(),
          0,
          0,
          obstacle == null ? null : obstacle.words());
    }
    return moved(vm, journey);
  }

  /** Null if no disk has moved on this journey. */
  static @Nullable SeedStatus moved(VmState vm, Journey journey) {
    return journey.getDiskBytes() == 0
        ? null
        : new SeedStatus(
            vm.name(),
            SeedState.MOVED,
            journey.getLeftHost().isEmpty() ? journey.getFirstHost() : journey.getLeftHost(),
            journey.getSwitchedTo().isEmpty() ? vm.host().name() : journey.getSwitchedTo(),
            Strings.emptyToNull(vm.vm().store()),
            journey.getDiskBytes(),
            0,
            0,
            journey.getSeedWireBytes(),
            null);
  }

  private SeedStatus row(Transfer seed, @Nullable Obstacle known) {
    SeedFacts.Figures figures = facts.figuresOf(seed);
    Obstacle obstacle = known != null ? known : figures.failure();
    String reason = obstacle == null ? null : obstacle.words();
    SeedState state;
    if (seed.getEnded()) {
      state = SeedState.CLEARING;
    } else if (obstacle != null) {
      state = SeedState.BLOCKED;
    } else if (Stream.of(seed.getDestination(), seed.getSource())
            .filter(silent.get()::contains)
            .findFirst()
            .orElse(null)
        instanceof String host) {
      state = SeedState.WAITING;
      reason = "the agent of %s does not answer".formatted(host);
    } else if (figures.seeded()) {
      state = SeedState.SEEDED;
    } else {
      state = figures.leasedBytesPerS() > 0 ? SeedState.COPYING : SeedState.WAITING;
    }
    String store =
        seed.getDisksList().stream()
            .map(DiskCopy::getStore)
            .filter(name -> !name.isEmpty())
            .findAny()
            .orElse(null);
    return new SeedStatus(
        seed.getVm(),
        state,
        seed.getSource(),
        seed.getDestination(),
        store,
        seed.getDataBytes(),
        seed.getEnded() ? 0 : figures.leftBytes(),
        figures.leasedBytesPerS(),
        seed.getWireBytes(),
        seed.getEnded() ? seed.getEndReason() : reason);
  }

  /** With no more than so many of the seeds, and of the set-aside images. */
  DiskStatus status(long epochMs, int mostListed) {
    List<SeedStatus> rows = vmRows();
    List<SeedStatus> left = rows.stream().filter(row -> row.state() != SeedState.MOVED).toList();
    facts.transfers().stream()
        .filter(Transfer::getEnded)
        .forEach(ended -> rows.add(row(ended, null)));
    List<DiskStatus.SetAsideImage> images =
        facts.setAside().stream()
            .flatMap(host ->
                host.getImagesList().stream()
                    .map(image ->
                        new DiskStatus.SetAsideImage(
                            image.getVm(),
                            host.getHost(),
                            image.getPath(),
                            image.getBytes(),
                            host.getToDeleteList().contains(image),
                            image.getKept(),
                            Strings.emptyToNull(image.getHeldBecause()))))
            .toList();
    return new DiskStatus(
        VmRows.orNull(facts.preparingSinceEpochMs()),
        left.size(),
        count(left, SeedState.SEEDED),
        count(left, SeedState.BLOCKED),
        left.stream().mapToDouble(row -> (double) row.bytes()).sum(),
        left.stream().mapToDouble(SeedStatus::leftBytes).sum(),
        left.stream().mapToDouble(SeedStatus::bytesPerS).sum(),
        facts.leftS() > 0 && Double.isFinite(facts.leftS())
            ? epochMs + Math.round(1e3 * facts.leftS())
            : null,
        images.size(),
        images.stream().mapToDouble(image -> (double) image.bytes()).sum(),
        rows.stream().sorted(Comparator.comparing(SeedStatus::state)).limit(mostListed).toList(),
        images.stream().limit(mostListed).toList(),
        indexes(mostListed));
  }

  /** Null if the VM's move could not send references. */
  DiskStatus.@Nullable IndexStatus index(VmState vm) {
    return facts.indexes().of(vm) instanceof IndexFacts.Index index
        ? new DiskStatus.IndexStatus(
            vm.name(),
            index.onDisk() != null
                ? 0
                : Math.max(0, (double) vm.vm().disks().bytes() - index.readBytes()),
            index.onDisk(),
            Strings.emptyToNull(index.failure()))
        : null;
  }

  private DiskStatus.@Nullable Indexes indexes(int mostListed) {
    List<DiskStatus.IndexStatus> failures = new ArrayList<>();
    int vms = 0;
    int indexed = 0;
    double leftBytes = 0;
    double onDiskBytes = 0;
    for (VmState vm : facts.vms()) {
      // Disks that move are indexed by their seed, so nothing is to be awaited of a blocked one.
      if (index(vm) instanceof DiskStatus.IndexStatus index
          && !(row(vm, vm.journey()) instanceof SeedStatus seed
              && seed.state() == SeedState.BLOCKED)) {
        vms++;
        leftBytes += index.leftBytes();
        if (index.onDisk() instanceof Double share) {
          indexed++;
          onDiskBytes += share * (double) vm.vm().memoryBytes();
        } else if (index.failure() != null) {
          failures.add(index);
        }
      }
    }
    return vms == 0
        ? null
        : new DiskStatus.Indexes(
            vms,
            indexed,
            failures.size(),
            leftBytes,
            onDiskBytes,
            failures.stream().limit(mostListed).toList());
  }

  private static int count(List<SeedStatus> rows, SeedState state) {
    return (int) rows.stream().filter(row -> row.state() == state).count();
  }

  private List<SeedStatus> vmRows() {
    List<SeedStatus> rows = new ArrayList<>();
    for (VmState vm : facts.vms()) {
      if (row(vm, vm.journey().getDiskBytes() > 0 ? vm.journey() : Journeys.latest(vm))
          instanceof SeedStatus row) {
        rows.add(row);
      }
    }
    return rows;
  }
}
