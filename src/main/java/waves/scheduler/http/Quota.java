package waves.scheduler.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.javalin.http.HttpStatus;

/**
 * A limit on what clients can hold for as long as they like, such as the room for an answer that is
 * read slowly. Past it a request is refused at once. Half as much again is reserved for clients
 * that hold nothing, so that one client cannot shut the others out.
 */
final class Quota {
  private static final class Pool {
    final int size;
    int taken;

    Pool(int size) {
      this.size = size;
    }

    /** What is larger than the pool may have it alone. */
    boolean hasRoomFor(int amount) {
      return taken == 0 || amount <= size - taken;
    }
  }

  private final Pool common;
  private final Pool reserve;
  private final Multiset<String> holders = HashMultiset.create();
  private final String refusal;

  Quota(int limit, String what) {
    common = new Pool(limit);
    reserve = new Pool(Math.ceilDiv(limit, 2));
    refusal = "This scheduler takes " + limit + " " + what + " at once. Try again in a moment.";
  }

  synchronized Share take(String client, int amount) {
    Pool pool = common.hasRoomFor(amount) || holders.contains(client) ? common : reserve;
    if (!pool.hasRoomFor(amount)) {
      throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, refusal);
    }
    pool.taken += amount;
    holders.add(client);
    return new Share(() -> giveBack(client, pool, amount));
  }

  private synchronized void giveBack(String client, Pool pool, int amount) {
    holders.remove(client);
    pool.taken -= amount;
  }
}
