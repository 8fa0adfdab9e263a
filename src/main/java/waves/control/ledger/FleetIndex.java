package waves.control.ledger;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import waves.site.Vm;

/** The ways to look VMs up other than by name. Each change of a VM costs a few steps here. */
final class FleetIndex {
  /** By host and name, the declared rows of the VMs that are present. */
  final Map<String, Map<String, Vm>> residents = new HashMap<>();

  /** By host, the VMs that are not. */
  final SetMultimap<String, String> absent = TreeMultimap.create();

  /** By host, the members of declared groups that last left it. */
  final SetMultimap<String, String> leavers = TreeMultimap.create();

  /** By group, in the order of their ids. */
  final ListMultimap<String, String> members = ArrayListMultimap.create();

  final ListMultimap<String, String> spreadMembers = ArrayListMultimap.create();

  /** By when the wait for them ends. */
  final TreeMultimap<Long, String> awaited = TreeMultimap.create();

  final Set<String> missing = new TreeSet<>();
  final Set<String> owingPrograms = new TreeSet<>();

  /** Those that were asked into the hall that is being emptied, and are not there. */
  final Set<String> askedBack = new TreeSet<>();

  /** Those that any files could change, whatever rows they share with the last. */
  final Set<String> offRow = new TreeSet<>();

  int vmsLeft;
  long bytesLeft;

  private final ToLongFunction<String> ids;

  FleetIndex(ToLongFunction<String> ids) {
    this.ids = ids;
  }

  /** Follows one VM from a record to the next. Either is null if the ledger lacks the VM. */
  void follow(@Nullable Tracked old, @Nullable Tracked next, String fromHall) {
    String name = requireNonNull(old != null ? old : next).name();
    regroup(name, old, next);
    if (old != null) {
      count(old, -1);
    }
    if (next != null) {
      count(next, 1);
    }
    if (old == null
        || next == null
        || !old.observed().equals(next.observed())
        || !old.listed().equals(next.listed())) {
      Optional.ofNullable(old).ifPresent(this::unplace);
      Optional.ofNullable(next).ifPresent(this::place);
    }
    list(askedBack, name, next != null && next.unmet() && next.askedHall().equals(fromHall));
    list(offRow, name, next != null && isOffRow(next));
  }

  private static boolean isOffRow(Tracked vm) {
    return !vm.inFiles() || (!vm.seen() && !vm.host().name().equals(vm.listed().host()));
  }

  private void count(Tracked vm, int sign) {
    if (vm.due()) {
      vmsLeft += sign;
      bytesLeft += sign * vm.vm().memoryBytes();
    }
  }

  private void regroup(String name, @Nullable Tracked old, @Nullable Tracked next) {
    String from = old == null ? "" : old.group();
    String to = next == null ? "" : next.group();
    if (!from.equals(to)) {
      members.remove(from, name);
      if (!to.isEmpty()) {
        List<String> mates = members.get(to);
        mates.add(-1 - Collections.binarySearch(mates, name, comparingLong(ids)), name);
      }
    }
    from = old == null ? "" : old.listed().spreadGroup();
    to = next == null ? "" : next.listed().spreadGroup();
    if (!from.equals(to)) {
      spreadMembers.remove(from, name);
      if (!to.isEmpty()) {
        spreadMembers.put(to, name);
      }
    }
  }

  private void place(Tracked vm) {
    String name = vm.name();
    if (vm.present()) {
      residents.computeIfAbsent(vm.host().name(), _ -> new TreeMap<>()).put(name, vm.listed());
    } else {
      absent.put(vm.host().name(), name);
    }
    if (!vm.group().isEmpty() && !vm.leftHost().isEmpty()) {
      leavers.put(vm.leftHost(), name);
    }
    if (vm.awaited()) {
      awaited.put(vm.observed().getAwaitedUntilEpochMs(), name);
    }
    list(missing, name, vm.missing());
    list(owingPrograms, name, vm.present() && vm.observed().getProgramOwed());
  }

  private void unplace(Tracked vm) {
    String name = vm.name();
    if (vm.present()) {
      requireNonNull(residents.get(vm.host().name())).remove(name);
    } else {
      absent.remove(vm.host().name(), name);
    }
    leavers.remove(vm.leftHost(), name);
    awaited.remove(vm.observed().getAwaitedUntilEpochMs(), name);
    missing.remove(name);
    owingPrograms.remove(name);
  }

  private static void list(Set<String> names, String name, boolean listed) {
    if (listed) {
      names.add(name);
    } else {
      names.remove(name);
    }
  }
}
