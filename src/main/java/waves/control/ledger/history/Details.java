package waves.control.ledger.history;

import static waves.site.Units.GBPS;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.control.proto.SetSchedule;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SteerDrain;

/** What the history keeps of a command's arguments. */
public final class Details {
  private static final int MOST_CHARACTERS = 300;

  private Details() {}

  /** One short line, as an operator would type it. */
  public static String of(Command command) {
    return Ascii.truncate(
        words(command) + only(command.getOrigin().getOverwrite(), " --overwrite"),
        MOST_CHARACTERS,
        "...");
  }

  /**
   * The same for a command and its repeats. Times and inventories are left out, since a client
   * works them out afresh for each repeat.
   */
  public static long fingerprint(Command command) {
    Command.Builder lasting =
        command.toBuilder()
            .clearId()
            .clearUser()
            .clearUserIssuedEpochMs()
            .clearAnyway()
            .clearOrigin();
    switch (command.getBodyCase()) {
      case SURVEY -> lasting.setSurvey(command.getSurvey().getDefaultInstanceForType());
      case EVACUATE -> lasting.getEvacuateBuilder().clearInventory().clearStartEpochMs();
      case DRAIN -> lasting.getDrainBuilder().clearStartEpochMs();
      case REBALANCE -> lasting.getRebalanceBuilder().clearMoves();
      case SET_SCHEDULE -> lasting.getSetScheduleBuilder().clear();
      default -> {}
    }
    return Hashing.farmHashFingerprint64().hashBytes(lasting.build().toByteArray()).asLong();
  }

  /** Like {@link #fingerprint}, for what stays the same of its times and its inventory. */
  public static long options(Command command) {
    Inventory inventory =
        command.hasSurvey() ? command.getSurvey() : command.getEvacuate().getInventory();
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putBoolean(command.getEvacuate().hasStartEpochMs())
        .putBoolean(command.getSetSchedule().hasStartEpochMs())
        .putBoolean(command.getSetSchedule().hasDeadlineEpochMs())
        .putBoolean(inventory.getLimits().getAllowStaging())
        .putUnencodedChars(inventory.getFromHall() + "\n" + inventory.getToHall())
        .hash()
        .asLong();
  }

  /** What {@link #options} leaves out. */
  public static long moreOptions(Command command) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putBoolean(command.getAnyway())
        .putUnencodedChars(
            String.join("\n", InventoryIntake.inventoryOf(command).getMoreToHallsList()))
        .hash()
        .asLong();
  }

  private static String words(Command command) {
    return switch (command.getBodyCase()) {
      case SURVEY -> "survey";
      case EVACUATE -> evacuate(command.getEvacuate());
      case MOVE -> move(command.getMove());
      case DRAIN -> drain(command.getDrain());
      case REBALANCE ->
          "rebalance"
              + only(
                  !command.getRebalance().getHall().isEmpty(),
                  " --hall " + command.getRebalance().getHall());
      case SET_PREPARING ->
          "prepare"
              + only(!command.getSetPreparing(), " --end")
              + only(command.getReindex(), " --reindex");
      case DELETE_SET_ASIDE ->
          "disks"
              + only(command.getDeleteSetAside().getEverything(), " --delete-all")
              + each(" --delete ", command.getDeleteSetAside().getVmsList());
      case STEER_DRAIN -> steer(command.getSteerDrain());
      case CANCEL ->
          "cancel"
              + only(command.getCancel().getEverything(), " --all")
              + each(" --group ", command.getCancel().getGroupsList())
              + each(" ", command.getCancel().getVmsList());
      case SET_PAUSED -> command.getSetPaused() ? "pause" : "resume";
      case SET_SCHEDULE -> schedule(command.getSetSchedule());
      case SET_BUDGET -> budget(command.getSetBudget());
      case ALLOW_STAGING ->
          toggle("staging", command.getAllowStaging().getAllowed())
              + (command.getAllowStaging().getEverything()
                  ? " --all"
                  : " " + command.getAllowStaging().getGroup());
      case CORDON ->
          toggle("cordon", command.getCordon().getCordoned())
              + (command.getCordon().getHall().isEmpty()
                  ? " " + command.getCordon().getHost()
                  : " --hall " + command.getCordon().getHall());
      case EXCLUDE ->
          toggle("exclude", command.getExclude().getExcluded())
              + each(" ", command.getExclude().getVmsList());
      case LEAVE ->
          toggle("leave", !command.getLeave().getUndo())
              + each(" --host ", command.getLeave().getHostsList())
              + each(" ", command.getLeave().getVmsList());
      case SET_VM_LIMITS -> limits(command.getSetVmLimits());
      case RESOLVE_HOST_OFF -> "resolve --host-off " + command.getResolveHostOff();
      case RESOLVE_VM ->
          "resolve " + command.getResolveVm() + only(command.getAnyway(), " --anyway");
      case RESOLVE_GONE -> "resolve --gone " + command.getResolveGone();
      case REVOKE -> "revoke " + command.getRevoke();
      case BODY_NOT_SET -> "";
    };
  }

  private static String evacuate(Evacuate asked) {
    return (asked.getBack() ? "return" : "evacuate")
        + only(asked.hasStartEpochMs(), " --start " + time(asked.getStartEpochMs()))
        + only(asked.getAllowStaging(), " --allow-staging")
        + only(asked.getLeaveShutOff(), " --leave-shut-off")
        + only(asked.getLikeCount() > 0, " --like PLAN")
        + each(" --rack ", asked.getRacksList())
        + each(" --host ", asked.getHostsList());
  }

  public static String drain(AskDrain asked) {
    return "drain"
        + only(!asked.getName().isEmpty(), " --name " + asked.getName())
        + only(!asked.getHall().isEmpty(), " --hall " + asked.getHall())
        + each(" --to ", asked.getToHallsList())
        + only(asked.getStartEpochMs() != 0, " --start " + time(asked.getStartEpochMs()))
        + only(asked.getWithinS() > 0, " --within " + number(asked.getWithinS()) + "s")
        + only(asked.getPriority() != 0, " --priority " + asked.getPriority())
        + only(asked.getAtOnce() != 0, " --at-once " + asked.getAtOnce())
        + only(asked.getRedundantStorage(), " --redundant-storage")
        + only(asked.getLeaveShutOff(), " --leave-shut-off")
        + only(asked.getPutBack(), " --put-back")
        + each(" --rack ", asked.getRacksList())
        + each(" --host ", asked.getHostsList());
  }

  private static String steer(SteerDrain asked) {
    String name = asked.getName();
    return switch (asked.getChangeCase()) {
      case END -> (asked.getSendBack() ? "return --drain " : "drain --end ") + name;
      case DONE -> "drain --done " + asked.getDone() + only(!name.isEmpty(), " --name " + name);
      case SKIP -> "drain --skip " + asked.getSkip() + only(!name.isEmpty(), " --name " + name);
      case PAUSE, PROGRAM_FAILED -> "drain --pause " + name;
      case PROGRAM_STARTS ->
          "drain --when-empty: a program starts on " + asked.getProgramStarts().getHost();
      case PROGRAM_ENDED -> "drain --program-ended " + asked.getProgramEnded().getHost();
      case RESUME -> "drain --resume " + name;
      case RETRY -> "drain --retry " + asked.getRetry() + only(!name.isEmpty(), " --name " + name);
      case CHANGE_NOT_SET -> "drain";
    };
  }

  private static String move(MoveVms asked) {
    return "move"
        + only(asked.getBack(), " --back")
        + only(asked.getFirst(), " --first")
        + only(!asked.getTo().isEmpty(), " --to " + asked.getTo())
        + each(" ", asked.getVmsList());
  }

  private static String schedule(SetSchedule asked) {
    return "schedule"
        + only(asked.hasStartEpochMs(), " --start " + time(asked.getStartEpochMs()))
        + only(asked.hasDeadlineEpochMs(), " --deadline " + time(asked.getDeadlineEpochMs()));
  }

  private static String budget(SetBudget asked) {
    String amount = asked.hasBytesPerS() ? number(asked.getBytesPerS() / GBPS) : "--reset";
    return "budget " + asked.getLink() + " " + amount;
  }

  private static String limits(SetVmLimits asked) {
    return "limits "
        + asked.getVm()
        + only(asked.getWithGroup(), " --with-group")
        + only(
            asked.hasMaxDowntimeS(), " --max-downtime-ms " + number(asked.getMaxDowntimeS() * 1000))
        + only(
            asked.hasMaxThrottle(), " --max-throttle-pct " + number(asked.getMaxThrottle() * 100));
  }

  private static String toggle(String name, boolean on) {
    return name + only(!on, " --undo");
  }

  private static String only(boolean given, String words) {
    return given ? words : "";
  }

  private static String each(String before, List<String> names) {
    return only(!names.isEmpty(), before + String.join(before, names));
  }

  public static String time(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static String number(double value) {
    return String.format(Locale.ROOT, "%.6f", value).replaceFirst("\\.?0*$", "");
  }
}
