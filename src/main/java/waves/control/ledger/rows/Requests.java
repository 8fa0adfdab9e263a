package waves.control.ledger.rows;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.PatchCodec;
import waves.control.ledger.tables.RowChange;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Request;
import waves.control.proto.RequestedVm;
import waves.control.proto.TableName;

/** The table of all requests, keyed by id, with two indexes over it. */
public final class Requests {
  private final RowTable<Long, Request> byId;
  private final Cell<Long> lastId;
  private final EvacuationScopes scopes;
  private final NamedRequests named;

  /** Each request's id, once for every membership that names it. */
  @NotLogged(INDEX)
  private final Multiset<Long> members = HashMultiset.create();

  @NotLogged(LOCAL)
  private final Set<Long> perhapsUnused = new TreeSet<>();

  public Requests(Tables tables) {
    var patches = new PatchCodec<>(Request.getDefaultInstance());
    byId = tables.logged(TableName.REQUESTS, new TreeMap<>(), RowCodec.LONG, patches);
    lastId = tables.loggedCell(TableName.LAST_REQUEST_ID, 0L, RowCodec.LONG);
    scopes = new EvacuationScopes(tables, this);
    named = new NamedRequests(tables, this, scopes);
    byId.indexedBy((old, next) -> {
      scopes.follow(old, next);
      named.follow(old, next);
    });
  }

  public EvacuationScopes scopes() {
    return scopes;
  }

  public NamedRequests named() {
    return named;
  }

  /** With id 0, a request that asks for nothing. */
  public Request get(long id) {
    return id == 0 ? Request.getDefaultInstance() : byId.get(id);
  }

  /** Oldest first. */
  public Collection<Request> all() {
    return byId.values();
  }

  public long lastId() {
    return lastId.get();
  }

  /** What the entry at hand has changed. */
  public List<RowChange<Long, Request>> changes() {
    return byId.changes();
  }

  /** Stores a new request under the next id. */
  public Request open(Request.Builder asked) {
    Request opened = asked.setId(lastId() + 1).build();
    put(opened);
    return opened;
  }

  public void restore(List<Request> requests, long lastGiven) {
    requests.forEach(this::put);
    lastId.set(lastGiven);
  }

  void put(Request next) {
    byId.put(next.getId(), next);
    if (next.getId() > lastId()) {
      lastId.set(next.getId());
    }
    perhapsUnused.add(next.getId());
  }

  void remove(long id) {
    byId.remove(id);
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

  /** Returns what gives another ledger's requests the counts of members that these have now. */
  public Runnable copyMembersFor(Requests other) {
    Multiset<Long> counts = HashMultiset.create(members);
    return () -> {
      other.members.clear();
      other.members.addAll(counts);
    };
  }

  public int memberCount(long id) {
    return members.count(id);
  }

  public boolean hasMembers(long id) {
    return members.contains(id);
  }

  /**
   * The open requests with a name that have no hosts left, and have just lost their last member.
   */
  public List<Request> finished() {
    return perhapsUnused.stream()
        .filter(id -> named.has(id) && !members.contains(id))
        .map(this::get)
        .filter(request -> !NamedRequests.hasHostsLeft(request) && request.getEndedEpochMs() == 0)
        .toList();
  }

  /** Forgets the requests that have no name, no hosts to empty and no member left. */
  public void dropUnused() {
    for (long id : perhapsUnused) {
      if (byId.find(id) instanceof Request request
          && request.getName().isEmpty()
          && !request.hasSubject()
          && !members.contains(id)) {
        remove(id);
      }
    }
    forgetUnused();
  }

  /** After changes that no rule has made here, and that need no {@link #dropUnused}. */
  public void forgetUnused() {
    perhapsUnused.clear();
  }
}
