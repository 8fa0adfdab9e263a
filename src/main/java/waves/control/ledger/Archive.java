package waves.control.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import waves.control.proto.Action;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Snapshot;

/** The records of the latest evacuations that are over. One is over when the halls change. */
public final class Archive {
  private static final int MOST_RECORDS = 20;

  /** The latest record is kept whatever its size. */
  private static final long MOST_BYTES = 16 << 20;

  private final List<PastEvacuation> records = new ArrayList<>();

  /** Oldest first. A copy, for any thread. */
  public List<PastEvacuation> records() {
    return List.copyOf(records);
  }

  /** The ledger as it was when that evacuation was closed. Any thread may ask. */
  public static Ledger open(PastEvacuation record) {
    try {
      return Snapshots.restore(Snapshot.parseFrom(record.getLedger()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("evacuation " + record.getNumber() + " cannot be read", e);
    }
  }

  /** Keeps the ledger's present evacuation, with the commands that were given during it. */
  void close(Ledger ledger, long epochMs) {
    Snapshot.Builder record =
        Snapshots.take(ledger).toBuilder()
            .clearPast()
            .clearDiskTable()
            .clearRetiredIds()
            .clearEvents()
            .clearActions();
    record
        .getDeclaredBuilder()
        .getInventoryBuilder()
        .clearFlowFrom()
        .clearFlowTo()
        .clearFlowBytesPerS();
    FinishedTimes.restore(record.getRequestedBuilder().getSettingsBuilder());
    for (Action action : ledger.history().actions()) {
      if (action.getReply().getEpochMs() >= ledger.settings().getOpenedEpochMs()) {
        record.addActions(action);
      }
    }
    int number = ledger.settings().getEarlierEvacuations() + 1;
    ledger.changeSettings(next -> next.setEarlierEvacuations(number).setOpenedEpochMs(epochMs));
    add(
        PastEvacuation.newBuilder()
            .setNumber(number)
            .setClosedEpochMs(epochMs)
            .setLedger(record.build().toByteString())
            .build());
  }

  void add(PastEvacuation record) {
    records.add(record);
    while (records.size() > MOST_RECORDS || (records.size() > 1 && bytes() > MOST_BYTES)) {
      records.removeFirst();
    }
  }

  private long bytes() {
    return records.stream().mapToLong(record -> record.getLedger().size()).sum();
  }
}
