package waves.agent.hypervisor;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;

/**
 * Reaches one kind of hypervisor. Drivers are listed in {@code META-INF/services}, and have a
 * public constructor with no arguments.
 */
public interface HypervisorDriver {
  /** The URI scheme that selects this driver. */
  String scheme();

  /** Refuses a URI with which no attachment could ever succeed. It touches no hypervisor. */
  default void check(URI uri) {}

  /** Returns a driver that also migrates emulated guests, whatever the environment says. */
  default HypervisorDriver allowingEmulation() {
    return this;
  }

  /**
   * Takes charge of a host's hypervisor. Once this returns, no command of an earlier attachment can
   * take effect, and its migration streams are closed.
   *
   * @param onLost called once, on any thread, if the hypervisor dies or another agent attaches
   */
  Hypervisor attach(URI uri, String host, Runnable onLost) throws IOException;

  /** Finds the driver for a URI's scheme. */
  static HypervisorDriver of(URI uri) {
    List<String> known = new ArrayList<>();
    for (HypervisorDriver driver : ServiceLoader.load(HypervisorDriver.class)) {
      if (driver.scheme().equals(uri.getScheme())) {
        return driver;
      }
      known.add(driver.scheme());
    }
    throw new IllegalArgumentException(
        "no hypervisor driver for " + uri + "; the known schemes are " + known);
  }
}
