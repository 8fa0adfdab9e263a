package waves.agent.disk;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Runs work on platform threads. The agent's virtual threads share one carrier, which a hash or a
 * wait for a file system would keep from all the others.
 */
public final class Workers {
  /** Work that may fail. */
  interface Task {
    void run() throws IOException;
  }

  /** The same, with a result. */
  public interface Call<T> {
    T run() throws IOException;
  }

  private Workers() {}

  @CanIgnoreReturnValue
  static Thread start(String name, Task task, Consumer<IOException> onFailure) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            task.run();
          } catch (IOException e) {
            onFailure.accept(e);
          } catch (RuntimeException | LinkageError e) {
            onFailure.accept(new IOException("copying a disk failed: " + e, e));
          }
        });
  }

  public static <T> CompletableFuture<T> begin(Call<T> call) {
    var result = new CompletableFuture<T>();
    start("disk-files", () -> result.complete(call.run()), result::completeExceptionally);
    return result;
  }

  public static <T> T await(CompletableFuture<T> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw new IOException(words(requireNonNull(e.getCause())), e);
    }
  }

  /** Java's own message for some errors is only the file's name. */
  static String words(Throwable failure) {
    return switch (failure) {
      case AccessDeniedException denied -> "the agent may not use " + denied.getMessage();
      case NoSuchFileException missing -> "there is no " + missing.getFile();
      default -> requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
