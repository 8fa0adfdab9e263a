package waves.scheduler.counters;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import waves.planner.links.LinkReading;
import waves.planner.links.LinkReading.Kind;
import waves.planner.links.LinkState;

/**
 * Makes one link's reading of its ports'. Each port has its own history, since each switch
 * refreshes at its own times. While the load of any is unknown, the others' is only a lower bound.
 */
final class LinkPorts {
  /**
   * A port that has lately counted no more at once than this much of the link's second is on
   * standby.
   */
  private static final double STANDBY_SHARE = 1e-4;

  private static final double SELDOM_S = 1;

  /** A refresh is timed no better than this. */
  private static final double REFRESH_DOUBT_S = 0.25;

  /** A set of labels may be repeated, so a port is also known by how many came before it. */
  record Port(Map<String, String> labels, long repeat) {
    static Port after(List<? extends Series<?>> earlier, Series<?> port) {
      long alike = earlier.stream().filter(each -> each.labels().equals(port.labels())).count();
      return new Port(port.labels(), alike);
    }
  }

  private final String link;
  private final Map<Port, BusyPort> busy = new HashMap<>();
  private final VanishedPorts vanished = new VanishedPorts();
  private double knownBitsPerS;
  private double readAtS = Double.NEGATIVE_INFINITY;

  /** When the link was last read with another speed than it has now. */
  private double oldSpeedAtS = Double.NEGATIVE_INFINITY;

  private List<Object> knownPorts = List.of();

  /** The most ports that have been busy or on standby at once, since the link last changed. */
  private int mostSound;

  LinkPorts(String link) {
    this.link = link;
  }

  /**
   * Of the migration's series, those that count a part of this port's octets.
   *
   * @param ports how many the link has
   */
  static <T> List<T> partsOf(Series<?> port, int ports, List<Series<T>> migration) {
    return migration.stream()
        .filter(part -> ports == 1 || part.isPartOf(port))
        .map(Series::value)
        .toList();
  }

  /** Takes the link's speeds, and the ports whose octets are being counted. */
  Optional<LinkReading> reading(
      List<Series<Double>> speeds, List<Series<CounterHistory>> counted, double nowS) {
    double bitsPerS = speeds.stream().mapToDouble(Series::value).sum();
    if (speeds.isEmpty() || counted.isEmpty()) {
      return Optional.empty();
    }
    Map<Port, Series<CounterHistory>> named = new LinkedHashMap<>();
    counted.forEach(port -> named.put(Port.after(counted.subList(0, named.size()), port), port));
    Set<Port> gone = vanished.follow(named, port -> !hasOwnSpeed(port, speeds));
    Map<Port, Series<CounterHistory>> up =
        Maps.filterValues(named, port -> bitsPerS == 0 || !isDown(port, speeds));
    double standbyOctets = STANDBY_SHARE * bitsPerS / 8;
    boolean someBusy =
        up.values().stream().anyMatch(port -> port.value().hasRisenBy(standbyOctets));
    List<LinkReading> readings = new ArrayList<>();
    int sound = 0;
    List<BusyPort> watched = new ArrayList<>();
    boolean longStill = false;
    for (var entry : up.entrySet()) {
      Port name = entry.getKey();
      Series<CounterHistory> port = entry.getValue();
      if (bitsPerS > 0 && port.value().hasRisenBy(standbyOctets)) {
        busy.computeIfAbsent(name, _ -> new BusyPort());
      } else if (port.value().hasTurnedQuiet(standbyOctets)) {
        busy.remove(name);
      }
      boolean standby = !busy.containsKey(name) && port.value().isOnStandby(standbyOctets);
      // It may have stuck before this process began to look. A port on standby counts some frames.
      longStill |= standby && port.value().standsStillAbove(standbyOctets);
      if (someBusy && standby) {
        sound++;
      } else {
        Optional<LinkReading> reading = port.value().reading(link, bitsPerS, nowS);
        if (reading.isEmpty() || reading.get().isPending()) {
          return reading;
        }
        readings.add(reading.get());
        if (busy.get(name) instanceof BusyPort known) {
          known.counted(reading.get().totalBytesPerS(), bitsPerS, hasOwnSpeed(port, speeds));
          watched.add(known);
        }
        sound += standby || reading.get().totalBytesPerS() > 0 ? 1 : 0;
      }
    }
    if (readings.isEmpty()) {
      return Optional.empty();
    }
    boolean counting = readings.stream().anyMatch(port -> port.totalBytesPerS() > 0);
    oldSpeedAtS = bitsPerS == knownBitsPerS ? oldSpeedAtS : readAtS;
    readAtS = nowS;
    boolean lost = hasLostAPort(bitsPerS, counted, sound);
    LinkReading sum = sum(readings);
    for (Port name : gone) {
      if (busy.get(name) instanceof BusyPort known) {
        known.counted(0, bitsPerS, false);
        watched.add(known);
      }
    }
    boolean partial = ((lost || longStill) && counting) || lacksAPort(speeds, counted);
    boolean settled =
        readings.stream()
            .filter(port -> port.totalBytesPerS() > 0)
            .allMatch(port -> nowS - port.ageS() - port.spanS() > oldSpeedAtS);
    partial |= BusyPort.someInDoubt(watched, counting, bitsPerS, settled);
    return Optional.of(partial ? sum.as(Kind.PARTIAL) : sum);
  }

  /** Whether a port that is up has no count. Labels that have nothing in common say nothing. */
  private static boolean lacksAPort(
      List<Series<Double>> speeds, List<Series<CounterHistory>> counted) {
    List<Series<Double>> uncounted =
        speeds.stream().filter(speed -> counted.stream().noneMatch(speed::overlaps)).toList();
    return uncounted.size() < speeds.size()
        && uncounted.stream().anyMatch(speed -> speed.value() > 0);
  }

  private static boolean hasOwnSpeed(Series<?> port, List<Series<Double>> speeds) {
    return speeds.size() > 1 && speeds.stream().filter(port::overlaps).count() == 1;
  }

  private static boolean isDown(Series<?> port, List<Series<Double>> speeds) {
    return speeds.stream().filter(port::overlaps).mapToDouble(Series::value).max().orElse(1) == 0;
  }

  /** Whether a busy port has vanished or got stuck, and the link is as fast as before. */
  private boolean hasLostAPort(double bitsPerS, List<Series<CounterHistory>> counted, int sound) {
    List<Object> ports = counted.stream().<Object>map(Series::labels).toList();
    if (bitsPerS != knownBitsPerS || !knownPorts.containsAll(ports)) {
      knownBitsPerS = bitsPerS;
      knownPorts = ports;
      mostSound = 0;
    }
    mostSound = Math.max(mostSound, sound);
    return sound < mostSound;
  }

  /** Whether a port that is seldom refreshed should have a newer count by now. */
  private static boolean isDue(LinkReading port) {
    return port.spanS() > SELDOM_S
        && port.ageS() > port.spanS() / (1 + port.errorShare()) - REFRESH_DOUBT_S;
  }

  /**
   * The ports' spans may end at different times. The sum's ends at their mean, but is no newer than
   * a port that is due: its count may have stuck within its last span, whose rate is then too low.
   */
  private LinkReading sum(List<LinkReading> ports) {
    double total = 0;
    double migration = 0;
    double spanS = 0;
    double ageS = 0;
    double errorShare = 0;
    for (LinkReading port : ports) {
      total += port.totalBytesPerS();
      migration += Objects.requireNonNullElse(port.migrationBytesPerS(), Double.NaN);
      spanS = Math.max(spanS, port.spanS());
      ageS += port.ageS() / ports.size();
      errorShare = Math.max(errorShare, port.errorShare());
    }
    for (LinkReading port : ports) {
      ageS =
          isDue(port) || LinkState.isStale(spanS, port.ageS()) ? Math.max(ageS, port.ageS()) : ageS;
    }
    return new LinkReading(
        link,
        ports.getFirst().capacityBytesPerS(),
        total,
        Double.isNaN(migration) ? null : migration,
        spanS,
        ageS,
        errorShare,
        ports.stream().allMatch(port -> port.kind() == Kind.UNSHARED) ? Kind.UNSHARED : Kind.WHOLE,
        false);
  }
}
