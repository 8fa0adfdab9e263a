package waves.cli.rehearse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.cli.common.Output;
import waves.control.proto.Evacuate;
import waves.lab.LabSettings;
import waves.lab.cluster.RunFolder;
import waves.world.World;
import waves.world.WorldReader;

@Command(
    name = "demo",
    description =
        "Empty a small hall on real processes, with a drain and a dead leader on the way.")
final class DemoCommand implements Callable<Integer> {
  private static final List<String> FILES =
      List.of(
          "site.yaml",
          "hosts.csv",
          "vms.csv",
          "traffic.csv",
          "lab/guests.csv",
          "lab/memory.csv",
          "lab/links.csv",
          "lab/faults.csv",
          "lab/commands.csv");

  @Mixin Output output;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the logs and the records. Default: a new temporary folder.")
  @Nullable Path out;

  @Override
  public Integer call() throws IOException {
    Path folder = out == null ? Files.createTempDirectory("waves-demo") : out;
    var settings = new LabSettings(bundled(), folder, 1, 3, null, 0, null, null);
    int status = LabCommand.runAndReport(settings, Evacuate.getDefaultInstance(), 0, null, output);
    System.err.println("The site, the logs and the records are in " + folder);
    return status;
  }

  static World bundled() throws IOException {
    Path site = Files.createTempDirectory("waves-site");
    try {
      Files.createDirectory(site.resolve("lab"));
      for (String name : FILES) {
        try (InputStream file = DemoCommand.class.getResourceAsStream("/demo/" + name)) {
          Files.copy(file, site.resolve(name));
        }
      }
      return WorldReader.read(site);
    } finally {
      RunFolder.delete(site);
    }
  }
}
