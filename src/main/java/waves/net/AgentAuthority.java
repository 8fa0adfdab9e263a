package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import waves.site.BadInput;

/** A scheduler's own intermediate authority, which every peer believes about agents alone. */
public final class AgentAuthority {
  /** How long its certificates last. Each is renewed once half of that is left. */
  public static final Duration LIFE = Duration.ofDays(365);

  private final String scheduler;
  private final X509Certificate own;
  private final PrivateKey key;
  private final String ownPem;

  private AgentAuthority(String scheduler, String pem) throws GeneralSecurityException {
    this.scheduler = scheduler;
    own = Pem.certificate(pem);
    key = Pem.key(pem);
    ownPem = Pem.ofCertificate(own.getEncoded());
  }

  /** Where a credentials folder keeps this scheduler's. */
  public static Path file(Path credentials, String scheduler) {
    return credentials.resolve("signer").resolve(scheduler + ".pem");
  }

  /** Empty if the scheduler was given none. */
  public static Optional<AgentAuthority> load(Path credentials, String scheduler)
      throws IOException {
    Path file = file(credentials, scheduler);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(new AgentAuthority(scheduler, Files.readString(file, US_ASCII)));
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " cannot be used: " + e.getMessage(), e);
    }
  }

  /** Whose it is. */
  public String scheduler() {
    return scheduler;
  }

  /**
   * An agent's certificate and this authority's, as PEM.
   *
   * @param admittedEpochMs when the host was let in. The certificate counts as issued then, so any
   *     later revocation covers it, even one that this scheduler has yet to hear of.
   */
  public String certify(String host, PublicKey hostKey, long admittedEpochMs, Instant now)
      throws IOException {
    Instant end = Collections.min(List.of(now.plus(LIFE), own.getNotAfter().toInstant()));
    Instant issued = Instant.ofEpochMilli(admittedEpochMs);
    return signer().ofIdentity(Identity.agent(host), Set.of(), hostKey, issued, end) + ownPem;
  }

  /** Not made at the start, since its library's jars are signed, and slow to open. */
  private Signer signer() throws IOException {
    try {
      return new Signer(own, key);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot sign as the authority of " + scheduler, e);
    }
  }
}
