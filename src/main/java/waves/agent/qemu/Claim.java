package waves.agent.qemu;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One attachment's hold on a folder: a token, which the next attachment replaces. It is a link's
 * target, since that can be written on a full file system.
 *
 * <p>It is checked after connecting to a monitor and before the first command there. So an old
 * attachment either sees the new token, or is already connected and gets thrown off.
 */
public final class Claim {
  private static final String FILE = "agent";

  private final Path file;
  private final Path token = Path.of(UUID.randomUUID().toString());
  private final Runnable onLost;
  private final AtomicBoolean over = new AtomicBoolean();

  public Claim(Path folder, Runnable onLost) throws IOException {
    this.onLost = onLost;
    file = folder.resolve(FILE);
    Path partial = Files.createSymbolicLink(folder.resolve("agent-" + token), token);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public void require() throws IOException {
    if (!holds()) {
      throw new IOException("this agent no longer has charge of " + file.getParent());
    }
  }

  /** Reports the loss, the first time that it is seen. */
  public boolean holds() {
    boolean ours;
    try {
      ours = token.equals(Files.readSymbolicLink(file));
    } catch (IOException unreadable) {
      ours = false;
    }
    if (!ours && !over.getAndSet(true)) {
      onLost.run();
    }
    return !over.get();
  }

  public void release() {
    over.set(true);
  }
}
