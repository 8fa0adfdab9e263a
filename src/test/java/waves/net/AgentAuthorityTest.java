package waves.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentAuthorityTest {
  private static final Identity SCHEDULER = Identity.scheduler("s0");
  private static final Identity AGENT = Identity.agent("a-1");

  private final KeyPair pair = Keys.generate();
  private final Instant now = Instant.now();
  private final Instant end = now.plusSeconds(3600);
  private final Path folder;
  private final ClusterFile cluster;
  private final AgentAuthority authority;
  private final Credentials peer;

  AgentAuthorityTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    var at = new Address("127.0.0.1", 1);
    cluster = new ClusterFile(List.of(new ClusterFile.Scheduler("s0", at, at, at)), folder);
    CertificateAuthority.open(folder).issueSchedulers(cluster);
    authority = AgentAuthority.load(folder, "s0").orElseThrow();
    peer = Credentials.load(folder, SCHEDULER);
  }

  @Test
  void aSchedulerIsBelievedAboutAgentsAlone() throws Exception {
    String root = Files.readString(folder.resolve("ca.pem"));
    check(signedByScheduler(AGENT) + delegated());

    for (Identity other : List.of(SCHEDULER, Identity.operator("o"), Identity.viewer("v"))) {
      for (String rest : List.of("", delegated(), delegated() + root, root + delegated())) {
        assertThatThrownBy(() -> check(signedByScheduler(other) + rest))
            .isInstanceOf(CertificateException.class);
      }
    }
    assertThatThrownBy(() -> check(delegated())).isInstanceOf(CertificateException.class);
  }

  @Test
  void aSchedulerCannotSignInAnothersName() throws Exception {
    KeyPair second = Keys.generate();
    for (var name :
        List.of(Issuers.cluster(), Issuers.ofScheduler("s0"), Issuers.ofScheduler("s1"))) {
      String middle = signer().ofAuthority(name, second.getPublic(), 0, now, end);
      String leaf =
          new Signer(name, second.getPublic(), second.getPrivate())
              .ofIdentity(AGENT, Set.of(), pair.getPublic(), now, end);

      assertThatThrownBy(() -> check(leaf + middle + delegated()))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void aRevokedSchedulersSignatureCountsAgainOnlyWithItsNewKey() throws Exception {
    long revokedMs = System.currentTimeMillis();
    peer.setRevoked(new Revocations(Map.of(SCHEDULER.toString(), revokedMs)));
    Awaitility.await().until(() -> System.currentTimeMillis() > revokedMs);
    Files.delete(SCHEDULER.file(folder));
    CertificateAuthority.open(folder).issueSchedulers(cluster);

    assertThatThrownBy(() -> check(authority.certify("a-1", pair.getPublic(), revokedMs + 5, now)))
        .hasMessageContaining("scheduler:s0, which is revoked");
    check(signedByScheduler(AGENT) + delegated());
  }

  @Test
  void aRevokedSchedulerCannotSignUnderAnotherSpellingOfItsName() throws Exception {
    String chain =
        new Signer(
                    Issuers.ofScheduler("S0"),
                    Pem.certificate(delegated()).getPublicKey(),
                    Pem.key(delegated()))
                .ofIdentity(AGENT, Set.of(), pair.getPublic(), now, end)
            + delegated();
    check(chain);

    peer.setRevoked(new Revocations(Map.of(SCHEDULER.toString(), Long.MAX_VALUE)));

    assertThatThrownBy(() -> check(chain)).hasMessageContaining("scheduler:s0, which is revoked");
  }

  @Test
  void heldCertificatesProveAKeyOnlyForTheirOwnHostAndUntilItIsRevoked() throws IOException {
    String held = authority.certify("a-1", pair.getPublic(), now.toEpochMilli(), now);

    assertThat(peer.admits(AGENT, held, Revocations.NONE)).isTrue();
    assertThat(peer.admits(Identity.agent("a-2"), held, Revocations.NONE)).isFalse();
    assertThat(peer.admits(AGENT, "", Revocations.NONE)).isFalse();
    assertThat(peer.admits(AGENT, held, new Revocations(Map.of("agent:a-1", Long.MAX_VALUE))))
        .isFalse();
  }

  @Test
  void aRenewalIsStoredAndStaysCoveredByARevocation() throws Exception {
    Instant joined = now.minus(Duration.ofDays(300));
    Credentials agent = joinedAt(joined);

    agent.renew(authority.certify("a-1", pair.getPublic(), joined.toEpochMilli(), now));

    X509Certificate stored = Credentials.load(folder, AGENT).certificate();
    assertThat(stored).isEqualTo(agent.certificate());
    assertThat(stored.getNotAfter()).isAfter(now.plus(Duration.ofDays(364)));
    assertThat(Revocations.issuedEpochMs(stored)).isEqualTo(joined.toEpochMilli());
  }

  @Test
  void aRenewalThatTheAgentCouldNotUseChangesNothing() throws Exception {
    Credentials agent = joinedAt(now);
    String before = Files.readString(AGENT.file(folder));
    long ms = now.toEpochMilli();

    for (String bad :
        List.of(
            "",
            authority.certify("a-2", pair.getPublic(), ms, now),
            authority.certify("a-1", Keys.generate().getPublic(), ms, now),
            authority.certify("a-1", pair.getPublic(), ms, now.minus(Duration.ofDays(366))))) {
      assertThatThrownBy(() -> agent.renew(bad)).isInstanceOf(GeneralSecurityException.class);
    }
    assertThat(AGENT.file(folder)).hasContent(before);
  }

  @Test
  void theClustersAuthorityRenewsOnlyWhatEndsSoon() throws Exception {
    Instant joined = now.minus(Duration.ofDays(300));
    joinedAt(joined);

    assertThat(CertificateAuthority.open(folder).issue(List.of(AGENT, SCHEDULER))).isOne();

    X509Certificate renewed = Credentials.load(folder, AGENT).certificate();
    assertThat(renewed.getNotAfter()).isAfter(now.plus(Duration.ofDays(800)));
    assertThat(Revocations.issuedEpochMs(renewed)).isEqualTo(joined.toEpochMilli());
  }

  private Credentials joinedAt(Instant then) throws IOException {
    String chain = authority.certify("a-1", pair.getPublic(), then.toEpochMilli(), then);
    Keys.write(AGENT.file(folder), chain, pair.getPrivate());
    return Credentials.load(folder, AGENT);
  }

  private String delegated() throws IOException {
    return Files.readString(AgentAuthority.file(folder, "s0"));
  }

  private Signer signer() throws IOException, GeneralSecurityException {
    return new Signer(Pem.certificate(delegated()), Pem.key(delegated()));
  }

  private String signedByScheduler(Identity identity) throws IOException, GeneralSecurityException {
    return signer().ofIdentity(identity, Set.of(), pair.getPublic(), now, end);
  }

  private void check(String chain) throws GeneralSecurityException {
    peer.trustManager(_ -> true)
        .checkClientTrusted(Pem.certificates(chain).toArray(X509Certificate[]::new), "EC");
  }
}
