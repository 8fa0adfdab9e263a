package waves.control.ledger;

import java.util.List;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Request;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;

/**
 * Tells which commands may concern thousands of VMs. The rules take so long over one that a commit
 * behind it would be late, so no guest is stopped meanwhile, and another thread decides it.
 */
public final class HeavyCommands {
  private static final int MOST_LIGHT_BYTES = 4_096;
  private static final int MOST_LIGHT_RACKS = 8;
  private static final int MOST_LIGHT_HOSTS = 32;
  private static final int MOST_LIGHT_VMS = 1_000;

  private HeavyCommands() {}

  /** Judges by the requests that the ledger has now. */
  public static boolean isHeavy(Command command, Ledger ledger) {
    return command.getSerializedSize() > MOST_LIGHT_BYTES || reachesFar(command, ledger);
  }

  /** Whether it may concern far more VMs than it names. */
  private static boolean reachesFar(Command command, Ledger ledger) {
    Fleet fleet = ledger.fleet();
    return switch (command.getBodyCase()) {
      case SURVEY, EVACUATE -> true;
      case CANCEL ->
          command.getCancel().getEverything()
              || areLarge(command.getCancel().getGroupsList(), fleet);
      case DRAIN -> isLarge(command.getDrain());
      case STEER_DRAIN -> steersALargeRequest(command.getSteerDrain(), fleet);
      case LEAVE -> command.getLeave().getHostsCount() > MOST_LIGHT_HOSTS;
      case DELETE_SET_ASIDE -> command.getDeleteSetAside().getEverything() && hasManyCopies(ledger);
      case SET_PREPARING -> hasManyCopies(ledger);
      // These name each VM, so their size tells.
      case MOVE, EXCLUDE, REBALANCE, SET_VM_LIMITS, RESOLVE_VM, RESOLVE_GONE -> false;
      // These change a setting, or one host.
      case SET_PAUSED, SET_SCHEDULE, SET_BUDGET, ALLOW_STAGING, CORDON, RESOLVE_HOST_OFF, REVOKE ->
          false;
      case BODY_NOT_SET -> false;
    };
  }

  private static boolean areLarge(List<String> groups, Fleet fleet) {
    return groups.stream().mapToLong(group -> fleet.members(group).size()).sum() > MOST_LIGHT_VMS;
  }

  private static boolean hasManyCopies(Ledger ledger) {
    return ledger.transfers().all().size() > MOST_LIGHT_VMS;
  }

  private static boolean isLarge(AskDrain drain) {
    return !drain.getHall().isEmpty()
        || drain.getRacksCount() > MOST_LIGHT_RACKS
        || drain.getHostsCount() > MOST_LIGHT_HOSTS;
  }

  /** To give one host back is light, however large its drain is. */
  private static boolean steersALargeRequest(SteerDrain steer, Fleet fleet) {
    if (!steer.getEnd() && !steer.getResume() && !steer.hasPause()) {
      return false;
    }
    return steer.getName().equals(Goal.EVACUATION)
        || (fleet.hostDrains().find(steer.getName()) instanceof Request request
            && (request.getOutCount() > MOST_LIGHT_HOSTS
                || request.getMoved() + fleet.requests().memberCount(request.getId())
                    > MOST_LIGHT_VMS));
  }
}
