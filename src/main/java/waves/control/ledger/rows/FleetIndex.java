package waves.control.ledger.rows;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import waves.control.proto.ObservedVm.Check;
import waves.control.proto.ObservedVm.Presence;
import waves.site.Subnets;
import waves.site.Vm;

/** The ways to look VMs up other than by name. Each change of a VM costs a few steps here. */
public final class FleetIndex {
  /** By host and name, the VMs that are present, each with the size that it takes there. */
  public final Map<String, Map<String, Vm>> residents = new HashMap<>();

  /** By host, their memory. */
  public final Map<String, Long> usedBytes = new HashMap<>();

  /** By host, the VMs that are not present. */
  public final SetMultimap<String, String> absent = TreeMultimap.create();

  /** By host, the members of declared groups that last left it. */
  public final SetMultimap<String, String> leavers = TreeMultimap.create();

  /** By group, in the order of their ids. */
  public final ListMultimap<String, String> members = ArrayListMultimap.create();

  public final ListMultimap<String, String> spreadMembers = ArrayListMultimap.create();

  /** By when the wait for them ends. */
  public final TreeMultimap<Long, String> awaited = TreeMultimap.create();

  /** By {@link Subnets#of subnet} and by VLAN, the VMs whose last move was to be checked. */
  public final SetMultimap<String, String> checkedOn = TreeMultimap.create();

  public final Set<String> unchecked = new TreeSet<>();
  public final Set<String> unproved = new TreeSet<>();
  public final Set<String> missing = new TreeSet<>();
  public final Set<String> lost = new TreeSet<>();
  public final Set<String> unwell = new TreeSet<>();
  public final Set<String> withDisks = new TreeSet<>();
  public final Set<String> owingPrograms = new TreeSet<>();

  /** Those that were asked into the hall that is being emptied, and are not there. */
  public final Set<String> askedBack = new TreeSet<>();

  /** Those that any files could change, whatever rows they share with the last. */
  public final Set<String> offRow = new TreeSet<>();

  /** Those that were asked back to where a host drain took them from. */
  public final Set<String> undoing = new TreeSet<>();

  /** Those that their rows say cannot move live. */
  public final Set<String> declaredCold = new TreeSet<>();

  /** Those that are defined on their hosts, and have no process. */
  public final Set<String> shutOff = new TreeSet<>();

  /** Of their names, so that a change of that set shows without a comparison of all. */
  public long shutOffDigest;

  /** How many a return has asked for. */
  public int returning;

  public int vmsLeft;
  public int drainedOnly;
  public long bytesLeft;

  private final ToLongFunction<String> ids;

  public FleetIndex(ToLongFunction<String> ids) {
    this.ids = ids;
  }

  /** Follows one VM from a record to the next. Either is null if the ledger lacks the VM. */
  public void follow(@Nullable VmState old, @Nullable VmState next, String fromHall) {
    String name = requireNonNull(old != null ? old : next).name();
    regroup(members, name, old, next, VmState::group);
    regroup(spreadMembers, name, old, next, vm -> vm.listed().spreadGroup());
    boolean stays =
        old != null
            && next != null
            && old.observed().equals(next.observed())
            && old.listed().equals(next.listed())
            && (!next.shutOff() || old.vm().equals(next.vm()));
    if (old != null && !stays) {
      place(old, false);
    }
    if (next != null && !stays) {
      place(next, true);
    }
    vmsLeft += change(old, next, VmState::due);
    drainedOnly += change(old, next, VmState::drainsOnly);
    returning += change(old, next, vm -> vm.evacuation().hasHome());
    bytesLeft += dueBytes(next) - dueBytes(old);
    list(askedBack, name, next != null && next.unmet() && next.askedHall().equals(fromHall));
    list(undoing, name, next != null && next.hasMove());
    list(withDisks, name, next != null && next.vm().disks().mayMove());
    list(declaredCold, name, next != null && next.vm().coldMoveReason() != null);
    if (change(old, next, vm -> vm.present() && vm.shutOff()) != 0) {
      list(shutOff, name, !shutOff.contains(name));
      shutOffDigest ^= Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong();
    }
    list(offRow, name, next != null && isOffRow(next));
  }

  private static int change(
      @Nullable VmState old, @Nullable VmState next, Predicate<VmState> counts) {
    return (next != null && counts.test(next) ? 1 : 0) - (old != null && counts.test(old) ? 1 : 0);
  }

  private static long dueBytes(@Nullable VmState vm) {
    return vm != null && vm.due() ? vm.vm().memoryBytes() : 0;
  }

  private static boolean isOffRow(VmState vm) {
    return !vm.inFiles() || !(vm.seen() || vm.vm().host().equals(vm.listed().host()));
  }

  private void regroup(
      ListMultimap<String, String> groups,
      String name,
      @Nullable VmState old,
      @Nullable VmState next,
      Function<VmState, String> group) {
    String from = old == null ? "" : group.apply(old);
    String to = next == null ? "" : group.apply(next);
    if (!from.equals(to)) {
      groups.remove(from, name);
      if (!to.isEmpty()) {
        List<String> mates = groups.get(to);
        mates.add(-1 - Collections.binarySearch(mates, name, comparingLong(ids)), name);
      }
    }
  }

  /** Puts the VM in each index that its observed row calls for, or takes it out of them. */
  private void place(VmState vm, boolean in) {
    String name = vm.name();
    String host = vm.host().name();
    if (vm.present()) {
      Vm row = vm.listed().withPower(vm.vm().power()).asItMoves();
      residents
          .computeIfAbsent(host, _ -> new TreeMap<>())
          .compute(name, (_, _) -> in ? row : null);
      usedBytes.merge(host, (in ? 1 : -1) * row.roomBytes(), Long::sum);
    } else {
      list(absent.get(host), name, in);
    }
    if (!vm.group().isEmpty() && !vm.leftHost().isEmpty()) {
      list(leavers.get(vm.leftHost()), name, in);
    }
    if (vm.awaited()) {
      list(awaited.get(vm.observed().getAwaitedUntilEpochMs()), name, in);
    }
    list(missing, name, in && vm.missing());
    list(lost, name, in && vm.observed().getPresence() == Presence.LOST);
    if (vm.observed().getCheck() != Check.NO_CHECK || vm.observed().hasFailedCheck()) {
      for (String network : Subnets.of(vm.listed())) {
        list(checkedOn.get(network), name, in && vm.present());
      }
      for (String vlan : vm.observed().getVlans().getNamesList()) {
        list(checkedOn.get(vlan), name, in && vm.present());
      }
    }
    list(unchecked, name, in && vm.present() && vm.observed().getCheck() == Check.UNCHECKED);
    list(unproved, name, in && vm.present() && vm.observed().getUnproved());
    list(unwell, name, in && vm.present() && vm.observed().hasFailedCheck());
    list(owingPrograms, name, in && vm.present() && vm.observed().getProgramOwed());
  }

  public static <T> void list(Set<T> names, T name, boolean listed) {
    if (listed) {
      names.add(name);
    } else {
      names.remove(name);
    }
  }
}
