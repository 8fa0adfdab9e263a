package waves.released.format5;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Allowance;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.Outcome;

/** The attempts that a host has yet to settle, and their streams' allowances. */
public final class Attempts {
  private final Map<Long, Attempt> byId = new LinkedHashMap<>();
  private final SetMultimap<String, Long> byVm = MultimapBuilder.hashKeys().treeSetValues().build();
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private final Table<Long, String, Allowance> allowances = TreeBasedTable.create();
  private long lastId;

  public static boolean awaits(Attempt attempt, String host) {
    return attempt.getSource().equals(host)
        ? !attempt.getSourceSettled()
        : attempt.getDestination().equals(host) && !attempt.getDestinationSettled();
  }

  /** Whether it may yet change its VM's owner. */
  static boolean isLive(Attempt attempt) {
    return attempt.getOutcome() == Outcome.UNDECIDED || attempt.getOutcome() == Outcome.COMMITTED;
  }

  public @Nullable Attempt find(long id) {
    return byId.get(id);
  }

  /** Oldest first. */
  public Collection<Attempt> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  List<Attempt> undecided() {
    return all().stream().filter(MoveRecords::undecided).toList();
  }

  public List<Attempt> ofVm(String vm) {
    return lookUp(byVm, vm);
  }

  /** The attempts that this host has yet to settle. */
  public List<Attempt> awaiting(String host) {
    return lookUp(byHost, host);
  }

  /** Whether the VM has been committed to a host, and is not yet known to run there. */
  boolean mayRevert(String vm) {
    return ofVm(vm).stream().anyMatch(attempt -> attempt.getOutcome() == Outcome.COMMITTED);
  }

  public long lastId() {
    return lastId;
  }

  private List<Attempt> lookUp(SetMultimap<String, Long> index, String key) {
    return index.containsKey(key)
        ? index.get(key).stream().map(id -> requireNonNull(byId.get(id))).toList()
        : List.of();
  }

  void setLastId(long id) {
    lastId = id;
  }

  void put(Attempt attempt) {
    long id = attempt.getId();
    boolean open = !attempt.getSourceSettled() || !attempt.getDestinationSettled();
    lastId = Math.max(lastId, id);
    FleetIndex.list(byHost.get(attempt.getSource()), id, !attempt.getSourceSettled());
    FleetIndex.list(byHost.get(attempt.getDestination()), id, !attempt.getDestinationSettled());
    FleetIndex.list(byVm.get(attempt.getVm()), id, open);
    byId.compute(id, (_, _) -> open ? attempt : null);
    if (attempt.getSourceSettled()) {
      freeAllowances(id);
    }
  }

  void allow(Allowance lane) {
    if (lane.getBytes() > 0) {
      allowances.put(lane.getAttempt(), lane.getLink(), lane);
    } else {
      allowances.remove(lane.getAttempt(), lane.getLink());
    }
  }

  void freeAllowances(long attempt) {
    allowances.rowMap().remove(attempt);
  }

  Collection<Allowance> allAllowances() {
    return allowances.values();
  }
}
