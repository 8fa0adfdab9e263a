package waves.agent.compression;

/** The other side of each of the stage's trade-offs, chosen by system properties to be measured. */
public final class Trial {
  /** One level for every batch, or 0 to choose by the spare cores. */
  public static final int LEVEL = Integer.getInteger("waves.trial.level", 0);

  public static final int BATCH_BYTES = Integer.getInteger("waves.trial.batch", 2 << 20);

  /** The logarithm of a window that is kept across a stream's batches, or 0 for none. */
  public static final int WINDOW_LOG = Integer.getInteger("waves.trial.window", 0);

  public static final boolean UNMIXED = Boolean.getBoolean("waves.trial.unmixed");
  public static final boolean RAW_FINAL_COPY = Boolean.getBoolean("waves.trial.rawFinalCopy");
  public static final boolean NO_YIELDING = Boolean.getBoolean("waves.trial.noYielding");

  private Trial() {}
}
