package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.net.SecureSocket;
import waves.site.Json;

/** One connection to a QEMU monitor. Safe for many threads. */
public final class Qmp implements QemuCommands {
  private final SocketChannel socket;
  private final String label;
  private final Duration patience;

  /**
   * QEMU gives a late answer to whoever is connected by then, so no two connections count alike.
   */
  private final AtomicLong lastId = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 52));

  private final Map<Long, CompletableFuture<JsonNode>> awaited = new ConcurrentHashMap<>();
  private final CompletableFuture<JsonNode> greeting = new CompletableFuture<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile @Nullable String objection;

  private Qmp(SocketChannel socket, String label, Duration patience) {
    this.patience = patience;
    this.socket = socket;
    this.label = label;
  }

  /**
   * Takes over a connected socket, and returns once QEMU takes commands on it.
   *
   * @param label names this QEMU in errors
   * @param patience how long an answer may take
   * @param onEvent called on the connection's own thread, so it must not wait for a command
   */
  public static Qmp over(
      SocketChannel socket, String label, Duration patience, Consumer<JsonNode> onEvent)
      throws IOException {
    var qmp = new Qmp(socket, label, patience);
    Thread.startVirtualThread(() -> qmp.listen(onEvent));
    try {
      qmp.await(qmp.greeting, "the connection");
      qmp.call("qmp_capabilities");
      return qmp;
    } catch (IOException e) {
      qmp.close();
      throw e;
    }
  }

  /** Whether an event says that the guest has stopped or resumed. */
  public static boolean isTurn(JsonNode event) {
    String name = event.path("event").asText();
    return name.equals("STOP") || name.equals("RESUME");
  }

  public static Instant timeOf(JsonNode event) {
    JsonNode time = event.path("timestamp");
    return Instant.ofEpochSecond(
        time.path("seconds").asLong(), 1000 * time.path("microseconds").asLong());
  }

  /** A command that is not answered in time ends the connection, so that none queues behind it. */
  @Override
  public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
    long id = lastId.incrementAndGet();
    var answer = new CompletableFuture<JsonNode>();
    awaited.put(id, answer);
    try {
      send(Map.of("execute", command, "arguments", arguments, "id", id));
      return QemuCommands.result(await(answer, command), label, command);
    } finally {
      awaited.remove(id);
    }
  }

  /** Completes once the connection is over and every event has been passed on. */
  public CompletableFuture<Boolean> ended() {
    return ended;
  }

  public boolean isOpen() {
    return socket.isOpen();
  }

  /** See {@link QemuFeatures#objection}. QEMU is asked once. */
  public Optional<String> objection() throws IOException {
    String known = objection;
    if (known == null) {
      known =
          QemuFeatures.objection(
                  this,
                  () ->
                      QemuProcess.commandLine(
                          call("query-cpus-fast").path(0).path("thread-id").asLong()))
              .orElse("");
      objection = known;
    }
    return Optional.of(known).filter(why -> !why.isEmpty());
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(socket);
  }

  @Override
  public String toString() {
    return label;
  }

  private synchronized void send(Map<String, ?> message) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.wrap((Json.MAPPER.writeValueAsString(message) + "\n").getBytes(UTF_8));
    try {
      while (bytes.hasRemaining()) {
        socket.write(bytes);
      }
    } catch (IOException e) {
      close();
      throw new IOException(label + " has closed its monitor", e);
    }
  }

  private JsonNode await(CompletableFuture<JsonNode> answer, String what) throws IOException {
    try {
      return answer.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("%s closed its monitor during %s".formatted(label, what), e);
    } catch (TimeoutException e) {
      close();
      throw new IOException(
          "%s did not answer %s within %d s".formatted(label, what, patience.toSeconds()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during " + what);
    }
  }

  private void listen(Consumer<JsonNode> onEvent) {
    var cause = new IOException("end of stream");
    try (var lines = new BufferedReader(Channels.newReader(socket, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        JsonNode message = Json.MAPPER.readTree(line);
        if (message.has("QMP")) {
          greeting.complete(message.path("QMP"));
        } else if (message.has("event")) {
          onEvent.accept(message);
        } else if (awaited.get(message.path("id").asLong())
            instanceof CompletableFuture<JsonNode> answer) {
          answer.complete(message);
        }
      }
    } catch (IOException e) {
      cause = e;
    } catch (RuntimeException | Error e) {
      cause = new IOException(e);
    }
    greeting.completeExceptionally(cause);
    for (CompletableFuture<JsonNode> answer : awaited.values()) {
      answer.completeExceptionally(cause);
    }
    ended.complete(true);
  }
}
