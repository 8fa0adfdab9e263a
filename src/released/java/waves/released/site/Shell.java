package waves.released.site;

import java.util.regex.Pattern;

/** Names inside the commands that messages suggest. */
public final class Shell {
  private static final Pattern PLAIN = Pattern.compile("\\w[\\w.:/@+-]*");

  private Shell() {}

  /** A command that ends in a name, which stays a name though it looks like an option. */
  public static String command(String start, String name) {
    return start + (name.startsWith("-") ? " -- " : " ") + word(name);
  }

  /** A command that ends with an option and a user's name for something. */
  public static String option(String start, String name) {
    return start + (name.startsWith("-") ? "=" : " ") + word(name);
  }

  /** The name as one word that is safe to paste into a shell. */
  public static String word(String name) {
    if (PLAIN.matcher(name).matches()) {
      return name;
    }
    // A browser copies a no-break space as a plain one, so it is spelt in UTF-8.
    return "'" + name.replace("'", "'\\''").replace("\u00a0", "'$'\\302\\240''") + "'";
  }
}
