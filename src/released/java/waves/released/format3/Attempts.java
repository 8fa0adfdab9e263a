package waves.released.format3;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Allowance;
import waves.released.format3.proto.Attempt;

/** The attempts that a host has yet to settle, and their streams' allowances. */
final class Attempts {
  private final Map<Long, Attempt> byId = new LinkedHashMap<>();
  private final Map<String, Set<Long>> byVm = new HashMap<>();
  private final Map<String, Set<Long>> byHost = new HashMap<>();
  private final Map<Long, Map<String, Long>> allowances = new TreeMap<>();
  private long lastId;

  public static boolean awaits(Attempt attempt, String host) {
    return attempt.getSource().equals(host)
        ? !attempt.getSourceSettled()
        : attempt.getDestination().equals(host) && !attempt.getDestinationSettled();
  }

  public @Nullable Attempt find(long id) {
    return byId.get(id);
  }

  /** Oldest first. */
  public Collection<Attempt> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public List<Attempt> ofVm(String vm) {
    return lookUp(byVm.get(vm));
  }

  /** The attempts that this host has yet to settle. */
  public List<Attempt> awaiting(String host) {
    return lookUp(byHost.get(host));
  }

  public long lastId() {
    return lastId;
  }

  private List<Attempt> lookUp(@Nullable Set<Long> ids) {
    if (ids == null) {
      return List.of();
    }
    List<Attempt> found = new ArrayList<>(ids.size());
    ids.forEach(id -> found.add(byId.get(id)));
    return found;
  }

  void setLastId(long id) {
    lastId = id;
  }

  void put(Attempt attempt) {
    long id = attempt.getId();
    boolean open = !attempt.getSourceSettled() || !attempt.getDestinationSettled();
    lastId = Math.max(lastId, id);
    index(byHost, attempt.getSource(), id, !attempt.getSourceSettled());
    index(byHost, attempt.getDestination(), id, !attempt.getDestinationSettled());
    index(byVm, attempt.getVm(), id, open);
    if (attempt.getSourceSettled()) {
      freeAllowances(id);
    }
    if (open) {
      byId.put(id, attempt);
    } else {
      byId.remove(id);
    }
  }

  private static void index(Map<String, Set<Long>> index, String key, long id, boolean listed) {
    if (listed) {
      index.computeIfAbsent(key, _ -> new TreeSet<>()).add(id);
    } else {
      index.computeIfPresent(key, (_, ids) -> ids.remove(id) && ids.isEmpty() ? null : ids);
    }
  }

  void allow(Allowance allowance) {
    Map<String, Long> lanes =
        allowances.computeIfAbsent(allowance.getAttempt(), _ -> new TreeMap<>());
    if (allowance.getBytes() > 0) {
      lanes.put(allowance.getLink(), allowance.getBytes());
    } else {
      lanes.remove(allowance.getLink());
    }
  }

  void freeAllowances(long attempt) {
    allowances.remove(attempt);
  }

  List<Allowance> allAllowances() {
    List<Allowance> all = new ArrayList<>();
    allowances.forEach((attempt, lanes) ->
        lanes.forEach((link, bytes) ->
            all.add(
                Allowance.newBuilder().setAttempt(attempt).setLink(link).setBytes(bytes).build())));
    return all;
  }
}
