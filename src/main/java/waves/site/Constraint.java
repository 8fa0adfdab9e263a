package waves.site;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rule about where a VM may go, beyond the room there. The planner chooses by these, and the
 * ledger admits by them.
 */
public interface Constraint {
  /** Never broken by a move. */
  List<Constraint> HARD =
      List.of(new Labels(), new Spread(), new Emptied(), new Claims(), new Targeted());

  /** A VM, and a host that holds it or keeps room for it. */
  record Placed(Vm vm, Host host) {}

  /** Whether it keeps the VM off this host, whatever that holds. */
  default boolean bars(Vm vm, Host host) {
    return false;
  }

  /** Whether it keeps the VM off this host while another is where it is. */
  default boolean parts(Vm vm, Host host, Placed other) {
    return false;
  }

  /** The rule as it applies to this VM, for a sentence. */
  String words(Vm vm);

  /** How often the VM would break it on this host. {@code mates} may hold the VM itself. */
  default int breaches(Vm vm, Host host, List<Placed> mates) {
    int count = bars(vm, host) ? 1 : 0;
    for (int i = 0; i < mates.size(); i++) {
      Placed mate = mates.get(i);
      count += parts(vm, host, mate) && !mate.vm.name().equals(vm.name()) ? 1 : 0;
    }
    return count;
  }

  /** The first hard rule that the VM would break on this host, if any. */
  static @Nullable Constraint broken(Vm vm, Host host, List<Placed> mates) {
    for (Constraint rule : HARD) {
      if (rule.breaches(vm, host, mates) > 0) {
        return rule;
      }
    }
    return null;
  }

  private static boolean areNear(Host one, Host other, boolean byRack) {
    return byRack
        ? one.rack().equals(other.rack()) && one.hall().equals(other.hall())
        : one.name().equals(other.name());
  }

  /** A host's {@code labels} hold all that its VMs' {@code needs} do, unless they began on it. */
  record Labels() implements Constraint {
    @Override
    public boolean bars(Vm vm, Host host) {
      return !host.labels().containsAll(vm.rules().needs())
          && !vm.rules().ownHosts().contains(host.name());
    }

    @Override
    public String words(Vm vm) {
      return "its needs (%s)".formatted(String.join(" ", vm.rules().needs()));
    }
  }

  /** No two VMs share a host if both would take the same port, file name or the like there. */
  record Claims() implements Constraint {
    @Override
    public boolean parts(Vm vm, Host host, Placed other) {
      List<String> claims = vm.rules().claims();
      return !claims.isEmpty()
          && host.name().equals(other.host.name())
          && !Collections.disjoint(claims, other.vm.rules().claims());
    }

    @Override
    public String words(Vm vm) {
      return "another guest that has " + String.join(" or ", vm.rules().claims());
    }
  }

  /** A VM that was sent to a host or a rack goes nowhere else. */
  record Targeted() implements Constraint {
    @Override
    public boolean bars(Vm vm, Host host) {
      return !vm.rules().target().contains(host);
    }

    @Override
    public String words(Vm vm) {
      return "its move to " + vm.rules().target().words();
    }
  }

  /** An {@code evacuate} outranks an earlier move back. */
  record Emptied() implements Constraint {
    @Override
    public boolean bars(Vm vm, Host host) {
      return vm.rules().emptiedHosts().contains(host.name());
    }

    @Override
    public String words(Vm vm) {
      return "an evacuate that came after its move back (repeat the move back to outrank it)";
    }
  }

  /** No two VMs of a {@code spread_group} share a host, or by either's {@code spread_by} a rack. */
  record Spread() implements Constraint {
    @Override
    public boolean parts(Vm vm, Host host, Placed other) {
      return !vm.spreadGroup().isEmpty()
          && vm.spreadGroup().equals(other.vm.spreadGroup())
          && areNear(
              host, other.host, vm.rules().spreadByRack() || other.vm.rules().spreadByRack());
    }

    @Override
    public String words(Vm vm) {
      return "spread group " + vm.spreadGroup() + (vm.rules().spreadByRack() ? ", by rack" : "");
    }
  }
}
