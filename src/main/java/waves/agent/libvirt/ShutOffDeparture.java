package waves.agent.libvirt;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.PreCopyProgress;
import waves.net.SecureSocket;

/**
 * The stream of a shut-off guest's files, as its {@link ShutOffDescription} lists them. They are
 * read while the owner can still start the guest, and the stream ends only once the source is
 * barred and has found them unchanged.
 */
final class ShutOffDeparture implements ReadableByteChannel {
  /** It is held open from the first, so that no later file can get its inode. */
  private record Part(FileChannel channel, long bytes) {}

  final long attempt;
  final ShutOffDescription description;
  final Domain domain;

  private final List<Part> parts = new ArrayList<>();
  private final Hasher hasher = Hashing.sha256().newHasher();

  private final CompletableFuture<Boolean> read = new CompletableFuture<>();

  /** Completes with whether the stream may end well. */
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  private final @Nullable Object imageKey;
  private final String imageStamp;
  private int reading;
  private @Nullable ByteBuffer hash;
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile boolean open = true;

  /** Why the files could not all be read, as when the owner cuts one short during the copy. */
  private volatile @Nullable IOException readFailure;

  ShutOffDeparture(long attempt, ShutOffDescription description, ShutOffDomain guest)
      throws IOException {
    this.attempt = attempt;
    this.description = description;
    domain = guest.domain();
    Path image = guest.imageFile();
    boolean saved = description.savedBytes() > 0;
    try {
      List<Path> places = guest.places();
      for (StatePlaces.File file : description.files()) {
        parts.add(new Part(FileChannel.open(file.in(places)), file.bytes()));
      }
      imageStamp = saved ? StatePlaces.stamp(image) : "";
      imageKey = saved ? Files.getAttribute(image, "fileKey") : null;
      if (saved) {
        parts.add(new Part(FileChannel.open(image), description.savedBytes()));
      }
      requireAsDescribed(guest, false);
    } catch (IOException e) {
      close();
      throw e instanceof NoSuchFileException ? changed() : e;
    }
  }

  /**
   * Throws unless the guest is still shut off, with the definition and the files that were sent.
   *
   * @param fenced whether the agent has itself written to the saved image since
   */
  void requireAsDescribed(ShutOffDomain guest, boolean fenced) throws IOException {
    if (guest.host().libvirt().state(domain) != Libvirt.State.OFF) {
      throw new OwnerActedException(domain.name() + " was started during its move");
    }
    try {
      if (!guest.definition().equals(description.definition())
          || !guest.files().equals(description.files())
          || guest.savedBytes() != description.savedBytes()
          || (imageKey != null && !hasItsImage(guest, fenced))) {
        throw changed();
      }
    } catch (NoSuchFileException goneMeanwhile) {
      throw changed();
    }
  }

  private boolean hasItsImage(ShutOffDomain guest, boolean fenced) throws IOException {
    return Files.getAttribute(guest.imageFile(), "fileKey").equals(imageKey)
        && (fenced || imageStamp.equals(StatePlaces.stamp(guest.imageFile())))
        && guest.savedXml().equals(description.guest().begun().xml());
  }

  /** Returns once every file has been read, after which the saved image may be given its fence. */
  void awaitRead() throws IOException {
    if (!read.join()) {
      throw readFailure instanceof IOException failure ? failure : new AsynchronousCloseException();
    }
  }

  private OwnerActedException changed() {
    return new OwnerActedException(domain.name() + " was run or changed during its move");
  }

  PreCopyProgress progress() {
    long sent = sentBytes.get();
    return new PreCopyProgress(sent, description.streamBytes() - sent, 1, 0).withIdle(true);
  }

  boolean isFinished() {
    return over.isDone();
  }

  /** Lets the stream run to its end. */
  void finish() {
    over.complete(true);
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    try {
      return readNext(into);
    } catch (IOException e) {
      // A switchover may be waiting for the rest of the files, which will now never come.
      readFailure = e;
      read.complete(false);
      throw e;
    }
  }

  private int readNext(ByteBuffer into) throws IOException {
    for (; reading < parts.size(); reading++) {
      Part part = parts.get(reading);
      long leftBytes = part.bytes - part.channel.position();
      if (leftBytes > 0) {
        ByteBuffer piece = into.slice(into.position(), (int) Math.min(leftBytes, into.remaining()));
        int length = part.channel.read(piece);
        if (length < 0) {
          throw changed();
        }
        hasher.putBytes(piece.flip());
        into.position(into.position() + length);
        sentBytes.addAndGet(length);
        return length;
      }
    }
    read.complete(true);
    if (!over.join() || !open) {
      throw new AsynchronousCloseException();
    }
    if (hash == null) {
      hash = ByteBuffer.wrap(hasher.hash().asBytes());
    }
    if (!hash.hasRemaining()) {
      return -1;
    }
    int length = Math.min(hash.remaining(), into.remaining());
    into.put(hash.array(), hash.position(), length);
    hash.position(hash.position() + length);
    return length;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    read.complete(false);
    over.complete(false);
    parts.forEach(part -> SecureSocket.closeQuietly(part.channel));
  }
}
