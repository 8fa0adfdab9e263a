package waves.scheduler.http;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API. The server and the OpenAPI description are both made from these.
 *
 * @param request the body's record or message, if it takes one
 * @param response what the handler returns: a record, an array of them, text, or the record of
 *     which it streams lines
 */
record ApiRoute(
    HandlerType method,
    String path,
    String summary,
    Access access,
    Cost cost,
    List<Parameter> parameters,
    @Nullable Class<?> request,
    Class<?> response,
    Handler handler) {

  /** Who may call it. */
  enum Access {
    ANYONE,
    /** As READ, but also while the scheduler cannot know who has been revoked of late. */
    DIAGNOSE,
    READ,
    /** A read that needs an operator's certificate, since its answer may hold secrets. */
    CONFIDENTIAL,
    STEER;

    boolean reads() {
      return this == READ || this == DIAGNOSE || this == CONFIDENTIAL;
    }

    boolean needsOperator() {
      return this == STEER || this == CONFIDENTIAL;
    }
  }

  /** How many such requests may be in hand at once, and the memory that each reserves first. */
  record Cost(Quota places, Footprint footprint) {}

  /**
   * What a handler returns whose answer takes long to work out, though it is small. That work then
   * waits for its client's turn, as encoding does.
   */
  record Deferred(Supplier<Object> answer) {}

  /** What a handler returns that has written its own response. */
  record Streamed() {}

  /** A query parameter. */
  record Parameter(String name, Class<?> type, boolean required) {}

  @FunctionalInterface
  interface Handler {
    Object handle(Context context) throws IOException;
  }
}
