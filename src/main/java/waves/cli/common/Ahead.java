package waves.cli.common;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Work begun before its result is needed. A command's steps run once, in cold code, so doing them
 * side by side is what shortens it.
 */
public final class Ahead<T> {
  private final FutureTask<T> task;
  private final Thread thread;

  public Ahead(Callable<T> work) {
    task = new FutureTask<>(work);
    thread = Thread.ofPlatform().daemon().start(task);
  }

  public boolean endsWithin(Duration time) throws InterruptedException {
    return thread.join(time);
  }

  /** Waits for the result, or throws what the work threw. */
  public T get() throws IOException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfUnchecked(cause);
      throw cause instanceof IOException io ? io : new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
