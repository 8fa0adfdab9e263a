package waves.control.ledger;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.site.Constraint;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Shell;
import waves.site.Target;
import waves.site.Units;
import waves.site.Vm;

/** Finds the target that a {@code move --to} names, and checks that it can take the VMs. */
record MoveTargets(Ledger ledger, Fleet fleet) {
  private static final int MOST_REASONS = 3;

  MoveTargets(Ledger ledger) {
    this(ledger, ledger.fleet());
  }

  /** The one host, rack or hall that has this name. */
  static Target named(String name, List<Host> hosts) throws Refusal {
    Map<Target, String> meanings = new LinkedHashMap<>();
    for (Host host : hosts) {
      if (isSpelt(name, "host:", host.name())) {
        meanings.put(Target.of(host), "host:" + host.name());
      }
      if (isSpelt(name, "rack:", host.rack())
          || (name.contains("/") && isSpelt(name, "rack:", host.rackKey()))) {
        meanings.put(Target.rackOf(host), "rack:" + host.rackKey());
      }
      if (isSpelt(name, "hall:", host.hall())) {
        meanings.put(Target.hall(host.hall()), "hall:" + host.hall());
      }
    }
    if (meanings.isEmpty()) {
      throw new Refusal(
          "the inventory has no host, rack or hall named \"%s\"; `waves hosts` lists them"
              .formatted(name));
    } else if (meanings.size() > 1) {
      throw new Refusal(
          "\"%s\" names several places; repeat the command with %s"
              .formatted(
                  name,
                  meanings.values().stream()
                      .map(one -> "`" + Shell.option("--to", one) + "`")
                      .collect(joining(" or "))));
    }
    return meanings.keySet().iterator().next();
  }

  private static boolean isSpelt(String given, String prefix, String name) {
    return given.endsWith(name) && (given.length() == name.length() || given.equals(prefix + name));
  }

  /**
   * Refuses a VM that no host of its target can take, and names the rule. VMs that are sent to one
   * host must fit there together. How they share a rack or a hall is left to the planner.
   */
  void requireRoom(Map<String, Target> targets) throws Refusal {
    ListMultimap<String, Vm> sent = ArrayListMultimap.create();
    for (VmState vm : fleet.get(fleet.index().undoing)) {
      // Room is kept for those that were sent earlier. An attempt holds its own.
      String host = vm.move().target().host();
      if (!host.isEmpty()
          && vm.undoing()
          && !targets.containsKey(vm.name())
          && ledger.attempts().ofVm(vm.name()).stream()
              .noneMatch(one -> one.getDestination().equals(host))) {
        sent.put(host, vm.vm());
      }
    }
    for (var entry : targets.entrySet()) {
      VmState vm = fleet.get(entry.getKey());
      Target target = entry.getValue();
      if (vm.present()) {
        requireHost(vm, target, targets, sent.get(target.host()));
        if (!target.host().isEmpty()) {
          sent.put(target.host(), vm.vm());
        }
      }
    }
  }

  private void requireHost(VmState vm, Target target, Map<String, Target> all, List<Vm> ahead)
      throws Refusal {
    if (fleet.site().paths(vm.host().hall(), target.hall()).isEmpty()) {
      throw new Refusal(
          "no path leads from hall \"%s\" of VM \"%s\" to hall \"%s\"; add one to site.yaml, and run `waves survey`"
              .formatted(vm.host().hall(), vm.name(), target.hall()));
    }
    List<String> reasons = new ArrayList<>();
    for (Host host :
        Iterables.filter(
            fleet.files().hostsOf(target.hall()),
            one -> target.contains(one) || one.name().equals(target.butHost()))) {
      if (!(objection(vm, host, all, ahead) instanceof String reason)) {
        return;
      }
      reasons.add("host \"%s\" %s".formatted(host.name(), reason));
    }
    int more = reasons.size() - MOST_REASONS;
    throw new Refusal(
        "VM \"%s\" cannot move to %s: %s%s"
            .formatted(
                vm.name(),
                target.words(),
                String.join("; and ", Iterables.limit(reasons, MOST_REASONS)),
                more > 0 ? "; and %,d more hosts cannot take it either".formatted(more) : ""));
  }

  /** Why the host cannot take the VM, or null. It goes on from the host's name. */
  @Nullable String objection(VmState tracked, Host host, Map<String, Target> all, List<Vm> ahead) {
    String name = host.name();
    if (ledger.agent(name).getOff()) {
      return "was declared off; start its agent first";
    } else if (ledger.agent(name).getIncarnation() == 0) {
      return "has no agent; add it with `waves invite`";
    } else if (ledger.controls().cordoned().contains(name)) {
      return "is cordoned; run `%s`".formatted(Shell.command("waves cordon --undo", name));
    } else if (fleet.hostDrains().out().contains(name)) {
      return "is out for a drain; see `waves drains`, and give it back first";
    } else if (fleet.scopes().isEvacuating(host)) {
      return "is being evacuated; run `waves drain --end evacuation` first";
    } else if (fleet.scopes().closes(host)) {
      return "was evacuated, and may have lost its power; if it is to take guests again, run `%s`"
          .formatted(Shell.command("waves cordon --undo", name));
    }
    // The rules of an earlier request, which this one replaces, do not count.
    Vm vm =
        tracked
            .vm()
            .withRules(tracked.vm().rules().withTarget(Target.ANY).withEmptiedHosts(List.of()));
    VmState asked = tracked.heading(vm, null, null, false);
    Constraint rule =
        Admissions.broken(
            ledger,
            asked,
            host,
            mate ->
                all.get(mate.name()) instanceof Target own
                    ? List.of(own.host())
                    : mate.present() || mate.keepsPlace() || mate.keepsDistance()
                        ? List.of(mate.host().name())
                        : List.of());
    Limits limits = fleet.site().limits();
    if (rule != null) {
      return "is ruled out by %s; choose another target, or change that rule in vms.csv and run `waves survey`"
          .formatted(rule.words(vm));
    } else if (Math.min(vm.vcpus(), tracked.host().mostVcpus()) > host.mostVcpus()) {
      return "has %.0f cores, and the VM has %.0f vCPUs; choose a larger host"
          .formatted(host.mostVcpus(), Math.ceil(vm.vcpus()));
    } else if (!Admissions.hasRoom(ledger, asked, host.beside(ahead, limits))) {
      Host free =
          ledger
              .usable(host)
              .beside(List.copyOf(fleet.listedOn(name)), limits)
              .beside(ahead, limits);
      return "has no room for its %s and %.0f vCPUs%s, with at most %s and %.0f vCPUs free%s; move other VMs off it, or choose another target from `waves hosts`"
          .formatted(
              Units.size(vm.roomBytes()),
              Math.ceil(vm.vcpus()),
              vm.rules().dedicated().isEmpty()
                  ? ""
                  : " and its dedicated " + vm.rules().dedicated(),
              Units.size(free.memoryBytes() - free.memoryBytes() % 1024),
              Math.floor(free.cores() * limits.vcpusPerCore()),
              ahead.isEmpty() ? "" : " beside the other VMs that are to move there");
    } else if (!SeedRoom.hasSpace(ledger, asked, host)) {
      return "has no space for its %s of local disks; see `waves disks`"
          .formatted(Units.size(vm.disks().localBytes()));
    }
    return null;
  }
}
