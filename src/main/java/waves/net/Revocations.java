package waves.net;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.math.BigInteger;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Who has been shut out, and when. That covers every certificate issued to them until then, renewed
 * ones too, and none issued later.
 *
 * @param epochMsByIdentity by {@code ROLE:NAME}
 */
public record Revocations(Map<String, Long> epochMsByIdentity) {
  public static final Revocations NONE = new Revocations(Map.of());

  /** A certificate is valid from this long before it was issued. */
  static final Duration BACKDATED = Duration.ofDays(30);

  /** The low bits of a serial number are the milliseconds that a certificate's times lack. */
  private static final int MILLISECOND_BITS = 10;

  /** Set in such a serial number. Those of earlier releases are all random, and shorter. */
  private static final int MARKER_BIT = 150;

  private static final int MOST_AS_TEXT = 40;

  /** Keeps a copy. */
  public Revocations {
    epochMsByIdentity = Map.copyOf(epochMsByIdentity);
  }

  /** A random serial number for a certificate that is issued now. */
  static BigInteger serialNumber(Instant now, Random random) {
    return new BigInteger(127, random)
        .shiftLeft(MILLISECOND_BITS)
        .add(BigInteger.valueOf(now.toEpochMilli() % 1_000))
        .setBit(MARKER_BIT);
  }

  /** When a certificate was issued, or the start of that second if it does not say more. */
  public static long issuedEpochMs(X509Certificate certificate) {
    BigInteger serial = certificate.getSerialNumber();
    int ms = serial.testBit(MARKER_BIT) ? serial.intValue() & ((1 << MILLISECOND_BITS) - 1) : 0;
    return certificate.getNotBefore().getTime() + BACKDATED.toMillis() + Math.min(ms, 999);
  }

  /** These and the others together. */
  public Revocations and(Revocations others) {
    Map<String, Long> both = new HashMap<>(epochMsByIdentity);
    others.epochMsByIdentity.forEach((identity, ms) -> both.merge(identity, ms, Math::max));
    return new Revocations(both);
  }

  /** Those of agents and schedulers, without the users. */
  public Revocations ofServers() {
    return new Revocations(
        Maps.filterKeys(
            epochMsByIdentity,
            key ->
                key.startsWith(Role.AGENT.word() + ":")
                    || key.startsWith(Role.SCHEDULER.word() + ":")));
  }

  /** Those of schedulers, the latest first, as far as they fit a header or a short file. */
  public String schedulersAsText() {
    String role = Role.SCHEDULER.word() + ":";
    return epochMsByIdentity.entrySet().stream()
        .filter(entry ->
            entry.getKey().startsWith(role)
                && ClusterFile.Scheduler.isId(entry.getKey().substring(role.length())))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MOST_AS_TEXT)
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining(","));
  }

  /** Reads what {@link #schedulersAsText} gives. */
  public static Revocations parse(String text) {
    return new Revocations(
        Maps.transformValues(
            Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(text),
            Long::valueOf));
  }

  /** The same for equal lists, in any process. */
  public long digest() {
    long sum = 0;
    for (var entry : epochMsByIdentity.entrySet()) {
      sum += (entry.getKey().hashCode() | 1L << Integer.SIZE) * entry.getValue();
    }
    return sum;
  }

  /** Whether the certificate that was then issued to this owner is revoked. */
  public boolean covers(Identity owner, long issuedEpochMs) {
    Long revokedMs = epochMsByIdentity.get(owner.toString());
    return revokedMs != null && issuedEpochMs <= revokedMs;
  }

  /** Throws if the owner of a verified chain is revoked, or a scheduler that signed for it. */
  public void check(Certificate... chain) throws CertificateException {
    var own = (X509Certificate) chain[0];
    check(Identity.of(own), issuedEpochMs(own));
    checkSigner(chain);
  }

  /** Throws if the certificate that was then issued to this owner is revoked. */
  public void check(Identity owner, long issuedEpochMs) throws CertificateException {
    if (covers(owner, issuedEpochMs)) {
      throw new CertificateException("this certificate of " + owner + " is revoked");
    }
  }

  /** Throws if a revoked scheduler signed for the owner of a verified chain. */
  void checkSigner(Certificate... chain) throws CertificateException {
    Optional<Identity> signer = Issuers.schedulerOf(chain).map(Identity::scheduler);
    if (signer.isPresent() && covers(signer.get(), issuedEpochMs((X509Certificate) chain[1]))) {
      throw new CertificateException(
          "%s was certified by %s, which is revoked; it must join again"
              .formatted(Identity.of((X509Certificate) chain[0]), signer.get()));
    }
  }
}
