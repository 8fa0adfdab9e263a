package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import waves.agent.qemu.StreamKeeper;
import waves.agent.qemu.Watchdog;

/**
 * The program of a {@link StreamKeeper}. libvirt answers a broken copy by resuming the guest,
 * whoever suspended it. So the copy of a suspended guest is drained, and any other is broken.
 */
public final class OrphanedCopy {
  private OrphanedCopy() {}

  static List<String> command(Path socket, String vm) {
    return Watchdog.java(
        OrphanedCopy.class, List.of(socket.toString(), URLEncoder.encode(vm, UTF_8)));
  }

  public static void main(String[] args) throws IOException {
    try (Libvirt libvirt = Libvirt.connect(Path.of(args[0]))) {
      if (libvirt.find(URLDecoder.decode(args[1], UTF_8)).orElse(null) instanceof Domain domain
          && libvirt.state(domain) == Libvirt.State.MIGRATING) {
        StreamKeeper.drainInherited();
      }
    }
  }
}
