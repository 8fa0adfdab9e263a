package waves.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.LedgerReplica;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.replica.StoredLedger;

/**
 * Makes log entries ready for the loop. A leader prepares an inventory before it is logged, since
 * all that follows it in the log waits for whatever is done afterwards.
 */
final class Intakes {
  /** An entry, and the intake of its inventory if it has one. */
  record Ready(Entry entry, @Nullable InventoryIntake intake) {}

  private record Logged(byte[] bytes, Entry entry) {}

  private static final class Awaited {

    final InventoryIntake intake;
    final Entry abridged;
    final byte[] commandField;
    volatile @Nullable Logged logged;

    Awaited(Entry abridged, InventoryIntake intake) {
      this.abridged = abridged;

      this.intake = intake;
      commandField = abridged.toByteArray();
    }
  }

  private final List<Awaited> awaited = new CopyOnWriteArrayList<>();

  private final Supplier<SiteIndex> files;

  /** {@code files} waits for all entries that were decoded to be applied. */
  Intakes(Supplier<SiteIndex> files) {
    this.files = files;
  }

  /**
   * On the caller's thread. Returns the entry to log. What is prepared is kept until it has been
   * answered.
   */
  Entry prepare(Command command, InventoryIntake whole, CompletableFuture<?> answered) {
    SiteIndex known = files.get();
    Entry abridged = whole.abridge(command, known);
    InventoryIntake intake =
        abridged.hasEdit() ? requireNonNull(InventoryIntake.of(abridged, known)) : whole;
    intake.compareWith(known);
    var one = new Awaited(abridged, intake);
    awaited.add(one);
    answered.whenComplete((_, _) -> awaited.remove(one));
    return abridged;
  }

  @SuppressWarnings("ReferenceEquality")
  byte[] encode(Entry entry) {
    for (Awaited one : awaited) {
      if (one.abridged.getCommand() == entry.getCommand()) {
        // Protobuf reads two messages in a row as one with the fields of both.
        Entry rest = entry.toBuilder().clearCommand().clearEdit().build();
        var logged = new Logged(Bytes.concat(rest.toByteArray(), one.commandField), entry);
        one.logged = logged;
        return logged.bytes;
      }
    }
    return entry.toByteArray();
  }

  Ready decode(byte[] bytes) throws IOException {
    for (Awaited one : awaited) {
      Logged logged = one.logged;
      if (logged != null && Arrays.equals(logged.bytes, bytes) && awaited.remove(one)) {
        return new Ready(logged.entry, one.intake);
      }
    }
    Entry entry = StoredLedger.parse(bytes);
    try {
      if (!LedgerReplica.isToHold(entry)
          || !(entry.getCommand().hasSurvey() || entry.getCommand().getEvacuate().hasInventory())) {
        return new Ready(entry, null);
      }
      SiteIndex known = files.get();
      InventoryIntake intake = InventoryIntake.of(entry, known);
      if (intake != null) {
        intake.compareWith(known);
      }
      return new Ready(entry, intake);
    } catch (RuntimeException unsound) {
      // The leader meets the same fault when it decides the command, and refuses it.
      return new Ready(entry, null);
    }
  }
}
