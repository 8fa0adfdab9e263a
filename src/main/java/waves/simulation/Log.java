package waves.simulation;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import waves.control.Tuning;
import waves.control.proto.Entry;

/**
 * What Raft guarantees, and no more. Entries commit while their leader has a majority. When it has
 * none, another is elected, and any prefix of the old leader's open entries may commit. The old
 * leader goes on believing that it leads for a while, and followers apply late.
 */
final class Log {
  record Logged(long term, Entry entry) {}

  private record Open(Entry entry, double dueS) {}

  /** The longest that a leader without a majority takes to notice, if it runs. */
  private static final double MOST_STEP_DOWN_S = 4;

  final List<SimulatedScheduler> replicas = new ArrayList<>();

  /** What a commit takes on average. */
  double commitS = Delays.COMMIT_S;

  /** What each sync takes besides. Entries that arrive during one share the next. */
  double syncS;

  /** The generations of the disks. A night that is never restored needs none. */
  Map<String, Long> disks = Map.of();

  private final Scene scene;
  private final Network network;
  private final List<Logged> committed = new ArrayList<>();
  private final Queue<Open> open = new ArrayDeque<>();
  private final Alarm commitAlarm;
  private @Nullable SimulatedScheduler leader;
  private long term;
  private boolean electing;
  private boolean followersDue;
  private double lastSyncBeginsS = Double.NEGATIVE_INFINITY;

  Log(Halls halls, Tuning tuning, int size) {
    scene = halls.scene;
    network = halls.network;
    commitAlarm = new Alarm(scene.agenda, this::commit);

    for (int i = 0; i < size; i++) {
      String hall = scene.world.hallOfScheduler(i);
      replicas.add(new SimulatedScheduler(halls, this, tuning, "scheduler-" + i, hall));
    }
  }

  /** The replica that was elected last, if it still believes that it leads. */
  @Nullable SimulatedScheduler leader() {
    return leader != null && leader.leadsIn == term ? leader : null;
  }

  Logged entry(int index) {
    return committed.get(index);
  }

  int size() {
    return committed.size();
  }

  /** Puts every disk back to a backup of this many entries. Every process must be dead. */
  void restore(int entries) {
    disks = Map.copyOf(Maps.transformValues(disks, generation -> generation + 1));
    open.clear();
    committed.subList(entries, committed.size()).clear();
    replicas.forEach(replica -> replica.rewind(Math.min(replica.applied, entries)));
  }

  void submit(SimulatedScheduler from, long inTerm, Entry entry) {
    if (from.equals(leader()) && inTerm == term) {
      double takesS =
          commitS * scene.random.nextDouble(0.6, 1.4)
              + (hasMajorityNearby(from) ? 0 : network.roundTripS);
      open.add(new Open(entry, syncedAtS() + takesS));
      commitAlarm.set(open.element().dueS());
    }
  }

  private double syncedAtS() {
    if (scene.nowS() >= lastSyncBeginsS) {
      lastSyncBeginsS = Math.max(scene.nowS(), lastSyncBeginsS + syncS);
    }
    return lastSyncBeginsS + syncS;
  }

  /** Follows a change to a replica or to the network. */
  void review() {
    for (SimulatedScheduler replica : replicas) {
      if (replica.recovering && replicas.stream().allMatch(other -> hears(replica, other))) {
        replica.recovering = false;
      }
      if (replica.leadsIn != 0 && !commits(replica)) {
        stepDownSoon(replica);
      }
    }
    if (leader != null && commits(leader)) {
      commitAlarm.set(scene.nowS() + Delays.COMMIT_S);
      feedFollowers();
    } else if (!electing) {
      electing = true;
      scene.agenda.after(
          scene.random.nextDouble(Delays.LEAST_ELECTION_S, Delays.MOST_ELECTION_S), this::elect);
    }
  }

  private void commit() {
    SimulatedScheduler current = leader;
    if (current == null || !commits(current)) {
      return;
    }
    boolean news = false;
    while (!open.isEmpty() && open.element().dueS() <= scene.nowS()) {
      Entry entry = open.remove().entry();
      committed.add(new Logged(term, entry));
      news |= !entry.hasProof();
    }
    current.applyUpTo(committed.size());
    if (!open.isEmpty()) {
      commitAlarm.set(open.element().dueS());
    }
    // A follower does nothing for a proof that anyone could see, so it may wait for the next entry.
    if (news) {
      feedFollowers();
    }
  }

  private void feedFollowers() {
    if (followersDue) {
      return;
    }
    followersDue = true;
    scene.agenda.after(
        scene.random.nextDouble(Delays.FOLLOWER_LAG_S) + network.roundTripS / 2,
        () -> {
          followersDue = false;
          SimulatedScheduler current = leader();
          for (SimulatedScheduler follower : replicas) {
            if (current != null && !follower.equals(current) && hears(follower, current)) {
              follower.stepDown();
              follower.follow(current, committed.size());
            }
          }
        });
  }

  private void elect() {
    electing = false;
    List<SimulatedScheduler> candidates = replicas.stream().filter(this::hasMajority).toList();
    if ((leader != null && commits(leader)) || candidates.isEmpty()) {
      return;
    }
    for (int kept = scene.random.nextInt(open.size() + 1); kept > 0; kept--) {
      committed.add(new Logged(term, open.remove().entry()));
    }
    open.clear();
    term++;
    SimulatedScheduler winner = scene.any(candidates);
    leader = winner;
    winner.stepDown();
    winner.applyUpTo(committed.size());
    winner.lead(term);
    review();
  }

  private void stepDownSoon(SimulatedScheduler replica) {
    long ledIn = replica.leadsIn;
    replica.node.after(
        scene.random.nextDouble(Delays.LEAST_ELECTION_S, MOST_STEP_DOWN_S),
        () ->
            // One that was frozen first deals with all that has piled up.
            replica.node.after(
                Delays.FOLLOWER_LAG_S,
                () -> {
                  if (replica.leadsIn == ledIn && !commits(replica)) {
                    replica.stepDown();
                    review();
                  }
                }));
  }

  private boolean commits(SimulatedScheduler replica) {
    return replica.equals(leader()) && hasMajority(replica);
  }

  private boolean hasMajority(SimulatedScheduler replica) {
    int votes = 0;
    for (SimulatedScheduler voter : replicas) {
      votes += !voter.recovering && hears(replica, voter) ? 1 : 0;
    }
    return !replica.recovering && votes > replicas.size() / 2;
  }

  private boolean hasMajorityNearby(SimulatedScheduler replica) {
    int votes = 0;
    for (SimulatedScheduler voter : replicas) {
      votes += voter.node.hall.equals(replica.node.hall) && hears(replica, voter) ? 1 : 0;
    }
    return votes > replicas.size() / 2;
  }

  private boolean hears(SimulatedScheduler one, SimulatedScheduler other) {
    return one.equals(other) ? one.node.running() : network.joins(one.node, other.node);
  }
}
