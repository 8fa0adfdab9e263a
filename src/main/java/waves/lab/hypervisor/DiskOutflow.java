package waves.lab.hypervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.DiskRecord;
import waves.agent.disk.Multiplexer;
import waves.agent.hypervisor.DiskMoves;
import waves.control.proto.CopyState;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/**
 * The source's end of a stream of a stand-in's disk. Each byte that is read has a position, and
 * those that the destination has not flushed are sent again by the next stream.
 */
final class DiskOutflow implements DiskMoves.Outflow {
  private static final int PIECE_BYTES = 32 << 10;
  private static final int PIECES_A_CHECKPOINT = 64;
  private static final Duration IDLE = Duration.ofMillis(20);

  private final StandInDiskMoves disks;
  private final Transfer transfer;
  private final long attempt;
  private final Multiplexer stream = new Multiplexer();
  private final PageBytes noise = new PageBytes();
  private final ByteBuffer piece = ByteBuffer.allocate(Long.BYTES + PIECE_BYTES);
  private final CountDownLatch memorySent = new CountDownLatch(1);
  private volatile @Nullable DiskReading reading;
  private volatile long start = -1;
  private volatile long position;
  private volatile long flushed;

  DiskOutflow(StandInDiskMoves disks, Transfer transfer, long attempt) {
    this.disks = disks;
    this.transfer = transfer;
    this.attempt = attempt;
  }

  @Override
  public List<OfferedDisk> offer() {
    return List.of(OfferedDisk.getDefaultInstance());
  }

  @Override
  public void heard(CopyState state) {
    flushed = state.getFilledTo();
    disks.flushedTo().put(transfer.getId(), flushed);
    if (start < 0) {
      position = flushed;
      start = flushed;
      Thread.ofPlatform().daemon().name("stand-in disk").start(this::send);
    }
  }

  private void send() {
    try {
      DiskReading now = disks.read(transfer, DiskMoves.NO_ATTEMPT, 0);
      for (int pieces = 1; ; pieces++) {
        boolean stopped = memorySent.getCount() == 0;
        now = disks.read(transfer, stopped ? attempt : DiskMoves.NO_ATTEMPT, PIECE_BYTES);
        reading = now;
        boolean caughtUp = now.seeded() && now.remainingBytes() < PIECE_BYTES * now.scale();
        sendUpTo(now);
        if (stopped && now.remainingBytes() == 0) {
          stream.put(DiskRecord.END, piece.clear().putLong(position).flip());
          return;
        } else if (caughtUp || pieces % PIECES_A_CHECKPOINT == 0) {
          stream.put(
              DiskRecord.CHECKPOINT,
              piece.clear().putLong(position).put((byte) (now.seeded() ? 1 : 0)).flip());
        }
        if (caughtUp) {
          var _ = Uninterruptibles.awaitUninterruptibly(memorySent, IDLE);
        }
      }
    } catch (IOException e) {
      stream.fail(e);
    }
  }

  private void sendUpTo(DiskReading now) throws IOException {
    for (long at = position; at < now.position(); position = at) {
      int length = (int) Math.min(PIECE_BYTES, now.position() - at);
      noise.fill(piece.clear(), 0, Long.BYTES + length, now.packed());
      stream.put(DiskRecord.DATA, piece.putLong(0, at).limit(Long.BYTES + length));
      at += length;
    }
  }

  @Override
  public void carry(ReadableByteChannel memory) {
    stream.carry(memory, memorySent::countDown);
  }

  @Override
  public void hurry() {}

  @Override
  public DiskMoves.Backlog backlog() {
    if (!(reading instanceof DiskReading now)) {
      return new DiskMoves.Backlog(Stage.UNSTARTED, 0, 0, 0);
    }
    long gone =
        attempt == DiskMoves.NO_ATTEMPT
            ? flushed
            : Math.max(start, position - stream.waitingBytes());
    return new DiskMoves.Backlog(
        now.stage(flushed),
        now.remainingBytes() + (long) (now.scale() * (double) Math.max(0, now.position() - gone)),
        now.dirtyBytesPerS(),
        (long) (now.scale() * (double) (gone - start)));
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return stream.read(into);
  }

  @Override
  public boolean isOpen() {
    return stream.isOpen();
  }

  @Override
  public void close() {
    stream.close();
  }
}
