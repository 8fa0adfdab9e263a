package waves.site;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The racks that hosts stand in, to tell a slip for one from a rack that a store has to itself. */
final class RackNames {
  private static final Pattern NUMBER = Pattern.compile("[1-9]\\d*|0(?!\\d)");
  private static final Pattern BETWEEN_NAMES = Pattern.compile("[\\s\\h,;:|/+&]+|\\.{2,}");

  /** Racks whose numbers differ are different racks, however alike their names are. */
  private record Numbered(String hall, List<String> numbers) {
    Numbered(String hall, String rack) {
      this(hall, NUMBER.matcher(rack).results().map(MatchResult::group).toList());
    }
  }

  private final SetMultimap<Numbered, String> racks = LinkedHashMultimap.create();

  void add(Host host) {
    racks.put(new Numbered(host.hall(), host.rack()), host.rack());
  }

  boolean has(String hall, String rack) {
    return racks.containsEntry(new Numbered(hall, rack), rack);
  }

  /** The hosts' rack that a name resembles, or that is among the names that it runs together. */
  Optional<String> meantBy(String hall, String typed) {
    return Stream.of(
            Stream.of(typed),
            BETWEEN_NAMES.splitAsStream(typed),
            Stream.of(typed.split("(?<=\\d)[^\\p{L}\\d]+(?=\\p{L})")))
        .flatMap(names -> names)
        .flatMap(name -> like(name, racks.get(new Numbered(hall, name))).stream())
        .findFirst();
  }

  private static Optional<String> like(String name, Set<String> known) {
    return known.stream()
        .filter(rack -> letters(rack).startsWith(letters(name)) && !name.isEmpty())
        .findFirst()
        .or(() -> Problems.resembling(name, known));
  }

  private static String letters(String name) {
    return name.replaceAll("\\P{L}", "").toLowerCase(Locale.ROOT);
  }
}
