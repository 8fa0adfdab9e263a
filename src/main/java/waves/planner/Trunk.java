package waves.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.site.Link;
import waves.site.Site;

/**
 * The links between the halls, taken together. One that was not measured is up and has no tenants.
 */
final class Trunk {
  /** What is left of the room after streams' allowances and hand-overs. */
  private static final double USABLE_SHARE = 0.992;

  /** One link, with the most that migration may put on it and what tenants leave of it. */
  record Member(Link link, double capacity, double budget, double spare) {}

  /** What packet headers leave of a lease, which binds hosts and racks as it does the links. */
  final double payloadShare;

  private final List<Member> members = new ArrayList<>();
  private double capacity;
  private double ratedBytesPerS;

  Trunk(Backlog backlog, Map<String, LinkState> states) {
    Site site = backlog.site();
    payloadShare = site.payloadShare();
    for (Link link : site.crossings()) {
      LinkState state = states.getOrDefault(link.name(), new LinkState(link.bytesPerS(), 0));
      double now = state.capacityBytesPerS();
      double budget =
          backlog.controls().budgetBytesPerS(site, link) * Math.min(1, now / link.bytesPerS());
      members.add(new Member(link, now, budget, now - state.tenantBytesPerS()));
      capacity += now;
      ratedBytesPerS += site.budgetBytesPerS(link);
    }
  }

  List<Member> members() {
    return members;
  }

  double roomBytesPerS(Member member, double chatterBytesPerS) {
    double chatter = capacity > 0 ? chatterBytesPerS * member.capacity / capacity : 0;
    return Math.max(0, Math.min(member.budget, member.spare - chatter));
  }

  double roomBytesPerS(double chatterBytesPerS) {
    double room = 0;
    for (Member member : members) {
      room += roomBytesPerS(member, chatterBytesPerS);
    }
    return room;
  }

  /** What the room carries of guests' memory, after packet headers and allowances. */
  double usableBytesPerS(double chatterBytesPerS) {
    double usable = 0;
    for (Member member : members) {
      usable += roomBytesPerS(member, chatterBytesPerS) * member.link.payloadShare();
    }
    return USABLE_SHARE * usable;
  }

  /** The rate to plan for. An outage leaves no room, but the order must be ready for its end. */
  double workingBytesPerS() {
    double usable = usableBytesPerS(0);
    return usable > 0 ? usable : Math.max(1, ratedBytesPerS);
  }
}
