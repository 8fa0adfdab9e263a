package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Action;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Snapshot;
import waves.control.proto.TableName;

/** The records of the latest evacuations that are over. One is over when the halls change. */
public final class Archive {
  private static final int MOST_RECORDS = 20;

  /** The latest record is kept whatever its size. */
  private static final long MOST_BYTES = 16 << 20;

  private final Ledger ledger;

  /** By number. */
  private final RowTable<Long, PastEvacuation> records;

  /** The ledger as it was before the entry at hand, if that entry may close an evacuation. */
  @NotLogged(LOCAL)
  private @Nullable Supplier<Snapshot> beforeEntry;

  /**
   * A record is as large as the ledger, so the log has only its number and time. Each replica adds
   * its own ledger as it was before that entry, which is why this must be the first of the tables.
   */
  Archive(Tables tables, Ledger ledger) {
    this.ledger = ledger;
    RowCodec<PastEvacuation> codec =
        RowCodec.of(
            record -> record.toBuilder().clearLedger().build().toByteString(),
            logged -> completed(PastEvacuation.parseFrom(logged), LedgerSnapshots.take(ledger)));
    records = tables.logged(TableName.PAST_EVACUATIONS, new TreeMap<>(), RowCodec.LONG, codec);
  }

  /** Oldest first. A copy, for any thread. */
  public List<PastEvacuation> records() {
    return List.copyOf(records.values());
  }

  /** The ledger as it was when that evacuation was closed. Any thread may ask. */
  public static Ledger open(PastEvacuation record) {
    try {
      return LedgerSnapshots.restore(Snapshot.parseFrom(record.getLedger()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("evacuation " + record.getNumber() + " cannot be read", e);
    }
  }

  /** Call it before the rules run, and with false afterwards. */
  void mayClose(boolean may) {
    beforeEntry = may ? LedgerSnapshots.begin(ledger) : null;
  }

  /** Keeps the present evacuation, as it stood before the entry at hand. */
  void close(long epochMs) {
    int number = ledger.settings().getEarlierEvacuations() + 1;
    ledger.changeSettings(next -> next.setEarlierEvacuations(number).setOpenedEpochMs(epochMs));
    var heading = PastEvacuation.newBuilder().setNumber(number).setClosedEpochMs(epochMs).build();
    add(completed(heading, requireNonNull(beforeEntry).get()));
    while (records.size() > MOST_RECORDS || (records.size() > 1 && bytes() > MOST_BYTES)) {
      records.remove(records.keys().iterator().next());
    }
  }

  /** Gives a record what its report needs of that ledger, with the commands given during it. */
  private static PastEvacuation completed(PastEvacuation heading, Snapshot whole) {
    // Every replica must make the same record, whatever its release. The snapshot around the record
    // says which releases can read it.
    Snapshot.Builder kept =
        whole.toBuilder()
            .setVersion(Ledger.FIRST_ROW_FORMAT)
            .clearPast()
            .clearDiskTable()
            .clearDrainUsage()
            .clearRetiredIds()
            .clearEvents()
            .clearActions();
    kept.getDeclaredBuilder()
        .getInventoryBuilder()
        .clearFlowFrom()
        .clearFlowTo()
        .clearFlowBytesPerS();
    FinishedTimes.restore(kept.getRequestedBuilder().getSettingsBuilder());
    for (Action action : whole.getActionsList()) {
      if (action.getReply().getEpochMs() >= whole.getRequested().getSettings().getOpenedEpochMs()) {
        kept.addActions(action);
      }
    }
    return heading.toBuilder().setLedger(kept.build().toByteString()).build();
  }

  void add(PastEvacuation record) {
    records.put((long) record.getNumber(), record);
  }

  private long bytes() {
    return records.values().stream().mapToLong(record -> record.getLedger().size()).sum();
  }
}
