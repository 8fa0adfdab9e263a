package waves.agent.ceph;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * An image in a Ceph cluster.
 *
 * @param name as {@code rbd} takes it: {@code POOL/[NAMESPACE/]IMAGE[@SNAPSHOT]}
 */
public record RbdImage(CephLogin login, String name) {
  /** The protocol's name in libvirt and QEMU. */
  public static final String PROTOCOL = "rbd";

  private static final Duration LIMIT = Duration.ofSeconds(30);

  /**
   * Reads the image's header and first object, as QEMU does to describe it, and takes no lock. It
   * returns at once if the login is refused, and after 30 s if the cluster stalls.
   */
  public void readFirstBytes() throws IOException {
    Process export =
        login.start(
            "rbd",
            List.of(
                "--rbd-concurrent-management-ops=1", "export", "--no-progress", "--", name, "-"),
            LIMIT);
    try {
      var _ = export.getInputStream().read();
    } finally {
      export.destroyForcibly();
    }
  }

  @Override
  public String toString() {
    return "the Ceph image " + name;
  }
}
