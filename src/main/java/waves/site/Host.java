package waves.site;

import java.util.List;
import java.util.Map;

/**
 * A machine that runs VMs.
 *
 * @param rack unique within its hall only
 * @param migrationBytesPerS the most that it may send, or receive, for migration
 * @param migrationCores the most that it may spend on compressing and decompressing
 * @param labels what it offers to VMs that need it
 * @param mostVcpus the most that it can run at once for one guest. These are its cores as the files
 *     state them, which stay the same when {@code cores} is cut to the room that is left
 */
public record Host(
    String name,
    String hall,
    String rack,
    long memoryBytes,
    double cores,
    double migrationBytesPerS,
    double migrationCores,
    List<String> labels,
    HostDisks disks,
    Dedicated dedicated,
    double mostVcpus) {

  /** The label of a host whose guests a control plane manages. */
  public static final String MANAGED = "waves-managed";

  /**
   * Names of halls are compared all the time, and one copy of each stays in the processor's cache.
   */
  public Host {
    hall = hall.intern();
    rack = rack.intern();
  }

  /** One on which a guest can use all the cores. */
  public Host(
      String name,
      String hall,
      String rack,
      long memoryBytes,
      double cores,
      double migrationBytesPerS,
      double migrationCores,
      List<String> labels,
      HostDisks disks,
      Dedicated dedicated) {
    this(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        migrationCores,
        labels,
        disks,
        dedicated,
        Math.ceil(cores));
  }

  /** One with no labels, and the usual cores for migration. */
  public Host(
      String name,
      String hall,
      String rack,
      long memoryBytes,
      double cores,
      double migrationBytesPerS) {
    this(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        Limits.USUAL_MIGRATION_CORES,
        List.of(),
        HostDisks.UNSTATED,
        Dedicated.NONE);
  }

  /** Whether its guests, listed or not, may leave only under a booking. */
  public boolean managed() {
    return labels.contains(MANAGED);
  }

  public Host withMemory(long bytes) {
    return new Host(
        name,
        hall,
        rack,
        bytes,
        cores,
        migrationBytesPerS,
        migrationCores,
        labels,
        disks,
        dedicated,
        mostVcpus);
  }

  public Host withCores(double count) {
    return new Host(
        name,
        hall,
        rack,
        memoryBytes,
        count,
        migrationBytesPerS,
        migrationCores,
        labels,
        disks,
        dedicated,
        mostVcpus);
  }

  public Host withMigrationCores(double spare) {
    return new Host(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        spare,
        labels,
        disks,
        dedicated,
        mostVcpus);
  }

  public Host withLabels(List<String> offered) {
    return new Host(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        migrationCores,
        offered,
        disks,
        dedicated,
        mostVcpus);
  }

  /** The same host, with no more than this space for guests' disks. */
  public Host withDiskSpace(double mostBytes) {
    return mostBytes >= disks.spaceBytes()
        ? this
        : withDisks(new HostDisks((long) Math.max(0, mostBytes), disks.bytesPerS()));
  }

  /**
   * What is left of the host beside these VMs. It keeps a trifle, so that shares of it are sound.
   */
  public Host beside(List<Vm> vms, Limits limits) {
    long bytes = Math.max(1, memoryBytes - vms.stream().mapToLong(Vm::roomBytes).sum());
    double left =
        Math.max(1e-6, cores - vms.stream().mapToDouble(Vm::vcpus).sum() / limits.vcpusPerCore());
    Dedicated free = dedicated;
    for (Vm vm : vms) {
      free = free.less(vm.rules().dedicated(), 1);
    }
    return new Host(
            name,
            hall,
            rack,
            bytes,
            left,
            migrationBytesPerS,
            migrationCores,
            labels,
            disks,
            free,
            mostVcpus)
        .withDiskSpace(
            disks.spaceBytes()
                - vms.stream().mapToDouble(vm -> (double) vm.disks().localBytes()).sum());
  }

  public Host withDedicated(Dedicated own) {
    return new Host(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        migrationCores,
        labels,
        disks,
        own,
        mostVcpus);
  }

  public Host withDisks(HostDisks own) {
    return new Host(
        name,
        hall,
        rack,
        memoryBytes,
        cores,
        migrationBytesPerS,
        migrationCores,
        labels,
        own,
        dedicated,
        mostVcpus);
  }

  /** The same host, with no more than the rate that the map has for it. */
  public Host slowedTo(Map<String, Double> bytesPerSByHost) {
    Double bytesPerS = bytesPerSByHost.get(name);
    return bytesPerS == null
        ? this
        : new Host(
            name,
            hall,
            rack,
            memoryBytes,
            cores,
            Math.min(bytesPerS, migrationBytesPerS),
            migrationCores,
            labels,
            disks,
            dedicated,
            mostVcpus);
  }

  /** Names the rack apart from any rack of the same name in another hall. */
  public String rackKey() {
    return hall + "/" + rack;
  }
}
