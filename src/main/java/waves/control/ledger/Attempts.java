package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowChange;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Allowance;
import waves.control.proto.Allowances;
import waves.control.proto.Attempt;
import waves.control.proto.Outcome;
import waves.control.proto.TableName;

/** The attempts that a host has yet to settle, and their streams' allowances. */
public final class Attempts {
  private final RowTable<Long, Attempt> byId;
  private final Cell<Long> lastId;

  /** By attempt, one for each link, in the order of the links' names. */
  private final RowTable<Long, Allowances> allowances;

  @NotLogged(INDEX)
  private final SetMultimap<String, Long> byVm = MultimapBuilder.hashKeys().treeSetValues().build();

  @NotLogged(INDEX)
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();

  Attempts(Tables tables) {
    byId =
        tables.logged(
            TableName.ATTEMPTS, new TreeMap<>(), RowCodec.LONG, RowCodec.of(Attempt.parser()));
    lastId = tables.loggedCell(TableName.LAST_ATTEMPT_ID, 0L, RowCodec.LONG);
    allowances =
        tables.logged(
            TableName.ALLOWANCES, new TreeMap<>(), RowCodec.LONG, RowCodec.of(Allowances.parser()));
    byId.indexedBy(this::follow);
  }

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
    return byId.find(id);
  }

  /** Oldest first. */
  public Collection<Attempt> all() {
    return byId.values();
  }

  List<Attempt> undecided() {
    return all().stream().filter(AttemptEntries::undecided).toList();
  }

  public List<Attempt> ofVm(String vm) {
    return lookUp(byVm, vm);
  }

  /** The attempts that this host has yet to settle. */
  public List<Attempt> awaiting(String host) {
    return lookUp(byHost, host);
  }

  public int countAwaiting(String host) {
    return byHost.get(host).size();
  }

  /** Whether the VM has been committed to a host, and is not yet known to run there. */
  boolean mayRevert(String vm) {
    return ofVm(vm).stream().anyMatch(attempt -> attempt.getOutcome() == Outcome.COMMITTED);
  }

  public long lastId() {
    return lastId.get();
  }

  /** By link. */
  public Map<String, Long> allowances(long attempt) {
    return Maps.transformValues(lanes(attempt), Allowance::getBytes);
  }

  private Map<String, Allowance> lanes(long attempt) {
    Map<String, Allowance> byLink = new TreeMap<>();
    if (allowances.find(attempt) instanceof Allowances row) {
      row.getLanesList().forEach(lane -> byLink.put(lane.getLink(), lane));
    }
    return byLink;
  }

  private List<Attempt> lookUp(SetMultimap<String, Long> index, String key) {
    return index.containsKey(key) ? index.get(key).stream().map(byId::get).toList() : List.of();
  }

  void setLastId(long id) {
    lastId.set(id);
  }

  /** Whether an attempt that has had the first outcome can have the second, in the same era. */
  public static boolean leadsTo(Outcome earlier, Outcome later) {
    return earlier == later
        || earlier == Outcome.UNDECIDED
        || (earlier == Outcome.COMMITTED && (later == Outcome.LANDED || later == Outcome.REVERTED));
  }

  /** An attempt that both its hosts have settled leaves the table. */
  void put(Attempt attempt) {
    long id = attempt.getId();
    if (id > lastId()) {
      lastId.set(id);
    }
    byId.put(id, attempt.getSourceSettled() && attempt.getDestinationSettled() ? null : attempt);
    if (attempt.getSourceSettled()) {
      freeAllowances(id);
    }
  }

  private void follow(@Nullable Attempt old, @Nullable Attempt next) {
    Attempt attempt = requireNonNull(next != null ? next : old);
    long id = attempt.getId();
    FleetIndex.list(byVm.get(attempt.getVm()), id, next != null);
    FleetIndex.list(byHost.get(attempt.getSource()), id, next != null && !next.getSourceSettled());
    FleetIndex.list(
        byHost.get(attempt.getDestination()), id, next != null && !next.getDestinationSettled());
  }

  /** These attempts as they are now. One that the entry at hand has deleted is given as settled. */
  List<Attempt> latest(List<Long> ids) {
    Map<Long, Attempt> deleted = new HashMap<>();
    for (RowChange<Long, Attempt> change : byId.changes()) {
      if (change.next() == null) {
        deleted.put(change.key(), settled(requireNonNull(change.old())));
      }
    }
    return ids.stream()
        .map(id -> byId.has(id) ? byId.get(id) : deleted.get(id))
        .filter(Objects::nonNull)
        .toList();
  }

  static Attempt settled(Attempt attempt) {
    return attempt.toBuilder().setSourceSettled(true).setDestinationSettled(true).build();
  }

  void allow(Allowance lane) {
    Map<String, Allowance> lanes = lanes(lane.getAttempt());
    lanes.compute(lane.getLink(), (_, _) -> lane.getBytes() > 0 ? lane : null);
    allowances.put(
        lane.getAttempt(),
        lanes.isEmpty() ? null : Allowances.newBuilder().addAllLanes(lanes.values()).build());
  }

  void freeAllowances(long attempt) {
    allowances.remove(attempt);
  }

  List<Allowance> allAllowances() {
    return allowances.values().stream().flatMap(row -> row.getLanesList().stream()).toList();
  }
}
