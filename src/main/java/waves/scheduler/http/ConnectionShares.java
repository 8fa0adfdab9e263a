package waves.scheduler.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.net.DescriptorBudget;
import waves.net.DescriptorBudget.Use;

/**
 * Shares the API's connections out. Whoever asks for one more gets it only while enough would be
 * left in proportion to what it holds, so the last places go to those that have few. An address is
 * known before the handshake, and a client only at its first request.
 *
 * @param <C> a connection
 */
final class ConnectionShares<C> {
  /** An address alone gets three quarters of the places, and a client alone gets half. */
  private static final int HELD_BY_ADDRESS_PER_FREE = 3;

  private final int places;
  private final DescriptorBudget descriptors;
  private final Map<C, String> addressOf = new HashMap<>();
  private final Map<C, String> clientOf = new HashMap<>();
  private final Set<C> aside = new HashSet<>();
  private final Multiset<String> addresses = HashMultiset.create();
  private final Multiset<String> clients = HashMultiset.create();

  ConnectionShares(int places, DescriptorBudget descriptors) {
    this.places = places;
    this.descriptors = descriptors;
  }

  /** Whether a new connection may stay open. If so, it counts until it is {@link #closed}. */
  synchronized boolean admit(C connection, String address) {
    if (addresses.count(address) >= HELD_BY_ADDRESS_PER_FREE * free()
        || !descriptors.tryTake(Use.CLIENT)) {
      return false;
    }
    addressOf.put(connection, address);
    addresses.add(address);
    return true;
  }

  /** Whether the client may keep this connection, on which it has sent a request. */
  synchronized boolean claim(C connection, String client) {
    if (clientOf.containsKey(connection) || !addressOf.containsKey(connection)) {
      return true;
    } else if (clients.count(client) > free()) {
      return false;
    }
    clientOf.put(connection, client);
    clients.add(client);
    return true;
  }

  /**
   * Whether a refused connection may stay open for a moment. It then holds no place, but only a
   * descriptor that no place could need.
   */
  synchronized boolean setAside(C connection) {
    closed(connection);
    return descriptors.free(Use.CLIENT) > places - addressOf.size()
        && descriptors.tryTake(Use.CLIENT)
        && aside.add(connection);
  }

  synchronized void closed(C connection) {
    if (aside.remove(connection)) {
      descriptors.give(Use.CLIENT);
    }
    if (addressOf.remove(connection) instanceof String address) {
      addresses.remove(address);
      descriptors.give(Use.CLIENT);
    }
    if (clientOf.remove(connection) instanceof String client) {
      clients.remove(client);
    }
  }

  synchronized List<C> all() {
    return List.copyOf(Sets.union(addressOf.keySet(), aside));
  }

  private long free() {
    return Math.min(places - addressOf.size(), descriptors.free(Use.CLIENT));
  }
}
