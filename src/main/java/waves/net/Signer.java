package waves.net;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A key that signs certificates, and the name under which it does. */
final class Signer {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X500Name name;
  private final PrivateKey key;
  private final byte[] keyId;

  Signer(X500Principal name, PublicKey publicKey, PrivateKey key) throws GeneralSecurityException {
    this.name = X500Name.getInstance(name.getEncoded());
    this.key = key;
    keyId = idOf(publicKey);
  }

  Signer(X509Certificate own, PrivateKey key) throws GeneralSecurityException {
    this(own.getSubjectX500Principal(), own.getPublicKey(), key);
  }

  /** The certificate of an identity, which also has these DNS names and addresses, as PEM. */
  String ofIdentity(
      Identity identity, Set<GeneralName> hosts, PublicKey owned, Instant issued, Instant end)
      throws IOException {
    String uri = identity.uri();
    Set<GeneralName> names = new LinkedHashSet<>();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    names.addAll(hosts);
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.CN, uri.substring(0, Math.min(64, uri.length())))
            .build();
    return sign(
        unsigned(subject, owned, issued, end)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, purposes(identity.role()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new))));
  }

  /** The certificate of an authority that may have this many levels of others below it, as PEM. */
  String ofAuthority(
      X500Principal subject,
      PublicKey owned,
      int levels,
      Instant issued,
      Instant end,
      Extension... more)
      throws IOException, GeneralSecurityException {
    X509v3CertificateBuilder certificate =
        unsigned(X500Name.getInstance(subject.getEncoded()), owned, issued, end)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(levels))
            .addExtension(
                Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(idOf(owned)))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    for (Extension extension : more) {
      certificate.addExtension(extension);
    }
    return sign(certificate);
  }

  private static byte[] idOf(PublicKey key) throws GeneralSecurityException {
    return new JcaX509ExtensionUtils().createTruncatedSubjectKeyIdentifier(key).getKeyIdentifier();
  }

  private static ExtendedKeyUsage purposes(Role role) {
    return switch (role) {
      case SCHEDULER, AGENT ->
          new ExtendedKeyUsage(
              new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
      case OPERATOR, VIEWER -> new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
    };
  }

  private X509v3CertificateBuilder unsigned(
      X500Name subject, PublicKey owned, Instant issued, Instant end) throws IOException {
    return new JcaX509v3CertificateBuilder(
            name,
            Revocations.serialNumber(issued, RANDOM),
            Date.from(issued.minus(Revocations.BACKDATED)),
            Date.from(end),
            subject,
            owned)
        .addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(keyId));
  }

  private String sign(X509v3CertificateBuilder certificate) throws IOException {
    try {
      return Pem.ofCertificate(
          certificate
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the key of " + name, e);
    }
  }
}
