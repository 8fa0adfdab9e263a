package waves.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.Resource.Kind;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;

/** The list of resources that a site's moves share. Each is listed when a move first needs it. */
public final class Resources {
  static final double NANOS_A_SECOND = 1e9;

  private final List<Resource> all = new ArrayList<>();
  private final Map<Kind, Map<String, Resource>> byName = new EnumMap<>(Kind.class);

  /**
   * What a move needs besides the links: its hosts' ports and their racks' uplinks, a byte of each
   * for every byte on the wire. A move within a rack needs no uplink.
   *
   * @param to null while the move has no destination
   */
  public Needs between(Host from, @Nullable Host to, Limits limits) {
    Needs needs =
        Needs.stream(limits.streamBytesPerS(), to == null ? Needs.NOWHERE : HallPair.of(from, to));
    for (Host host : to == null ? List.of(from) : List.of(from, to)) {
      needs = needs.and(named(Kind.HOST, host.name(), host.migrationBytesPerS()), 1);
      if (to == null || !to.hall().equals(from.hall()) || !to.rack().equals(from.rack())) {
        needs = needs.and(named(Kind.RACK, host.rackKey(), limits.rackBudgetBytesPerS()), 1);
      }
    }
    return needs;
  }

  /** The same and both hosts' cores, where the site and those hosts let the move be compressed. */
  public Needs between(Host from, @Nullable Host to, Limits limits, Compression compression) {
    Needs raw = between(from, to, limits);
    boolean cores = from.migrationCores() > 0 && (to == null || to.migrationCores() > 0);
    return limits.compression() && cores && !compression.isRaw()
        ? raw.compressed(compression, cores(from), to == null ? null : cores(to))
        : raw;
  }

  public Needs of(JointConvergence.Member member, Limits limits) {
    return between(member.from(), member.to(), limits, member.compression());
  }

  private Resource cores(Host host) {
    return named(Kind.CORES, host.name(), NANOS_A_SECOND * host.migrationCores());
  }

  /** A host's port, if any move has needed it. */
  public @Nullable Resource port(String host) {
    return byName.getOrDefault(Kind.HOST, Map.of()).get(host);
  }

  /** The resource of that name. It keeps its index if its capacity has changed. */
  public Resource named(Kind kind, String name, double perS) {
    Map<String, Resource> ofKind = byName.computeIfAbsent(kind, _ -> new HashMap<>());
    Resource known = ofKind.get(name);
    if (known != null && known.perS() == perS) {
      return known;
    }
    var resource = new Resource(known == null ? all.size() : known.index(), kind, name, perS);
    ofKind.put(name, resource);
    if (known == null) {
      all.add(resource);
    } else {
      all.set(resource.index(), resource);
    }
    return resource;
  }

  /** In the order in which they were first needed. */
  public List<Resource> all() {
    return Collections.unmodifiableList(all);
  }
}
