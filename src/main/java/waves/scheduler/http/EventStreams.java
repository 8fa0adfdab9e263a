package waves.scheduler.http;

import static waves.scheduler.http.JavalinInternals.connection;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.server.ConnectionMetaData;
import waves.control.ledger.EventEntries;
import waves.control.proto.EventRecord;
import waves.net.KernelSocket;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.EventLine;
import waves.scheduler.api.EventLine.Kind;
import waves.scheduler.api.EventLine.LastEvent;
import waves.scheduler.api.Transport;
import waves.scheduler.logging.EventLog;
import waves.site.BadInput;
import waves.site.Json;

/**
 * Streams events from this replica's own ledger, each reader on its own thread. It first catches up
 * with the index that the leader has proved, so a stream has all that committed before it was asked
 * for.
 */
final class EventStreams {
  static final String LAST_PATH = "/v1/events/last";

  private static final Duration HEARTBEAT = Duration.ofSeconds(2);
  private static final Duration CATCH_UP = Duration.ofSeconds(3);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  private static final String START_AFRESH =
      "To start afresh, forget what was read, and read again without `after`.";

  private final Backend backend;
  private final Leading leader;
  private final Transport forwarder;
  private final ApiGate gate;

  EventStreams(Backend backend, Leading leader, Transport forwarder, ApiGate gate) {
    this.backend = backend;
    this.leader = leader;
    this.forwarder = forwarder;
    this.gate = gate;
  }

  ApiRoute.Streamed serve(Context context) {
    Cursor after = context.queryParam("after") instanceof String given ? Cursor.parse(given) : null;
    boolean follow = follow(context);
    Cursor last = lastEvent(context);
    gate.refuseIfRevoked(context);
    EventSource events = backend.events();
    if (after != null
        && (after.index() > last.index()
            || (after.cluster() != null && !after.cluster().equals(last.cluster())))) {
      throw new HttpRefusal(
          HttpStatus.GONE,
          "The last event is %s, so %s is from another cluster, or was lost in a restore. %s"
              .formatted(last, after, START_AFRESH));
    } else if (!events.await(last.index(), CATCH_UP)) {
      throw new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, "This scheduler is catching up.");
    }
    long from = after == null ? 0 : after.index();
    Optional<List<EventRecord>> first = events.after(from);
    if (after != null && first.isEmpty()) {
      throw new HttpRefusal(HttpStatus.GONE, behind(from));
    }
    context
        .contentType(EventLine.CONTENT_TYPE)
        .header(EventLine.LAST_HEADER, Long.toString(last.index()));
    try {
      if (follow) {
        endIfReaderVanishes(context);
      }
      var out = new BufferedOutputStream(context.res().getOutputStream());
      long position =
          first.isEmpty()
              ? writeSum(last, events.sum(), out)
              : writeAll(last.at(from), first.get(), out);
      stream(context, position, last, follow, out);
      out.flush();
    } catch (IOException | IllegalStateException | HttpRefusal ended) {
      // The reader has left or lost its right to read, or this scheduler is stopping. It learns why
      // if it asks again.
      EventLog.info("event_stream_ended", "cause", ended.toString());
      // A body that ends well would pass for the whole answer. Javalin cannot finish a request that
      // was aborted, so only its connection is closed.
      connection(context).getConnection().getEndPoint().close(ended);
    }
    return new ApiRoute.Streamed();
  }

  /** Heartbeats never fill a buffer, so a reader that was cut off would keep its place for long. */
  private static void endIfReaderVanishes(Context context) throws IOException {
    if ("Linux".equals(System.getProperty("os.name"))) {
      ConnectionMetaData ends = connection(context);
      new KernelSocket(ends.getLocalSocketAddress(), ends.getRemoteSocketAddress())
          .setUserTimeout(LONGEST_SILENCE);
    }
  }

  private void stream(Context context, long from, Cursor last, boolean follow, OutputStream out)
      throws IOException {
    EventSource events = backend.events();
    // It holds all up to the last, whatever has become of the other schedulers.
    for (long position = from;
        position < last.index() || (follow && backend.log().health().ready()); ) {
      out.flush();
      boolean news = events.await(position + 1, HEARTBEAT);
      gate.admit(context, ApiRoute.Access.READ);
      Optional<List<EventRecord>> next = news ? events.after(position) : Optional.of(List.of());
      if (next.isEmpty()) {
        write(
            EventLine.ofStream(
                null, Kind.TOO_FAR_BEHIND, System.currentTimeMillis(), behind(position)),
            out);
        return;
      } else if (!news) {
        out.write('\n');
      }
      position = writeAll(last.at(position), next.get(), out);
    }
  }

  private static long writeAll(Cursor after, List<EventRecord> events, OutputStream out)
      throws IOException {
    long index = after.index();
    for (EventRecord event : events) {
      index = event.getIndex();
      write(EventLine.of(after.at(index), event), out);
    }
    return index;
  }

  private static long writeSum(Cursor last, EventEntries.Sum sum, OutputStream out)
      throws IOException {
    long epochMs = System.currentTimeMillis();
    write(EventLine.ofStream(null, Kind.RESET, epochMs, null), out);
    for (EventRecord event : sum.events()) {
      write(EventLine.of(null, event), out);
    }
    write(EventLine.ofStream(last.at(sum.index()), Kind.CAUGHT_UP, epochMs, null), out);
    return sum.index();
  }

  private static void write(EventLine line, OutputStream out) throws IOException {
    out.write(Json.MAPPER.writeValueAsBytes(line));
    out.write('\n');
  }

  private static String behind(long index) {
    return "Too far behind: the event after %d is no longer kept, or that one was lost in a restore. %s"
        .formatted(index, START_AFRESH);
  }

  private Cursor lastEvent(Context context) {
    if (!backend.log().health().ready()) {
      throw new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, backend.log().health().detail());
    }
    try {
      return leader.lastEvent();
    } catch (HttpRefusal.NotLeader follower) {
      return lastEventOfLeader(context);
    }
  }

  private Cursor lastEventOfLeader(Context context) {
    try {
      HttpResponse<byte[]> answer = forwarder.toLeader(LAST_PATH, ApiGate.readOnBehalf(context));
      if (answer.statusCode() != 200) {
        throw new IOException("The leader answered with status " + answer.statusCode() + ".");
      }
      return LastEvent.parse(answer.body());
    } catch (IOException e) {
      throw new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  private static boolean follow(Context context) {
    return switch (context.queryParam("follow")) {
      case "true" -> true;
      case "false" -> false;
      case null -> false;
      default -> throw new BadInput("`follow` must be true or false.");
    };
  }
}
