package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import waves.agent.ceph.RbdPool;
import waves.agent.qemu.Watchdog;

/** What one host's libvirt lets its guests do with the RBD pools that are the host's stores. */
public final class PoolAccess implements RbdPool.Keys {
  /** It is never defined or started. */
  private static final String PROBE =
      """
      <domain type='qemu'><name>waves-probe</name><memory>16384</memory><os><type>hvm</type></os>
      <devices><disk type='network'><driver type='raw'/><target dev='vda'/>
      <source protocol='rbd' name='pool/space/image'><host name='localhost'/></source>
      </disk></devices></domain>
      """;

  private final Path socket;

  /** An upgrade restarts the daemon, and the agent then makes a new instance. */
  private volatile @Nullable Boolean namesNamespaces;

  public PoolAccess(Path socket) {
    this.socket = socket;
  }

  @Override
  public String of(String secret) throws IOException {
    return RbdDisks.keyOf(secret, socket);
  }

  /**
   * libvirt 11.3 takes the namespace for a part of the image's name. Distributions have patched
   * that in versions of their own, so libvirt is asked what it would tell QEMU.
   */
  @Override
  public boolean namesNamespaces() throws IOException {
    Boolean known = namesNamespaces;
    if (known == null) {
      try (Libvirt libvirt = Libvirt.connect(socket, Watchdog.PATIENCE)) {
        XdrWriter arguments = new XdrWriter().string("qemu-argv").string(PROBE).integer(0);
        known =
            libvirt
                .call(Procedure.XML_TO_NATIVE, arguments)
                .string()
                .contains("\"namespace\":\"space\"");
      }
      namesNamespaces = known;
    }
    return known;
  }
}
