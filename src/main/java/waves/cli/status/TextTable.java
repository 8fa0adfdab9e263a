package waves.cli.status;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Prints one line for each row, in columns under a line of headings. */
final class TextTable<T> {
  private record Column<T>(String heading, boolean alignRight, Function<T, String> cell) {}

  private final List<Column<T>> columns = new ArrayList<>();

  /** An empty cell is printed as a dash, so that a script can count the columns. */
  TextTable<T> text(String heading, Function<T, String> cell) {
    columns.add(new Column<>(heading, false, cell.andThen(text -> text.isEmpty() ? "-" : text)));
    return this;
  }

  TextTable<T> number(String heading, Function<T, String> cell) {
    columns.add(new Column<>(heading, true, cell));
    return this;
  }

  void print(List<T> rows, PrintWriter out) {
    String[][] cells = new String[rows.size() + 1][columns.size()];
    int[] widths = new int[columns.size()];
    for (int row = 0; row < cells.length; row++) {
      for (int i = 0; i < widths.length; i++) {
        Column<T> column = columns.get(i);
        cells[row][i] = row == 0 ? column.heading() : column.cell().apply(rows.get(row - 1));
        widths[i] = Math.max(widths[i], cells[row][i].length());
      }
    }
    var text = new StringBuilder();
    for (String[] line : cells) {
      for (int i = 0; i < widths.length; i++) {
        int padding = widths[i] - line[i].length();
        if (columns.get(i).alignRight()) {
          text.repeat(' ', padding).append(line[i]);
        } else {
          text.append(line[i]).repeat(' ', i == widths.length - 1 ? 0 : padding);
        }
        text.append(i == widths.length - 1 ? "\n" : "  ");
      }
    }
    out.append(text);
  }

  /** To one decimal place, if it needs one. A format string would take seconds for a region. */
  static String tenths(double value) {
    long tenths = Math.round(10 * value);
    return tenths % 10 == 0 ? Long.toString(tenths / 10) : tenths / 10 + "." + tenths % 10;
  }
}
