package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import waves.agent.qemu.Watchdog;

/** The {@link Watchdog} of a libvirt guest. */
public final class LibvirtWatchdog {
  private LibvirtWatchdog() {}

  /** The name is passed in ASCII, which arrives whatever the locale. */
  static Watchdog of(Path socket, String vm, Path log) {
    return new Watchdog(
        LibvirtWatchdog.class, List.of(socket.toString(), URLEncoder.encode(vm, UTF_8)), log);
  }

  public static void main(String[] args) throws IOException {
    String vm = URLDecoder.decode(args[1], UTF_8);
    System.exit(
        Watchdog.watch(() -> {
          Libvirt libvirt = Libvirt.connect(Path.of(args[0]), Watchdog.PATIENCE);
          Optional<Domain> domain = libvirt.find(vm).filter(Domain::isActive);
          return domain.map(libvirt::monitor).orElse(null);
        }));
  }
}
