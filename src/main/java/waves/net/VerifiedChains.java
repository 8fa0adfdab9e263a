package waves.net;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.net.ssl.X509TrustManager;
import org.slf4j.LoggerFactory;

/**
 * Remembers on disk which clients' certificates the authority has been found to have signed.
 * Checking that signature is most of a handshake's cost, and a scheduler that restarts must shake
 * hands with every agent at once. See journal/recovery.md.
 *
 * <p>Each record is a MAC, under the scheduler's private key, of the authority and a chain. So
 * nobody else can add one, and a file that is damaged, stale or lost costs only time. Dates, names,
 * revocations and the peer's proof of its key are checked at every handshake.
 */
final class VerifiedChains implements X509TrustManager {
  /** Past so many, which takes years of renewals, it begins again. */
  private static final int MOST_RECORDS = 1 << 18;

  private static final int RECORD_BYTES = 32;

  private final X509TrustManager authority;
  private final HashFunction mac;
  private final Path file;
  private final Executor writer;
  private final Set<HashCode> verified = ConcurrentHashMap.newKeySet();

  /** {@code writer} runs one task at a time, so that no handshake waits for the disk. */
  VerifiedChains(X509TrustManager authority, byte[] secret, Path file, Executor writer) {
    this.writer = writer;
    this.authority = authority;
    this.file = file;
    mac = Hashing.hmacSha256(secret);
    try {
      load();
    } catch (IOException e) {
      carryOnAfter(e);
    }
  }

  private void load() throws IOException {
    long size = Files.exists(file) ? Files.size(file) : 0;
    if (size == 0 || size % RECORD_BYTES != 0 || size > MOST_RECORDS * RECORD_BYTES) {
      Files.deleteIfExists(file);
      return;
    }
    byte[] all = Files.readAllBytes(file);
    for (int at = 0; at < all.length; at += RECORD_BYTES) {
      verified.add(HashCode.fromBytes(Arrays.copyOfRange(all, at, at + RECORD_BYTES)));
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    HashCode record = recordOf(chain);
    if (verified.contains(record)) {
      for (X509Certificate certificate : chain) {
        certificate.checkValidity();
      }
      return;
    }
    authority.checkClientTrusted(chain, authType);
    if (verified.size() <= MOST_RECORDS && verified.add(record)) {
      writer.execute(() -> store(record));
    }
  }

  private HashCode recordOf(X509Certificate[] chain) throws CertificateException {
    Hasher hasher = mac.newHasher().putBytes(getAcceptedIssuers()[0].getEncoded());
    for (X509Certificate certificate : chain) {
      hasher.putBytes(certificate.getEncoded());
    }
    return hasher.hash();
  }

  private void store(HashCode record) {
    try {
      Files.write(file, record.asBytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      carryOnAfter(e);
    }
  }

  private void carryOnAfter(IOException failure) {
    LoggerFactory.getLogger(VerifiedChains.class).debug("cannot use {}", file, failure);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    authority.checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authority.getAcceptedIssuers();
  }
}
