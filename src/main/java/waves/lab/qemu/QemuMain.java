package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.audit.evidence.EvidenceWriter;
import waves.lab.hypervisor.ConsoleLine;
import waves.lab.hypervisor.Traps;
import waves.site.Vm;
import waves.world.World;
import waves.world.WorldReader;

/** The process that takes a stand-in hypervisor's place. Its console aims faults. */
@Command(name = "qemu", description = "Boots the QEMU guests of a lab run, and records them.")
public final class QemuMain implements Callable<Integer> {
  @Option(names = "--run", required = true, description = "Holds site/, and takes the evidence.")
  private Path runDir;

  @Option(names = "--socket", required = true, description = "A new folder for the sockets.")
  private Path root;

  @Option(names = "--empty-share", description = "Of each guest's memory.")
  private double emptyShare;

  @Option(names = "--libvirt", arity = "1", description = "Whether each host has a daemon.")
  private boolean libvirt;

  @Option(names = "--linux", description = "A guest that runs Linux.")
  private Set<String> linuxVms = new HashSet<>();

  @Option(names = "--witness", required = true, description = "Its name in the evidence.")
  private String witness;

  @Option(names = "--host", required = true, description = "A host to serve.")
  private List<String> hosts = new ArrayList<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new QemuMain()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    World world = WorldReader.read(runDir.resolve("site"));
    Path log = runDir.resolve("logs").resolve(witness + "-qemu.log");
    var evidence = new EvidenceWriter(runDir, witness);
    RealHosts qemu =
        libvirt
            ? new LibvirtHosts(root, hosts, linuxVms, root.resolve("probes"), log, evidence)
            : new QemuHosts(root, hosts, log, evidence);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(qemu, evidence)));
    var traps = new Traps(words -> System.out.println(ConsoleLine.of(words)));
    qemu.tap(traps);
    qemu.compareMoves();
    for (Vm vm : world.site().vms()) {
      if (hosts.contains(vm.host())
          && !qemu.boot(
                  vm.name(), vm.host(), vm.memoryBytes(), emptyShare, world.guest(vm.name()).at(0))
              .join()) {
        System.err.println(vm.name() + " did not boot; see " + log);
        return CommandLine.ExitCode.SOFTWARE;
      }
    }
    System.out.println("ready");
    var console = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = console.readLine(); line != null; line = console.readLine()) {
      obey(ConsoleLine.words(line), qemu, traps);
    }
    new CountDownLatch(1).await();
    return CommandLine.ExitCode.OK;
  }

  private void obey(List<String> words, RealHosts qemu, Traps traps) throws IOException {
    switch (words.getFirst()) {
      case "trap" -> traps.arm(Traps.Step.valueOf(words.get(1).toUpperCase(Locale.ROOT)));
      case "go" -> traps.release(words.get(1));
      case "crash" -> {
        qemu.crash(words.get(1), words.get(2));
        traps.release(words.get(1));
      }
      case "kill-libvirt", "start-libvirt" -> {
        if (qemu instanceof LibvirtHosts daemons && hosts.contains(words.get(1))) {
          LibvirtDaemon daemon = daemons.daemon(words.get(1));
          if (words.getFirst().equals("kill-libvirt")) {
            daemon.kill();
          } else {
            daemon.start();
          }
        }
      }
      default -> {}
    }
  }

  private static void close(RealHosts qemu, EvidenceWriter evidence) {
    try (evidence) {
      qemu.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
