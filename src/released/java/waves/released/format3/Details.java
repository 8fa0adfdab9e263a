package waves.released.format3;

import static waves.released.site.Units.GBPS;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import waves.released.format3.proto.Command;
import waves.released.format3.proto.Evacuate;
import waves.released.format3.proto.Inventory;
import waves.released.format3.proto.MoveVms;
import waves.released.format3.proto.SetBudget;
import waves.released.format3.proto.SetSchedule;
import waves.released.format3.proto.SetVmLimits;

/** What the history keeps of a command's arguments. */
final class Details {
  private static final int MOST_CHARACTERS = 300;

  private Details() {}

  /** One short line, as an operator would type it. */
  static String of(Command command) {
    return Ascii.truncate(words(command), MOST_CHARACTERS, "...");
  }

  /**
   * The same for a command and its repeats. Times and inventories are left out, since a client
   * works them out afresh for each repeat.
   */
  static long fingerprint(Command command) {
    Command.Builder lasting = command.toBuilder().clearId().clearUser().clearUserIssuedEpochMs();
    switch (command.getBodyCase()) {
      case SURVEY -> lasting.setSurvey(command.getSurvey().getDefaultInstanceForType());
      case EVACUATE -> lasting.getEvacuateBuilder().clearInventory().clearStartEpochMs();
      case SET_SCHEDULE -> lasting.getSetScheduleBuilder().clear();
      default -> {}
    }
    return Hashing.farmHashFingerprint64().hashBytes(lasting.build().toByteArray()).asLong();
  }

  /** Like {@link #fingerprint}, for what stays the same of its times and its inventory. */
  static long options(Command command) {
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

  private static String words(Command command) {
    return switch (command.getBodyCase()) {
      case SURVEY -> "survey";
      case EVACUATE -> evacuate(command.getEvacuate());
      case MOVE -> move(command.getMove());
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
          toggle("cordon", command.getCordon().getCordoned()) + " " + command.getCordon().getHost();
      case EXCLUDE ->
          toggle("exclude", command.getExclude().getExcluded())
              + each(" ", command.getExclude().getVmsList());
      case SET_VM_LIMITS -> limits(command.getSetVmLimits());
      case RESOLVE_HOST_OFF -> "resolve --host-off " + command.getResolveHostOff();
      case RESOLVE_VM -> "resolve " + command.getResolveVm();
      case RESOLVE_GONE -> "resolve --gone " + command.getResolveGone();
      case REVOKE -> "revoke " + command.getRevoke();
      case BODY_NOT_SET -> "";
    };
  }

  private static String evacuate(Evacuate asked) {
    return (asked.getBack() ? "return" : "evacuate")
        + only(asked.hasStartEpochMs(), " --start " + time(asked.getStartEpochMs()))
        + only(asked.getAllowStaging(), " --allow-staging")
        + only(asked.getLikeCount() > 0, " --like PLAN")
        + each(" --rack ", asked.getRacksList())
        + each(" --host ", asked.getHostsList());
  }

  private static String move(MoveVms asked) {
    return "move"
        + only(asked.getBack(), " --back")
        + only(asked.getFirst(), " --first")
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

  static String time(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static String number(double value) {
    return String.format(Locale.ROOT, "%.6f", value).replaceFirst("\\.?0*$", "");
  }
}
