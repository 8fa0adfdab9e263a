package waves.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.report.Browser;

class SimulationPageIT {
  @Test
  void itHasEveryTargetHallAndTheDrains(@TempDir Path folder) {
    Path out = folder.resolve("night");
    try (var browser = new Browser()) {
      var quiet = new PrintStream(OutputStream.nullOutputStream());
      assertThat(Main.run(quiet, "simulate", "examples/drains", "--out", out.toString())).isZero();

      browser.open(out.resolve("report.html").toUri().toString());

      assertThat(browser.texts("#route")).containsExactly("hall-a → hall-b, hall-c");
      assertThat(browser.texts("#drains td:first-child")).containsExactly("sick", "patch");
      assertThat(browser.complaints()).isEmpty();
    }
  }
}
