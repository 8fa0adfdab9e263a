package waves.lab.hypervisor;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.audit.evidence.EvidenceWriter;
import waves.net.Address;
import waves.site.Vm;
import waves.world.World;
import waves.world.WorldReader;

/** The stand-in hypervisor's process. The lab controls it through standard input and output. */
@Command(name = "hypervisor", description = "Runs the stand-in hypervisors of a lab run.")
public final class HypervisorMain implements Callable<Integer> {
  @Option(names = "--run", required = true, description = "Holds site/, and takes the evidence.")
  private Path runDir;

  @Option(names = "--socket", required = true, description = "The Unix socket to listen on.")
  private Path socket;

  @Option(names = "--scale", description = "Modelled bytes in one real byte.")
  private double scale = 1;

  @Option(names = "--witness", description = "Its name in the evidence.")
  private String witness = "hypervisor-0";

  @Option(names = "--host", description = "A host to serve. Default: all of them.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--sflow", description = "HOST=ADDRESS:PORT, where a host's switch sends to.")
  private List<String> collectors = new ArrayList<>();

  public static void main(String[] args) {
    int status = new CommandLine(new HypervisorMain()).execute(args);
    if (status != 0) {
      System.exit(status);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (!(scale >= 1)) {
      System.err.println("--scale must be 1 or more");
      return CommandLine.ExitCode.USAGE;
    }
    World world = WorldReader.read(runDir.resolve("site"));
    List<String> served =
        hosts.isEmpty() ? world.site().hosts().stream().map(host -> host.name()).toList() : hosts;
    var evidence = new EvidenceWriter(runDir, witness);
    var standIn = new StandIn(socket, served, scale, evidence, new Traps(HypervisorMain::tellLab));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(standIn, evidence)));
    standIn.workloads.setDefects(world.defects());
    standIn.workloads.setMemories(world.memories());
    if (world.site().vms().stream().anyMatch(vm -> vm.disks().bytes() > 0)) {
      standIn.disks = new StandInDisks(world, scale, standIn.workloads, evidence);
    }
    for (Vm vm : world.site().vms()) {
      standIn.create(
          vm.name(), vm.host(), vm.memoryBytes(), vm.vcpus(), world.guest(vm.name()), vm.power());
    }
    if (world.site().vms().stream().anyMatch(vm -> world.defects().pausedUntilS(vm.name()) > 0)) {
      Thread.startVirtualThread(standIn::playOwners);
    }
    var switches = new StandInSwitches(world, standIn);
    for (String collector : collectors) {
      int split = collector.lastIndexOf('=');
      switches.connect(
          collector.substring(0, split), Address.parse(collector.substring(split + 1)));
    }
    Thread.ofPlatform().daemon().name("switches").start(switches::run);
    var console = new Console(standIn, HypervisorMain::tellLab);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Thread.ofPlatform().daemon().name("console").start(() -> input.lines().forEach(console::obey));
    tellLab(List.of("ready"));
    standIn.serve();
    return CommandLine.ExitCode.OK;
  }

  private static void tellLab(List<String> words) {
    System.out.println(ConsoleLine.of(words));
  }

  private static void close(StandIn standIn, EvidenceWriter evidence) {
    try (evidence) {
      standIn.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
