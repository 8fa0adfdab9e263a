package waves.cli.common;

/** The exit statuses that scripts rely on. */
public final class Exit {
  /** Done, and every promise held. */
  public static final int OK = 0;

  /** A promise broke, the answer is not known, or the run failed. */
  public static final int FAILED = 1;

  /** Bad input or usage. */
  public static final int BAD_INPUT = 2;

  /** The hall cannot be emptied, or not in time. */
  public static final int DOES_NOT_FIT = 3;

  private Exit() {}
}
