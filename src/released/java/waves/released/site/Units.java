package waves.released.site;

/** Factors from the units of files and messages to the bytes and seconds used in code. */
public final class Units {

  /** Bytes a second in one Gbps. */
  public static final double GBPS = 1e9 / 8;

  private Units() {}
}
