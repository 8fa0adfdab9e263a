package waves.cli.plan;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Times;

/** The option for a preparation before a planned or rehearsed night. */
public final class PrepareOption {
  @Option(
      names = "--prepare",
      paramLabel = "TIME",
      description = "Seed disks for so long first, such as 12h.")
  @Nullable String time;

  /** 0 with no preparation. */
  public double seconds(Site site) {
    if (time != null && !site.hasEvacuation()) {
      throw new BadInput("--prepare needs a site with an `evacuate`.");
    }
    return time == null ? 0 : Times.seconds(time);
  }
}
