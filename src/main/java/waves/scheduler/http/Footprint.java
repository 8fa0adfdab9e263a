package waves.scheduler.http;

/**
 * The heap that a request's work takes at its height, for each VM and host of the site.
 * journal/client-shares.md says what they rest on.
 */
enum Footprint {
  /** It shares a cached answer with other readers, is small, or reserves its own room. */
  NONE(0),
  /** A record for each command that the history keeps, whatever the site. */
  HISTORY(0),
  /** A record for each VM. */
  LISTING(800),
  /** A record for each VM, another if a drain has it, and the report's own row. */
  REPORT(1_500),
  /** The ledger's rows as one message, and that as text. */
  SNAPSHOT(1_500),
  /** A second ledger, or a plan. */
  LEDGER_OR_PLAN(2_500),
  /** A second ledger, and a plan made from it. */
  LEDGER_AND_PLAN(5_000);

  /** The limits on requests at once bound what is smaller, and it is soon done. */
  private static final long LEAST_BYTES = 2 << 20;

  private final long bytesPerRow;

  Footprint(long bytesPerRow) {
    this.bytesPerRow = bytesPerRow;
  }

  long bytes(int rows) {
    long bytes = this == HISTORY ? LEAST_BYTES : bytesPerRow * rows;
    return bytes < LEAST_BYTES ? 0 : bytes;
  }
}
