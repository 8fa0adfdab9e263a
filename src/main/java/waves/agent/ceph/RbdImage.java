package waves.agent.ceph;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import waves.site.Json;

/**
 * An image in a Ceph cluster.
 *
 * @param name as {@code rbd} takes it: {@code POOL/[NAMESPACE/]IMAGE[@SNAPSHOT]}
 */
public record RbdImage(CephLogin login, String name) {
  /** The protocol's name in libvirt and QEMU. */
  public static final String PROTOCOL = "rbd";

  private static final Duration LIMIT = Duration.ofSeconds(30);

  /** A move waits for the id. */
  private static final Duration ID_LIMIT = Duration.ofSeconds(10);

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

  /** The id that Ceph gave the image when it was made. No mirror or imported copy has the same. */
  public String id() throws IOException {
    byte[] info = login.run("rbd", List.of("info", "--format=json", "--", name), ID_LIMIT);
    return Json.MAPPER.readTree(info).path("id").asText();
  }

  @Override
  public String toString() {
    return "the Ceph image " + name;
  }
}
