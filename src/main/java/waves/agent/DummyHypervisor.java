package waves.agent;

import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.PreCopyProgress;

/**
 * Both ends of the {@link WarmUp}'s move: a guest whose stream is filler, to the end of a short
 * final copy.
 */
final class DummyHypervisor implements Hypervisor, ChangeCheck {
  static final String VM = "(warm-up)";

  private static final int FINAL_BYTES = 10_000;

  private final CompletableFuture<Boolean> arrived = new CompletableFuture<>();
  private long sentBytes;
  private long receivedBytes;
  private long allBytes = Long.MAX_VALUE;

  @Override
  public List<Guest> guests() {
    return List.of(new Guest(VM, Guest.State.RECEIVED, 0, 0));
  }

  @Override
  public ReadableByteChannel startSending(String vm, long attempt) {
    return new Filler();
  }

  @Override
  public synchronized PreCopyProgress progress(String vm) {
    return new PreCopyProgress(sentBytes, 0, 1, 0);
  }

  @Override
  public void throttle(String vm, double percent) {}

  @Override
  public synchronized void stopAndFinish(String vm) {
    allBytes = sentBytes + FINAL_BYTES;
  }

  @Override
  public void expectSending(String vm, long attempt) {}

  @Override
  public void requireUnchanged(String vm, long attempt) {}

  @Override
  public void cancel(String vm) {}

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes) {
    return new Filler();
  }

  @Override
  public void awaitFullState(String vm) {
    arrived.join();
  }

  @Override
  public boolean owns(String vm, long attempt) {
    return true;
  }

  @Override
  public void resume(String vm, long attempt) {}

  @Override
  public void pause(String vm, long attempt) {}

  @Override
  public Optional<Instant> turnedAt(String vm) {
    return Optional.of(Instant.now());
  }

  @Override
  public void destroy(String vm, long attempt) {}

  @Override
  public Optional<Guest> guest(String vm) {
    return guests().stream().filter(guest -> guest.vm().equals(vm)).findAny();
  }

  @Override
  public void expectThrottle(String vm) {}

  @Override
  public void settle(String vm, long attempt, Ending ending) {}

  @Override
  public void close() {
    arrived.complete(true);
  }

  private synchronized int send(ByteBuffer into) {
    int bytes = (int) Math.min(into.remaining(), allBytes - sentBytes);
    into.position(into.position() + bytes);
    sentBytes += bytes;
    return bytes == 0 ? -1 : bytes;
  }

  private synchronized int receive(ByteBuffer from) {
    int bytes = from.remaining();
    from.position(from.limit());
    receivedBytes += bytes;
    if (receivedBytes == allBytes) {
      arrived.complete(true);
    }
    return bytes;
  }

  private final class Filler implements ByteChannel {
    @Override
    public int read(ByteBuffer into) {
      return send(into);
    }

    @Override
    public int write(ByteBuffer from) {
      return receive(from);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
