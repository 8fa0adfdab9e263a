package waves.lab.hypervisor;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DiskMoves.Inflow;
import waves.agent.hypervisor.DiskMoves.Outflow;
import waves.agent.hypervisor.Ending;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.control.proto.CopyState;
import waves.control.proto.DeleteDisks;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;
import waves.simulation.DiskImages;

/**
 * Moves the stand-in's disks, as real bytes at the lab's scale.
 *
 * @param flushedTo by transfer, the position that its destination has last said it holds
 */
record StandInDiskMoves(StandInClient client, Map<Long, Long> flushedTo) implements DiskMoves {
  StandInDiskMoves(StandInClient client) {
    this(client, new ConcurrentHashMap<>());
  }

  @Override
  public List<GuestDisk> movableDisks(String vm) throws IOException {
    return Guest.parseFrom(client.call(Request.Verb.DISKS, vm, 0, 0, ByteString.EMPTY).body())
        .getDisksList();
  }

  @Override
  public Map<String, Long> writtenBytes(String vm) throws IOException {
    return Map.of(
        DiskImages.DISK,
        client.call(Request.Verb.DISK_WRITES, vm, 0, 0, ByteString.EMPTY).whole(0));
  }

  @Override
  public Listing folders() {
    try {
      return Listing.parseFrom(
          client.call(Request.Verb.FOLDERS, "", 0, 0, ByteString.EMPTY).body());
    } catch (IOException lost) {
      return Listing.getDefaultInstance();
    }
  }

  @Override
  public Outflow send(Transfer transfer, long attempt) {
    return new DiskOutflow(this, transfer, attempt);
  }

  @Override
  public DiskMoves.Backlog backlog(Transfer transfer) throws IOException {
    DiskReading now = read(transfer, NO_ATTEMPT, 0);
    return new DiskMoves.Backlog(
        now.stage(flushedTo.getOrDefault(transfer.getId(), 0L)),
        now.remainingBytes(),
        now.dirtyBytesPerS(),
        0);
  }

  /** {@code stoppedBy} is the attempt that has stopped the guest, if one has. */
  DiskReading read(Transfer transfer, long stoppedBy, int mostBytes) throws IOException {
    return DiskReading.of(
        client.call(Request.Verb.READ_DISK, "", stoppedBy, mostBytes, transfer.toByteString()));
  }

  /** Flushes the copy up to a position, and returns the furthest that it has been flushed. */
  long flush(Transfer transfer, long position, Event.ImageState state) throws IOException {
    return client
        .call(Request.Verb.FLUSH_COPY, state.name(), position, 0, transfer.toByteString())
        .whole(0);
  }

  @Override
  public Inflow receive(
      Transfer transfer, long attempt, List<OfferedDisk> offered, Consumer<CopyState> onState)
      throws IOException {
    return new DiskInflow(this, transfer, onState);
  }

  @Override
  public void settleDisks(Attempt attempt, Ending ending, boolean mayHaveRun) throws IOException {
    if (ending == Ending.LEFT) {
      client.call(
          Request.Verb.SET_ASIDE, "", attempt.getId(), 0, attempt.getDisks().toByteString());
    }
  }

  @Override
  public void end(Transfer transfer) throws IOException {
    client.call(Request.Verb.END_TRANSFER, "", transfer.getId(), 0, ByteString.EMPTY);
  }

  @Override
  public void deleteSetAside(DeleteDisks order) throws IOException {
    client.call(Request.Verb.DELETE_DISKS, "", 0, 0, order.toByteString());
  }
}
