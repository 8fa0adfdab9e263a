package waves.net;

import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** The names under which the cluster's authority and the schedulers' own sign. */
final class Issuers {
  private static final String CLUSTER = "CN=waves cluster authority";
  private static final String FOR_AGENTS = ",OU=waves authority for agents";

  private Issuers() {}

  static X500Principal cluster() {
    return new X500Principal(CLUSTER);
  }

  static X500Principal ofScheduler(String id) {
    return new X500Principal("CN=" + id + FOR_AGENTS);
  }

  /**
   * The scheduler that signed for the owner of a verified chain, if one did. Its name is read from
   * its own certificate, since it may spell the issuer of those that it signs in any case.
   */
  static Optional<String> schedulerOf(Certificate... chain) {
    String issuer =
        chain.length < 2 ? "" : ((X509Certificate) chain[1]).getSubjectX500Principal().getName();
    return issuer.endsWith(FOR_AGENTS)
        ? Optional.of(issuer.substring("CN=".length(), issuer.length() - FOR_AGENTS.length()))
        : Optional.empty();
  }
}
