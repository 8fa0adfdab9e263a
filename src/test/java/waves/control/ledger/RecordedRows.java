package waves.control.ledger;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;

/**
 * A random log of decided rows that a release wrote, with a digest of that release's snapshot after
 * every entry, and with the whole snapshot that it took half way.
 */
record RecordedRows(List<Step> steps, Snapshot halfWay) {
  static final int LOGS = 60;
  static final int ENTRIES = 400;

  record Step(Entry entry, int digest) {}

  static List<RecordedRows> of(int format) throws IOException {
    Path file = Path.of("src/test/replay/format-" + format + ".gz");
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      List<RecordedRows> logs = new ArrayList<>();
      while (logs.size() < LOGS) {
        List<Step> steps = new ArrayList<>();
        while (steps.size() < ENTRIES) {
          steps.add(new Step(Entry.parseDelimitedFrom(in), in.readInt()));
        }
        logs.add(new RecordedRows(steps, Snapshot.parseDelimitedFrom(in)));
      }
      return logs;
    }
  }

  static int digest(Snapshot snapshot) {
    byte[] bytes = new byte[snapshot.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.useDeterministicSerialization();
    try {
      snapshot.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Hashing.murmur3_32_fixed().hashBytes(bytes).asInt();
  }
}
