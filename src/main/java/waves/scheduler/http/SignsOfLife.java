package waves.scheduler.http;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import waves.agent.AgentConfig;
import waves.control.Veto;
import waves.net.Address;
import waves.net.DescriptorBudget;

/**
 * Looks for proof that a host has power though its agent is silent. A kernel takes connections for
 * an agent that is frozen, and refuses them for one that is dead. A host that is off does neither.
 *
 * @param isShared the addresses whose refusals are the scheduler's own machine's, and prove nothing
 */
public record SignsOfLife(Predicate<InetAddress> isShared) {
  private static final double PATIENCE_S = 1.5;

  /** A whole hall may have been declared off, and each dial takes a file descriptor. */
  private static final Semaphore DIALS = new Semaphore(1000);

  public SignsOfLife() {
    this(InetAddress::isLoopbackAddress);
  }

  /** {@code addresses} are, by link, where the host's agent last took streams. */
  Veto againstOff(String host, Map<String, String> addresses) {
    return own(addresses).parallelStream()
        .filter(address -> answers(address, PATIENCE_S))
        .findFirst()
        .map(address ->
            new Veto(
                "%s seems to have power: %s answers, so its guests may run. Start its agent, or power it off. If a firewall or another machine answers for it, add --anyway (in the API, \"anyway\" and a new id)"
                    .formatted(host, address),
                false))
        .orElse(Veto.NONE);
  }

  /** Of the hosts with these addresses, those that answer in time. */
  public Set<String> answering(Map<String, Map<String, String>> addresses, double withinS) {
    Set<String> answered = ConcurrentHashMap.newKeySet();
    try (ExecutorService dials = Executors.newVirtualThreadPerTaskExecutor()) {
      addresses.forEach((host, byLink) -> {
        for (String address : own(byLink)) {
          dials.execute(() -> {
            if (answers(address, withinS)) {
              answered.add(host);
            }
          });
        }
      });
    }
    return answered;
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

  private boolean answers(String address, double withinS) {
    InetSocketAddress target = Address.parse(address).resolve();
    if (!isDiallable(target)) {
      return false;
    }
    DIALS.acquireUninterruptibly();
    DescriptorBudget.PROCESS.take(DescriptorBudget.Use.CLIENT);
    try (var socket = new Socket()) {
      socket.connect(target, (int) (1000 * withinS));
      return true;
    } catch (ConnectException refused) {
      return !isShared.test(target.getAddress());
    } catch (IOException silent) {
      return false;
    } finally {
      DescriptorBudget.PROCESS.give(DescriptorBudget.Use.CLIENT);
      DIALS.release();
    }
  }
}
