package waves.lab.qemu;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.agent.qemu.QemuFeatures;
import waves.agent.qemu.QemuVersion;
import waves.site.BadInput;
import waves.site.Vm;
import waves.world.Defects;
import waves.world.GuestLoad;
import waves.world.World;

/**
 * A lab whose guests are real.
 *
 * @param emptyShare how much of each guest's memory is never written
 * @param libvirt each host has a libvirt daemon, which runs its guests
 * @param linuxVms those that run Linux, with a disk, in place of the lab's firmware
 */
public record Emulation(double emptyShare, boolean libvirt, Set<String> linuxVms) {
  static final String QEMU = "qemu-system-x86_64";

  /** What an emulated guest takes beside its memory. */
  private static final long PROCESS_MIB = 40;

  private static final double IDLE_GUEST_CORES = 0.02;
  private static final Pattern VERSION = Pattern.compile("version (\\d+)\\.(\\d+)\\.(\\d+)");

  public Emulation {
    if (!(emptyShare >= 0 && emptyShare <= 0.9)) {
      throw new BadInput("--empty-pct must be from 0 to 90");
    }
    if (!libvirt && !linuxVms.isEmpty()) {
      throw new BadInput("--linux needs --hypervisor libvirt");
    }
  }

  /** With bare QEMUs. */
  public Emulation(double emptyShare) {
    this(emptyShare, false, Set.of());
  }

  /** What a host's agent is given as its hypervisor. */
  public URI uri(Path root, String host) {
    return libvirt ? LibvirtHosts.uri(root, host) : QemuHosts.uri(root, host);
  }

  /** What this machine lacks to run the guests, in words. */
  List<String> missing() throws IOException {
    List<String> programs = new ArrayList<>(List.of(QEMU, "as", "objcopy"));
    programs.addAll(libvirt ? List.of("libvirtd", "unshare") : List.of());
    programs.addAll(linuxVms.isEmpty() ? List.of() : List.of("gcc", "modprobe"));
    String path = System.getenv("PATH") + File.pathSeparator + "/usr/sbin";
    List<String> missing = new ArrayList<>();
    for (String program : programs) {
      if (Stream.of(path.split(File.pathSeparator))
          .noneMatch(folder -> Files.isExecutable(Path.of(folder, program)))) {
        missing.add("these guests need %s on the PATH; see docs/hypervisors.md".formatted(program));
      }
    }
    if (!linuxVms.isEmpty() && LinuxImage.findKernel().isEmpty()) {
      missing.add("--linux needs a kernel that it can read in /boot, with its modules");
    }
    if (missing.isEmpty() && Accelerator.chosen() == Accelerator.EMULATION) {
      version()
          .objectionToEmulation()
          .ifPresent(objection -> missing.add(QEMU + " is " + objection));
    }
    return missing;
  }

  /**
   * What this machine's QEMU must be started with for a copy to be held, whatever the machine type.
   */
  static List<String> holdOptions() throws IOException {
    return version().isAtLeast(11, 1) ? List.of("-global", QemuFeatures.HOLD) : List.of();
  }

  private static QemuVersion version() throws IOException {
    Matcher said = VERSION.matcher(Programs.run(List.of(QEMU, "--version")));
    if (!said.find()) {
      throw new IOException(QEMU + " does not give its version");
    }
    return new QemuVersion(
        Integer.parseInt(said.group(1)),
        Integer.parseInt(said.group(2)),
        Integer.parseInt(said.group(3)));
  }

  /** Refuses a world that real guests cannot play. */
  public void require(World world) throws IOException {
    List<String> problems = new ArrayList<>(missing());
    if (!world.defects().equals(Defects.NONE)) {
      problems.add("lab/defects.csv is for stand-ins: give a real QEMU its defect by hand");
    }
    for (String name : linuxVms) {
      if (world.site().vms().stream()
          .noneMatch(vm -> vm.name().equals(name) && vm.memoryBytes() >= LinuxImage.LEAST_BYTES)) {
        problems.add("--linux %s: the site has no such VM of 128 MiB or more".formatted(name));
      }
    }
    for (Vm vm : world.site().vms()) {
      long bytes = vm.memoryBytes();
      if (bytes % GuestAssembler.MIB != 0
          || bytes < GuestAssembler.LEAST_BYTES
          || bytes > GuestAssembler.MOST_BYTES) {
        problems.add(vm.name() + ": a QEMU guest's memory must be whole MiB, from 16 MiB to 2 GiB");
      }
      GuestLoad first = world.guest(vm.name()).at(0);
      if (world.guest(vm.name()).changes().stream()
          .anyMatch(change -> change.atS() > 0 && !change.value().equals(first))) {
        problems.add(vm.name() + ": a QEMU guest keeps one load, and lab/guests.csv changes it");
      }
      if (first.dirtyBytesPerS() > GuestAssembler.MOST_BYTES_PER_S) {
        problems.add(vm.name() + ": a QEMU guest writes 1000 MB/s at most");
      }
    }
    if (!problems.isEmpty()) {
      throw new BadInput(problems.stream().limit(20).toList());
    }
  }

  /** Every guest, and a second copy of each. */
  public static long memoryMib(World world) {
    return world.site().vms().stream()
        .mapToLong(vm -> 2 * (vm.memoryBytes() / GuestAssembler.MIB + PROCESS_MIB))
        .sum();
  }

  public static double cores(World world) {
    return IDLE_GUEST_CORES * world.site().vms().size();
  }
}
