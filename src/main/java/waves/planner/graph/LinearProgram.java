package waves.planner.graph;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A small linear program whose limits all allow zero, solved by the simplex method. The leader
 * solves one of a dozen terms for each rate that it hands out on a shared link.
 */
public final class LinearProgram {
  private static final double ROUNDING = 1e-9;

  private record Term(int row, int variable, double factor) {}

  private final DoubleArrayList limits = new DoubleArrayList();
  private final DoubleArrayList worths = new DoubleArrayList();
  private final List<Term> terms = new ArrayList<>();

  /** Adds a sum that may not pass a limit, which must not be negative, and returns its row. */
  public int atMost(double limit) {
    limits.add(limit);
    return limits.size() - 1;
  }

  /** Adds a variable that is never negative, of which each unit is worth so much. */
  public int variable(double worth) {
    worths.add(worth);
    return worths.size() - 1;
  }

  /** Counts a variable in a row's sum. */
  public void count(int row, int variable, double factor) {
    terms.add(new Term(row, variable, factor));
  }

  /** By variable, the values that are worth most together. The rows must bound that worth. */
  public double[] maximize() {
    int rows = limits.size();
    int columns = worths.size();
    // A column stands for a variable that is zero, and a row for one that need not be.
    int[] inColumn = IntStream.range(0, columns).toArray();
    int[] inRow = IntStream.range(columns, columns + rows).toArray();
    double[][] table = new double[rows + 1][columns + 1];
    terms.forEach(term -> table[term.row][term.variable] += term.factor);
    for (int row = 0; row < rows; row++) {
      table[row][columns] = limits.getDouble(row);
    }
    for (int column = 0; column < columns; column++) {
      table[rows][column] = -worths.getDouble(column);
    }
    for (int column; (column = entering(table[rows], inColumn)) >= 0; ) {
      int row = leaving(table, column, inRow);
      pivot(table, row, column);
      int left = inRow[row];
      inRow[row] = inColumn[column];
      inColumn[column] = left;
    }
    double[] values = new double[columns];
    for (int row = 0; row < rows; row++) {
      if (inRow[row] < columns) {
        values[inRow[row]] = Math.max(0, table[row][columns]);
      }
    }
    return values;
  }

  /** The lowest variable enters, and of equals the lowest leaves, so the method cannot cycle. */
  private static int entering(double[] losses, int[] inColumn) {
    int best = -1;
    for (int column = 0; column < inColumn.length; column++) {
      if (losses[column] < -ROUNDING && (best < 0 || inColumn[column] < inColumn[best])) {
        best = column;
      }
    }
    return best;
  }

  private static int leaving(double[][] table, int column, int[] inRow) {
    int best = -1;
    double least = Double.POSITIVE_INFINITY;
    for (int row = 0; row < inRow.length; row++) {
      if (table[row][column] > ROUNDING) {
        double most = Math.max(0, table[row][table[row].length - 1]) / table[row][column];
        if (most < least || (most == least && inRow[row] < inRow[best])) {
          best = row;
          least = most;
        }
      }
    }
    return best;
  }

  private static void pivot(double[][] table, int row, int column) {
    double[] own = table[row];
    double pivot = own[column];
    own[column] = 1;
    for (int i = 0; i < own.length; i++) {
      own[i] /= pivot;
    }
    for (int other = 0; other < table.length; other++) {
      double factor = table[other][column];
      if (other != row && factor != 0) {
        table[other][column] = 0;
        for (int i = 0; i < own.length; i++) {
          table[other][i] -= factor * own[i];
        }
      }
    }
  }
}
