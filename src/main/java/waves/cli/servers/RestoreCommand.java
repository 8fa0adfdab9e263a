package waves.cli.servers;

import static waves.site.Problems.quote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.scheduler.raft.Backups;
import waves.site.BadInput;

@Command(
    name = "restore",
    description = "Unpack a backup on a stopped scheduler, after every scheduler's disk was lost.")
final class RestoreCommand implements Callable<Integer> {
  @Mixin Output output;

  @Parameters(paramLabel = "FILE", description = "A file that `waves backup` wrote.")
  Path file;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = "/var/lib/waves",
      description = "The scheduler's --data folder. Default: ${DEFAULT-VALUE}.")
  Path data;

  /** The scheduler whose data folder was restored. */
  record Restored(String scheduler, String folder) {}

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadInput(file + ": no such file");
    }
    String id = Backups.restore(file, data);
    output.print(
        new Restored(id, data.resolve(id).toString()),
        out ->
            out.printf(
                "Restored scheduler %s in %s. Start it on this machine, and all the others on empty"
                    + " disks.%nThe cluster then goes on with the backup's requests at once. To"
                    + " hold them, run: waves pause%n",
                quote(id), data.resolve(id)));
    return Exit.OK;
  }
}
