package waves.control.ledger.inventory;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.HostSpec;
import waves.control.proto.Inventory;
import waves.control.proto.LimitsSpec;
import waves.control.proto.LinkSpec;
import waves.control.proto.MomentSpec;
import waves.control.proto.StoreSpec;
import waves.control.proto.VmSpec;
import waves.site.CompressionPolicy;
import waves.site.Dedicated;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.GivenPath;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Power;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.site.VmRules;

/** Turns a checked site into the form that the log holds, and back. */
public final class Inventories {
  private Inventories() {}

  public static Inventory encode(Site site) {
    Evacuation evacuation = site.evacuation();
    Inventory.Builder out =
        Inventory.newBuilder()
            .setLimits(encode(site.limits()))
            .setFromHall(evacuation.from())
            .setToHall(Iterables.getFirst(evacuation.targets(), ""))
            .addAllMoreToHalls(Iterables.skip(evacuation.targets(), 1));
    if (evacuation.withinS() != null) {
      out.setWithinS(evacuation.withinS());
    } else {
      out.setByEpochMs(evacuation.deadlineEpochMs(0));
    }
    site.links().forEach(link -> out.addLinks(encode(link)));
    site.paths()
        .forEach(path -> out.addPathsBuilder().setName(path.name()).addAllLinks(path.links()));
    site.hosts().forEach(host -> out.addHosts(encode(host)));
    site.stores().forEach(store -> out.addStores(encode(store)));
    Map<String, Integer> places = new HashMap<>();
    for (Vm vm : site.vms()) {
      places.put(vm.name(), out.getVmsCount());
      out.addVms(encode(vm));
    }
    for (Flow flow : site.traffic()) {
      Integer from = places.get(flow.from());
      Integer to = places.get(flow.to());
      if (from != null && to != null) {
        out.addFlowFrom(from).addFlowTo(to).addFlowBytesPerS(flow.bytesPerS());
      }
    }
    return out.build();
  }

  private static LimitsSpec.Builder encode(Limits limits) {
    LimitsSpec.Builder out =
        LimitsSpec.newBuilder()
            .setMigrationShare(limits.migrationShare())
            .setRackUplinkBytesPerS(limits.rackUplinkBytesPerS())
            .setStreamBytesPerS(limits.streamBytesPerS())
            .setMaxDowntimeS(limits.maxDowntimeS())
            .setMaxThrottle(limits.maxThrottle())
            .setMaxSplitS(limits.maxSplitS())
            .setVcpusPerCore(limits.vcpusPerCore())
            .setAllowStaging(limits.allowStaging())
            .setNoCompression(!limits.compression())
            .setMigrationCores(limits.migrationCores());
    return limits.maxFailedChecks() == Limits.USUAL_MAX_FAILED_CHECKS
        ? out
        : out.setMaxFailedChecks(limits.maxFailedChecks());
  }

  private static LinkSpec.Builder encode(Link link) {
    return LinkSpec.newBuilder()
        .setName(link.name())
        .setHallA(link.hallA())
        .setHallB(link.hallB())
        .setBytesPerS(link.bytesPerS())
        .setMtu(link.mtu());
  }

  private static StoreSpec.Builder encode(Store store) {
    return StoreSpec.newBuilder()
        .setName(store.name())
        .setHall(store.hall())
        .addAllRacks(store.racks())
        .setBytesPerS(store.bytesPerS())
        .setMovesTo(store.movesTo())
        .addAllOwnRacks(store.ownRacks())
        .addAllAddresses(store.addresses());
  }

  private static HostSpec.Builder encode(Host host) {
    HostSpec.Builder out = HostSpec.newBuilder();
    Optional.ofNullable(host.disks().bytes()).ifPresent(out::setDiskBytes);
    Optional.ofNullable(host.disks().bytesPerS()).ifPresent(out::setDiskBytesPerS);
    return out.setName(host.name())
        .setHall(host.hall())
        .setRack(host.rack())
        .setMemoryBytes(host.memoryBytes())
        .setCores(host.cores())
        .setMigrationBytesPerS(host.migrationBytesPerS())
        .setMigrationCores(host.migrationCores())
        .addAllLabels(host.labels())
        .setDedicated(host.dedicated().toString());
  }

  public static VmSpec encode(Vm vm) {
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
            .setDedicated(vm.rules().dedicated().toString())
            .setSpreadByRack(vm.rules().spreadByRack())
            .setSoftSpreadGroup(vm.rules().softSpreadGroup())
            .setUuid(vm.uuid())
            .setShutOff(vm.isShutOff())
            .setSaved(vm.power() == Power.SAVED)
            .setStore(vm.store())
            .setDiskBytes(vm.disks().bytes());
    Optional.ofNullable(vm.disks().writeBytesPerS()).ifPresent(out::setDiskWriteBytesPerS);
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
    Optional.ofNullable(vm.compression().onDisk()).ifPresent(out::setOnDisk);
    Optional.ofNullable(vm.compression().packedRest()).ifPresent(out::setPackedRest);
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
    return decode(in, UnaryOperator.identity());
  }

  /** {@code whole} makes the list that the flows count in from the inventory's own VMs. */
  static Site decode(Inventory in, UnaryOperator<List<Vm>> whole) {
    List<Vm> vms = whole.apply(in.getVmsList().stream().map(Inventories::decode).toList());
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
            in.getToHall().isEmpty()
                ? List.of()
                : Stream.concat(Stream.of(in.getToHall()), in.getMoreToHallsList().stream())
                    .toList(),
            in.hasWithinS() ? in.getWithinS() : null,
            in.hasByEpochMs() ? in.getByEpochMs() : null),
        in.getHostsList().stream().map(host -> decode(host, limits)).toList(),
        vms,
        traffic,
        in.getStoresList().stream().map(Inventories::decode).toList(),
        in.getPathsList().stream()
            .map(path -> new GivenPath(path.getName(), List.copyOf(path.getLinksList())))
            .toList());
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
        in.hasMaxFailedChecks() ? in.getMaxFailedChecks() : Limits.USUAL_MAX_FAILED_CHECKS);
  }

  private static Link decode(LinkSpec in) {
    return new Link(in.getName(), in.getHallA(), in.getHallB(), in.getBytesPerS(), in.getMtu());
  }

  private static Store decode(StoreSpec in) {
    return new Store(
        in.getName(),
        in.getHall(),
        List.copyOf(in.getRacksList()),
        in.getBytesPerS(),
        in.getMovesTo(),
        List.copyOf(in.getOwnRacksList()),
        List.copyOf(in.getAddressesList()));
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
        new HostDisks(
            in.hasDiskBytes() ? in.getDiskBytes() : null,
            in.hasDiskBytesPerS() ? in.getDiskBytesPerS() : null),
        Dedicated.parse(in.getDedicated()));
  }

  public static Vm decode(VmSpec in) {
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
        new CompressionPolicy(
            !in.getNoCompression(),
            in.hasPacked() ? in.getPacked() : null,
            in.hasOnDisk() ? in.getOnDisk() : null,
            in.hasPackedRest() ? in.getPackedRest() : null),
        new VmRules(
                List.copyOf(in.getNeedsList()),
                in.getSpreadByRack(),
                in.getSoftSpreadGroup(),
                decode(in.getNotBefore()),
                decode(in.getNotAfter()))
            .withDedicated(Dedicated.parse(in.getDedicated())),
        in.getUuid(),
        new VmDisks(
            in.getStore(),
            in.getDiskBytes(),
            in.hasDiskWriteBytesPerS() ? in.getDiskWriteBytesPerS() : null),
        power(in.getShutOff(), in.getSaved()));
  }

  public static Power power(boolean shutOff, boolean saved) {
    return !shutOff ? Power.ON : saved ? Power.SAVED : Power.SHUT_OFF;
  }

  private static @Nullable Moment decode(MomentSpec in) {
    return switch (in.getTimeCase()) {
      case AFTER_S -> Moment.after(in.getAfterS());
      case AT_EPOCH_MS -> Moment.at(in.getAtEpochMs());
      case TIME_NOT_SET -> null;
    };
  }
}
