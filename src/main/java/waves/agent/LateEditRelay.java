package waves.agent;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.LateEdits;
import waves.control.proto.Attempt;
import waves.control.proto.Letter;
import waves.control.proto.ToScheduler;

/** Takes {@link LateEdits} from a source's agent to its destination's, by way of the schedulers. */
final class LateEditRelay {
  private static final Logger LOG = LoggerFactory.getLogger(LateEditRelay.class);
  private static final Duration SEND_AGAIN = Duration.ofMillis(250);

  /** The source's rack is not safe meanwhile, so it waits only some seconds. */
  private static final int MOST_SENDINGS = 20;

  private record Awaited(String host, long attempt) {}

  private final Machinery machinery;
  private final Map<Awaited, CountDownLatch> receipts = new ConcurrentHashMap<>();

  /** Only the source of one of these may redefine its guest. */
  private final Map<Long, Attempt> justLanded =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(10))
          .<Long, Attempt>build()
          .asMap();

  LateEditRelay(Machinery machinery) {
    this.machinery = machinery;
  }

  /** At the source. It waits, and only logs a failure. */
  void forward(Attempt attempt) {
    try {
      if (machinery.hypervisorOf(attempt).capability(LateEdits.class).orElse(null)
          instanceof LateEdits edits) {
        edits.forwardEdit(attempt.getVm(), attempt.getId(), edit -> deliver(attempt, edit));
      }
    } catch (IOException e) {
      LOG.warn("a late edit stays here {} cause=\"{}\"", AttemptStream.id(attempt), e.getMessage());
    }
  }

  private void deliver(Attempt attempt, byte[] edit) throws IOException {
    Exchange.requireFits(edit);
    var awaited = new Awaited(attempt.getDestination(), attempt.getId());
    var receipt = new CountDownLatch(1);
    receipts.put(awaited, receipt);
    try {
      for (int i = 0; i < MOST_SENDINGS; i++) {
        send(attempt.getDestination(), attempt.getId(), ByteString.copyFrom(edit));
        if (Uninterruptibles.awaitUninterruptibly(receipt, SEND_AGAIN)) {
          return;
        }
      }
    } finally {
      receipts.remove(awaited);
    }
    throw new IOException(attempt.getDestination() + " has not taken it");
  }

  /** At the destination. */
  void landed(Attempt attempt) {
    justLanded.put(attempt.getId(), attempt);
  }

  /** Called on the loop. */
  void received(Letter letter) {
    if (letter.getLateEdit().isEmpty()) {
      if (receipts.get(new Awaited(letter.getHost(), letter.getAttempt()))
          instanceof CountDownLatch receipt) {
        receipt.countDown();
      }
    } else if (justLanded.get(letter.getAttempt()) instanceof Attempt attempt
        && attempt.getSource().equals(letter.getHost())
        && machinery.hypervisorOf(attempt).capability(LateEdits.class).orElse(null)
            instanceof LateEdits edits) {
      machinery
          .commands()
          .inOrder(
              attempt.getVm(),
              () -> {
                edits.takeEdit(
                    attempt.getVm(), attempt.getId(), letter.getLateEdit().toByteArray());
                send(attempt.getSource(), attempt.getId(), ByteString.EMPTY);
              },
              failure ->
                  LOG.warn(
                      "refused a late edit {} cause=\"{}\"",
                      AttemptStream.id(attempt),
                      failure.getMessage()));
    }
  }

  private void send(String host, long attempt, ByteString edit) {
    var letter = Letter.newBuilder().setHost(host).setAttempt(attempt).setLateEdit(edit);
    machinery.schedulers().broadcast(ToScheduler.newBuilder().setLetter(letter).build());
  }
}
