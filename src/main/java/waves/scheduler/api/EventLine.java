package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.control.proto.EventRecord;
import waves.site.Json;

/**
 * One line of the stream of events.
 *
 * @param index null from a {@code RESET} until its {@code CAUGHT_UP}
 * @param cursor what to resume after: the index, with the cluster that it belongs to
 * @param host the VM's owner from now on, or null if it has none
 * @param trouble which one has begun or ended, in a {@code TROUBLE} or a {@code TROUBLE_OVER}
 */
public record EventLine(
    @Nullable Long index,
    @Nullable String cursor,
    Kind event,
    long epochMs,
    @Nullable String vm,
    @Nullable String host,
    @Nullable Long attempt,
    @Nullable String source,
    @Nullable String destination,
    @Nullable String hall,
    @Nullable String rack,
    @Nullable String drain,
    @Nullable String reason,
    Trouble.@Nullable Kind trouble) {
  public static final String CONTENT_TYPE = "application/x-ndjson";

  /** The header with the index of the last event that had committed when the request came. */
  public static final String LAST_HEADER = "Waves-Last-Event";

  /** The log's own kinds, and three that are about the stream. */
  public enum Kind {
    LISTED,
    FOUND,
    GONE,
    ADMITTED,
    SWITCHOVER,
    RESUMED,
    ABORTED,
    REVERTED,
    BLOCKED,
    UNBLOCKED,
    RACK_SAFE,
    RACK_UNSAFE,
    PROGRAM_FAILED,
    CHECK_FAILED,
    DRAIN,
    HOST_OUT,
    HOST_BACK,
    PREPARATION,
    LEFT_SHUT_OFF,
    SHUT_OFF,
    STARTED,
    TROUBLE,
    TROUBLE_OVER,
    /** Forget all that was read. The lines up to {@code CAUGHT_UP} give the present state. */
    RESET,
    CAUGHT_UP,
    /** The next event is no longer kept, and the stream ends. */
    TOO_FAR_BEHIND,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /** The last event that has committed. Its index is 0 if there is none. */
  public record LastEvent(long index, String cursor) {
    public LastEvent(Cursor last) {
      this(last.index(), last.toString());
    }

    /** A leader that has yet to be upgraded may give only the index. */
    public static Cursor parse(byte[] json) throws IOException {
      JsonNode last = Json.MAPPER.readTree(json);
      return Cursor.parse(last.path(last.has("cursor") ? "cursor" : "index").asText());
    }
  }

  public static EventLine of(@Nullable Cursor place, EventRecord logged) {
    return new EventLine(
        place == null ? null : place.index(),
        Objects.toString(place, null),
        Kind.valueOf(logged.getKind().name()),
        logged.getEpochMs(),
        Strings.emptyToNull(logged.getVm()),
        Strings.emptyToNull(logged.getHost()),
        logged.getAttempt() == 0 ? null : logged.getAttempt(),
        Strings.emptyToNull(logged.getSource()),
        Strings.emptyToNull(logged.getDestination()),
        Strings.emptyToNull(logged.getHall()),
        Strings.emptyToNull(logged.getRack()),
        Strings.emptyToNull(logged.getDrain()),
        Strings.emptyToNull(logged.getReason()),
        logged.getTrouble() == EventRecord.Trouble.NO_TROUBLE
            ? null
            : Trouble.Kind.valueOf(logged.getTrouble().name()));
  }

  public static EventLine ofStream(
      @Nullable Cursor place, Kind kind, long epochMs, @Nullable String reason) {
    return new EventLine(
        place == null ? null : place.index(),
        Objects.toString(place, null),
        kind,
        epochMs,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        reason,
        null);
  }
}
