package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Guest.State;

/** One VM on this host, across the QEMU processes that hold it in turn. */
final class QemuGuest {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(30);
  private static final Pattern MAC = Pattern.compile("macaddr=([\\p{XDigit}:]{17})");
  private static final int MOST_REASONS = 3;
  private static final Set<String> NOT_MIGRATING = Set.of("", "completed", "failed", "cancelled");

  /** The guest has ended by itself, and {@code cont} is refused. */
  private static final Set<String> NEEDS_RESET =
      Set.of("shutdown", "guest-panicked", "internal-error");

  private final String vm;
  private final QemuFolder folder;
  private final Monitor monitor;
  private final Pacing pacing = new Pacing();
  private volatile @Nullable Outgoing outgoing;
  private volatile @Nullable Incoming incoming;

  /** The copy whose QEMU is being started, and may answer nothing until it has its memory. */
  private volatile @Nullable Guest starting;

  private volatile @Nullable Instant turnedAt;

  /** False once a cancel has seen QEMU idle, which spares the resume that follows from asking. */
  private volatile boolean maySend = true;

  QemuGuest(String vm, QemuFolder folder, Claim claim) {
    this.vm = vm;
    this.folder = folder;
    monitor = new Monitor(vm, folder, claim, this::heard);
  }

  /** Ends whatever an earlier agent was doing with it. */
  void takeOver() throws IOException {
    if (describe().filter(guest -> guest.state() != State.RECEIVING).isPresent()) {
      cancel();
    }
  }

  Optional<Guest> describe() throws IOException {
    Guest expected = starting;
    if (expected != null) {
      return Optional.of(expected);
    }
    try {
      Qmp qmp = monitor.find();
      return qmp == null ? Optional.empty() : Optional.of(describe(qmp));
    } catch (IOException e) {
      if (monitor.isGone()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Whether it is being received, though perhaps only since the last listing began. */
  boolean isStarting() throws IOException {
    return starting != null || (incoming != null && describe().isPresent());
  }

  boolean isIn(QemuProcess process) throws IOException {
    Qmp qmp = starting == null ? monitor.find() : null;
    return qmp != null
        && process.hasThread(qmp.call("query-cpus-fast").path(0).path("thread-id").asLong());
  }

  /** A guest that has just arrived is in its pause, so its QEMU is asked only whether it lives. */
  private Guest describe(Qmp qmp) throws IOException {
    Incoming under = incoming;
    if (under != null && under.waitsAt(qmp) && runState(qmp).equals("paused")) {
      return new Guest(vm, State.RECEIVED, under.memoryBytes, 0);
    }
    State state = state(qmp);
    JsonNode memory = qmp.call("query-memory-size-summary");
    return new Guest(
        vm,
        state,
        memoryBytes(memory),
        memory.path("plugged-memory").asLong(),
        state == State.RUNNING ? vcpus(qmp) : 0,
        obstacle(qmp));
  }

  /** All that QEMU can tell beforehand against a live move, or nothing. */
  private static String obstacle(Qmp qmp) throws IOException {
    List<String> reasons = new ArrayList<>();
    qmp.version().objection().ifPresent(why -> reasons.add("it is under " + why));
    String runState = runState(qmp);
    if (!runState.equals("running")) {
      reasons.add("it is not running, and QEMU gives its state as " + runState);
    }
    for (JsonNode reason : qmp.call("query-migrate").path("blocked-reasons")) {
      reasons.add("QEMU says \"%s\"".formatted(reason.asText()));
    }
    return reasons.stream().limit(MOST_REASONS).collect(Collectors.joining("; "));
  }

  /** QMP lists the addresses of virtio cards alone, and changes their state as it does. */
  List<String> addresses() throws IOException {
    String cards = monitor.require().human("info network");
    return MAC.matcher(cards).results().map(found -> found.group(1)).distinct().toList();
  }

  long sample(double windowS) throws IOException {
    Qmp qmp = requireRunning();
    return pacing.sample(qmp, memoryBytes(qmp), windowS);
  }

  /** QEMU can only write them to a file, so the folder should be in memory. */
  byte[] samplePages(int mostBytes) throws IOException {
    Qmp qmp = requireRunning();
    Path file = folder.file(vm, "pages-" + UUID.randomUUID());
    PageSample.Memory memory =
        (address, bytes) -> {
          try {
            qmp.call(
                "pmemsave", Map.of("val", address, "size", bytes, "filename", file.toString()));
            return Files.readAllBytes(file);
          } finally {
            Files.deleteIfExists(file);
          }
        };
    return PageSample.take(qmp, memory, mostBytes);
  }

  void expectThrottle() {
    pacing.expectThrottle(true);
  }

  ReadableByteChannel send() throws IOException {
    Qmp qmp = requireRunning();
    Path socket = streamSocket();
    maySend = true;
    Outgoing.Launch launch =
        mayThrottle -> {
          List<String> wanted = new ArrayList<>(List.of("return-path", Outgoing.SWITCHOVER_ACK));
          if (mayThrottle) {
            wanted.add(Outgoing.AUTO_CONVERGE);
          }
          Capabilities.only(qmp, wanted);
          qmp.call("migrate", Map.of("uri", "unix:" + socket));
        };
    var started =
        Outgoing.start(qmp, socket, launch, pacing, memoryBytes(qmp), QemuWatchdog.of(folder, vm));
    outgoing = started;
    return started;
  }

  Outgoing outgoing() throws IOException {
    Outgoing under = outgoing;
    if (under == null) {
      throw new IOException(vm + " is not being sent");
    }
    return under;
  }

  void throttle(double percent) throws IOException {
    pacing.throttle(outgoing(), percent);
  }

  /** Closing the stream comes first: QEMU answers nothing while a final copy is stuck. */
  void cancel() throws IOException {
    closeOutgoing();
    Qmp qmp = monitor.find();
    if (qmp != null && maySend && !isSettled(qmp) && !runState(qmp).equals("inmigrate")) {
      qmp.call("migrate_cancel");
      monitor.await(SETTLE_LIMIT, "end its migration", () -> isSettled(qmp));
    }
    maySend = false;
  }

  WritableByteChannel receive(Path start, long memoryBytes) throws IOException {
    if (describe().isPresent()) {
      throw new IOException("this host already has a copy of " + vm);
    }
    starting = new Guest(vm, State.RECEIVING, memoryBytes, 0);
    try {
      return receiveThrough(new Starter(start, folder, vm, memoryBytes), start);
    } finally {
      starting = null;
    }
  }

  private Incoming receiveThrough(Starter starter, Path start) throws IOException {
    try {
      starter.awaitAnswering(monitor);
      Qmp qmp = monitor.requireFitToMigrate();
      if (state(qmp) != State.RECEIVING) {
        throw new IOException(start + " did not give QEMU all of its options");
      }
      var begun = new Incoming(monitor, qmp, starter.log(), memoryBytes(qmp));
      incoming = begun;
      begun.open(streamSocket());
      return begun;
    } catch (IOException e) {
      starter.end();
      throw e;
    }
  }

  void awaitFullState() throws IOException {
    Incoming under = incoming;
    if (under == null) {
      throw new IOException(vm + " is not being received");
    }
    under.awaitFullState();
  }

  /** Given to a QEMU that is still receiving, {@code cont} would run the guest on its arrival. */
  void resume() throws IOException {
    Qmp qmp = monitor.require();
    Incoming under = incoming;
    switch (under != null && under.waitsAt(qmp) ? State.RECEIVED : state(qmp)) {
      case RUNNING -> {}
      case RECEIVING, UNDRIVEN -> throw new IOException(vm + " has not fully arrived");
      case RECEIVED -> qmp.call("cont");
      case STOPPED -> {
        cancel();
        try {
          qmp.call("cont");
        } catch (IOException e) {
          if (!NEEDS_RESET.contains(runState(qmp))) {
            throw e;
          }
        }
      }
    }
  }

  Optional<Instant> turnedAt() {
    return Optional.ofNullable(turnedAt);
  }

  void destroy() throws IOException {
    closeOutgoing();
    try {
      Qmp qmp = monitor.find();
      if (qmp != null) {
        qmp.call("quit");
        monitor.await(SETTLE_LIMIT, "quit", () -> !monitor.listens());
      }
    } catch (IOException e) {
      if (!monitor.isGone()) {
        throw e;
      }
    }
    incoming = null;
    pacing.expectThrottle(false);
  }

  void detach() {
    closeOutgoing();
    Incoming under = incoming;
    if (under != null) {
      under.close();
    }
    monitor.close();
  }

  private void heard(JsonNode event) {
    if (Qmp.isTurn(event)) {
      turnedAt = Qmp.timeOf(event);
    }
    Incoming under = incoming;
    if (under != null) {
      under.heard(event);
    }
  }

  private void closeOutgoing() {
    Outgoing under = outgoing;
    outgoing = null;
    if (under != null) {
      under.close();
    }
  }

  private Qmp requireRunning() throws IOException {
    Qmp qmp = monitor.requireFitToMigrate();
    // QEMU would not hold the copy of a guest that has suspended itself.
    String runState = runState(qmp);
    if (!runState.equals("running")) {
      throw new IOException("%s is not running: QEMU says %s".formatted(vm, runState));
    }
    return qmp;
  }

  private Path streamSocket() throws IOException {
    Path socket = folder.file(vm, "stream");
    Files.deleteIfExists(socket);
    return socket;
  }

  private static boolean isSettled(Qmp qmp) throws IOException {
    return NOT_MIGRATING.contains(qmp.call("query-migrate").path("status").asText())
        && !runState(qmp).equals("finish-migrate");
  }

  private static String runState(Qmp qmp) throws IOException {
    return qmp.call("query-status").path("status").asText();
  }

  private static State state(Qmp qmp) throws IOException {
    return switch (runState(qmp)) {
      case "running", "suspended" -> State.RUNNING;
      case "inmigrate" -> State.RECEIVING;
      case "paused" -> {
        // Only a source reports on the memory that it sent.
        JsonNode migration = qmp.call("query-migrate");
        yield migration.path("status").asText().equals("completed") && !migration.has("ram")
            ? State.RECEIVED
            : State.STOPPED;
      }
      default -> State.STOPPED;
    };
  }

  private static int vcpus(Qmp qmp) throws IOException {
    return qmp.call("query-cpus-fast").size();
  }

  private static long memoryBytes(Qmp qmp) throws IOException {
    return memoryBytes(qmp.call("query-memory-size-summary"));
  }

  private static long memoryBytes(JsonNode memory) {
    return memory.path("base-memory").asLong() + memory.path("plugged-memory").asLong();
  }
}
