package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.handshake;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.bare.QemuDriver;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.Qmp;

/** Two hosts whose QEMUs are started as the manual says, and are not as tidy as the lab's. */
@Timeout(120)
abstract class OrdinaryQemus {
  static final String VM = "web";
  static final long MIB = 1 << 20;
  static final String PLAIN = "[machine]\ntype = \"microvm\"\nisa-serial = \"on\"\n";

  @TempDir Path root;
  Hypervisor source;
  Hypervisor destination;

  @BeforeEach
  void attach() throws IOException {
    source = attach("a");
    destination = attach("b");
  }

  @AfterEach
  void endGuests() throws IOException {
    source.close();
    destination.close();
    for (QemuProcess qemu : QemuProcess.all(root + "/")) {
      ProcessHandle.of(qemu.pid()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** As a new agent would. */
  Hypervisor reattach(String host) throws IOException {
    return new QemuDriver().attach(uri(host), host, () -> {});
  }

  URI uri(String host) {
    Path folder = root.resolve(host);
    return QemuDriver.uri(folder, root.resolve(host + ".start"), folder.toString());
  }

  Hypervisor attach(String host) throws IOException {
    Path folder = Files.createDirectory(root.resolve(host));
    Files.createFile(root.resolve(host + ".late"));
    Path start =
        Files.writeString(
            root.resolve(host + ".start"),
            """
            #!/bin/sh
            bytes=$2
            shift 2
            exec qemu-system-x86_64 -readconfig "%s.cfg" -m "${bytes}B" -display none -nodefaults \\
              -serial null -qmp "unix:%s.look,server=on,wait=off" "$@" $(cat "%s.late") %s
            """
                .formatted(folder, folder, folder, String.join(" ", Emulation.holdOptions())));
    assertThat(start.toFile().setExecutable(true)).isTrue();
    return reattach(host);
  }

  Process boot(String config, long bytes) throws IOException {
    Files.writeString(root.resolve("a.cfg"), config);
    Files.writeString(root.resolve("b.cfg"), config);
    return bootOn("a", source, bytes);
  }

  Process bootOn(String host, Hypervisor agent, long bytes) throws IOException {
    Process qemu = launch(host, VM, bytes);
    await().ignoreExceptions().until(() -> states(agent).equals(List.of(Guest.State.RUNNING)));
    return qemu;
  }

  Process launch(String host, String vm, long bytes) throws IOException {
    List<String> command = new ArrayList<>(List.of(root + "/" + host + ".start", vm, "" + bytes));
    command.addAll(new QemuFolder(root.resolve(host)).monitorOptions(vm));
    return new ProcessBuilder(command).redirectError(root.resolve(host + ".log").toFile()).start();
  }

  static List<Guest.State> states(Hypervisor host) throws IOException {
    return host.guests().stream().map(Guest::state).toList();
  }

  /** Gives the source's QEMU a command as a person would, on a monitor of their own. */
  JsonNode monitor(String command, Map<String, ?> arguments) throws IOException {
    return monitor("a", command, arguments);
  }

  JsonNode monitor(String host, String command, Map<String, ?> arguments) throws IOException {
    var socket = SocketChannel.open(UnixDomainSocketAddress.of(root.resolve(host + ".look")));
    try (Qmp qmp = Qmp.over(socket, VM, Duration.ofSeconds(30), _ -> {})) {
      return qmp.call(command, arguments);
    }
  }

  String runState(String host) throws IOException {
    return monitor(host, "query-status", Map.of()).path("status").asText();
  }

  JsonNode migration() throws IOException {
    return monitor("query-migrate", Map.of());
  }

  static void run(String... command) throws IOException {
    assertThat(new ProcessBuilder(command).start().onExit().join().exitValue()).isZero();
  }

  /** Reads a stream to its end, or until it fails. */
  static CompletableFuture<Boolean> discard(ReadableByteChannel out) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Channels.newInputStream(out).transferTo(OutputStream.nullOutputStream());
            return true;
          } catch (IOException failed) {
            return false;
          }
        },
        Thread::startVirtualThread);
  }

  void copy(long bytes) throws IOException {
    var _ = handshake(destination).prepare(VM, 1, handshake(source).describe(VM));
    WritableByteChannel in = destination.startReceiving(VM, 1, bytes);
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    Channels.newInputStream(out).transferTo(Channels.newOutputStream(in));
    destination.awaitFullState(VM);
  }
}
