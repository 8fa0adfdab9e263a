package waves.control.ledger.rows;

import waves.control.proto.Membership;
import waves.control.proto.RequestedVm;
import waves.control.proto.SplitState;
import waves.site.Host;
import waves.site.Target;

/**
 * A move that a VM is to make apart from the evacuation and the drains of hosts. Either a request
 * names the VM, or the VM follows the members of its group that a drain has taken to another hall.
 *
 * @param request the id of that request, or of the last one before the group began to follow. Only
 *     a drain with a higher id goes first
 * @param hall where the VM is to be, or empty if it has no such move
 * @param home the host that it gets if that can take it, or empty
 * @param fromHost where it last landed or turned up
 * @param target the only hosts of that hall which meet the request, unless any does
 */
public record OwnMove(
    long request,
    String hall,
    String home,
    String fromHost,
    long windowsFromEpochMs,
    Target target) {
  public static final OwnMove NONE = new OwnMove(0, "", "", "", 0, Target.ANY);

  public static OwnMove of(RequestedVm row, Host host, GroupState group, Requests requests) {
    if (row.hasMove()) {
      Membership member = row.getMove();
      Membership.Target to = member.getTarget();
      return new OwnMove(
          member.getRequest(),
          member.hasTarget() ? to.getHall() : requests.get(member.getRequest()).getToHalls(0),
          member.getHome(),
          member.getFromHost(),
          member.getWindowsFromEpochMs(),
          member.hasTarget()
              ? new Target(to.getHall(), to.getRack(), to.getHost(), to.getButHost())
              : Target.ANY);
    }
    return group.split() instanceof SplitState split
            && split.hasFollowing()
            && !split.getToHall().equals(host.hall())
        ? new OwnMove(
            split.getFollowing().getAfterRequest(),
            split.getToHall(),
            "",
            host.name(),
            split.getFollowing().getWindowsFromEpochMs(),
            Target.ANY)
        : NONE;
  }

  /** The row that stores this move as part of a request for its hall. */
  public Membership asMemberOf(long id) {
    Membership.Builder row =
        Membership.newBuilder()
            .setRequest(id)
            .setHome(home)
            .setFromHost(fromHost)
            .setWindowsFromEpochMs(windowsFromEpochMs);
    if (isTargeted()) {
      row.getTargetBuilder()
          .setHall(target.hall())
          .setRack(target.rack())
          .setHost(target.host())
          .setButHost(target.butHost());
    }
    return row.build();
  }

  /**
   * Whether a {@code move --to}, a rebalance or a drain that puts its VMs back has asked for it.
   */
  public boolean isTargeted() {
    return !target.isAny();
  }

  /**
   * Whether a VM on that host has yet to make it. A switchover that meets it counts before it has
   * landed.
   */
  public boolean isToLeave(Host host) {
    return isTargeted() ? !target.contains(host) : fromHost.equals(host.name());
  }

  /** The same move for a member of the VM's group, which may go to any host of the hall. */
  public OwnMove ofMate(String mateHome, String mateHost) {
    return new OwnMove(
        request,
        hall,
        mateHome,
        mateHost,
        windowsFromEpochMs,
        isTargeted() ? Target.hall(hall) : Target.ANY);
  }
}
