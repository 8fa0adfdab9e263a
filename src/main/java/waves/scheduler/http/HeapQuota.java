package waves.scheduler.http;

import io.javalin.http.HttpStatus;

/** A part of the heap for commands. One that could never fit is told what heap it needs. */
final class HeapQuota {
  private final long heapMib;
  private final int keptMib;
  private final int parts;
  private final int limitMib;
  private final Quota quota;

  /** It is one of so many parts of what the heap has beyond {@code keptMib}. */
  HeapQuota(long heapBytes, int keptMib, int parts) {
    this.keptMib = keptMib;
    this.parts = parts;
    heapMib = heapBytes >> 20;
    limitMib = Math.clamp((heapMib - keptMib) / parts, 0, Integer.MAX_VALUE);
    quota = new Quota(limitMib, "MiB of parsed commands");
  }

  Quota.Share take(long bytes) {
    long needMib = bytes >> 20;
    if (needMib > limitMib) {
      throw new HttpRefusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "This command needs about %d MiB of memory, so every scheduler needs a heap of %d MiB, and this one has %d. Raise -Xmx in WAVES_JAVA_OPTS."
              .formatted(needMib, keptMib + parts * needMib, heapMib));
    }
    return quota.take((int) needMib);
  }
}
