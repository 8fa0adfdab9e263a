package waves.scheduler.api;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Set;
import waves.net.Credentials;
import waves.net.Role;

/** A bearer token for a browser: an expiry that a user has signed. It only ever allows reading. */
public final class ReadToken {
  public static final Duration LONGEST_LIFE = Duration.ofDays(7);

  private static final String PURPOSE = "waves read token until ";
  private static final Duration CLOCK_SLACK = Duration.ofHours(1);

  private ReadToken() {}

  /** A token in this user's name. */
  public static String issue(Credentials user, long expiresEpochMs) {
    return SignedText.sign(user, PURPOSE, Long.toString(expiresEpochMs));
  }

  /** The certificate in a valid token, by the authority that {@code own} trusts. */
  public static X509Certificate check(String token, Credentials own, long nowEpochMs)
      throws GeneralSecurityException {
    SignedText signed = SignedText.check(token, PURPOSE, own, Set.of(Role.OPERATOR, Role.VIEWER));
    try {
      checkExpiry(Long.parseLong(signed.text()), nowEpochMs);
    } catch (NumberFormatException e) {
      throw new GeneralSecurityException("it is malformed", e);
    }
    return signed.signer();
  }

  static void checkExpiry(long expiresEpochMs, long nowEpochMs) throws GeneralSecurityException {
    if (expiresEpochMs < nowEpochMs) {
      throw new GeneralSecurityException("it has expired");
    }
    if (expiresEpochMs > nowEpochMs + LONGEST_LIFE.plus(CLOCK_SLACK).toMillis()) {
      throw new GeneralSecurityException("it lasts over " + LONGEST_LIFE.toDays() + " days");
    }
  }
}
