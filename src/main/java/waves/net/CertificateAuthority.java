package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import waves.site.BadInput;

/** A cluster's own authority, kept in a credentials folder. It never replaces a file. */
public final class CertificateAuthority {
  private static final String KEY_FILE = "ca.key";
  private static final X500Name NAME = new X500Name("CN=waves cluster authority");
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(825);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path folder;
  private final PrivateKey key;
  private final byte[] keyId;

  private CertificateAuthority(Path folder, KeyPair pair) throws GeneralSecurityException {
    this.folder = folder;
    key = pair.getPrivate();
    keyId =
        new JcaX509ExtensionUtils()
            .createTruncatedSubjectKeyIdentifier(pair.getPublic())
            .getKeyIdentifier();
  }

  /** Whether a folder has an authority already. */
  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(Credentials.AUTHORITY_FILE));
  }

  /** Opens the authority in a folder, or makes one if the folder has none. */
  public static CertificateAuthority open(Path folder) throws IOException {
    Path keyFile = folder.resolve(KEY_FILE);
    Path certificateFile = folder.resolve(Credentials.AUTHORITY_FILE);
    try {
      if (Files.exists(keyFile)) {
        return new CertificateAuthority(
            folder,
            new KeyPair(
                Pem.certificate(Files.readString(certificateFile, US_ASCII)).getPublicKey(),
                Pem.key(Files.readString(keyFile, US_ASCII))));
      }
      if (existsIn(folder)) {
        throw new BadInput(
            folder + " has ca.pem but no ca.key; issue certificates where the key is kept");
      }
      KeyPair pair = newKeyPair();
      CertificateAuthority authority = new CertificateAuthority(folder, pair);
      X509v3CertificateBuilder certificate =
          unsigned(NAME, pair, AUTHORITY_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(authority.keyId))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      Files.createDirectories(folder);
      Files.writeString(certificateFile, authority.sign(certificate), US_ASCII);
      writeSecret(keyFile, Pem.ofKey(pair.getPrivate()));
      return authority;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException(keyFile + " cannot be used: " + e.getMessage(), e);
    }
  }

  /** Issues to each identity that has no file yet, and returns how many those were. */
  public int issue(Collection<Identity> identities) throws IOException {
    try {
      return identities.parallelStream()
          .distinct()
          .mapToInt(identity -> issueUnchecked(identity) ? 1 : 0)
          .sum();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Issues to one identity unless it has a file that names these hosts, and says whether it did.
   * The names are for clients that verify a server by its address, such as a browser or Prometheus.
   */
  public boolean issue(Identity identity, List<String> hostNames) throws IOException {
    Path file = identity.file(folder);
    boolean exists = Files.exists(file);
    if (exists && hostNames.isEmpty()) {
      return false;
    }
    Set<GeneralName> names = new LinkedHashSet<>(exists ? namesIn(file) : List.of());
    int named = names.size();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.uri()));
    for (String host : hostNames) {
      names.add(
          new GeneralName(
              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    if (names.size() == named) {
      return false;
    }
    String label = identity.uri();
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.CN, label.substring(0, Math.min(64, label.length())))
            .build();
    try {
      KeyPair pair = newKeyPair();
      X509v3CertificateBuilder certificate =
          unsigned(subject, pair, CERTIFICATE_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(
                  Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(keyId))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, purposes(identity.role()))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(names.toArray(GeneralName[]::new)));
      Files.createDirectories(folder.resolve(identity.role().word()));
      writeSecret(file, sign(certificate) + Pem.ofKey(pair.getPrivate()));
      return true;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate to " + identity, e);
    }
  }

  /**
   * Issues to each scheduler of a cluster, naming its API's host, and returns how many needed one.
   */
  public int issueSchedulers(ClusterFile cluster) throws IOException {
    int issued = 0;
    for (ClusterFile.Scheduler scheduler : cluster.schedulers()) {
      issued += issue(Identity.scheduler(scheduler.id()), List.of(scheduler.api().host())) ? 1 : 0;
    }
    return issued;
  }

  private static List<GeneralName> namesIn(Path file) throws IOException {
    try {
      var certificate =
          new JcaX509CertificateHolder(Pem.certificate(Files.readString(file, US_ASCII)));
      return List.of(
          GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName)
              .getNames());
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " cannot be used: " + e.getMessage(), e);
    }
  }

  private boolean issueUnchecked(Identity identity) {
    try {
      return issue(identity, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ExtendedKeyUsage purposes(Role role) {
    return switch (role) {
      case SCHEDULER, AGENT ->
          new ExtendedKeyUsage(
              new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
      case OPERATOR, VIEWER -> new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
    };
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder unsigned(X500Name subject, KeyPair pair, Duration life) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        NAME,
        Revocations.serialNumber(now, RANDOM),
        Date.from(now.minus(Revocations.BACKDATED)),
        Date.from(now.plus(life)),
        subject,
        pair.getPublic());
  }

  private String sign(X509v3CertificateBuilder certificate)
      throws IOException, OperatorCreationException {
    return Pem.ofCertificate(
        certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
  }

  /** A temporary file is readable by its owner alone, and the move leaves no half-written key. */
  private static void writeSecret(Path file, String pem) throws IOException {
    Path draft = Files.createTempFile(file.resolveSibling("."), ".", ".tmp");
    Files.writeString(draft, pem, US_ASCII);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
