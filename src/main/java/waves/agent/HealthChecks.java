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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.NetworkCard;
import waves.control.proto.Attempt;
import waves.site.BadInput;

/**
 * Checks each guest that leaves this host, before and after its move. The source does so because a
 * destination reaches a guest over its own bridge, even where nobody else can. Every guest with a
 * network card gets a {@link NetworkCheck}, and {@code --verify} adds the operator's probes.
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
  private final Map<Long, NetworkCheck> networkChecks = new ConcurrentHashMap<>();

  /** The attempts whose guest has no card that a move could cut off. */
  private final Set<Long> unplugged = ConcurrentHashMap.newKeySet();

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
   * Notes how the guest's cards can be seen from here before it moves, and returns whether that
   * check could find it cut off.
   */
  boolean watch(Attempt attempt, List<NetworkCard> cards) throws IOException {
    recall(attempt, cards);
    if (cards.isEmpty()) {
      return false;
    }
    var check = new NetworkCheck(cards, probes.contains(new HealthProbe.Announcement()));
    networkChecks.put(attempt.getId(), check);
    return check.canFail();
  }

  /** All that a restarted agent can still learn from its stopped copy: whether it has a network. */
  void recall(Attempt attempt, List<NetworkCard> cards) {
    if (cards.isEmpty()) {
      unplugged.add(attempt.getId());
    }
  }

  boolean knows(Attempt attempt) {
    return unplugged.contains(attempt.getId()) || networkChecks.containsKey(attempt.getId());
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
    return canCheck(attempt)
        || (networkChecks.get(attempt.getId()) instanceof NetworkCheck check && check.canFail());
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
  record Result(boolean passed, String failure) {
    static final Result PASSED = new Result(true, "");
    static final Result UNCHECKED = new Result(false, "");

    static Result failed(String why) {
      return new Result(false, why);
    }
  }

  /** Waits for the guest that has left. Empty if there is nothing about it to check. */
  Optional<Result> after(Attempt attempt) {
    boolean hasNetwork = !unplugged.contains(attempt.getId());
    if (!attempt.hasCheck()) {
      return hasNetwork ? Optional.of(awaitNetwork(attempt)) : Optional.empty();
    }
    Result probed = probe(attempt);
    boolean demanded = probes.contains(new HealthProbe.Announcement());
    if (!probed.failure.isEmpty() || (probed.passed && !demanded)) {
      return Optional.of(probed);
    }
    Result heard = hasNetwork ? awaitNetwork(attempt) : new Result(demanded, "");
    return Optional.of(heard.equals(Result.UNCHECKED) ? probed : heard);
  }

  private Result awaitNetwork(Attempt attempt) {
    try {
      return networkChecks.get(attempt.getId()) instanceof NetworkCheck check
          ? check.await(attempt.getSource(), limit)
          : Result.UNCHECKED;
    } catch (IOException e) {
      LOG.warn("cannot read the bridges {} cause=\"{}\"", AttemptStream.id(attempt), e.toString());
      return Result.UNCHECKED;
    }
  }

  /**
   * Runs the operator's probes. A guest that is not known to have answered before cannot fail, and
   * passes only if each of its addresses answers now. An agent that has restarted does not know
   * what answered before, so then every probe must.
   */
  Result probe(Attempt attempt) {
    String failure = failure(attempt);
    List<Target> targets = targets(attempt.getCheck().getAddressesList());
    if (!failure.isEmpty()) {
      return Result.failed(failure);
    } else if (!passedBefore.containsKey(attempt.getId())
        && probes.stream().anyMatch(HealthProbe.OfAddress.class::isInstance)) {
      return new Result(!targets.isEmpty() && silent(targets).isEmpty(), "");
    } else if (canCheck(attempt)) {
      return Result.PASSED;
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
    networkChecks.remove(attempt.getId());
    unplugged.remove(attempt.getId());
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
