package waves.lab.hypervisor;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import waves.agent.compression.Codec;
import waves.agent.hypervisor.Capability;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Glances;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.Recovery;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.hypervisor.ShutOffGuests;
import waves.world.VirtualSwitches;

/** One attachment to one host. Commands share a connection, and each stream has its own. */
final class StandInClient
    implements Hypervisor, GuestMonitoring, ReplaceableCodecs, Recovery, ShutOffGuests {
  private record Opened(DriverConnection wire, Reply reply) {}

  private final UnixDomainSocketAddress address;
  private final String host;
  private final DriverConnection commands;
  private final long attachment;
  private final boolean hasDisks;
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> unanswered = new ConcurrentHashMap<>();
  private final Map<String, Instant> turnedAt = new ConcurrentHashMap<>();
  private final Map<Long, Long> flushedTo = new ConcurrentHashMap<>();
  private volatile boolean detached;

  StandInClient(UnixDomainSocketAddress address, String host, Runnable onLost) throws IOException {
    this.address = address;
    this.host = host;
    Opened opened = open(new Request(0, Request.Verb.ATTACH, host, "", 0, 0));
    commands = opened.wire();
    attachment = opened.reply().whole(0);
    hasDisks = opened.reply().whole(1) == 1;
    Thread.ofVirtual().name("hypervisor replies").start(() -> readReplies(onLost));
  }

  @Override
  public <T extends Capability> Optional<T> capability(Class<T> kind) {
    if (kind == References.class && hasDisks) {
      return Optional.of(kind.cast(references()));
    }
    return kind == DiskMoves.class && hasDisks
        ? Optional.of(kind.cast(new StandInDiskMoves(this, flushedTo)))
        : Hypervisor.super.capability(kind);
  }

  @Override
  public Hypervisor mover() {
    return new StandInMover(this);
  }

  /** The indexes lie beside the socket, which all hosts reach. */
  private StandInReferences references() {
    return new StandInReferences(this, address.getPath().resolveSibling("indexes"), host);
  }

  @Override
  public List<Guest> guests() throws IOException {
    return call(Request.Verb.LIST, "", 0).guests();
  }

  /** It blocks to spare a crowded lab the polls, and is then as late as a real driver can be. */
  @Override
  public Set<String> awaitGuestsOtherThan(Set<String> known) throws IOException {
    return Glances.untilOtherThan(
        known,
        () ->
            call(Request.Verb.AWAIT_OTHER_GUESTS, "", known.hashCode(), 0).guests().stream()
                .map(Guest::vm)
                .collect(Collectors.toSet()));
  }

  @Override
  public List<String> addresses(String vm) {
    return List.of(VirtualSwitches.macOf(vm));
  }

  @Override
  public long sampleDirtyBytes(String vm, double windowS) throws IOException {
    return call(Request.Verb.SAMPLE, vm, windowS).whole(0);
  }

  /** Pages are made as they are needed, so only how they compress has to cross the socket. */
  @Override
  public Pages samplePages(String vm, int mostBytes) throws IOException {
    byte[] cached = hasDisks ? references().samplePages(vm, mostBytes) : new byte[0];
    if (cached.length > 0) {
      return new Pages(ByteString.copyFrom(cached), 0);
    }
    Reply memory = call(Request.Verb.MEMORY, vm, 0);
    int pageBytes = (int) Math.min(memory.whole(2), mostBytes);
    var pages = ByteBuffer.allocate(mostBytes / pageBytes * pageBytes);
    var maker = new PageBytes();
    for (int at = 0; at < pages.capacity(); at += pageBytes) {
      maker.fill(pages, at, pageBytes, memory.numbers().get(1));
    }
    return new Pages(ByteString.copyFrom(pages.array()), 0);
  }

  @Override
  public Supplier<Codec> codecs(String vm) {
    return new ModelledCodecs(() -> call(Request.Verb.MEMORY, vm, 0).numbers().getFirst());
  }

  @Override
  public ReadableByteChannel startSending(String vm, long attempt) throws IOException {
    return new StreamEnd.Source(openStream(Request.Verb.SEND, vm, attempt, 0));
  }

  DriverConnection openStream(Request.Verb verb, String vm, long attempt, long memoryBytes)
      throws IOException {
    return open(new Request(attachment, verb, host, vm, attempt, memoryBytes)).wire();
  }

  @Override
  public PreCopyProgress progress(String vm) throws IOException {
    return call(Request.Verb.PROGRESS, vm, 0).progress();
  }

  @Override
  public void throttle(String vm, double percent) throws IOException {
    call(Request.Verb.THROTTLE, vm, percent);
  }

  @Override
  public void stopAndFinish(String vm) throws IOException {
    turn(Request.Verb.STOP, vm, 0);
  }

  @Override
  public void cancel(String vm) throws IOException {
    call(Request.Verb.CANCEL, vm, 0);
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    return new StreamEnd.Destination(openStream(Request.Verb.RECEIVE, vm, attempt, memoryBytes));
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    call(Request.Verb.AWAIT_FULL_STATE, vm, 0);
  }

  @Override
  public boolean owns(String vm, long attempt) throws IOException {
    return call(Request.Verb.OWNS, vm, attempt, 0).whole(0) == 1;
  }

  @Override
  public boolean neverResumed(String vm, long attempt) throws IOException {
    return owns(vm, attempt)
        && guest(vm).filter(copy -> copy.state() == Guest.State.RECEIVED).isPresent();
  }

  /** It changes nothing that an attempt would have to settle. */
  @Override
  public Map<String, Long> unsettledArrivals() {
    return Map.of();
  }

  @Override
  public void resume(String vm, long attempt) throws IOException {
    turn(Request.Verb.RESUME, vm, attempt);
  }

  @Override
  public void pause(String vm, long attempt) throws IOException {
    call(Request.Verb.PAUSE, vm, attempt, 0);
  }

  @Override
  public Optional<Instant> turnedAt(String vm) {
    return Optional.ofNullable(turnedAt.get(vm));
  }

  @Override
  public void destroy(String vm, long attempt) throws IOException {
    call(Request.Verb.DESTROY, vm, attempt, 0);
    turnedAt.remove(vm);
  }

  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    return guests().stream().filter(guest -> guest.vm().equals(vm)).findAny();
  }

  @Override
  public void expectThrottle(String vm) {}

  @Override
  public void settle(String vm, long attempt, Ending ending) {}

  @Override
  public void close() {
    detached = true;
    commands.close();
  }

  private void turn(Request.Verb verb, String vm, long attempt) throws IOException {
    double epochS = call(verb, vm, attempt, 0).numbers().getFirst();
    turnedAt.put(vm, Instant.EPOCH.plusNanos(Math.round(epochS * 1e9)));
  }

  private Opened open(Request request) throws IOException {
    DriverConnection wire = new DriverConnection(SocketChannel.open(address));
    try {
      wire.send(request::write);
      return new Opened(wire, Reply.read(wire.in).orThrow());
    } catch (IOException e) {
      wire.close();
      throw e;
    }
  }

  Reply call(Request.Verb verb, String vm, double value) throws IOException {
    return call(verb, vm, 0, value);
  }

  private Reply call(Request.Verb verb, String vm, long attempt, double value) throws IOException {
    return call(verb, vm, attempt, value, ByteString.EMPTY);
  }

  Reply call(Request.Verb verb, String vm, long attempt, double value, ByteString body)
      throws IOException {
    long id = ids.incrementAndGet();
    var reply = new CompletableFuture<Reply>();
    unanswered.put(id, reply);
    try {
      // On a thread of its own, since an interrupted write would close the socket for all callers.
      Thread.startVirtualThread(
          () -> send(new Request(id, verb, host, vm, attempt, value, body), reply));
      return reply.get().orThrow();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw new IOException("lost the hypervisor of " + host, e.getCause());
    } finally {
      unanswered.remove(id);
    }
  }

  private void send(Request request, CompletableFuture<Reply> reply) {
    try {
      commands.send(request::write);
    } catch (IOException e) {
      reply.completeExceptionally(e);
    }
  }

  private void readReplies(Runnable onLost) {
    try (commands) {
      while (true) {
        Reply reply = Reply.read(commands.in);
        CompletableFuture<Reply> caller = unanswered.get(reply.id());
        if (caller != null) {
          caller.complete(reply);
        }
      }
    } catch (IOException e) {
      unanswered.values().forEach(caller -> caller.completeExceptionally(e));
      if (!detached) {
        onLost.run();
      }
    }
  }
}
