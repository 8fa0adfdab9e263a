package waves.scheduler.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import waves.net.Credentials;
import waves.net.Role;

/**
 * A bearer token for a browser: a user's certificate and an expiry, signed with that user's key.
 * Any scheduler can check one alone, so it outlives a failover. It only ever allows reading.
 */
public final class ReadToken {
  public static final Duration LONGEST_LIFE = Duration.ofDays(7);

  private static final String ALGORITHM = "SHA256withECDSA";
  private static final String PURPOSE = "waves read token until ";
  private static final Duration CLOCK_SLACK = Duration.ofHours(1);

  private ReadToken() {}

  /** A token in this user's name. */
  public static String issue(Credentials user, long expiresEpochMs) {
    X509KeyManager keys = (X509KeyManager) user.keyManager();
    String alias = keys.chooseClientAlias(new String[] {"EC"}, null, null);
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(keys.getPrivateKey(alias));
      signature.update(signed(expiresEpochMs));
      Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
      return String.join(
          ".",
          base64.encodeToString(keys.getCertificateChain(alias)[0].getEncoded()),
          Long.toString(expiresEpochMs),
          base64.encodeToString(signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the key of " + user.identity(), e);
    }
  }

  /** The certificate in a valid token, by the authority that {@code own} trusts. */
  public static X509Certificate check(String token, Credentials own, long nowEpochMs)
      throws GeneralSecurityException {
    String[] parts = token.split("\\.", -1);
    if (parts.length != 3) {
      throw new GeneralSecurityException("it is malformed");
    }
    try {
      Base64.Decoder base64 = Base64.getUrlDecoder();
      var certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(base64.decode(parts[0])));
      var trust =
          (X509TrustManager)
              own.trustManager(user -> user.role() == Role.OPERATOR || user.role() == Role.VIEWER);
      trust.checkClientTrusted(new X509Certificate[] {certificate}, "EC");

      long expiresEpochMs = Long.parseLong(parts[1]);
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(certificate);
      signature.update(signed(expiresEpochMs));
      if (!signature.verify(base64.decode(parts[2]))) {
        throw new GeneralSecurityException("its signature is wrong");
      }
      if (expiresEpochMs < nowEpochMs) {
        throw new GeneralSecurityException("it has expired");
      }
      if (expiresEpochMs > nowEpochMs + LONGEST_LIFE.plus(CLOCK_SLACK).toMillis()) {
        throw new GeneralSecurityException("it lasts over " + LONGEST_LIFE.toDays() + " days");
      }
      return certificate;
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("it is malformed", e);
    }
  }

  private static byte[] signed(long expiresEpochMs) {
    return (PURPOSE + expiresEpochMs).getBytes(US_ASCII);
  }
}
