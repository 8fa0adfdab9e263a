package waves.control.leader.leases;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.site.Host;

/**
 * The hosts that carry less than their inventory says, and how much. The dispatcher leases them no
 * more than that, so the rest goes to other moves. Nothing here is logged.
 */
public final class SlowHosts {
  private static final double LIMIT_MEMORY_S = 1800;

  /** Once nothing has been copied for this long, it costs nothing to try every host afresh. */
  private static final double IDLE_S = 5;

  /** Among fewer busy hosts than this, no shortfall can be called common. */
  private static final int LEAST_CROWD = 4;

  private final Collection<LeaderAttempt> flights;
  private final Window window;
  private final Map<String, HostRate> hosts = new LinkedHashMap<>();

  /** What each host's moves held when the last review began. */
  private final Map<String, Double> leased = new HashMap<>();

  private final StreamCeiling ceiling = new StreamCeiling();
  private Map<String, Double> rates = Map.of();
  private double busyAtS;

  /** {@code flights} is a live view. */
  SlowHosts(Collection<LeaderAttempt> flights, Window window) {
    this.flights = flights;
    this.window = window;
  }

  /** By host. It is the same map for as long as nothing changes. */
  public Map<String, Double> rates() {
    return rates;
  }

  /** The rates of those whose limits have been borne out, so that an operator should hear. */
  public Map<String, Double> confirmed() {
    return Map.copyOf(
        Maps.filterKeys(rates, host -> hosts.get(host) instanceof HostRate rate && rate.isSlow()));
  }

  /** See {@link StreamCeiling}. */
  public double streamBytesPerS() {
    return ceiling.bytesPerS();
  }

  boolean limits(LeaderAttempt flight) {
    return rates.containsKey(flight.sender.host) || rates.containsKey(flight.receiver.host);
  }

  void measured(LeaderAttempt flight, Throughput.Span span, double nowS) {
    ceiling.shown(flight.throughput.shown.possibleBytesPerS(Double.POSITIVE_INFINITY));
    rateOf(flight.source(), flight).note(span.leasedBytes(), span.forSourceBytes(), nowS);
    rateOf(flight.destination(), flight).note(span.leasedBytes(), span.forDestinationBytes(), nowS);
  }

  /**
   * Others have left a link less than is leased on it, so its streams may have fallen short through
   * no fault of their hosts. Those that were not already found slow start afresh.
   */
  void excuse(LinkAccount link) {
    for (LeaderAttempt flight : flights) {
      if (flight.lease.crosses(link, lane -> lane.heldBytesPerS > 0)) {
        flight.throughput.interrupt(flight.measuredAtS());
        for (String host : List.of(flight.sender.host, flight.receiver.host)) {
          hosts.computeIfPresent(host, (_, rate) -> rate.isSlow() ? rate : null);
        }
      }
    }
    if (!hosts.keySet().containsAll(rates.keySet())) {
      publish();
    }
  }

  private HostRate rateOf(Host host, LeaderAttempt flight) {
    return hosts.computeIfAbsent(
        host.name(),
        name ->
            new HostRate(
                host.migrationBytesPerS(),
                (double) flight.lease.gauges.getFirst().limitBytesPerS,
                ceiling,
                () -> leasedBytesPerS(name)));
  }

  private Stream<LeaderAttempt> flightsOf(String host) {
    return flights.stream()
        .filter(flight -> flight.sender.host.equals(host) || flight.receiver.host.equals(host));
  }

  /** Judges each host, and forgets those that nothing has borne out for long. */
  void review(double nowS) {
    ceiling.age(nowS);
    if (hosts.isEmpty() || flights.stream().anyMatch(flight -> flight.lease.wantedBytesPerS > 0)) {
      busyAtS = nowS;
    }
    boolean someShort = hosts.values().stream().anyMatch(HostRate::fallsShort);
    Set<String> excused = someShort ? waitingForMargin() : Set.of();
    boolean standsOut = someShort && !isShortfallCommon();
    leased.clear();
    boolean changed = false;
    for (var each = hosts.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<String, HostRate> host = each.next();
      boolean limited = rates.containsKey(host.getKey());
      // A limit can keep moves away from its host, and with them the news that it was wrong.
      double memoryS = limited && !host.getValue().isUntried() ? LIMIT_MEMORY_S : IDLE_S;
      if (nowS - busyAtS > IDLE_S || nowS - host.getValue().heardAtS() > memoryS) {
        each.remove();
        changed |= limited;
      } else if (host.getValue().review(!excused.contains(host.getKey()), standsOut, nowS)) {
        // What follows is judged on the new leases alone.
        flightsOf(host.getKey())
            .forEach(flight -> flight.throughput.interrupt(flight.measuredAtS()));
        changed = true;
      }
    }
    if (changed) {
      publish();
    }
  }

  /** The sums are made once for a review, when they are first needed. */
  private double leasedBytesPerS(String host) {
    if (leased.isEmpty()) {
      for (LeaderAttempt flight : flights) {
        leased.merge(flight.sender.host, flight.leasedBytesPerS(), Double::sum);
        leased.merge(flight.receiver.host, flight.leasedBytesPerS(), Double::sum);
      }
    }
    return leased.getOrDefault(host, 0.0);
  }

  private void publish() {
    Map<String, Double> next = new TreeMap<>(Maps.transformValues(hosts, HostRate::limitBytesPerS));
    next.values().removeIf(bytesPerS -> bytesPerS.isInfinite());
    rates = Collections.unmodifiableMap(next);
  }

  /** Whether most busy hosts seem slow, as when they share a path or a machine that is. */
  private boolean isShortfallCommon() {
    List<String> busy =
        flights.stream()
            .filter(flight -> flight.lease.wantedBytesPerS > 0)
            .flatMap(flight -> Stream.of(flight.sender.host, flight.receiver.host))
            .distinct()
            .toList();
    long suspects =
        busy.stream()
            .filter(host -> hosts.get(host) instanceof HostRate rate && rate.isSuspect())
            .count();
    return busy.size() >= LEAST_CROWD && 2 * suspects > busy.size();
  }

  /** The destinations, if most of them seem slow at once and a wider margin has yet to be tried. */
  private Set<String> waitingForMargin() {
    Set<String> destinations = new HashSet<>();
    for (LeaderAttempt flight : flights) {
      if (flight.lease.wantedBytesPerS > 0) {
        destinations.add(flight.receiver.host);
      }
    }
    long backedUp =
        destinations.stream()
            .filter(host -> hosts.get(host) instanceof HostRate rate && rate.fallsShort())
            .count();
    return backedUp > 1 && 2 * backedUp > destinations.size() && !window.isWidest()
        ? destinations
        : Set.of();
  }
}
