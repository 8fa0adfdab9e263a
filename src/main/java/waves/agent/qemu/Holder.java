package waves.agent.qemu;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends an earlier agent's hold on what only its death can free, as when it is frozen. */
public final class Holder {
  private static final Logger LOG = LoggerFactory.getLogger(Holder.class);

  private Holder() {}

  /** This process, as {@link #kill} takes it. */
  public static String self() {
    return Long.toString(ProcessHandle.current().pid());
  }

  /** Its number could since have gone to another process, which would not have the file open. */
  public static void kill(String pid, Path file) throws IOException {
    if (pid.matches("\\d+") && !pid.equals(self()) && hasOpen(pid, file.toRealPath())) {
      LOG.warn("killing the earlier agent, which does not let go pid={}", pid);
      ProcessHandle.of(Long.parseLong(pid)).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  private static boolean hasOpen(String pid, Path file) throws IOException {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc", pid, "fd"))) {
      for (Path descriptor : open) {
        if (leadsTo(descriptor, file)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException endedSince) {
      return false;
    }
  }

  private static boolean leadsTo(Path descriptor, Path file) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).equals(file);
    } catch (NoSuchFileException closedSince) {
      return false;
    }
  }
}
