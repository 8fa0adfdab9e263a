package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import waves.site.BadInput;

/** One identity's key and certificate, and the authority that it trusts. */
public final class Credentials {
  static final String AUTHORITY_FILE = "ca.pem";

  private final Identity identity;
  private final KeyManager keys;
  private final X509TrustManager authority;
  private volatile Revocations revoked = Revocations.NONE;

  private Credentials(Identity identity, KeyManager keys, X509TrustManager authority) {
    this.identity = identity;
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
      X509Certificate certificate = Pem.certificate(pem);
      if (!Identity.of(certificate).equals(identity)) {
        throw new GeneralSecurityException("it belongs to " + Identity.of(certificate));
      }
      // JKS, because PKCS12 would stretch the empty password of a store that never leaves memory.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setCertificateEntry("ca", Pem.certificate(Files.readString(authorityFile, US_ASCII)));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("SunX509");
      trust.init(store);
      X509TrustManager authority = (X509TrustManager) trust.getTrustManagers()[0];
      X509Certificate[] chain = {certificate};
      authority.checkClientTrusted(chain, "EC");
      store.setKeyEntry("own", Pem.key(pem), new char[0], chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, new char[0]);
      return new Credentials(identity, keys.getKeyManagers()[0], authority);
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
    return revoked;
  }

  /** Sets {@link #revoked}. */
  public void setRevoked(Revocations all) {
    revoked = all;
  }

  /** A context for either end, whose handshake fails unless the peer's identity is accepted. */
  public SSLContext context(Predicate<Identity> accepted) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {keys}, new TrustManager[] {trustManager(accepted)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no TLS 1.3", e);
    }
  }

  /** For libraries that build their own context. */
  public KeyManager keyManager() {
    return keys;
  }

  /** For libraries that build their own context. */
  public TrustManager trustManager(Predicate<Identity> accepted) {
    return new IdentityTrust(authority, accepted, this::revoked);
  }
}
