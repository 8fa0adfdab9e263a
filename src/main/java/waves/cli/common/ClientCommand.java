package waves.cli.common;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

/** A command that talks to a cluster. */
public abstract class ClientCommand implements Callable<Integer> {
  @Spec public CommandSpec spec;
  @Mixin public ClusterOptions cluster;
  @Mixin public Output output;

  /** The cluster has accepted a change from it. */
  public boolean committed;

  /** Does the work, and returns the exit status. */
  public abstract int run(ApiClient client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (ApiClient client = cluster.connect()) {
      return run(client);
    } catch (BadInput e) {
      if (committed) {
        // The status of bad input says that nothing changed.
        throw new IOException("The command was committed, but cannot go on. " + e.getMessage(), e);
      }
      throw e;
    }
  }

  /** Prints the value as JSON, or the words for it. */
  public final void print(Object value, Consumer<PrintWriter> words) {
    output.print(value, words);
  }
}
