package waves.lab.hypervisor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Demultiplexer;
import waves.agent.disk.DiskRecord;
import waves.agent.hypervisor.DiskMoves;
import waves.audit.evidence.Event;
import waves.control.proto.CopyState;
import waves.control.proto.Transfer;
import waves.net.SecureSocket;

/** The destination's end of a stream of a stand-in's disk. It fails on any gap in the positions. */
final class DiskInflow implements DiskMoves.Inflow {
  private final StandInDiskMoves disks;
  private final Transfer transfer;
  private final Consumer<CopyState> onState;
  private final Demultiplexer records = new Demultiplexer(this::take);
  private final CompletableFuture<Boolean> whole = new CompletableFuture<>();
  private volatile @Nullable WritableByteChannel memory;
  private volatile boolean open = true;
  private long position;
  private long seq;

  DiskInflow(StandInDiskMoves disks, Transfer transfer, Consumer<CopyState> onState)
      throws IOException {
    this.disks = disks;
    this.transfer = transfer;
    this.onState = onState;
    flush(Event.ImageState.PARTIAL);
  }

  private void flush(Event.ImageState state) throws IOException {
    long flushed = disks.flush(transfer, position, state);
    position = seq == 0 ? flushed : position;
    onState.accept(CopyState.newBuilder().setSeq(++seq).setFilledTo(position).build());
  }

  private void take(DiskRecord kind, ByteBuffer body) throws IOException {
    if (kind == DiskRecord.MEMORY) {
      requireNonNull(memory).write(body);
    } else if (body.getLong() != position) {
      throw new IOException("some of the disk of " + transfer.getVm() + " was lost on the way");
    } else if (kind == DiskRecord.DATA) {
      position += body.remaining();
    } else if (kind == DiskRecord.CHECKPOINT) {
      flush(body.get() == 1 ? Event.ImageState.SEEDED : Event.ImageState.PARTIAL);
    } else {
      flush(Event.ImageState.FLUSHED);
      whole.complete(true);
    }
  }

  @Override
  public void carry(WritableByteChannel channel) {
    memory = channel;
  }

  @Override
  public void awaitWhole() throws IOException {
    if (!whole.join()) {
      throw new IOException("the stream ended before the disk was whole");
    }
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    if (!open) {
      throw new ClosedChannelException();
    }
    return records.write(from);
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    whole.complete(false);
    if (memory instanceof WritableByteChannel channel) {
      SecureSocket.closeQuietly(channel);
    }
  }
}
