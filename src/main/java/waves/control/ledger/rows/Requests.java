package waves.control.ledger.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.control.proto.Request;
import waves.control.proto.RequestedVm;

/**
 * The table of all requests, keyed by id. Every change of a row goes through {@link #put} or {@link
 * #remove}, which keep the two indexes over it current.
 */
public final class Requests {
  private final SortedMap<Long, Request> byId = new TreeMap<>();
  private final EvacuationScopes scopes = new EvacuationScopes(this);
  private final HostDrains named = new HostDrains(this, scopes);

  /** Each request's id, once for every membership that names it. */
  private final Multiset<Long> members = HashMultiset.create();

  private final Set<Long> perhapsUnused = new TreeSet<>();
  private long lastId;

  public EvacuationScopes scopes() {
    return scopes;
  }

  public HostDrains named() {
    return named;
  }

  /** With id 0, a request that asks for nothing. */
  public Request get(long id) {
    return id == 0 ? Request.getDefaultInstance() : requireNonNull(byId.get(id));
  }

  /** Oldest first. */
  public Collection<Request> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public long lastId() {
    return lastId;
  }

  /** Stores a new request under the next id. */
  public Request open(Request.Builder asked) {
    Request opened = asked.setId(lastId + 1).build();
    put(opened);
    return opened;
  }

  public void restore(List<Request> requests, long lastGiven) {
    requests.forEach(this::put);
    lastId = lastGiven;
  }

  void put(Request next) {
    Request old = byId.put(next.getId(), next);
    lastId = Math.max(lastId, next.getId());
    perhapsUnused.add(next.getId());
    scopes.follow(old, next);
    named.follow(old, next);
  }

  void remove(long id) {
    Request old = byId.remove(id);
    scopes.follow(old, null);
    named.follow(old, null);
  }

  /** Counts the memberships that a VM gains and loses between two of its rows. */
  public void followMembers(RequestedVm old, RequestedVm next) {
    followMember(old.getEvacuation().getRequest(), next.getEvacuation().getRequest());
    followMember(
        old.getEvacuation().getOverruledRequest(), next.getEvacuation().getOverruledRequest());
    followMember(old.getMove().getRequest(), next.getMove().getRequest());
  }

  private void followMember(long from, long to) {
    if (from != to && to != 0) {
      members.add(to);
    }
    if (from != to && members.remove(from, 1) == 1) {
      perhapsUnused.add(from);
    }
  }

  public boolean hasMembers(long id) {
    return members.contains(id);
  }

  /** The open requests with a name that have no hosts, and have just lost their last member. */
  public List<Request> finished() {
    return perhapsUnused.stream()
        .filter(id -> named.has(id) && !members.contains(id))
        .map(this::get)
        .filter(request -> !request.hasSubject() && request.getEndedEpochMs() == 0)
        .toList();
  }

  /** Forgets the requests that have no name, no hosts to empty and no member left. */
  public void dropUnused() {
    for (long id : perhapsUnused) {
      if (byId.get(id) instanceof Request request
          && request.getName().isEmpty()
          && !request.hasSubject()
          && !members.contains(id)) {
        remove(id);
      }
    }
    perhapsUnused.clear();
  }
}
