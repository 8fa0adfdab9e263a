package waves.site;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import waves.site.Problems.Place;

/** A kind of CSV file, whose columns are found by name, read as people and spreadsheets save it. */
public record CsvTable(List<String> required, List<String> optional) {
  public static final long MOST_BYTES = 256L << 20;
  public static final int MOST_ROWS = 5_000_000;
  public static final int MOST_TITLE_ROWS = 20;
  private static final String TOO_WIDE =
      "has more cells than the header; quote any cell that holds the separator";
  private static final String STRAY_QUOTE =
      "a quote here turns the next rows into one cell; remove it, or close it on its own line";
  private static final String SEPARATORS = ",;\t|";

  /** The row that names the most required columns, under one separator. */
  private record Header(
      char separator, int rowsAbove, long line, List<String> cells, List<String> missing) {}

  /**
   * Hands over each row that is not blank.
   *
   * @return false if the file as a whole could not be read, which has then been reported
   */
  public boolean read(Path file, Problems problems, Consumer<Row> each) throws IOException {
    if (!readable(file, MOST_BYTES, problems)) {
      return false;
    }
    try {
      Header header = findHeader(file);
      var place = new Place(file.toString(), header.line());
      if (!header.missing().isEmpty()) {
        problems.add(
            place, "no header row with the columns " + String.join(", ", header.missing()));
        return false;
      }
      return readRows(file, header, columns(header.cells(), place, problems), problems, each);
    } catch (CsvParseException e) {
      problems.add(
          new Place(file.toString(), 0), "is not CSV: " + Throwables.getRootCause(e).getMessage());
      return false;
    }
  }

  /** Whether the file has a header with this table's required columns. */
  public boolean describes(Path file) throws IOException {
    return findHeader(file).missing().isEmpty();
  }

  /**
   * Returns what turns cells into rows, for a table that is not held as CSV and was written by a
   * program.
   *
   * @throws BadInput if a required column is not among the headings, or one of its own is twice
   */
  public BiFunction<Place, List<String>, Row> under(
      List<String> headings, String where, Problems problems) {
    Map<String, Integer> columns = new HashMap<>();
    for (int i = 0; i < headings.size(); i++) {
      String key = key(headings.get(i));
      if (columns.putIfAbsent(key, i) != null && names().contains(key)) {
        throw new BadInput(
            "%s: the column %s appears twice; rename or delete the one that is not meant"
                .formatted(where, key));
      }
    }
    List<String> missing = required.stream().filter(name -> !columns.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      throw new BadInput(where + ": lacks the columns " + String.join(", ", missing));
    }
    var numbers = new Numbers(problems, true);
    return (place, cells) -> new Row(place, cells, columns, numbers, problems);
  }

  /**
   * Writes the required columns, then the optional ones. A cell is text or a number. The file is
   * replaced in one step.
   */
  public <T> void write(Path file, Iterable<T> items, Function<T, List<?>> cells)
      throws IOException {
    WholeFile.write(file, partial -> writeRows(partial, items, cells));
  }

  private <T> void writeRows(Path file, Iterable<T> items, Function<T, List<?>> cells)
      throws IOException {
    try (var csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
      csv.writeRecord(names());
      for (T item : items) {
        csv.writeRecord(
            cells.apply(item).stream()
                .map(cell ->
                    cell instanceof Number number
                        ? Numbers.format(number.doubleValue())
                        : (String) cell)
                .toList());
      }
    }
  }

  /** Whether this is a file of no more than the given size. Reports it otherwise. */
  public static boolean readable(Path file, long mostBytes, Problems problems) throws IOException {
    var place = new Place(file.toString(), 0);
    if (!Files.isRegularFile(file)) {
      problems.add(place, Files.exists(file) ? "is not a file" : "no such file");
      return false;
    }
    if (Files.size(file) > mostBytes) {
      problems.add(place, "is larger than the limit of " + (mostBytes >> 20) + " MiB");
      return false;
    }
    return true;
  }

  /** A heading, with its case and punctuation levelled: "Memory (GiB)" is memory_gib. */
  public static String key(String heading) {
    return heading
        .toLowerCase(Locale.ROOT)
        .replaceAll("[^\\p{L}\\p{N}]+", " ")
        .strip()
        .replace(' ', '_');
  }

  List<String> names() {
    return Stream.concat(required.stream(), optional.stream()).toList();
  }

  private Header findHeader(Path file) throws IOException {
    var best = new Header(',', 0, 0, List.of(), required);
    for (char separator : SEPARATORS.toCharArray()) {
      try (CsvReader<CsvRecord> csv = open(file, separator)) {
        Iterator<CsvRecord> records = csv.iterator();
        for (int above = 0; above <= MOST_TITLE_ROWS && records.hasNext(); above++) {
          CsvRecord record = records.next();
          List<String> keys = record.getFields().stream().map(CsvTable::key).toList();
          List<String> missing = required.stream().filter(name -> !keys.contains(name)).toList();
          if (missing.size() < best.missing().size()) {
            best =
                new Header(
                    separator, above, record.getStartingLineNumber(), record.getFields(), missing);
          }
          if (missing.isEmpty()) {
            return best;
          }
        }
      } catch (CsvParseException _) {
        // Quotes that make no sense under this separator may do so under the next.
      }
    }
    return best;
  }

  private Map<String, Integer> columns(List<String> headings, Place place, Problems problems) {
    List<String> absent = new ArrayList<>(names());
    List<String> unknown = new ArrayList<>();
    Map<String, Integer> columns = new HashMap<>();
    for (int i = 0; i < headings.size(); i++) {
      String key = key(headings.get(i));
      if (absent.remove(key)) {
        columns.put(key, i);
      } else if (columns.containsKey(key)) {
        problems.add(place, "the column " + key + " appears twice");
      } else {
        unknown.add(key);
      }
    }
    List<String> ignored =
        headings.stream().filter(cell -> !cell.isBlank() && unknown.contains(key(cell))).toList();
    if (!ignored.isEmpty()) {
      problems.ignore(place, ignored);
    }
    // Other columns are ignored, but a mistyped affinity_group must not lose its promise silently.
    for (String key : unknown) {
      Problems.resembling(key, absent)
          .or(() -> absent.stream().filter(name -> isCutShort(key, name)).findFirst())
          .ifPresent(name -> problems.misspelt(place, "column", key, name));
    }
    return columns;
  }

  /** A name without its plural, its unit or the word "group". */
  private static boolean isCutShort(String key, String name) {
    return (key.length() > 3 && name.equals(key + "s"))
        || name.equals(key + "_group")
        || (key.contains("_") && name.startsWith(key + "_"));
  }

  private boolean readRows(
      Path file, Header header, Map<String, Integer> columns, Problems problems, Consumer<Row> each)
      throws IOException {
    var numbers = new Numbers(problems, header.separator() != ';');
    String name = file.toString();
    int width = header.cells().size();
    var quotes = new StrayQuotes(header.separator(), required.stream().map(columns::get).toList());
    int seen = 0;
    Place firstPadded = null;
    boolean anyUnpadded = false;
    try (CsvReader<CsvRecord> csv = open(file, header.separator())) {
      for (CsvRecord record : csv) {
        List<String> cells = record.getFields();
        var place = new Place(name, record.getStartingLineNumber());
        if (seen >= header.rowsAbove() && quotes.hideRows(cells)) {
          problems.add(place, STRAY_QUOTE);
        }
        if (seen++ <= header.rowsAbove() || blankFrom(0, cells) || cells.equals(header.cells())) {
          continue;
        }
        if (seen > MOST_ROWS) {
          problems.add(place, "is past the limit of " + MOST_ROWS + " rows");
          return false;
        }
        if (!blankFrom(width, cells)) {
          problems.add(place, TOO_WIDE);
        } else if (cells.size() <= width) {
          anyUnpadded = true;
        } else if (firstPadded == null) {
          firstPadded = place;
        }
        each.accept(new Row(place, cells, columns, numbers, problems));
      }
    }
    // Empty cells after every row are a habit. After only some, those rows have slipped sideways.
    if (firstPadded != null && anyUnpadded) {
      problems.add(firstPadded, TOO_WIDE);
    }
    numbers.finish();
    return true;
  }

  private static boolean blankFrom(int first, List<String> cells) {
    for (int i = first; i < cells.size(); i++) {
      if (!Row.trim(cells.get(i)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static CsvReader<CsvRecord> open(Path file, char separator) throws IOException {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .ofCsvRecord(file);
  }
}
