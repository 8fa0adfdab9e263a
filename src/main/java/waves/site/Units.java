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

  private static final List<String> SIZES = List.of("bytes", "KiB", "MiB", "GiB", "TiB", "PiB");

  private Units() {}

  /** A size in the largest unit of which it has at least one, such as "32 MiB" or "1.5 GiB". */
  public static String size(double bytes) {
    int unit = unitOf(bytes);
    return count(bytes, unit).replaceFirst("\\.0$", "") + " " + SIZES.get(unit);
  }

  /** A part and its whole in the unit that fits the whole, such as "0.5 of 32.0 MiB". */
  public static String partOf(double bytes, double wholeBytes) {
    int unit = unitOf(wholeBytes);
    return count(bytes, unit) + " of " + count(wholeBytes, unit) + " " + SIZES.get(unit);
  }

  private static int unitOf(double bytes) {
    return Math.clamp(Math.getExponent(bytes) / 10, 0, SIZES.size() - 1);
  }

  private static String count(double bytes, int unit) {
    return String.format(Locale.ROOT, "%,.1f", Math.scalb(bytes, -10 * unit));
  }
}
