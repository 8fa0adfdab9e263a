package waves.agent.qemu;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.site.BadInput;

/** Reaches the QEMUs of one host, as {@code qemu:FOLDER?start=PROGRAM[&only=TEXT]}. */
public final class QemuDriver implements HypervisorDriver {
  private static final String SCHEME = "qemu";
  private static final String START = "start=";

  private static final String ONLY = "&only=";

  /** For one of several hosts on a machine. */
  public static URI uri(Path folder, Path start, String only) {
    try {
      return new URI(SCHEME, null, folder.toString(), START + start + ONLY + only, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public String scheme() {
    return SCHEME;
  }

  @Override
  public Hypervisor attach(URI uri, String host, Runnable onLost) throws IOException {
    String query = uri.getQuery();
    if (uri.isOpaque()
        || uri.getAuthority() != null
        || query == null
        || !query.startsWith(START + "/")) {
      throw new BadInput(
          "%s should be qemu:FOLDER?start=PROGRAM, with two absolute paths".formatted(uri));
    }
    var folder = new QemuFolder(Path.of(uri.getPath()));
    String[] values = query.substring(START.length()).split(ONLY, 2);
    Path start = Path.of(values[0]);
    if (!Files.isRegularFile(start) || !Files.isExecutable(start)) {
      throw new BadInput(start + ", which should start a destination's QEMU, cannot be run");
    }
    if (!Files.isDirectory(folder.path())) {
      throw new IOException("there is no folder " + folder.path());
    }
    var undriven =
        new UndrivenGuests(
            values.length > 1 ? values[1] : "", "has no monitor for the agent in " + folder.path());
    return QemuHost.attach(folder, start, undriven, onLost);
  }
}
