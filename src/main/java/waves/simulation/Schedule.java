package waves.simulation;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import waves.site.Units;

/** Writes {@code schedule.csv}: what happened to each guest, from its attempt's first byte on. */
final class Schedule {
  private final Scene scene;
  private final CsvWriter csv;
  private final Set<String> underWay = new HashSet<>();

  Schedule(Scene scene, Writer out) {
    this.scene = scene;
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    csv.writeRecord("at_s", "vm", "event", "host", "link", "mb_s", "throttle_pct");
  }

  void start(String vm, String destination) {
    end(vm, false);
    underWay.add(vm);
    row(vm, "start", destination, "", "", "");
  }

  void rate(String vm, String link, double bytesPerS) {
    row(vm, "rate", "", link, decimal(bytesPerS / Units.MB, 4), "");
  }

  void compress(String vm, boolean compress) {
    row(vm, compress ? "compress" : "raw", "", "", "", "");
  }

  void refer(String vm) {
    row(vm, "refer", "", "", "", "");
  }

  void throttle(String vm, double throttle) {
    row(vm, "throttle", "", "", "", Double.toString(throttle * 100));
  }

  void pause(String vm) {
    row(vm, "pause", "", "", "", "");
  }

  /** The guest runs on, at its destination or at its source. */
  void end(String vm, boolean moved) {
    row(vm, moved ? "commit" : "abort", "", "", "", "");
    underWay.remove(vm);
  }

  void flush() {
    try {
      csv.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void row(String vm, String event, String host, String link, String rate, String pct) {
    if (underWay.contains(vm)) {
      csv.writeRecord(decimal(scene.nightS(), 6), vm, event, host, link, rate, pct);
    }
  }

  private static String decimal(double value, int places) {
    return BigDecimal.valueOf(Math.round(value * Math.pow(10, places)), places).toPlainString();
  }
}
