package waves.site;

import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;

/** Collects what is wrong with some input, so that its author hears of it all at once. */
public final class Problems {
  private static final int MOST_LISTED = 100;
  private static final int MOST_QUOTED_CHARS = 60;

  /** A file and a line of it, or line 0 for the whole. */
  public record Place(String file, long line) {
    @Override
    public String toString() {
      return line > 0 ? file + ":" + line : file;
    }
  }

  private record Problem(Place place, String text) {}

  private final List<Problem> listed = new ArrayList<>();
  private final List<String> ignoredColumns = new ArrayList<>();
  private final int mostKept;
  private int count;

  public Problems() {
    this(MOST_LISTED);
  }

  private Problems(int mostKept) {
    this.mostKept = mostKept;
  }

  /** For input of which only a part may turn out to matter. */
  public static Problems keepingAll() {
    return new Problems(Integer.MAX_VALUE);
  }

  /** The problems that were kept, by where they are. */
  public SetMultimap<Place, String> byPlace() {
    SetMultimap<Place, String> byPlace = LinkedHashMultimap.create();
    listed.forEach(problem -> byPlace.put(problem.place(), problem.text()));
    return byPlace;
  }

  public void add(Place place, String text) {
    if (count++ < mostKept) {
      listed.add(new Problem(place, text));
    }
  }

  /** Reports a name that refers to nothing, with the known name that it most resembles. */
  public void unknown(Place place, String what, String name, Collection<String> known) {
    Optional<String> meant = count < MOST_LISTED ? resembling(name, known) : Optional.empty();
    meant.ifPresentOrElse(
        other -> misspelt(place, what, name, other),
        () -> add(place, "unknown " + what + " " + quote(name)));
  }

  void misspelt(Place place, String what, String name, String meant) {
    add(place, "unknown %s %s; did you mean %s?".formatted(what, quote(name), quote(meant)));
  }

  /** Notes a file's columns that nothing reads, which is no problem. */
  void ignore(Place place, List<String> headings) {
    List<String> named = headings.stream().limit(MOST_LISTED).map(Problems::quote).toList();
    ignoredColumns.add(String.join(", ", named) + " in " + place.file());
  }

  /** Names the columns that nothing read, if there were any. */
  public void noteIgnoredColumns(Consumer<String> notes) {
    if (!ignoredColumns.isEmpty()) {
      notes.accept("Columns ignored: " + String.join("; ", ignoredColumns) + ".");
    }
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public void throwIfAny() {
    if (count == 0) {
      return;
    }
    listed.sort(
        Comparator.comparing((Problem problem) -> problem.place().file())
            .thenComparingLong(problem -> problem.place().line()));
    List<String> lines = new ArrayList<>();
    listed.stream()
        .limit(MOST_LISTED)
        .forEach(problem -> lines.add(problem.place() + ": " + problem.text()));
    if (count > MOST_LISTED) {
      lines.add("and " + (count - MOST_LISTED) + " more problems");
    }
    throw new BadInput(lines);
  }

  /** A user's text, cut short and made safe to print on a terminal. */
  public static String quote(String text) {
    boolean cut = text.length() > MOST_QUOTED_CHARS;
    return quoteWhole(cut ? text.substring(0, MOST_QUOTED_CHARS) + "..." : text);
  }

  /** The same at its full length, where texts with the same beginning must be told apart. */
  static String quoteWhole(String text) {
    return "\"" + CharMatcher.javaIsoControl().replaceFrom(text, '?') + "\"";
  }

  /** The known name that is nearest, if it is within about one slip or swap in six letters. */
  static Optional<String> resembling(String name, Collection<String> known) {
    String lower = name.toLowerCase(Locale.ROOT);
    int nearest = (name.length() + 1) / 6 + 1;
    var distance = new DamerauLevenshteinDistance(nearest - 1);
    String best = null;
    for (String other : known) {
      int slips = distance.apply(lower, other.toLowerCase(Locale.ROOT));
      if (slips >= 0 && slips < nearest) {
        nearest = slips;
        best = other;
      }
    }
    return Optional.ofNullable(best);
  }
}
