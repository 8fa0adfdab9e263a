package waves.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedChainsTest {
  private static final Identity ONE = Identity.agent("h1");
  private static final Identity OTHER = Identity.agent("h2");
  private static final byte[] SECRET = {1};

  /** Counts the chains that it is asked about, and refuses them all once it is told to. */
  private static final class Authority implements X509TrustManager {
    X509Certificate own;
    int checks;
    boolean refuses;

    Authority(X509Certificate own) {
      this.own = own;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checks++;
      if (refuses) {
        throw new CertificateException("bad signature");
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {
      throw new AssertionError();
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[] {own};
    }
  }

  @TempDir Path folder;
  private Authority authority;
  private X509Certificate[] chain;

  @BeforeEach
  void verifyOne() throws Exception {
    CertificateAuthority.open(folder).issue(List.of(ONE, OTHER));
    authority = new Authority(Pem.certificate(Files.readString(folder.resolve("ca.pem"))));
    chain = chainOf(ONE);
    started(SECRET).checkClientTrusted(chain, "EC");
  }

  private X509Certificate[] chainOf(Identity agent) throws IOException {
    return Credentials.load(folder, agent).chain().toArray(X509Certificate[]::new);
  }

  private VerifiedChains started(byte[] secret) {
    return new VerifiedChains(authority, secret, folder.resolve("verified"), Runnable::run);
  }

  private void assertRefused(VerifiedChains trust, X509Certificate[] shown) {
    authority.refuses = true;
    assertThatThrownBy(() -> trust.checkClientTrusted(shown, "EC")).hasMessage("bad signature");
  }

  @Test
  void aSignatureIsNotCheckedAgainAfterARestart() throws Exception {
    started(SECRET).checkClientTrusted(chain, "EC");
    assertThat(authority.checks).isEqualTo(1);
  }

  @Test
  void aRefusedChainIsRefusedEveryTime() throws Exception {
    assertRefused(started(SECRET), chainOf(OTHER));
    assertRefused(started(SECRET), chainOf(OTHER));
  }

  @Test
  void aRecordCountsOnlyUnderItsOwnKeyAndAuthority() throws Exception {
    assertRefused(started(new byte[] {2}), chain);
    authority.own = chainOf(OTHER)[0];
    assertRefused(started(SECRET), chain);
  }

  @Test
  void aTornFileIsBegunAgain() throws Exception {
    Files.write(folder.resolve("verified"), new byte[] {1, 2, 3});
    started(SECRET).checkClientTrusted(chain, "EC");
    started(SECRET).checkClientTrusted(chain, "EC");
    assertThat(authority.checks).isEqualTo(2);
  }

  @Test
  void aRememberedCertificateStillEnds() throws Exception {
    OldCertificates.issue(folder, OTHER, Instant.now().minusSeconds(1));
    X509Certificate[] ended = {Pem.certificate(Files.readString(OTHER.file(folder)))};
    started(SECRET).checkClientTrusted(ended, "EC");
    assertThatThrownBy(() -> started(SECRET).checkClientTrusted(ended, "EC"))
        .isInstanceOf(CertificateExpiredException.class);
  }
}
