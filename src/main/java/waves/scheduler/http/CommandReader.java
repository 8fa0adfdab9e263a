package waves.scheduler.http;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;
import waves.control.proto.ProgramRun;
import waves.control.proto.PublishedMove;
import waves.control.proto.SetSchedule;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SteerDrain;
import waves.site.BadInput;
import waves.site.SiteCheck;

/** Reads a command, and keeps from the log any that is malformed whatever the cluster's state. */
final class CommandReader {
  static final int MAX_ID_CHARS = 128;

  private static final int MOST_RUN_BYTES = 2_000;
  private static final int MOST_BYTES_BESIDE_INVENTORY = 4 << 20;

  /** The year 9999, past which a time is a mistake of units. */
  private static final long LAST_EPOCH_MS = 253_402_300_799_999L;

  private static final double MOST_DOWNTIME_S = 1e6;

  private static final double MOST_WITHIN_S = 1e9;
  private static final Pattern DRAIN_WORD = Pattern.compile("\\P{C}{0,255}");
  private static final Pattern COPY = Pattern.compile("\\P{Cc}{0,1000}");

  /** A command, and the intake of its inventory if it has one. */
  record Checked(Command command, @Nullable InventoryIntake intake) {}

  private CommandReader() {}

  static BadInput notACommand(IOException cause) {
    String why = Ascii.truncate(String.valueOf(cause.getMessage()), 1_000, "...");
    return new BadInput("This is not a command: " + why, cause);
  }

  /** The command in the name of {@code user}, whoever the body names. */
  static Checked read(ByteString protobuf, ApiGate.Caller user) {
    Command.Builder command = Command.newBuilder();
    try {
      command.mergeFrom(protobuf);
    } catch (InvalidProtocolBufferException e) {
      throw notACommand(e);
    }
    if (command.getId().isEmpty() || command.getId().length() > MAX_ID_CHARS) {
      throw new BadInput(
          "A command needs an id of 1 to " + MAX_ID_CHARS + " characters, new for each request.");
    }
    if (command.getBodyCase() == Command.BodyCase.BODY_NOT_SET) {
      throw new BadInput("The command asks for nothing that this scheduler knows.");
    }

    Command signed =
        command.setUser(user.name()).setUserIssuedEpochMs(user.issuedEpochMs()).build();
    check(InventoryIntake.inventoryOf(signed));
    InventoryIntake intake = InventoryIntake.of(signed);
    if (intake != null) {
      SiteCheck.requireDecoded(intake.site());
    }
    checkOptions(signed);
    return new Checked(signed, intake);
  }

  /** A command that is only to be previewed, and so needs no id. */
  static Command readToPreview(ByteString protobuf) {
    try {
      Command command = Command.parseFrom(protobuf);
      if (!command.hasDrain() && !command.hasRebalance()) {
        throw new BadInput(
            "Only \"drain\" and \"rebalance\" can be previewed. For an evacuation, run `waves"
                + " survey`.");
      }
      checkOptions(command);
      return command;
    } catch (InvalidProtocolBufferException e) {
      throw notACommand(e);
    }
  }

  /** Refuses options that are out of bounds, or could not all be obeyed. */
  private static void checkOptions(Command command) {
    Inventory inventory = InventoryIntake.inventoryOf(command);
    int planBytes = 0;
    for (PublishedMove move : command.getEvacuate().getLikeList()) {
      planBytes += move.getSerializedSize();
      if (!Double.isFinite(move.getSwitchS())
          || move.getHost().length() > SiteCheck.MOST_NAME_CHARS) {
        throw new BadInput("Each move of a plan needs a host's name and a finite switch_s.");
      }
    }
    if (command.getSerializedSize() - inventory.getSerializedSize() - planBytes
        > MOST_BYTES_BESIDE_INVENTORY) {
      throw new BadInput("A command may have 4 MiB beside its inventory. Split it up.");
    }
    Evacuate evacuate = command.getEvacuate();
    Cancel cancel = command.getCancel();
    SetSchedule schedule = command.getSetSchedule();
    SetVmLimits limits = command.getSetVmLimits();
    if (cancel.getEverything() && cancel.getVmsCount() + cancel.getGroupsCount() > 0) {
      throw new BadInput("Cancel vms and groups, or else everything.");
    } else if (evacuate.getBack()
        && (evacuate.hasInventory()
            || evacuate.getRacksCount() + evacuate.getHostsCount() + evacuate.getLikeCount() > 0)) {
      throw new BadInput(
          "The way back takes no inventory, racks, hosts or plan. Survey new files first.");
    } else if (command.getAnyway() && !command.hasResolveHostOff() && !command.hasResolveVm()) {
      throw new BadInput(
          "Here \"anyway\" goes only with resolve_host_off or resolve_vm. Evacuate has its own.");
    } else if (command.getMove().getBack() && !command.getMove().getTo().isEmpty()) {
      throw new BadInput("Move the VMs back or to a target, but not both.");
    } else if (command.getRebalance().getMovesCount() > 0) {
      throw new BadInput(
          "The scheduler chooses a rebalance's moves, so leave \"moves\" out. To choose a host"
              + " yourself, use \"move\" with \"to\".");
    } else if (!COPY.matcher(command.getOrigin().getCopy()).matches()) {
      throw new BadInput("The name of a site's copy may have 1,000 printable characters.");
    } else if (command.getReindex() && !command.getSetPreparing()) {
      throw new BadInput("\"reindex\" goes only with \"set_preparing\": true.");
    } else if (command.hasSetSchedule() && schedule.getAllFields().isEmpty()) {
      throw new BadInput("Give start_epoch_ms, deadline_epoch_ms or both.");
    } else if (command.hasSetVmLimits() && !limits.hasMaxDowntimeS() && !limits.hasMaxThrottle()) {
      throw new BadInput("Give max_downtime_s, max_throttle or both.");
    } else if (limits.getMaxDowntimeS() > MOST_DOWNTIME_S) {
      throw new BadInput("A pause limit may be a million seconds at most.");
    }
    check(command.getDrain());
    SteerDrain steer = command.getSteerDrain();
    ProgramRun run = steer.getProgramStarts();
    if (steer.hasProgramStarts()) {
      if (run.getId().isEmpty() || run.getSerializedSize() > MOST_RUN_BYTES) {
        throw new BadInput(
            "A program's run needs an id, and %,d bytes at most.".formatted(MOST_RUN_BYTES));
      }
    } else if (command.hasSteerDrain()
        && !steer.hasProgramEnded()
        && !steer.getEnd()
        && !steer.getResume()
        && steer.getProgramFailed().getHost().isEmpty()
        && (steer.getDone() + steer.getSkip() + steer.getPause() + steer.getRetry()).isEmpty()) {
      throw new BadInput(
          "Give end, resume, a reason to pause, a VM to retry, or a host that is done or to skip.");
    }
    checkTime(schedule.getStartEpochMs());
    checkDeadline(schedule.hasDeadlineEpochMs(), schedule.getDeadlineEpochMs());
    checkTime(evacuate.getStartEpochMs());
    checkTime(command.getOrigin().getExportedEpochMs());
  }

  private static void check(AskDrain drain) {
    checkTime(drain.getStartEpochMs());
    if (drain.getPriority() < 0 || drain.getAtOnce() < 0) {
      throw new BadInput(
          "A drain's priority and its hosts at once must be from 0 to 2,147,483,647.");
    } else if (!(drain.getWithinS() >= 0 && drain.getWithinS() <= MOST_WITHIN_S)) {
      throw new BadInput("A drain's deadline must be within a billion seconds from now.");
    } else if (!DRAIN_WORD.matcher(drain.getName()).matches()
        || !DRAIN_WORD.matcher(drain.getRunner()).matches()) {
      throw new BadInput("A drain's name and runner may have 255 printable characters each.");
    }
  }

  private static void checkTime(long epochMs) {
    if (epochMs < 0 || epochMs > LAST_EPOCH_MS) {
      throw new BadInput("A time must be from 1970 to 9999, in milliseconds since 1970.");
    }
  }

  /** The log keeps 0 for no deadline, so a deadline of 0 would clear the one that stands. */
  private static void checkDeadline(boolean given, long epochMs) {
    checkTime(epochMs);
    if (given && epochMs == 0) {
      throw new BadInput("A deadline must be after 1970-01-01T00:00Z.");
    }
  }

  private static void check(Inventory inventory) {
    checkDeadline(
        inventory.hasByEpochMs() && !inventory.getFromHall().isEmpty(), inventory.getByEpochMs());
    int flows = inventory.getFlowBytesPerSCount();
    if (inventory.getFlowFromCount() != flows || inventory.getFlowToCount() != flows) {
      throw new BadInput("flow_from, flow_to and flow_bytes_per_s must be of one length.");
    }
    for (int i = 0; i < flows; i++) {
      for (int vm : new int[] {inventory.getFlowFrom(i), inventory.getFlowTo(i)}) {
        if (vm < 0 || vm >= inventory.getVmsCount()) {
          throw new BadInput("Flow " + i + " names a VM beyond the end of the inventory.");
        }
      }
    }
  }
}
