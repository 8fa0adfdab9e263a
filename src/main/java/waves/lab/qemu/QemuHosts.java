package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.QemuDriver;
import waves.agent.qemu.QemuFolder;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/**
 * Hosts whose guests are QEMU processes. It boots them, and the agents start their destinations.
 * Every one of them also connects a monitor to this witness, which no agent can use.
 */
final class QemuHosts implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(QemuHosts.class);
  private static final String START = "start";
  private static final String HOST_PREFIX = "@";

  private final Path root;
  private final Consumer<Event> evidence;
  private volatile @Nullable Traps traps;
  private final ServerSocketChannel server;
  private final Map<Path, String> hostsByFolder = new ConcurrentHashMap<>();
  private final Map<String, Witness> witnesses = new ConcurrentHashMap<>();

  /**
   * Makes the hosts, with no guests yet.
   *
   * @param root a new folder with a short path
   * @param log takes what every QEMU prints
   */
  QemuHosts(Path root, List<String> hosts, Path log, Consumer<Event> evidence) throws IOException {
    this.root = root;
    this.evidence = evidence;
    for (String host : hosts) {
      hostsByFolder.put(Files.createDirectories(folder(root, host)), host);
    }
    try (InputStream script = requireNonNull(QemuHosts.class.getResourceAsStream(START))) {
      Files.copy(script, root.resolve(START));
    }
    Files.setPosixFilePermissions(
        root.resolve(START), PosixFilePermissions.fromString("rwx------"));
    Files.write(root.resolve("blank"), new byte[Firmware.IMAGE_BYTES]);
    Files.writeString(root.resolve("witness.pid"), ProcessHandle.current().pid() + "\n");
    Files.createSymbolicLink(root.resolve("qemu.log"), log.toAbsolutePath());
    server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(root.resolve("witness")));
    Thread.startVirtualThread(this::accept);
  }

  static URI uri(Path root, String host) {
    return QemuDriver.uri(folder(root, host), root.resolve(START), folder(root, host) + "/");
  }

  /** Puts a {@link Tap} on every QEMU that starts from now on. */
  void tap(Traps traps) throws IOException {
    this.traps = traps;
    Files.createFile(root.resolve("tapped"));
  }

  /** Completes once the guest has filled its memory and checked it. */
  CompletableFuture<Boolean> boot(
      String vm, String host, long memoryBytes, double emptyShare, GuestLoad load)
      throws IOException {
    Path image = root.resolve("firmware-" + witnesses.size());
    Firmware.build(image, memoryBytes, emptyShare, load);
    var witness = new Witness(vm, evidence);
    witnesses.put(vm, witness);
    List<String> command = new ArrayList<>();
    // The kernel shares cores by session, and on a real host each guest has its own.
    command.addAll(
        List.of("setsid", root.resolve(START).toString(), vm, Long.toString(memoryBytes)));
    command.addAll(List.of("-S", "-bios", image.toString()));
    var folder = new QemuFolder(folder(root, host));
    command.addAll(folder.monitorOptions(vm));
    new ProcessBuilder(command)
        .redirectInput(Redirect.DISCARD.file())
        .redirectOutput(Redirect.DISCARD)
        .redirectError(folder.file(vm, QemuFolder.LOG).toFile())
        .start()
        .onExit()
        .thenRun(() -> witness.booted().complete(false));
    return witness.booted();
  }

  /** Kills one copy of a guest, as a fault. */
  void crash(String vm, String host) {
    requireNonNull(witnesses.get(vm), vm).crash(host);
  }

  /** Finishes the record, and then ends every QEMU. */
  @Override
  public void close() throws IOException {
    server.close();
    witnesses.values().forEach(Witness::close);
  }

  private static Path folder(Path root, String host) {
    return root.resolve(HOST_PREFIX + URLEncoder.encode(host, UTF_8));
  }

  private void accept() {
    try {
      while (true) {
        SocketChannel socket = server.accept();
        Thread.startVirtualThread(() -> meet(socket));
      }
    } catch (IOException closed) {
      LOG.debug("no more QEMUs are taken", closed);
    }
  }

  private void meet(SocketChannel socket) {
    try {
      Watched copy = new Watched(socket, hostsByFolder);
      Witness witness = witnesses.get(copy.vm);
      if (witness == null) {
        copy.quit();
        return;
      }
      Traps set = traps;
      if (set != null) {
        Tap.open(copy, set);
      }
      witness.watch(copy);
    } catch (IOException e) {
      LOG.warn("a QEMU ended as it started: {}", e.toString());
    }
  }
}
