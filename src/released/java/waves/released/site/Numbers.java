package waves.released.site;

import java.math.BigDecimal;

/**
 * The numbers of one file, written with a decimal point or a decimal comma. A value such as 1,024
 * could mean two things, so it is taken as a fraction only where the file shows that it is one.
 */
public final class Numbers {

  /** The shortest plain text that reads back as the same value. */
  public static String format(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
