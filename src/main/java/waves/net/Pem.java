package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Keys and certificates as PEM text, on the JDK alone so that agents load no other provider. */
final class Pem {
  private static final String KEY = "PRIVATE KEY";
  private static final String PUBLIC_KEY = "PUBLIC KEY";
  private static final String CERTIFICATE = "CERTIFICATE";

  private Pem() {}

  static String ofKey(PrivateKey key) {
    return block(KEY, key.getEncoded());
  }

  static String ofPublicKey(PublicKey key) {
    return block(PUBLIC_KEY, key.getEncoded());
  }

  static PublicKey publicKey(String pem) throws GeneralSecurityException {
    return Keys.decode(body(PUBLIC_KEY, pem));
  }

  static String ofCertificate(byte[] der) {
    return block(CERTIFICATE, der);
  }

  static PrivateKey key(String pem) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(body(KEY, pem)));
  }

  static X509Certificate certificate(String pem) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(body(CERTIFICATE, pem)));
  }

  /** Every certificate in the text, in order. There is at least one. */
  static List<X509Certificate> certificates(String pem) throws GeneralSecurityException {
    String begin = "-----BEGIN " + CERTIFICATE;
    List<X509Certificate> all = new ArrayList<>(List.of(certificate(pem)));
    for (int at = pem.indexOf(begin); (at = pem.indexOf(begin, at + 1)) >= 0; ) {
      all.add(certificate(pem.substring(at)));
    }
    return List.copyOf(all);
  }

  private static String block(String label, byte[] der) {
    String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  private static byte[] body(String label, String pem) throws GeneralSecurityException {
    String begin = "-----BEGIN " + label + "-----";
    int from = pem.indexOf(begin);
    int to = pem.indexOf("-----END " + label + "-----", from);
    if (from < 0 || to < 0) {
      throw new GeneralSecurityException("it has no " + label + " block");
    }
    try {
      return Base64.getMimeDecoder().decode(pem.substring(from + begin.length(), to));
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("its " + label + " block is damaged", e);
    }
  }
}
