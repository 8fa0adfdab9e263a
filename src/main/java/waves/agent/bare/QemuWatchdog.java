package waves.agent.bare;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.Watchdog;

/** The {@link Watchdog} of a QEMU that listens in a folder. It uses the second monitor. */
public final class QemuWatchdog {
  private QemuWatchdog() {}

  /** It is given one of the VM's files, whose name is ASCII in any locale. */
  static Watchdog of(QemuFolder folder, String vm) {
    return new Watchdog(
        QemuWatchdog.class,
        List.of(folder.file(vm, QemuFolder.FENCE).toString()),
        folder.file(vm, "watchdog"));
  }

  public static void main(String[] args) throws IOException {
    Path file = Path.of(args[0]);
    var folder = new QemuFolder(Objects.requireNonNull(file.getParent()));
    String vm = QemuFolder.vmOf(file);
    System.exit(
        Watchdog.watch(() -> {
          SocketChannel socket = folder.connect(vm, QemuFolder.FENCE);
          return socket == null
              ? null
              : Qmp.over(socket, "the QEMU of " + vm, Watchdog.PATIENCE, _ -> {});
        }));
  }
}
