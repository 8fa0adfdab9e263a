package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.util.IPAddress;
import waves.site.BadInput;

/** A cluster's own authority, kept in a credentials folder. */
public final class CertificateAuthority {
  public static final String KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(825);
  private static final Duration RENEWED_WITHIN = Duration.ofDays(180);

  private final Path folder;
  private final Signer signer;
  private final Instant end;

  private CertificateAuthority(Path folder, X509Certificate own, PrivateKey key)
      throws GeneralSecurityException {
    this.folder = folder;
    signer = new Signer(own, key);
    end = own.getNotAfter().toInstant();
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
      if (!Files.exists(keyFile)) {
        if (existsIn(folder)) {
          throw new BadInput(
              folder + " has ca.pem but no ca.key; issue certificates where the key is kept");
        }
        KeyPair pair = Keys.generate();
        String certificate =
            new Signer(Issuers.cluster(), pair.getPublic(), pair.getPrivate())
                .ofAuthority(
                    Issuers.cluster(),
                    pair.getPublic(),
                    1,
                    Instant.now(),
                    Instant.now().plus(AUTHORITY_LIFE));
        Files.createDirectories(folder);
        Files.writeString(certificateFile, certificate, US_ASCII);
        Keys.write(keyFile, "", pair.getPrivate());
      }
      return new CertificateAuthority(
          folder,
          Pem.certificate(Files.readString(certificateFile, US_ASCII)),
          Pem.key(Files.readString(keyFile, US_ASCII)));
    } catch (GeneralSecurityException e) {
      throw new IOException(keyFile + " cannot be used: " + e.getMessage(), e);
    }
  }

  /** The operators and viewers whose files are in the folder. */
  public List<Identity> users() throws IOException {
    List<Identity> users = new ArrayList<>();
    for (Role role : List.of(Role.OPERATOR, Role.VIEWER)) {
      users.addAll(Identity.filedIn(folder, role));
    }
    return users;
  }

  /** Issues to each identity that needs a certificate, and returns how many those were. */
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
   * Issues to one identity unless it has a file that names these hosts and is far from its end, and
   * says whether it did. The names are for clients that verify a server by its address, such as a
   * browser or Prometheus.
   */
  public boolean issue(Identity identity, List<String> hostNames) throws IOException {
    Path file = identity.file(folder);
    var hosts = new LinkedHashSet<GeneralName>();
    for (String host : hostNames) {
      hosts.add(
          new GeneralName(
              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    Instant now = Instant.now();
    Instant issued = now;
    if (Files.exists(file)) {
      try {
        X509Certificate old = Pem.certificate(Files.readString(file, US_ASCII));
        List<GeneralName> named = namesIn(old);
        if (named.containsAll(hosts)
            && old.getNotAfter().toInstant().isAfter(now.plus(RENEWED_WITHIN))) {
          return false;
        }
        named.reversed().forEach(hosts::addFirst);
        // Renewing must not let a revoked owner in again.
        issued = Instant.ofEpochMilli(Revocations.issuedEpochMs(old));
      } catch (GeneralSecurityException e) {
        throw new IOException(file + " cannot be used: " + e.getMessage(), e);
      }
    }
    KeyPair pair = Keys.generate();
    Keys.write(
        file,
        signer.ofIdentity(identity, hosts, pair.getPublic(), issued, now.plus(CERTIFICATE_LIFE)),
        pair.getPrivate());
    return true;
  }

  /**
   * Gives each scheduler of a cluster a certificate that names its API's host, and an {@link
   * AgentAuthority}. Returns how many schedulers lacked either.
   */
  public int issueSchedulers(ClusterFile cluster) throws IOException {
    int issued = 0;
    for (ClusterFile.Scheduler scheduler : cluster.schedulers()) {
      boolean own = issue(Identity.scheduler(scheduler.id()), List.of(scheduler.api().host()));
      Path delegated = AgentAuthority.file(folder, scheduler.id());
      // A scheduler that is let in again needs an authority that is later than its revocation.
      if (own || !Files.exists(delegated)) {
        delegate(scheduler.id(), delegated);
        issued++;
      }
    }
    return issued;
  }

  /** The authority counts as issued with its scheduler's certificate, and is revoked with that. */
  private void delegate(String scheduler, Path file) throws IOException {
    KeyPair pair = Keys.generate();
    try {
      X509Certificate own =
          Pem.certificate(Files.readString(Identity.scheduler(scheduler).file(folder), US_ASCII));
      Instant issued = Instant.ofEpochMilli(Revocations.issuedEpochMs(own));
      Keys.write(
          file,
          signer.ofAuthority(
              Issuers.ofScheduler(scheduler), pair.getPublic(), 0, issued, end, noHostNames()),
          pair.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make " + file, e);
    }
  }

  /** Keeps browsers and curl from believing an authority about any DNS name or address. */
  private static Extension noHostNames() throws IOException {
    GeneralSubtree[] permitted = {
      new GeneralSubtree(new GeneralName(GeneralName.dNSName, "invalid"))
    };
    // An address and a mask of zeros, for IPv4 and for IPv6.
    GeneralSubtree[] excluded = {
      new GeneralSubtree(new GeneralName(GeneralName.iPAddress, new DEROctetString(new byte[8]))),
      new GeneralSubtree(new GeneralName(GeneralName.iPAddress, new DEROctetString(new byte[32])))
    };
    return Extension.create(
        Extension.nameConstraints, false, new NameConstraints(permitted, excluded));
  }

  private static List<GeneralName> namesIn(X509Certificate certificate)
      throws GeneralSecurityException {
    var extensions = new JcaX509CertificateHolder(certificate).getExtensions();
    return List.of(
        GeneralNames.fromExtensions(extensions, Extension.subjectAlternativeName).getNames());
  }

  private boolean issueUnchecked(Identity identity) {
    try {
      return issue(identity, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
