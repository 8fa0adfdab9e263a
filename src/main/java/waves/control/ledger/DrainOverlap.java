package waves.control.ledger;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.ToIntFunction;
import waves.control.proto.Request;
import waves.site.Site;

/**
 * Bounds how far the open drains overlap. Every scheduler keeps a claim for each pair of a drain
 * and a host or VM in it, and works all of a VM's claims out again when one changes. A thousand
 * drains of one large hall would so fill the heap of each scheduler that stored them.
 */
final class DrainOverlap {
  /** The least heap holds so many claims beside the largest site that it admits. */
  private static final long CLAIMS_OF_ANY_SITE = 250_000;

  /** A larger site has a heap to match, and may be drained so many times over. */
  private static final int TIMES_OVER = 4;

  private DrainOverlap() {}

  /** Refuses a further drain of these hosts, if it would be too much. */
  static void requireRoomFor(List<String> hosts, Fleet fleet) throws Refusal {
    require(fleet, hosts, fleet.site(), host -> fleet.residents(host).size());
  }

  /** Refuses files that put too many VMs on the hosts of the open drains. */
  static void requireRoomIn(Site files, Fleet fleet) throws Refusal {
    if (files.vms().size() > fleet.all().size() && fleet.hostDrains().open().size() > TIMES_OVER) {
      Multiset<String> vms = HashMultiset.create();
      files.vms().forEach(vm -> vms.add(vm.host()));
      require(fleet, List.of(), files, vms::count);
    }
  }

  private static void require(
      Fleet fleet, List<String> moreHosts, Site site, ToIntFunction<String> vmsOn) throws Refusal {
    long claims = claims(moreHosts, vmsOn);
    for (Request drain : fleet.hostDrains().open()) {
      claims += claims(Iterables.concat(drain.getOutList(), drain.getWaitingList()), vmsOn);
    }
    long size = Math.max(site.vms().size(), fleet.all().size()) + (long) site.hosts().size();
    long most = Math.max(CLAIMS_OF_ANY_SITE, TIMES_OVER * size);
    if (claims > most) {
      throw new Refusal(
          "the open drains would cover %,d hosts and VMs, counting each once for every drain, and the limit is %,d; see `waves drains`, and end some that overlap"
              .formatted(claims, most));
    }
  }

  private static long claims(Iterable<String> hosts, ToIntFunction<String> vmsOn) {
    long claims = 0;
    for (String host : hosts) {
      claims += 1 + vmsOn.applyAsInt(host);
    }
    return claims;
  }
}
