package waves.released.format5;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.PastEvacuation;
import waves.released.format5.proto.Snapshot;
import waves.released.planner.Goal;

/**
 * Random logs that a release applied, each with a digest of the ledger after every entry, and with
 * the snapshot that the release took half way.
 *
 * @param fields those of the snapshot that the digests cover: all that the format had, but for
 *     words for people
 */
public record RecordedLogs(Set<String> fields, List<Log> logs) {
  static final int LOGS = 60;
  static final int ENTRIES = 500;

  public record Step(Entry entry, int digest) {}

  public record Log(List<Step> steps, Snapshot halfWay) {}

  public static RecordedLogs of(int format) throws IOException {
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file(format)))))) {
      var recording =
          new RecordedLogs(
              Set.of(in.readUTF().replace("waves.", "waves.released.format5.").split(" ")),
              new ArrayList<>());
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
      case ByteString bytes -> hasher.putBytes(bytes.toByteArray());
      default -> hasher.putUnencodedChars(value.toString());
    }
    hasher.putChar(';');
  }
}
