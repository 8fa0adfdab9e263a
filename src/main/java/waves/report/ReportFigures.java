package waves.report;

import static waves.site.Units.GIB;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import waves.report.Report.Figure;

/** The figures that reports share. */
public final class ReportFigures {
  private ReportFigures() {}

  /**
   * What the attempts so far have cost, those that moved nothing included, given all their bytes on
   * the links.
   */
  public static List<Figure> costs(List<VmRow> vms, double wireBytes) {
    double movedBytes = 0;
    double sentBytes = 0;
    double throttleS = 0;
    int throttled = 0;
    int retried = 0;
    int moves = 0;
    for (VmRow vm : vms) {
      movedBytes += vm.movedBytes();
      moves += vm.moves();
      sentBytes += Objects.requireNonNullElse(vm.sentBytes(), 0L);
      if (vm.throttleS() != null && vm.throttleS() > 0) {
        throttled++;
        throttleS += vm.throttleS();
      }
      retried += vm.wasRetried() ? 1 : 0;
    }
    if (movedBytes == 0 && sentBytes == 0) {
      return List.of();
    }
    List<Figure> figures = new ArrayList<>();
    if (vms.stream().anyMatch(vm -> vm.moves() > 1)) {
      figures.add(new Figure("Moves", "%,d".formatted(moves)));
    }
    figures.add(new Figure("Memory moved", memory(movedBytes)));
    figures.add(
        movedBytes > 0 ? sent(sentBytes, movedBytes) : new Figure("Sent", memory(sentBytes)));
    if (wireBytes > 0) {
      figures.add(new Figure("On the links", memory(wireBytes)));
    }
    pauses(vms).ifPresent(figures::add);
    String throttle = "%s, %,.0f s".formatted(count(throttled), throttleS);
    figures.add(new Figure("Throttled", throttled == 0 ? "none" : throttle));
    figures.add(new Figure("Tried again", count(retried)));
    int unmeasured = (int) vms.stream().filter(vm -> !vm.unmeasured().isEmpty()).count();
    if (unmeasured > 0) {
      figures.add(new Figure("Not wholly measured", count(unmeasured)));
    }
    return figures;
  }

  /** Over each VM's longest pause, past or forecast, if any has one. */
  static Optional<Figure> pauses(List<VmRow> vms) {
    List<Double> pausesS = vms.stream().map(VmRow::pauseS).filter(Objects::nonNull).toList();
    if (pausesS.isEmpty()) {
      return Optional.empty();
    }
    double medianS = Quantiles.median().compute(pausesS);
    String value = "%,.0f / %,.0f ms".formatted(1e3 * medianS, 1e3 * Collections.max(pausesS));
    boolean all = vms.stream().allMatch(vm -> vm.pauseS() != null || vm.unmeasured().isEmpty());
    return Optional.of(
        new Figure("Pause, median / longest", all ? value : value + ", of those timed"));
  }

  static Figure sent(double sentBytes, double memoryBytes) {
    return new Figure("Sent over memory", "%.2f×".formatted(sentBytes / memoryBytes));
  }

  public static String memory(double bytes) {
    double gib = bytes / GIB;
    return gib < 1024 ? "%.1f GiB".formatted(gib) : "%,.1f TiB".formatted(gib / 1024);
  }

  /** A number of VMs in words. */
  public static String count(int vms) {
    return vms == 0 ? "none" : vms == 1 ? "1 VM" : "%,d VMs".formatted(vms);
  }
}
