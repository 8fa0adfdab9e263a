package waves.simulation;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.planner.links.LinkReading;
import waves.scheduler.counters.CounterHistory;
import waves.site.Hop;
import waves.world.Chatter;
import waves.world.CounterCache;
import waves.world.LinkLoad;

/** The links between the halls, with their tenants, the chatter and their counters. */
final class SimulatedLinks {
  private final Scene scene;
  private final Chatter chatter;
  private final Map<String, Link> links = new LinkedHashMap<>();

  private final Map<List<String>, List<SimulatedWire>> wiresByWay = new HashMap<>();
  private boolean countsWayIn = true;

  SimulatedLinks(Scene scene) {
    this.scene = scene;
    chatter = new Chatter(scene.world);
    scene.world.linksInUse().forEach(link -> links.put(link.name(), new Link(link.name())));
    load();
    links.forEach((name, link) -> {
      Double refreshS = scene.world.counterRefreshS().get(name);
      if (refreshS != null) {
        // Switches' timers keep step neither with each other nor with the polls.
        double firstAtS = -scene.random.nextDouble(refreshS);
        link.out.refresh(new CounterCache(refreshS, firstAtS));
        link.in.refresh(new CounterCache(refreshS, firstAtS));
      }
    });
  }

  /** What a byte crosses on the named path from one hall to another, or within one. */
  List<SimulatedWire> wires(String path, String from, String to) {
    return wiresByWay.computeIfAbsent(
        List.of(path, from, to),
        way ->
            scene.world.site().paths(from, to).stream()
                .filter(one -> one.name().equals(path))
                .findAny()
                .orElseThrow(() -> new IllegalStateException("a lease names no path: " + way))
                .hops()
                .stream()
                .map(this::wire)
                .toList());
  }

  private SimulatedWire wire(Hop hop) {
    return wire(hop.link().name(), !hop.equals(scene.world.site().outward(hop.link())));
  }

  SimulatedWire wire(String name, boolean back) {
    Link link = requireNonNull(links.get(name), name);
    return back ? link.back : link.forth;
  }

  double carriedBytes() {
    return links.values().stream()
        .mapToDouble(link -> link.forth.carriedBytes() + link.back.carriedBytes())
        .sum();
  }

  /** Follows the world's changes from now on. */
  void follow() {
    load();
    scene.atNight(scene.world.nextLinkChange(scene.nightS()), this::follow);
  }

  /** A guest has begun to run on this host. */
  void runs(String vm, String host) {
    if (chatter.runs(vm, host)) {
      load();
    }
  }

  /** A guest has been deleted, and talks no more. */
  void ends(String vm) {
    if (chatter.ends(vm)) {
      load();
    }
  }

  /** Polls every switch, and reads its counters as a scheduler does. */
  void readCounters(Consumer<LinkReading> reader) {
    links.forEach((name, link) -> {
      link.out.read(name).ifPresent(reader);
      if (countsWayIn) {
        link.in.read(name).map(LinkReading::ofWayIn).ifPresent(reader);
      }
    });
  }

  /** Has the switches count only the way out of the hall, as a site may have set them up. */
  void countOnlyWayOut() {
    countsWayIn = false;
  }

  /** From now on, tenants send this much more into the hall than out of it, on each link. */
  void loadWayIn(double moreBytesPerS) {
    load();
    links.values().forEach(link -> link.in.moreBytesPerS = moreBytesPerS);
  }

  private void load() {
    Map<String, Double> shares = chatter.onLinks(scene.nightS());
    links.forEach((name, link) -> {
      LinkLoad now = scene.world.link(name).at(scene.nightS());
      link.out.settle();
      link.in.settle();
      link.load =
          new Event.LinkLoad(
              scene.nowS(),
              name,
              now.bytesPerS(),
              now.tenantBytesPerS(),
              requireNonNull(shares.get(name)));
      scene.record(link.load);
      link.forth.capacity(now.bytesPerS());
      link.back.capacity(now.bytesPerS());
    });
  }

  private final class Link {
    final SimulatedWire forth;
    final SimulatedWire back;
    final Counters out;
    final Counters in;
    Event.LinkLoad load;

    Link(String name) {
      forth = new SimulatedWire(scene, name, false);
      back = new SimulatedWire(scene, name, true);
      out = new Counters(forth);
      in = new Counters(back);
      load = new Event.LinkLoad(0, name, 0, 0, 0);
    }

    /** The switch's counters for one direction. Tenants and chatter load both alike. */
    final class Counters {
      private final SimulatedWire wire;
      private final CounterHistory history = new CounterHistory();
      private @Nullable CounterCache cache;
      private double otherBytesAtLoad;
      double moreBytesPerS;

      Counters(SimulatedWire wire) {
        this.wire = wire;
      }

      Optional<LinkReading> read(String name) {
        double octets = cache == null ? totalBytes() : cache.totalBytes();
        Double migration = cache == null ? wire.carriedBytes() : null;
        double capacity = cache == null ? load.capacityBytesPerS() : cache.capacityBytesPerS();
        history.add(new CounterHistory.Sample(scene.nowS(), 0, 0, octets, migration));
        return history.reading(name, 8 * capacity, scene.nowS());
      }

      void refresh(CounterCache cached) {
        cache = cached;
        cached.refresh(
            Math.max(scene.nowS(), cached.dueAtS()), load.capacityBytesPerS(), totalBytes());
        scene.agenda.after(cached.dueAtS() - scene.nowS(), () -> refresh(cached));
      }

      /** Counts what others have sent so far, before their load changes. */
      void settle() {
        otherBytesAtLoad = otherBytes();
      }

      private double totalBytes() {
        return otherBytes() + wire.carriedBytes();
      }

      private double otherBytes() {
        double offered = load.tenantBytesPerS() + load.chatterBytesPerS() + moreBytesPerS;
        return otherBytesAtLoad
            + Math.min(load.capacityBytesPerS(), offered) * (scene.nowS() - load.atS());
      }
    }
  }
}
