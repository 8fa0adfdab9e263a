package waves.agent.compression;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Work on one of the {@link CompressionCores}, whose result another thread waits for. */
public final class CompressionJob<T> {
  private final FutureTask<T> task;

  private CompressionJob(Callable<T> work) {
    task = new FutureTask<>(work);
  }

  public static <T> CompressionJob<T> start(Callable<T> work, Executor queue) {
    var job = new CompressionJob<>(work);
    queue.execute(job.task);
    return job;
  }

  public T await() throws IOException {
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }
}
