package waves.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.Tuning;
import waves.lab.cluster.Jvms;
import waves.lab.cluster.LabLayout;
import waves.lab.cluster.LabPlan;
import waves.lab.cluster.Machines;
import waves.lab.cluster.RunFolder;
import waves.lab.qemu.Emulation;
import waves.site.BadInput;
import waves.world.Fault;
import waves.world.FaultDraw;
import waves.world.World;

/**
 * What a lab is asked to be.
 *
 * @param world not yet shrunk
 * @param scale null to choose one for the machine
 * @param roundTripS what to add between the halls
 * @param machines null for this machine alone
 * @param qemu null for stand-in guests
 */
public record LabSettings(
    World world,
    Path out,
    int shrink,
    int schedulers,
    @Nullable Integer scale,
    double roundTripS,
    @Nullable Machines machines,
    @Nullable Emulation qemu) {

  /** Machines that must agree on the scale cannot each go by their own cores. */
  private static final int CORES_ASSUMED_OF_A_MACHINE = 4;

  /**
   * Faults and requests drawn from a seed.
   *
   * @param faultGapS the mean time between faults, or 0 for none
   */
  public record Chaos(long seed, double faultGapS) {}

  public LabSettings {
    if (schedulers != 3 && schedulers != 5) {
      throw new BadInput("--schedulers must be 3 or 5");
    }

    if (machines != null && roundTripS > 0) {
      throw new BadInput(
          "--round-trip-ms is for one machine; across machines, delay the network itself");
    }
    if (qemu != null && scale != null && scale != 1) {
      throw new BadInput("QEMU's bytes are real, so --scale must be 1");
    }
  }

  /** Checks everything that can be checked before anything starts or is written. */
  LabPlan plan(@Nullable Chaos chaos) throws IOException {
    World shrunk = withDrawnFaults(world.shrink(shrink), chaos);
    shrunk.faults().forEach(this::requireApplicable);
    if (qemu != null) {
      qemu.require(shrunk);
    }
    Capacity machine = Capacity.ofThisMachine();
    LabLayout layout = LabLayout.of(shrunk, schedulers, machines);

    var scales = new Scale(shrunk, likelyMarginS());
    int cores =
        machines == null
            ? (int) machine.cores()
            : CORES_ASSUMED_OF_A_MACHINE * layout.hostMachines().size();
    int chosen = scales.choose(qemu == null ? scale : Integer.valueOf(1), cores);
    var folder = new RunFolder(out);
    Path credentials = folder.credentials();
    if (machines != null) {
      credentials = machines.credentials().toAbsolutePath();
      if (!Files.exists(credentials.resolve("ca.key"))) {
        throw new BadInput(
            credentials + " has no ca.key: copy one folder from `waves certs` to all");
      }
    }
    var plan = new LabPlan(shrunk, folder, layout, credentials, chosen, roundTripS, qemu);
    machine.require(
        Capacity.neededBy(plan, scales.realBytesPerS(chosen), scales.framesPerS(chosen)));
    return plan;
  }

  /** How long faults and requests go on: about as long as the hall takes to empty. */
  static double chaosSpanS(World shrunk) {
    long nowMs = System.currentTimeMillis();
    double deadlineS = (shrunk.site().evacuation().deadlineEpochMs(nowMs) - nowMs) / 1000.0;
    return Math.max(Math.min(1.5 * shrunk.floorS(), deadlineS), shrunk.script().lastS());
  }

  /**
   * On few cores a process waits for milliseconds to run, and the lanes' margins grow to outlast
   * that.
   */
  private double likelyMarginS() {
    boolean waits = machines != null || Jvms.fewCores();
    return (waits ? 2 : 1) * Tuning.LEAST_MARGIN_S;
  }

  private World withDrawnFaults(World shrunk, @Nullable Chaos chaos) {
    if (chaos == null || chaos.faultGapS() <= 0) {
      return shrunk;
    }
    List<Fault> faults = new ArrayList<>(shrunk.faults());
    for (Fault drawn :
        FaultDraw.draw(shrunk.site(), chaos.seed(), chaosSpanS(shrunk), chaos.faultGapS())) {
      if (qemu == null) {
        faults.add(drawn);
      } else if (drawn.action() != Fault.Action.SLOW) {
        faults.add(drawn.atNoStep());
      }
    }
    return shrunk.withFaults(faults);
  }

  private void requireApplicable(Fault fault) {
    if (qemu != null && fault.action() == Fault.Action.SLOW) {
      throw new BadInput("the fault slow needs --hypervisor stand-in");
    }
    if (fault.action() == Fault.Action.KILL_LIBVIRT && (qemu == null || !qemu.libvirt())) {
      throw new BadInput("the fault kill-libvirt needs --hypervisor libvirt");
    }
    boolean onlySchedulers = fault.target().kind().isScheduler() && fault.step() == null;
    if (machines != null && !(onlySchedulers && machines.holdSchedulersTogether(schedulers))) {
      throw new BadInput(
          "across machines, the lab applies only faults with no step, to schedulers that share a"
              + " machine. Break the rest from outside, and tell the audit with `waves lab note`");
    }
    if (fault.target().kind() == Fault.Kind.SCHEDULER
        && Integer.parseInt(fault.target().name()) >= schedulers) {
      throw new BadInput(
          "lab/faults.csv names %s, and there are %d schedulers, numbered from 0"
              .formatted(fault.target(), schedulers));
    }
  }
}
