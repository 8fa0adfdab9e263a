package waves.scheduler.api;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.net.Credentials;
import waves.net.Keys;
import waves.net.Role;
import waves.site.Json;
import waves.site.Wildcards;

/**
 * An operator's leave for some hosts to get agents' certificates, for a time. It also tells a host
 * where the schedulers are, and how to know them.
 *
 * @param hosts names, in which a star stands for any text. One that {@link #boundTo} has made is
 *     good for one key alone, and a release that does not know that form matches no host to it
 * @param cluster the cluster file's content
 * @param authority the content of {@code ca.pem}
 */
public record JoinToken(
    List<String> hosts, long issuedEpochMs, long expiresEpochMs, String cluster, String authority) {
  private static final String PURPOSE = "waves join token ";
  private static final String KEY_MARK = "@sha256:";
  private static final Duration CLOCK_SLACK = Duration.ofMinutes(1);

  /**
   * What a host sends.
   *
   * @param publicKey the key that it has made, as Base64 of its X.509 encoding
   * @param heldCertificates those that it has already, as PEM. Their key is certified in the new
   *     one's place, unless the host has been revoked since.
   */
  public record JoinRequest(
      String token, String host, String publicKey, @Nullable String heldCertificates) {}

  /** The host's certificate and its signer's, as PEM. */
  public record Joined(String certificates) {}

  /** A valid token, and the certificate of the operator who made it. */
  public record Checked(JoinToken token, X509Certificate maker) {}

  /** A name for {@link #hosts} that lets the host in with this key, and with no other. */
  public static String boundTo(String host, PublicKey key) {
    return host + KEY_MARK + HexFormat.of().formatHex(Keys.digest(key).toByteArray());
  }

  /** Whether it lets this host in with this key. A name with a key overrides those without. */
  public boolean admits(String host, PublicKey key) {
    List<String> bound = hosts.stream().filter(name -> name.startsWith(host + KEY_MARK)).toList();
    return bound.isEmpty() ? names(host) : bound.contains(boundTo(host, key));
  }

  private boolean names(String host) {
    return hosts.stream()
        .anyMatch(name ->
            name.contains(KEY_MARK)
                ? name.startsWith(host + KEY_MARK)
                : Pattern.matches(Wildcards.regex(name), host));
  }

  /** This leave as one word, in an operator's name. */
  public String signedBy(Credentials operator) throws IOException {
    String text =
        Base64.getUrlEncoder().withoutPadding().encodeToString(Json.MAPPER.writeValueAsBytes(this));
    return SignedText.sign(operator, PURPOSE, text);
  }

  /** What a token says, for the host that has been handed it. */
  public static JoinToken read(String token) throws GeneralSecurityException {
    try {
      return Json.MAPPER.readValue(
          Base64.getUrlDecoder().decode(SignedText.unchecked(token)), JoinToken.class);
    } catch (IOException | IllegalArgumentException e) {
      throw new GeneralSecurityException("it is malformed", e);
    }
  }

  /** Throws unless an operator of this cluster made the token, for this host and this time. */
  public static Checked check(String signed, String host, Credentials own, long nowEpochMs)
      throws GeneralSecurityException {
    X509Certificate maker = SignedText.check(signed, PURPOSE, own, Set.of(Role.OPERATOR)).signer();
    JoinToken token = read(signed);
    ReadToken.checkExpiry(token.expiresEpochMs, nowEpochMs);
    if (token.issuedEpochMs > nowEpochMs + CLOCK_SLACK.toMillis()) {
      throw new GeneralSecurityException("its maker's clock is ahead of this scheduler's");
    }
    if (!token.names(host)) {
      throw new GeneralSecurityException(
          "it is for %s, and not for %s".formatted(String.join(", ", token.hosts), host));
    }
    return new Checked(token, maker);
  }
}
