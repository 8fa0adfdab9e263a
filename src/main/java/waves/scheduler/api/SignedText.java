package waves.scheduler.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Set;
import waves.net.Credentials;
import waves.net.Role;

/**
 * Text that a user has signed for one purpose, with the user's certificate. Any scheduler can check
 * it alone, so it outlives a failover.
 */
record SignedText(X509Certificate signer, String text) {
  private static final String ALGORITHM = "SHA256withECDSA";

  /** One word, if the text is one word with no dot. */
  static String sign(Credentials user, String purpose, String text) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(user.key());
      signature.update((purpose + text).getBytes(US_ASCII));
      Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
      return String.join(
          ".",
          base64.encodeToString(user.certificate().getEncoded()),
          text,
          base64.encodeToString(signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the key of " + user.identity(), e);
    }
  }

  /** The text of a token, which nothing yet vouches for. */
  static String unchecked(String token) throws GeneralSecurityException {
    return parts(token)[1];
  }

  /**
   * Reads a token whose signer has one of these roles from the authority that {@code own} trusts.
   */
  static SignedText check(String token, String purpose, Credentials own, Set<Role> roles)
      throws GeneralSecurityException {
    String[] parts = parts(token);
    try {
      Base64.Decoder base64 = Base64.getUrlDecoder();
      var certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(base64.decode(parts[0])));
      var trust = own.trustManager(user -> roles.contains(user.role()));
      trust.checkClientTrusted(new X509Certificate[] {certificate}, "EC");
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(certificate);
      signature.update((purpose + parts[1]).getBytes(US_ASCII));
      if (!signature.verify(base64.decode(parts[2]))) {
        throw new GeneralSecurityException("its signature is wrong");
      }
      return new SignedText(certificate, parts[1]);
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("it is malformed", e);
    }
  }

  private static String[] parts(String token) throws GeneralSecurityException {
    String[] parts = token.split("\\.", -1);
    if (parts.length != 3) {
      throw new GeneralSecurityException("it is malformed");
    }
    return parts;
  }
}
