package waves.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DiskMoves.Outflow;
import waves.control.proto.DiskLetter;
import waves.control.proto.Letter;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;

/**
 * The source's half of the letters that go beside one stream of disks. Any letter may be lost, so
 * it writes until the stream is closed. That also finds a destination that has been restarted.
 */
final class DiskSending {
  private static final Duration OFFER_EVERY = Duration.ofMillis(200);
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);

  final Outflow outflow;

  /** The stream's number. */
  final long number;

  private final Uplink schedulers;
  private final String destination;
  private final long subject;
  private final Runnable onAnswered;
  private final Consumer<IOException> onFailure;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile long heardSeq;

  /** {@code onAnswered} is run on the loop, once the destination expects the stream. */
  DiskSending(
      Machinery host,
      Transfer transfer,
      long attempt,
      Runnable onAnswered,
      Consumer<IOException> onFailure) {
    this.onAnswered = onAnswered;
    this.onFailure = onFailure;
    schedulers = host.schedulers();
    destination = transfer.getDestination();
    boolean seeds = attempt == DiskMoves.NO_ATTEMPT;
    subject = seeds ? transfer.getId() : attempt;
    number = seeds ? ThreadLocalRandom.current().nextLong(1L << 62, Long.MAX_VALUE) : attempt;
    outflow = host.diskMoves().send(transfer, attempt);
    host.commands().aside(this::keepWriting, onFailure);
  }

  private void keepWriting() throws IOException {
    List<OfferedDisk> offered = outflow.offer();
    do {
      send(DiskLetter.newBuilder().addAllOffered(heardSeq == 0 ? offered : List.of()));
    } while (!Uninterruptibles.awaitUninterruptibly(
        closed, heardSeq == 0 ? OFFER_EVERY : ASK_EVERY));
  }

  /** Called on the loop. */
  void received(Letter letter) {
    DiskLetter news = letter.getDisks();
    if (news.getStream() != number || !letter.getHost().equals(destination)) {
      return;
    } else if (news.hasClosed()) {
      onFailure.accept(new IOException(news.getClosed()));
    } else if (news.getState().getSeq() > heardSeq) {
      boolean first = heardSeq == 0;
      heardSeq = news.getState().getSeq();
      outflow.heard(news.getState());
      if (first) {
        onAnswered.run();
      }
    }
  }

  /**
   * How many states the destination has had. It has flushed or checked something after the first.
   */
  long answers() {
    return heardSeq;
  }

  void close() {
    closed.countDown();
    outflow.close();
  }

  /** Lets the destination close its end at once. */
  void sayClosed() {
    send(DiskLetter.newBuilder().setClosed(""));
  }

  private void send(DiskLetter.Builder news) {
    schedulers.post(destination, subject, Letter.newBuilder().setDisks(news.setStream(number)));
  }
}
