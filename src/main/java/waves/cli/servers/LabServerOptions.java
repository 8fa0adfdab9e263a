package waves.cli.servers;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.lab.SkewedClock;
import waves.net.ProcessClock;
import waves.site.BadInput;

/** How a lab's servers differ from real ones. */
final class LabServerOptions {
  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "One real byte stands for N. Default: 1.")
  private int scale = 1;

  @Option(
      names = "--clock",
      paramLabel = "FILE",
      description = "A file whose rate and offset_s skew this process's clocks.")
  private @Nullable Path clockFile;

  int scale() {
    if (scale < 1) {
      throw new BadInput("--scale must be 1 or more");
    }
    return scale;
  }

  ProcessClock clock() {
    return clockFile == null ? ProcessClock.machine() : new SkewedClock(clockFile);
  }
}
