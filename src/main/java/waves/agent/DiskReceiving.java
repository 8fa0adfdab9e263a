package waves.agent;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DiskMoves.Inflow;
import waves.control.proto.DiskLetter;
import waves.control.proto.Letter;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;

/** The destination's half of the letters that go beside one stream of disks. */
final class DiskReceiving {
  /** The stream's number. */
  final long number;

  private final Machinery host;
  private final Transfer transfer;
  private final long attempt;
  private final CompletableFuture<List<OfferedDisk>> offered = new CompletableFuture<>();
  private volatile @Nullable DiskLetter latest;
  private volatile @Nullable Inflow inflow;
  private volatile boolean closed;

  DiskReceiving(Machinery host, Transfer transfer, long attempt, long number) {
    this.host = host;
    this.transfer = transfer;
    this.attempt = attempt;
    this.number = number;
  }

  /** Called on the loop. */
  void received(Letter letter) {
    if (letter.getHost().equals(transfer.getSource()) && letter.getDisks().getStream() == number) {
      if (letter.getDisks().getOfferedCount() > 0) {
        offered.complete(letter.getDisks().getOfferedList());
      }
      repeat();
    }
  }

  /** Waits for the source's offer, and opens the copies. */
  Inflow open() throws IOException {
    List<OfferedDisk> disks = offered.join();
    if (closed) {
      throw new IOException("the stream is closed");
    }
    Inflow opened =
        host.diskMoves()
            .receive(
                transfer, attempt, disks, state -> tell(DiskLetter.newBuilder().setState(state)));
    inflow = opened;
    if (closed) {
      opened.close();
    }
    return opened;
  }

  /** Closes it, and answers every letter from now on with the reason. */
  void refuse(String why) {
    tell(DiskLetter.newBuilder().setClosed(why));
    close();
  }

  void close() {
    closed = true;
    offered.complete(List.of());
    if (inflow instanceof Inflow open) {
      open.close();
    }
  }

  private synchronized void tell(DiskLetter.Builder news) {
    if (!(latest instanceof DiskLetter last && last.hasClosed())) {
      latest = news.setStream(number).build();
      repeat();
    }
  }

  private void repeat() {
    if (latest instanceof DiskLetter news) {
      long subject = attempt == DiskMoves.NO_ATTEMPT ? transfer.getId() : attempt;
      host.schedulers().post(transfer.getSource(), subject, Letter.newBuilder().setDisks(news));
    }
  }
}
