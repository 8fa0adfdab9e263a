package waves.cli.install;

import static waves.site.Problems.quote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.scheduler.api.ApiClient;
import waves.scheduler.raft.Backups;
import waves.site.BadInput;
import waves.site.Shell;
import waves.site.WholeFile;

@Command(name = "backup", description = "Write a backup of the running cluster to a new file.")
final class BackupCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "The backup, which is a zip file.")
  Path file;

  /** A backup that was written, and the scheduler on which to restore it. */
  record Written(String file, String scheduler, long bytes) {}

  @Override
  public int run(ApiClient client) throws IOException {
    if (Files.exists(file)) {
      throw new BadInput(file + " exists already. Name a new file, so that no backup is lost.");
    } else if (!Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new BadInput("The folder of " + file + " does not exist. Make it first.");
    }
    byte[] backup = client.backup();
    WholeFile.write(
        file,
        partial -> {
          // The log is not encrypted, and holds the whole inventory.
          Files.createFile(
              partial,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
          Files.write(partial, backup, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        });
    var written = new Written(file.toString(), Backups.check(file).scheduler(), backup.length);
    print(
        written,
        out ->
            out.printf(
                "Wrote %s, with every acknowledged command and the guests' definitions. It holds no"
                    + " keys, so also keep the credentials folder and the cluster file.%nIf every"
                    + " scheduler is lost, run on the new %s: %s%n",
                file, quote(written.scheduler()), Shell.command("waves restore", file.toString())));
    return Exit.OK;
  }
}
