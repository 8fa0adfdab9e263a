package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.agent.bare.QemuDriver;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** Hosts whose QEMUs are bare processes. The agents start their destinations. */
final class QemuHosts implements RealHosts {
  private static final String START = "start";
  private static final String HOST_PREFIX = "@";

  private final Path root;
  private volatile @Nullable Traps traps;
  private final Map<Path, String> hostsByFolder = new ConcurrentHashMap<>();
  private final QemuRecorders witnesses;

  /**
   * Makes the hosts, with no guests yet.
   *
   * @param root a new folder with a short path
   * @param log takes what every QEMU prints
   */
  QemuHosts(Path root, List<String> hosts, Path log, Consumer<Event> evidence) throws IOException {
    this.root = root;
    for (String host : hosts) {
      hostsByFolder.put(Files.createDirectories(folder(root, host)), host);
    }
    Programs.unpack(START, root.resolve(START));
    Files.writeString(root.resolve("options"), String.join(" ", Emulation.holdOptions()) + "\n");
    Files.writeString(root.resolve("accelerator"), Accelerator.chosen().option + "\n");
    Files.write(root.resolve("blank"), new byte[GuestAssembler.IMAGE_BYTES]);
    Files.writeString(root.resolve("witness.pid"), ProcessHandle.current().pid() + "\n");
    Files.createSymbolicLink(root.resolve("qemu.log"), log.toAbsolutePath());
    witnesses = new QemuRecorders(root.resolve("witness"), evidence, this::find, this::met);
  }

  static URI uri(Path root, String host) {
    return QemuDriver.uri(folder(root, host), root.resolve(START), folder(root, host) + "/");
  }

  /** Puts a {@link Tap} on every QEMU that starts from now on. */
  @Override
  public void tap(Traps traps) throws IOException {
    this.traps = traps;
    Files.createFile(root.resolve("tapped"));
  }

  @Override
  public void compareMoves() {
    witnesses.compareMoves();
  }

  @Override
  public CompletableFuture<Boolean> boot(
      String vm, String host, long memoryBytes, double emptyShare, GuestLoad load)
      throws IOException {
    Path image = root.resolve("firmware-" + witnesses.count());
    GuestAssembler.build(image, memoryBytes, emptyShare, load);
    QemuRecorder witness = witnesses.add(vm);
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

  @Override
  public void crash(String vm, String host) {
    witnesses.crash(vm, host);
  }

  @Override
  public void close() throws IOException {
    witnesses.close();
  }

  private static Path folder(Path root, String host) {
    return root.resolve(HOST_PREFIX + URLEncoder.encode(host, UTF_8));
  }

  private Watched.Place find(Qmp qmp) throws IOException {
    Path monitor = Watched.socketOf(qmp, QemuFolder.chardev(QemuFolder.MONITOR));
    Path serial = Watched.socketOf(qmp, "serial");
    // The start script names that socket after its own process.
    long script = Long.parseLong(MoreFiles.getNameWithoutExtension(serial));
    return new Watched.Place(
        QemuFolder.vmOf(monitor),
        requireNonNull(hostsByFolder.get(monitor.getParent())),
        serial,
        () -> ProcessHandle.of(script).stream().flatMap(ProcessHandle::children).toList());
  }

  private void met(Watched copy) throws IOException {
    Traps set = traps;
    if (set != null) {
      Tap.open(copy, set, witnesses);
    }
    if (!copy.incoming) {
      copy.call("cont");
    }
  }
}
