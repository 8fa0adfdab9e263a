package waves.scheduler.http;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import waves.agent.AgentConfig;
import waves.control.Veto;
import waves.net.Address;

/**
 * Looks for proof that a host has power though its agent is silent. A kernel takes connections for
 * an agent that is frozen, and refuses them for one that is dead. A host that is off does neither.
 *
 * @param isShared the addresses whose refusals are the scheduler's own machine's, and prove nothing
 */
record SignsOfLife(Predicate<InetAddress> isShared) {
  private static final int PATIENCE_MS = 1500;

  SignsOfLife() {
    this(InetAddress::isLoopbackAddress);
  }

  /** {@code addresses} are, by link, where the host's agent last took streams. */
  Veto againstOff(String host, Map<String, String> addresses) {
    return own(addresses).parallelStream()
        .filter(this::answers)
        .findFirst()
        .map(address ->
            new Veto(
                "%s seems to have power: %s answers, so its guests may run. Start its agent, or power it off. If a firewall or another machine answers for it, set \"anyway\". Either way, use a new id"
                    .formatted(host, address),
                false))
        .orElse(Veto.NONE);
  }

  /** One for a single link may be a relay's, so those are tried only for want of another. */
  private static Collection<String> own(Map<String, String> addresses) {
    String listening = addresses.get(AgentConfig.OTHER_LINKS);
    return listening != null && isDiallable(Address.parse(listening).resolve())
        ? List.of(listening)
        : addresses.values();
  }

  private static boolean isDiallable(InetSocketAddress address) {
    return !address.isUnresolved() && !address.getAddress().isAnyLocalAddress();
  }

  private boolean answers(String address) {
    InetSocketAddress target = Address.parse(address).resolve();
    if (!isDiallable(target)) {
      return false;
    }
    try (var socket = new Socket()) {
      socket.connect(target, PATIENCE_MS);
      return true;
    } catch (ConnectException refused) {
      return !isShared.test(target.getAddress());
    } catch (IOException silent) {
      return false;
    }
  }
}
