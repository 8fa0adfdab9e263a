package waves.scheduler.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.function.IntSupplier;

/** Gives each client its share of the memory and the processors that answers take. */
final class AnswerRoom {
  /** The limits on requests at once bound what is smaller. */
  private static final int LEAST_HELD_KIB = 16;

  private final WorkingMemory memory;
  private final IntSupplier rows;
  private final RequestPacer pacer;

  /** With its reserve, an eighth of the heap. */
  private final Quota heldKib;

  /** Only one of the two can be a large answer, so a client's small ones pass it. */
  private final ClientTurns encoding = new ClientTurns(2);

  /** {@code rows} counts the site's VMs and hosts. */
  AnswerRoom(long heapBytes, WorkingMemory memory, IntSupplier rows, RequestPacer pacer) {
    this.memory = memory;
    this.rows = rows;
    this.pacer = pacer;
    heldKib = new Quota(Math.clamp(heapBytes / 12 >> 10, 1, 1 << 29), "KiB of unread answers");
  }

  /** Room to build an answer, until it is encoded. */
  Share reserve(Context context, Footprint footprint) {
    return memory.reserve(ApiGate.client(context), footprint.bytes(rows.getAsInt()));
  }

  EncodedAnswer encode(Context context, EncodedAnswer.Writer writer) throws IOException {
    long deadlineNanos = System.nanoTime() + WorkingMemory.PATIENCE.toNanos();
    try (Share _ = encoding.await(ApiGate.client(context), deadlineNanos)) {
      return EncodedAnswer.of(writer);
    }
  }

  /** Charges the client for the answer, and gives it room until its reader has taken it. */
  Share hold(Context context, EncodedAnswer answer) {
    pacer.charge(context, answer.plainBytes());
    int kib = answer.bytes().size() >> 10;
    return kib < LEAST_HELD_KIB ? Share.none() : heldKib.take(ApiGate.client(context), kib);
  }
}
