package waves.scheduler.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import waves.scheduler.api.ApiClient;
import waves.scheduler.logging.EventLog;

/** Bounds the requests' bodies, each alone and all together. */
final class Bodies {
  static final int MAX_BYTES = 48 << 20;

  /**
   * In protobuf, which is what the inventory of a region needs. One such body is taken at a time.
   */
  private static final int MAX_PROTOBUF_BYTES = 256 << 20;

  /** Only the leader parses JSON, and drops it before it plans or logs the command. */
  private static final int HEAP_A_JSON_BYTE = 3;

  /** A leader holds a new inventory and the one before it, each with its ledger and its plan. */
  private static final int HEAP_A_COMMAND_BYTE = 6;

  /** The young generation, and a scheduler with no inventory. */
  private static final int IDLE_HEAP_MIB = 96;

  private static final String JSON = "application/json";

  private final Quota mib = new Quota(128, "MiB of requests");
  private final Quota large = new Quota(1, "request of over 48 MiB");
  private final HeapQuota json;
  private final HeapQuota commands;

  Bodies(long heapBytes) {
    json = new HeapQuota(heapBytes, 0, HEAP_A_JSON_BYTE);
    commands = new HeapQuota(heapBytes, IDLE_HEAP_MIB, HEAP_A_COMMAND_BYTE);
  }

  /** Room for this request's body, to be taken before it is read. */
  Quota.Share admit(Context context) {
    return length(context) > MAX_BYTES ? large.take(1) : mib.take(length(context) >> 20);
  }

  /** Room to turn a body of JSON into a command. */
  Quota.Share admitJson(long heapBytes) {
    return json.take(heapBytes);
  }

  /** Room for a command, from before it is parsed until the log has answered. */
  Quota.Share admitCommand(long heapBytes) {
    return commands.take(heapBytes);
  }

  /** A sender that hangs up or falls silent halfway is no fault of this process. */
  static byte[] read(Context context) {
    try {
      return context.bodyInputStream().readAllBytes();
    } catch (IOException e) {
      EventLog.info("request_cut_short", "user", ApiGate.caller(context).name(), "cause", e);
      throw new HttpRefusal(
          HttpStatus.BAD_REQUEST, "The request was cut short, and had no effect.");
    }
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
    int most = ApiClient.PROTOBUF.equals(context.contentType()) ? MAX_PROTOBUF_BYTES : MAX_BYTES;
    if (length > most) {
      throw new HttpRefusal(
          HttpStatus.CONTENT_TOO_LARGE,
          "A request may have " + most + " bytes, and this has " + length + ".");
    }
    return (int) length;
  }
}
