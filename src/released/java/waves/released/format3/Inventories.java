package waves.released.format3;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.HostSpec;
import waves.released.format3.proto.Inventory;
import waves.released.format3.proto.LimitsSpec;
import waves.released.format3.proto.LinkSpec;
import waves.released.format3.proto.MomentSpec;
import waves.released.format3.proto.VmSpec;
import waves.released.site.CompressionPolicy;
import waves.released.site.Dedicated;
import waves.released.site.Evacuation;
import waves.released.site.Flow;
import waves.released.site.Host;
import waves.released.site.HostDisks;
import waves.released.site.Limits;
import waves.released.site.Link;
import waves.released.site.Moment;
import waves.released.site.Site;
import waves.released.site.Vm;
import waves.released.site.VmDisks;
import waves.released.site.VmRules;

/** Turns a checked site into the form that the log holds, and back. */
final class Inventories {
  private Inventories() {}

  static VmSpec encode(Vm vm) {
    VmSpec.Builder out =
        VmSpec.newBuilder()
            .setName(vm.name())
            .setHost(vm.host())
            .setMemoryBytes(vm.memoryBytes())
            .setVcpus(vm.vcpus())
            .setApp(vm.app())
            .setAffinityGroup(vm.affinityGroup())
            .setSpreadGroup(vm.spreadGroup())
            .setMaxDowntimeS(vm.maxDowntimeS())
            .setMaxThrottle(vm.maxThrottle())
            .addAllIps(vm.ips())
            .setNoCompression(!vm.compression().allowed())
            .addAllNeeds(vm.rules().needs())
            .setSpreadByRack(vm.rules().spreadByRack())
            .setSoftSpreadGroup(vm.rules().softSpreadGroup());
    if (vm.dirtyBytesPerS() != null) {
      out.setDirtyBytesPerS(vm.dirtyBytesPerS());
    }
    if (vm.coldMoveReason() != null) {
      out.setColdMoveReason(vm.coldMoveReason());
    }
    if (vm.hotBytes() != null) {
      out.setHotBytes(vm.hotBytes());
    }
    Optional.ofNullable(vm.compression().packed()).ifPresent(out::setPacked);
    Optional.ofNullable(vm.rules().notBefore())
        .map(Inventories::encode)
        .ifPresent(out::setNotBefore);
    Optional.ofNullable(vm.rules().notAfter()).map(Inventories::encode).ifPresent(out::setNotAfter);
    return out.build();
  }

  private static MomentSpec.Builder encode(Moment moment) {
    return moment.afterS() != null
        ? MomentSpec.newBuilder().setAfterS(moment.afterS())
        : MomentSpec.newBuilder().setAtEpochMs(moment.epochMs(0));
  }

  public static Site decode(Inventory in) {
    List<Vm> vms = in.getVmsList().stream().map(Inventories::decode).toList();
    Limits limits = decode(in.getLimits());
    List<Flow> traffic = new ArrayList<>(in.getFlowFromCount());
    for (int i = 0; i < in.getFlowFromCount(); i++) {
      traffic.add(
          new Flow(
              vms.get(in.getFlowFrom(i)).name(),
              vms.get(in.getFlowTo(i)).name(),
              in.getFlowBytesPerS(i)));
    }
    return new Site(
        in.getLinksList().stream().map(Inventories::decode).toList(),
        limits,
        new Evacuation(
            in.getFromHall(),
            in.getToHall(),
            in.hasWithinS() ? in.getWithinS() : null,
            in.hasByEpochMs() ? in.getByEpochMs() : null),
        in.getHostsList().stream().map(host -> decode(host, limits)).toList(),
        vms,
        traffic);
  }

  private static Limits decode(LimitsSpec in) {
    return new Limits(
        in.getMigrationShare(),
        in.getRackUplinkBytesPerS(),
        in.getStreamBytesPerS(),
        in.getMaxDowntimeS(),
        in.getMaxThrottle(),
        in.getMaxSplitS(),
        in.getVcpusPerCore(),
        in.getAllowStaging(),
        !in.getNoCompression(),
        in.hasMigrationCores() ? in.getMigrationCores() : Limits.USUAL_MIGRATION_CORES,
        Limits.USUAL_MAX_FAILED_CHECKS);
  }

  private static Link decode(LinkSpec in) {
    return new Link(in.getName(), in.getHallA(), in.getHallB(), in.getBytesPerS(), in.getMtu());
  }

  private static Host decode(HostSpec in, Limits defaults) {
    return new Host(
        in.getName(),
        in.getHall(),
        in.getRack(),
        in.getMemoryBytes(),
        in.getCores(),
        in.getMigrationBytesPerS(),
        in.hasMigrationCores() ? in.getMigrationCores() : defaults.migrationCores(),
        List.copyOf(in.getLabelsList()),
        HostDisks.UNSTATED,
        Dedicated.NONE);
  }

  static Vm decode(VmSpec in) {
    return new Vm(
        in.getName(),
        in.getHost(),
        in.getMemoryBytes(),
        in.getVcpus(),
        in.getApp(),
        in.getAffinityGroup(),
        in.getSpreadGroup(),
        in.getMaxDowntimeS(),
        in.getMaxThrottle(),
        in.hasDirtyBytesPerS() ? in.getDirtyBytesPerS() : null,
        in.hasHotBytes() ? in.getHotBytes() : null,
        List.copyOf(in.getIpsList()),
        in.getColdMoveReason(),
        new CompressionPolicy(!in.getNoCompression(), in.hasPacked() ? in.getPacked() : null),
        new VmRules(
            List.copyOf(in.getNeedsList()),
            in.getSpreadByRack(),
            in.getSoftSpreadGroup(),
            decode(in.getNotBefore()),
            decode(in.getNotAfter())),
        "",
        VmDisks.UNSTATED);
  }

  private static @Nullable Moment decode(MomentSpec in) {
    return switch (in.getTimeCase()) {
      case AFTER_S -> Moment.after(in.getAfterS());
      case AT_EPOCH_MS -> Moment.at(in.getAtEpochMs());
      case TIME_NOT_SET -> null;
    };
  }
}
