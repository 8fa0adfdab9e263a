package waves.scheduler.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import waves.scheduler.EventLog;
import waves.scheduler.api.ApiClient;

/** Bounds the requests' bodies, each alone and all together. */
final class Bodies {
  static final int MAX_BYTES = 48 << 20;

  /**
   * In protobuf, which is what the inventory of a region needs. One such body is taken at a time.
   */
  private static final int MAX_PROTOBUF_BYTES = 256 << 20;

  /** A replica holds a new inventory, the one before it, and all else. */
  private static final int HEAP_SHARES = 3;

  private static final String JSON = "application/json";

  private final Quota mib = new Quota(128, "MiB of requests");
  private final Quota large = new Quota(1, "request of over 48 MiB");
  private final int parsedLimitMib = (int) (Runtime.getRuntime().maxMemory() >> 20) / HEAP_SHARES;
  private final Quota parsedMib = new Quota(parsedLimitMib, "MiB of parsed commands");

  /** Room for this request's body, to be taken before it is read. */
  Quota.Share admit(Context context) {
    return length(context) > MAX_BYTES ? large.take(1) : mib.take(length(context) >> 20);
  }

  /** Room for what a body becomes, to be taken before it is parsed. */
  Quota.Share admitParsed(long heapBytes) {
    long needMib = heapBytes >> 20;
    if (needMib > parsedLimitMib) {
      throw new Refusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "This command needs about %d MiB of memory, so every scheduler needs a heap of %d MiB, and this one has %d. Raise -Xmx in WAVES_JAVA_OPTS."
              .formatted(needMib, HEAP_SHARES * needMib, HEAP_SHARES * parsedLimitMib));
    }
    return parsedMib.take((int) needMib);
  }

  /** A sender that hangs up or falls silent halfway is no fault of this process. */
  static byte[] read(Context context) {
    try {
      return context.bodyInputStream().readAllBytes();
    } catch (IOException e) {
      EventLog.info("request_cut_short", "user", Gate.caller(context).name(), "cause", e);
      throw new Refusal(HttpStatus.BAD_REQUEST, "The request was cut short, and had no effect.");
    }
  }

  /** A page on another site cannot make a browser send this type. */
  static void requireJson(Context context) {
    String type = context.contentType();
    if (type == null || !type.startsWith(JSON)) {
      throw new Refusal(HttpStatus.UNSUPPORTED_MEDIA_TYPE, "Send Content-Type: " + JSON + ".");
    }
  }

  private static int length(Context context) {
    long length = context.req().getContentLengthLong();
    if (length < 0) {
      throw new Refusal(HttpStatus.LENGTH_REQUIRED, "Send a Content-Length.");
    }
    int most = ApiClient.PROTOBUF.equals(context.contentType()) ? MAX_PROTOBUF_BYTES : MAX_BYTES;
    if (length > most) {
      throw new Refusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "A request may have " + most + " bytes, and this has " + length + ".");
    }
    return (int) length;
  }
}
