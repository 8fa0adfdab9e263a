package waves.lab;

import static java.util.stream.Collectors.groupingBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import waves.control.Tuning;
import waves.lab.cluster.LabLayout;
import waves.lab.cluster.LabPlan;
import waves.lab.qemu.Emulation;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;

/** What a machine has free, or what a lab needs of it. */
record Capacity(double cores, long memoryMib, long threads, long files) {
  private static final long AGENT_MIB = 45;
  private static final long STAND_IN_MIB = 200;
  private static final long LAUNCHER_MIB = 500;
  private static final long SCHEDULER_MIB_BESIDE_HEAP = 250;

  /** An idle agent's own, and the one that serves it in its stand-in hypervisor. */
  private static final long AGENT_THREADS = 25;

  private static final long COMPRESSOR_THREADS = 4;
  private static final long SERVER_THREADS = 100;
  private static final double IDLE_AGENT_CORES = 0.005;
  private static final double SCHEDULER_CORES = 0.25;

  /** To stop one more member of a group, copy the rest and resume it, with code that is cold. */
  private static final double MEMBER_CORE_S = 0.03;

  /** The same in a large group, whose members share their hosts' messages and wake-ups. */
  private static final double LARGE_MEMBER_CORE_S = 0.015;

  /** The share of a group's pause limit that this work may take. The commit needs the rest. */
  private static final double GROUP_PAUSE_SHARE = 0.5;

  /** Both through a hypervisor, an agent, a link, an agent and a hypervisor, at best. */
  private static final double REAL_BYTES_PER_CORE_S = 60e6;

  /** With little to spare for compiling at the start, or for many moves that end together. */
  private static final double FRAMES_PER_CORE_S = 5500;

  static Capacity ofThisMachine() throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    Path memory = Path.of("/proc/meminfo");
    if (!Files.exists(memory)) {
      throw new BadInput("the lab runs only on Linux");
    }
    long availableKib =
        Files.readAllLines(memory).stream()
            .filter(line -> line.startsWith("MemAvailable:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
    long threads = Long.parseLong(firstLine("/proc/loadavg").replaceAll(".*/| .*", ""));
    return new Capacity(
        Runtime.getRuntime().availableProcessors(),
        Math.min(availableKib >> 10, system.getTotalMemorySize() >> 20),
        Long.parseLong(firstLine("/proc/sys/kernel/pid_max")) - threads,
        system.getMaxFileDescriptorCount());
  }

  /** What this machine's share of a lab needs, where the links carry so much. */
  static Capacity neededBy(LabPlan plan, double realBytesPerS, double framesPerS) {
    LabLayout layout = plan.layout();
    long agents = layout.agentsHere().size();
    long schedulers = layout.schedulersHere().size();
    long standIns = (long) layout.hypervisorsHere().size() + layout.linksHere().size();
    double share = (double) agents / layout.agents().size();
    double streamCores =
        share * (realBytesPerS / REAL_BYTES_PER_CORE_S + framesPerS / FRAMES_PER_CORE_S);
    double otherCores =
        agents * IDLE_AGENT_CORES
            + (plan.qemu() == null ? 0 : Emulation.cores(plan.world()))
            + schedulers * SCHEDULER_CORES;
    return new Capacity(
        peakCores(plan.world().site(), share, streamCores + otherCores),
        LAUNCHER_MIB
            + (plan.qemu() == null ? 0 : Emulation.memoryMib(plan.world()))
            + agents * AGENT_MIB
            + standIns * STAND_IN_MIB
            + schedulers * (plan.schedulerHeapMib() + SCHEDULER_MIB_BESIDE_HEAP),
        agents * (AGENT_THREADS + (plan.world().packed() < 1 ? COMPRESSOR_THREADS : 0))
            + (1 + schedulers + standIns) * SERVER_THREADS,
        1000 + layout.agents().size() * (plan.relaysControl() ? 2 * schedulers + 1 : 3));
  }

  /**
   * What it takes to switch over the most demanding declared group within its pause limit, beside
   * the usual work. A large group's hosts put that work off meanwhile.
   *
   * @param share this machine's, of the hosts
   */
  static double peakCores(Site site, double share, double usualCores) {
    double most = usualCores;
    long sources = site.moving().stream().map(Vm::host).distinct().count();
    for (List<Vm> group :
        site.moving().stream()
            .filter(vm -> !vm.affinityGroup().isEmpty())
            .collect(groupingBy(Vm::affinityGroup))
            .values()) {
      double limitS = group.stream().mapToDouble(Vm::maxDowntimeS).min().orElseThrow();
      boolean large = group.size() >= Tuning.LARGE_GROUP;
      double cleared = large ? (double) group.stream().map(Vm::host).distinct().count() : 0;
      double coreS = (group.size() - 1) * (large ? LARGE_MEMBER_CORE_S : MEMBER_CORE_S);
      most =
          Math.max(
              most,
              share * coreS / (GROUP_PAUSE_SHARE * limitS) + usualCores * (1 - cleared / sources));
    }
    return most;
  }

  /** Refuses a need that is more than this, with the figures. */
  void require(Capacity need) {
    List<String> lacks = new ArrayList<>();
    if (need.cores > cores) {
      lacks.add("  %.1f cores, and has %.0f".formatted(need.cores, cores));
    }
    if (need.memoryMib > memoryMib) {
      lacks.add("  %d MiB of memory, and has %d free".formatted(need.memoryMib, memoryMib));
    }
    if (need.threads > threads) {
      lacks.add("  %d threads, and kernel.pid_max leaves %d".formatted(need.threads, threads));
    }
    if (need.files > files) {
      lacks.add("  %d open files in one process, and ulimit -n is %d".formatted(need.files, files));
    }
    if (!lacks.isEmpty()) {
      lacks.addFirst("this machine cannot hold the lab. It needs");
      lacks.add("Use a smaller site, or spread the lab with --machines.");
      throw new BadInput(lacks);
    }
  }

  private static String firstLine(String file) throws IOException {
    return Files.readAllLines(Path.of(file)).getFirst();
  }
}
