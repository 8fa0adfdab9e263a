package waves.net;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a peer for the identity that the cluster's authority gave it. The address that was dialled
 * plays no part: a host is reached at one address a link, and through relays.
 */
final class IdentityTrust extends X509ExtendedTrustManager {
  private final X509TrustManager authority;
  private final Predicate<Identity> accepted;
  private final Supplier<Revocations> revoked;

  IdentityTrust(
      X509TrustManager authority, Predicate<Identity> accepted, Supplier<Revocations> revoked) {
    this.revoked = revoked;
    this.authority = authority;
    this.accepted = accepted;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    authority.checkClientTrusted(chain, authType);
    checkIdentity(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    // TLS 1.3 has no type of key exchange to name, and this is the JDK's word for that.
    authority.checkServerTrusted(chain, "UNKNOWN");
    checkIdentity(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }

  private void checkIdentity(X509Certificate[] chain) throws CertificateException {
    X509Certificate certificate = chain[0];
    Identity peer = Identity.of(certificate);
    if (!accepted.test(peer)) {
      throw new CertificateException(peer + " is not expected on this connection");
    }
    // Others are let through the handshake, so that they can be told why they are refused.
    if (peer.role() == Role.SCHEDULER) {
      revoked.get().check(certificate);
    }
    // The authority signed a lone certificate itself. Some clients send the authority's after it.
    if (chain.length > 1 && !chain[1].equals(authority.getAcceptedIssuers()[0])) {
      checkDelegated(peer, chain);
    }
  }

  private void checkDelegated(Identity peer, X509Certificate[] chain) throws CertificateException {
    if (peer.role() != Role.AGENT || Issuers.schedulerOf(chain).isEmpty() || chain.length > 2) {
      throw new CertificateException("only the cluster's authority can certify " + peer);
    }
    revoked.get().checkSigner(chain);
  }
}
