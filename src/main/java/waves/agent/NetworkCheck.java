package waves.agent;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.HealthChecks.Result;
import waves.agent.hypervisor.NetworkCard;

/**
 * The check after a move that needs no set-up, for one guest. A destination's QEMU broadcasts each
 * card's MAC address, whatever the guest does. If the source's bridge learns that address on its
 * uplink, the guest's VLAN reaches its new host. A card also passes if it answers a ping at an
 * address that the source's ARP table gives for its MAC, so no other machine is ever probed.
 *
 * <p>Either sign can be missing for a harmless reason: a network may filter broadcasts, and a guest
 * may reboot. So by default a guest fails only if both were available and both are gone. See
 * journal/canaries.md.
 */
final class NetworkCheck {
  /** QEMU's last announcement comes within a second of its loading the guest. */
  private static final Duration ANNOUNCED_WITHIN = Duration.ofSeconds(2);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** {@code answering} has the addresses at which the card answered a ping before the move. */
  private record Card(String mac, Bridges.@Nullable Listener listener, List<String> answering) {}

  private final List<Card> cards = new ArrayList<>();
  private final boolean demandsAnnouncement;

  /**
   * Looks at the guest while it still runs here.
   *
   * @param demandsAnnouncement the operator has said that this network carries announcements, so a
   *     missing one is a failure by itself
   */
  NetworkCheck(List<NetworkCard> plugged, boolean demandsAnnouncement) throws IOException {
    this.demandsAnnouncement = demandsAnnouncement;
    for (NetworkCard card : plugged) {
      List<String> answering = new ArrayList<>(Neighbours.OWN.addressesOf(List.of(card.mac())));
      answering.removeIf(address -> !answers(address));
      // The ping can show that an address has passed to another machine.
      answering.retainAll(Neighbours.OWN.addressesOf(List.of(card.mac())));
      // The bridges are read after the ping, whose answer they have learnt from.
      cards.add(new Card(card.mac(), Bridges.read().listenerFor(card).orElse(null), answering));
    }
  }

  boolean canFail() {
    return cards.stream().anyMatch(this::canFail);
  }

  private boolean canFail(Card card) {
    return card.listener != null && (demandsAnnouncement || !card.answering.isEmpty());
  }

  /** Waits for the guest that has left: up to {@code limit} if it can fail, and else briefly. */
  Result await(String source, Duration limit) throws IOException {
    long beganNs = System.nanoTime();
    List<Card> missing = new ArrayList<>(cards);
    while (true) {
      Bridges bridges = Bridges.read();
      missing.removeIf(card ->
          (card.listener != null && bridges.hasHeard(card.listener))
              || card.answering.stream().anyMatch(NetworkCheck::answers));
      Duration waited = Duration.ofNanos(System.nanoTime() - beganNs);
      if (missing.stream().allMatch(card -> waited.compareTo(patience(card, limit)) >= 0)) {
        return verdict(missing, bridges, source);
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
    }
  }

  private Duration patience(Card card, Duration limit) {
    if (canFail(card)) {
      return limit;
    }
    return card.listener == null && card.answering.isEmpty() ? Duration.ZERO : ANNOUNCED_WITHIN;
  }

  private Result verdict(List<Card> missing, Bridges bridges, String source) {
    for (Card card : missing) {
      // A source that has lost its own uplink hears nothing, however well the guest is.
      if (card.listener != null && canFail(card) && bridges.canHear(card.listener)) {
        return Result.failed(
            "nothing from its card %s has reached %s on %s%s, so its new host may lack its VLAN"
                .formatted(
                    card.mac,
                    card.listener.bridge(),
                    source,
                    card.answering.isEmpty()
                        ? ""
                        : " and " + card.answering.getFirst() + " no longer answers ping"));
      }
    }
    return missing.isEmpty() ? Result.PASSED : Result.UNCHECKED;
  }

  private static boolean answers(String address) {
    try {
      return new HealthProbe.Ping().answers(InetAddresses.forString(address));
    } catch (IOException noPing) {
      return false;
    }
  }
}
