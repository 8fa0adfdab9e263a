package waves.net;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * Blocking streams through a TLS engine, for one reader and one writer. Unlike an SSLSocket it
 * takes any provider's engine, and keeps a handshake's arithmetic apart from its waits for the
 * peer. Its buffers grow to fit, since a server has thousands and most carry only keep-alives.
 */
final class TlsStreams {
  /** Work that keeps a core busy and never waits. */
  interface Arithmetic {
    void run() throws IOException;
  }

  /** Has arithmetic done somewhere else, and waits for it. */
  interface Worker {
    void run(Arithmetic work) throws IOException;
  }

  /** Takes all the bytes that it is given. */
  interface Reader {
    void take(ByteBuffer plain) throws IOException;
  }

  private static final int FIRST_BUFFER_BYTES = 1 << 10;

  /** Twice the longest record. */
  private static final int MOST_BUFFER_BYTES = 36 << 10;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final InputStream fromPeer;
  private final OutputStream toPeer;

  /** Both are ready to be read from. */
  private ByteBuffer sealedIn = ByteBuffer.allocate(FIRST_BUFFER_BYTES).flip();

  private ByteBuffer plainIn = ByteBuffer.allocate(FIRST_BUFFER_BYTES).flip();

  /** Ready to be written to. */
  private ByteBuffer sealedOut = ByteBuffer.allocate(FIRST_BUFFER_BYTES);

  TlsStreams(Socket tcp) throws IOException {
    fromPeer = tcp.getInputStream();
    toPeer = tcp.getOutputStream();
  }

  /** Waits for the peer's first record, and leaves it unread. */
  byte[] peek() throws IOException {
    receiveRecord();
    return Arrays.copyOfRange(sealedIn.array(), sealedIn.position(), sealedIn.limit());
  }

  /** The first step is the one that commits this end to the work. */
  void shakeHands(SSLEngine engine, Worker firstStep, Worker laterSteps) throws IOException {
    try {
      firstStep.run(() -> {
        engine.beginHandshake();
        advance(engine);
      });
      send();
      while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
        receiveRecord();
        laterSteps.run(() -> advance(engine));
        send();
      }
    } catch (SSLException refusal) {
      try {
        seal(engine, NOTHING); // The alert that tells the peer why.
        send();
      } catch (IOException e) {
        refusal.addSuppressed(e);
      }
      throw refusal;
    }
  }

  /** Takes the handshake as far as it goes with what has arrived. */
  private void advance(SSLEngine engine) throws SSLException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> seal(engine, NOTHING);
        case NEED_TASK -> runTasks(engine);
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          if (!hasRecord()) {
            return;
          }
          open(engine);
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return;
        }
      }
    }
  }

  private void runTasks(SSLEngine engine) throws SSLException {
    for (var task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
      task.run();
    }
    // BoringSSL takes up a task's result only at the next call.
    seal(engine, NOTHING);
  }

  InputStream in(SSLEngine engine) {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        awaitPlain(engine);
        return Byte.toUnsignedInt(plainIn.get());
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        if (length > 0) {
          awaitPlain(engine);
        }
        int count = Math.min(length, plainIn.remaining());
        plainIn.get(into, offset, count);
        return count;
      }
    };
  }

  OutputStream out(SSLEngine engine) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] from, int offset, int length) throws IOException {
        for (ByteBuffer plain = ByteBuffer.wrap(from, offset, length); plain.hasRemaining(); ) {
          seal(engine, plain);
          send();
        }
      }
    };
  }

  /** Hands over whatever has arrived, without waiting. */
  void readNow(SocketChannel channel, SSLEngine engine, Reader reader) throws IOException {
    handOver(engine, reader);
    sealedIn.compact();
    sealedIn = sealedIn.hasRemaining() ? sealedIn : grown(sealedIn);
    int read = channel.read(sealedIn);
    sealedIn.flip();
    if (read < 0) {
      throw new EOFException("closed by the other end");
    }
    handOver(engine, reader);
  }

  private void handOver(SSLEngine engine, Reader reader) throws IOException {
    while (plainIn.hasRemaining() || hasRecord()) {
      if (plainIn.hasRemaining()) {
        reader.take(plainIn);
      } else {
        open(engine);
      }
    }
  }

  boolean flushNow(SocketChannel channel) throws IOException {
    if (sealedOut.position() > 0) {
      channel.write(sealedOut.flip());
      sealedOut.compact();
    }
    return sealedOut.position() == 0;
  }

  private void awaitPlain(SSLEngine engine) throws IOException {
    while (!plainIn.hasRemaining()) {
      receiveRecord();
      open(engine);
    }
  }

  private boolean hasRecord() {
    return sealedIn.remaining() >= RECORD_HEADER_BYTES
        && sealedIn.remaining() - RECORD_HEADER_BYTES
            >= sealedIn.getChar(sealedIn.position() + RECORD_HEADER_BYTES - Character.BYTES);
  }

  private void receiveRecord() throws IOException {
    while (!hasRecord()) {
      sealedIn.compact();
      sealedIn = sealedIn.hasRemaining() ? sealedIn : grown(sealedIn);
      int read = fromPeer.read(sealedIn.array(), sealedIn.position(), sealedIn.remaining());
      if (read < 0) {
        throw new EOFException("closed by the other end");
      }
      sealedIn.position(sealedIn.position() + read).flip();
    }
  }

  private void open(SSLEngine engine) throws SSLException {
    plainIn.compact();
    SSLEngineResult.Status status;
    while ((status = engine.unwrap(sealedIn, plainIn).getStatus())
        == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      plainIn = grown(plainIn);
    }
    plainIn.flip();
    requireOk(status);
  }

  void seal(SSLEngine engine, ByteBuffer plain) throws SSLException {
    SSLEngineResult.Status status;
    while ((status = engine.wrap(plain, sealedOut).getStatus())
        == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      sealedOut = grown(sealedOut);
    }
    if (plain.hasRemaining() || sealedOut.position() == 0) {
      requireOk(status);
    }
  }

  private void send() throws IOException {
    toPeer.write(sealedOut.array(), 0, sealedOut.position());
    sealedOut.clear();
  }

  private static void requireOk(SSLEngineResult.Status status) throws SSLException {
    if (status != SSLEngineResult.Status.OK) {
      throw new SSLException("the TLS session has ended: " + status);
    }
  }

  /** Of a buffer that is being written to. */
  private static ByteBuffer grown(ByteBuffer buffer) throws SSLException {
    if (buffer.capacity() >= MOST_BUFFER_BYTES) {
      throw new SSLException("a TLS record is too long");
    }
    return ByteBuffer.allocate(buffer.capacity() * 3 / 2).put(buffer.flip());
  }
}
