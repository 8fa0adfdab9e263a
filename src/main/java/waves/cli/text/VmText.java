package waves.cli.text;

import static java.util.Objects.requireNonNull;
import static waves.site.Units.GBPS;

import java.io.PrintWriter;
import java.util.Locale;
import waves.cli.common.When;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.VmStatus;
import waves.site.Units;

/** One VM, in words for people. */
public final class VmText {
  private VmText() {}

  public static String line(VmStatus vm) {
    return "%s on %s: %s".formatted(vm.vm(), vm.host(), vm.reason());
  }

  /** For a VM that cannot move live. */
  public static String coldMove(VmStatus vm) {
    VmStatus.ColdMove cold = requireNonNull(vm.coldMove());
    return "%s on %s: %s%s"
        .formatted(
            vm.vm(), vm.host(), cold.reason(), cold.retrying() ? " (being tried again)" : "");
  }

  public static void printWhy(VmStatus vm, PrintWriter out) {
    String state = vm.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    out.printf("%s, on %s in %s: %s.%n  %s%n", vm.vm(), vm.host(), vm.hall(), state, vm.reason());
    if (vm.disks() instanceof DiskStatus.SeedStatus disks) {
      out.printf("  Its disks: %s.%n", disks.words());
    }
    if (vm.index() instanceof DiskStatus.IndexStatus index) {
      out.printf("  The index of its disks: %s.%n", index.words());
    }
    if (vm.wave() != null) {
      out.printf("  It is in wave %d.%n", vm.wave());
    }
    if (vm.coldMove() instanceof VmStatus.ColdMove cold && vm.state() != VmStatus.State.BLOCKED) {
      out.println("  It is listed for a cold move, as " + cold.reason() + ".");
    }
    if (vm.lastFailure() != null
        && vm.state() != VmStatus.State.MOVED
        && !vm.reason().contains(vm.lastFailure())) {
      out.println("  Its last attempt ended: " + vm.lastFailure());
    }
    if (vm.fix() != null) {
      out.println("  Run: " + vm.fix());
    }
  }

  public static void print(VmStatus vm, PrintWriter out) {
    printWhy(vm, out);
    VmStatus.Copy copy = vm.copy();
    if (copy != null) {
      out.printf("  copy      %s%n", copy(copy));
    }
    out.println(
        switch (vm.power()) {
          case ON ->
              "  size      %s, %.0f vCPUs".formatted(Units.size(vm.memoryBytes()), vm.vcpus());
          case SHUT_OFF -> "  power     shut off";
          case SAVED ->
              "  power     saved, with %s of memory".formatted(Units.size(vm.memoryBytes()));
        });
    if (!vm.group().isEmpty()) {
      out.printf("  group     %s%n", vm.group());
    }
    out.printf(
        "  limits    pause %.0f ms, throttle %.0f%%%n",
        vm.maxDowntimeS() * 1000, vm.maxThrottle() * 100);
    if (vm.attempts() > 0) {
      out.printf(
          "  attempts  %d: %s%s sent (%s on the links), longest pause %s, %.1f throttle"
              + " seconds%s%n",
          vm.attempts(),
          vm.undercounted() ? "at least " : "",
          Units.size(vm.sentBytes()),
          Units.size(vm.wireBytes()),
          vm.pauseS() instanceof Double pauseS ? "%.0f ms".formatted(pauseS * 1000) : "unknown",
          vm.throttleS(),
          copy == null ? "" : ", not counting the copy in flight");
    }
    Long switched = vm.switchedEpochMs();
    if (switched != null) {
      out.printf("  switched  %s%n", When.words(switched, System.currentTimeMillis()));
    }
  }

  public static String copy(VmStatus.Copy copy) {
    String route = copy.source() + " to " + copy.destination();
    if (copy.round() == 0) {
      return route + ", not begun";
    }
    return "%s, round %d, %s left at %.2f Gbps%s%s%s"
        .formatted(
            route,
            copy.round(),
            Units.size(copy.remainingBytes()),
            copy.memoryBytesPerS() / GBPS,
            copy.memoryBytesPerS() > copy.bytesPerS()
                ? " (%.2f on the links)".formatted(copy.bytesPerS() / GBPS)
                : "",
            copy.referredBytes() > 0
                ? ", %s sent as references".formatted(Units.size(copy.referredBytes()))
                : "",
            copy.throttle() > 0 ? ", throttled %.0f%%".formatted(copy.throttle() * 100) : "");
  }
}
