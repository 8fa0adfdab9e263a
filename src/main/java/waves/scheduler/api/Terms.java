package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.VmState;
import waves.control.proto.DeclaredVm.Source;
import waves.site.CompressionPolicy;
import waves.site.Limits;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.site.VmRules;

/**
 * What the log holds a VM to, as far as that can outlast the files that it came from.
 *
 * @param downtime where its pause limit comes from
 * @param throttle where its throttle limit comes from
 * @param dirtyBytesPerS the operator's guess, as is {@code hotBytes}
 * @param windowsFromEpochMs what a window in seconds counts from, if not the latest acknowledgement
 */
public record Terms(
    Origin downtime,
    Origin throttle,
    String spreadGroup,
    VmRules rules,
    CompressionPolicy compression,
    @Nullable Double dirtyBytesPerS,
    @Nullable Long hotBytes,
    @Nullable Long windowsFromEpochMs) {
  static final Terms USUAL =
      new Terms(
          Origin.SITE, Origin.SITE, "", VmRules.NONE, CompressionPolicy.UNSTATED, null, null, null);

  /** Where a limit comes from, which decides what later files do to it. */
  public enum Origin {
    /** A command, which outranks all files. */
    @JsonEnumDefaultValue
    COMMAND,
    /** Its own row. */
    ROW,
    /** It is the site's, which its row may have stated, so only a row loosens it. */
    SITE,
    /** No files have listed the VM, so it follows the site's. */
    UNLISTED;

    private static Origin of(boolean commanded, VmState vm, boolean usual) {
      if (commanded) {
        return COMMAND;
      }
      return vm.declared().getSource() == Source.AGENT ? UNLISTED : usual ? SITE : ROW;
    }

    private double withoutRow(double now, double sites) {
      return switch (this) {
        case COMMAND, ROW -> now;
        case SITE -> Math.min(now, sites);
        case UNLISTED -> sites;
      };
    }
  }

  /** Null if they are the usual ones. */
  public static @Nullable Terms of(VmState tracked, Limits site) {
    Vm vm = tracked.listed();
    long windowsFromMs = tracked.assignment().getWindowsFromEpochMs();
    var terms =
        new Terms(
            Origin.of(
                tracked.request().hasMaxDowntimeS(),
                tracked,
                vm.maxDowntimeS() == site.maxDowntimeS()),
            Origin.of(
                tracked.request().hasMaxThrottle(),
                tracked,
                vm.maxThrottle() == site.maxThrottle()),
            vm.spreadGroup(),
            vm.rules(),
            tracked.vm().compression(),
            vm.dirtyBytesPerS(),
            vm.hotBytes(),
            windowsFromMs == 0 ? null : windowsFromMs);
    return terms.equals(USUAL) ? null : terms;
  }

  /** The VM as the log will have it under files that give it this row. */
  Vm withRow(VmStatus now, Vm row) {
    return row.on(now.host())
        .withLimits(
            downtime == Origin.COMMAND ? now.maxDowntimeS() : row.maxDowntimeS(),
            throttle == Origin.COMMAND ? now.maxThrottle() : row.maxThrottle());
  }

  /** The same under files that leave it out. */
  Vm withoutRow(VmStatus now, Limits site) {
    return new Vm(
        now.vm(),
        now.host(),
        now.memoryBytes(),
        now.vcpus(),
        now.app(),
        now.group(),
        spreadGroup,
        downtime.withoutRow(now.maxDowntimeS(), site.maxDowntimeS()),
        throttle.withoutRow(now.maxThrottle(), site.maxThrottle()),
        dirtyBytesPerS,
        hotBytes,
        List.of(),
        null,
        compression.withoutRow(),
        rules,
        "",
        VmDisks.UNSTATED);
  }
}
