package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import waves.agent.libvirt.Libvirt;
import waves.agent.qemu.Polling;

/** One host's unprivileged libvirt daemon, with all of its files in one folder. */
final class LibvirtDaemon implements Closeable {
  private static final Duration START_LIMIT = Duration.ofSeconds(60);

  final Path home;

  private final Process host;

  /**
   * Starts it.
   *
   * @param shared disks in it count as being on storage that all hosts reach
   * @param probes where daemons keep what they have asked QEMU, which takes each some seconds
   */
  LibvirtDaemon(Path script, Path home, Path shared, Path probes, Path log) throws IOException {
    this.home = home;
    Files.createSymbolicLink(
        Files.createDirectories(home.resolve("cache/libvirt/qemu/cache")).resolve("capabilities"),
        Files.createDirectories(probes));
    Path settings = Files.createDirectories(home.resolve("etc/libvirt"));
    Files.writeString(
        settings.resolve("libvirtd.conf"), "host_uuid = \"%s\"%n".formatted(UUID.randomUUID()));
    Files.writeString(
        settings.resolve("qemu.conf"),
        """
        stdio_handler = "file"
        security_driver = "none"
        max_core = 0
        shared_filesystems = ["%s"]
        """
            .formatted(shared));
    host =
        new ProcessBuilder("setsid", "bash", script.toString(), home.toString())
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true)
            .start();
    start();
  }

  static Path socket(Path home) {
    return home.resolve("run/libvirt/libvirt-sock");
  }

  /** Waits until it answers. */
  Libvirt connect() throws IOException {
    Polling.await(
        START_LIMIT,
        "the libvirt in " + home,
        "start",
        () -> {
          try (var _ = Libvirt.connect(socket(home))) {
            return true;
          } catch (IOException notYet) {
            if (!host.isAlive()) {
              throw new IOException("the libvirt in " + home + " has ended", notYet);
            }
            return false;
          }
        });
    return Libvirt.connect(socket(home));
  }

  void start() throws IOException {
    host.getOutputStream().write("\n".getBytes(UTF_8));
    host.getOutputStream().flush();
  }

  /** Sends it {@code SIGKILL}. Its guests run on. */
  void kill() {
    processes(info -> info.command().orElse("").endsWith("/libvirtd"))
        .forEach(ProcessHandle::destroyForcibly);
  }

  List<ProcessHandle> processes(Predicate<ProcessHandle.Info> which) {
    return host.descendants().filter(process -> which.test(process.info())).toList();
  }

  /** Ends it and its guests. */
  @Override
  public void close() throws IOException {
    host.getOutputStream().close();
    host.onExit().join();
  }
}
