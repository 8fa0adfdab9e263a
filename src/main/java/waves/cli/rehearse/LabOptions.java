package waves.cli.rehearse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import waves.cli.plan.RoundTripOption;
import waves.lab.LabSettings;
import waves.lab.cluster.Machines;
import waves.lab.qemu.Emulation;
import waves.site.BadInput;
import waves.world.World;
import waves.world.WorldReader;

/** The options that say what a lab is. */
final class LabOptions {

  @Parameters(paramLabel = "SITE", description = "The site's folder.")
  Path site;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "For the cluster file, the logs and the records. An earlier lab's are replaced.")
  Path out;

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description = "Divide memory, hot sets, the deadline, the split limit and every at_s by N.")
  int shrink = 1;

  @Option(names = "--schedulers", paramLabel = "N", description = "3 or 5. Default: 3.")
  int schedulers = 3;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "The modelled bytes that one real byte stands for. Default: chosen to suit.")
  @Nullable Integer scale;

  @Mixin RoundTripOption roundTrip;
  @Mixin FlowSampling flowSampling;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--allow-staging", description = "Let a declared group cross in several commits.")
  boolean allowStaging;

  @Option(
      names = "--hypervisor",
      paramLabel = "KIND",
      description =
          "stand-in, or qemu or libvirt for real guests on a small site. Default: stand-in.")
  String hypervisor = "stand-in";

  @Option(
      names = "--empty-pct",
      paramLabel = "N",
      description =
          "With real guests: how much of each guest's memory is never written. Default: 0.")
  double emptyPct;

  @Option(
      names = "--linux",
      paramLabel = "VM",
      description = "With libvirt: a guest that runs this machine's kernel, and writes to a disk.")
  Set<String> linuxVms = new HashSet<>();

  @ArgGroup(exclusive = false, heading = "To span machines:%n")
  @Nullable Spanning spanning;

  static final class Spanning {
    @Option(
        names = "--machines",
        required = true,
        split = ",",
        paramLabel = "ADDRESS",
        description = "The same list on each: one for each scheduler, then those for the hosts.")
    List<String> machines;

    @Option(
        names = "--here",
        required = true,
        paramLabel = "ADDRESS",
        description = "Which of them this one is.")
    String here;

    @Option(
        names = "--credentials",
        required = true,
        paramLabel = "DIR",
        description = "A copy of one folder with ca.pem and ca.key.")
    Path credentials;
  }

  LabSettings settings() throws IOException {
    World world = WorldReader.read(site, spec.commandLine().getErr()::println);
    if (site.toRealPath().startsWith(out.toFile().getCanonicalFile().toPath())) {
      throw new BadInput("the site lies inside --out, which a lab replaces; choose another folder");
    }
    // Real guests have no network, and so give no samples in any case.
    world = emulation() == null ? flowSampling.appliedTo(world) : world;
    return new LabSettings(
        allowStaging ? world.withSite(world.site().withStaging()) : world,
        out,
        shrink,
        schedulers,
        scale,
        roundTrip.seconds(),
        spanning == null
            ? null
            : new Machines(spanning.machines, spanning.here, spanning.credentials),
        emulation());
  }

  private @Nullable Emulation emulation() {
    if (hypervisor.equals("qemu") || hypervisor.equals("libvirt") || !linuxVms.isEmpty()) {
      return new Emulation(emptyPct / 100, hypervisor.equals("libvirt"), linuxVms);
    } else if (!hypervisor.equals("stand-in")) {
      throw new BadInput("--hypervisor must be stand-in, qemu or libvirt");
    } else if (emptyPct != 0) {
      throw new BadInput("--empty-pct needs --hypervisor qemu: the stand-in has no empty pages");
    }
    return null;
  }
}
