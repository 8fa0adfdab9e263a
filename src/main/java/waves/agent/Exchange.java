package waves.agent;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Letter;
import waves.net.Connection;

/**
 * Swaps one message each way with the other agent of an attempt, for the hypervisors' handshake. It
 * goes by every scheduler, since there is no lease for a stream yet, and is asked for until it
 * comes.
 */
final class Exchange {
  private static final long ASK_AGAIN_MS = 200;
  private static final int MOST_BYTES = Connection.MAX_FRAME_BYTES / 2;

  private final Uplink schedulers;
  private final long attempt;
  private final String peer;
  private final CompletableFuture<byte[]> theirs = new CompletableFuture<>();
  private volatile @Nullable ByteString ours;

  Exchange(Uplink schedulers, long attempt, String peer) {
    this.schedulers = schedulers;
    this.attempt = attempt;
    this.peer = peer;
  }

  static void requireFits(byte[] content) throws IOException {
    if (content.length > MOST_BYTES) {
      throw new IOException("the guest's description is over " + MOST_BYTES + " bytes");
    }
  }

  void offer(byte[] content) throws IOException {
    requireFits(content);
    ByteString bytes = ByteString.copyFrom(content);
    ours = bytes;
    send(Letter.newBuilder().setContent(bytes));
  }

  /** Waits for the other agent's message, until this is closed. */
  byte[] await() throws IOException {
    while (true) {
      if (!theirs.isDone()) {
        send(Letter.newBuilder());
      }
      try {
        return theirs.get(ASK_AGAIN_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        // A letter may be lost, or come before the other agent knows of the attempt.
      } catch (ExecutionException e) {
        throw new IOException("the attempt is over", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + peer);
      }
    }
  }

  /** Returns whether it asks for a message that has yet to be offered. */
  boolean received(Letter letter) {
    ByteString offered = ours;
    if (!letter.getHost().equals(peer)) {
      return false;
    } else if (letter.hasContent()) {
      theirs.complete(letter.getContent().toByteArray());
    } else if (offered != null) {
      send(Letter.newBuilder().setContent(offered));
    }
    return !letter.hasContent() && offered == null;
  }

  void close() {
    theirs.completeExceptionally(new IOException("closed"));
  }

  private void send(Letter.Builder letter) {
    schedulers.post(peer, attempt, letter);
  }
}
