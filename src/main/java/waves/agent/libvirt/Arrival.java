package waves.agent.libvirt;

import com.fasterxml.jackson.databind.ObjectReader;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.BootFiles;
import waves.agent.hypervisor.SideChannels;
import waves.agent.qemu.DestinationSocket;
import waves.site.Json;

/** The destination's side of one migration, from Prepare until Finish, and the stream it takes. */
final class Arrival implements WritableByteChannel, SideChannels.Receiving {
  /** The return path's last message. Its body is 0 if all was loaded. */
  private static final int SHUT = 1;

  private static final int MOST_NOTE_BYTES = 4 << 20;

  /** It is made before the copy, since the definition arrives while the guest is stopped. */
  private static final ObjectReader DEFINITION = Json.MAPPER.readerFor(Definition.class);

  final BootFiles bootFiles;

  private final String vm;
  private final Libvirt libvirt;
  private final DomainLog log;
  private final Keeper keeper;
  private final BootFiles.Keeper flashKeeper;
  private final DestinationSocket socket;
  private final ByteBuffer header = ByteBuffer.allocate(StreamRecord.HEADER_BYTES);
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
  private final CompletableFuture<byte[]> cookie = new CompletableFuture<>();
  private int left;
  private @Nullable String failure;

  /** Takes the definition. If it throws, the copy is never whole. */
  interface Keeper {
    void keep(Definition definition) throws IOException;
  }

  /** Connects to the QEMU that Prepare has started. */
  Arrival(
      String vm,
      Libvirt libvirt,
      Path path,
      int multifdChannels,
      DomainLog log,
      Keeper keeper,
      BootFiles bootFiles,
      BootFiles.Keeper flashKeeper)
      throws IOException {
    this.flashKeeper = flashKeeper;
    this.bootFiles = bootFiles;
    this.vm = vm;
    this.log = log;
    this.libvirt = libvirt;
    this.keeper = keeper;
    socket = new DestinationSocket(multifdChannels, _ -> notLoaded());
    socket.connect(path);
    Thread.startVirtualThread(this::readReturnPath);
    // The copy is doomed without this connection, so it must not be confirmed.
    var _ = libvirt.connection.ended().thenRun(this::close);
  }

  /** Sees to it that the copy is never whole, or else returns false. */
  boolean giveUp() {
    return cookie.cancel(false);
  }

  boolean isWhole() {
    return loaded.getNow(false) && cookie.state() == Future.State.SUCCESS;
  }

  /** Returns Perform's cookie, once all has arrived. */
  byte[] awaitFullState() throws IOException {
    if (!loaded.join() || cookie.exceptionally(_ -> null).join() == null) {
      throw notLoaded();
    }
    return cookie.join();
  }

  /**
   * As {@link #awaitFullState}, and until the boot files are stored and the daemon answers, since
   * only it can run the copy.
   */
  void awaitReadiness() throws IOException {
    if (loaded.join()) {
      bootFiles.store(flashKeeper); // The source hands over meanwhile.
    }

    var _ = awaitFullState();
    var _ = libvirt.call(Procedure.LIBVIRT_VERSION, new XdrWriter());
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    int start = from.position();
    while (from.hasRemaining()) {
      if (header.hasRemaining()) {
        header.put(from.get());
        left = header.hasRemaining() ? 0 : length();
      } else {
        ByteBuffer part = from.slice(from.position(), Math.min(left, from.remaining()));
        from.position(from.position() + part.remaining());
        left -= part.remaining();
        take(part);
      }
      if (!header.hasRemaining() && left == 0) {
        endRecord();
      }
    }
    return from.position() - start;
  }

  private int length() throws ProtocolException {
    int length = header.getInt(1);
    if (length < 0 || (!is(StreamRecord.MEMORY) && length > MOST_NOTE_BYTES)) {
      throw foreign();
    }
    return length;
  }

  private void take(ByteBuffer part) throws IOException {
    if (!is(StreamRecord.MEMORY)) {
      Channels.newChannel(body).write(part);
      return;
    }
    bootFiles.see(part);
    bootFiles.storeEarly(flashKeeper);
    socket.write(part);
  }

  private void endRecord() throws IOException {
    if (is(StreamRecord.DEFINITION)) {
      keeper.keep(DEFINITION.readValue(body.toByteArray()));
    } else if (is(StreamRecord.PERFORMED)) {
      cookie.complete(body.toByteArray());
    } else if (!is(StreamRecord.MEMORY)) {
      throw foreign();
    }
    body.reset();
    header.clear();
  }

  private boolean is(StreamRecord kind) {
    return header.get(0) == kind.code();
  }

  /** Each message is a type, a length and a body. QEMU's acknowledgement is never passed on. */
  private void readReturnPath() {
    try {
      var in = new DataInputStream(socket.returnPath());
      while (in.readUnsignedShort() != SHUT) {
        in.skipNBytes(in.readUnsignedShort());
      }
      loaded.complete(in.readUnsignedShort() == Integer.BYTES && in.readInt() == 0);
    } catch (IOException ended) {
      loaded.complete(false);
    }
  }

  private synchronized IOException notLoaded() throws IOException {
    if (!libvirt.connection.isOpen()) {
      return new IOException(RpcConnection.ENDED);
    } else if (failure == null) {
      failure =
          !loaded.join() && isOpen()
              ? "%s (%s)".formatted(new Phases(libvirt).endFailedArrival(vm), log.cause())
              : "its stream was closed";
    }
    return new IOException(
        "the QEMU of %s did not load the whole state: %s".formatted(vm, failure));
  }

  private ProtocolException foreign() {
    return new ProtocolException("the stream of " + vm + " does not come from a libvirt host");
  }

  @Override
  public List<WritableByteChannel> sides() {
    return socket.sides();
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() {
    socket.close();
    cookie.cancel(false);
  }
}
