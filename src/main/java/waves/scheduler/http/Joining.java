package waves.scheduler.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import waves.control.proto.HostKey;
import waves.net.AgentAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Keys;
import waves.scheduler.api.JoinToken;
import waves.scheduler.logging.EventLog;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Shell;
import waves.site.SiteCheck;

/** Gives an agent's certificate to a host that shows a {@link JoinToken}. */
final class Joining {
  /** Anyone may send a request, so it is kept small. */
  private static final int MOST_BYTES = 128 << 10;

  private static final Duration POLL_WAIT = Duration.ofSeconds(3);

  private final Backend backend;
  private final Credentials own;
  private final Optional<AgentAuthority> authority;

  Joining(Backend backend, Credentials own) {
    this.backend = backend;
    this.own = own;
    authority = backend.agentAuthority();
  }

  JoinToken.Joined join(Context context) throws IOException {
    JsonNode body = body(context);
    String host = body.path("host").asText();
    Instant now = Instant.now();
    try {
      JoinToken.Checked leave =
          JoinToken.check(body.path("token").asText(), host, own, now.toEpochMilli());
      if (host.isBlank() || host.length() > SiteCheck.MOST_NAME_CHARS) {
        throw new BadInput("A host's name has 1 to " + SiteCheck.MOST_NAME_CHARS + " characters.");
      }
      String held = body.path("held_certificates").asText("");
      PublicKey made = invited(leave.token(), host, key(body, "public_key"), held);
      AgentAuthority signer = readySigner();
      long admittedMs = Math.min(leave.token().issuedEpochMs(), now.toEpochMilli());
      backend.revocations().check(leave.maker());
      if (backend.revocations().covers(Identity.agent(host), admittedMs)) {
        throw new GeneralSecurityException(host + " has been revoked since it was made");
      }
      PublicKey key = logged(host, made, held, admittedMs);
      EventLog.info(
          "joined", "host", host, "from", context.ip(), "user", Identity.of(leave.maker()).name());
      return new JoinToken.Joined(signer.certify(host, key, admittedMs, now));
    } catch (GeneralSecurityException e) {
      throw new HttpRefusal(
          HttpStatus.UNAUTHORIZED, "The token is refused: " + e.getMessage() + ".");
    }
  }

  /** The key to offer to the log. A host that repeats its join holds the invited one already. */
  private static PublicKey invited(JoinToken token, String host, PublicKey made, String held)
      throws GeneralSecurityException {
    if (token.admits(host, made)) {
      return made;
    } else if (!held.isEmpty() && token.admits(host, Keys.certified(held))) {
      return Keys.certified(held);
    }
    throw new GeneralSecurityException(
        "it is for another key of %s. Run `waves join --print-key` on that host, and invite what it prints"
            .formatted(host));
  }

  /**
   * The new key or the held one, whichever is the host's in the log. That takes the new one if it
   * has none.
   */
  private PublicKey logged(String host, PublicKey made, String held, long admittedMs)
      throws GeneralSecurityException {
    HostKey.Builder offer = HostKey.newBuilder().setHost(host).setAdmittedEpochMs(admittedMs);
    ByteString digest =
        HttpWaits.await(
                backend.offerKey(offer.setKeySha256(Keys.digest(made)).build()), HttpWaits.COMMIT)
            .orElseThrow(HttpRefusal.NotLeader::new);
    Identity agent = Identity.agent(host);
    PublicKey old = held.isEmpty() ? made : Keys.certified(held);
    if (Keys.digest(made).equals(digest)) {
      return made;
    } else if (digest.isEmpty()
        ? own.admits(agent, held, backend.revocations())
        : Keys.digest(old).equals(digest)) {
      return old;
    }
    throw new GeneralSecurityException(
        "%s has joined with another key. If it has lost that one, run `%s` and invite it again"
            .formatted(host, Shell.command("waves revoke", agent.toString())));
  }

  private AgentAuthority readySigner() {
    if (authority.isEmpty()) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "It has no key to sign with. Run `waves certs`, and give it its file in signer/.");
    }
    if (!backend.log().learnRevocations(POLL_WAIT)) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "It cannot reach a majority, so it cannot know who is revoked. See `waves replicas`.");
    }
    return authority.get();
  }

  private static JsonNode body(Context context) {
    Bodies.requireJson(context);
    try {
      return Json.MAPPER.readTree(context.bodyInputStream().readNBytes(MOST_BYTES));
    } catch (IOException e) {
      throw new BadInput("This is not JSON of at most " + MOST_BYTES + " bytes.", e);
    }
  }

  private static PublicKey key(JsonNode body, String field) {
    try {
      return Keys.decode(Base64.getDecoder().decode(body.path(field).asText()));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BadInput(field + " is not an EC key in Base64.", e);
    }
  }
}
