package waves.planner.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinearProgramTest {
  @Test
  void aValueThatRoundingTakesBelowZeroIsZero() {
    double[] limits = {8.701875000000001E8, 1e14, 0, 0, 0, 0, 0};
    double[][] rows = {
      {0, 0, 0, 1, 0},
      {1, 0, 0, 0, 0},
      {-1, 1, 0, 0, 0},
      {0.95, 0, -1, -1, 0},
      {0, -1.0009999999519454, 1, 0, 1},
      {0, 0, 0, 1, 0},
      {0.05, 0, 0, 0, -1}
    };
    var program = new LinearProgram();
    for (double worth : new double[] {1, -1e-4, 0, 0, 0}) {
      program.variable(worth);
    }
    for (double limit : limits) {
      int row = program.atMost(limit);
      for (int variable = 0; variable < rows[row].length; variable++) {
        program.count(row, variable, rows[row][variable]);
      }
    }

    assertThat(program.maximize()[3]).isZero();
    assertThat(program.maximize()[0]).isBetween(0.999e14, 1.001e14);
  }
}
