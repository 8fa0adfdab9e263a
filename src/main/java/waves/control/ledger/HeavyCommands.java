package waves.control.ledger;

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
    return command.hasSurvey()
        || command.hasEvacuate()
        || command.getCancel().getEverything()
        || command.getSerializedSize() > MOST_LIGHT_BYTES
        || isLarge(command.getDrain())
        || steersALargeRequest(command.getSteerDrain(), ledger.fleet());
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
