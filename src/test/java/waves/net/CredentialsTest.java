package waves.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.site.BadInput;

class CredentialsTest {
  private static final Identity SCHEDULER = Identity.scheduler("s0");
  private static final Identity AGENT = Identity.agent("../rack 7/höst:1+%");
  private static final Identity VIEWER = Identity.viewer("wall");
  private static final Predicate<Identity> ANYONE = _ -> true;

  @TempDir Path folder;

  @BeforeEach
  void issue() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(SCHEDULER, AGENT, VIEWER));
  }

  @Test
  void aRevokedSchedulerStaysShutOutOfItsPeersNextProcess() throws Exception {
    Credentials agent = Credentials.load(folder, AGENT);
    agent.addRevoked(
        new Revocations(Map.of(SCHEDULER.toString(), Long.MAX_VALUE, "scheduler:a,b=c", 1L)));
    agent.keepRevoked();

    assertThatThrownBy(() -> callerSeen(context(AGENT, ANYONE), context(SCHEDULER, ANYONE)))
        .hasMessageContaining("scheduler:s0 is revoked");
  }

  @Test
  void aServerLearnsWhoCallsWhateverTheName() throws Exception {
    assertThat(callerSeen(context(SCHEDULER, ANYONE), context(AGENT, SCHEDULER::equals)))
        .isEqualTo(AGENT);
    assertThat(AGENT.file(folder)).hasParentRaw(folder.resolve("agent"));
  }

  @Test
  void eitherEndRefusesAnIdentityThatItDoesNotExpect() {
    assertThatThrownBy(() -> callerSeen(context(SCHEDULER, AGENT::equals), context(VIEWER, ANYONE)))
        .hasMessageContaining("viewer:wall is not expected");
    assertThatThrownBy(() -> callerSeen(context(AGENT, ANYONE), context(VIEWER, SCHEDULER::equals)))
        .isInstanceOf(ExecutionException.class);
  }

  @Test
  void noHandshakeSucceedsWithASchedulerThatIsKnownToBeRevoked() throws Exception {
    Credentials agent = Credentials.load(folder, AGENT);
    agent.setRevoked(new Revocations(Map.of(SCHEDULER.toString(), Long.MAX_VALUE)));

    assertThatThrownBy(() -> callerSeen(agent.context(ANYONE), context(SCHEDULER, ANYONE)))
        .hasMessageContaining("scheduler:s0 is revoked");
  }

  @Test
  void aRevocationTellsApartCertificatesOfOneSecond() throws Exception {
    for (int round = 0; round < 5; round++) {
      X509Certificate before = Pem.certificate(Files.readString(VIEWER.file(folder)));
      long revokedMs = System.currentTimeMillis();
      var revoked = new Revocations(Map.of(VIEWER.toString(), revokedMs));
      Thread.sleep(2);
      Files.delete(VIEWER.file(folder));
      CertificateAuthority.open(folder).issue(List.of(VIEWER));

      revoked.check(Pem.certificate(Files.readString(VIEWER.file(folder))));
      assertThatThrownBy(() -> revoked.check(before)).hasMessageContaining("is revoked");
    }
  }

  @Test
  void aSchedulerThatHasMovedGetsItsNewAddressNamedBesideTheOld() throws Exception {
    var authority = CertificateAuthority.open(folder);
    authority.issue(SCHEDULER, List.of("10.0.0.1"));

    assertThat(authority.issue(SCHEDULER, List.of("new.example"))).isTrue();

    assertThat(authority.issue(SCHEDULER, List.of("10.0.0.1"))).isFalse();
    assertThat(
            Pem.certificate(Files.readString(SCHEDULER.file(folder))).getSubjectAlternativeNames())
        .extracting(name -> name.get(1).toString())
        .containsExactly("waves:scheduler:s0", "10.0.0.1", "new.example");
  }

  @Test
  void aCertificateFromTheFutureIsTheClocksFaultAndNotBadInput() throws Exception {
    String pem = Files.readString(VIEWER.file(folder));
    var now = new JcaX509CertificateHolder(Pem.certificate(pem));
    var later =
        new X509v3CertificateBuilder(
                now.getIssuer(),
                now.getSerialNumber(),
                now.getNotAfter(),
                now.getNotAfter(),
                now.getSubject(),
                now.getSubjectPublicKeyInfo())
            .copyAndAddExtension(Extension.subjectAlternativeName, false, now)
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(Pem.key(Files.readString(folder.resolve("ca.key")))));
    Files.writeString(
        VIEWER.file(folder), Pem.ofCertificate(later.getEncoded()) + Pem.ofKey(Pem.key(pem)));

    assertThatThrownBy(() -> Credentials.load(folder, VIEWER))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("clock");
  }

  @Test
  void aViewerCannotServe() {
    assertThatThrownBy(() -> callerSeen(context(VIEWER, ANYONE), context(AGENT, ANYONE)))
        .isInstanceOf(ExecutionException.class);
  }

  @Test
  void anotherClustersCertificateIsRefused(@TempDir Path other) throws Exception {
    CertificateAuthority.open(other).issue(List.of(AGENT));
    SSLContext stranger = SSLContext.getInstance("TLSv1.3");
    stranger.init(
        new KeyManager[] {Credentials.load(other, AGENT).keyManager()},
        new TrustManager[] {Credentials.load(folder, AGENT).trustManager(ANYONE)},
        null);

    assertThatThrownBy(() -> callerSeen(context(SCHEDULER, ANYONE), stranger))
        .hasMessageContaining("signature");
  }

  @Test
  void issuingAgainReplacesNothingAndKeysArePrivate() throws IOException {
    String before = Files.readString(AGENT.file(folder));

    assertThat(CertificateAuthority.open(folder).issue(List.of(AGENT, Identity.operator("new"))))
        .isEqualTo(1);

    assertThat(AGENT.file(folder)).hasContent(before);
    for (Path secret : List.of(AGENT.file(folder), folder.resolve("ca.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aMissingOrMisplacedFileIsNamed() throws IOException {
    Identity other = Identity.viewer("other");
    assertThatThrownBy(() -> Credentials.load(folder, other))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("other.pem", "waves certs");

    Files.copy(VIEWER.file(folder), other.file(folder));
    assertThatThrownBy(() -> Credentials.load(folder, other))
        .hasMessageContaining("belongs to viewer:wall");

    Files.delete(folder.resolve("ca.key"));
    assertThatThrownBy(() -> CertificateAuthority.open(folder)).hasMessageContaining("no ca.key");
  }

  private SSLContext context(Identity own, Predicate<Identity> accepted) throws IOException {
    return Credentials.load(folder, own).context(accepted);
  }

  /** The caller's identity as the server sees it, or the server's reason for failing. */
  private static Identity callerSeen(SSLContext server, SSLContext client) throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var listener =
            (SSLServerSocket) server.getServerSocketFactory().createServerSocket(0, 1, loopback);
        var caller =
            (SSLSocket) client.getSocketFactory().createSocket(loopback, listener.getLocalPort());
        var accepted = (SSLSocket) listener.accept()) {
      accepted.setSSLParameters(Credentials.parameters());
      FutureTask<Identity> seen =
          new FutureTask<>(() -> {
            accepted.startHandshake();
            return Identity.of(accepted.getSession());
          });
      Thread.startVirtualThread(seen);
      try {
        caller.startHandshake();
      } catch (IOException refused) {
        caller.close();
      }
      return seen.get();
    }
  }
}
