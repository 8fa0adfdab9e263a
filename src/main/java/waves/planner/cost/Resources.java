package waves.planner.cost;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.SharedResource.Kind;
import waves.planner.model.Compression;
import waves.planner.work.Storage;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;
import waves.site.OnDisk;
import waves.site.Site;
import waves.site.Vm;

/** The list of resources that a site's moves share. Each is listed when a move first needs it. */
public final class Resources {
  static final double NANOS_A_SECOND = 1e9;

  private final List<SharedResource> all = new ArrayList<>();
  private final Map<Kind, Map<String, SharedResource>> byName = new EnumMap<>(Kind.class);

  /**
   * What a move needs besides the links: its hosts' ports and their racks' uplinks, a byte of each
   * for every byte on the wire. A move within a rack needs no uplink.
   *
   * @param to null while the move has no destination
   */
  public ResourceCosts between(Host from, @Nullable Host to, Limits limits) {
    ResourceCosts needs =
        ResourceCosts.stream(
            limits.streamBytesPerS(), to == null ? ResourceCosts.NOWHERE : HallPair.of(from, to));
    for (Host host : to == null ? List.of(from) : List.of(from, to)) {
      needs = needs.and(named(Kind.HOST, host.name(), host.migrationBytesPerS()), 1);
      if (to == null || !to.hall().equals(from.hall()) || !to.rack().equals(from.rack())) {
        needs = needs.and(named(Kind.RACK, host.rackKey(), limits.rackBudgetBytesPerS()), 1);
      }
    }
    return needs;
  }

  /** The same and both hosts' cores, where the site and those hosts let the move be compressed. */
  public ResourceCosts between(
      Host from, @Nullable Host to, Limits limits, Compression compression) {
    ResourceCosts raw = between(from, to, limits);
    return mayCompress(from, to, limits) && compression.shrinks()
        ? raw.compressed(compression, cores(from), to == null ? null : cores(to))
        : raw;
  }

  /**
   * The same with references, if the guest has an index and there is storage to serve them.
   *
   * @param waitsForStore whether a shared store counts among its resources. A move that is only
   *     planned waits for no store, since it can send pages instead
   */
  public ResourceCosts between(
      Host from,
      Host to,
      Limits limits,
      Compression compression,
      List<Storage> storage,
      boolean waitsForStore) {
    ResourceCosts pages = between(from, to, limits, compression);
    if (compression.onDisk() == null || storage.isEmpty() || !mayCompress(from, to, limits)) {
      return pages;
    }
    return referring(pages, from, to, compression, storage, waitsForStore, 1);
  }

  private ResourceCosts referring(
      ResourceCosts pages,
      Host from,
      Host to,
      Compression compression,
      List<Storage> storage,
      boolean waitsForStore,
      double part) {
    OnDisk onDisk = Objects.requireNonNull(compression.onDisk()).inPart(part, pages.packed());
    double sent = onDisk.sentShare();
    double coreBytesPerS = onDisk.coreBytesPerS(compression.coreBytesPerS());
    double unpackedPerS =
        onDisk.coreBytesPerS(Compression.UNPACK_SPEEDUP * compression.coreBytesPerS());
    ResourceCosts all =
        pages
            .raw()
            .and(cores(from), NANOS_A_SECOND / (sent * coreBytesPerS))
            .and(cores(to), NANOS_A_SECOND / (sent * unpackedPerS));
    double memoryPerS = Double.POSITIVE_INFINITY;
    for (Storage each : storage) {
      memoryPerS = Math.min(memoryPerS, each.bytesPerS() / onDisk.share());
      if (Double.isFinite(each.bytesPerS() / onDisk.share()) && (waitsForStore || !each.shared())) {
        Kind kind = each.shared() ? Kind.STORE : Kind.DISKS;
        all = all.and(named(kind, each.name(), each.bytesPerS()), onDisk.share() / sent);
      }
    }
    DoubleFunction<ResourceCosts> inPart =
        other -> referring(pages, from, to, compression, storage, waitsForStore, other);
    return all.referring(
        new Compression(sent, coreBytesPerS),
        memoryPerS,
        new ResourceCosts.Referral(pages, inPart));
  }

  /** What round one of a VM of the backlog needs. */
  public ResourceCosts planned(Vm vm, Host from, @Nullable Host to, Backlog backlog) {
    Site site = backlog.site();
    Compression compression = backlog.compression(vm);
    return to == null || compression.gainPerRead() == 0
        ? between(from, to, site.limits(), compression)
        : between(
            from,
            to,
            site.limits(),
            compression,
            Storage.readBy(to, from, vm, backlog.disks().get(vm.name()), site),
            false);
  }

  public ResourceCosts of(JointConvergence.Member member, Limits limits) {
    return between(member.from(), member.to(), limits, member.compression());
  }

  private static boolean mayCompress(Host from, @Nullable Host to, Limits limits) {
    return limits.compression()
        && from.migrationCores() > 0
        && (to == null || to.migrationCores() > 0);
  }

  private SharedResource cores(Host host) {
    return named(Kind.CORES, host.name(), NANOS_A_SECOND * host.migrationCores());
  }

  /** A host's port, if any move has needed it. */
  public @Nullable SharedResource port(String host) {
    return byName.getOrDefault(Kind.HOST, Map.of()).get(host);
  }

  /** The resource of that name. It keeps its index if its capacity has changed. */
  public SharedResource named(Kind kind, String name, double perS) {
    Map<String, SharedResource> ofKind = byName.computeIfAbsent(kind, _ -> new HashMap<>());
    SharedResource known = ofKind.get(name);
    if (known != null && known.perS() == perS) {
      return known;
    }
    var resource = new SharedResource(known == null ? all.size() : known.index(), kind, name, perS);
    ofKind.put(name, resource);
    if (known == null) {
      all.add(resource);
    } else {
      all.set(resource.index(), resource);
    }
    return resource;
  }

  /** In the order in which they were first needed. */
  public List<SharedResource> all() {
    return Collections.unmodifiableList(all);
  }
}
