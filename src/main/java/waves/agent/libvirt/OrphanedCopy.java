package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import waves.agent.qemu.Polling;
import waves.agent.qemu.StreamKeeper;
import waves.agent.qemu.Watchdog;

/**
 * The program of a {@link StreamKeeper}. libvirt answers a broken copy by resuming the guest,
 * whoever suspended it. So the copy of a suspended guest is drained, and any other is broken. It
 * also sees a {@link StalledReboot} through, in place of an agent that is dead or frozen.
 */
public final class OrphanedCopy {
  private OrphanedCopy() {}

  static List<String> command(Path socket, String vm) {
    return Watchdog.java(
        OrphanedCopy.class, List.of(socket.toString(), URLEncoder.encode(vm, UTF_8)));
  }

  public static void main(String[] args) throws IOException {
    try (Libvirt libvirt = Libvirt.connect(Path.of(args[0]))) {
      if (libvirt.find(URLDecoder.decode(args[1], UTF_8)).orElse(null) instanceof Domain domain) {
        var reboot = new StalledReboot(libvirt, domain);
        Polling.Condition performed = () -> !libvirt.hasJob(domain);
        if (args.length > 2 && args[2].equals(StreamKeeper.FROZEN)) {
          reboot.relieve(performed);
        } else if (libvirt.state(domain) == Libvirt.State.MIGRATING) {
          StreamKeeper.drainInherited();
        } else {
          StreamKeeper.breakInherited();
          reboot.watch(performed);
        }
      }
    }
  }
}
