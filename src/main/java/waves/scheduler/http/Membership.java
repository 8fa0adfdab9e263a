package waves.scheduler.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import waves.net.Address;
import waves.scheduler.api.Replica;
import waves.scheduler.logging.EventLog;
import waves.scheduler.raft.ReplicatedLog;
import waves.site.BadInput;
import waves.site.Json;

/** Changes which schedulers take part in the log, and backs that log up. */
final class Membership {
  private static final int MOST_REPLACEMENT_BYTES = 16 << 10;
  private static final Duration REPLACE_WAIT = Duration.ofMinutes(5);
  private static final Duration POLL_WAIT = Duration.ofSeconds(3);

  private final Backend backend;
  private final Leading leader;
  private final Bodies bodies;
  private final ApiGate gate;

  Membership(Backend backend, Leading leader, Bodies bodies, ApiGate gate) {
    this.gate = gate;
    this.backend = backend;
    this.leader = leader;
    this.bodies = bodies;
  }

  Replica vouch(Context context) {
    Bodies.requireJson(context);
    // The log checks the sender of every other command.
    if (!backend.log().learnRevocations(POLL_WAIT)) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "It cannot reach a majority, so it cannot know who is revoked. Start or reconnect the"
              + " other schedulers; see `waves replicas`.");
    }
    gate.refuseIfRevoked(context);
    EventLog.warn("vouched", "user", ApiGate.caller(context).name());
    backend.log().vouch();
    return backend.replica();
  }

  /** The first read proves that this scheduler leads, and so has every acknowledged command. */
  byte[] backUp(Context context) {
    Bodies.requireJson(context);
    leader.lastEvent();
    byte[] backup;
    try {
      backup = backend.log().backUp(leader::lastEvent);
    } catch (IOException e) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE, "No backup was made, so repeat it: " + e.getMessage());
    }
    gate.refuseIfRevoked(context);
    EventLog.info("backed_up", "user", ApiGate.caller(context).name(), "bytes", backup.length);
    return backup;
  }

  Replica.Members replace(Context context) throws IOException {
    Bodies.requireJson(context);
    leader.require();
    JsonNode body;
    Address raft;
    try (Share _ = bodies.admit(context)) {
      byte[] json = Bodies.read(context);
      if (json.length > MOST_REPLACEMENT_BYTES) {
        throw new BadInput("This is not a replacement: it is too long.");
      }
      body = Json.MAPPER.readTree(json);
      raft = Address.parse(body.path("raft").asText());
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new BadInput("This is not a replacement: " + e.getMessage(), e);
    }
    String dead = body.path("dead").asText();
    String id = body.path("id").asText();
    EventLog.warn("replacing", "dead", dead, "new", id, "user", ApiGate.caller(context).name());
    var members =
        backend
            .log()
            .replace(dead, id, raft)
            .exceptionally(error -> {
              Throwable cause = Throwables.getRootCause(error);
              throw cause instanceof ReplicatedLog.NotReplaced
                  ? new HttpRefusal(HttpStatus.CONFLICT, "Not replaced: " + cause.getMessage())
                  : new HttpRefusal(
                      HttpStatus.SERVICE_UNAVAILABLE,
                      "The replacement may yet take effect, so repeat it: " + cause.getMessage());
            });
    return new Replica.Members(HttpWaits.await(members, REPLACE_WAIT));
  }
}
