package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import waves.control.proto.Entry;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Snapshot;
import waves.planner.work.Goal;

/**
 * Random logs that a release applied, each with a digest of the ledger after every entry, and with
 * the snapshot that the release took half way.
 *
 * @param fields those of the snapshot that the digests cover: all that the format had, but for
 *     words for people
 */
record RecordedLogs(Set<String> fields, List<Log> logs) {
  static final int LOGS = 60;
  static final int ENTRIES = 500;
  private static final Set<String> WORDS =
      Set.of("message", "detail", "reason", "end_reason", "last_failure");

  record Step(Entry entry, int digest) {}

  record Log(List<Step> steps, Snapshot halfWay) {}

  /** Records today's format. Run it on the release that wrote the format, before replay changes. */
  static void main() throws IOException {
    var recording = new RecordedLogs(new TreeSet<>(), List.of());
    recording.cover(Snapshot.getDescriptor());
    try (var out =
        new DataOutputStream(
            new GZIPOutputStream(
                Files.newOutputStream(
                    file(Ledger.FORMAT_VERSION), StandardOpenOption.CREATE_NEW)))) {
      out.writeUTF(String.join(" ", recording.fields));
      for (int seed = 0; seed < LOGS; seed++) {
        var ledger = new Ledger();
        var entries = new RandomEntries(seed, ledger).withEverything();
        Snapshot halfWay = Snapshot.getDefaultInstance();
        for (int i = 0; i < ENTRIES; i++) {
          halfWay = i == ENTRIES / 2 ? Snapshots.take(ledger) : halfWay;
          Entry entry = entries.next();
          assertThat(ledger.apply(entry).faults()).as("seed %d, %s", seed, entry).isEmpty();
          entry.writeDelimitedTo(out);
          out.writeInt(recording.digest(ledger));
        }
        halfWay.writeDelimitedTo(out);
      }
    }
  }

  static RecordedLogs of(int format) throws IOException {
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file(format)))))) {
      var recording = new RecordedLogs(Set.of(in.readUTF().split(" ")), new ArrayList<>());
      while (recording.logs.size() < LOGS) {
        List<Step> steps = new ArrayList<>();
        while (steps.size() < ENTRIES) {
          steps.add(new Step(Entry.parseDelimitedFrom(in), in.readInt()));
        }
        recording.logs.add(new Log(steps, Snapshot.parseDelimitedFrom(in)));
      }
      return recording;
    }
  }

  private static Path file(int format) {
    return Path.of("src/test/replay/format-" + format + ".gz");
  }

  private void cover(Descriptor message) {
    for (FieldDescriptor field : message.getFields()) {
      if (!WORDS.contains(field.getName())
          && fields.add(field.getFullName())
          && field.getType() == FieldDescriptor.Type.MESSAGE) {
        cover(field.getMessageType());
      }
    }
  }

  /** It covers where each VM is bound too, since that decides what later entries do. */
  int digest(Ledger ledger) {
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
    feed(Snapshots.take(ledger), hasher);
    ledger
        .fleet()
        .all()
        .forEach(vm -> feed(vm.goal() instanceof Goal goal ? goal.halls() : "", hasher));
    return hasher.hash().asInt();
  }

  private void feed(Object value, Hasher hasher) {
    switch (value) {
      case PastEvacuation past -> hasher.putInt(past.getNumber()).putLong(past.getClosedEpochMs());
      case Message message ->
          message
              .getAllFields()
              .forEach((field, part) -> {
                if (fields.contains(field.getFullName())) {
                  feed(part, hasher.putInt(field.getNumber()));
                }
              });
      // Only the histories are longer, and earlier digests have covered the rest of them.
      case List<?> items ->
          items
              .subList(Math.max(0, items.size() - 12), items.size())
              .forEach(item -> feed(item, hasher.putInt(items.size())));
      default -> hasher.putUnencodedChars(value.toString());
    }
    hasher.putChar(';');
  }
}
