package waves.net;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.apache.ratis.thirdparty.io.netty.internal.tcnative.Buffer;
import org.apache.ratis.thirdparty.io.netty.internal.tcnative.CertificateVerifier;
import org.apache.ratis.thirdparty.io.netty.internal.tcnative.SSL;
import org.apache.ratis.thirdparty.io.netty.internal.tcnative.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TLS 1.3 session, on the BoringSSL that comes with Ratis. It does no I/O, and reads
 * and writes its caller's buffers, which must lie outside the heap.
 *
 * <p>It calls Netty's binding, tcnative, without an {@code SSLEngine} around it, so a record costs
 * one native call and little more than its cipher. See journal/one-thread-streams.md. Any thread
 * may close it at any time.
 */
public final class BoringTls implements AutoCloseable {
  /** The most that one record holds. */
  public static final int RECORD_CONTENT_BYTES = 16 << 10;

  /** Room for what TLS itself has to say: a flight of the handshake, or an alert. */
  private static final int OWN_WORDS_BYTES = 8 << 10;

  /** BoringSSL asks about a peer's certificates on the thread that advances the handshake. */
  private static final ScopedValue<BoringTls> SHAKING_HANDS = ScopedValue.newInstance();

  private static final long CONTEXT = newContext();

  private final X509TrustManager trust;
  private final boolean dials;
  private final long ssl;
  private final long bio;
  private X509Certificate[] peerChain = {};
  private @Nullable Exception refusal;
  private boolean closed;

  /** Its handshake fails unless the peer has a trusted certificate, of an accepted identity. */
  public BoringTls(Credentials own, Predicate<Identity> accepted, boolean dials)
      throws SSLException {
    this.dials = dials;
    trust = own.trustManager(accepted);
    ssl = SSL.newSSL(CONTEXT, !dials);
    bio = SSL.bioNewByteBuffer(ssl, OWN_WORDS_BYTES);
    try {
      show(own);
    } catch (Exception e) {
      close();
      throw new SSLException("cannot use the certificate of " + own.identity() + ": " + e, e);
    }
  }

  /**
   * Takes the handshake as far as these bytes from the peer allow, and returns whether it is done.
   * Whatever the outcome, {@link #seal} then gives what the peer must be told.
   */
  public synchronized boolean shakeHands(ByteBuffer wire) throws IOException {
    int result =
        reading(
            wire, () -> ScopedValue.where(SHAKING_HANDS, this).call(() -> SSL.doHandshake(ssl)));
    if (result <= 0) {
      requireOnlyWaiting(result);
    } else if (peerChain.length == 0) {
      throw new SSLException("the peer has shown no certificate");
    }
    return result > 0;
  }

  /** The peer's certificates, its own first, once the handshake is done. */
  public synchronized X509Certificate[] peerChain() {
    return peerChain.clone();
  }

  /**
   * Adds to {@code wire} whatever TLS itself has to say, and then all of {@code plain} in records
   * that are full but for the last. There must be room for them.
   */
  public synchronized void seal(ByteBuffer plain, ByteBuffer wire) throws IOException {
    requireOpen();
    SSL.bioSetByteBuffer(bio, address(wire), wire.remaining(), true);
    try {
      SSL.bioFlushByteBuffer(bio);
      while (plain.hasRemaining()) {
        int written = SSL.writeToSSL(ssl, address(plain), plain.remaining());
        if (written <= 0) {
          throw failure("cannot encrypt");
        }
        plain.position(plain.position() + written);
      }
      wire.position(wire.limit() - SSL.bioLengthByteBuffer(bio));
    } finally {
      SSL.bioClearByteBuffer(bio);
    }
  }

  /**
   * Decrypts until {@code plain} is full or {@code wire} is used up. It keeps the start of a record
   * whose end has yet to arrive.
   */
  public synchronized void open(ByteBuffer wire, ByteBuffer plain) throws IOException {
    int result = reading(wire, () -> readRecords(plain));
    if (result <= 0) {
      requireOnlyWaiting(result);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      SSL.freeSSL(ssl); // And with it the BIO.
    }
  }

  private int readRecords(ByteBuffer plain) {
    long start = Buffer.address(plain);
    int read = 1;
    while (read > 0 && plain.hasRemaining()) {
      read = SSL.readFromSSL(ssl, start + plain.position(), plain.remaining());
      plain.position(plain.position() + Math.max(0, read));
    }
    return read;
  }

  private int reading(ByteBuffer wire, IntSupplier step) throws IOException {
    requireOpen();
    SSL.bioSetByteBuffer(bio, address(wire), wire.remaining(), false);
    try {
      int result = step.getAsInt();
      wire.position(wire.limit() - SSL.bioLengthByteBuffer(bio));
      return result;
    } finally {
      SSL.bioClearByteBuffer(bio);
    }
  }

  private void requireOnlyWaiting(int result) throws IOException {
    int error = SSL.getError(ssl, result);
    if (error == SSL.SSL_ERROR_ZERO_RETURN) {
      throw new EOFException("closed by the other end");
    } else if (error != SSL.SSL_ERROR_WANT_READ) {
      throw failure("TLS has failed");
    }
  }

  private SSLException failure(String what) {
    String reason = SSL.getLastError();
    SSL.clearError();
    return refusal == null
        ? new SSLException(what + ": " + reason)
        : new SSLException(refusal.getMessage(), refusal);
  }

  private void requireOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }

  private static long address(ByteBuffer bytes) {
    if (!bytes.isDirect()) {
      throw new IllegalArgumentException("BoringSSL cannot reach a buffer in the heap");
    }
    return Buffer.address(bytes) + bytes.position();
  }

  /** Certificates are renewed while an agent runs, so each session is given the present ones. */
  private void show(Credentials own) throws Exception {
    var chain = new StringBuilder();
    for (X509Certificate certificate : own.chain()) {
      chain.append(Pem.ofCertificate(certificate.getEncoded()));
    }
    long certificates = parse(chain.toString(), SSL::parseX509Chain);
    try {
      long key = parse(Pem.ofKey(own.key()), pem -> SSL.parsePrivateKey(pem, null));
      try {
        SSL.setKeyMaterial(ssl, certificates, key);
      } finally {
        SSL.freePrivateKey(key);
      }
    } finally {
      SSL.freeX509Chain(certificates);
    }
  }

  private interface Parser {
    long parse(long bio) throws Exception;
  }

  private static long parse(String pem, Parser parser) throws Exception {
    long text = SSL.newMemBIO();
    try (var arena = Arena.ofConfined()) {
      SSL.bioWrite(text, arena.allocateFrom(pem).address(), pem.length());
      return parser.parse(text);
    } finally {
      SSL.freeBIO(text);
    }
  }

  private boolean trusts(byte[][] encoded) {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      var chain = new X509Certificate[encoded.length];
      for (int i = 0; i < chain.length; i++) {
        chain[i] =
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded[i]));
      }
      if (dials) {
        trust.checkServerTrusted(chain, "EC");
      } else {
        trust.checkClientTrusted(chain, "EC");
      }
      peerChain = chain;
      return true;
    } catch (CertificateException | RuntimeException e) {
      refusal = e;
      return false;
    }
  }

  /** No session is ever resumed, so every handshake checks its peer's certificates. */
  private static long newContext() {
    OpenSsl.ensureAvailability();
    long context;
    try {
      context = SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_COMBINED);
    } catch (Exception e) {
      throw new IllegalStateException("BoringSSL has no TLS 1.3", e);
    }
    SSLContext.setOptions(
        context,
        SSL.SSL_OP_NO_TICKET | SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1 | SSL.SSL_OP_NO_TLSv1_2);
    SSLContext.setSessionCacheMode(context, SSL.SSL_SESS_CACHE_OFF);
    SSLContext.setCurvesList(context, "X25519");
    SSLContext.setVerify(context, SSL.SSL_CVERIFY_REQUIRED, -1);
    SSLContext.setCertVerifyCallback(
        context,
        new CertificateVerifier() {
          @Override
          public int verify(long ssl, byte[][] chain, String keyExchange) {
            return SHAKING_HANDS.isBound() && SHAKING_HANDS.get().trusts(chain)
                ? X509_V_OK
                : X509_V_ERR_CERT_UNTRUSTED;
          }
        });
    return context;
  }
}
