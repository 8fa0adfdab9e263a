package waves.planner.cost;

import java.util.Arrays;
import java.util.function.DoubleFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.model.Compression;
import waves.planner.model.WireRate;
import waves.site.HallPair;

/**
 * What one move takes from each shared resource for every byte that it sends, and the limit of its
 * own stream, which it shares with no other. Bytes are on the wire. Immutable.
 */
public final class ResourceCosts {
  /** The halls of a move that has no destination yet. No path joins them. */
  public static final HallPair NOWHERE = new HallPair("", " ");

  private final HallPair halls;
  private final boolean onLinks;
  private final SharedResource[] resources;
  private final double[] costs;
  private final double streamPerS;
  private final double topPerS;

  private final Compression compression;

  /** The same move without compression, if this one has any. */
  private final @Nullable ResourceCosts raw;

  /** Set if this move sends references. */
  private final @Nullable Referral referral;

  /**
   * How a move that sends references would go otherwise.
   *
   * @param pages without any
   * @param inPart with references in only a given part of the memory that it sends
   */
  record Referral(ResourceCosts pages, DoubleFunction<ResourceCosts> inPart) {
    private Referral changed(UnaryOperator<ResourceCosts> change) {
      return new Referral(change.apply(pages), part -> change.apply(inPart.apply(part)));
    }
  }

  private ResourceCosts(
      HallPair halls,
      boolean onLinks,
      SharedResource[] resources,
      double[] costs,
      double streamPerS,
      Compression compression,
      @Nullable ResourceCosts raw,
      @Nullable Referral referral) {
    this.referral = referral;
    this.halls = halls;
    this.onLinks = onLinks;
    this.compression = compression;
    this.raw = raw;
    this.resources = resources;
    this.costs = costs;
    this.streamPerS = streamPerS;
    double top = streamPerS;
    for (int i = 0; i < resources.length; i++) {
      top = Math.min(top, resources[i].perS() / costs[i]);
    }
    topPerS = top;
  }

  /** A move that needs nothing but its own stream. */
  public static ResourceCosts stream(double perS) {
    return stream(perS, NOWHERE);
  }

  static ResourceCosts stream(double perS, HallPair halls) {
    return new ResourceCosts(
        halls, false, new SharedResource[0], new double[0], perS, Compression.RAW, null, null);
  }

  /** This raw move, compressed. Its stream's limit counts memory, so it fills less of a link. */
  ResourceCosts compressed(
      Compression compression, SharedResource sourceCores, @Nullable SharedResource otherCores) {
    double share = compression.packed();
    double nanos = Resources.NANOS_A_SECOND / (share * compression.coreBytesPerS());
    ResourceCosts all = and(sourceCores, nanos);
    all = otherCores == null ? all : all.and(otherCores, nanos / Compression.UNPACK_SPEEDUP);
    return new ResourceCosts(
        halls, onLinks, all.resources, all.costs, share * streamPerS, compression, this, null);
  }

  /**
   * This raw move, which has been given its cores and its storage, with references.
   *
   * @param overall the share that crosses, and the speed of hashing and compressing together
   * @param memoryPerS the most memory for which the storage could serve the references
   */
  ResourceCosts referring(Compression overall, double memoryPerS, Referral otherwise) {
    double perS = overall.packed() * Math.min(streamPerS, memoryPerS);
    return new ResourceCosts(
        halls, onLinks, resources, costs, perS, overall, otherwise.pages.raw(), otherwise);
  }

  /** The same move without references, as it is after round one. */
  public ResourceCosts pages() {
    return referral == null ? this : referral.pages;
  }

  public boolean refers() {
    return referral != null;
  }

  /** Its mean needs over a whole move, of whose memory this part is sent in round one. */
  public ResourceCosts overAllRounds(double part) {
    return referral == null ? this : referral.inPart.apply(part);
  }

  public ResourceCosts raw() {
    return raw == null ? this : raw;
  }

  public boolean isCompressed() {
    return raw != null;
  }

  /** The share of the guest's memory that it sends. */
  public double packed() {
    return compression.packed();
  }

  /** The cores that compress this move, which must be a compressed one. */
  public SharedResource sourceCores() {
    return resources[sourceCoresAt()];
  }

  /** What all of those cores together put on the wire in a second. */
  public double sourceCoresPerS() {
    return sourceCores().perS() / costs[sourceCoresAt()];
  }

  /** The source's cores are always listed before the destination's. */
  private int sourceCoresAt() {
    int at = 0;
    while (resources[at].kind() != SharedResource.Kind.CORES) {
      at++;
    }
    return at;
  }

  /** What one core of its destination takes off the wire in a second. */
  public double unpackedPerCore() {
    return Compression.UNPACK_SPEEDUP * compression.packed() * compression.coreBytesPerS();
  }

  /** These needs and one more. A resource that is needed twice is charged twice. */
  public ResourceCosts and(SharedResource resource, double cost) {
    int at = 0;
    while (at < resources.length && resources[at].index() != resource.index()) {
      at++;
    }
    int size = Math.max(resources.length, at + 1);
    SharedResource[] more = Arrays.copyOf(resources, size);
    double[] moreCosts = Arrays.copyOf(costs, size);
    more[at] = resource;
    moreCosts[at] += cost;
    return new ResourceCosts(
        halls,
        onLinks,
        more,
        moreCosts,
        streamPerS,
        compression,
        raw == null ? null : raw.and(resource, cost),
        referral == null ? null : referral.changed(each -> each.and(resource, cost)));
  }

  /** The same needs, and the paths between its halls too. */
  public ResourceCosts withLinks() {
    return new ResourceCosts(
        halls,
        true,
        resources,
        costs,
        streamPerS,
        compression,
        raw == null ? null : raw.withLinks(),
        referral == null ? null : referral.changed(ResourceCosts::withLinks));
  }

  public HallPair halls() {
    return halls;
  }

  boolean isOnLinks() {
    return onLinks;
  }

  public int size() {
    return resources.length;
  }

  public SharedResource resource(int i) {
    return resources[i];
  }

  public double cost(int i) {
    return costs[i];
  }

  public double streamPerS() {
    return streamPerS;
  }

  /** The fastest that the move could go with every resource to itself. */
  public double topPerS() {
    return topPerS;
  }

  /** The same, where the links have only this room. */
  public WireRate top(WireRate room) {
    return new WireRate(Math.min(topPerS, room.bytesPerS()));
  }
}
