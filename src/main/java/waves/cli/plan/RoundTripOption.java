package waves.cli.plan;

import picocli.CommandLine.Option;
import waves.site.BadInput;

/** The option that sets the halls of a plan, a lab or a simulation apart. */
public final class RoundTripOption {
  private static final int MOST_MS = 200;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description = "The round trip between the halls, for streams and control paths alike.")
  double ms;

  public double seconds() {
    if (!(ms >= 0 && ms <= MOST_MS)) {
      throw new BadInput("--round-trip-ms must be from 0 to " + MOST_MS);
    }
    return ms / 1000;
  }
}
