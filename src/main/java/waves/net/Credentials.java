package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.LoggerFactory;
import waves.control.proto.Certified;
import waves.site.BadInput;

/** One identity's key and certificate, and the authority that it trusts. */
public final class Credentials {
  public static final String AUTHORITY_FILE = "ca.pem";

  private final Identity identity;
  private final Path file;
  private final OwnKey keys;
  private final X509TrustManager authority;
  private final AtomicReference<Revocations> revoked = new AtomicReference<>(Revocations.NONE);

  private Credentials(Identity identity, Path file, OwnKey keys, X509TrustManager authority) {
    this.identity = identity;
    this.file = file;
    this.keys = keys;
    this.authority = authority;
  }

  /** Reads {@code ca.pem} and the identity's own file from a credentials folder. */
  public static Credentials load(Path folder, Identity identity) throws IOException {
    Path own = identity.file(folder);
    Path authorityFile = folder.resolve(AUTHORITY_FILE);
    for (Path needed : new Path[] {own, authorityFile}) {
      if (!Files.isReadable(needed)) {
        String cause =
            Files.notExists(needed)
                ? "`waves certs` makes it"
                : "the user " + System.getProperty("user.name") + " has no permission";
        throw new BadInput("cannot read " + needed + ", which " + identity + " needs; " + cause);
      }
    }
    try {
      String pem = Files.readString(own, US_ASCII);
      var loaded =
          new Credentials(
              identity,
              own,
              new OwnKey(Pem.key(pem), Pem.certificates(pem)),
              trusting(Files.readString(authorityFile, US_ASCII)));
      loaded.checkOwn(loaded.keys.chain);
      loaded.setRevoked(loaded.remembered());
      return loaded;
    } catch (GeneralSecurityException e) {
      if (Throwables.getRootCause(e) instanceof CertificateNotYetValidException early) {
        // Not bad input, after which a service stays down: the clock may be set in a moment.
        throw new UncheckedIOException(
            new IOException(
                "%s is not valid yet (%s). Is this machine's clock set?"
                    .formatted(own, early.getMessage()),
                e));
      }
      throw new BadInput(own + " cannot be used with " + authorityFile + ": " + e.getMessage(), e);
    }
  }

  /** A context that shows no certificate, and accepts only the schedulers of this authority. */
  public static SSLContext anonymous(String authorityPem)
      throws GeneralSecurityException, IOException {
    return context(
        new IdentityTrust(
            trusting(authorityPem), peer -> peer.role() == Role.SCHEDULER, () -> Revocations.NONE));
  }

  /** What a scheduler needs to know of a certificate to tell when to renew it. */
  public static Certified describe(List<X509Certificate> chain) {
    return Certified.newBuilder()
        .setExpiresEpochMs(chain.getFirst().getNotAfter().getTime())
        .setSigner(Issuers.schedulerOf(chain.toArray(X509Certificate[]::new)).orElse(""))
        .build();
  }

  public X509Certificate certificate() {
    return keys.chain.getFirst();
  }

  /** Its certificate, and then that of the scheduler that signed it, if one did. */
  public List<X509Certificate> chain() {
    return keys.chain;
  }

  public PrivateKey key() {
    return keys.key;
  }

  /** When its own certificate or the authority's ends, whichever is first. */
  public long expiresEpochMs() {
    return Math.min(
        certificate().getNotAfter().getTime(),
        authority.getAcceptedIssuers()[0].getNotAfter().getTime());
  }

  /** Stores new certificates for the same identity and key, and shows them from then on. */
  public synchronized void renew(String certificates) throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = Pem.certificates(certificates);
    checkOwn(chain);
    X509Certificate stored = Pem.certificate(Files.readString(file, US_ASCII));
    for (X509Certificate other : List.of(chain.getFirst(), stored)) {
      if (!other.getPublicKey().equals(certificate().getPublicKey())) {
        throw new GeneralSecurityException("it, or " + file + ", is for another key");
      }
    }
    Keys.write(file, certificates, keys.key);
    keys.chain = chain;
  }

  /** TLS 1.3 alone, and a server demands the client's certificate. Set these on every socket. */
  public static SSLParameters parameters() {
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setNeedClientAuth(true);
    // The JDK would otherwise make a second key for each hello, which no peer uses.
    parameters.setNamedGroups(new String[] {"x25519"});
    return parameters;
  }

  /** Whose credentials these are. */
  public Identity identity() {
    return identity;
  }

  /** Who its owner has been told is revoked. It stays the same object until there is news. */
  public Revocations revoked() {
    return requireNonNull(revoked.get());
  }

  /** Sets {@link #revoked}. */
  public void setRevoked(Revocations all) {
    revoked.set(all);
  }

  /** Adds to {@link #revoked}. Says whether that was news, and never waits for the disk. */
  public boolean addRevoked(Revocations heard) {
    Revocations before =
        revoked.getAndUpdate(known -> {
          Revocations all = known.and(heard);
          return all.equals(known) ? known : all;
        });
    return !revoked().equals(before);
  }

  /** Keeps the revoked schedulers beside its own file, for its owner's next process. */
  public synchronized void keepRevoked() {
    try {
      Revocations stored = remembered();
      String text = stored.and(revoked()).schedulersAsText();
      if (!Revocations.parse(text).equals(stored)) {
        Keys.writeSecret(revokedFile(), text);
        // Root may run a command with another's certificate.
        Files.setPosixFilePermissions(revokedFile(), PosixFilePermissions.fromString("rw-r--r--"));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Credentials.class)
          .warn("cannot keep the revoked schedulers in {}: {}", revokedFile(), e.toString());
    }
  }

  private Revocations remembered() throws IOException {
    try {
      return Files.exists(revokedFile())
          ? Revocations.parse(Files.readString(revokedFile()))
          : Revocations.NONE;
    } catch (IllegalArgumentException e) {
      throw new BadInput(revokedFile() + " is damaged; delete it, and it is fetched again", e);
    }
  }

  private Path revokedFile() {
    return file.resolveSibling(file.getFileName() + ".revoked");
  }

  /** A context for either end, whose handshake fails unless the peer's identity is accepted. */
  public SSLContext context(Predicate<Identity> accepted) {
    return context(trustManager(accepted), keys);
  }

  /** For libraries that build their own context. */
  public KeyManager keyManager() {
    return keys;
  }

  /** For libraries that build their own context. */
  public X509TrustManager trustManager(Predicate<Identity> accepted) {
    return new IdentityTrust(authority, accepted, this::revoked);
  }

  /** The same for a server that keeps {@link VerifiedChains} in this file. */
  X509TrustManager trustManager(Predicate<Identity> accepted, Path verified, Executor writer) {
    var remembering = new VerifiedChains(authority, key().getEncoded(), verified, writer);
    return new IdentityTrust(remembering, accepted, this::revoked);
  }

  /** Whether these certificates, as PEM, would let their holder in as this owner. */
  public boolean admits(Identity owner, String certificates, Revocations shutOut) {
    try {
      var chain = Pem.certificates(certificates).toArray(X509Certificate[]::new);
      new IdentityTrust(authority, owner::equals, () -> shutOut).checkClientTrusted(chain, "EC");
      shutOut.check(chain);
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private void checkOwn(List<X509Certificate> chain) throws GeneralSecurityException {
    if (!Identity.of(chain.getFirst()).equals(identity)) {
      throw new GeneralSecurityException("it belongs to " + Identity.of(chain.getFirst()));
    }
    new IdentityTrust(authority, _ -> true, this::revoked)
        .checkClientTrusted(chain.toArray(X509Certificate[]::new), "EC");
  }

  private static SSLContext context(TrustManager trust, KeyManager... keys) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no TLS 1.3", e);
    }
  }

  private static X509TrustManager trusting(String authorityPem)
      throws GeneralSecurityException, IOException {
    // JKS, because PKCS12 is slower to load.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("ca", Pem.certificate(authorityPem));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("SunX509");
    trust.init(store);
    return (X509TrustManager) trust.getTrustManagers()[0];
  }
}
