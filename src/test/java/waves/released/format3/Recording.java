package waves.released.format3;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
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
import waves.released.format3.proto.Entry;

/**
 * Random logs that a release applied, with a digest of its ledger after each entry.
 *
 * @param fields those of the snapshot that the digests cover: all that the format had, but for
 *     words for people
 */
public record Recording(Set<String> fields, List<List<Step>> logs) {
  public record Step(Entry entry, int digest) {}

  static Recording of(Format format) throws IOException {
    return of(format.version());
  }

  public static Recording of(int format) throws IOException {
    Path file = Path.of("src/test/replay/format-" + format + ".gz");
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      String fields = in.readUTF().replace("waves.", "waves.released.format3.");
      var recording = new Recording(Set.of(fields.split(" ")), new ArrayList<>());
      for (int logs = in.readInt(); logs > 0; logs--) {
        List<Step> log = new ArrayList<>();
        for (int steps = in.readInt(); steps > 0; steps--) {
          log.add(new Step(Entry.parseDelimitedFrom(in), in.readInt()));
        }
        recording.logs.add(log);
      }
      return recording;
    }
  }

  int digest(Ledger ledger) {
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
    feed(Snapshots.take(ledger), hasher);
    return hasher.hash().asInt();
  }

  private void feed(Object value, Hasher hasher) {
    switch (value) {
      case Message message ->
          message
              .getAllFields()
              .forEach((field, part) -> {
                if (fields.contains(field.getFullName())) {
                  feed(part, hasher.putInt(field.getNumber()));
                }
              });
      case List<?> items -> items.forEach(item -> feed(item, hasher));
      default -> hasher.putUnencodedChars(value.toString());
    }
    hasher.putChar(';');
  }
}
