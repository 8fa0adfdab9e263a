package waves.scheduler.view;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.PowerOff;
import waves.control.ledger.VmState;
import waves.scheduler.api.VmStatus.State;
import waves.site.Site;

/**
 * What a tally needs of every VM, in flat arrays that are kept from one status to the next. The
 * ledger replaces a VM's record when it changes, so only the records that are new have to be read.
 */
final class VmIndex {
  private List<VmState> vms = List.of();
  private final Map<String, Integer> positions = new HashMap<>();
  private final Multiset<String> residents = HashMultiset.create();
  private final Multiset<String> unknown = HashMultiset.create();
  private final Multiset<String> storeUsers = HashMultiset.create();
  private Set<String> recounted = new HashSet<>();
  private @Nullable HostRows hostRows;
  private BrokenSpreads spreads = new BrokenSpreads();
  private final BitSet held = new BitSet();
  private State[] states = {};
  private String[] hosts = {};
  private String[] halls = {};
  private long[] bytes = {};
  private long[] switchedEpochMs = {};

  synchronized VmCounts tally(List<VmState> latest, VmRows rows) {
    follow(latest);
    BitSet notable = new BitSet(vms.size());
    rows.notable().map(positions::get).filter(Objects::nonNull).forEach(notable::set);
    VmCounts tally = new VmCounts(rows);
    for (int i = 0; i < states.length; i++) {
      if (rows.silent().contains(hosts[i]) && isResident(states[i])) {
        tally.countOnSilentHost(vms.get(i));
      }
      boolean returning = states[i] == State.WAITING && !halls[i].equals(rows.fromHall());
      if (notable.get(i) || held.get(i) || returning || !isResident(states[i])) {
        tally.count(vms.get(i));
      } else if (states[i] == State.WAITING) {
        tally.countQueued(vms.get(i), bytes[i]);
      } else {
        tally.countSettled(states[i], halls[i], bytes[i], switchedEpochMs[i]);
      }
    }
    return tally;
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized HostRows.Sheet hosts(
      Site site, List<VmState> latest, List<HostFacts> facts, PowerOff rule) {
    follow(latest);
    if (hostRows == null || !hostRows.carryOver(site)) {
      hostRows = new HostRows(site);
    }
    HostRows.Sheet sheet = hostRows.update(facts, residents, unknown, recounted, rule);
    recounted = new HashSet<>();
    return sheet;
  }

  /** Each store, once for every VM that may be using it. */
  synchronized Multiset<String> storeUsers(List<VmState> latest) {
    follow(latest);
    return HashMultiset.create(storeUsers);
  }

  synchronized List<String> brokenSpreads(List<VmState> latest) {
    follow(latest);
    return spreads.list();
  }

  @SuppressWarnings("ReferenceEquality")
  private void follow(List<VmState> latest) {
    if (latest == vms) {
      return;
    }
    int size = latest.size();
    boolean resized = size != vms.size();
    if (resized) {
      states = new State[size];
      hosts = new String[size];
      halls = new String[size];
      bytes = new long[size];
      switchedEpochMs = new long[size];
      positions.clear();
      residents.clear();
      unknown.clear();
      storeUsers.clear();
      hostRows = null;
      spreads = new BrokenSpreads();
    }
    for (int i = 0; i < size; i++) {
      if (resized || !isSame(latest, vms, i)) {
        VmState vm = latest.get(i);
        if (!resized) {
          positions.remove(vms.get(i).name(), i);
          residents.remove(hosts[i], isResident(states[i]) ? 1 : 0);
          unknown.remove(hosts[i], states[i] == State.UNKNOWN ? 1 : 0);
          recounted.add(hosts[i]);
          spreads.remove(vms.get(i));
          storeUsers.remove(vms.get(i).vm().store(), mayRun(vms.get(i)) ? 1 : 0);
        }
        storeUsers.add(vm.vm().store(), mayRun(vm) ? 1 : 0);
        spreads.add(vm);
        positions.put(vm.name(), i);
        residents.add(vm.host().name(), vm.present() ? 1 : 0);
        unknown.add(vm.host().name(), vm.missing() ? 1 : 0);
        recounted.add(vm.host().name());
        states[i] = VmRows.atRest(vm);
        held.set(i, vm.heldBy() != null);
        hosts[i] = vm.host().name();
        halls[i] = vm.host().hall();
        bytes[i] = vm.vm().memoryBytes();
        switchedEpochMs[i] = vm.journey().getSwitchedEpochMs();
      }
    }
    vms = latest;
  }

  private static boolean mayRun(VmState vm) {
    return vm.present() || vm.keepsPlace();
  }

  private static boolean isResident(State state) {
    return state != State.GONE && state != State.UNKNOWN;
  }

  /** With no cast, which would fetch every record from memory. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(List<?> one, List<?> other, int index) {
    return one.get(index) == other.get(index);
  }
}
