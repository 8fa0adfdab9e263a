package waves.site;

import java.util.List;
import java.util.Locale;

/** Factors from the units of files and messages to the bytes and seconds used in code. */
public final class Units {
  public static final double GIB = 1L << 30;
  public static final double MIB = 1 << 20;
  public static final double MB = 1e6;

  /** Bytes a second in one Gbps. */
  public static final double GBPS = 1e9 / 8;

  /** Bytes a second in one Mbps. */
  public static final double MBPS = 1e6 / 8;

  private Units() {}

  /** A size in the largest unit of which it has at least one, such as "32 MiB" or "1.5 GiB". */
  public static String size(double bytes) {
    List<String> units = List.of("bytes", "KiB", "MiB", "GiB", "TiB", "PiB");
    int unit = 0;
    double count = bytes;
    while (Math.abs(count) >= 1024 && unit < units.size() - 1) {
      count /= 1024;
      unit++;
    }
    return String.format(Locale.ROOT, "%,.1f", count).replaceFirst("\\.0$", "")
        + " "
        + units.get(unit);
  }
}
