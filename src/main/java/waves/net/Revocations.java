package waves.net;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;

/**
 * Who has been shut out, and when. That covers every certificate issued to them until then, renewed
 * ones too, and none issued later.
 *
 * @param epochMsByIdentity by {@code ROLE:NAME}
 */
public record Revocations(Map<String, Long> epochMsByIdentity) {
  public static final Revocations NONE = new Revocations(Map.of());

  /** A certificate is valid from this long before it was issued. */
  static final Duration BACKDATED = Duration.ofDays(30);

  /** Throws if this certificate is revoked. */
  public void check(X509Certificate certificate) throws CertificateException {
    Identity owner = Identity.of(certificate);
    Long revokedMs = epochMsByIdentity.get(owner.toString());
    if (revokedMs != null
        && certificate.getNotBefore().getTime() + BACKDATED.toMillis() <= revokedMs) {
      throw new CertificateException("this certificate of " + owner + " is revoked");
    }
  }
}
