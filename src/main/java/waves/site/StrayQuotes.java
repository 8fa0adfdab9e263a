package waves.site;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells a cell of several lines, as a spreadsheet saves a note, from rows that two stray quotes
 * have made into one cell.
 *
 * @param required the positions of the cells that every row has
 */
record StrayQuotes(char separator, List<Integer> required) {
  private static final Pattern NUMBER = Pattern.compile("[-+]?[\\d.,]*\\d");
  private static final char BETWEEN = '\0';

  /** Whether the record's lines would be several rows, but for its quotes. */
  boolean hideRows(List<String> cells) {
    if (cells.stream().noneMatch(StrayQuotes::hasLines)) {
      return false;
    }
    boolean numeric = hasNumber(cells);
    return cells.stream()
            .map(cell -> hasLines(cell) ? cell.replace(separator, BETWEEN) : cell)
            .collect(Collectors.joining(String.valueOf(BETWEEN)))
            .lines()
            .map(Splitter.on(BETWEEN)::splitToList)
            .filter(line -> required.stream().noneMatch(at -> cell(line, at).isEmpty()))
            .filter(line -> !numeric || hasNumber(line))
            .count()
        > 1;
  }

  private boolean hasNumber(List<String> cells) {
    return required.stream().anyMatch(at -> NUMBER.matcher(cell(cells, at)).matches());
  }

  private static String cell(List<String> cells, int at) {
    return at < cells.size() ? Row.trim(cells.get(at)) : "";
  }

  private static boolean hasLines(String cell) {
    return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }
}
