package waves.scheduler.http;

import com.google.common.io.ByteStreams;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.InputStream;
import waves.control.replica.SiteSize;
import waves.scheduler.api.ApiClient;
import waves.scheduler.logging.EventLog;

/** Bounds the requests' bodies, each alone and all together, and what is made from them. */
final class Bodies {
  static final int MAX_BYTES = 48 << 20;

  /**
   * In protobuf, which is what the inventory of a region needs. One such body is taken at a time.
   */
  private static final int MAX_PROTOBUF_BYTES = 256 << 20;

  private static final int MOST_KIB_IN_ALL = 128 << 10;

  /** The limit on commands at once bounds what is smaller, so `pause` is never refused here. */
  private static final int LEAST_KIB = 16;

  /** Only the leader parses JSON, and drops it before it plans or logs the command. */
  private static final int HEAP_A_JSON_BYTE = 3;

  /** A leader holds a new inventory and the one before it, each with its ledger and its plan. */
  private static final int HEAP_A_COMMAND_BYTE = 6;

  /** A command is in the heap once as it was given, and once as the rows that it changes. */
  private static final int HELD_WHILE_DECIDED = 2;

  /** The committed ledger and the draft, which share their rows. */
  private static final int KEPT_BYTES_A_ROW = 1_800;

  /** The young generation, and a scheduler with no inventory. */
  private static final int IDLE_HEAP_MIB = 96;

  private static final String JSON = "application/json";

  private final long heapMib;
  private final WorkingMemory memory;
  private final Quota kib;
  private final Quota large = new Quota(1, "request of over 48 MiB");

  Bodies(long heapBytes, WorkingMemory memory) {
    this.memory = memory;
    heapMib = heapBytes >> 20;
    kib = new Quota(Math.clamp(heapBytes / 16 >> 10, 1, MOST_KIB_IN_ALL), "KiB of requests");
  }

  /** Room for this request's body, to be taken before it is read. */
  Share admit(Context context) {
    int length = length(context);
    boolean protobuf = isProtobuf(context);
    int keptMib = protobuf ? IDLE_HEAP_MIB : 0;
    int parts = protobuf ? HEAP_A_COMMAND_BYTE : HEAP_A_JSON_BYTE;
    if (!fits(CommandSize.leastOf(length), keptMib, parts)) {
      throw needsMoreHeap(measureUnread(context), keptMib, parts);
    }
    String client = ApiGate.client(context);
    if (length >> 10 < LEAST_KIB) {
      return Share.none();
    }
    return length > MAX_BYTES ? large.take(client, 1) : kib.take(client, length >> 10);
  }

  /** Room to turn a body of JSON into a command. */
  Share admitJson(String client, long heapBytes) {
    requireHeap(heapBytes, 0, HEAP_A_JSON_BYTE);
    return memory.reserve(client, heapBytes);
  }

  /**
   * Room for a command, from before it is parsed until the log has answered.
   *
   * @param workBytes what it takes to check or plan the command
   */
  Share admitCommand(String client, long heapBytes, long workBytes) {
    requireHeap(heapBytes, IDLE_HEAP_MIB, HEAP_A_COMMAND_BYTE);
    return memory.reserve(client, HELD_WHILE_DECIDED * heapBytes + workBytes);
  }

  /**
   * Refuses to check that a hall fits if the second ledger and its plan could never be in the heap
   * beside the leader's own.
   */
  void requireHeapToCheck(SiteSize now, CommandSize.Measured command) {
    long bytes =
        Footprint.LEDGER_OR_PLAN.bytes(now.dueVms())
            + (long) KEPT_BYTES_A_ROW * now.rows()
            + command.heapBytes()
            + command.workBytes(now);
    long needMib = IDLE_HEAP_MIB + (bytes >> 20);
    if (needMib > heapMib) {
      throw new HttpRefusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "To check now that the hall fits, every scheduler needs a heap of %d MiB, and this one has %d. Raise -Xmx in WAVES_JAVA_OPTS, or skip the check with --anyway (in the API, \"anyway\")."
              .formatted(needMib, heapMib));
    }
  }

  private void requireHeap(long bytes, int keptMib, int parts) {
    if (!fits(bytes, keptMib, parts)) {
      throw needsMoreHeap(bytes, keptMib, parts);
    }
  }

  /** Whether it needs at most one of so many parts of the heap beyond {@code keptMib}. */
  private boolean fits(long bytes, int keptMib, int parts) {
    return bytes >> 20 <= Math.max(0, heapMib - keptMib) / parts;
  }

  private HttpRefusal needsMoreHeap(long bytes, int keptMib, int parts) {
    long needMib = bytes >> 20;
    return new HttpRefusal(
        HttpStatus.CONTENT_TOO_LARGE,
        "This command needs about %d MiB of memory, so every scheduler needs a heap of %d MiB, and this one has %d. Raise -Xmx in WAVES_JAVA_OPTS."
            .formatted(needMib, keptMib + parts * needMib, heapMib));
  }

  /** What a body that is too large to keep would take, so that its refusal names the right heap. */
  private static long measureUnread(Context context) {
    InputStream body = context.bodyInputStream();
    return isProtobuf(context)
        ? CommandSize.ofProtobuf(body, length(context)).heapBytes()
        : CommandSize.ofJson(body, length(context));
  }

  static byte[] read(Context context) {
    var body = new byte[length(context)];
    try {
      ByteStreams.readFully(context.bodyInputStream(), body);
      return body;
    } catch (IOException e) {
      throw cutShort(context, e);
    }
  }

  /** Many clients read no answer until they have sent the whole body. */
  static void skip(Context context) {
    try {
      ByteStreams.skipFully(context.bodyInputStream(), length(context));
    } catch (IOException e) {
      throw cutShort(context, e);
    }
  }

  /** A sender that hangs up or falls silent halfway is no fault of this process. */
  private static HttpRefusal cutShort(Context context, IOException cause) {
    EventLog.info("request_cut_short", "user", ApiGate.caller(context).name(), "cause", cause);
    return new HttpRefusal(HttpStatus.BAD_REQUEST, "The request was cut short, and had no effect.");
  }

  static boolean isProtobuf(Context context) {
    return ApiClient.PROTOBUF.equals(context.contentType());
  }

  /** A page on another site cannot make a browser send this type. */
  static void requireJson(Context context) {
    String type = context.contentType();
    if (type == null || !type.startsWith(JSON)) {
      throw new HttpRefusal(HttpStatus.UNSUPPORTED_MEDIA_TYPE, "Send Content-Type: " + JSON + ".");
    }
  }

  private static int length(Context context) {
    long length = context.req().getContentLengthLong();
    if (length < 0) {
      throw new HttpRefusal(HttpStatus.LENGTH_REQUIRED, "Send a Content-Length.");
    }
    int most = isProtobuf(context) ? MAX_PROTOBUF_BYTES : MAX_BYTES;
    if (length > most) {
      throw new HttpRefusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "A request may have " + most + " bytes, and this has " + length + ".");
    }
    return (int) length;
  }
}
