package waves.released.site;

/** The rules that every site keeps, whether it was read from files or arrived as JSON. */
public final class SiteCheck {
  /** A million, and room for those that have just ended or been created. */
  public static final int MOST_VMS = 1_250_000;

  public static final int MOST_NAME_CHARS = 255;
}
