package waves.scheduler.view;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.planner.work.Obstacle;

/**
 * Why a VM is where it is, and the command that would free it.
 *
 * @param routine it is a wait that will end by itself
 */
record Reason(String text, @Nullable String fix, boolean routine) {
  private static final Pattern PLAIN_START = Pattern.compile("(it|its|the|one|no|another) .*");

  Reason(String text, @Nullable String fix) {
    this(text, fix, false);
  }

  Reason(String text) {
    this(text, null);
  }

  /** What the dispatcher has a VM wait for. */
  static Reason routine(String clause) {
    return new Reason(sentence(clause), null, true);
  }

  /** An obstacle that no command removes is one of room, which only new files can add. */
  static Reason of(Obstacle obstacle) {
    return obstacle.fix() != null
        ? new Reason(sentence(obstacle.reason()), obstacle.fix())
        : new Reason(
            sentence(obstacle.reason()) + " Then give the cluster the changed files.",
            "waves survey SITE");
  }

  /**
   * The planner's clause as a sentence. One that begins with a name, or may end in a command, keeps
   * its form.
   */
  static String sentence(String clause) {
    String begun =
        PLAIN_START.matcher(clause).matches()
            ? Character.toUpperCase(clause.charAt(0)) + clause.substring(1)
            : clause;
    return begun.endsWith(".") || begun.contains("waves ") ? begun : begun + ".";
  }
}
