package waves.site;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.site.Problems.Place;

/** One row of a {@link CsvTable}. A bad cell is reported, and reads as a harmless value. */
public final class Row {
  private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

  private final Place place;
  private final List<String> cells;
  private final Map<String, Integer> columns;
  private final Numbers numbers;
  private final Problems problems;

  Row(
      Place place,
      List<String> cells,
      Map<String, Integer> columns,
      Numbers numbers,
      Problems problems) {
    this.place = place;
    this.cells = cells;
    this.columns = columns;
    this.numbers = numbers;
    this.problems = problems;
  }

  public Place place() {
    return place;
  }

  /** The cell without the spaces around it; empty where the column is missing. */
  public String text(String column) {
    Integer index = columns.get(column);
    return index == null || index >= cells.size() ? "" : trim(cells.get(index));
  }

  public double number(String column) {
    return numbers.parse(place, column, text(column));
  }

  public double number(String column, double ifEmpty) {
    return text(column).isEmpty() ? ifEmpty : number(column);
  }

  /** A figure that is always whole, so that 4,096 and 4.096 can only be thousands. */
  public double whole(String column) {
    String text = text(column);
    boolean grouped = THOUSANDS.matcher(text).matches();
    return numbers.parse(place, column, grouped ? text.replaceAll("[.,]", "") : text);
  }

  /** The cell times a unit, or null where it is empty. */
  public @Nullable Double optional(String column, double unit) {
    return text(column).isEmpty() ? null : number(column) * unit;
  }

  /**
   * The cell as the parser reads it. One that it refuses is reported, and reads as an empty one.
   */
  <T> T parsed(String column, Function<String, T> parser, T ifEmpty) {
    String text = text(column);
    try {
      return text.isEmpty() ? ifEmpty : parser.apply(text);
    } catch (BadInput e) {
      problems.add(place, column + ": " + e.getMessage());
      return ifEmpty;
    }
  }

  static String trim(String text) {
    return CharMatcher.whitespace().trimFrom(text);
  }
}
