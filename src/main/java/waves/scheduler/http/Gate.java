package waves.scheduler.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.function.Supplier;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Revocations;
import waves.net.Role;
import waves.scheduler.api.ReadToken;

/** Finds out who is calling, and whether they may. */
final class Gate {
  private static final String CERTIFICATES = "jakarta.servlet.request.X509Certificate";
  private static final String CALLER = "waves.caller";
  private static final String BEARER = "Bearer ";

  private final Credentials own;
  private final Supplier<Revocations> revoked;

  Gate(Credentials own, Supplier<Revocations> revoked) {
    this.revoked = revoked;
    this.own = own;
  }

  /** The caller of a request that {@link #admit} has passed. */
  static Identity caller(Context context) {
    return Objects.requireNonNull(context.attribute(CALLER));
  }

  void admit(Context context, Route.Access access) {
    if (access == Route.Access.ANYONE) {
      return;
    }
    X509Certificate[] verified = context.attribute(CERTIFICATES);
    boolean certified = verified != null && verified.length > 0;
    Identity caller;
    try {
      caller = verified != null && certified ? holder(verified[0]) : bearer(context);
    } catch (GeneralSecurityException e) {
      throw new Refusal(
          HttpStatus.UNAUTHORIZED,
          (certified ? "Refused: " : "The token is refused: ") + e.getMessage() + ".");
    }
    if (access == Route.Access.STEER && !(certified && caller.role() == Role.OPERATOR)) {
      throw new Refusal(
          HttpStatus.FORBIDDEN,
          (certified ? caller : "A token")
              + " may only read. This needs an operator's certificate.");
    }
    context.attribute(CALLER, caller);
  }

  private Identity holder(X509Certificate certificate) throws GeneralSecurityException {
    revoked.get().check(certificate);
    return Identity.of(certificate);
  }

  private Identity bearer(Context context) throws GeneralSecurityException {
    String header = context.header(Header.AUTHORIZATION);
    if (header == null || !header.startsWith(BEARER)) {
      throw new Refusal(
          HttpStatus.UNAUTHORIZED,
          "Show a client certificate from `waves certs`, or a bearer token from `waves token`.");
    }
    return ReadToken.check(
        header.substring(BEARER.length()), own, revoked.get(), System.currentTimeMillis());
  }
}
