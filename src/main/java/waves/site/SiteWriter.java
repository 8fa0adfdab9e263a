package waves.site;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;
import static waves.site.Units.MBPS;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Writes the operator's four files, as {@link SiteReader} reads them. */
public final class SiteWriter {
  private SiteWriter() {}

  public static void write(Site site, Path folder) throws IOException {
    write(site, 0, folder);
  }

  /** Notes in {@code site.yaml} that these were a cluster's rules at that time, unless it is 0. */
  public static void write(Site site, long exportedEpochMs, Path folder) throws IOException {
    Files.createDirectories(folder);
    SiteSettings.of(site, exportedEpochMs).write(folder.resolve("site.yaml"));
    SiteReader.HOSTS.write(
        folder.resolve("hosts.csv"), site.hosts(), host -> cells(host, site.limits()));
    SiteReader.VMS.write(folder.resolve("vms.csv"), site.vms(), vm -> cells(vm, site.limits()));
    writeTraffic(site.traffic(), folder.resolve("traffic.csv"));
  }

  public static void writeTraffic(List<Flow> traffic, Path file) throws IOException {
    SiteReader.TRAFFIC.write(
        file, traffic, flow -> List.of(flow.from(), flow.to(), flow.bytesPerS() / MBPS));
  }

  static List<?> cells(Host host, Limits defaults) {
    return List.of(
        host.name(),
        host.hall(),
        host.rack(),
        host.memoryBytes() / GIB,
        host.cores(),
        host.migrationBytesPerS() / GBPS,
        host.migrationCores() == defaults.migrationCores() ? "" : host.migrationCores(),
        String.join(" ", host.labels()),
        host.disks().bytes() instanceof Long bytes ? bytes / GIB : "",
        host.disks().bytesPerS() instanceof Double rate ? rate / MB : "",
        "",
        host.dedicated().toString());
  }

  static List<?> cells(Vm vm, Limits defaults) {
    return List.of(
        vm.name(),
        vm.host(),
        vm.memoryBytes() / GIB,
        vm.vcpus(),
        vm.app(),
        vm.affinityGroup(),
        vm.spreadGroup(),
        vm.maxDowntimeS() == defaults.maxDowntimeS() ? "" : vm.maxDowntimeS() * 1000,
        vm.maxThrottle() == defaults.maxThrottle() ? "" : vm.maxThrottle() * 100,
        vm.dirtyBytesPerS() == null ? "" : vm.dirtyBytesPerS() / MB,
        vm.hotBytes() == null ? "" : vm.hotBytes() / GIB,
        String.join(" ", vm.ips()),
        Strings.nullToEmpty(vm.coldMoveReason()),
        Objects.requireNonNullElse(vm.compression().packed(), ""),
        vm.compression().allowed() ? "" : "no",
        String.join(" ", vm.rules().needs()),
        vm.rules().spreadByRack() ? "rack" : "",
        Objects.toString(vm.rules().notBefore(), ""),
        Objects.toString(vm.rules().notAfter(), ""),
        vm.rules().softSpreadGroup(),
        vm.uuid(),
        vm.store(),
        vm.disks().bytes() == 0 ? "" : vm.disks().bytes() / GIB,
        vm.disks().writeBytesPerS() instanceof Double rate ? rate / MB : "",
        Objects.requireNonNullElse(vm.compression().onDisk(), ""),
        Objects.requireNonNullElse(vm.compression().packedRest(), ""),
        vm.rules().dedicated().toString(),
        vm.isShutOff() ? vm.power().word : "");
  }
}
