package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Watchdog;

/** The {@link Watchdog} of a libvirt guest. */
public final class LibvirtWatchdog {
  private LibvirtWatchdog() {}

  /** The log is one of the VM's files, and so gives its name in ASCII. */
  static Watchdog of(Path socket, Path log) {
    return new Watchdog(LibvirtWatchdog.class, List.of(socket.toString(), log.toString()), log);
  }

  public static void main(String[] args) throws IOException {
    String vm = QemuFolder.vmOf(Path.of(args[1]));
    System.exit(
        Watchdog.watch(() -> {
          Libvirt libvirt = Libvirt.connect(Path.of(args[0]), Watchdog.PATIENCE);
          Optional<Domain> domain = libvirt.find(vm).filter(Domain::isActive);
          return domain.map(libvirt::monitor).orElse(null);
        }));
  }
}
