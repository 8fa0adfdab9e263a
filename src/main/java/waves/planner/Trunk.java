package waves.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/**
 * The links between the halls, taken together. One that was not measured is up and has no tenants.
 */
public final class Trunk {
  /** Kept free for each byte of predicted chatter, so that moves go on. */
  public static final double CHATTER_RESERVE = 1.0 / 32;

  /** What is left of the room after streams' allowances and hand-overs. */
  private static final double USABLE_SHARE = 0.9945;

  /** A hand-over idles a rate while an answer crosses, and a report and a grant may too. */
  private static final double HAND_OVER_ROUND_TRIPS = 2;

  /** One link, with its budget as it is set. */
  record Member(Link link, LinkState state, double share, double setBudget) {
    double capacity() {
      return state.capacityBytesPerS();
    }

    /** The most that migration may put on it at its present capacity. */
    double budget() {
      return new LinkState(capacity(), 0).roomBytesPerS(link, share, setBudget, 0);
    }

    /** What tenants leave of it. */
    double spare() {
      return capacity() - state.tenantBytesPerS();
    }
  }

  private final List<Member> members = new ArrayList<>();
  private final double roundTripS;
  private final double usableShare;
  private double capacity;
  private double ratedBytesPerS;

  Trunk(Backlog backlog, Map<String, LinkState> states) {
    Site site = backlog.site();
    roundTripS = backlog.roundTripS();
    double meanBytes = site.vms().stream().mapToDouble(Vm::memoryBytes).average().orElse(1);
    double moveS = meanBytes / site.limits().streamBytesPerS();
    usableShare = USABLE_SHARE * moveS / (moveS + HAND_OVER_ROUND_TRIPS * roundTripS);

    for (Link link : site.crossings()) {
      LinkState state = states.getOrDefault(link.name(), new LinkState(link.bytesPerS(), 0));
      double budget = backlog.controls().budgetBytesPerS(site, link);
      members.add(new Member(link, state, site.limits().migrationShare(), budget));
      capacity += state.capacityBytesPerS();
      ratedBytesPerS += site.budgetBytesPerS(link);
    }
  }

  List<Member> members() {
    return members;
  }

  double roomBytesPerS(Member member, double chatterBytesPerS) {
    double chatter = capacity > 0 ? chatterBytesPerS * member.capacity() / capacity : 0;
    return member.state.roomBytesPerS(member.link, member.share, member.setBudget, chatter);
  }

  double roomBytesPerS(double chatterBytesPerS) {
    double room = 0;
    for (Member member : members) {
      room += roomBytesPerS(member, chatterBytesPerS);
    }
    return room;
  }

  /** What streams can be leased of the room. */
  double usableBytesPerS(double chatterBytesPerS) {
    double usable = 0;
    for (Member member : members) {
      // A second's budget must also hold the bytes that are on their way as it begins.
      usable +=
          Math.min(roomBytesPerS(member, chatterBytesPerS), member.budget() / (1 + roundTripS));
    }
    return usableShare * usable;
  }

  /** How much of that this much chatter takes. */
  double takenBy(double chatterBytesPerS) {
    return chatterBytesPerS == 0 ? 0 : usableBytesPerS(0) - usableBytesPerS(chatterBytesPerS);
  }

  /** The rate to plan for. An outage leaves no room, but the order must be ready for its end. */
  double workingBytesPerS() {
    double usable = usableBytesPerS(0);
    return usable > 0 ? usable : Math.max(1, ratedBytesPerS);
  }
}
