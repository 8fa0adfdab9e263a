package waves.control.ledger;

/** Lets tests in other packages take back what a leader has just decided. */
public final class Drafts {
  private Drafts() {}

  public static Ledger.Applied undoLatest(LedgerReplica replica) {
    return replica.undoLatest();
  }
}
