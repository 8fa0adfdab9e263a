package waves.agent.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Makes folders that whoever may use their parent may use too, whatever the agent's umask. QEMU and
 * the agents of other hosts run as other users.
 */
public final class Subfolders {
  private static final int MODE_BITS = 07777;

  /** The parent's owner may be neither the new folder's, nor of its group. */
  private static final int LEAST_MODE = 0711;

  private Subfolders() {}

  /** Makes the folder and all that it lacks above it. */
  public static void make(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      make(requireNonNull(folder.getParent()));
      openLikeParent(Files.createDirectories(folder));
    }
  }

  /** Gives a folder its parent's group and mode, as far as the agent may. */
  public static void openLikeParent(Path folder) throws IOException {
    Path parent = requireNonNull(folder.getParent());
    setIfAllowed(folder, "unix:gid", Files.getAttribute(parent, "unix:gid"));
    int mode = (int) Files.getAttribute(parent, "unix:mode");
    setIfAllowed(folder, "unix:mode", (mode & MODE_BITS) | LEAST_MODE);
  }

  private static void setIfAllowed(Path folder, String attribute, Object value) throws IOException {
    try {
      Files.setAttribute(folder, attribute, value);
    } catch (FileSystemException refused) {
      LoggerFactory.getLogger(Subfolders.class).debug("cannot set {}", attribute, refused);
    }
  }
}
