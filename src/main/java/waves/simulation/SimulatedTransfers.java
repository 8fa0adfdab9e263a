package waves.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.host.HostEffects;
import waves.control.host.TransferEffects;
import waves.control.proto.Attempt;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestState;
import waves.control.proto.Lane;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.world.Defects;

/** One host's effects on the modelled copies of disks. */
final class SimulatedTransfers implements TransferEffects {
  private final Halls halls;
  private final SimulatedHost host;
  private final Map<Long, Stream> outgoing = new LinkedHashMap<>();
  private final Set<Long> incoming = new HashSet<>();

  /** By transfer, the totals of this incarnation's streams that have closed. */
  private final Map<Long, Progress> totals = new HashMap<>();

  private final Set<Long> compressed = new HashSet<>();
  private final Map<Long, String> failures = new HashMap<>();

  SimulatedTransfers(Halls halls, SimulatedHost host) {
    this.halls = halls;
    this.host = host;
  }

  boolean admits(long transfer) {
    return incoming.contains(transfer);
  }

  void killed() {
    incoming.clear();
    outgoing.values().forEach(Stream::close);
    outgoing.clear();
    totals.clear();
    compressed.clear();
    failures.clear();
  }

  @Override
  public void begin(Transfer transfer) {
    if (transfer.getDestination().equals(host.node.name)) {
      incoming.add(transfer.getId());
      halls.refreshStreamOf(asAttempt(transfer));
    }
  }

  /** A stream knows its two hosts and its cargo by an attempt, which has the transfer's id here. */
  private static Attempt asAttempt(Transfer transfer) {
    return Attempt.newBuilder()
        .setId(transfer.getId())
        .setVm(transfer.getVm())
        .setSource(transfer.getSource())
        .setDestination(transfer.getDestination())
        .setDisks(transfer)
        .build();
  }

  @Override
  public double lease(Transfer transfer, List<Lane> lanes, double untilS) {
    long id = transfer.getId();
    if (!lanes.isEmpty()) {
      failures.compute(id, (_, _) -> failure(transfer));
    }
    if (!lanes.isEmpty() && !failures.containsKey(id)) {
      Stream stream =
          outgoing.computeIfAbsent(id, _ -> new Stream(halls, asAttempt(transfer), host));
      stream.compress(compressed.contains(id));
      stream.lease(lanes, untilS);
    } else if (outgoing.remove(id) instanceof Stream stream) {
      totals.put(id, withTotals(id, stream.progress()).clearLanes().build());
      stream.close();
    }
    return HostEffects.NOTHING_OWED;
  }

  /** Why the transfer's disk cannot be copied now, or null. */
  @Nullable String failure(Transfer transfer) {
    if (host.hypervisor.condition(transfer.getVm()) == GuestState.ABSENT) {
      return "the guest is absent";
    }
    return List.of(transfer.getSource(), transfer.getDestination()).stream()
        .filter(end -> halls.scene.has(Defects.Kind.BAD_DISK, end))
        .map(SimulatedTransfers::badDiskOn)
        .findFirst()
        .orElse(null);
  }

  private static String badDiskOn(String host) {
    return "on %s, %s".formatted(host, Defects.Kind.BAD_DISK.words);
  }

  void failed(Transfer transfer, String why) {
    failures.put(transfer.getId(), why);
  }

  private Progress.Builder withTotals(long transfer, Progress now) {
    Progress before = totals.getOrDefault(transfer, Progress.getDefaultInstance());
    return now.toBuilder()
        .setSentBytes(before.getSentBytes() + now.getSentBytes())
        .setLeasedBytes(before.getLeasedBytes() + now.getLeasedBytes())
        .setCarriedBytes(before.getCarriedBytes() + now.getCarriedBytes())
        .setCompressorInBytes(before.getCompressorInBytes() + now.getCompressorInBytes())
        .setCompressorOutBytes(before.getCompressorOutBytes() + now.getCompressorOutBytes())
        .setCoreS(before.getCoreS() + now.getCoreS());
  }

  @Override
  public void compress(Transfer transfer, boolean compress) {
    if (compress) {
      compressed.add(transfer.getId());
    } else {
      compressed.remove(transfer.getId());
    }
    if (outgoing.get(transfer.getId()) instanceof Stream stream) {
      stream.compress(compress);
    }
  }

  @Override
  public void poll(Transfer transfer) {
    host.tell(
        agent -> agent.transferProgressed(transfer.getId(), figures(transfer), host.node.nowS()));
  }

  private TransferReport figures(Transfer transfer) {
    long id = transfer.getId();
    DiskCopyFlow copy = halls.diskCopy(transfer);
    Progress.Builder progress =
        outgoing.get(id) instanceof Stream stream
            ? withTotals(id, stream.progress())
            : totals.getOrDefault(id, Progress.getDefaultInstance()).toBuilder();
    if (host.streamOf(transfer.getVm()) == null) {
      copy.advance(halls.scene.nowS(), halls.scene.nowS(), 0);
    }
    return TransferReport.newBuilder()
        .setStage(copy.isSeeded() ? TransferReport.Stage.SEEDED : TransferReport.Stage.SEEDING)
        .setProgress(
            progress.setRemainingBytes(copy.remainingBytes()).setRound(copy.isSeeded() ? 2 : 1))
        .setFailure(failures.getOrDefault(id, ""))
        .setDestinationFailed(badDiskOn(transfer.getDestination()).equals(failures.get(id)))
        .build();
  }

  @Override
  public void end(Transfer transfer) {
    if (incoming.remove(transfer.getId())) {
      halls.refreshStreamOf(asAttempt(transfer));
    }
    host.tell(agent -> {
      halls.images.end(transfer.getId(), host.node.name);
      agent.transferCleared(transfer.getId(), host.node.nowS());
      agent.disksChanged(host.node.nowS());
    });
  }

  @Override
  public void deleteSetAside(DeleteDisks order) {
    host.tell(agent -> {
      halls.images.delete(host.node.name, order);
      agent.disksChanged(host.node.nowS());
    });
  }
}
