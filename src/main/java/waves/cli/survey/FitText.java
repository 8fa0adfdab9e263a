package waves.cli.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import waves.cli.status.StatusText;
import waves.scheduler.api.Cpus;

/** A survey's lines about what the destinations have said of the guests. */
final class FitText {
  private static final int MOST_SHOWN = 20;

  private FitText() {}

  /** What destinations lack. The operator can mend each of these. */
  static List<String> problems(Cpus found) {
    return lines(found.misfits(), FitText::words, "Destinations lack %,d more things");
  }

  /** What the operator should know, though it keeps no guest from leaving by itself. */
  static List<String> notes(Cpus found) {
    List<String> notes = new ArrayList<>();
    lines(found.clashes(), FitText::words, "Guests clash over %,d more things")
        .forEach(line -> notes.add("APART    " + line));
    lines(found.oneWay(), FitText::words, "Guests could not come back for %,d more reasons")
        .forEach(line -> notes.add("ONE WAY  " + line));
    return notes;
  }

  private static <T> List<String> lines(List<T> findings, Function<T, String> words, String rest) {
    List<String> lines = new ArrayList<>(findings.stream().limit(MOST_SHOWN).map(words).toList());
    if (findings.size() > MOST_SHOWN) {
      lines.add(rest.formatted(findings.size() - MOST_SHOWN) + ": see --json.");
    }
    return lines;
  }

  private static String words(Cpus.Misfit misfit) {
    return "%s cannot take %s, as %s. %s"
        .formatted(
            StatusText.names(misfit.hosts()),
            StatusText.names(misfit.vms()),
            misfit.reason(),
            misfit.otherHosts() == 0
                ? "No destination can: mend that, or move them cold."
                : "They will go to the other destinations.");
  }

  private static String words(Cpus.Clash clash) {
    return "%s each need %s, so no two of them are given the same host."
        .formatted(StatusText.names(clash.vms()), clash.claim());
  }

  private static String words(Cpus.OneWay oneWay) {
    return "%s could not return live %s, as %s."
        .formatted(
            StatusText.names(oneWay.vms()),
            oneWay.to().isEmpty()
                ? "from " + StatusText.names(oneWay.from())
                : "to " + StatusText.names(oneWay.to()),
            oneWay.reason());
  }
}
