package waves.lab.link;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.net.Identity;
import waves.site.Host;
import waves.site.Link;
import waves.world.Chatter;
import waves.world.CounterCache;
import waves.world.LinkLoad;
import waves.world.World;

/**
 * What one link carries: migration, tenants and chatter. Times are on the evidence's clock. Until
 * the night starts, the link stays as it is at time zero.
 */
final class StandInLink {
  /** IPv4 and TCP with timestamps. */
  private static final int HEADER_BYTES = 52;

  private final World world;
  private final Link link;
  private final Chatter chatter;

  private final Map<String, String> hostByAgent = new HashMap<>();
  private final double scale;
  private final LinkDirection forward;
  private final LinkDirection back;
  private final List<Event> unwritten = new ArrayList<>();
  private final @Nullable CounterCache cache;
  private final @Nullable CounterCache backCache;
  private double zeroS = Double.POSITIVE_INFINITY;
  private Event.LinkLoad load;
  private double otherBytesAtLoad;

  StandInLink(World world, Link link, double scale, double nowS) {
    this.world = world;
    this.link = link;
    this.scale = scale;
    chatter = new Chatter(world);
    for (Host host : world.site().hosts()) {
      hostByAgent.put(Identity.agent(host.name()).toString(), host.name());
    }

    double withHeaders =
        link.mtu() == 0
            ? 1
            : (double) (link.mtu() + Link.ETHERNET_BYTES) / (link.mtu() - HEADER_BYTES);
    forward = new LinkDirection(link.name(), false, scale * withHeaders);
    back = new LinkDirection(link.name(), true, scale * withHeaders);
    load = loadAt(nowS);
    take(load);
    Double refreshS = world.counterRefreshS().get(link.name());
    cache = refreshS == null ? null : new CounterCache(refreshS, nowS);
    backCache = refreshS == null ? null : new CounterCache(refreshS, nowS);
  }

  synchronized void startNight(double atS) {
    zeroS = Math.min(zeroS, atS);
  }

  /** A hypervisor says that the VM now runs on this host. */
  synchronized void runs(String vm, String host) {
    chatter.runs(vm, host);
  }

  /** Follows the world and the chatter up to now. */
  synchronized void advance(double nowS) {
    Event.LinkLoad next = loadAt(nowS);
    if (next.capacityBytesPerS() != load.capacityBytesPerS()
        || next.tenantBytesPerS() != load.tenantBytesPerS()
        || next.chatterBytesPerS() != load.chatterBytesPerS()) {
      otherBytesAtLoad = otherBytes(nowS);
      take(next);
    }
    if (cache != null && backCache != null) {
      cache.refresh(nowS, load.capacityBytesPerS(), totalBytes(forward, nowS));
      backCache.refresh(nowS, load.capacityBytesPerS(), totalBytes(back, nowS));
    }
  }

  synchronized boolean down() {
    return load.capacityBytesPerS() == 0;
  }

  synchronized int pass(boolean backwards, int realBytes, double sinceS, double nowS) {
    return (backwards ? back : forward).pass(realBytes, sinceS, nowS);
  }

  /** A connection between two agents has closed. */
  synchronized void closed(
      String caller, String callee, long realBytes, double openedS, double nowS) {
    if (realBytes > 0) {
      unwritten.add(
          new Event.Relayed(
              nowS,
              openedS,
              hostByAgent.getOrDefault(caller, ""),
              hostByAgent.getOrDefault(callee, ""),
              scale * (double) realBytes));
    }
  }

  /** What it has seen since the last call. */
  synchronized List<Event> drain() {
    List<Event> events = new ArrayList<>(unwritten);
    unwritten.clear();
    forward.drain().ifPresent(events::add);
    back.drain().ifPresent(events::add);
    return events;
  }

  /** A switch's counters, as Prometheus text. Tenants and chatter load both directions alike. */
  synchronized String counters(double nowS) {
    if (cache != null && backCache != null) {
      return series("speed_bits_per_second", "gauge", cache.capacityBytesPerS() * 8)
          + series("octets_total", "counter", cache.totalBytes())
          + series("in_octets_total", "counter", backCache.totalBytes());
    }
    return series("speed_bits_per_second", "gauge", load.capacityBytesPerS() * 8)
        + series("octets_total", "counter", totalBytes(forward, nowS))
        + series("migration_octets_total", "counter", forward.carriedBytes())
        + series("in_octets_total", "counter", totalBytes(back, nowS))
        + series("in_migration_octets_total", "counter", back.carriedBytes());
  }

  private String series(String metric, String type, double value) {
    String label = link.name().replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    return "# TYPE waves_link_%1$s %2$s\nwaves_link_%1$s{link=\"%3$s\"} %4$d\n"
        .formatted(metric, type, label, Math.round(value));
  }

  private double totalBytes(LinkDirection wire, double nowS) {
    return otherBytes(nowS) + wire.carriedBytes();
  }

  private double otherBytes(double nowS) {
    double bytesPerS =
        Math.min(load.capacityBytesPerS(), load.tenantBytesPerS() + load.chatterBytesPerS());
    return otherBytesAtLoad + bytesPerS * Math.max(0, nowS - load.atS());
  }

  private Event.LinkLoad loadAt(double nowS) {
    double atS = Math.max(0, nowS - zeroS);
    LinkLoad now = world.link(link.name()).at(atS);
    double share = requireNonNull(chatter.onLinks(atS).get(link.name()));
    return new Event.LinkLoad(nowS, link.name(), now.bytesPerS(), now.tenantBytesPerS(), share);
  }

  private void take(Event.LinkLoad next) {
    load = next;
    unwritten.add(next);
    forward.capacity(next.capacityBytesPerS());
    back.capacity(next.capacityBytesPerS());
  }
}
