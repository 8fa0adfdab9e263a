package waves.agent;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.agent.hypervisor.DiskMoves.Backlog;
import waves.agent.stream.Lease;
import waves.agent.stream.Route;
import waves.agent.stream.StreamStatus;
import waves.control.proto.Lane;
import waves.control.proto.LaneUse;
import waves.control.proto.Progress;
import waves.control.proto.TransferReport.Stage;
import waves.net.Address;

/** Translates between the leader's terms for a stream's lanes and the stream's own. */
final class Lanes {
  /** Stands for a destination that was never heard, since the wire's figures are finite. */
  private static final double LONGEST_SILENCE_S = 1e6;

  private Lanes() {}

  static Map<Route, Lease> leases(List<Lane> lanes, double untilS, int scale, String destination)
      throws IOException {
    Map<Route, Lease> leases = new LinkedHashMap<>();
    try {
      for (Lane lane : lanes) {
        if (lane.getAddress().isEmpty()) {
          throw new IllegalArgumentException(
              "its agent must --advertise an address of its own for link " + lane.getLink());
        }
        leases.put(
            Route.of(lane.getLink(), Address.parse(lane.getAddress()), lane.getMtu(), scale),
            Lease.of(lane, untilS));
      }
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot dial " + destination + ": " + e.getMessage(), e);
    }
    return leases;
  }

  /** It is called on the loop, so that no lease comes between the figures and their report. */
  static Progress withFigures(Progress.Builder progress, StreamStatus status) {
    progress
        .setPeerSilentS(Math.min(status.silentS(), LONGEST_SILENCE_S))
        .setDeliveredBytes(status.deliveredBytes())
        .setLeasedBytes(status.leasedBytes())
        .setCarriedBytes(status.carriedBytes())
        .setStalledBytes(status.stalledBytes())
        .setBackedUp(status.backedUp())
        .setShortOfCores(status.shortOfCores())
        .setCompressorInBytes(status.compressed().inBytes())
        .setCompressorOutBytes(status.compressed().outBytes())
        .setCoreS(status.compressed().coreS());
    for (StreamStatus.LaneStatus lane : status.lanes()) {
      progress.addLanes(
          LaneUse.newBuilder()
              .setLink(lane.link())
              .setHeldBytes((long) Math.ceil(lane.heldBytes()))
              .setCarriedBytes(lane.carriedBytes())
              .setStalledS(lane.stalledS())
              .setRoundTripS(lane.roundTripS()));
    }
    return progress.build();
  }

  static Progress.Builder withDisks(Progress.Builder memory, Backlog disks) {
    return memory
        .setSentBytes(memory.getSentBytes() + disks.sentBytes())
        .setRemainingBytes(memory.getRemainingBytes() + disks.remainingBytes())
        .setDirtyBytesPerS(memory.getDirtyBytesPerS() + disks.dirtyBytesPerS())
        .setDiskSentBytes(disks.sentBytes())
        .setDiskRemainingBytes(disks.remainingBytes())
        .setDiskDirtyBytesPerS(disks.dirtyBytesPerS());
  }

  /** As {@link #withDisks}, for the attempt of a guest that is shut off. */
  static Progress.Builder withIdleDisks(Progress.Builder state, Backlog disks) {
    return withDisks(state, new Backlog(disks.stage(), expectedBytes(disks), 0, disks.sentBytes()))
        .setComparing(disks.stage() == Stage.UNSTARTED || disks.stage() == Stage.CHECKING);
  }

  /** A check by hashes sends little of what it has left. */
  static long expectedBytes(Backlog disks) {
    return disks.stage() == Stage.CHECKING ? 0 : disks.remainingBytes();
  }
}
