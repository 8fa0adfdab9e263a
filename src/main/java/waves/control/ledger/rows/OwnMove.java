package waves.control.ledger.rows;

import waves.control.proto.Membership;
import waves.control.proto.RequestedVm;
import waves.control.proto.SplitState;
import waves.site.Host;

/**
 * A move that a VM is to make apart from the evacuation and the drains of hosts. Either a request
 * names the VM, or the VM follows the members of its group that a drain has taken to another hall.
 *
 * @param request the id of that request, or of the last one before the group began to follow. Only
 *     a drain with a higher id goes first
 * @param hall where the VM is to be, or empty if it has no such move
 * @param home the host that it gets if that can take it, or empty
 * @param fromHost where it last landed or turned up
 */
public record OwnMove(
    long request, String hall, String home, String fromHost, long windowsFromEpochMs) {
  public static final OwnMove NONE = new OwnMove(0, "", "", "", 0);

  public static OwnMove of(RequestedVm row, Host host, GroupState group, Requests requests) {
    if (row.hasMove()) {
      Membership member = row.getMove();
      return new OwnMove(
          member.getRequest(),
          requests.get(member.getRequest()).getToHalls(0),
          member.getHome(),
          member.getFromHost(),
          member.getWindowsFromEpochMs());
    }
    return group.split() instanceof SplitState split
            && split.hasFollowing()
            && !split.getToHall().equals(host.hall())
        ? new OwnMove(
            split.getFollowing().getAfterRequest(),
            split.getToHall(),
            "",
            host.name(),
            split.getFollowing().getWindowsFromEpochMs())
        : NONE;
  }

  /** The row that stores this move as part of a request for its hall. */
  public Membership asMemberOf(long id) {
    return Membership.newBuilder()
        .setRequest(id)
        .setHome(home)
        .setFromHost(fromHost)
        .setWindowsFromEpochMs(windowsFromEpochMs)
        .build();
  }
}
