package waves.net;

import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** The names under which the cluster's authority and the schedulers' own sign. */
public final class Issuers {
  private static final String CLUSTER = "CN=waves cluster authority";
  private static final String FOR_AGENTS = ",OU=waves authority for agents";

  private Issuers() {}

  static X500Principal cluster() {
    return new X500Principal(CLUSTER);
  }

  static X500Principal ofScheduler(String id) {
    return new X500Principal("CN=" + id + FOR_AGENTS);
  }

  /** The scheduler that signed a verified certificate, if one did. */
  public static Optional<String> schedulerOf(X509Certificate certificate) {
    String issuer = certificate.getIssuerX500Principal().getName();
    return issuer.endsWith(FOR_AGENTS)
        ? Optional.of(issuer.substring("CN=".length(), issuer.length() - FOR_AGENTS.length()))
        : Optional.empty();
  }
}
