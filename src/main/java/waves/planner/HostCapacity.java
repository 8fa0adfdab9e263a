package waves.planner;

import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.site.Constraint;
import waves.site.Constraint.Placed;
import waves.site.Host;
import waves.site.Vm;

/** One host's room: what lives there, what is on its way, and what is only planned. */
final class HostCapacity {
  private static final double VCPU_ROUNDING = 1e-9;

  /** A first breach of a soft constraint weighs this many of the next, which never add up to it. */
  private static final double SOFT_STEP = 50;

  final Host host;
  final boolean open;

  /** These may still be sent elsewhere. */
  final List<Vm> planned = new ArrayList<>();

  private final double vcpus;

  /** By hard or soft spread group, the VMs of the whole rack. Its hosts share it. */
  private final ListMultimap<String, Placed> rack;

  private long freeBytes;
  private double freeVcpus;

  HostCapacity(Host host, double vcpusPerCore, boolean open, ListMultimap<String, Placed> rack) {
    this.rack = rack;
    this.host = host;
    this.open = open;
    vcpus = host.cores() * vcpusPerCore;
    freeBytes = host.memoryBytes();
    freeVcpus = vcpus;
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

  boolean fits(Vm vm) {
    return open && hasRoom(vm) && broken(vm) == null;
  }

  boolean hasRoom(Vm vm) {
    return vm.memoryBytes() <= freeBytes && vm.vcpus() <= freeVcpus + VCPU_ROUNDING;
  }

  boolean fitsInPlaceOf(Vm vm, Vm leaving) {
    return open
        && vm.memoryBytes() <= freeBytes + leaving.memoryBytes()
        && vm.vcpus() <= freeVcpus + leaving.vcpus() + VCPU_ROUNDING
        && breaches(vm, leaving, null) == 0;
  }

  /** Whether no constraint keeps the VM off this host as long as it is empty. */
  boolean suits(Vm vm) {
    return Constraint.broken(vm, host, List.of()) == null;
  }

  @Nullable Constraint broken(Vm vm) {
    return Constraint.broken(vm, host, mates(vm.spreadGroup()));
  }

  /** The VMs that keep this one off the host. */
  List<Vm> rivals(Vm vm) {
    return mates(vm.spreadGroup()).stream()
        .filter(mate -> Constraint.HARD.stream().anyMatch(rule -> rule.parts(vm, host, mate)))
        .map(Placed::vm)
        .toList();
  }

  /** The soft constraints that the VM would break here, where a breach of the least counts 1. */
  double crowding(Vm vm) {
    List<Placed> mates = mates(vm.rules().softSpreadGroup());
    double sum = 0;
    for (Constraint rule : Constraint.SOFT) {
      int count = rule.breaches(vm, host, mates);
      sum = SOFT_STEP * (sum + count / (count + SOFT_STEP - 1));
    }
    return sum;
  }

  private List<Placed> mates(String group) {
    return group.isEmpty() ? List.of() : rack.get(group);
  }

  /** The share in use of whichever is fuller, memory or vCPUs, if the VM came. */
  double fillWith(Vm vm) {
    return 1
        - Math.min(
            (double) (freeBytes - vm.memoryBytes()) / host.memoryBytes(),
            (freeVcpus - vm.vcpus()) / vcpus);
  }

  /**
   * How far a VM is from fitting once one VM has left and another come: 0 if it fits. Lacking all
   * its memory counts 1, as does lacking all its vCPUs. A constraint in the way outweighs both.
   */
  double lack(Vm vm, @Nullable Vm leaving, @Nullable Vm coming) {
    double bytes = vm.memoryBytes() - freeBytes;
    double cpus = vm.vcpus() - freeVcpus - VCPU_ROUNDING;
    if (leaving != null) {
      bytes -= leaving.memoryBytes();
      cpus -= leaving.vcpus();
    }
    if (coming != null) {
      bytes += coming.memoryBytes();
      cpus += coming.vcpus();
    }
    return Math.max(0, bytes) / vm.memoryBytes()
        + Math.max(0, cpus) / Math.max(1, vm.vcpus())
        + 2 * breaches(vm, leaving, coming);
  }

  private int breaches(Vm vm, @Nullable Vm leaving, @Nullable Vm coming) {
    int count = 0;
    for (Constraint rule : Constraint.HARD) {
      count +=
          rule.breaches(vm, host, mates(vm.spreadGroup()))
              - (leaving != null && rule.parts(vm, host, new Placed(leaving, host)) ? 1 : 0)
              + (coming != null && rule.parts(vm, host, new Placed(coming, host)) ? 1 : 0);
    }
    return count;
  }

  private void count(Vm vm, int sign) {
    freeBytes -= sign * vm.memoryBytes();
    freeVcpus -= sign * vm.vcpus();
    list(vm.spreadGroup(), vm, sign);
    if (!vm.rules().softSpreadGroup().equals(vm.spreadGroup())) {
      list(vm.rules().softSpreadGroup(), vm, sign);
    }
  }

  private void list(String group, Vm vm, int sign) {
    if (!group.isEmpty() && sign > 0) {
      rack.put(group, new Placed(vm, host));
    } else if (!group.isEmpty()) {
      rack.remove(group, new Placed(vm, host));
    }
  }
}
