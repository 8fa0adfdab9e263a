package waves.planner.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.site.Constraint;
import waves.site.Constraint.Placed;
import waves.site.Dedicated;
import waves.site.Host;
import waves.site.Vm;

/** One host's room: what lives there, what is on its way, and what is only planned. */
public final class HostCapacity {
  private static final double VCPU_ROUNDING = 1e-9;

  /** A first breach of a soft constraint weighs this many of the next, which never add up to it. */
  private static final double SOFT_STEP = 50;

  final Host host;
  final boolean open;

  /** Its place among the hosts of its book. */
  final int number;

  /** These may still be sent elsewhere. */
  final List<Vm> planned = new ArrayList<>();

  private final double vcpus;

  /**
   * What the hosts of one rack share.
   *
   * @param spread its VMs, by spread group
   * @param soft how many it has of each soft spread group, which may hold thousands
   */
  record Rack(int number, ListMultimap<String, Placed> spread, Multiset<String> soft) {
    Rack(int number) {
      this(number, ArrayListMultimap.create(), HashMultiset.create());
    }
  }

  private final Rack rack;
  private final ToDoubleFunction<Vm> leastCores;
  private final Multiset<String> soft = HashMultiset.create();

  /** Its VMs that have claims, which few do. */
  private final List<Placed> claimants = new ArrayList<>();

  private long freeBytes;
  private double freeVcpus;
  private double freeDiskBytes;
  private Dedicated freeDedicated;

  HostCapacity(
      int number,
      Host host,
      double vcpusPerCore,
      boolean open,
      Rack rack,
      ToDoubleFunction<Vm> leastCores) {
    this.leastCores = leastCores;
    this.number = number;
    this.rack = rack;
    this.host = host;
    this.open = open;
    vcpus = host.cores() * vcpusPerCore;
    freeBytes = host.memoryBytes();
    freeVcpus = vcpus;
    freeDiskBytes = host.disks().spaceBytes();
    freeDedicated = host.dedicated();
  }

  int rackNumber() {
    return rack.number;
  }

  long freeBytes() {
    return freeBytes;
  }

  double freeVcpus() {
    return freeVcpus;
  }

  void add(Vm vm) {
    count(vm, 1);
  }

  void remove(Vm vm) {
    count(vm, -1);
  }

  public boolean fits(Vm vm) {
    return hasRoom(vm) && isOpenTo(vm) && broken(vm) == null;
  }

  private boolean isOpenTo(Vm vm) {
    return open && !vm.host().equals(host.name()) && isWideEnough(vm);
  }

  boolean isWideEnough(Vm vm) {
    return vm.vcpus() <= host.mostVcpus() || leastCores.applyAsDouble(vm) <= host.mostVcpus();
  }

  boolean hasRoom(Vm vm) {
    return vm.roomBytes() <= freeBytes
        && vm.vcpus() <= freeVcpus + VCPU_ROUNDING
        && diskLack(vm, 0) == 0
        && dedicatedLack(vm, null, null) == 0;
  }

  private double dedicatedLack(Vm vm, @Nullable Vm leaving, @Nullable Vm coming) {
    Dedicated free = freeDedicated;
    if (free.isEmpty()) {
      return 0;
    }
    free = leaving == null ? free : free.less(leaving.rules().dedicated(), -1);
    free = coming == null ? free : free.less(coming.rules().dedicated(), 1);
    return free.lack(vm.rules().dedicated());
  }

  /** The share of the VM's local disks for which there is no space, once so much more is free. */
  double diskLack(Vm vm, long freedBytes) {
    double bytes = (double) vm.disks().localBytes();
    return bytes == 0 ? 0 : Math.max(0, bytes - freeDiskBytes - (double) freedBytes) / bytes;
  }

  boolean fitsInPlaceOf(Vm vm, Vm leaving) {
    return isOpenTo(vm)
        && vm.roomBytes() <= freeBytes + leaving.roomBytes()
        && vm.vcpus() <= freeVcpus + leaving.vcpus() + VCPU_ROUNDING
        && diskLack(vm, leaving.disks().localBytes()) == 0
        && dedicatedLack(vm, leaving, null) == 0
        && breaches(vm, leaving, null) == 0;
  }

  /**
   * Whether neither its cores nor a constraint keep the VM off this host as long as it is empty.
   */
  boolean suits(Vm vm) {
    return isWideEnough(vm) && Constraint.broken(vm, host, List.of()) == null;
  }

  @Nullable Constraint broken(Vm vm) {
    return Constraint.broken(vm, host, mates(vm));
  }

  /** The VMs that keep this one off the host. */
  List<Vm> rivals(Vm vm) {
    return mates(vm).stream()
        .filter(mate -> Constraint.HARD.stream().anyMatch(rule -> rule.parts(vm, host, mate)))
        .map(Placed::vm)
        .toList();
  }

  /**
   * How crowded one more of the VM's soft spread group makes it. One in the rack counts 1, and one
   * on the host far more.
   */
  double crowding(Vm vm) {
    String group = vm.rules().softSpreadGroup();
    return group.isEmpty()
        ? 0
        : SOFT_STEP * weight(soft.count(group)) + weight(rack.soft.count(group));
  }

  boolean hasSoftMate(Vm vm) {
    return soft.contains(vm.rules().softSpreadGroup());
  }

  private static double weight(int mates) {
    return SOFT_STEP * mates / (mates + SOFT_STEP - 1);
  }

  /**
   * The VMs that a constraint might keep apart from this one: of its spread group, or with claims.
   */
  private List<Placed> mates(Vm vm) {
    String group = vm.spreadGroup();
    List<Placed> spread = group.isEmpty() ? List.of() : rack.spread.get(group);
    if (claimants.isEmpty() || vm.rules().claims().isEmpty()) {
      return spread;
    }
    List<Placed> all = new ArrayList<>(spread);
    claimants.stream()
        .filter(other -> group.isEmpty() || !group.equals(other.vm().spreadGroup()))
        .forEach(all::add);
    return all;
  }

  /** The share in use of whichever is fullest, memory, vCPUs or disks, if the VM came. */
  double fillWith(Vm vm) {
    double free =
        Math.min(
            (double) (freeBytes - vm.roomBytes()) / host.memoryBytes(),
            (freeVcpus - vm.vcpus()) / vcpus);
    double diskBytes = (double) vm.disks().localBytes();
    return 1
        - (diskBytes > 0 && Double.isFinite(freeDiskBytes)
            ? Math.min(free, (freeDiskBytes - diskBytes) / host.disks().spaceBytes())
            : free);
  }

  /**
   * How far a VM is from fitting once one VM has left and another come: 0 if it fits. Lacking all
   * its memory counts 1, as does lacking all its vCPUs. A constraint in the way outweighs both.
   */
  double lack(Vm vm, @Nullable Vm leaving, @Nullable Vm coming) {
    double bytes = vm.roomBytes() - freeBytes;
    double cpus = vm.vcpus() - freeVcpus - VCPU_ROUNDING;
    long freedDiskBytes = 0;
    if (leaving != null) {
      freedDiskBytes += leaving.disks().localBytes();
      bytes -= leaving.roomBytes();
      cpus -= leaving.vcpus();
    }
    if (coming != null) {
      freedDiskBytes -= coming.disks().localBytes();
      bytes += coming.roomBytes();
      cpus += coming.vcpus();
    }
    return Math.max(0, bytes) / Math.max(vm.memoryBytes(), vm.roomBytes())
        + Math.max(0, cpus) / Math.max(1, vm.vcpus())
        + diskLack(vm, freedDiskBytes)
        + dedicatedLack(vm, leaving, coming)
        + 2 * breaches(vm, leaving, coming);
  }

  private int breaches(Vm vm, @Nullable Vm leaving, @Nullable Vm coming) {
    int count = 0;
    for (Constraint rule : Constraint.HARD) {
      count +=
          rule.breaches(vm, host, mates(vm))
              - (leaving != null && rule.parts(vm, host, new Placed(leaving, host)) ? 1 : 0)
              + (coming != null && rule.parts(vm, host, new Placed(coming, host)) ? 1 : 0);
    }
    return count;
  }

  private void count(Vm vm, int sign) {
    freeBytes -= sign * vm.roomBytes();
    freeVcpus -= sign * vm.vcpus();
    freeDiskBytes -= (double) (sign * vm.disks().localBytes());
    freeDedicated = freeDedicated.less(vm.rules().dedicated(), sign);
    list(vm.spreadGroup(), vm, sign);
    if (!vm.rules().claims().isEmpty() && sign > 0) {
      claimants.add(new Placed(vm, host));
    } else if (!vm.rules().claims().isEmpty()) {
      claimants.remove(new Placed(vm, host));
    }
    String group = vm.rules().softSpreadGroup();
    if (!group.isEmpty()) {
      soft.setCount(group, soft.count(group) + sign);
      rack.soft.setCount(group, rack.soft.count(group) + sign);
    }
  }

  private void list(String group, Vm vm, int sign) {
    if (!group.isEmpty() && sign > 0) {
      rack.spread.put(group, new Placed(vm, host));
    } else if (!group.isEmpty()) {
      rack.spread.remove(group, new Placed(vm, host));
    }
  }
}
