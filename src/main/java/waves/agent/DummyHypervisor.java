package waves.agent;

import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.Progress;

/** Both ends of the {@link WarmUp}'s move: a guest whose stream is filler until it is stopped. */
final class DummyHypervisor implements Hypervisor {
  static final String VM = "(warm-up)";

  private final AtomicLong sentBytes = new AtomicLong();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  @Override
  public List<Guest> guests() {
    return List.of(new Guest(VM, Guest.State.RECEIVED, 0, 0));
  }

  @Override
  public long sampleDirtyBytes(String vm, double windowS) {
    return 0;
  }

  @Override
  public ReadableByteChannel startSending(String vm, long attempt) {
    return new Filler();
  }

  @Override
  public Progress progress(String vm) {
    return new Progress(sentBytes.get(), 0, 1, 0);
  }

  @Override
  public void throttle(String vm, double percent) {}

  @Override
  public void stopAndFinish(String vm) {
    close();
  }

  @Override
  public void cancel(String vm) {}

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes) {
    return new Filler();
  }

  @Override
  public void awaitFullState(String vm) {
    stopped.join();
  }

  @Override
  public void resume(String vm) {}

  @Override
  public void destroy(String vm) {}

  @Override
  public void close() {
    stopped.complete(true);
  }

  private final class Filler implements ByteChannel {
    @Override
    public int read(ByteBuffer into) {
      if (stopped.isDone()) {
        return -1;
      }
      sentBytes.addAndGet(into.remaining());
      return write(into);
    }

    @Override
    public int write(ByteBuffer from) {
      int bytes = from.remaining();
      from.position(from.limit());
      return bytes;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
