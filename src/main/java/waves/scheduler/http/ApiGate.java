package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.function.UnaryOperator;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Revocations;
import waves.net.Role;
import waves.scheduler.api.ReadToken;

/** Finds out who is calling, and whether they may. */
final class ApiGate {
  private static final String CERTIFICATES = "jakarta.servlet.request.X509Certificate";
  private static final String CALLER = "waves.caller";
  private static final String BEARER = "Bearer ";

  /** Names the caller for whom a follower asks. It gives no right to anything. */
  private static final String ON_BEHALF = "Waves-On-Behalf";

  /** The same caller as a client, so that it has one share whichever scheduler it asks. */
  private static final String CLIENT = "Waves-Client";

  /** Someone, and when the certificate that they showed was issued. */
  record Caller(Identity identity, long issuedEpochMs) {
    String name() {
      return identity.name();
    }
  }

  private final Credentials own;
  private final Backend backend;

  ApiGate(Credentials own, Backend backend) {
    this.backend = backend;
    this.own = own;
  }

  /** The caller of a request that {@link #admit} has passed. */
  static Caller caller(Context context) {
    return Objects.requireNonNull(context.attribute(CALLER));
  }

  /**
   * Names whoever shares one rate and one share of each quota: a certificate, or the tokens that it
   * has signed, at one address.
   */
  static String client(Context context) {
    if (isForwarded(context)) {
      // A follower of an earlier release names only the caller.
      return context.header(CLIENT) instanceof String named
          ? URLDecoder.decode(named, UTF_8)
          : Objects.requireNonNull(context.header(ON_BEHALF));
    }
    Caller caller = context.attribute(CALLER);
    String who = caller == null ? "anyone" : caller.identity().toString();
    boolean byToken = caller != null && !isCertified(context);
    return (byToken ? "a token of " : "") + who + " at " + context.req().getRemoteAddr();
  }

  /** Whether a follower asks for somebody else. */
  static boolean isForwarded(Context context) {
    return context.attribute(CALLER) instanceof Caller caller
        && caller.identity().role() == Role.SCHEDULER
        && context.header(ON_BEHALF) != null;
  }

  private static boolean isCertified(Context context) {
    return context.attribute(CERTIFICATES) instanceof X509Certificate[] chain && chain.length > 0;
  }

  /** A read from the leader, which then judges this request's caller by its own revocations. */
  static UnaryOperator<HttpRequest.Builder> readOnBehalf(Context context) {
    Caller caller = caller(context);
    String name = URLEncoder.encode(caller.identity().toString(), UTF_8);
    String client = URLEncoder.encode(client(context), UTF_8);
    return request ->
        request.GET().header(ON_BEHALF, caller.issuedEpochMs() + " " + name).header(CLIENT, client);
  }

  void admit(Context context, ApiRoute.Access access) {
    if (access == ApiRoute.Access.ANYONE) {
      return;
    }
    X509Certificate[] verified = context.attribute(CERTIFICATES);
    boolean certified = isCertified(context);
    Identity caller;
    try {
      X509Certificate certificate = verified != null && certified ? verified[0] : bearer(context);
      certificate.checkValidity(); // A session can outlast it.
      caller = Identity.of(certificate);
      context.attribute(CALLER, new Caller(caller, Revocations.issuedEpochMs(certificate)));
    } catch (GeneralSecurityException e) {
      throw unauthorized(context, e);
    }
    refuseIfRevoked(context);
    if (access.needsOperator() && !(certified && caller.role() == Role.OPERATOR)) {
      throw new HttpRefusal(
          HttpStatus.FORBIDDEN,
          (certified ? caller : "A token")
              + (access.reads() ? " may not read what can hold secrets." : " may only read.")
              + " This needs an operator's certificate.");
    }
    if (access != ApiRoute.Access.DIAGNOSE && !backend.log().knowsRevocations()) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "It has not reached a majority since it started, so it cannot know who is revoked. Start"
              + " the other schedulers; see `waves replicas`.");
    }
  }

  /**
   * Called again once an answer is ready, since a leader has by then applied all that came before.
   */
  void refuseIfRevoked(Context context) {
    Caller caller = context.attribute(CALLER);
    if (caller == null) {
      return;
    }
    String behalf = context.header(ON_BEHALF);
    Revocations revoked = backend.revocations();
    try {
      revoked.check(caller.identity(), caller.issuedEpochMs());
      if (behalf != null) {
        int space = behalf.indexOf(' ');
        revoked.check(
            Identity.parse(URLDecoder.decode(behalf.substring(space + 1), UTF_8)),
            Long.parseLong(behalf.substring(0, Math.max(0, space))));
      }
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw unauthorized(context, e);
    }
  }

  private static HttpRefusal unauthorized(Context context, Exception cause) {
    String what = isCertified(context) ? "Refused: " : "The token is refused: ";
    return new HttpRefusal(HttpStatus.UNAUTHORIZED, what + cause.getMessage() + ".");
  }

  private X509Certificate bearer(Context context) throws GeneralSecurityException {
    String header = context.header(Header.AUTHORIZATION);
    if (header == null || !header.startsWith(BEARER)) {
      throw new HttpRefusal(
          HttpStatus.UNAUTHORIZED,
          "Show a client certificate from `waves certs`, or a bearer token from `waves token`.");
    }
    return ReadToken.check(header.substring(BEARER.length()), own, System.currentTimeMillis());
  }
}
