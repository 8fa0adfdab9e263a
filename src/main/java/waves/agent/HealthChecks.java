package waves.agent;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.proto.Attempt;
import waves.site.BadInput;

/**
 * Checks each guest that leaves this host, before and after its move. The source does so because a
 * destination reaches a guest over its own bridge, even where nobody else can.
 */
public final class HealthChecks {
  public static final HealthChecks NONE = new HealthChecks(List.of(), Duration.ZERO);

  private static final Logger LOG = LoggerFactory.getLogger(HealthChecks.class);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private record Target(HealthProbe.OfAddress probe, InetAddress address) {
    boolean answers() {
      try {
        return probe.answers(address);
      } catch (IOException e) {
        LOG.warn("cannot probe address={} cause=\"{}\"", address.getHostAddress(), e.toString());
        return false;
      }
    }
  }

  private final List<HealthProbe> probes;
  private final Duration limit;
  private final Map<Long, List<Target>> passedBefore = new ConcurrentHashMap<>();

  /** A guest has {@code limit} to answer again after its move. */
  public HealthChecks(List<HealthProbe> probes, Duration limit) {
    this.probes = probes;
    this.limit = limit;
  }

  boolean areSet() {
    return !probes.isEmpty();
  }

  /** Refuses a ping that this user cannot send, under which no guest would ever be checked. */
  void requireUsable() {
    var ping = new HealthProbe.Ping();
    if (probes.contains(ping) && !new Target(ping, InetAddress.getLoopbackAddress()).answers()) {
      throw new BadInput("--verify ping needs a `ping` that this user can run, such as iputils'");
    }
  }

  /**
   * Notes what the guest answers while it still runs here, and returns whether it can be checked.
   *
   * @param learnt the addresses at which this host knows the guest, for one that the site gives
   *     none
   */
  boolean before(Attempt attempt, Supplier<List<String>> learnt) {
    List<String> stated = attempt.getCheck().getAddressesList();
    Supplier<List<String>> addresses = stated.isEmpty() ? learnt : () -> stated;
    List<Target> targets = targets(addresses.get());
    targets.removeAll(silent(targets));
    // A probe can show that a learnt address has passed to another machine.
    targets.retainAll(targets(addresses.get()));
    passedBefore.put(attempt.getId(), targets);
    return canCheck(attempt);
  }

  private List<Target> targets(List<String> addresses) {
    List<Target> targets = new ArrayList<>();
    for (String address : addresses) {
      for (HealthProbe probe : probes) {
        if (probe instanceof HealthProbe.OfAddress built && InetAddresses.isInetAddress(address)) {
          targets.add(new Target(built, InetAddresses.forString(address)));
        }
      }
    }
    return targets;
  }

  private boolean canCheck(Attempt attempt) {
    return !passedBefore.getOrDefault(attempt.getId(), List.of()).isEmpty()
        || probes.stream().anyMatch(HealthProbe.Program.class::isInstance);
  }

  /** A guest that has neither passed nor failed is unchecked. */
  record Result(boolean passed, String failure) {}

  /**
   * Waits for the guest that has left. One that is not known to have answered before cannot fail,
   * and passes only if each of its addresses answers now. An agent that has restarted does not know
   * what answered before, so then every probe must.
   */
  Result after(Attempt attempt) {
    String failure = failure(attempt);
    List<Target> targets = targets(attempt.getCheck().getAddressesList());
    if (!failure.isEmpty()) {
      return new Result(false, failure);
    } else if (!passedBefore.containsKey(attempt.getId())
        && probes.stream().anyMatch(HealthProbe.OfAddress.class::isInstance)) {
      return new Result(!targets.isEmpty() && silent(targets).isEmpty(), "");
    } else if (canCheck(attempt)) {
      return new Result(true, "");
    }
    long addresses = addresses(targets);
    targets.removeAll(silent(targets));
    return new Result(addresses > 0 && addresses(targets) == addresses, "");
  }

  private static long addresses(List<Target> targets) {
    return targets.stream().map(Target::address).distinct().count();
  }

  private String failure(Attempt attempt) {
    long endNs = System.nanoTime() + limit.toNanos();
    List<Target> silent = silent(passedBefore.getOrDefault(attempt.getId(), List.of()));
    while (!silent.isEmpty() && System.nanoTime() - endNs < 0) {
      Uninterruptibles.sleepUninterruptibly(BETWEEN_TRIES);
      silent = silent(silent);
    }
    if (!silent.isEmpty()) {
      Target first = silent.getFirst();
      return "%s no longer answers %s from %s"
          .formatted(first.address.getHostAddress(), first.probe, attempt.getSource());
    }
    return probes.stream()
        .map(probe ->
            probe instanceof HealthProbe.Program(HookProgram program)
                ? program.run(attempt.getVm(), attempt.getDestination())
                : "")
        .filter(failure -> !failure.isEmpty())
        .findFirst()
        .orElse("");
  }

  void forget(Attempt attempt) {
    passedBefore.remove(attempt.getId());
  }

  private static List<Target> silent(List<Target> targets) {
    return targets.stream()
        .gather(
            Gatherers.mapConcurrent(
                16, target -> Optional.of(target).filter(one -> !one.answers())))
        .flatMap(Optional::stream)
        .toList();
  }
}
