package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.IntStream;

/** The names that a file may get at its destination. */
final class Names {
  private static final int MOST_NAMES = 100;
  private static final int TAG_CHARS = 8;

  private Names() {}

  /**
   * Its own name, and then others for when that is taken, as {@code debian-1f3a9c20.qcow2} for
   * {@code debian.qcow2}. They depend only on {@code owner}, so every agent finds the same ones.
   */
  static List<String> toTry(String name, String owner) {
    String tag = "-" + Hashing.sha256().hashString(owner, UTF_8).toString().substring(0, TAG_CHARS);
    int dot = name.lastIndexOf('.');
    int end = dot > name.lastIndexOf('/') + 1 ? dot : name.length();
    // A name that an earlier move has changed does not grow with each further move.
    String stem = name.substring(0, end).replaceFirst(tag + "(-\\d+)?$", "");
    return IntStream.range(0, MOST_NAMES)
        .mapToObj(i -> i == 0 ? name : stem + tag + (i == 1 ? "" : "-" + i) + name.substring(end))
        .distinct()
        .toList();
  }
}
