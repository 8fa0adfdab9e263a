package waves.audit;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import waves.site.Link;
import waves.world.Chatter;

/** How much of what the tenants leave of the links the true chatter takes, as the records end. */
final class ChatterLoad {
  /** Past this share, a move that may add to the chatter can rightly be held back. */
  private static final double CROWDED_SHARE = 2.0 / 3;

  private static final double FULL_SHARE = 0.99;

  /** Tenants count at their lowest in this time, so that a surge excuses nothing. */
  private static final double LAST_S = 300;

  private final RunEvidence night;
  private final Chatter chatter;
  private final boolean listed;
  private final double sinceS;

  ChatterLoad(RunEvidence night) {
    this.night = night;
    chatter = new Chatter(night.world);
    listed = night.world.traffic().equals(night.site.traffic());
    night.guests().forEach(guest -> chatter.runs(guest.vm().name(), guest.host()));
    sinceS = Math.max(night.startS, night.endS - LAST_S);
  }

  /** Whether it fills the paths between the guest and each of these halls. */
  boolean fillsLinks(GuestHistory guest, List<String> halls) {
    return halls.stream()
        .mapToDouble(hall -> share(night.hall(guest.host()), hall))
        .allMatch(share -> Double.isFinite(share) && share >= FULL_SHARE);
  }

  /**
   * Whether moving these guests to that hall would leave its paths crowded with chatter. A move
   * that would ease it counts too, but only where the operator's traffic data does not show that.
   */
  boolean barsMove(List<GuestHistory> guests, String hall) {
    String from = night.hall(guests.getFirst().host());
    double before = share(from, hall);
    night.site.hosts().stream()
        .filter(host -> host.hall().equals(hall))
        .limit(1)
        .forEach(host -> guests.forEach(guest -> chatter.runs(guest.vm().name(), host.name())));
    double after = share(from, hall);
    guests.forEach(guest -> chatter.runs(guest.vm().name(), guest.host()));
    return (after > before || !listed) && Math.max(before, after) > CROWDED_SHARE;
  }

  /** Each path counts at the link on which tenants and chatter leave the least. */
  private double share(String from, String to) {
    Map<String, Double> loads = chatter.onLinks(night.endS - night.worldZeroS);
    ToDoubleFunction<Link> load = link -> loads.getOrDefault(link.name(), 0.0);
    ToDoubleFunction<Link> spare = link -> night.link(link).spare().highestRate(sinceS, night.endS);
    List<Link> tightest =
        night.site.paths(from, to).stream()
            .flatMap(path ->
                path.links().stream()
                    .min(
                        Comparator.comparingDouble(
                            link -> spare.applyAsDouble(link) - load.applyAsDouble(link)))
                    .stream())
            .toList();
    double bytesPerS = tightest.stream().mapToDouble(load).sum();
    return bytesPerS == 0 ? 0 : bytesPerS / tightest.stream().mapToDouble(spare).sum();
  }
}
