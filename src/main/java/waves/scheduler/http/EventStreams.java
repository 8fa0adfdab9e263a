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
  private final AnswerRoom answers;

  /** Lines that are ready to be sent, and the index that they reach. */
  private record Lines(EncodedAnswer encoded, long index) {}

  EventStreams(
      Backend backend, Leading leader, Transport forwarder, ApiGate gate, AnswerRoom answers) {
    this.answers = answers;
    this.backend = backend;
    this.leader = leader;
    this.forwarder = forwarder;
    this.gate = gate;
  }

  ApiRoute.Streamed serve(Context context) throws IOException {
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
    Lines opening =
        first.isEmpty() ? present(context, last) : lines(context, last.at(from), first.get());
    Share held = answers.hold(context, opening.encoded());
    context
        .contentType(EventLine.CONTENT_TYPE)
        .header(EventLine.LAST_HEADER, Long.toString(last.index()));
    try {
      OutputStream out;
      try (held) {
        if (follow) {
          endIfReaderVanishes(context);
        }
        out = new BufferedOutputStream(context.res().getOutputStream());
        opening.encoded().writePlainTo(out);
      }
      long position = opening.index();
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
      Lines lines = lines(context, last.at(position), next.get());
      try (Share _ = answers.hold(context, lines.encoded())) {
        lines.encoded().writePlainTo(out);
      }
      position = lines.index();
    }
  }

  private Lines lines(Context context, Cursor after, List<EventRecord> events) throws IOException {
    EncodedAnswer encoded =
        answers.encode(
            context,
            out -> {
              for (EventRecord event : events) {
                write(EventLine.of(after.at(event.getIndex()), event), out);
              }
            });
    return new Lines(encoded, events.isEmpty() ? after.index() : events.getLast().getIndex());
  }

  /** It is encoded whole, or a slow reader would keep a ledger that new files have replaced. */
  private Lines present(Context context, Cursor last) throws IOException {
    try (Share _ = answers.reserve(context, Footprint.LISTING)) {
      EventEntries.Sum sum = backend.events().sum();
      long epochMs = System.currentTimeMillis();
      EncodedAnswer encoded =
          answers.encode(
              context,
              out -> {
                write(EventLine.ofStream(null, Kind.RESET, epochMs, null), out);
                for (EventRecord event : sum.events()) {
                  write(EventLine.of(null, event), out);
                }
                write(EventLine.ofStream(last.at(sum.index()), Kind.CAUGHT_UP, epochMs, null), out);
              });
      return new Lines(encoded, sum.index());
    }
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
