package waves.cli.install;

import static waves.site.Problems.quote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  private static final String SERVICE_DATA = "/var/lib/waves";

  @Mixin Output output;

  @Parameters(paramLabel = "FILE", description = "A file that `waves backup` wrote.")
  Path file;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = SERVICE_DATA,
      description = "The scheduler's --data folder. Default: ${DEFAULT-VALUE}.")
  Path data;

  /** The scheduler whose data folder was restored. */
  record Restored(String scheduler, String folder, List<String> members) {}

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadInput(file + ": no such file");
    }
    Backups.Origin origin = Backups.check(file);
    String id = origin.scheduler();
    String members = String.join(", ", origin.members());
    if (data.equals(Path.of(SERVICE_DATA))
        && MachineFolder.SERVICES.schedulerId().orElse(null) instanceof String own
        && !own.equals(id)) {
      throw new BadInput(
          ("This machine is the scheduler %s, and only %s can start on %s. Restore it there. If"
                  + " that machine is gone, first join this one as %2$s, with a cluster file that"
                  + " names the backup's schedulers: %s.")
              .formatted(quote(own), quote(id), file, members));
    }
    Backups.restore(file, data);
    output.print(
        new Restored(id, data.resolve(id).toString(), origin.members()),
        out ->
            out.printf(
                "Restored scheduler %s in %s. Start it on this machine, and all the others on empty"
                    + " disks.%nThey need the ids that they had at the backup: %s.%nThe cluster"
                    + " then goes on with the backup's requests at once. To hold them, run: waves"
                    + " pause%n",
                quote(id), data.resolve(id), members));
    return Exit.OK;
  }
}
