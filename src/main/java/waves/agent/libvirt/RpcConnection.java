package waves.agent.libvirt;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import waves.net.SecureSocket;

/** One connection to a libvirt daemon. Safe for many threads, whose calls may overlap. */
final class RpcConnection implements Closeable {
  static final String ENDED = "the connection to libvirt has ended";

  private final SocketChannel socket;
  private final Map<Integer, CompletableFuture<Packet>> awaited = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private int lastSerial;
  private volatile Listener listener = _ -> {};

  /** Is called on the connection's own thread, so it must not wait for a call. */
  interface Listener {
    void heard(Packet event) throws IOException;
  }

  RpcConnection(SocketChannel socket) {
    this.socket = socket;
    Thread.startVirtualThread(this::listen);
  }

  /** The data that follows a call. To close it before its {@link #finish} gives it up. */
  final class Upload implements Closeable {
    private final Packet call;
    private final CompletableFuture<Packet> end = new CompletableFuture<>();

    private final Duration patience;

    private Upload(Packet call, Duration patience) {
      this.call = call;
      this.patience = patience;
      awaited.put(call.serial(), end);
    }

    void send(byte[] piece) throws IOException {
      if (end.isDone()) {
        var _ = await(end, Duration.ZERO); // libvirt has said why it takes no more.
      }
      send(Packet.MORE, piece);
    }

    /** Completes once libvirt has written everything. */
    CompletableFuture<Packet> finish() throws IOException {
      send(Packet.OK, new byte[0]);
      return end;
    }

    /** Whether libvirt has said that it has finished the upload, or given it up. */
    boolean isAnswered() {
      return end.state() == Future.State.SUCCESS;
    }

    private void send(int status, byte[] body) throws IOException {
      synchronized (RpcConnection.this) {
        new Packet(call.program(), call.procedure(), Packet.STREAM, call.serial(), status, body)
            .write(socket);
      }
    }

    /** Waits until libvirt has given the upload up, so that no packet of it is still queued. */
    @Override
    public void close() throws IOException {
      if (!end.isDone() && isOpen()) {
        send(Packet.ERROR, new byte[0]);
        var _ = await(end, patience);
      }
    }
  }

  /** Makes a call that is followed by data. */
  Upload upload(Procedure procedure, XdrWriter arguments, Duration patience) throws IOException {
    CompletableFuture<Packet> reply = send(procedure, arguments);
    var _ = await(reply, patience);
    return new Upload(reply.join(), patience);
  }

  /** Completes with the reply, or exceptionally if the connection ends first. */
  synchronized CompletableFuture<Packet> send(Procedure procedure, XdrWriter arguments) {
    var reply = new CompletableFuture<Packet>();
    int serial = ++lastSerial;
    awaited.put(serial, reply);
    try {
      new Packet(
              procedure.program(),
              procedure.number,
              Packet.CALL,
              serial,
              Packet.OK,
              arguments.toBytes())
          .write(socket);
    } catch (IOException e) {
      close();
      reply.completeExceptionally(e);
    }
    return reply;
  }

  /** A call that is not answered in time ends the connection, so that none queues behind it. */
  XdrReader await(CompletableFuture<Packet> reply, Duration patience) throws IOException {
    try {
      Packet packet = reply.get(patience.toMillis(), TimeUnit.MILLISECONDS);
      if (!packet.isOk()) {
        throw Refused.read(packet.reader());
      }
      return packet.reader();
    } catch (ExecutionException e) {
      throw new IOException(ENDED, e);
    } catch (TimeoutException e) {
      close();
      throw new IOException("libvirt did not answer within " + patience.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for libvirt");
    }
  }

  void onEvent(Listener replacement) {
    listener = replacement;
  }

  /** Completes after the last event, with whether it is the daemon that has hung up. */
  CompletableFuture<Boolean> ended() {
    return ended;
  }

  boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(socket);
  }

  private void listen() {
    try (var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(socket)))) {
      while (true) {
        Packet packet = Packet.read(in);
        if ((packet.type() == Packet.REPLY || packet.type() == Packet.STREAM)
            && awaited.remove(packet.serial()) instanceof CompletableFuture<Packet> reply) {
          reply.complete(packet);
        } else if (packet.type() == Packet.EVENT) {
          listener.heard(packet);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      awaited.values().forEach(reply -> reply.completeExceptionally(e));
      ended.complete(!(e instanceof ClosedChannelException));
    }
  }
}
