package waves.scheduler;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Intake;
import waves.control.ledger.Ledger;
import waves.control.ledger.SiteIndex;
import waves.control.proto.Command;
import waves.control.proto.Entry;

/**
 * Makes log entries ready for the loop. A leader prepares an inventory before it is logged, since
 * all that follows it in the log waits for whatever is done afterwards.
 */
final class Intakes {
  /** An entry, and the intake of its inventory if it has one. */
  record Ready(Entry entry, @Nullable Intake intake) {}

  private record Logged(byte[] bytes, Entry entry) {}

  private static final class Awaited {
    final Command command;
    final Intake intake;
    final byte[] commandField;
    volatile @Nullable Logged logged;

    Awaited(Command command, Intake intake) {
      this.command = command;
      this.intake = intake;
      commandField = Entry.newBuilder().setCommand(command).build().toByteArray();
    }
  }

  /** More than any entry but a command can be, as an agent's frames are half of it. */
  private static final int LARGE_BYTES = 2 << 20;

  private final List<Awaited> awaited = new CopyOnWriteArrayList<>();

  /** On the caller's thread. What is prepared is kept until the command has been answered. */
  void prepare(
      Command command, Supplier<Optional<SiteIndex>> known, CompletableFuture<?> answered) {
    Intake intake = Intake.of(command);
    if (intake != null) {
      known.get().ifPresent(intake::compareWith);
      var one = new Awaited(command, intake);
      awaited.add(one);
      answered.whenComplete((_, _) -> awaited.remove(one));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  byte[] encode(Entry entry) {
    for (Awaited one : awaited) {
      if (one.command == entry.getCommand()) {
        // Protobuf reads two messages in a row as one with the fields of both.
        byte[] rest = entry.toBuilder().clearCommand().build().toByteArray();
        var logged = new Logged(Bytes.concat(rest, one.commandField), entry);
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
    Entry entry =
        bytes.length > LARGE_BYTES
            ? Entry.parseFrom(RepeatedNames.dropFrom(bytes))
            : Entry.parseFrom(bytes);
    try {
      boolean current = entry.getVersion() == Ledger.FORMAT_VERSION;
      return new Ready(entry, current ? Intake.of(entry.getCommand()) : null);
    } catch (RuntimeException unsound) {
      // The ledger meets the same fault, reports it and goes on.
      return new Ready(entry, null);
    }
  }
}
