package waves.cli.rehearse;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.lab.HallChange;
import waves.lab.HallChange.Kind;
import waves.site.BadInput;
import waves.site.Units;

@Command(
    name = "hall",
    description = "Change the hall of a lab that is up, as tenants and technicians would.",
    synopsisSubcommandLabel = "COMMAND")
final class LabHallCommand {
  private static final int MOST_GIB = 4096;

  /** The guest or host that was changed, and how. */
  record Changed(String name, String outcome) {}

  @Command(description = "Boot a guest: a new one, or one that was shut down or lost.")
  int create(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "VM", description = "Its name.") String vm,
      @Parameters(paramLabel = "HOST", description = "Where it runs.") String host,
      @Option(
              names = "--memory-gib",
              paramLabel = "N",
              defaultValue = "4",
              description = "Default: 4.")
          double memoryGib,
      @Option(names = "--vcpus", paramLabel = "N", defaultValue = "2", description = "Default: 2.")
          int vcpus,
      @Option(
              names = "--dirty-mb-s",
              paramLabel = "N",
              defaultValue = "0",
              description = "How fast it writes. Default: 0.")
          double dirtyMbS,
      @Mixin Output output)
      throws IOException {
    if (vm.isBlank()
        || !(memoryGib >= 0.001 && memoryGib <= MOST_GIB)
        || vcpus < 1
        || !(dirtyMbS >= 0 && Double.isFinite(dirtyMbS))) {
      throw new BadInput(
          "A guest needs a name, 0.001 to "
              + MOST_GIB
              + " GiB, a vCPU, and a write rate of 0 or more.");
    }
    long memoryBytes = Math.round(memoryGib * Units.GIB);
    return make(
        new HallChange(Kind.CREATE, vm, host, memoryBytes, vcpus, dirtyMbS * Units.MB),
        out,
        "runs",
        output);
  }

  @Command(name = "shutdown", description = "Have a guest power itself off.")
  int shutdown(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "VM", description = "The guest.") String name,
      @Mixin Output output)
      throws IOException {
    return make(HallChange.of(Kind.SHUTDOWN, name), out, "has shut down", output);
  }

  @Command(name = "delete", description = "Destroy every copy of a guest.")
  int delete(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "VM", description = "The guest.") String name,
      @Mixin Output output)
      throws IOException {
    return make(HallChange.of(Kind.DELETE, name), out, "is deleted", output);
  }

  @Command(name = "power-off", description = "Power a host off. Its agent and its guests die.")
  int off(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "HOST", description = "The host.") String name,
      @Mixin Output output)
      throws IOException {
    return make(HallChange.of(Kind.OFF, name), out, "is off", output);
  }

  @Command(name = "power-on", description = "Power a host on, or start its agent again.")
  int on(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "HOST", description = "The host.") String name,
      @Mixin Output output)
      throws IOException {
    return make(HallChange.of(Kind.ON, name), out, "is on", output);
  }

  private static int make(HallChange change, Path out, String outcome, Output output)
      throws IOException {
    change.make(out);
    output.print(
        new Changed(change.name(), outcome),
        words ->
            words.printf(
                "%s %s. The cluster will find that out by itself.%n", change.name(), outcome));
    return Exit.OK;
  }
}
